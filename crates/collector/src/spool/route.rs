//! Which of a run's records are stored, and how the others are appended. It has no I/O.
//!
//! A series is a producer, which the runs of one listener use in turn. Each run has a number in it, and numbers its records.
//! The producer's note says how many records of each run are stored. Any disk, however old, can therefore tell which of its
//! records still wait. Each is stored once, because:
//!
//! - an append's sequence names the first record that its note lacks, so of all appends that were made from one note, one commits;
//! - a run [claims](Claim) its number by such an append, before it names a record. That ends the run before it, whose count is final;
//! - a process that finds records of another's run ends that run, and claims a *sequel* for the rest: see [`Search`];
//! - a sequel's note also says where its records begin, and a disk that lacks some claims another sequel after them. So no count
//!   passes records that another copy of the disk may have.
//!
//! So only one process appends under each number, and the note also tells for good whether its last attempt was committed ([`Fate`]).
//!
//! Nobody can know that a run which crashed has left no file on some other copy of its disk, so its count stays for good.

use std::cmp::Ordering;
use std::collections::BTreeSet;

use peer::Note;
use xxhash_rust::xxh3::xxh3_64;

use super::Name;

/// A sequence is the number of a run, and then that of a record in so many bits.
const RECORD_BITS: u32 = 56;
/// A note has seven bits of a count in each byte.
const MORE: u8 = 0x80;
/// The rest is for the last run's count, and for the byte that ends that run.
const ROOM_FOR_ENDED_RUNS: usize = Note::MOST_BYTES - RECORD_BITS as usize / 7 - 1;

impl Name {
    pub fn run(self) -> usize {
        (self.sequence >> RECORD_BITS) as usize
    }

    /// The name of the record that comes so many later.
    pub fn plus(self, records: u64) -> Self {
        Self { sequence: self.sequence + records, ..self }
    }

    /// How many of its run's records come before this one.
    fn before(self) -> u64 {
        (self.sequence & ((1 << RECORD_BITS) - 1)).saturating_sub(1)
    }
}

/// The way of one run's records into their table.
#[derive(Clone, Debug)]
pub struct Route {
    series: u64,
    /// The counts of the earlier runs. A sequel has in their place the count at which it began.
    ended: Vec<u64>,
    stored: u64,
    /// Where the next records begin that an earlier sequel has stored. That is the start of a chunk.
    until: u64,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Append {
    pub name: Name,
    pub note: Note,
}

/// Follows a run's records through its sequels, each of which is a series that one process has claimed for them.
pub struct Search {
    /// Whose note to read next.
    pub series: u64,
    run: usize,
    first: Name,
    records: u64,
    /// Without a gap from `first` on, and counted from the start of the run.
    stored: u64,
    /// What the sequels have stored, from one count to another.
    parts: BTreeSet<(u64, u64)>,
}

pub enum Found {
    AllStored,
    /// Read the next note.
    Sequel,
    /// Append this without rows, and read the note again.
    MustEnd(Append),
    /// If it fails, read the note again.
    Unclaimed(Claim),
}

/// Of an attempt that nobody sends any more.
pub enum Fate {
    /// Or the catalog has forgotten its run.
    Committed,
    /// Unless a recovery has given it up.
    Never,
    /// The count has gone back, so it no longer tells.
    Unknown,
    /// It may still be on its way. Append this without rows, and read the note again.
    MustEnd(Append),
}

/// Once `append` is committed, without rows, the records of `route` are this process's to name.
#[derive(Clone)]
pub struct Claim {
    pub append: Append,
    pub route: Route,
}

/// No byte is 0.
fn encode(counts: impl IntoIterator<Item = u64>) -> Vec<u8> {
    let mut bytes = Vec::new();
    for mut rest in counts.into_iter().map(|count| count + 1) {
        while rest >= u64::from(MORE) {
            bytes.push(rest as u8 | MORE);
            rest >>= 7;
        }
        bytes.push(rest as u8);
    }
    bytes
}

fn decode(note: Note) -> Vec<u64> {
    let number = |bytes: &[u8]| bytes.iter().rev().fold(0, |high, byte| high << 7 | u64::from(byte & !MORE));
    let numbers = note.bytes().split_inclusive(|byte| byte & MORE == 0).map(number);
    numbers.map_while(|number: u64| number.checked_sub(1)).collect()
}

impl Route {
    /// For a series that nobody else has used.
    pub fn drawn(series: u64) -> Self {
        Self { series, ended: Vec::new(), stored: 0, until: u64::MAX }
    }

