//! Time zones by name. The rules are built into the program, so every peer has the same whatever its machine has.

use std::str::FromStr;

use jiff::tz::{AmbiguousOffset, Offset, TimeZone};

use crate::calendar::Timestamp;
use crate::time_zone::signed;
use crate::{DAY, Error, Interval, Result, SECOND};

/// With their hours east of Greenwich. As in PostgreSQL they have no daylight saving, even where a zone of that name has.
const ABBREVIATIONS: [(&str, i8); 10] = [
    ("UTC UCT GMT Z ZULU WET", 0),
    ("CET MET BST", 1),
    ("CEST EET", 2),
    ("EEST", 3),
    ("EDT", -4),
    ("EST CDT", -5),
    ("CST MDT", -6),
    ("MST PDT", -7),
    ("PST", -8),
    ("HST", -10),
];

/// After so many seconds the calendar repeats, weekdays and all.
const FOUR_CENTURIES: i64 = 146_097 * DAY / SECOND;
/// In seconds. From then on, each zone keeps to one yearly rule.
const YEAR_2100: i64 = 4_102_444_800;

#[derive(Clone, Debug)]
pub(super) struct Zone(TimeZone);

impl FromStr for Zone {
    type Err = Error;

    fn from_str(name: &str) -> Result<Self> {
        let is_named = |names: &str| names.split(' ').any(|known| known.eq_ignore_ascii_case(name));
        if let Some(&(_, hours)) = ABBREVIATIONS.iter().find(|(names, _)| is_named(names)) {
            return Ok(Self(TimeZone::fixed(Offset::constant(hours))));
        }
        let known = match Self::is_posix(name) {
            true => TimeZone::posix(&name.to_ascii_uppercase()).ok(),
            false => TimeZone::get(name).ok().filter(|zone| !zone.is_unknown()),
        };
        known.map(Self).ok_or_else(|| match name.contains('/') {
            true => Error::misspelled(name, "a time zone"),
            // PostgreSQL knows more abbreviations, and reads '+02' as two hours *west*.
            false => Error::Unsupported(format!("the time zone '{name:.60}', unlike 'Europe/Oslo',")),
        })
    }
}

/// A time under the same rules as this one, within the years that the library can hold.
fn within_reach(time: Timestamp) -> jiff::Timestamp {
    let seconds = match time.0.div_euclid(SECOND) {
        late @ YEAR_2100.. => YEAR_2100 + (late - YEAR_2100) % FOUR_CENTURIES,
        early => early.max(-FOUR_CENTURIES),
    };
    jiff::Timestamp::from_second(seconds).expect("it is between 1570 and 2500")
}

fn micros(offset: Offset) -> i64 {
    i64::from(offset.seconds()) * SECOND
}

impl Zone {
    pub const UTC: Self = Self(TimeZone::UTC);

    /// Whether a name spells its rules out, as `<+0530>-05:30` does. Without the brackets a reader would mistake the sign.
    pub fn is_posix(name: &str) -> bool {
        name.starts_with('<')
    }

    pub fn has_always_been_utc(&self) -> bool {
        self.offset(Timestamp(0)) == 0 && self.0.following(within_reach(Timestamp(i64::MIN))).next().is_none()
    }

    pub fn is_utc(&self) -> bool {
        self.0.to_fixed_offset().is_ok_and(|offset| offset == Offset::UTC)
    }

    /// How far its clocks are ahead of UTC at an instant.
    pub fn offset(&self, instant: Timestamp) -> i64 {
        micros(self.0.to_offset(within_reach(instant)))
    }

    /// What its clocks show at an instant.
    pub fn local(&self, instant: Timestamp) -> Result<Timestamp> {
        instant.shifted(self.offset(instant))
    }

    /// When its clocks show a time. Of the two readings of a time that they skip or repeat, this is the later.
    pub fn instant(&self, local: Timestamp) -> Result<Timestamp> {
        let (AmbiguousOffset::Unambiguous { offset }
        | AmbiguousOffset::Gap { before: offset, .. }
        | AmbiguousOffset::Fold { after: offset, .. }) = self.offsets_when_showing(local);
        local.shifted(-micros(offset))
    }

    /// Like [`Self::instant`], but the earlier reading of a time that the clocks repeat.
    pub fn first_instant(&self, local: Timestamp) -> Result<Timestamp> {
        match self.offsets_when_showing(local) {
            AmbiguousOffset::Fold { before, .. } => local.shifted(-micros(before)),
            _ => self.instant(local),
        }
    }

    /// Months and then days are added on its clocks, and the rest as it passes.
    pub fn plus(
        &self,
        mut instant: Timestamp,
        Interval { months, days, micros }: Interval,
    ) -> Result<Timestamp> {
        for part in [Interval { months, days: 0, micros: 0 }, Interval { months: 0, days, micros: 0 }] {
            if part != Interval::default() {
                instant = self.instant(self.local(instant)?.plus(part)?)?;
            }
        }
        instant.shifted(micros)
    }

    /// What its clocks show at an instant, and their offset.
    pub fn text_of(&self, instant: Timestamp) -> String {
        let offset = self.offset(instant);
        Timestamp(instant.0.saturating_add(offset)).followed_by(&signed(offset, '+'))
    }

    /// Whether its clocks show this instant's time twice, or have just skipped a time that is read as this instant.
    pub fn is_at_a_change(&self, instant: Timestamp) -> Result<bool> {
        let skipped = self.offset(instant) - self.offset(instant.shifted(-DAY)?);
        Ok(matches!(self.offsets_when_showing(self.local(instant)?), AmbiguousOffset::Fold { .. })
            || skipped > 0 && self.offset(instant.shifted(-skipped)?) != self.offset(instant))
    }

