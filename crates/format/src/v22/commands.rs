//! What the entries of a log hold. Never change these types.

use super::*;

#[derive(Serialize, Deserialize)]
pub struct Proposal {
    pub id: u64,
    pub born: Snapshot,
    pub again: bool,
    pub command: Command,
}

#[derive(Serialize, Deserialize)]
pub enum Command {
    CreateTable { name: String, schema: Schema },
    DropTable { table: TableId, cascade: bool },
    CreateView { view: SqlView, or_replace: bool },
    DropView { view: TableId, cascade: bool },
    AddColumn { table: TableId, name: String, ty: Type, family: Family },
    AdmitLabels { table: TableId, column: ColumnId, labels: Vec<String> },
    CreateRollup { table: TableId, name: String, definition: Vec<u8>, is_default: bool },
    DropRollup { rollup: RollupId },
    AbandonRollup { rollup: RollupId, why: String },
    Rechain(Rechain),
    SetRetention { table: TableId, period: Option<Duration> },
    Expire { table: TableId, period: Duration, horizon: i64 },
    DeleteExpired { table: TableId, floor: i64, stripes: Vec<StripeId> },
    Join { peer: PeerId, address: String, domain: String, cell: Option<CellId> },
    Admit(Vec<(PeerId, CellId)>),
    SetUp { peer: PeerId, up: bool },
    SetDraining { peer: PeerId, draining: bool },
    EndDrain { peer: PeerId, silent: Vec<PeerId> },
    SetFull { peer: PeerId, full: bool },
    Remove { peer: PeerId, silent: Vec<PeerId> },
    Commit(Commit),
    ForgetProducers { table: TableId, prefix: String },
    CloseStripe { stripe: StripeId },
    RaiseFloor { group: GroupId, floor: Snapshot },
    Holds { stripe: StripeId, group: GroupId, peer: PeerId, moves: u32 },
    HasHeld { stripe: StripeId, peer: PeerId, slot: Slot },
    FormGroup { members: Members, purpose: Purpose, newest: Option<GroupId> },
    CloseGroup { group: GroupId },
    Move { stripe: StripeId, moves: u32, to: Target },
    Access(AccessChange),
    SetSlow { peer: PeerId, slow: bool },
    SetPanels(Panels),
    Redeem { ticket: Ticket, lot: u64 },
    NoSuchRelation { name: String },
    NoSuchRollup { name: String },
}

#[derive(Serialize, Deserialize)]
pub enum Purpose {
    Home,
    Detour(GroupId),
    Successor(GroupId),
}

#[derive(Serialize, Deserialize)]
pub enum Target {
    Existing(GroupId),
    New(Members),
}

#[derive(Serialize, Deserialize)]
pub struct Ticket {
    pub id: u64,
    pub after: Snapshot,
}

#[derive(Serialize, Deserialize)]
pub struct Commit {
    pub table: TableId,
    pub group: GroupId,
    pub append: AppendId,
    pub born: Snapshot,
    pub summary: Summary,
    pub lookup_bytes: u64,
    pub outlasts: bool,
    pub times: Vec<Range<i64>>,
    pub no_rows_in: Range<i64>,
    pub producer: Option<(String, u64)>,
    pub author: Author,
    pub digest: u64,
}

#[derive(Serialize, Deserialize)]
pub struct Rechain {
    pub group: GroupId,
    pub rollup: RollupId,
    pub seen: Snapshot,
    pub digest: Digest,
    pub replace: Range<u64>,
    pub build: Option<Build>,
}

#[derive(Serialize, Deserialize)]
pub enum AccessChange {
    Grant { name: String, role: Role, token: Fingerprint, verifier: Verifier },
    RevokeToken { name: String },
    RevokePeer(PeerId),
    Invite { ticket: Fingerprint, invitation: Invitation, now: u64, peers: Range<u32> },
    Redeem { ticket: Fingerprint, now: u64 },
}

#[derive(Serialize, Deserialize)]
pub enum Outcome {
    Done,
    Table(TableId),
    Group(GroupId),
    Committed { snapshot: Snapshot, rows: u64 },
    Refused(Refusal),
    Forgot(u64),
    Redeemed(u64),
}

#[derive(Serialize, Deserialize)]
pub enum Refusal {
    TableExists,
    RollupExists,
    UnknownTable,
    StaleSequence { latest: u64 },
    GroupClosed,
    UnsafeMembers,
    StillMember,
    StillVotes,
    Outdated,
    NameTaken,
    TooMany,
    LastAdministrator,
    LookupFull,
    Revoked,
    HasDependents,
    ViewColumnsDiffer,
    ViewReadsItself,
    ClosedTimes,
    ForeignProducer,
    VoterFull,
    TooFewPeers,
    Overtaken,
}
