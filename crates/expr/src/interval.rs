//! Intervals as PostgreSQL has them: months, days and microseconds, which are kept apart.

use std::fmt;
use std::str::FromStr;

use arrow::datatypes::IntervalMonthDayNano;

use crate::calendar::{Time, Timestamp, clock, unread};
use crate::unit::Unit;
use crate::{DAY, Error, HOUR, MINUTE, Result};

/// Where a month must be measured, it has this many days.
pub(super) const MONTH_DAYS: i128 = 30;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Interval {
    pub months: i32,
    pub days: i32,
    pub micros: i64,
}

impl From<IntervalMonthDayNano> for Interval {
    fn from(span: IntervalMonthDayNano) -> Self {
        Self { months: span.months, days: span.days, micros: span.nanoseconds / 1000 }
    }
}

impl Interval {
    #[inline]
    pub(super) fn new(months: i128, days: i128, micros: i128) -> Result<Self> {
        let fitted = || {
            let (months, days) = (months.try_into().ok()?, days.try_into().ok()?);
            Some(Self { months, days, micros: micros.try_into().ok()? })
        };
        fitted().ok_or(Error::Overflow)
    }

    /// So many microseconds, as whole days and less than one more.
    pub fn of_length(micros: i128) -> Result<Self> {
        Self::new(0, micros / i128::from(DAY), micros % i128::from(DAY))
    }

    pub(super) fn parts(self) -> [i128; 3] {
        [self.months.into(), self.days.into(), self.micros.into()]
    }

    /// In microseconds. Intervals compare by this.
    pub fn length(self) -> i128 {
        let [months, days, micros] = self.parts();
        (months * MONTH_DAYS + days) * i128::from(DAY) + micros
    }

    /// So long after a timestamp, in microseconds since 1970.
    pub fn after(self, time: i64) -> Result<i64> {
        Timestamp(time).plus(self).map(|later| later.0)
    }

    #[inline]
    pub fn arrow(self) -> Result<IntervalMonthDayNano> {
        let too_long = || Error::Unsupported("an interval with more than 292 years' worth of hours".into());
        Ok(IntervalMonthDayNano::new(
            self.months,
            self.days,
            self.micros.checked_mul(1000).ok_or_else(too_long)?,
        ))
    }

    pub(super) fn plus(self, other: Self) -> Result<Self> {
        let (a, b) = (self.parts(), other.parts());
        Self::new(a[0] + b[0], a[1] + b[1], a[2] + b[2])
    }

    #[inline]
    pub(super) fn negated(self) -> Result<Self> {
        let [months, days, micros] = self.parts();
        Self::new(-months, -days, -micros)
    }

    /// Multiplies or divides each part. A fraction of a month spills into days, and one of a day into the time.
    pub(super) fn scaled(self, scale: impl Fn(f64) -> f64) -> Result<Self> {
        if (self.months, self.days) == (0, 0)
            && let micros @ -9e18..9e18 = scale(self.micros as f64)
        {
            return Ok(Self { micros: micros.round_ties_even() as i64, ..self });
        }
        let to_micro = |x: f64| (x * 1e6).round_ties_even() / 1e6;
        let [months, days, micros] = self.parts().map(|part| scale(part as f64));
        if !(months + days + micros).is_finite() {
            return Err(Error::Unsupported("an infinite interval".into()));
        }
        let spilled_days = to_micro(months.fract() * MONTH_DAYS as f64);
        let seconds = to_micro((days.fract() + spilled_days - spilled_days.trunc()) * 86_400.0);
        let days = days.trunc() + spilled_days.trunc() + (seconds / 86_400.0).trunc();
        Self::new(months as i128, days as i128, (micros + seconds % 86_400.0 * 1e6).round_ties_even() as i128)
    }

