//! Reads stored notes as one listener would that had heard all their reports in order, and says which flows count otherwise.
//!
//! It has no I/O. A correction is a note too, of the same last record, so a flow that has got one is owed nothing more.

use std::collections::BTreeMap;

use layout::TableId;

use super::note::{Correction, Note};
use super::report::Report;
use super::{Identity, MOST_BYTES, Sighting, Wraps};
use crate::count::Meaning;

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
}

impl Entry {
    fn sighting(&self) -> Sighting {
        let Note { variant, is_unique, meaning, report, .. } = self.note;
        let key = u128::from(self.key.cast_unsigned()) << 64 | u128::from(self.addresses);
        Sighting::new(Identity { key, variant, is_unique }, 0, report, meaning, None)
    }
}

impl Audit {
    pub fn of(table: TableId) -> Self {
        Self { table, wraps: Wraps::default() }
    }

    pub fn is_full(&self) -> bool {
        self.wraps.bytes > MOST_BYTES
    }

    /// Takes all entries of the next place in the notes' order. `fit` says whether the table can hold such counts.
    pub fn read(&mut self, entries: &[Entry], fit: impl Fn([i64; 2]) -> bool) -> Vec<Owed> {
        let mut endings = BTreeMap::<_, Vec<_>>::new();
        for (at, entry) in entries.iter().enumerate() {
            let mut sighting = entry.sighting();
            match sighting.meaning {
                Meaning::Final => endings.entry((sighting.identity, sighting.report)).or_default().push(at),
                _ => self.wraps.hear(&mut sighting, 0),
            }
        }
        endings.into_values().filter_map(|places| self.end(entries, &places, &fit)).collect()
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
        let stored = [0, 1].map(|unit| {
            all.clone().map(|it| i128::from(it.note.adds[unit]) * i128::from(it.rows)).sum::<i128>()
        });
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
        let scaled = |count: i128| {
            Some(rate.scale::<i64>(u64::try_from(count.unsigned_abs()).ok()?).ok()? * count.signum() as i64)
        };
        let owed = |totals: [u64; 2], is_withdrawal| {
            let (mut adds, mut counts) = ([0; 2], [0; 2]);
            for unit in [0, 1] {
                counts[unit] = scaled(totals[unit].into())?.checked_sub(scaled(stored[unit])?)?;
                adds[unit] = (i128::from(totals[unit]) - stored[unit]).try_into().ok()?;
            }
            let number = latest.map_or(Some(0), |it| it.number.checked_add(1))?;
            let note = Note { adds, correction: Some(Correction { number, totals }), ..entries[like].note };
            fit(counts).then_some(Owed { like, note, counts, is_withdrawal })
        };
        let owed = target.and_then(|target| owed(target, false)).or_else(|| owed(last.what_is_sure(), true));
        owed.filter(|it| it.note.adds != [0; 2])
    }
}
