//! Makes a final total whole if its field was too narrow for it.
//!
//! A listener remembers the reports of running flows whose totals have under eight bytes. When such a flow ends, they show how
//! often its totals wrapped. Nothing is subtracted, and no running total counts. So a report that is lost, forgotten or heard by
//! another listener cannot make a byte count twice. If it is known that the whole cannot be told, the flow has no counts.
//!
//! The last record's row counts what this listener can prove. Each row also has a `note` of its report, and a `sweep` finds the
//! flows of which the table has other reports than that. An `audit` of their notes says what they are owed, and `settle` appends it.
//! A flow that falls idle and goes on has several last records. Their notes meet in the same way, whatever their width: see `repeats`.
//!
//! There is no I/O here, and the time is an argument: `file` does the saving.

mod audit;
mod books;
mod file;
pub mod note;
mod repeats;
mod report;
mod settle;
mod sweep;
#[cfg(test)]
mod tests;
mod track;
mod unnoted;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

pub use self::file::SavedWraps;
use self::note::CHECKS;
pub use self::repeats::{End, Part};
pub use self::report::{Report, Total};
pub use self::sweep::{settle_overtaken, sweep};
use self::track::{Ending, MOST_REPORTS, Track};
pub use self::unnoted::Unnoted;
use crate::count::Meaning;
use crate::counters::{Counters, Loss};
use crate::rate::Rate;
use crate::record::{Content, Flow, Record};

const MOST_BYTES: usize = 8 << 20;
/// With its ending, its key and the map's empty places.
const TRACK_BYTES: usize = 384;
/// When memory is short, a flow that has not been reported for so long is taken to be over.
const SILENCE_MICROS: i64 = 2 * 3600 * 1_000_000;
/// Beyond so many, the file is written anew.
const MOST_UNSAVED: usize = 8192;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Identity {
    /// Flows that differ in this hash are different flows.
    pub key: u128,
    /// A hash of the fields that may tell flows apart, or may change within one.
    pub variant: u32,
    /// Whether a later flow between the same ends can be told from this one, by its start or its number.
    pub is_unique: bool,
}

/// A record with a narrow total, a firewall's narrow update, or an [`End`]. [`Wraps::correct`] fills in the private fields.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sighting {
    identity: Identity,
    /// A hash of what its identity's key has beside the exporter and the addresses.
    name: u64,
    /// A running one gets the wraps that are proven so far, so that it can stand for the earlier ones.
    report: Report,
    meaning: Meaning,
    rate: Option<Rate>,
    /// See [`CHECKS`].
    check: u64,
    /// Whether it is a last record that further reports could give another count.
    is_open: bool,
    /// What that counts, before it is multiplied.
    counted: [u64; 2],
    turn: Turn,
}

/// What a record is to the others of its flow.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
enum Turn {
    #[default]
    Plain,
    /// A report that changes the count of a flow which has ended.
    Overtaken,
    Ends(End),
}

impl Sighting {
    pub fn new(identity: Identity, name: u64, report: Report, meaning: Meaning, rate: Option<Rate>) -> Self {
        let (check, is_open, counted, turn) = Default::default();
        Self { identity, name, report, meaning, rate, check, is_open, counted, turn }
    }

    /// For a last record whose row leaves out these `earlier` totals, if any.
    pub fn ending(self, end: End, earlier: [u64; 2]) -> Self {
        if self.meaning != Meaning::Final {
            return self;
        }
        let counted = [0, 1].map(|unit| self.report.values()[unit].saturating_sub(earlier[unit]));
        Self { turn: Turn::Ends(end), counted, ..self }
    }

    fn end(&self) -> Option<End> {
        match self.turn {
            Turn::Ends(end) => Some(end),
            Turn::Plain | Turn::Overtaken => None,
        }
    }
}

#[derive(Debug, Serialize, Deserialize)]
enum Change {
    Heard { identity: Identity, report: Report, is_update: bool, check: u64, at: i64 },
    Ended(Identity),
    Kept(Identity, Track),
}

#[derive(Default)]
pub struct Wraps {
    tracks: BTreeMap<Identity, Track>,
    bytes: usize,
    unsaved: Vec<Change>,
    /// Whether `unsaved` lacks changes.
    has_skipped: bool,
    /// See [`End::listener`].
    name: Option<u32>,
}

