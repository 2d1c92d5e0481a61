//! The escapes of `E'...'` and `U&'...'` that the tokenizer reads otherwise than PostgreSQL. Its tokens no longer show them.

use std::borrow::Cow;

use script::Tokens;

use crate::SqlError;

/// The text with a vertical tab for the letter of each `\v`, so that all else keeps its place.
pub(super) fn settle(text: &str) -> Result<Cow<'_, str>, SqlError> {
    let (mut settled, mut tokens) = (Cow::Borrowed(text), Tokens { rest: text });
    while let Some(token) = tokens.next() {
        let start = text.len() - tokens.rest.len() - token.len();
        match (token.as_bytes(), tokens.rest.as_bytes()) {
            ([b'e' | b'E', b'\'', ..], _) => {
                for (place, escape) in escapes(token) {
                    match escape {
                        [b'v', ..] => settled.to_mut().replace_range(start + place..=start + place, "\x0b"),
                        [b'u', digits @ ..] => check_code_point(digits, 4)?,
                        [b'U', digits @ ..] => check_code_point(digits, 8)?,
                        _ if byte(escape).is_some_and(|byte| !byte.is_ascii()) => {
                            return Err(SqlError::unsupported("an escape for one byte of a character"));
                        }
                        _ => {}
                    }
                }
            }
            ([b'u' | b'U'], [b'&', b'\'', ..]) => {
                for (_, escape) in escapes(tokens.nth(1).unwrap_or_default()) {
                    match escape {
                        [b'\\', ..] => {}
                        [b'+', digits @ ..] => check_code_point(digits, 6)?,
                        digits => check_code_point(digits, 4)?,
                    }
                }
            }
            // It would be read as `u & "name"`.
            ([b'u' | b'U'], [b'&', b'"', ..]) => return Err(SqlError::unsupported("a name with escapes")),
            _ => {}
        }
    }
    Ok(settled)
}

/// All that follows each backslash which is not itself escaped, and its place.
fn escapes(string: &str) -> impl Iterator<Item = (usize, &[u8])> {
    let (string, mut from) = (string.as_bytes(), 0);
    std::iter::from_fn(move || {
        let place = from + string.get(from..)?.iter().position(|&byte| byte == b'\\')? + 1;
        from = place + 1;
        Some((place, &string[place..]))
    })
}

fn number(text: &[u8], digits: usize, radix: u32) -> Option<u32> {
    text.get(..digits)?
        .iter()
        .try_fold(0, |so_far, &digit| Some(so_far * radix + char::from(digit).to_digit(radix)?))
}

/// Only an escape with all its digits can be beyond ASCII. One in octal wraps.
fn byte(escape: &[u8]) -> Option<u8> {
    let value = match escape {
        [b'x', digits @ ..] => number(digits, 2, 16),
        digits => number(digits, 3, 8),
    };
    value.map(|value| value as u8)
}

fn check_code_point(text: &[u8], digits: usize) -> Result<(), SqlError> {
    match number(text, digits, 16) {
        Some(0xd800..=0xdfff) => Err(SqlError::unsupported("an escape for half of a surrogate pair")),
        Some(1..=0x10_ffff) => Ok(()),
        _ => {
            Err(SqlError::BadSql(format!("a Unicode escape needs a character's {digits} hexadecimal digits")))
        }
    }
}
