//! What peers may ask of the catalog, and what it answers.
//!
//! A command names its effect in full. Applying it checks a few preconditions and stores it, and never chooses among
//! peers or groups: see `placement`.
//!
//! A command may be delivered twice. Commits and operators' changes are remembered, and get their first reply again; for
//! the others a second delivery changes nothing, or nothing that matters. A first delivery may be late: see `state::order`.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::time::Duration;

use layout::{
    AppendId, ColumnId, Family, GroupId, Schema, Slot, Snapshot, SqlView, StripeId, Summary, TableId, Type,
};
use net::PeerId;
use serde::{Deserialize, Serialize};

use crate::{Author, CellId, Members, Rechain, RollupId};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    /// Gives [`Outcome::Table`].
    CreateTable {
        name: String,
        schema: Box<Schema>,
    },
    DropTable {
        table: TableId,
        /// Whether the views that depend on it go too, or else forbid it.
        cascade: bool,
        /// Otherwise its stripes are deleted at once.
        #[serde(default)]
        to_trash: bool,
    },
    /// The catalog gives the view its id.
    CreateView {
        view: Box<SqlView>,
        or_replace: bool,
    },
    DropView {
        view: TableId,
        cascade: bool,
    },
    /// The proposer has chosen the family.
    AddColumn {
        table: TableId,
        name: String,
        ty: Type,
        family: Family,
        /// Whether a look-up table may grow past 16 MiB. Logs of version 22 have `false`.
        #[serde(default)]
        has_more_room: bool,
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
        /// It comes with its table, and is no later work that would stop a drop.
        is_default: bool,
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

    /// With no period, nothing more expires.
    SetRetention {
        table: TableId,
        period: Option<Duration>,
        /// Whether the expired rows that the period keeps come back from the trash. Logs of version 22 have `false`.
        #[serde(default)]
        restores: bool,
    },
    /// From now on no query sees a row before `horizon`. Refused unless `period`, from which that was worked out, is
    /// still the table's.
    Expire {
        table: TableId,
        period: Duration,
        horizon: i64,
        /// The snapshot of the proposer's view. It is refused if rows have come back since. Logs of version 22 have none.
        #[serde(default)]
        seen: Option<Snapshot>,
    },
    /// Raises the table's floor, at most to its horizon, and forgets those of `stripes` that lie wholly under it.
    DeleteExpired {
        table: TableId,
        floor: i64,
        stripes: Vec<StripeId>,
        /// As for [`Command::Expire`].
        #[serde(default)]
        seen: Option<Snapshot>,
    },

    /// Every peer's catalog sends this by itself. The peer then waits to be admitted.
    Join {
        peer: PeerId,
        address: String,
        domain: String,
        /// The cell that it has fragments of. If it is not listed, it goes there.
        cell: Option<CellId>,
        /// Logs of version 22 have none.
        #[serde(default)]
        program: Option<format::Program>,
        /// It counts only while the catalog has none for the peer.
        #[serde(default)]
        zone: Option<crate::FailureZone>,
    },
    /// Puts each of these peers, if it is still waiting, into its cell. The leader sends this by itself.
    Admit(Vec<(PeerId, CellId)>),
    SetUp {
        peer: PeerId,
        up: bool,
    },
    /// Puts these peers into these zones. Those that are not listed are passed over.
    SetZones(Vec<(crate::FailureZone, Vec<PeerId>)>),
    /// A peer's own word that its process is about to end. Its next [`Command::Join`] takes that back.
    SetStopping {
        peer: PeerId,
    },
    SetDraining {
        peer: PeerId,
        draining: bool,
    },
    /// Refused while the peer has a seat, or its cell has no 14 others for appends.
    EndDrain {
        peer: PeerId,
        /// These did not answer just now, and count as down.
        silent: Vec<PeerId>,
    },
    SetFull {
        peer: PeerId,
        full: bool,
    },
    /// Forgets a peer that is in no group.
    Remove {
        peer: PeerId,
        /// As for [`Command::EndDrain`].
        silent: Vec<PeerId>,
    },

    /// Gives [`Outcome::Committed`], or says why this attempt can never commit.
    Commit(Commit),
    /// Gives [`Outcome::Forgot`].
    ForgetProducers {
        table: TableId,
        prefix: String,
    },
    /// Raises the producer's generation to at least this, and gives [`Outcome::Fenced`]. With 0 it only reads.
    Fence {
        table: TableId,
        producer: String,
        generation: u64,
        author: Author,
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
    /// `peer` has or had this slot of the stripe, by a move that `recover` made the catalog forget. From now on it
    /// gets no other, and a move that would give it one is called off.
    HasHeld {
        stripe: StripeId,
        peer: PeerId,
        slot: Slot,
    },

    /// Opens a group of 14 distinct peers of one cell, and gives [`Outcome::Group`].
    FormGroup {
        members: Members,
        purpose: Purpose,
        /// The cell's newest group that the proposer knew. If a newer one is open, this is refused: so a hundred
        /// writers that meet one slow member make one detour.
        newest: Option<GroupId>,
    },
    /// Closes a detour and its stripes.
    CloseGroup {
        group: GroupId,
    },
    /// Closes the stripe and starts it towards a group, which it gives. Its own group calls a move off. This is refused
    /// if any peer would get a second slot of it.
    Move {
        stripe: StripeId,
        /// The stripe's count of moves, as the proposer knew it.
        moves: u32,
        to: Target,
    },

    Access(crate::AccessChange),
    SetSlow {
        peer: PeerId,
        slow: bool,
    },
    /// Refused unless they are a later edition, and of the same recovery. The leader sends this by itself.
    SetPanels(Arc<crate::Panels>),
    /// Changes nothing, and gives [`Outcome::Redeemed`] with the `lot` of the first to show this ticket.
    Redeem {
        ticket: Ticket,
        lot: u64,
    },
    /// A drop has found no table or view of this name, so none that was asked for earlier may still be made. It is refused
    /// if there is one by now.
    NoSuchRelation {
        name: String,
    },
    /// Likewise.
    NoSuchRollup {
        name: String,
    },

    Upgrade(crate::UpgradeStep),

    /// Brings a table back from the trash, under this name.
    Undrop {
        table: TableId,
        name: String,
    },
    /// Deletes for good what has been in the trash since the snapshot `seen`, or longer.
    Purge {
        what: crate::Purged,
        seen: Snapshot,
    },
    Tick(crate::Tick),
    /// An administrator confirms that the clocks and the retentions are right, which ends any [`crate::Hold`].
    ResumeExpiry,
    /// Puts rows that `recover` gave up into the trash.
    Salvage(Box<crate::Finds>),
    /// Comes before a change that has no ticket, and is refused if that change may be late. Only for floors under 4: see `state::late`.
    Vet {
        change: Undated,
        sent_after: Snapshot,
    },
    /// Folds those of one cell's `stripes` that can be, into volumes of about this size. See `volumes`.
    Fold {
        table: TableId,
        stripes: Vec<StripeId>,
        in_a_volume: u32,
    },
    /// Puts an empty table into the trash, for a commit with a [`Creation`]. Gives [`Outcome::Table`]. See `state::unfinished`.
    BeginTable {
        name: String,
        schema: Box<Schema>,
    },
    /// A creation has found this name taken, so no drop that was asked for earlier may follow. It is refused if the name is free by now.
    HasRelation {
        name: String,
    },
    /// Makes an empty look-up table with this one's columns, in the place of any earlier draft. Gives [`Outcome::Table`].
    BeginDraft {
        table: TableId,
    },
    /// Gives the draft its table's name and views, if it has so many `rows`. See `replaced`.
    Replace {
        table: TableId,
        draft: TableId,
        rows: Option<u64>,
    },
    /// Has the snapshots' numbers leap, unless they have done so since `after`. See `numbering`.
    Leap {
        after: Snapshot,
        since_1970: Duration,
        chance: u64,
    },
    /// A member has files of these stripes with appends that the catalog lacks. No later append takes their place.
    Reserve {
        cell: CellId,
        stripes: Vec<StripeId>,
    },
    /// The alarm for lost commits has been raised. See `state::forgotten`.
    NoteForgotten,
    /// `peer` has erased all that it had of the stripe, and may be given any slot of it.
    Vacate {
        stripe: StripeId,
        peer: PeerId,
        /// The stripe's count of moves, from before the peer was asked.
        moves: u32,
    },
    /// The short names of stripes of one cell that have only a byte of theirs.
    Widen(Vec<layout::StripeName>),
    /// At the end of an entry, it lowers the producers' room for that entry.
    LimitProducers {
        bytes: u64,
    },
    /// Finalizes every version up to `to`, and has the numbers leap from just after `old_end`, which is where older programs left the log.
    Migrate {
        to: format::Version,
        old_end: Snapshot,
        since_1970: Duration,
        chance: u64,
    },
    /// After a restore whose copies ended at `old_end`, finalizes version 4, and has the numbers leap past `number`
    /// unless they have. See `state::restores`.
    LeapPast {
        number: u64,
        old_end: Snapshot,
        since_1970: Duration,
        chance: u64,
    },
    /// A drop whose request had a date, so that the table may leave the trash by age. It needs version 4.
    Discard {
        table: TableId,
        cascade: bool,
    },
    /// [`Command::ForgetProducers`] for the dropped tables of a name, or of all names if it is empty. It needs version 4.
    ForgetFormerProducers {
        table: String,
        prefix: String,
    },
    /// A producer's commit that counts some rows as expired. It needs version 4, from which a plain one counts none.
    CommitWithExpired {
        commit: Commit,
        /// Those by which [`AppendRequest::expired`] is right.
        horizons: RangeInclusive<i64>,
    },
    /// A [`Command::DropView`] whose request had a date, so that no text is kept. It needs version 5.
    DiscardView {
        view: TableId,
        cascade: bool,
    },
    /// Likewise a [`Command::CreateView`] that may replace one.
    OverwriteView(Box<SqlView>),
    /// A [`Command::DropRollup`] whose request had no date, with the statement to keep. It needs version 5.
    RetireRollup {
        rollup: RollupId,
        statement: String,
    },
    /// A [`Command::Move`] of each stripe, with its count of moves. Those for which the fleet's budget has no room are
    /// passed over. It needs version 5.
    MoveMany {
        stripes: Vec<(StripeId, u32)>,
        to: Target,
    },
    /// A [`Command::Holds`] of each stripe, with the group and the count of moves. It needs version 5.
    HoldsMany {
        peer: PeerId,
        stripes: Vec<(StripeId, GroupId, u32)>,
    },
    /// The rollup cannot hold this stripe, whose rows will answer for themselves. See `passed_over`. It needs version 5.
    PassOver {
        rollup: RollupId,
        stripe: StripeId,
        why: String,
    },
    /// A [`Command::LeapPast`] that finalizes the version `to`. It needs version 5.
    LeapPastInto {
        to: format::Version,
        number: u64,
        old_end: Snapshot,
        since_1970: Duration,
        chance: u64,
    },
}

impl Command {
    pub fn as_commit(&self) -> Option<&Commit> {
        match self {
            Command::Commit(commit) | Command::CommitWithExpired { commit, .. } => Some(commit),
            _ => None,
        }
    }
}

/// A change whose request does not say when it was sent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Undated {
    DropTable {
        table: TableId,
        cascade: bool,
    },
    SetRetention {
        table: TableId,
        period: Duration,
    },
    ReplaceView(Box<SqlView>),
    DropView(TableId),
    /// A new table, view, rollup or column, which may have waited through a pause of its peer.
    Addition {
        relation: Option<String>,
        rollup: Option<String>,
        /// The tables that it builds on.
        to: Vec<TableId>,
    },
    Purge(crate::Purged),
    ResumeExpiry,
}

