//! Takes back what counted twice because a flow fell idle, went on, and ended again with the totals since its start.
//!
//! A listener that has heard the earlier end counts only the rest (`netflow::sequels`). Any other counts the whole. So this reads
//! the notes of a flow's ends in order, and leaves each no more than its totals exceed those before. It has no I/O.

use std::collections::BTreeMap;

use layout::TableId;
use serde::{Deserialize, Serialize};

use super::audit::{Entry, Owed, difference, sum_of};
use super::books::SLACK;
use super::note::{Correction, Note};
use super::report::Report;
use crate::count::Meaning;

/// With its key and the map's empty places.
const PAUSE_BYTES: usize = 384;
const MOST_PROBES: usize = 64;

/// Of a last record that has a start, and says why its flow has ended.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct End {
    /// As an [`Identity`](super::Identity)'s, but without the flags of TCP, which grow.
    pub variant: u32,
    /// The low bits of the sum of all the record's counts, also of the other way.
    pub both_ways: u16,
    pub has_fallen_idle: bool,
    pub part: Part,
    /// Of its sender.
    pub port: u16,
    /// A random name of the run that heard it, which [`Wraps::correct`](super::Wraps::correct) fills in.
    pub listener: u32,
}

/// What a row counts of its record's totals.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Part {
    /// Or their wraps.
    Whole,
    /// What they exceed an earlier end's by.
    Rest,
    /// What earlier ends had counted, negated.
    Repeated,
}

/// The latest end of a flow that has fallen idle.
#[derive(Clone, Copy)]
struct Pause {
    last: Report,
    end: End,
    /// As the record that last counted had them.
    sent: [u64; 2],
    /// The totals that have counted so far, in each of so many `copies` of its records.
    counted: [i128; 2],
    copies: i128,
    /// Whether it has been reported as running since.
    has_run: bool,
    /// Whether a total has fallen since, so that it may have wrapped or begun anew.
    has_fallen: bool,
    /// Whether the first of those reports showed that. A later fall lies between two of them, where it can be proven a wrap.
    fell_at_once: bool,
}

impl Pause {
    /// A listener that has heard both ends from two ports has taken them for those of two probes.
    fn may_precede(&self, last: &Report, end: End) -> bool {
        let starts = self.last.start.zip(last.start);
        starts.is_some_and(|(one, other)| one.abs_diff(other) < SLACK.cast_unsigned())
            && (self.end.listener != end.listener || self.end.port == end.port)
    }

    /// A later end's `totals`, which its record had as `sent`, with the wraps of this one. `None` if they cannot be told.
    fn grown_to(&self, totals: [i128; 2], sent: [u64; 2]) -> Option<[i128; 2]> {
        let has_own_wraps = [0, 1].iter().any(|&unit| totals[unit] > sent[unit].into());
        let is_in_doubt = if has_own_wraps { self.fell_at_once } else { self.has_fallen };
        let grown = |unit: usize| {
            let (before, wraps) = (self.counted[unit], self.counted[unit] - i128::from(self.sent[unit]));
            match totals[unit] == sent[unit].into() {
                true => Some(totals[unit] + wraps.max(0)),
                // Its own wraps may be the same ones, or further ones.
                false => Some(totals[unit]).filter(|_| wraps <= 0 || !self.has_run),
            }
            .filter(|&now| now >= before && !is_in_doubt)
        };
        Some([grown(0)?, grown(1)?])
    }

    fn note_running(&mut self, report: &Report) {
        let totals = report.as_sent().totals();
        let falls = |unit: usize| totals[unit].is_some_and(|it| it.value < self.sent[unit]);
        if self.last.is_clearly_before(report) {
            self.has_fallen |= falls(0) || falls(1);
            self.fell_at_once |= self.has_fallen && !self.has_run;
            self.has_run = true;
        }
    }

    /// Otherwise the two may be of two probes that saw the same packets.
    fn is_followed_by(&self, last: &Report, end: End) -> bool {
        match self.last.is_timed && last.is_timed {
            true => self.last.is_clearly_before(last),
            false => (self.last.values(), self.end.both_ways) != (last.values(), end.both_ways),
        }
    }
}

/// By the flow, its variant and its sender's port.
#[derive(Default)]
pub struct Repeats(BTreeMap<(u128, u32, u16), Pause>);

