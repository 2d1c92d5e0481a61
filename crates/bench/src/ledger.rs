//! Every append that a cluster has acknowledged, which is all that the oracle needs to know.
//!
//! The ledger lies beside `cluster.json`, so that later runs can use a cluster that is loaded already. It is
//! removed before anything is appended and written back afterwards: a run that dies leaves none, rather
//! than one that would make right answers look wrong.

use std::fs;
use std::io::ErrorKind;
use std::path::Path;

use serde::{Deserialize, Serialize};

use crate::error::{At, Error};
use crate::logs::{Append, Millis};

/// Raise it when this file's format or the generator's rows change.
const VERSION: u8 = 1;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    pub append: Append,
    pub snapshot: u64,
    pub csv_bytes: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Ledger {
    /// Of the [`World`](crate::logs::World).
    pub seed: u64,
    /// The logs' time. No append has arrived later.
    pub now: Millis,
    pub entries: Vec<Entry>,
}

impl Ledger {
    pub fn read(path: &Path) -> Result<Option<Ledger>, Error> {
        let bytes = match fs::read(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            bytes => bytes.at(path)?,
        };
        let ledger = bytes.strip_prefix(&[VERSION]).and_then(|bytes| postcard::from_bytes(bytes).ok());
        ledger.map(Some).ok_or_else(|| Error::ForeignLedger(path.into()))
    }

    pub fn write(&self, path: &Path) -> Result<(), Error> {
        fs::write(path, postcard::to_extend(self, vec![VERSION]).expect("a Vec takes every write")).at(path)
    }

    pub fn record(&mut self, entries: impl IntoIterator<Item = Entry>) {
        for entry in entries {
            self.now = self.now.max(entry.append.arrival.end);
            self.entries.push(entry);
        }
    }

    pub fn rows(&self) -> u64 {
        self.entries.iter().map(|entry| u64::from(entry.append.rows)).sum()
    }

    pub fn csv_bytes(&self) -> u64 {
        self.entries.iter().map(|entry| entry.csv_bytes).sum()
    }
}