/// What a new group is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    Home,
    /// To take appends for this home, for a while.
    Detour(GroupId),
    /// To take this home's place for good.
    Successor(GroupId),
}

/// Where a stripe should go.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Target {
    Existing(GroupId),
    /// A group under the stripe's home that takes no appends. Stripes that ask for the same members share it.
    New(Members),
}

/// What all copies of a client's request have in common.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Ticket {
    pub id: u64,
    /// A snapshot from just before the first was sent.
    pub after: Snapshot,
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
    /// The length of its strings, if they are for a look-up table. The catalog counts the rest, since columns may be added meanwhile.
    pub lookup_bytes: u64,
    /// Whether some of its rows will expire long after those of other appends, or never. Such appends share stripes
    /// only with each other, or one sender's wrong clock would keep a whole cell's rows on its disks.
    pub outlasts: bool,
    /// Ranges that cover its rows' times, in order, but for those that are behind the horizon already.
    pub times: Vec<Range<i64>>,
    /// Times at which it has no row. They must cover the table's [`crate::Retention::closed_times`].
    pub no_rows_in: Range<i64>,
    /// A producer's name and sequence.
    pub producer: Option<(String, u64)>,
    pub author: Author,
    /// Of a producer's rows. It tells a retry from other rows.
    pub digest: u64,
    /// Logs of version 22 have none. There any rows count as a retry if they have their producer's sequence and token.
    #[serde(default)]
    pub request: Option<AppendRequest>,
}

