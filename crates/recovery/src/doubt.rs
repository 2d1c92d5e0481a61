//! Whether a peer can take the catalog's word that an append was never committed.
//!
//! The catalog can forget commits only at a blackout of its voters, when nine go on without the other four. Only those four may
//! know of the last commits, and they raise the alarm only when they are back. So what a peer had at its start, or at a blackout
//! that it ran through, is *suspect* until the voters of before have *vouched* for the catalog. No time limit ends that.
//!
//! ```text
//! start      ------------------------------------------------> Unvouched
//! Unvouched  --the voters vouch, and the view has caught up--> Member
//! Member     --the view shows a later blackout---------------> Unvouched
//! any        --evidence of a lost commit---------------------> Diverged, until the view has the search for it
//! ```

use std::collections::BTreeSet;

use layout::{AppendId, PARITY, Snapshot};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Standing {
    /// It deletes nothing that is suspect.
    Unvouched,
    /// Every loss that the voters know of is in its view.
    Member,
    /// It knows of a lost commit, and its view does not. It deletes nothing.
    Diverged,
}

/// What matters here of a view.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Sight {
    pub snapshot: Snapshot,
    /// The first snapshot after the voters' last blackout, or 0 if there was none since the last `recover`.
    pub blackout: Snapshot,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Doubt {
    suspects: BTreeSet<AppendId>,
    /// The last blackout whose pieces are among those.
    followed: Snapshot,
    /// The blackout that the voters have vouched for, and a snapshot that has the search if there is to be one.
    vouched: Option<Sight>,
}

impl Doubt {
    /// `pieces` are those on the disk at the start that may have been committed, and are in no file.
    pub fn at_start(pieces: impl IntoIterator<Item = AppendId>) -> Doubt {
        Doubt { suspects: pieces.into_iter().collect(), ..Doubt::default() }
    }

    /// Makes the `loose` pieces suspect if the view shows a new blackout.
    pub fn follow(&mut self, sight: Sight, loose: impl FnOnce() -> Vec<AppendId>) {
        if sight.blackout > self.followed {
            self.followed = sight.blackout;
            self.suspects.extend(loose());
        }
    }

    /// Whether the piece may be older than a blackout. That is so for all, by a view whose blackout has not been followed yet.
    pub fn suspects(&self, sight: Sight, append: AppendId) -> bool {
        sight.blackout > self.followed || self.suspects.contains(&append)
    }

    /// The voters were `asked` under that view, and `latest` was read from them after they had vouched.
    pub fn vouch(&mut self, asked: Sight, latest: Snapshot) {
        if !self.is_vouched(asked) {
            self.vouched = Some(Sight { snapshot: latest, blackout: asked.blackout });
        }
    }

    /// Whether the voters need not be asked again.
    pub fn is_vouched(&self, sight: Sight) -> bool {
        self.vouched.is_some_and(|vouched| sight.blackout <= vouched.blackout)
    }

    /// `has_evidence` if the peer knows of a lost commit that this view has no search for.
    pub fn standing(&self, sight: Sight, has_evidence: bool) -> Standing {
        match self.vouched {
            _ if has_evidence => Standing::Diverged,
            Some(vouched) if self.is_vouched(sight) && sight.snapshot >= vouched.snapshot => Standing::Member,
            _ => Standing::Unvouched,
        }
    }
}

/// What one voter says when it is asked to vouch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Testimony {
    Silent,
    /// It may know of a lost commit that the catalog has not been told of.
    Checking,
    /// The catalog has been told of all that this voter knows to be lost.
    Checked,
    /// So has it, this one was a voter before the blackout, and the others have vouched to it.
    Vouched,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Vouched,
    /// All answer, but not all can tell yet.
    Soon,
    /// It takes the return of a voter, or its removal by an administrator.
    Missing,
}

/// `heard` has each voter of before and of now that has not been removed. Those that have yet to answer count as silent.
pub fn verdict(heard: &[Testimony]) -> Verdict {
    let count = |testimony| heard.iter().filter(|&&it| it == testimony).count();
    // Every commit was known to one of any five.
    if count(Testimony::Vouched) > PARITY {
        Verdict::Vouched
    } else if count(Testimony::Silent) > 0 {
        Verdict::Missing
    } else if count(Testimony::Checking) > 0 {
        Verdict::Soon
    } else {
        Verdict::Vouched
    }
}
