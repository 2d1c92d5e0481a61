//! Spells out three short forms that the parser does not know. It would take `ISNULL` for a column's new name.

use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};

pub(super) fn spell_out(tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    let mut spelled = Vec::with_capacity(tokens.len());
    // The last three tokens that are not white space, the latest last.
    let mut before = [Token::EOF, Token::EOF, Token::EOF];
    for next in tokens {
        let is = |token: &Token, keywords: &[Keyword]| matches!(token, Token::Word(word) if keywords.contains(&word.keyword));
        let is_name = before[2] == Token::Period || is(&before[2], &[Keyword::AS]);
        let mut push = |token| spelled.push(TokenWithSpan::new(token, next.span));
        match &next.token {
            Token::Word(word)
                if word.quote_style.is_none() && word.value.eq_ignore_ascii_case("ISNULL") && !is_name =>
            {
                push(Token::make_keyword("IS"));
                push(Token::make_keyword("NULL"));
            }
            from if is(from, &[Keyword::FROM])
                && is(&before[0], &[Keyword::TRIM])
                && is(&before[2], &[Keyword::BOTH, Keyword::LEADING, Keyword::TRAILING]) =>
            {
                push(Token::SingleQuotedString(" ".into()));
                push(from.clone());
            }
            // `inet '10.0.0.1'`.
            Token::SingleQuotedString(_) if is_address_type(&before[2]) => {
                let ty =
                    spelled.iter().rposition(|earlier| earlier.token == before[2]).expect("it came before");
                spelled.truncate(ty);
                let cast = [next.token.clone(), Token::DoubleColon, before[2].clone()];
                spelled.extend(cast.map(|token| TokenWithSpan::new(token, next.span)));
            }
            other => push(other.clone()),
        }
        if !matches!(next.token, Token::Whitespace(_)) {
            before.rotate_left(1);
            before[2] = next.token;
        }
    }
    spelled
}

fn is_address_type(token: &Token) -> bool {
    matches!(token, Token::Word(word) if ["inet", "cidr"].iter().any(|ty| word.value.eq_ignore_ascii_case(ty)))
}