/// What a writer knows of the request that brought an append.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct AppendRequest {
    /// A digest of its bytes. It tells a retry whose rows no longer fit, since a column was added.
    pub body: Option<u64>,
    /// It may have been meant for any table that has had the name since this snapshot. `None` if it names the table's id.
    /// From version 4 it is always 0.
    pub sent_after: Option<Snapshot>,
    /// How many of its rows are behind the horizon, as far as the writer has heard.
    pub expired: u64,
    pub generation: Option<crate::Generation>,
    pub creates: Option<Creation>,
}

/// An append's table comes into being with its commit.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Creation {
    /// It is refused if another change has dealt with the table's name since this snapshot.
    pub asked: Snapshot,
    pub retention: Option<Duration>,
}

/// Some of an append's rows were behind the horizon when it was committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Behind {
    /// Whoever has the rows can count them exactly by this.
    pub horizon: i64,
    /// The first [`AppendRequest::expired`], for a retry whose rows can no longer be read.
    pub rows: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Done,
    Table(TableId),
    Group(GroupId),
    /// The acknowledgement. For a producer's retry it is the first one, and nothing was added: see also [`Self::CommittedBefore`].
    Committed {
        snapshot: Snapshot,
        rows: u64,
        #[serde(default)]
        behind: Option<Behind>,
    },
    Refused(Refusal),
    /// How many producers.
    Forgot(u64),
    Fenced(crate::Fenced),
    Redeemed(u64),
    /// [`Self::Committed`], for a proposer whose view may be too old to number the snapshot.
    CommittedPastALeap {
        snapshot: Snapshot,
        rows: u64,
        behind: Option<Behind>,
    },
    /// [`Self::Committed`] by another copy of the append in this very entry, so perhaps with other pieces. The proposer must
    /// wait for a view that has the entry. It is for the commits of version 4.
    CommittedAlongside {
        rows: u64,
        behind: Option<Behind>,
    },
    /// From version 5, the first reply again if that added rows. The proposer must wait for a view that has the snapshot.
    CommittedBefore {
        snapshot: Snapshot,
        rows: u64,
        behind: Option<Behind>,
        by: Pieces,
    },
}

