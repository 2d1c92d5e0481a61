//! Numbers written for people: `pg_size_pretty`, and `to_char` for the patterns that place digits.

use std::rc::Rc;
use std::str::FromStr;

use super::kernel::{Overload, overloads};
use crate::decimal::{Decimal, Rounding};
use crate::{Error, Numeric, Result};

pub(super) const ALL: &[Overload] = overloads! {
    "pg_size_pretty"(bytes: Numeric) -> String = pretty_size(bytes)?;
    "pg_size_pretty"(bytes: Decimal) -> String = pretty_size(exact(bytes))?;
    "to_char"(number: Numeric, pattern: Rc<Pattern>) -> String = pattern.of_exact(&number)?;
    "to_char"(number: Decimal, pattern: Rc<Pattern>) -> String = pattern.of_exact(&exact(number))?;
    "to_char"(number: f64, pattern: Rc<Pattern>) -> String = pattern.of_double(number)?;
};

fn exact(number: Decimal) -> Numeric {
    Numeric::new(number.digits, number.scale as u32)
}

/// In the first unit in which it rounds to less than 10,240.
fn pretty_size(bytes: Numeric) -> Result<String> {
    let whole = |number: i128| Numeric::new(number, 0);
    let is_below = |size: &Numeric, limit: i128| {
        size.compare(&whole(limit)).is_lt() && size.compare(&whole(-limit)).is_gt()
    };
    let mut shown = (bytes.clone(), "bytes");
    for (power, unit) in (1..).zip(["kB", "MB", "GB", "TB", "PB"]) {
        if is_below(&shown.0, 10 << 10) {
            break;
        }
        let size = 1i128 << (10 * power);
        shown = (bytes.plus(&whole(bytes.signum() * size / 2))?.whole_quotient(&whole(size))?, unit);
    }
    Ok(format!("{} {}", shown.0, shown.1))
}

/// Such as `FM9,990.99%`.
struct Pattern {
    is_padded: bool,
    /// Of `9`, `0` and `,`.
    whole: String,
    /// Of `9` and `0`. It is empty if there is no point.
    fraction: String,
    suffix: String,
}

impl FromStr for Pattern {
    type Err = Error;

    fn from_str(pattern: &str) -> Result<Self> {
        const MOST_BYTES: usize = 100;
        let bare = pattern.strip_prefix("FM").or(pattern.strip_prefix("fm"));
        let rest = bare.unwrap_or(pattern);
        let (number, suffix) = rest.split_at(rest.find(|it| !"90,.GD".contains(it)).unwrap_or(rest.len()));
        let number = number.replace('G', ",").replace('D', ".");
        let (whole, fraction) = number.split_once('.').unwrap_or((&number, ""));
        let is_plain = |text: &str| text.chars().all(|it| " %".contains(it));
        let is_known = pattern.len() <= MOST_BYTES
            && whole.starts_with(['9', '0'])
            && !number.ends_with('.')
            && !whole.ends_with(',')
            && !fraction.contains([',', '.'])
            && !suffix.contains('\\')
            && suffix.split('"').step_by(2).all(is_plain);
        if !is_known {
            return Err(Error::Unsupported(format!("the pattern '{pattern:.60}' for a number")));
        }
        Ok(Self {
            is_padded: bare.is_none(),
            whole: whole.into(),
            fraction: fraction.into(),
            suffix: suffix.replace('"', ""),
        })
    }
}

impl Pattern {
    fn of_exact(&self, number: &Numeric) -> Result<String> {
        Ok(self.fill(&number.rounded(self.fraction.len() as i64, Rounding::HalfAwayFromZero)?.to_string()))
    }

    fn of_double(&self, number: f64) -> Result<String> {
        let digits = format!("{:.0}", number.abs()).len() + self.fraction.len();
        if !number.is_finite() || digits > f64::DIGITS as usize {
            return Err(Error::Unsupported("to_char of a DOUBLE to over 15 digits".into()));
        }
        Ok(self.fill(&format!("{number:.*}", self.fraction.len())))
    }

    /// The `number` has as many places as the pattern.
    fn fill(&self, number: &str) -> String {
        let size = number.trim_start_matches('-');
        let (whole, mut fraction) = size.split_once('.').unwrap_or((size, ""));
        let count = |pattern: &str| pattern.bytes().filter(|&it| it != b',').count();
        let (places, too_long) = (count(&self.whole), "#".repeat(self.whole.len() + self.fraction.len()));
        let whole = if whole.len() > places {
            fraction = &too_long[..fraction.len()];
            too_long[..places].to_owned()
        } else {
            if !self.is_padded {
                let forced = self.fraction.trim_end_matches('9').len();
                fraction = &fraction[..fraction.trim_end_matches('0').len().max(forced)];
            }
            let forced = count(self.whole.trim_start_matches(['9', ',']));
            format!("{:0>forced$}", if whole == "0" && !fraction.is_empty() { "" } else { whole })
        };
        // From the right, for as long as there are digits.
        let (mut digits, mut backwards) = (whole.chars().rev().peekable(), String::new());
        for mark in self.whole.chars().rev() {
            backwards.extend(if mark == ',' { digits.peek().map(|_| ',') } else { digits.next() });
        }
        backwards.extend(number.starts_with('-').then_some('-'));
        let (signed, width) = (
            String::from_iter(backwards.chars().rev()),
            if self.is_padded { 1 + self.whole.len() } else { 0 },
        );
        format!(
            "{signed:>width$}{}{fraction}{}",
            if self.fraction.is_empty() { "" } else { "." },
            self.suffix
        )
    }
}
