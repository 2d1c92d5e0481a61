//! Every append that a cluster has acknowledged, which is all that the oracle needs to know.
//!
//! The leader keeps the ledger beside its `cluster.json`, so that later runs can use a cluster that is loaded
//! already, whichever other machines they find. It also says what it does not know, so that a right answer never
//! looks wrong: appends that got no reply stay in it until a later try does, and if the receipts of a whole machine
//! are lost, it vouches only for the snapshots from before.

use std::fs::{self, File};
use std::io::{BufWriter, ErrorKind, Write};
use std::path::{Path, PathBuf};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::crew::{Machine, pack, unpack};
use crate::error::{At, Error};
use crate::logs::{Append, HOUR, Millis};
use crate::oracle::runs;
use crate::past::Past;

/// Beside `cluster.json`.
pub const FILE: &str = "bench.ledger";
/// Raise it when this file's format or the generator's rows change.
const VERSION: u8 = 3;
/// Its files do not end in a [`Past`]. All of them are of a week in bulk.
const VERSION_WITHOUT_PAST: u8 = 2;
/// Small enough that pages can be dealt out evenly.
const ROWS_ON_A_PAGE: u32 = 50_000;
const LONGEST_RUN: Millis = 2 * HOUR;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    pub append: Append,
    pub snapshot: u64,
    pub csv_bytes: u64,
}

/// An append that may or may not have been committed. Sending it again under the same name settles that.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Doubt {
    pub append: Append,
    pub producer: String,
    pub sequence: u64,
    /// A snapshot from before it was first sent.
    pub not_in: u64,
    pub why: String,
}

/// What became of some appends.
#[derive(Debug, Default)]
pub struct Receipts {
    pub entries: Vec<Entry>,
    pub doubts: Vec<Doubt>,
}

impl FromIterator<Receipts> for Receipts {
    fn from_iter<I: IntoIterator<Item = Receipts>>(parts: I) -> Receipts {
        parts.into_iter().fold(Receipts::default(), |mut all, part| {
            all.entries.extend(part.entries);
            all.doubts.extend(part.doubts);
            all
        })
    }
}

/// Some of one machine's entries. They stay packed, as the leader holds millions and reads none.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Page {
    machine: Machine,
    rows: u64,
    csv_bytes: u64,
    newest_snapshot: u64,
    last_arrival: Millis,
    entries: Bytes,
}

impl Page {
    pub fn fill(machine: Machine, entries: &[Entry]) -> Vec<Page> {
        let page = |entries: &[Entry]| Page {
            machine,
            rows: entries.iter().map(|entry| u64::from(entry.append.rows)).sum(),
            csv_bytes: entries.iter().map(|entry| entry.csv_bytes).sum(),
            newest_snapshot: entries.iter().map(|entry| entry.snapshot).max().unwrap_or(0),
            last_arrival: entries.iter().map(|entry| entry.append.arrival.end).max().unwrap_or(0),
            entries: pack(&entries),
        };
        runs(entries, ROWS_ON_A_PAGE, |entry| entry.append.rows).map(page).collect()
    }

    pub fn entries(pages: &[Page]) -> Vec<Entry> {
        let entries = |page: &Page| unpack::<Vec<Entry>>(&page.entries).expect("`fill` packed them");
        pages.iter().flat_map(entries).collect()
    }
}

/// On machines that do not lead, it stays empty and has no file.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Ledger {
    #[serde(skip)]
    file: Option<PathBuf>,
    /// Of the [`World`](crate::logs::World).
    pub seed: u64,
    /// How many loads have been laid over each other.
    pub layers: u32,
    pub pages: Vec<Page>,
    pub doubts: Vec<Doubt>,
    /// Later snapshots may hold appends of which nothing is known.
    blind_after: Option<u64>,
    /// Nor did those arrive later than this.
    blind_until: Millis,
    pub past: Past,
}

impl Ledger {
    /// The one in `file`, or else a new one with this seed.
    pub fn open(file: &Path, seed: u64) -> Result<Ledger, Error> {
        let ledger = match fs::read(file) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ledger { seed, ..Ledger::default() },
            bytes => {
                let ledger = match bytes.at(file)?.split_first() {
                    Some((&VERSION, rest)) => unpack(rest),
                    Some((&VERSION_WITHOUT_PAST, rest)) => unpack(&[rest, &pack(&Past::default())].concat()),
                    _ => None,
                };
                ledger.ok_or_else(|| Error::ForeignLedger(file.into()))?
            }
        };
        Ok(Ledger { file: Some(file.into()), ..ledger })
    }

    /// Call it before anything is appended, so that a run that dies leaves a ledger that knows it is blind.
    pub fn expect_appends(&mut self, now: Millis) -> Result<(), Error> {
        let before = (self.blind_after, self.blind_until);
        self.lose_track(now);
        let saved = self.save();
        (self.blind_after, self.blind_until) = before;
        saved
    }

    /// For when some of the appends that were expected will never be recorded. `now` is the logs' time.
    pub fn lose_track(&mut self, now: Millis) {
        self.blind_after = self.blind_after.or(Some(self.newest_snapshot()));
        // Producers' sequences follow the logs' time, and must go on above those that they may have used.
        self.blind_until = now + LONGEST_RUN;
    }

    pub fn save(&self) -> Result<(), Error> {
        let Some(file) = &self.file else { return Ok(()) };
        let draft = file.with_extension("ledger-draft");
        let mut out = BufWriter::new(File::create(&draft).at(&draft)?);
        postcard::to_io(&(VERSION, self), &mut out).map_err(std::io::Error::other).at(&draft)?;
        out.flush().and_then(|()| fs::rename(&draft, file)).at(file)
    }

    /// The last snapshot whose appends are all known, unless all are.
    pub fn sure_until(&self) -> Option<u64> {
        self.doubts.iter().map(|doubt| doubt.not_in).chain(self.blind_after).min()
    }

    /// Cuts the pages into `hands` of about as many rows. A hand holds few machines' pages, and so few switches',
    /// which keeps down the groups that it makes.
    pub fn deal(&self, hands: usize) -> Vec<Vec<Page>> {
        let mut pages = self.pages.clone();
        pages.sort_by_key(|page| page.machine);
        let (mut dealt, each, mut so_far) = (vec![Vec::new(); hands], self.rows() / hands as u64 + 1, 0);
        for page in pages {
            let hand = (so_far / each) as usize;
            so_far += page.rows;
            dealt[hand].push(page);
        }
        dealt
    }

    /// When the last append arrived, in the logs' time.
    pub fn last_arrival(&self) -> Millis {
        let doubted = self.doubts.iter().map(|doubt| doubt.append.arrival.end);
        self.pages.iter().map(|page| page.last_arrival).chain(doubted).fold(self.blind_until, Millis::max)
    }

    pub fn newest_snapshot(&self) -> u64 {
        self.pages.iter().map(|page| page.newest_snapshot).max().unwrap_or(0)
    }

    pub fn rows(&self) -> u64 {
        self.pages.iter().map(|page| page.rows).sum()
    }

    pub fn csv_bytes(&self) -> u64 {
        self.pages.iter().map(|page| page.csv_bytes).sum()
    }
}