/// Which of the attempts at an append was committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pieces {
    pub group: GroupId,
    pub append: AppendId,
}

/// A refused commit is refused for good: no later delivery of it can succeed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("a table or a view of that name exists already")]
    TableExists,
    #[error("the rollup exists already")]
    RollupExists,
    #[error("there is no such table")]
    UnknownTable,
    #[error("the producer has committed other rows under sequence {latest}")]
    StaleSequence { latest: u64 },
    #[error("the producer has a later generation")]
    StaleGeneration,
    #[error("the group is closed or gone, or its floor has passed the append")]
    GroupClosed,
    #[error("the members are not 14 peers of one cell, or one would get a second slot of some rows")]
    UnsafeMembers,
    #[error("the peer is still a member of a group")]
    StillMember,
    #[error("the peer is still a voter, or about to become one")]
    StillVotes,
    #[error("the command no longer applies")]
    Outdated,
    #[error("the name is taken")]
    NameTaken,
    #[error("there are too many already")]
    TooMany,
    #[error("it is the last administrator's token")]
    LastAdministrator,
    #[error("the look-up table would be too large")]
    LookupFull,
    #[error("the token has been revoked")]
    Revoked,
    #[error("views depend on it; drop them first, or add CASCADE")]
    HasDependents,
    #[error(
        "a view keeps the names and types of its columns, and may only get more at the end; drop it first"
    )]
    ViewColumnsDiffer,
    #[error("the view would read itself")]
    ViewReadsItself,
    #[error("some rows may have times that have been purged")]
    ClosedTimes,
    #[error("the producer belongs to another token")]
    ForeignProducer,
    #[error("a voter's disk is full")]
    VoterFull,
    /// By the leader, and not by the state machine: see [`crate::Proposer`].
    #[error("it takes an administrator's token")]
    Forbidden,
    #[error("a peer's binary lacks the version")]
    PeersLackVersion,
    #[error("the cell would have under 14 peers")]
    TooFewPeers,
    #[error("another change of the same thing came in between")]
    Overtaken,
    #[error("the request may have been held up on its way, and must be sent again")]
    MayBeLate,
    #[error("the draft has {rows} rows")]
    OtherRows { rows: u64 },
    #[error("a recovery has lost the record of the producer's last kept append")]
    PlaceLost,
    #[error("the producer had reached sequence {latest} in a dropped table of that name")]
    SequenceOfDroppedTable { latest: u64 },
    #[error("the horizon has passed other rows than its writer counted")]
    Miscounted,
    #[error("the trash has no room for the text")]
    TextsFull,
    /// From version 5, in place of [`Self::SequenceOfDroppedTable`] if that append had a note.
    #[error("the producer had reached sequence {latest} in a dropped table of that name")]
    NoteOfDroppedTable { latest: u64, note: crate::Note },
}

/// A command as it is stored in the log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Proposal {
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
pub type Verdict = Option<Outcome>;

/// With the snapshot at which it was decided, which for a second delivery is that of the first.
pub type Receipt = (Snapshot, Verdict);
