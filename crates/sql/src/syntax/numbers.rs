//! Numbers as they are written.

use datafusion::sql::sqlparser::ast::{DataType, Expr};
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};

use super::respell::{number, text};
use super::scalars::cast;
use crate::SqlError;

const DECIMAL_DIGITS: usize = 38;
/// So many tell any two doubles apart.
const DOUBLE_DIGITS: usize = 17;

/// The tokenizer ends a number at its first letter, so `0b101` would be 0 under the name `b101`.
pub(super) fn refuse_letters(tokens: &[TokenWithSpan]) -> Result<(), SqlError> {
    for (place, next) in tokens.iter().enumerate() {
        let Token::Number(digits, has_suffix) = &next.token else { continue };
        let letters = match tokens.get(place + 1).map(|after| &after.token) {
            _ if *has_suffix => "L",
            Some(Token::Word(word)) if word.quote_style.is_none() => &word.value,
            _ => continue,
        };
        return Err(match digits == "0" && letters.starts_with(['b', 'B', 'o', 'O', 'X']) {
            true => SqlError::unsupported("a number that is not in decimal digits"),
            false => SqlError::BadSql(format!("a number runs into letters{}", next.span.start)),
        });
    }
    Ok(())
}

/// A decimal in plain digits, or a `DOUBLE` if its exponent is great. One with many digits was meant to keep them.
pub(super) fn literal(written: &str) -> Result<Expr, SqlError> {
    let written = written.replace('_', "");
    let (mantissa, exponent) = written.split_once(['e', 'E']).unwrap_or((&written, "0"));
    let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    let digits = [whole.trim_start_matches('0'), fraction].concat();
    let is_precise = digits.trim_matches('0').len() > DOUBLE_DIGITS;
    let exponent = exponent.parse::<i8>().ok();
    let is_short = |exponent: &i8| digits.len() + usize::from(exponent.unsigned_abs()) <= DECIMAL_DIGITS;
    let scale =
        exponent.filter(|it| is_precise || is_short(it)).map(|it| fraction.len() as isize - isize::from(it));
    match scale.and_then(|scale| plain(&digits, scale)) {
        Some(_) if whole == written => Ok(number(&written)),
        Some(plain) => Ok(number(&plain)),
        None if is_precise => Err(expr::Error::TooManyDigits.into()),
        None => Ok(cast(text(written), DataType::DoublePrecision)),
    }
}

/// The digits, with a point before the last `scale` of them, if a decimal holds that. The point makes it no integer.
fn plain(digits: &str, scale: isize) -> Option<String> {
    let (zeros, places) = ("0".repeat(scale.min(0).unsigned_abs()), scale.max(0) as usize);
    let digits = format!("{}{zeros}", digits.trim_start_matches('0'));
    (digits.len().max(places) <= DECIMAL_DIGITS).then(|| {
        let padded = format!("{digits:0>width$}", width = places + 1);
        let (whole, fraction) = padded.split_at(padded.len() - places);
        format!("{whole}.{fraction}")
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_number_keeps_its_value_and_its_places() {
        let read = |written| literal(written).map(|number| number.to_string()).ok();
        let written = ["1_000", "1e4", "1.50e1", "25e-4", ".5", "0e0", "1e300"];
        let plain = ["1000", "10000.", "15.0", "0.0025", "0.5", "0.", "CAST('1e300' AS DOUBLE PRECISION)"];
        assert_eq!(written.map(read), plain.map(|plain| Some(plain.into())));
        assert_eq!(read("1.00000000000000000001e300"), None);
    }
}
