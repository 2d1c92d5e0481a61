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
const PAUSE_BYTES: usize = 320;

/// Of a last record that has a start, and says why its flow has ended.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct End {
    /// As an [`Identity`](super::Identity)'s, but without the flags of TCP, which grow.
    pub variant: u32,
    /// The low bits of the sum of all the record's counts, also of the other way.
    pub both_ways: u16,
    pub has_fallen_idle: bool,
    pub part: Part,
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
    both_ways: u16,
    /// The totals that have counted so far, in each of so many `copies` of its records.
    counted: [i128; 2],
    copies: i128,
    /// Whether a total has fallen since, so that it may have wrapped or begun anew.
    has_fallen: bool,
}

impl Pause {
    fn exceeds(&self, totals: [i128; 2]) -> bool {
        totals.iter().zip(self.counted).any(|(&now, then)| now < then)
    }

    /// Otherwise the two may be of two probes that saw the same packets.
    fn is_followed_by(&self, last: &Report, end: End) -> bool {
        match self.last.is_timed && last.is_timed {
            true => self.last.is_clearly_before(last),
            false => (self.last.values(), self.both_ways) != (last.values(), end.both_ways),
        }
    }
}

#[derive(Default)]
pub struct Repeats(BTreeMap<(u128, u32), Pause>);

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
                for (_, pause) in self.0.range_mut((entry.flow(), 0)..=(entry.flow(), u32::MAX)) {
                    let (totals, counted) = (note.report.totals(), pause.counted);
                    let falls = |unit: usize| totals[unit].is_some_and(|it| counted[unit] > it.value.into());
                    pause.has_fallen |= pause.last.is_clearly_before(&note.report) && (falls(0) || falls(1));
                }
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
        let has_its_start = |it: &Pause| {
            it.last
                .start
                .zip(last.start)
                .is_some_and(|(one, other)| one.abs_diff(other) < SLACK.cast_unsigned())
        };
        let this = Pause { last, both_ways: end.both_ways, counted: totals, copies, has_fallen: false };
        let Some(earlier) = self.0.get(&flow).copied().filter(has_its_start) else {
            self.0.extend(end.has_fallen_idle.then_some((flow, this)));
            return None;
        };
        let is_unclear = earlier.has_fallen || earlier.exceeds(totals);
        if !earlier.is_followed_by(&last, end) {
            self.0.extend((!is_unclear).then_some((flow, this)));
            return None;
        }
        self.0.insert(flow, if is_unclear { Pause { last, ..earlier } } else { this });
        let wanted = [0, 1].map(|unit| {
            let new = copies * totals[unit] - copies.min(earlier.copies) * earlier.counted[unit];
            if is_unclear { 0 } else { new.min(whole[unit] + rest[unit]) }
        });
        let [adds, counts] = difference(sum_of(all.iter()), wanted, rate).filter(|it| it[0] != [0; 2])?;
        let correction = Some(Correction { number: 0, totals: wanted.map(|it| it as u64) });
        let note = Note { adds, correction, end: Some(End { part: Part::Repeated, ..end }), ..note };
        Some(Owed { like, note, counts, is_withdrawal: is_unclear })
    }
}