impl Repeats {
    pub fn bytes(&self) -> usize {
        self.0.len() * PAUSE_BYTES
    }

    /// Takes all entries of the next place in the notes' order, and the `wraps` that those are owed.
    pub fn read(&mut self, table: TableId, entries: &[Entry], wraps: &[Owed]) -> Vec<Owed> {
        let mut ends = BTreeMap::<_, Vec<_>>::new();
        for (at, entry @ Entry { note, .. }) in entries.iter().enumerate() {
            if let Some(end) = note.end.filter(|_| note.counted_in.is_some_and(|it| it.0 == table)) {
                let flow = (entry.flow(), end.variant);
                ends.entry((flow, note.report.values(), end.both_ways)).or_default().push(at);
            } else if note.meaning == Meaning::Total {
                let pauses = self.0.range_mut((entry.flow(), 0, 0)..=(entry.flow(), u32::MAX, u16::MAX));
                pauses.for_each(|(_, pause)| pause.note_running(&note.report));
            }
        }
        let wraps = BTreeMap::from_iter(wraps.iter().map(|it| (it.like, it.note)));
        let end = |((flow, ..), places): ((_, _, _), Vec<usize>)| {
            let to_come =
                places.iter().filter_map(|at| Some(Entry { note: *wraps.get(at)?, rows: 1, ..entries[*at] }));
            let like = places.iter().copied().find(|&at| entries[at].note.correction.is_none())?;
            let all = Vec::from_iter(places.iter().map(|&at| entries[at]).chain(to_come));
            self.end(flow, (like, entries[like].note), &all)
        };
        ends.into_iter().filter_map(end).collect()
    }

    /// `all` has the rows of one last record, and their corrections.
    fn end(&mut self, flow: (u128, u32), (like, note): (usize, Note), all: &[Entry]) -> Option<Owed> {
        let (last, end, (_, rate)) = (note.report, note.end?, note.counted_in?);
        let of = |part| all.iter().filter(move |it| it.part() == part);
        let records = |part| of(part).filter(|it| it.note.correction.is_none()).map(|it| i128::from(it.rows));
        let [wholes, rests] = [Part::Whole, Part::Rest].map(|part| records(part).sum::<i128>());
        let (whole, rest, copies) = (sum_of(of(Part::Whole)), sum_of(of(Part::Rest)), wholes + rests);
        let totals =
            [0, 1].map(|unit| (whole[unit] + rests * i128::from(last.values()[unit])) / copies.max(1));
        let this = Pause {
            last,
            end,
            sent: last.values(),
            counted: totals,
            copies,
            has_run: false,
            has_fallen: false,
            fell_at_once: false,
        };
        let (own, of_its_flow) =
            ((flow.0, flow.1, end.port), (flow.0, flow.1, 0)..=(flow.0, flow.1, u16::MAX));
        let earlier = self.0.range(of_its_flow).take(MOST_PROBES).filter(|it| it.1.may_precede(&last, end));
        let earlier = earlier.max_by_key(|&(&key, it)| (key == own, it.last));
        let Some((&key, &earlier)) = earlier else {
            self.0.extend(end.has_fallen_idle.then_some((own, this)));
            return None;
        };
        let grown = earlier.grown_to(totals, last.values());
        if !earlier.is_followed_by(&last, end) {
            self.0.extend(grown.map(|counted| (own, Pause { counted, ..this })));
            return None;
        }
        self.0.remove(&key);
        self.0.insert(own, grown.map_or(Pause { last, end, ..earlier }, |counted| Pause { counted, ..this }));
        let wanted = [0, 1].map(|unit| {
            let new = |totals: [i128; 2]| {
                copies * totals[unit] - copies.min(earlier.copies) * earlier.counted[unit]
            };
            grown.map_or(0, new).min(whole[unit] + rest[unit])
        });
        let [adds, counts] = difference(sum_of(all.iter()), wanted, rate).filter(|it| it[0] != [0; 2])?;
        let correction = Some(Correction { number: 0, totals: wanted.map(|it| it as u64) });
        let note = Note { adds, correction, end: Some(End { part: Part::Repeated, ..end }), ..note };
        Some(Owed { like, note, counts, is_withdrawal: grown.is_none() })
    }
}
