//! What an operation on instants is bound to in a session's time zone, where SQL has no function for it.
//!
//! They came with version 4. They are not offered, but can be called, since a rollup is written back with their names.

use std::rc::Rc;

use super::kernel::{Overload, overloads};
use crate::calendar::{Timestamp, to_the_microsecond};
use crate::zone::Zone;
use crate::{Error, Interval, Result};

pub(super) const ALL: &[Overload] = overloads! {
    "add_in_zone"(instant: Timestamp, span: Interval, zone: Rc<Zone>) -> Timestamp = zone.plus(instant, span)?;
    "instant_of_text"(text: &str, zone: Rc<Zone>) -> Timestamp =
        Timestamp::read_in(&zone, &to_the_microsecond(text.trim_ascii()))?;
    "text_of_instant"(instant: Timestamp, zone: Rc<Zone>) -> String = zone.text_of(instant);
    "key_of_range"(instant: Timestamp, zone: Rc<Zone>) -> Timestamp = key_of_range(&zone, instant)?;
};

/// A frame of days is found among local times. That gives the right rows unless a key is in an hour that the clocks repeat,
/// or in the one that stands for an hour which they skip.
fn key_of_range(zone: &Zone, instant: Timestamp) -> Result<Timestamp> {
    if zone.is_at_a_change(instant)? {
        return Err(Error::Unsupported(format!(
            "a RANGE of days or months over {}, when the clocks change, unless the key is cast to TIMESTAMP \
             or the distance is in hours,",
            zone.text_of(instant)
        )));
    }
    zone.local(instant)
}

/// Whether peers of version 3 lack this function, or the zone among these constant arguments.
pub fn came_with_version_4<'a>(name: &str, mut texts: impl Iterator<Item = &'a str>) -> bool {
    let takes_zone = matches!(name, "timezone" | "local_time" | "date_trunc" | "time_bucket");
    ALL.iter().any(|it| it.name == name) || takes_zone && texts.any(Zone::is_posix)
}
