//! The many ways to say when a flow began and ended. All times here are microseconds since 1970, by the exporter's clock.

use super::fields::{Field, Fields, whole_number};
use super::message::Message;

/// From 1900, where NTP's time starts, to 1970.
const NTP_TO_UNIX_SECONDS: u32 = 2_208_988_800;

/// The four ways to give a date.
pub const START: [Field; 4] = [
    Field::FlowStartMilliseconds,
    Field::FlowStartSeconds,
    Field::FlowStartMicroseconds,
    Field::FlowStartNanoseconds,
];
const END: [Field; 4] = [
    Field::FlowEndMilliseconds,
    Field::FlowEndSeconds,
    Field::FlowEndMicroseconds,
    Field::FlowEndNanoseconds,
];
/// Of a firewall's event, or of a sampled packet.
const OBSERVED: [Field; 4] = [
    Field::ObservationTimeMilliseconds,
    Field::ObservationTimeSeconds,
    Field::ObservationTimeMicroseconds,
    Field::ObservationTimeNanoseconds,
];

pub struct Times {
    pub start: Option<i128>,
    /// The best that is known, for the row's `ts`.
    pub end: i128,
    pub duration: Option<i128>,
    pub exported: i128,
}

impl Times {
    pub fn of(fields: &Fields, message: &Message, booted_ms: Option<u64>) -> Self {
        let exported = i128::from(message.seconds) * 1_000_000 + i128::from(message.micros());
        let booted_ms = fields.boot().or(booted_ms.filter(|&time| time != 0));
        let since_boot =
            booted_ms.map(|booted| (u64::from(message.seconds) * 1000).wrapping_sub(booted) as u32);
        let from_uptime = |then| Some(exported - between(then, message.uptime_ms.or(since_boot))?);
        let before_export = |name| Some(exported - fields.number::<i128>(&[name])?);
        let [first, last] = match [Field::FlowStartSysUpTime, Field::FlowEndSysUpTime]
            .map(|it| fields.number(&[it]))
        {
            // A probe may count from its first packet, so only the time of an event shows that these are unknown.
            [first, Some(0)] if date(fields, OBSERVED).is_some() => [first.filter(|&first| first != 0), None],
            known => known,
        };

        let fixed_end = date(fields, END).or_else(|| from_uptime(last));
        // An exporter that does not know a start sends 0, from which no end can be counted.
        let first = first.filter(|&first| first != 0 || fixed_end.is_some() || last.is_some());
        let start = (date(fields, START).or_else(|| from_uptime(first)))
            .or_else(|| before_export(Field::FlowStartDeltaMicroseconds));
        let given_end = fixed_end.or_else(|| before_export(Field::FlowEndDeltaMicroseconds));
        let duration = duration(fields).or_else(|| between(first, last));
        let end = given_end.or_else(|| Some(start? + duration?)).or_else(|| date(fields, OBSERVED));
        let duration = start.zip(end).map(|(start, end)| end - start).or(duration);
        let start = start.or_else(|| Some(end? - duration?));
        Self { start, end: end.unwrap_or(exported), duration, exported }
    }

    /// At the time of export. A flow that gives only its duration is at least that old.
    pub fn age(&self) -> Option<i128> {
        self.start.map(|start| self.exported - start).or(self.duration)
    }
}

/// From one uptime to another. The count of milliseconds wraps after 49 days, which a difference does not notice.
fn between(earlier: Option<u32>, later: Option<u32>) -> Option<i128> {
    Some(i128::from(later?.wrapping_sub(earlier?).cast_signed()) * 1000)
}

fn duration(fields: &Fields) -> Option<i128> {
    let millis = || fields.number(&[Field::FlowDurationMilliseconds]).map(|millis: i128| millis * 1000);
    let micros = fields.number(&[Field::FlowDurationMicroseconds]);
    micros.filter(|&micros| micros != 0).or_else(millis).or(micros)
}

/// A date of 0 stands for one that the exporter does not know.
fn date(fields: &Fields, [millis, seconds, micros, nanos]: [Field; 4]) -> Option<i128> {
    let from_ntp = |time: u64| {
        let seconds = ((time >> 32) as u32).wrapping_sub(NTP_TO_UNIX_SECONDS);
        i128::from(seconds) * 1_000_000 + ((i128::from(time as u32) * 1_000_000) >> 32)
    };
    let known = |name| fields.number(&[name]).filter(|&time: &u64| time != 0);
    (known(millis).map(|millis| i128::from(millis) * 1000))
        .or_else(|| known(micros).or_else(|| known(nanos)).map(from_ntp))
        .or_else(|| from_two_halves(fields.bytes(micros)?))
        .or_else(|| known(seconds).map(|seconds| i128::from(seconds) * 1_000_000))
}

/// pmacct gives a field of microseconds 16 bytes: the seconds since 1970, and then the microseconds.
fn from_two_halves(bytes: &[u8]) -> Option<i128> {
    let (seconds, micros) = bytes.split_at_checked(8).filter(|(_, micros)| micros.len() == 8)?;
    let seconds = whole_number(seconds).filter(|&seconds| seconds != 0)?;
    let micros = whole_number(micros).filter(|&micros| micros < 1_000_000)?;
    Some(i128::from(seconds) * 1_000_000 + i128::from(micros))
}