    /// The first and the last reading of each span that its clocks repeat, until the calendar has run through a whole cycle.
    pub fn repeats(&self) -> impl Iterator<Item = (Timestamp, Timestamp)> {
        let [start, end] =
            [i64::MIN, (YEAR_2100 + FOUR_CENTURIES - 1) * SECOND].map(|it| within_reach(Timestamp(it)));
        self.0.preceding(end).take_while(move |change| change.timestamp() >= start).filter_map(|change| {
            let moment = change.timestamp().as_microsecond();
            let (before, after) = (self.offset(Timestamp(moment - 1)), micros(change.offset()));
            (after < before).then_some((Timestamp(moment + after), Timestamp(moment + before - 1)))
        })
    }

    fn offsets_when_showing(&self, local: Timestamp) -> AmbiguousOffset {
        self.0.to_ambiguous_timestamp(Offset::UTC.to_datetime(within_reach(local))).offset()
    }
}

/// A zone's rules, read once for many spans of time.
pub struct ZoneClocks(Zone);

impl ZoneClocks {
    pub fn of(zone: &str) -> Option<Self> {
        zone.parse().ok().map(Self)
    }

    /// Ends within which they show all the instants from `first` to `last`. `None` if they change more than once meanwhile.
    pub fn shown_during(&self, first: i64, last: i64) -> Option<(i64, i64)> {
        let (Self(zone), years) = (self, 0..YEAR_2100 * SECOND);
        (years.contains(&first) && years.contains(&last)).then_some(())?;
        let changes = zone.0.following(within_reach(Timestamp(first)));
        changes.take_while(|change| change.timestamp().as_microsecond() <= last).nth(1).is_none().then(|| {
            let [before, after] = [first, last].map(|instant| zone.offset(Timestamp(instant)));
            (first + before.min(after), last + before.max(after))
        })
    }
}

/// Whether `zone` is a name of UTC.
pub fn is_utc(zone: &str) -> bool {
    zone.parse().is_ok_and(|zone: Zone| zone.is_utc())
}

/// The time from which a zone's offsets, and the moments when they change, are all multiples of `width`. From then on a
/// bucket of that width in UTC is one in the zone too. Most zones began with odd minutes, and some still have them.
pub fn aligned_since(zone: &str, width: i64) -> Option<i64> {
    // Rules that are spelled out change the clocks twice in every year, at the same times of day.
    let most = if Zone::is_posix(zone) && DAY % width == 0 { 2 } else { usize::MAX };
    let zone: Zone = zone.parse().ok()?;
    let end = Timestamp(YEAR_2100 * SECOND);
    let is_aligned = |moment: i64| moment % width == 0 && zone.offset(Timestamp(moment - 1)) % width == 0;
    let mut changes =
        zone.0.preceding(within_reach(end)).take(most).map(|change| change.timestamp().as_microsecond());
    match changes.find(|&moment| !is_aligned(moment)) {
        _ if zone.offset(end) % width != 0 => None,
        // What happens in the last year happens in every year after it.
        Some(moment) if moment > end.0 - 366 * DAY => None,
        Some(moment) => Some(moment + (-moment).rem_euclid(width)),
        None => Some(i64::MIN),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{HOUR, MINUTE};

    #[test]
    fn the_clocks_show_every_instant_of_a_span_within_its_ends() {
        // Oslo's go forward at this instant.
        let (clocks, change) = (ZoneClocks::of("Europe/Oslo").unwrap(), 1_806_195_600 * SECOND);
        assert_eq!(
            clocks.shown_during(change - DAY, change - 1),
            Some((change - 23 * HOUR, change - 1 + HOUR))
        );
        assert_eq!(clocks.shown_during(change - 1, change), Some((change - 1 + HOUR, change + 2 * HOUR)));
        assert_eq!(clocks.shown_during(change, change), Some((change + 2 * HOUR, change + 2 * HOUR)));
        assert_eq!(clocks.shown_during(change - DAY, change + 300 * DAY), None);
        assert_eq!(clocks.shown_during(i64::MIN, change), None);
    }

    #[test]
    fn buckets_of_utc_are_those_of_a_zone_only_after_its_last_odd_offset_or_change() {
        let since = |zone, width| aligned_since(zone, width).map(|time| Timestamp(time).to_string());
        assert_eq!(aligned_since("UTC", DAY), Some(i64::MIN));
        assert_eq!(since("America/New_York", HOUR).unwrap(), "1883-11-18 17:00:00");
        assert_eq!(since("Africa/Monrovia", HOUR).unwrap(), "1972-01-07 01:00:00");
        assert_eq!(since("America/Caracas", HOUR).unwrap(), "2016-05-01 07:00:00");
        assert_eq!(since("Asia/Kathmandu", 15 * MINUTE).unwrap(), "1919-12-31 18:30:00");
        assert_eq!(aligned_since("<CET>-1<CEST>,M3.5.0,M10.5.0/3", HOUR), Some(i64::MIN));
        assert_eq!(aligned_since("<CET>-1<CEST>,M3.5.0/2:30,M10.5.0/3", HOUR), None);
        for (zone, width) in [("Europe/London", DAY), ("Asia/Kolkata", HOUR), ("Australia/Lord_Howe", HOUR)] {
            assert_eq!(since(zone, width), None, "{zone}");
        }
    }
}
