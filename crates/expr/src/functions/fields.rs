//! `extract`, `date_part` and `date_trunc`: the fields of a timestamp, an interval or a time of day.

use std::rc::Rc;

use arrow::array::ArrayRef;
use chrono::Datelike;

use super::kernel::{Argument, Call, Output, Overload, Parameter, overloads};
use crate::calendar::{Date, Time, Timestamp};
use crate::decimal::Decimal;
use crate::unit::Unit;
use crate::{DAY, Error, Expr, HOUR, Interval, MINUTE, Result, ValueType};

pub(super) const TRUNCATE: &[Overload] = overloads! {
    "date_trunc"(unit: Rc<Unit>, time: Timestamp) -> Timestamp = truncate(*unit, time)?;
    "date_trunc"(unit: Rc<Unit>, span: Interval) -> Interval = truncate_interval(*unit, span)?;
};

pub(super) const DATE_PART: &[Overload] = &[
    date_part(&[<&str>::PARAMETER, Timestamp::PARAMETER], |call| extract(call, of_timestamp)),
    date_part(&[<&str>::PARAMETER, Interval::PARAMETER], |call| extract(call, of_interval)),
    date_part(&[<&str>::PARAMETER, Time::PARAMETER], |call| extract(call, of_time)),
];

/// The same fields, but those with a fraction are decimals and not doubles.
pub(super) const EXTRACT: &[Overload] = &[exact(DATE_PART[0]), exact(DATE_PART[1]), exact(DATE_PART[2])];

const fn exact(date_part: Overload) -> Overload {
    Overload { name: "extract", result: exact_field_type, ..date_part }
}

const fn date_part(parameters: &'static [Parameter], kernel: fn(&Call) -> Result<ArrayRef>) -> Overload {
    Overload { name: "date_part", parameters, result: field_type, kernel }
}

/// How many digits of a field's value are after the point.
fn scale(unit: Unit) -> i64 {
    match unit {
        Unit::Second | Unit::Epoch => 6,
        Unit::Millisecond => 3,
        _ => 0,
    }
}

/// Whether `extract` and `date_part` differ for the field of this name.
pub fn field_has_fraction(name: &str) -> bool {
    name.parse().is_ok_and(|unit| scale(unit) > 0)
}

fn exact_field_type(operands: &[Expr]) -> ValueType {
    match operands[0].as_text().map(str::parse) {
        // The longest interval has 16 digits of seconds.
        Some(Ok(unit @ Unit::Epoch)) => ValueType::Decimal { precision: 22, scale: scale(unit) as u8 },
        Some(Ok(unit)) if scale(unit) > 0 => ValueType::Decimal { precision: 18, scale: scale(unit) as u8 },
        _ => field_type(operands),
    }
}

fn field_type(operands: &[Expr]) -> ValueType {
    match operands[0].as_text().map(str::parse) {
        Some(Ok(unit)) if scale(unit) == 0 => ValueType::BigInt,
        _ => ValueType::Double,
    }
}

fn extract<'a, T: Argument<'a>>(
    call: &Call<'a>,
    field: impl Fn(Unit, T) -> Result<i128>,
) -> Result<ArrayRef> {
    let (unit, value) = (Rc::<Unit>::reader(&call.values[0])?, T::reader(&call.values[1])?);
    let of_row = |row| {
        let number = |(unit, value): (Rc<Unit>, T)| {
            field(*unit, value).map(|digits| Decimal { digits, scale: scale(*unit) })
        };
        unit(row)?.zip(value(row)?).map(number).transpose()
    };
    match call.ty {
        ValueType::Double => f64::collect(call, |row| Ok(of_row(row)?.map(Decimal::to_double))),
        ValueType::Decimal { .. } => Decimal::collect(call, of_row),
        _ => i64::collect(call, |row| Ok(of_row(row)?.map(|number| number.digits as i64))),
    }
}

fn lacks(unit: Unit, what: &str) -> Error {
    Error::Invalid(format!("{what} has no field {unit:?}"))
}

