//! Spells out the forms that the parser does not know. It would take `ISNULL`, or the rest of a string, for a column's new name.

use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan, Word};

use crate::SqlError;

const BEFORE_A_DISTANCE: &[Keyword] =
    &[Keyword::ROWS, Keyword::GROUPS, Keyword::RANGE, Keyword::BETWEEN, Keyword::AND];
const QUOTED_TYPES: [&str; 13] = [
    "bool",
    "date",
    "float8",
    "int2",
    "int4",
    "int8",
    "interval",
    "numeric",
    "text",
    "time",
    "timestamp",
    "timestamptz",
    "varchar",
];

/// Gives all strings one form, and joins one that goes on in another line. It works in place, since no room is reserved for a copy.
pub(super) fn plain_strings(mut tokens: Vec<TokenWithSpan>) -> Result<Vec<TokenWithSpan>, SqlError> {
    use Token::{DollarQuotedString, EscapedStringLiteral, SingleQuotedString, UnicodeStringLiteral};
    let (mut kept, mut was_plain) = (0, false);
    for place in 0..tokens.len() {
        let TokenWithSpan { token, span } = std::mem::replace(&mut tokens[place], TokenWithSpan::new_eof());
        let (text, is_plain) = match token {
            SingleQuotedString(text) => (text, true),
            EscapedStringLiteral(text) | UnicodeStringLiteral(text) => (text, false),
            DollarQuotedString(quoted) => (quoted.value, false),
            other => {
                (tokens[kept], kept) = (TokenWithSpan::new(other, span), kept + 1);
                continue;
            }
        };
        match tokens[..kept]
            .iter_mut()
            .enumerate()
            .rfind(|(_, last)| !matches!(last.token, Token::Whitespace(_)))
        {
            Some((last, TokenWithSpan { token: SingleQuotedString(first), span: so_far })) => {
                if so_far.end.line == span.start.line {
                    return Err(SqlError::BadSql(format!("a comma or an operator is missing{}", span.start)));
                }
                if !is_plain || !was_plain {
                    return Err(SqlError::unsupported("a string with escapes that goes on in another line"));
                }
                first.push_str(&text);
                so_far.end = span.end;
                kept = last + 1;
            }
            _ => (tokens[kept], kept) = (TokenWithSpan::new(SingleQuotedString(text), span), kept + 1),
        }
        was_plain = is_plain;
    }
    tokens.truncate(kept);
    Ok(tokens)
}

pub(super) fn spell_out(tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    let mut spelled = Vec::with_capacity(tokens.len());
    // The last three tokens that are not white space, the latest last.
    let mut before = [Token::EOF, Token::EOF, Token::EOF];
    let mut tokens = tokens.into_iter();
    while let Some(next) = tokens.next() {
        let amount_follows = || {
            let after = tokens.as_slice().iter().find(|after| !matches!(after.token, Token::Whitespace(_)));
            after.is_some_and(|after| matches!(after.token, Token::Number(..) | Token::LParen))
        };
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
            // Drivers quote the names of types, as in `$1::"int4"`.
            Token::Word(word)
                if before[2] == Token::DoubleColon
                    && word.quote_style.is_some()
                    && QUOTED_TYPES.contains(&&*word.value) =>
            {
                push(Token::make_keyword(&word.value));
            }
            // The parser would take these for functions. The binder knows what `user` means if no column has that name.
            Token::Word(word) if before[2] == Token::Period || word.keyword == Keyword::USER => {
                push(Token::Word(Word { keyword: Keyword::NoKeyword, ..word.clone() }));
            }
            // And these for the clauses of other dialects, though they are likely names for a subquery.
            Token::Word(word)
                if matches!(word.keyword, Keyword::TOP | Keyword::SAMPLE) && !amount_follows() =>
            {
                push(Token::Word(Word { keyword: Keyword::NoKeyword, ..word.clone() }));
            }
            from if is(from, &[Keyword::FROM])
                && is(&before[1], &[Keyword::TRIM])
                && before[2] == Token::LParen => {}
            from if is(from, &[Keyword::FROM])
                && is(&before[0], &[Keyword::TRIM])
                && is(&before[2], &[Keyword::BOTH, Keyword::LEADING, Keyword::TRAILING]) =>
            {
                push(Token::SingleQuotedString(" ".into()));
                push(from.clone());
            }
            // In `ROWS '2' PRECEDING` the parser would take the string for an interval.
            side if is(side, &[Keyword::PRECEDING, Keyword::FOLLOWING])
                && is(&before[1], BEFORE_A_DISTANCE)
                && let Token::SingleQuotedString(digits) = &before[2]
                && digits.parse::<u64>().is_ok() =>
            {
                let count = spelled.iter_mut().rfind(|earlier| earlier.token == before[2]);
                count.expect("it came before").token = Token::Number(digits.clone(), false);
                spelled.push(next.clone());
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
