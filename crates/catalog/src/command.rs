//! What peers may ask of the catalog, and what it answers.
//!
//! A command may be delivered twice. Commits and DDL are remembered, and get their first reply again; for
//! the others a second delivery changes nothing, or nothing that matters.

use layout::{AppendId, ColumnId, GroupId, Schema, Slot, Snapshot, StripeId, Summary, TableId};
use net::PeerId;
use serde::{Deserialize, Serialize};

use crate::{Rechain, RollupId};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    /// Gives [`Outcome::Table`].
    CreateTable {
        name: String,
        schema: Box<Schema>,
    },
    /// Drops the table with all its stripes.
    DropTable {
        table: TableId,
    },
    AdmitLabels {
        table: TableId,
        column: ColumnId,
        labels: Vec<String>,
    },
    CreateRollup {
        table: TableId,
        name: String,
        definition: Vec<u8>,
    },
    DropRollup {
        rollup: RollupId,
    },
    /// Stops the building of a rollup that cannot be built, or is not worth it.
    AbandonRollup {
        rollup: RollupId,
        why: String,
    },
    Rechain(Rechain),

    /// Every peer's catalog sends this by itself. The peer waits for the next `Arrange`.
    Join {
        peer: PeerId,
        address: String,
        domain: String,
    },
    /// Deals the waiting peers into cells, and forms groups. The leader sends this by itself.
    Arrange,
    SetUp {
        peer: PeerId,
        up: bool,
    },
    SetDraining {
        peer: PeerId,
        draining: bool,
    },
    SetFull {
        peer: PeerId,
        full: bool,
    },
    /// Forgets a peer that is in no group.
    Remove {
        peer: PeerId,
    },

    /// Gives [`Outcome::Committed`], or says why this attempt can never commit.
    Commit(Commit),
    /// Gives [`Outcome::Forgot`].
    ForgetProducers {
        table: TableId,
        prefix: String,
    },
    CloseStripe {
        stripe: StripeId,
    },
    /// From now on a piece born below `floor` cannot commit in this group.
    RaiseFloor {
        group: GroupId,
        floor: Snapshot,
    },
    /// `peer` has its whole, sealed fragment of the closed stripe, as a member of `group`: the stripe's own
    /// or the one it is moving to. The fourteenth report ends the sealing or the move, but a move does not wait for
    /// a member that is down and keeps its slot.
    Holds {
        stripe: StripeId,
        group: GroupId,
        peer: PeerId,
        /// The stripe's count of moves. What arrived for a move that was abandoned may have been deleted since.
        moves: u32,
    },

    /// Gives [`Outcome::Group`]: an open group, as like `group` as may be, whose members are all up and not
    /// in `without`. Nobody in `held`, who got pieces of the same rows before, has another slot in it.
    Detour {
        group: GroupId,
        without: Vec<PeerId>,
        held: Vec<(PeerId, Slot)>,
    },
    /// Closes a detour and its stripes.
    CloseGroup {
        group: GroupId,
    },
    /// Replaces the home of `group` by a successor, if it has members in `without`, or a member that some of its
    /// stripes may not have and another that all may. Gives the home.
    Succeed {
        group: GroupId,
        without: Vec<PeerId>,
    },
    /// Closes the stripe and starts it towards a group with as few of `without` as may be: its home if it can,
    /// after a `Succeed`. With nobody to leave out, this folds a detour. Gives the group where it will end up.
    Move {
        stripe: StripeId,
        without: Vec<PeerId>,
    },

    Access(crate::AccessChange),
    SetSlow {
        peer: PeerId,
        slow: bool,
    },
    /// Gives one home the successor that [`View::relief`](crate::View::relief) names, if it names one.
    Relieve {
        cell: crate::CellId,
        without: Vec<PeerId>,
    },
}

/// An append whose 14 pieces are synced.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Commit {
    pub table: TableId,
    pub group: GroupId,
    pub append: AppendId,
    /// The snapshot of the view in which the writer chose the group.
    pub born: Snapshot,
    pub summary: Summary,
    /// A producer's name and sequence.
    pub producer: Option<(String, u64)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Done,
    Table(TableId),
    Group(GroupId),
    /// The acknowledgement. For a producer's repeated sequence it is the first one, and nothing was added.
    Committed {
        snapshot: Snapshot,
        rows: u64,
    },
    Refused(Refusal),
    /// How many producers.
    Forgot(u64),
}

/// A refused commit is refused for good: no later delivery of it can succeed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("the table exists already")]
    TableExists,
    #[error("the rollup exists already")]
    RollupExists,
    #[error("there is no such table")]
    UnknownTable,
    #[error("the producer has committed the later sequence {latest}")]
    StaleSequence { latest: u64 },
    #[error("the group is closed or gone, or its floor has passed the append")]
    GroupClosed,
    #[error("too few peers are up to form such a group")]
    TooFewPeers,
    #[error("the peer is still a member of a group")]
    StillMember,
    #[error("the command no longer applies")]
    Outdated,
    #[error("the name is taken")]
    NameTaken,
    #[error("there are too many already")]
    TooMany,
    #[error("it is the last administrator's token")]
    LastAdministrator,
}

/// A command as it is stored in the log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Proposal {
    /// Tells a second delivery from a new command.
    pub id: u64,
    /// A snapshot from before the first delivery.
    pub born: Snapshot,
    /// Whether a leader may have had it before. Nobody waits for the verdict on an earlier sending.
    pub again: bool,
    pub command: Command,
}

impl Proposal {
    pub fn new(id: u64, born: Snapshot, command: Command) -> Proposal {
        Proposal { id, born, again: false, command }
    }
}

/// `None` if the proposal's first delivery, if there was one, has been forgotten.
pub(crate) type Verdict = Option<Outcome>;