fn bytes_of(track: &Track) -> usize {
    TRACK_BYTES + track.reports.len() * size_of::<Report>()
}

pub fn has_sightings(batch: &[Record]) -> bool {
    batch.iter().filter_map(Record::flow).any(|flow| flow.sighting.is_some())
}

/// For a table that cannot keep notes, and so would never show the reports that another listener has heard.
pub fn leave_out_open_totals(batch: &mut [Record], counters: &Counters) {
    for Record { content, sender, .. } in batch {
        if let Content::Flow(flow) = content
            && let Some(sighting) = flow.sighting.take()
            && sighting.is_open
            && !flow.is_counted_in_part
            && flow.loss != Some(Loss::Wrapped)
        {
            leave_out_narrow_totals(flow, &sighting.report);
            counters.lose_one(Loss::Wrapped, *sender);
        }
    }
}

fn leave_out_narrow_totals(flow: &mut Flow, report: &Report) {
    let units = [&mut flow.bytes, &mut flow.packets].into_iter().zip(report.totals());
    units.filter(|(_, total)| total.and_then(Total::span).is_some()).for_each(|(counted, _)| *counted = None);
    flow.loss = Some(Loss::Wrapped);
}

impl Wraps {
    /// Corrects the counts of a flow that was sighted `now`. Returns how many running flows were forgotten to make room.
    pub fn correct(&mut self, flow: &mut Flow, now: i64, random: u64) -> usize {
        if let Some(Sighting { turn: Turn::Ends(end), .. }) = flow.sighting.as_deref_mut() {
            end.listener = *self.name.get_or_insert(random as u32);
        }
        let is_whole = |it: &mut Box<Sighting>| it.end().is_none_or(|end| end.part == Part::Whole);
        let Some(mut sighting) = flow.sighting.take_if(is_whole) else { return 0 };
        if sighting.meaning != Meaning::Final {
            sighting.check = random % CHECKS;
            self.hear(&mut sighting, now);
        } else if let (whole, Some(rate)) = (self.end(&mut sighting, now), sighting.rate) {
            let scaled = whole.and_then(|it| {
                let [bytes, packets] = it.values().map(|count| rate.scale::<i64>(count).ok());
                Some((it.values(), [bytes?, packets?]))
            });
            sighting.counted = scaled.map_or_else(|| sighting.report.what_is_sure(), |it| it.0);
            match scaled {
                Some((_, counts)) => {
                    let units = [&mut flow.bytes, &mut flow.packets].into_iter().zip(counts);
                    let units = units.zip(sighting.report.totals()).filter(|(_, total)| total.is_some());
                    units.for_each(|((counted, count), _)| *counted = Some(count));
                }
                None => leave_out_narrow_totals(flow, &sighting.report),
            }
        }
        flow.sighting = Some(sighting);
        self.make_room(now)
    }

    fn take(&mut self, identity: Identity) -> Option<Track> {
        self.tracks.remove(&identity).inspect(|track| self.bytes -= bytes_of(track))
    }

    fn put(&mut self, identity: Identity, track: Track) {
        self.take(identity);
        self.bytes += bytes_of(&track);
        self.tracks.insert(identity, track);
    }

    /// The track that a report belongs to. One that is of a flow's end or later begins another flow.
    fn take_for(&mut self, &Sighting { identity, report, meaning, .. }: &Sighting) -> Track {
        let track = self.take(identity).unwrap_or_default();
        match track.ending.as_ref().map(|ending| ending.last) {
            Some(last) if meaning == Meaning::Final || last.is_clearly_before(&report) => {
                Track::after_a_flow_that_ended_at(last.end)
            }
            _ => track,
        }
    }

    fn note(&mut self, change: Change) {
        match self.unsaved.len() {
            ..MOST_UNSAVED => self.unsaved.push(change),
            _ => self.has_skipped = true,
        }
    }

    fn hear(&mut self, sighting: &mut Sighting, now: i64) {
        let (Sighting { identity, report, check, .. }, mut track) = (*sighting, self.take_for(sighting));
        let is_update = sighting.meaning == Meaning::Update;
        let is_new = track.add(report, is_update, check);
        track.heard = now;
        match track.ending.take() {
            Some(mut ending) => {
                let whole = self.whole(identity, &track, &ending.last);
                if std::mem::replace(&mut ending.whole, whole) != whole {
                    sighting.turn = Turn::Overtaken;
                }
                track.ending = Some(ending);
            }
            None if is_new => self.note(Change::Heard { identity, report, is_update, check, at: now }),
            None => {}
        }
        sighting.report = track.with_wraps(&report).filter(|_| identity.is_unique).unwrap_or(report);
        self.put(identity, track);
    }

