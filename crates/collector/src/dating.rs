//! Times that rest on the listener's own clock.
//!
//! A record is parsed by its peer's wall clock, since the socket cannot wait for the cluster. It also keeps the moment of its
//! arrival by the monotonic clock. Before it is appended the cluster's time is known, and the record is dated again by that.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use chrono::{DateTime, Datelike};
use serde::{Deserialize, Serialize};

use crate::record::{Record, Time};

/// A time of arrival that is off by no more stays as it is.
pub const MOST_ERROR_MICROS: u64 = 5_000_000;

/// How much of a record's time the listener supplied, and for how long it had run when the record came.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Supplied {
    Nothing,
    Year(Duration),
    All(Duration),
}

pub fn time_of(clock: SystemTime) -> Time {
    Time::from_micros(clock.duration_since(UNIX_EPOCH).unwrap_or_default().as_micros() as i128)
        .unwrap_or_default()
}

/// A time before 1970 gives that year's start.
pub fn clock_of(time: Time) -> SystemTime {
    UNIX_EPOCH + Duration::from_micros(time.micros().try_into().unwrap_or(0))
}

/// A time without a year is in the year that brings it nearest to its arrival.
pub fn in_nearest_year(arrival: Time, within: impl Fn(i32) -> Option<i64>) -> Option<i64> {
    let year = DateTime::from_timestamp_micros(arrival.micros())?.year();
    (year - 1..=year + 1).filter_map(within).min_by_key(|micros| micros.abs_diff(arrival.micros()))
}

/// `time_after` gives the true time at which the listener had run for so long.
pub fn correct(record: &mut Record, time_after: impl Fn(Duration) -> Time) {
    record.time = corrected(record, time_after);
}

pub fn corrected(record: &Record, time_after: impl Fn(Duration) -> Time) -> Time {
    let micros = record.time.micros();
    let corrected = match record.supplied {
        Supplied::Nothing => None,
        Supplied::All(elapsed) => {
            Some(time_after(elapsed)).filter(|time| time.micros().abs_diff(micros) > MOST_ERROR_MICROS)
        }
        Supplied::Year(elapsed) => {
            let within =
                |year| Some(DateTime::from_timestamp_micros(micros)?.with_year(year)?.timestamp_micros());
            in_nearest_year(time_after(elapsed), within).and_then(|micros| Time::from_micros(micros.into()))
        }
    };
    corrected.unwrap_or(record.time)
}