    fn fits(&self) -> bool {
        encode(self.ended.iter().copied()).len() <= ROOM_FOR_ENDED_RUNS
    }

    /// The name of the first record that is not stored.
    pub fn next(&self) -> Name {
        Name { series: self.series, sequence: ((self.ended.len() as u64) << RECORD_BITS) + self.stored + 1 }
    }

    /// Whether the batch that begins at `first` may take this route. If not, [`Search`] for another.
    pub fn leads_to(&self, first: Name) -> bool {
        first.before() <= self.stored && self.may_skip_to(first)
    }

    /// The same, for a run that has itself given up all that is missing before `first`.
    pub fn may_skip_to(&self, first: Name) -> bool {
        first.before().max(self.stored) < self.until
    }

    /// How many of so many `records` from `first` on come before any that an earlier sequel has stored.
    pub fn reach(&self, first: Name, records: u64) -> u64 {
        records.min(self.until.saturating_sub(first.before()))
    }

    /// How many of the records from `first` on are stored.
    pub fn stored_from(&self, first: Name) -> u64 {
        self.stored.saturating_sub(first.before())
    }

    /// The append that brings what is missing of so many `records` from `first` on, and the route once it is committed.
    /// They must be within its [reach](Self::reach).
    pub fn append(&self, first: Name, records: u64) -> (Append, Self) {
        assert!(self.stored_from(first) < records, "a count only rises");
        let then = Self { stored: first.before() + records, ..self.clone() };
        (Append { name: self.next(), note: then.note() }, then)
    }

    fn note(&self) -> Note {
        let counts = self.ended.iter().copied().chain([self.stored]);
        Note::of_bytes(&encode(counts)).expect("the ended runs leave room for any count")
    }
}

impl Append {
    /// Until it is committed there is no note, so [`Fate`] would take its series for a forgotten one.
    pub fn opens_its_series(&self) -> bool {
        self.name.sequence == 1
    }

    /// Ends a run at this count. `None` if a later run has ended it, or has filled a note that lacks it.
    fn ending(series: u64, mut counts: Vec<u64>, run: usize, stored: u64) -> Option<Self> {
        if counts.len() > run + 1 {
            return None;
        }
        counts.resize(run, 0);
        let note = Note::of_bytes(&encode(counts.iter().copied().chain([stored, 0])))?;
        Some(Self { name: Route { ended: counts, stored, ..Route::drawn(series) }.next(), note })
    }
}

impl Search {
    /// For so many `records` from `first` on, which are one batch.
    pub fn new(first: Name, records: u64) -> Self {
        Self {
            series: first.series,
            run: first.run(),
            first,
            records,
            stored: first.before(),
            parts: BTreeSet::new(),
        }
    }

