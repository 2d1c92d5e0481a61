//! Puts the values of `$1`, `$2`, ... in their places.
//!
//! It is safe because it works on tokens: a value becomes one string token, and is never read as SQL. From here on it
//! is a constant like any other, so it narrows the stripes that are read and fits the same rollups.

use std::collections::BTreeSet;

use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::tokenizer::{Span, Token, TokenWithSpan};
use expr::without_offset;

use super::{MAX_TEXT_BYTES, is_keyword};
use crate::{Parameter, SqlError, Value};

/// What a value counts as, beside its text: it has tokens around it.
const VALUE_BYTES: usize = 16;

/// The place of `$n` among the parameters.
pub(crate) fn place(placeholder: &str) -> Option<usize> {
    placeholder.strip_prefix('$')?.parse::<usize>().ok()?.checked_sub(1)
}

pub(super) struct Filled {
    pub tokens: Vec<TokenWithSpan>,
    /// The places of the parameters that stand for arrays.
    pub arrays: BTreeSet<usize>,
    bytes: usize,
}

pub(super) fn fill(mut written: Vec<TokenWithSpan>, parameters: &[Parameter]) -> Result<Filled, SqlError> {
    let mut filled = Filled { tokens: Vec::new(), arrays: BTreeSet::new(), bytes: 0 };
    if parameters.is_empty()
        && !written.iter().any(|next| is_keyword(&next.token, &[Keyword::ANY, Keyword::ALL]))
    {
        return Ok(Filled { tokens: written, ..filled });
    }
    written.retain(|next| !matches!(next.token, Token::Whitespace(_)));
    let mut rest = &written[..];
    while let [next, after @ ..] = rest {
        rest = after;
        let named = if let Token::Placeholder(name) = &next.token { place(name) } else { None };
        match named.filter(|&place| place < parameters.len()) {
            Some(place) if filled.awaits_array() => {
                let cast = array_cast(&mut rest);
                filled.arrays.insert(place);
                filled.array(next, &parameters[place], cast)?;
            }
            Some(place) => {
                let Parameter { ty, value } = &parameters[place];
                let is_instant = matches!(value, Value::Text(_)) && filled.is_all_of_date(rest);
                filled.scalar(next, ty.as_deref().or(is_instant.then_some("TIMESTAMPTZ")), value)?
            }
            // An array that is written as a string is read as one that is sent as a string.
            None if let Token::SingleQuotedString(text) = &next.token
                && text.starts_with('{')
                && filled.awaits_array() =>
            {
                let cast = array_cast(&mut rest);
                filled.array(next, &Parameter { ty: None, value: Value::Text(text.clone()) }, cast)?;
            }
            None => filled.tokens.push(next.clone()),
        }
    }
    Ok(filled)
}

/// The times with an offset that a parameter without a type is, or holds. What they mean depends on what they meet.
pub(crate) fn times_with_offsets(parameter: &Parameter) -> Vec<String> {
    let (None, Value::Text(text)) = (&parameter.ty, &parameter.value) else { return Vec::new() };
    let all = elements(text).unwrap_or_else(|| vec![Some(text.clone())]);
    all.into_iter().flatten().filter(|text| without_offset(text).is_some()).collect()
}

/// Takes `::type[]` off the front, and gives the cast that it means for each element.
fn array_cast<'a>(rest: &mut &'a [TokenWithSpan]) -> &'a [TokenWithSpan] {
    let words = rest.iter().skip(1).take(4).take_while(|next| matches!(next.token, Token::Word(_))).count();
    let token = |place: usize| rest.get(place).map(|next| &next.token);
    let around = [token(0), token(words + 1), token(words + 2)];
    if around != [Some(&Token::DoubleColon), Some(&Token::LBracket), Some(&Token::RBracket)] {
        return &[];
    }
    let cast = &rest[..=words];
    *rest = &rest[words + 3..];
    cast
}

impl Filled {
    fn awaits_array(&self) -> bool {
        matches!(&self.tokens[..], [.., word, open]
            if open.token == Token::LParen && is_keyword(&word.token, &[Keyword::ANY, Keyword::ALL]))
    }

    /// Whether the value before `rest` is the argument of `date`. That reads a parameter as an instant, and a string as a date.
    fn is_all_of_date(&self, rest: &[TokenWithSpan]) -> bool {
        let open = self.tokens.iter().rev().take_while(|it| it.token == Token::LParen).count();
        let closed = rest.iter().take(open).take_while(|it| it.token == Token::RParen).count();
        let name = self.tokens.iter().nth_back(open);
        let is_date = |token: &Token| {
            is_keyword(token, &[Keyword::DATE])
                || matches!(token, Token::Word(quoted) if quoted.value == "date")
        };
        open > 0 && closed == open && name.is_some_and(|it| is_date(&it.token))
    }

