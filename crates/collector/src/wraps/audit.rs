//! Reads stored notes as one listener would that had heard all their reports in order, and says which flows count otherwise.
//!
//! It has no I/O. A correction is a note too, of the same last record, so a flow that has got one is owed nothing more.

use std::collections::BTreeMap;

use layout::TableId;

use super::note::{Correction, Note};
use super::repeats::Repeats;
use super::report::Report;
use super::{Identity, MOST_BYTES, Part, Sighting, Wraps};
use crate::count::Meaning;
use crate::rate::Rate;

/// So many rows have this key, these addresses and this note.
#[derive(Clone, Copy, Debug)]
pub struct Entry {
    pub key: i64,
    pub addresses: u64,
    pub note: Note,
    pub rows: i64,
}

/// A row that the table lacks.
#[derive(Debug, PartialEq)]
pub struct Owed {
    /// The place of an entry of the flow's last record.
    pub like: usize,
    pub note: Note,
    /// Bytes and packets, multiplied by the rate.
    pub counts: [i64; 2],
    /// Whether it takes the flow's counts back, since they cannot be told.
    pub is_withdrawal: bool,
}

pub struct Audit {
    table: TableId,
    wraps: Wraps,
    repeats: Repeats,
}

impl Owed {
    /// Whether it takes counts back, and is no row of wraps.
    pub fn takes_back(&self) -> bool {
        self.is_withdrawal || self.note.end.is_some_and(|end| end.part == Part::Repeated)
    }
}

/// What so many rows add, before it is multiplied.
pub fn sum_of<'a>(entries: impl Iterator<Item = &'a Entry> + Clone) -> [i128; 2] {
    [0, 1].map(|unit| entries.clone().map(|it| i128::from(it.note.adds[unit]) * i128::from(it.rows)).sum())
}

/// What takes rows from the totals that are `stored` to those that are `wanted`: as a note's `adds`, and multiplied.
pub fn difference(stored: [i128; 2], wanted: [i128; 2], rate: Rate) -> Option<[[i64; 2]; 2]> {
    let scaled = |count: i128| {
        Some(rate.scale::<i64>(u64::try_from(count.unsigned_abs()).ok()?).ok()? * count.signum() as i64)
    };
    let (mut adds, mut counts) = ([0; 2], [0; 2]);
    for unit in [0, 1] {
        counts[unit] = scaled(wanted[unit])?.checked_sub(scaled(stored[unit])?)?;
        adds[unit] = (wanted[unit] - stored[unit]).try_into().ok()?;
    }
    Some([adds, counts])
}

impl Entry {
    /// Its key and its addresses.
    pub fn flow(&self) -> u128 {
        u128::from(self.key.cast_unsigned()) << 64 | u128::from(self.addresses)
    }

    pub fn part(&self) -> Part {
        self.note.end.map_or(Part::Whole, |end| end.part)
    }

    fn sighting(&self) -> Sighting {
        let Note { variant, is_unique, meaning, report, .. } = self.note;
        Sighting::new(Identity { key: self.flow(), variant, is_unique }, 0, report, meaning, None)
    }
}

impl Audit {
    pub fn of(table: TableId) -> Self {
        Self { table, wraps: Wraps::default(), repeats: Repeats::default() }
    }

    pub fn is_full(&self) -> bool {
        self.wraps.bytes + self.repeats.bytes() > MOST_BYTES
    }

    /// Takes all entries of the next place in the notes' order. `fit` says whether the table can hold such counts.
    pub fn read(&mut self, entries: &[Entry], fit: impl Fn([i64; 2]) -> bool) -> Vec<Owed> {
        let mut endings = BTreeMap::<_, Vec<_>>::new();
        for (at, entry) in entries.iter().enumerate().filter(|(_, it)| it.part() == Part::Whole) {
            let mut sighting = entry.sighting();
            match sighting.meaning {
                Meaning::Final => endings.entry((sighting.identity, sighting.report)).or_default().push(at),
                _ => self.wraps.hear(&mut sighting, 0),
            }
        }
        let mut owed =
            Vec::from_iter(endings.into_values().filter_map(|places| self.end(entries, &places, &fit)));
        let repeated = self.repeats.read(self.table, entries, &owed);
        owed.extend(repeated.into_iter().filter(|it| fit(it.counts)));
        owed
    }

    fn end(&mut self, entries: &[Entry], places: &[usize], fit: impl Fn([i64; 2]) -> bool) -> Option<Owed> {
        let Sighting { identity, report: last, .. } = entries[places[0]].sighting();
        let (track, all) =
            (self.wraps.take(identity).unwrap_or_default(), places.iter().map(|&at| &entries[at]));
        // The last record's own row may have been deleted.
        let (like, rate) = places.iter().find_map(|&at| {
            let Note { counted_in, correction, .. } = entries[at].note;
            counted_in.filter(|it| it.0 == self.table && correction.is_none()).map(|(_, rate)| (at, rate))
        })?;
        let stored = sum_of(all.clone());
        let latest = all.clone().filter_map(|it| it.note.correction).max();
        let counted = latest.map_or(stored.map(|sum| u64::try_from(sum).unwrap_or(0)), |it| it.totals);
        let whole = |last: &Report| self.wraps.whole(identity, &track, last);
        let all_count = |values: [u64; 2]| all.clone().all(|it| it.note.adds == values.map(u64::cast_signed));
        // The table may lack reports that an earlier count rested on. So no count falls to a lesser bound, and a listener's
        // doubt ends only by a proof of wraps.
        let target = match whole(&last) {
            whole if last.is_small_beside(whole) && all_count(last.values()) => return None,
            Some(whole) if whole == last && all_count(last.what_is_sure()) => return None,
            Some(whole) => Some([0, 1].map(|unit| whole.values()[unit].max(counted[unit]))),
            None => whole(&last.with_values(counted)).map(|_| counted),
        };
        let owed = |totals: [u64; 2], is_withdrawal| {
            let [adds, counts] = difference(stored, totals.map(i128::from), rate)?;
            let number = latest.map_or(Some(0), |it| it.number.checked_add(1))?;
            let note = Note { adds, correction: Some(Correction { number, totals }), ..entries[like].note };
            fit(counts).then_some(Owed { like, note, counts, is_withdrawal })
        };
        let owed = target.and_then(|target| owed(target, false)).or_else(|| owed(last.what_is_sure(), true));
        owed.filter(|it| it.note.adds != [0; 2])
    }
}