    fn end(&mut self, sighting: &mut Sighting, now: i64) -> Option<Report> {
        let (Sighting { identity, report: last, .. }, mut track) = (*sighting, self.take_for(sighting));
        if !track.reports.is_empty() {
            self.note(Change::Ended(identity));
        }
        sighting.check = track.check_of(&last);
        let whole = self.whole(identity, &track, &last);
        // Most flows end here: they have too few packets for a wrap.
        if last.is_small_beside(whole) {
            return Some(last);
        }
        sighting.is_open = sighting.rate.is_some();
        if identity.is_unique && sighting.is_open {
            (track.ending, track.heard) = (Some(Box::new(Ending { last, whole })), now);
            self.put(identity, track);
        }
        whole
    }

    /// The other flows that differ from this one only in their variants.
    fn alike(&self, identity: Identity) -> impl Iterator<Item = &Track> {
        let from_key = self.tracks.range(Identity { variant: 0, is_unique: false, ..identity }..);
        let same_key = from_key.take_while(move |(it, _)| it.key == identity.key).take(MOST_REPORTS);
        same_key.filter(move |(it, _)| **it != identity).map(|(_, track)| track)
    }

    /// `track` has been taken out of the map.
    fn whole(&self, identity: Identity, track: &Track, last: &Report) -> Option<Report> {
        let whole = track.whole(last, identity.is_unique)?;
        let mut alike = Vec::from_iter(self.alike(identity).filter(|it| it.ending.is_none()));
        if !alike.is_empty() {
            alike.push(track);
            if Track::joined(&alike, last).is_some_and(|joined| joined.values() > whole.values()) {
                return None;
            }
        }
        Some(whole)
    }

    /// Older reports go first, then flows that are over, and then the smallest flows. Returns the number of the last.
    fn make_room(&mut self, now: i64) -> usize {
        if self.bytes <= MOST_BYTES {
            return 0;
        }
        self.tracks.retain(|_, it| it.ending.is_none() && it.heard.saturating_add(SILENCE_MICROS) > now);
        self.tracks.values_mut().for_each(|track| track.fold_to(2));
        self.bytes = self.tracks.values().map(bytes_of).sum();
        let (goal, before) = (MOST_BYTES / 8 * 7, self.tracks.len());
        if self.bytes > goal {
            let mut sizes = Vec::from_iter(self.tracks.iter().map(|(&identity, it)| (it.size(), identity)));
            sizes.sort_unstable();
            for (_, identity) in sizes {
                self.take(identity);
                if self.bytes <= goal {
                    break;
                }
            }
        }
        before - self.tracks.len()
    }

    /// All that a later run needs.
    fn as_changes(&self) -> impl Iterator<Item = Change> {
        let running = self.tracks.iter().filter(|(_, track)| track.ending.is_none());
        running.map(|(&identity, track)| Change::Kept(identity, track.clone()))
    }

    /// Puts what an earlier run saved beneath what this one has heard so far.
    fn restore(&mut self, changes: impl Iterator<Item = Change>, now: i64) {
        let live = std::mem::take(self);
        self.name = live.name;
        for change in changes {
            match change {
                Change::Heard { identity, report, is_update, check, at } => {
                    let mut track = self.take(identity).unwrap_or_default();
                    track.add(report, is_update, check);
                    track.heard = at;
                    self.put(identity, track);
                }
                Change::Ended(identity) => drop(self.take(identity)),
                Change::Kept(identity, track) => self.put(identity, track),
            }
            self.make_room(now);
        }
        for (identity, mut track) in live.tracks {
            // A track with so many reports may have folded some, and knows more than the saved one.
            if let Some(mut saved) = self.take(identity).filter(|_| track.reports.len() < MOST_REPORTS) {
                track.reports.iter().for_each(|&report| _ = saved.add(report, track.has_updates(), 0));
                (saved.ending, saved.heard) = (track.ending, track.heard);
                track = saved;
            }
            self.put(identity, track);
        }
        self.make_room(now);
        self.has_skipped = true;
    }
}
