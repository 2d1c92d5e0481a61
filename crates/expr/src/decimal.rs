//! Decimals of up to 38 digits: rounding them, reading them, and their ways to and from doubles.

use crate::numeric::POWERS_OF_TEN;
use crate::spelling::unread_number;
use crate::{Error, Result};

/// A double stands for this many decimal digits when it becomes a decimal, as in PostgreSQL.
pub(crate) const DOUBLE_DIGITS: usize = 15;

/// `digits / 10^scale`.
#[derive(Clone, Copy, Debug)]
pub(super) struct Decimal {
    pub digits: i128,
    pub scale: i64,
}

#[derive(Clone, Copy)]
pub(super) enum Rounding {
    HalfAwayFromZero,
    TowardZero,
    Down,
    Up,
}

fn power_of_ten(exponent: i64) -> Option<i128> {
    POWERS_OF_TEN.get(usize::try_from(exponent).ok()?).copied()
}

impl Decimal {
    /// With at most `scale` digits after the point.
    pub fn rounded(self, scale: i64, how: Rounding) -> Self {
        if scale >= self.scale {
            return self;
        }
        let unit = power_of_ten(self.scale.saturating_sub(scale)).unwrap_or(i128::MAX);
        let (kept, lost) = (self.digits / unit, self.digits % unit);
        let away = match how {
            Rounding::HalfAwayFromZero => unit < i128::MAX && lost.abs() >= unit / 2,
            Rounding::TowardZero => false,
            Rounding::Down => lost < 0,
            Rounding::Up => lost > 0,
        };
        Self { digits: kept + if away { lost.signum() } else { 0 }, scale }
    }

    /// Its digits in a decimal of that scale.
    pub fn digits_at(self, scale: i64) -> Result<i128> {
        let Self { digits, scale: own } = self.rounded(scale, Rounding::HalfAwayFromZero);
        if digits == 0 {
            return Ok(0);
        }
        power_of_ten(scale.saturating_sub(own))
            .and_then(|unit| digits.checked_mul(unit))
            .ok_or(Error::Overflow)
    }

    /// The digits of both at one scale.
    pub fn aligned(self, other: Self) -> Result<(i128, i128)> {
        let scale = self.scale.max(other.scale);
        Ok((self.digits_at(scale)?, other.digits_at(scale)?))
    }

    /// The nearest double.
    pub fn to_double(self) -> f64 {
        // If both are exact as doubles, their quotient is rounded only once.
        if self.digits.unsigned_abs() < 1 << 53 && (0..=18).contains(&self.scale) {
            return self.digits as i64 as f64 / 10i64.pow(self.scale as u32) as f64;
        }
        format!("{}e{}", self.digits, self.scale.saturating_neg()).parse().expect("it is written as a number")
    }

    pub fn from_double(x: f64) -> Result<Self> {
        Self::parse(&format!("{x:.0$e}", DOUBLE_DIGITS - 1), i64::MAX)
    }

    /// Reads as many digits as are needed to round it to `scale`.
    pub fn parse(text: &str, scale: i64) -> Result<Self> {
        let number = Written::read(text)?;
        let (all, count, written) = (number.figures(), number.figures().count() as i64, number.scale);
        let dropped = written.saturating_sub(scale).max(0);
        let kept = usize::try_from(count - dropped).ok();
        let carry = kept.and_then(|kept| all.clone().nth(kept)).is_some_and(|next| next >= b'5');
        let push = |so_far: i128, digit: u8| so_far.checked_mul(10)?.checked_add((digit - b'0').into());
        let digits = all.take(kept.unwrap_or(0)).try_fold(0, push);
        let digits = digits.and_then(|digits| digits.checked_add(carry.into())).ok_or(Error::Overflow)?;
        Ok(Self { digits: if text.starts_with('-') { -digits } else { digits }, scale: written - dropped })
    }
}

/// A number in text, without its sign.
pub(crate) struct Written<'a> {
    whole: &'a str,
    fraction: &'a str,
    pub scale: i64,
}

impl<'a> Written<'a> {
    pub fn read(text: &'a str) -> Result<Self> {
        let unsigned = text.strip_prefix(['+', '-']).unwrap_or(text);
        if ["nan", "inf", "infinity"].iter().any(|word| word.eq_ignore_ascii_case(unsigned)) {
            return Err(Error::Unsupported(format!("{text} as a DECIMAL")));
        }
        let invalid = || unread_number(text, "a number");
        let (mantissa, exponent) = unsigned.split_once(['e', 'E']).unwrap_or((unsigned, "0"));
        let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
        let scale = fraction.len() as i64 - i64::from(exponent.parse::<i32>().map_err(|_| invalid())?);
        let written = Self { whole, fraction, scale };
        let is_number =
            written.figures().count() > 0 && written.figures().all(|digit| digit.is_ascii_digit());
        if is_number { Ok(written) } else { Err(invalid()) }
    }

    pub fn figures(&self) -> impl Iterator<Item = u8> + Clone + use<'a> {
        self.whole.bytes().chain(self.fraction.bytes())
    }
}
