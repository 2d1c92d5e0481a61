//! `AT TIME ZONE`, and buckets of time: TimescaleDB's `time_bucket`, and `date_trunc` by a zone's clocks.

use std::rc::Rc;

use super::fields::{floor_months, truncate};
use super::kernel::{Overload, overloads};
use super::times::floor;
use crate::calendar::Timestamp;
use crate::unit::Unit;
use crate::zone::Zone;
use crate::{DAY, Error, Expr, Interval, Node, Op, Result, ValueType};

/// Where `time_bucket` counts from: Monday, 3 January 2000.
pub(super) const BUCKET_ORIGIN: i64 = 10_959 * DAY;

pub(super) const ALL: &[Overload] = overloads! {
    "timezone"(zone: Rc<Zone>, local: Timestamp) -> Timestamp = zone.instant(local)?;
    "timezone"(east: Interval, local: Timestamp) -> Timestamp = local.shifted(-offset(east)?)?;
    "local_time"(zone: Rc<Zone>, instant: Timestamp) -> Timestamp = zone.local(instant)?;
    "local_time"(east: Interval, instant: Timestamp) -> Timestamp = instant.shifted(offset(east)?)?;
    "date_trunc"(unit: Rc<Unit>, time: Timestamp, zone: Rc<Zone>) -> Timestamp = truncate_in(&zone, *unit, time)?;
    "time_bucket"(width: Interval, time: Timestamp) -> Timestamp = bucket(width, time, Timestamp(BUCKET_ORIGIN))?;
    "time_bucket"(width: Interval, time: Timestamp, zone: Rc<Zone>) -> Timestamp = bucket_in(&zone, width, time)?;
    "time_bucket"(width: Interval, time: Timestamp, origin: Timestamp) -> Timestamp = bucket(width, time, origin)?;
    "time_bucket"(width: Interval, time: Timestamp, shift: Interval) -> Timestamp =
        bucket(width, time.plus(shift.negated()?)?, Timestamp(BUCKET_ORIGIN))?.plus(shift)?;
};

/// Whole seconds count, as in PostgreSQL.
fn offset(east: Interval) -> Result<i64> {
    match east {
        Interval { months: 0, days: 0, micros } => Ok(micros - micros % crate::SECOND),
        _ => Err(Error::Invalid("the offset of a time zone cannot have months or days".into())),
    }
}

/// Buckets of months start on a first, so only the origin's month matters to them.
fn bucket(width: Interval, time: Timestamp, origin: Timestamp) -> Result<Timestamp> {
    match (width, i64::try_from(width.length())) {
        (Interval { months: months @ 1.., days: 0, micros: 0 }, _) => {
            floor_months(time, months.into(), origin.date().month_number()?)
        }
        (Interval { months: 0, .. }, Ok(micros @ 1..)) => floor(time, micros, origin),
        _ => Err(Error::Invalid(
            "time_bucket needs a positive width, of months or else of days and time".into(),
        )),
    }
}

/// The hour that the clocks repeat has short buckets of its own. A day whose midnight comes twice starts at the first.
fn bucket_in(zone: &Zone, width: Interval, time: Timestamp) -> Result<Timestamp> {
    let local = bucket(width, zone.local(time)?, Timestamp(BUCKET_ORIGIN))?;
    if width.length() >= DAY.into() {
        return zone.first_instant(local);
    }
    match zone.instant(local)? {
        later if later.0 > time.0 => local.shifted(-zone.offset(time)),
        start => Ok(start),
    }
}

impl Expr {
    /// Whether it is a `time_bucket` of a day or more, and a bucket may start at a time that its zone's clocks show twice.
    pub fn is_long_bucket_that_may_start_twice(&self) -> bool {
        let (Node::Apply(Op::Call(name), _), [width, _, zone]) = (&self.node, self.operands()) else {
            return false;
        };
        let width = width.as_interval();
        if name != "time_bucket"
            || zone.ty != ValueType::Varchar
            || width.is_some_and(|it| it.length() < DAY.into())
        {
            return false;
        }
        let Some((width, Ok(zone))) = width.zip(zone.as_text().map(str::parse::<Zone>)) else { return true };
        zone.repeats().any(|(first, last)| {
            bucket(width, last, Timestamp(BUCKET_ORIGIN)).is_ok_and(|start| start.0 >= first.0)
        })
    }
}

/// A unit shorter than a day keeps the offset of the time itself.
fn truncate_in(zone: &Zone, unit: Unit, time: Timestamp) -> Result<Timestamp> {
    let local = truncate(unit, zone.local(time)?)?;
    if unit.grain() < DAY { local.shifted(-zone.offset(time)) } else { zone.instant(local) }
}