fn of_time(unit: Unit, Time(micros): Time) -> Result<i128> {
    Ok(i128::from(match unit {
        Unit::Microsecond | Unit::Millisecond | Unit::Second => micros % MINUTE,
        Unit::Minute => micros % HOUR / MINUTE,
        Unit::Hour => micros / HOUR,
        Unit::Epoch => micros,
        _ => return Err(lacks(unit, "this type")),
    }))
}

fn of_timestamp(unit: Unit, time: Timestamp) -> Result<i128> {
    if unit == Unit::Epoch {
        return Ok(time.0.into());
    }
    if unit == Unit::Hour || !unit.is_whole_hours() {
        return of_time(unit, time.time());
    }
    let date = time.date().civil()?;
    // Years, centuries and millennia are counted from 1, and from -1 backward.
    let ordinal = |year: i32, years: i32| (year - 1).div_euclid(years) + i32::from(year > 0);
    Ok(match unit {
        Unit::Day => date.day().into(),
        Unit::Week => date.iso_week().week().into(),
        Unit::Month => date.month().into(),
        Unit::Quarter => date.quarter().into(),
        Unit::Year => ordinal(date.year(), 1).into(),
        Unit::IsoYear => ordinal(date.iso_week().year(), 1).into(),
        Unit::Decade => date.year().div_euclid(10).into(),
        Unit::Century => ordinal(date.year(), 100).into(),
        Unit::Millennium => ordinal(date.year(), 1000).into(),
        Unit::DayOfWeek => date.weekday().num_days_from_sunday().into(),
        Unit::IsoDayOfWeek => date.weekday().number_from_monday().into(),
        _ => date.ordinal().into(),
    })
}

fn of_interval(unit: Unit, span: Interval) -> Result<i128> {
    let [months, days, _] = span.parts();
    // A whole year has 365.25 days here, where twelve months have 360.
    const YEAR_BEYOND_MONTHS: i64 = 5 * DAY + 6 * HOUR;
    Ok(match (unit, unit.interval()) {
        (Unit::Epoch, _) => span.length() + months / 12 * i128::from(YEAR_BEYOND_MONTHS),
        (Unit::Month, _) => months % 12,
        (Unit::Quarter, _) => months % 12 / 3 + if months < 0 { -1 } else { 1 },
        (_, Some(one)) if one.months > 0 => months / i128::from(one.months),
        (_, Some(one)) if one.days > 0 => days / i128::from(one.days),
        _ => of_time(unit, Time(span.micros))?,
    })
}

/// The length and the origin in microseconds, for a unit that is always equally long.
pub(super) fn fixed_width(unit: Unit) -> Option<(i64, i64)> {
    const FIRST_MONDAY: i64 = 4 * DAY;
    let one = unit.interval().filter(|one| one.months == 0)?;
    Some((one.length() as i64, if unit == Unit::Week { FIRST_MONDAY } else { 0 }))
}

fn one(unit: Unit) -> Result<Interval> {
    unit.interval().ok_or_else(|| Error::Invalid(format!("nothing can be truncated to {unit:?}")))
}

pub(super) fn truncate(unit: Unit, time: Timestamp) -> Result<Timestamp> {
    if let Some((width, origin)) = fixed_width(unit) {
        return super::times::floor(time, width, Timestamp(origin));
    }
    let origin = if matches!(unit, Unit::Century | Unit::Millennium) { 12 } else { 0 };
    floor_months(time, one(unit)?.months.into(), origin)
}

/// `origin` is a [`Date::month_number`].
pub(super) fn floor_months(time: Timestamp, width: i64, origin: i64) -> Result<Timestamp> {
    let month = time.date().month_number()?;
    let first = month - (month - origin).rem_euclid(width);
    Date::new(first.div_euclid(12), first.rem_euclid(12) + 1, 1)?.at(Time(0))
}

fn truncate_interval(unit: Unit, span: Interval) -> Result<Interval> {
    Ok(match one(unit)? {
        Interval { months: width @ 1.., .. } => {
            Interval { months: span.months / width * width, days: 0, micros: 0 }
        }
        Interval { micros: width @ 1.., .. } => Interval { micros: span.micros / width * width, ..span },
        Interval { days: 1, .. } => Interval { micros: 0, ..span },
        _ => return Err(lacks(unit, "an interval")),
    })
}