    fn push(&mut self, span: Span, tokens: impl IntoIterator<Item = Token>) {
        self.tokens.extend(tokens.into_iter().map(|token| TokenWithSpan::new(token, span)));
    }

    fn scalar(&mut self, written: &TokenWithSpan, ty: Option<&str>, value: &Value) -> Result<(), SqlError> {
        self.bytes += VALUE_BYTES + if let Value::Text(text) = value { text.len() } else { 0 };
        if self.bytes > MAX_TEXT_BYTES {
            return Err(SqlError::TooLarge("the parameters are longer than 1 MiB; send fewer".into()));
        }
        let value = match (value, ty) {
            (Value::Array(_), _) => {
                return Err(SqlError::unsupported("an array outside ANY(...) or ALL(...)"));
            }
            // Drivers add their machine's offset to a local time, and count on its being ignored.
            (Value::Text(text), Some("TIMESTAMP")) if let Some(local) = without_offset(text) => {
                Token::SingleQuotedString(local)
            }
            (Value::Text(text), _) => Token::SingleQuotedString(text.clone()),
            (Value::Unbound, None) => written.token.clone(),
            // A NUMERIC takes its digits from its value, which NULL lacks.
            (Value::Unbound, Some("NUMERIC")) => Token::SingleQuotedString("1.0".into()),
            (Value::Unbound | Value::Null, _) => Token::make_keyword("NULL"),
        };
        let Some(ty) = ty else {
            self.push(written.span, [value]);
            return Ok(());
        };
        let word = Token::make_keyword;
        self.push(written.span, [word("CAST"), Token::LParen, value, word("AS"), word(ty), Token::RParen]);
        Ok(())
    }

    fn array(
        &mut self,
        written: &TokenWithSpan,
        parameter: &Parameter,
        cast: &[TokenWithSpan],
    ) -> Result<(), SqlError> {
        let value = |element: Option<String>| element.map_or(Value::Null, Value::Text);
        let elements: Vec<_> = match &parameter.value {
            Value::Array(elements) => elements.iter().cloned().map(value).collect(),
            Value::Text(text) => elements(text).ok_or_else(not_an_array)?.into_iter().map(value).collect(),
            // Compared with anything, a NULL array and an array of one NULL give the same.
            other => vec![other.clone()],
        };
        self.push(written.span, [Token::make_keyword("ARRAY"), Token::LBracket]);
        for (place, element) in elements.iter().enumerate() {
            self.push(written.span, (place > 0).then_some(Token::Comma));
            self.scalar(written, parameter.ty.as_deref(), element)?;
            self.bytes += cast.iter().map(|next| next.token.to_string().len()).sum::<usize>();
            self.tokens.extend_from_slice(cast);
        }
        self.push(written.span, [Token::RBracket]);
        Ok(())
    }
}

fn not_an_array() -> SqlError {
    SqlError::BadSql("the parameter of ANY or ALL must be an array of one dimension, such as {1,2}".into())
}

/// Reads `{1,"a, b",NULL}`.
fn elements(text: &str) -> Option<Vec<Option<String>>> {
    let mut rest = text.trim().strip_prefix('{')?.strip_suffix('}')?.trim();
    let mut elements = Vec::new();
    while !rest.is_empty() {
        let (element, after) = match rest.strip_prefix('"') {
            Some(quoted) => unquote(quoted).map(|(text, after)| (Some(text), after))?,
            None => {
                let (bare, after) =
                    rest.split_at(rest.find([',', '{', '}', '"', '\\']).unwrap_or(rest.len()));
                let bare = Some(bare.trim()).filter(|bare| !bare.is_empty())?;
                ((!bare.eq_ignore_ascii_case("NULL")).then(|| bare.to_owned()), after)
            }
        };
        elements.push(element);
        rest = match after.trim_start() {
            "" => "",
            more => Some(more.strip_prefix(',')?.trim_start()).filter(|more| !more.is_empty())?,
        };
    }
    Some(elements)
}

/// The text up to the closing quote, and what follows that.
fn unquote(quoted: &str) -> Option<(String, &str)> {
    let (mut text, mut characters) = (String::new(), quoted.chars());
    loop {
        match characters.next()? {
            '"' => return Some((text, characters.as_str())),
            '\\' => text.push(characters.next()?),
            other => text.push(other),
        }
    }
}
