//! Counts the bytes of each [`Account`]'s calls, at both of their ends.
//!
//! A caller that freezes cannot say what its calls have moved, and one that gives up a call never sees its reply. The peers
//! that served those calls know.

use std::collections::{BTreeMap, VecDeque};

use host::Account;
use serde::{Deserialize, Serialize};

use crate::{Net, PeerId};

/// How many accounts' ledgers a peer keeps.
const MOST_LEDGERS: usize = 512;

/// Bytes of requests and replies, with their framing but not TLS's.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Ledger {
    /// Of this peer's own calls.
    pub called: u64,
    /// Of the calls that it has served, by their callers.
    pub served: BTreeMap<PeerId, u64>,
}

/// The last used first.
#[derive(Default)]
pub(crate) struct Ledgers(VecDeque<(Account, Ledger)>);

impl Net {
    /// What this peer's own calls have moved for recent queries. A query comes once for each of its rounds.
    pub fn bytes_by_query(&self) -> Vec<(u64, u64)> {
        self.0.ledgers.lock().0.iter().map(|(account, ledger)| (account.query, ledger.called)).collect()
    }

    /// Opens the current account's ledger. Work that is for no query has none, and gets an empty one.
    pub fn with_ledger<T>(&self, access: impl FnOnce(&mut Ledger) -> T) -> T {
        self.with_ledger_of(Account::current(), access)
    }

    pub(crate) fn with_ledger_of<T>(&self, account: Account, access: impl FnOnce(&mut Ledger) -> T) -> T {
        if account == Account::default() {
            return access(&mut Ledger::default());
        }
        let Ledgers(ledgers) = &mut *self.0.ledgers.lock();
        let known = ledgers.iter().position(|(known, _)| *known == account).and_then(|at| ledgers.remove(at));
        ledgers.truncate(MOST_LEDGERS - 1);
        ledgers.push_front(known.unwrap_or((account, Ledger::default())));
        access(&mut ledgers[0].1)
    }
}