    /// `amount` is written in decimal, and may have a sign and a fraction.
    fn of(amount: &str, unit: Unit) -> Option<Result<Self>> {
        let (whole, fraction) = amount.split_at(amount.find('.').unwrap_or(amount.len()));
        amount.parse::<f64>().ok()?;
        let whole = if whole.len() > 1 { whole.parse::<i64>().ok()? } else { whole.parse().unwrap_or(0) };
        let fraction = fraction.parse().unwrap_or(0.0) * if amount.starts_with('-') { -1.0 } else { 1.0 };
        let [months, days, micros] = unit.interval()?.parts();
        // A fraction of a year is rounded to months; smaller ones are carried down to microseconds.
        let spilled = match (months, days) {
            (12.., _) => [(fraction * months as f64).round_ties_even(), 0.0, 0.0],
            (0, 0) => [0.0, 0.0, fraction * micros as f64],
            _ => {
                let days = fraction * (months * MONTH_DAYS + days) as f64;
                [0.0, days, days.fract() * DAY as f64]
            }
        };
        let whole = i128::from(whole);
        let nearest =
            spilled[2] as i128 + i128::from(spilled[2].fract().abs() > 0.5) * spilled[2].signum() as i128;
        Some(Self::new(
            whole * months + spilled[0] as i128,
            whole * days + spilled[1] as i128,
            whole * micros + nearest,
        ))
    }

    fn of_clock(text: &str) -> Option<Result<Self>> {
        let (hours, minutes, seconds) = clock(text.strip_prefix(['+', '-']).unwrap_or(text))?;
        let micros = hours * HOUR + minutes * MINUTE + (seconds * 1e6).round_ties_even() as i64;
        let micros = if text.starts_with('-') { -micros } else { micros };
        (minutes < 60 && seconds < 61.0).then(|| Ok(Self { micros, ..Self::default() }))
    }
}

/// Reads `1 day 2.5 hours`, `90min`, `3 days 04:05:06`, `2 weeks ago` and the like.
impl FromStr for Interval {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let unread = || unread(text, "time interval");
        let mut rest = text.trim().trim_start_matches('@');
        let mut take = |test: fn(char) -> bool| {
            let trimmed = rest.trim_start();
            let taken;
            (taken, rest) = trimmed.split_at(trimmed.find(|c| !test(c)).unwrap_or(trimmed.len()));
            (taken, rest)
        };
        let mut total = None::<Self>;
        loop {
            let (amount, after) = take(|c| c.is_ascii_digit() || "+-.:".contains(c));
            let part = match amount {
                "" if after.is_empty() => return total.ok_or_else(unread),
                "" if after.eq_ignore_ascii_case("ago") => return total.ok_or_else(unread)?.negated(),
                _ if amount.contains(':') => Self::of_clock(amount),
                _ => match take(|c| c.is_ascii_alphabetic()) {
                    ("", "") => Self::of(amount, Unit::Second),
                    ("", clock) if clock.contains(':') => Self::of(amount, Unit::Day),
                    (unit, _) => unit.parse().ok().and_then(|unit| Self::of(amount, unit)),
                },
            };
            total = Some(total.unwrap_or_default().plus(part.ok_or_else(unread)??)?);
        }
    }
}

/// As in `1 year 2 mons -3 days +04:05:06`.
impl fmt::Display for Interval {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        // What stands before the next part, if that is positive and if it is negative.
        let mut before = ("", "-");
        for (count, unit) in [(self.months / 12, "year"), (self.months % 12, "mon"), (self.days, "day")] {
            if count != 0 {
                let sign = if count < 0 { before.1 } else { before.0 };
                write!(f, "{sign}{} {unit}{}", count.unsigned_abs(), if count == 1 { "" } else { "s" })?;
                before = (if count < 0 { " +" } else { " " }, " -");
            }
        }
        if self.micros != 0 || *self == Self::default() {
            write!(
                f,
                "{}{}",
                if self.micros < 0 { before.1 } else { before.0 },
                Time(self.micros.saturating_abs())
            )?;
        }
        Ok(())
    }
}
