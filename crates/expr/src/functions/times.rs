//! Arithmetic on dates, times and intervals, and the functions that make them.

use chrono::Datelike;

use super::kernel::{Overload, overloads};
use crate::calendar::{Date, Time, Timestamp};
use crate::interval::MONTH_DAYS;
use crate::{DAY, Error, Interval, Result, SECOND};

pub(super) const ALL: &[Overload] = overloads! {
    "+"(a: Interval, b: Interval) -> Interval = a.plus(b)?;
    "+"(date: Date, days: i64) -> Date = date.plus(days.into())?;
    "+"(days: i64, date: Date) -> Date = date.plus(days.into())?;
    "+"(time: Timestamp, span: Interval) -> Timestamp = time.plus(span)?;
    "+"(span: Interval, time: Timestamp) -> Timestamp = time.plus(span)?;
    "+"(time: Time, span: Interval) -> Time = around_the_clock(time, span);
    "+"(span: Interval, time: Time) -> Time = around_the_clock(time, span);
    "+"(date: Date, time: Time) -> Timestamp = date.at(time)?;
    "+"(time: Time, date: Date) -> Timestamp = date.at(time)?;
    "-"(a: Interval, b: Interval) -> Interval = a.plus(b.negated()?)?;
    "-"(a: Date, b: Date) -> i64 = i64::from(a.0) - i64::from(b.0);
    "-"(date: Date, days: i64) -> Date = date.plus(-i128::from(days))?;
    "-"(a: Timestamp, b: Timestamp) -> Interval = a.since(b)?;
    "-"(time: Timestamp, span: Interval) -> Timestamp = time.plus(span.negated()?)?;
    "-"(a: Time, b: Time) -> Interval = Interval::new(0, 0, i128::from(a.0) - i128::from(b.0))?;
    "-"(time: Time, span: Interval) -> Time = around_the_clock(time, span.negated()?);
    "*"(span: Interval, factor: f64) -> Interval = span.scaled(|part| part * factor)?;
    "*"(factor: f64, span: Interval) -> Interval = span.scaled(|part| part * factor)?;
    "/"(span: Interval, divisor: f64) -> Interval = divide(span, divisor)?;

    "age"(a: Timestamp, b: Timestamp) -> Interval = if a.0 < b.0 { age(b, a)?.negated()? } else { age(a, b)? };
    "date"(time: Timestamp) -> Date = time.date();
    "date_bin"(stride: Interval, time: Timestamp, origin: Timestamp) -> Timestamp =
        floor(time, stride_micros(stride)?, origin)?;
    "date_bin"(stride: Interval, time: Timestamp) -> Timestamp = floor(time, stride_micros(stride)?, Timestamp(0))?;
    "justify_hours"(span: Interval) -> Interval =
        Interval { months: span.months, ..Interval::of_length(Interval { months: 0, ..span }.length())? };
    "justify_days"(span: Interval) -> Interval = justify_days(span)?;
    "justify_interval"(span: Interval) -> Interval = justify_days(Interval::of_length(span.length())?)?;
    "make_date"(year: i64, month: i64, day: i64) -> Date = make_date(year, month, day)?;
    "make_time"(hour: i64, minute: i64, second: f64) -> Time = Time::new(hour, minute, second)?;
    "make_timestamp"(year: i64, month: i64, day: i64, hour: i64, minute: i64, second: f64) -> Timestamp =
        make_date(year, month, day)?.at(Time::new(hour, minute, second)?)?;
    "to_timestamp"(seconds: f64) -> Timestamp = from_epoch(seconds)?;
};

fn around_the_clock(time: Time, span: Interval) -> Time {
    Time((time.0 % DAY + span.micros % DAY).rem_euclid(DAY))
}

fn divide(span: Interval, divisor: f64) -> Result<Interval> {
    if divisor == 0.0 { Err(Error::DivisionByZero) } else { span.scaled(|part| part / divisor) }
}

/// Subtracts field by field. A month that is borrowed is as long as that of the earlier time.
fn age(later: Timestamp, earlier: Timestamp) -> Result<Interval> {
    let (to, from) = (later.date().civil()?, earlier.date().civil()?);
    let micros = later.time().0 - earlier.time().0;
    let days = to.day() as i32 - from.day() as i32 - i32::from(micros < 0);
    let months =
        (to.year() - from.year()) * 12 + to.month() as i32 - from.month() as i32 - i32::from(days < 0);
    let borrowed = if days < 0 { from.num_days_in_month().into() } else { 0 };
    Ok(Interval { months, days: days + borrowed, micros: micros.rem_euclid(DAY) })
}

pub(super) fn stride_micros(stride: Interval) -> Result<i64> {
    let micros = i64::try_from(stride.length()).ok().filter(|&micros| micros > 0 && stride.months == 0);
    micros.ok_or_else(|| Error::Invalid("date_bin needs a positive stride with no months or years".into()))
}

pub(super) fn floor(time: Timestamp, width: i64, origin: Timestamp) -> Result<Timestamp> {
    let past = (i128::from(time.0) - i128::from(origin.0)).rem_euclid(width.into());
    time.0.checked_sub(past as i64).map(Timestamp).ok_or(Error::Overflow)
}

fn justify_days(span: Interval) -> Result<Interval> {
    let [months, days, micros] = span.parts();
    let days = months * MONTH_DAYS + days;
    Interval::new(days / MONTH_DAYS, days % MONTH_DAYS, micros)
}

fn make_date(year: i64, month: i64, day: i64) -> Result<Date> {
    match year {
        0 => Err(Error::Invalid("there is no year 0".into())),
        _ => Date::new(year + i64::from(year < 0), month, day),
    }
}

fn from_epoch(seconds: f64) -> Result<Timestamp> {
    // PostgreSQL rounds the microseconds since 2000, which can differ in the last one.
    const YEAR_2000: i64 = 946_684_800;
    if seconds.is_infinite() {
        return Err(Error::Unsupported("an infinite timestamp".into()));
    }
    let micros = ((seconds - YEAR_2000 as f64) * 1e6).round_ties_even();
    if micros.abs() < 9e18 { Ok(Timestamp(micros as i64 + YEAR_2000 * SECOND)) } else { Err(Error::Overflow) }
}