    pub fn read(&mut self, note: Note) -> Found {
        let (series, counts) = (self.series, decode(note));
        let is_sequel = series != self.first.series;
        let began = counts.first().copied().filter(|_| is_sequel).unwrap_or(0);
        let count = counts.get(self.run).copied().unwrap_or(began);
        self.parts.extend((began < count).then_some((began, count)));
        while let Some((_, count)) = self.parts.first().copied().filter(|part| part.0 <= self.stored) {
            self.stored = self.stored.max(count);
            self.parts.pop_first();
        }
        if self.stored >= self.first.before() + self.records {
            return Found::AllStored;
        }
        if is_sequel && counts.is_empty() {
            let until = self.parts.first().map_or(u64::MAX, |part| part.0);
            let route = Route { series, ended: vec![self.stored], stored: self.stored, until };
            let append = Append { name: Route::drawn(series).next(), note: route.note() };
            return Found::Unclaimed(Claim { append, route });
        }
        if let Some(ending) = Append::ending(series, counts, self.run, count) {
            return Found::MustEnd(ending);
        }
        (self.series, self.run) = (xxh3_64(&format::encode(&(series, self.run as u64))), 1);
        Found::Sequel
    }
}

impl Fate {
    /// By the note of its series.
    pub fn of(attempt: Name, note: Note) -> Self {
        let (counts, run, before) = (decode(note), attempt.run(), attempt.before());
        match counts.get(run).map(|count| count.cmp(&before)) {
            None | Some(Ordering::Greater) => Self::Committed,
            Some(Ordering::Less) => Self::Unknown,
            Some(Ordering::Equal) => {
                Append::ending(attempt.series, counts, run, before).map_or(Self::Never, Self::MustEnd)
            }
        }
    }
}

impl Claim {
    /// `None` if the note is full. `left_at` is the first name that a run had not given when it stopped with all stored. If the
    /// note ends just there, this run goes on with that one's count, and uses up that name so that no other run can.
    pub fn new(series: u64, note: Note, left_at: Option<Name>) -> Option<Self> {
        let mut ended = decode(note);
        let mut route = Route { stored: ended.pop().unwrap_or(0), ended, ..Route::drawn(series) };
        let name = route.next();
        if left_at == Some(name) {
            route.stored += 1;
        } else {
            route.ended.push(std::mem::take(&mut route.stored));
        }
        route.fits().then(|| Self { append: Append { name, note: route.note() }, route })
    }

    /// A listener fills its series in order. This finds the first with room in few tries, however many are full.
    pub async fn first<F: Future<Output = Option<Self>>>(of_series: impl Fn(u64) -> F) -> Self {
        let (mut full, mut open) = (0, 0);
        let mut claim = loop {
            match of_series(open).await {
                Some(claim) => break claim,
                None => (full, open) = (open + 1, 2 * open + 1),
            }
        };
        while full < open {
            let middle = full.midpoint(open);
            match of_series(middle).await {
                Some(earlier) => (claim, open) = (earlier, middle),
                None => full = middle + 1,
            }
        }
        claim
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::future::ready;

    use super::*;

    /// How many runs of so many records one producer takes, up to 1000.
    fn runs_of(records: u64, stop_in_order: bool) -> usize {
        let (mut note, mut left_at) = (Note::default(), None);
        let run = |_: &u32| {
            let Some(Claim { route, .. }) = Claim::new(7, note, left_at) else { return false };
            let (append, then) = route.append(route.next(), records);
            (note, left_at) = (append.note, stop_in_order.then(|| then.next()));
            assert!(matches!(Search::new(route.next(), records).read(note), Found::AllStored));
            assert!(matches!(Search::new(route.next(), records + 1).read(note), Found::MustEnd(_)));
            true
        };
        (0..1000).take_while(run).count()
    }

    #[test]
    fn only_crashes_fill_a_note() {
        assert_eq!(
            [100, 1 << 25, 1 << 34, (1 << RECORD_BITS) - 2].map(|it| runs_of(it, false)),
            [23, 6, 5, 3]
        );
        assert_eq!(runs_of(1 << 34, true), 1000);
    }

    #[tokio::test]
    async fn the_first_series_with_room_is_found_in_few_tries() {
        for full in 0..1000 {
            let tries = Cell::new(0);
            let claim = Claim::first(|series| {
                tries.set(tries.get() + 1);
                ready(Claim::new(series, Note::default(), None).filter(|_| series >= full))
            });
            assert_eq!(claim.await.append.name.series, full);
            assert!(tries.get() <= if full == 0 { 1 } else { 20 });
        }
    }
}
