//! The many ways to say when a flow began and ended. All times here are microseconds since 1970, by the exporter's clock.

use super::fields::{Field, Fields};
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
    /// Whether the start is given in a way that is the same in each report of the flow.
    pub has_fixed_start: bool,
    /// Only if the record gives one.
    pub given_end: Option<i128>,
    /// The best that is known, for the row's `ts`.
    pub end: i128,
    pub duration: Option<i128>,
    pub exported: i128,
}

impl Times {
    pub fn of(fields: &Fields, message: &Message, booted_ms: Option<u64>) -> Self {
        let exported = i128::from(message.seconds) * 1_000_000;
        let booted_ms = fields.number(&[Field::SystemInitTimeMilliseconds]).or(booted_ms);
        let since_boot =
            booted_ms.map(|booted| (u64::from(message.seconds) * 1000).wrapping_sub(booted) as u32);
        let from_uptime = |then| Some(exported - between(then, message.uptime_ms.or(since_boot))?);
        let before_export = |name| Some(exported - fields.number::<i128>(&[name])?);
        let [first, last] =
            [Field::FlowStartSysUpTime, Field::FlowEndSysUpTime].map(|it| fields.number(&[it]));

        let fixed_end = date(fields, END).or_else(|| from_uptime(last));
        // An exporter that does not know a start sends 0, from which no end can be counted.
        let first = first.filter(|&first| first != 0 || fixed_end.is_some() || last.is_some());
        let dated_start = date(fields, START);
        let start = (dated_start.or_else(|| from_uptime(first)))
            .or_else(|| before_export(Field::FlowStartDeltaMicroseconds));
        let given_end = fixed_end.or_else(|| before_export(Field::FlowEndDeltaMicroseconds));
        let duration = duration(fields).or_else(|| between(first, last));
        let end = given_end.or_else(|| Some(start? + duration?)).or_else(|| date(fields, OBSERVED));
        Self {
            start,
            has_fixed_start: dated_start.is_some() || first.is_some(),
            given_end,
            end: end.unwrap_or(exported),
            duration: start.zip(end).map(|(start, end)| end - start).or(duration),
            exported,
        }
    }
}

/// From one uptime to another. The count of milliseconds wraps after 49 days, which a difference does not notice.
fn between(earlier: Option<u32>, later: Option<u32>) -> Option<i128> {
    Some(i128::from(later?.wrapping_sub(earlier?).cast_signed()) * 1000)
}

fn duration(fields: &Fields) -> Option<i128> {
    let millis = || fields.number(&[Field::FlowDurationMilliseconds]).map(|millis: i128| millis * 1000);
    fields.number(&[Field::FlowDurationMicroseconds]).or_else(millis)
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
        .or_else(|| known(seconds).map(|seconds| i128::from(seconds) * 1_000_000))
}
