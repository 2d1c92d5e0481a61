//! What a checkpoint holds. Never change these types.

use super::*;

#[derive(Serialize, Deserialize)]
pub struct State {
    pub cluster: u64,
    pub snapshot: Snapshot,
    pub settings: Settings,
    pub common: Common,
    pub holdings: BTreeMap<CellId, Holdings>,
    pub waiting: BTreeMap<PeerId, Applicant>,
    pub seated: Vec<PeerId>,
    pub panels: Panels,
    pub filling: BTreeMap<(GroupId, TableId, bool), StripeId>,
    pub arrivals: BTreeMap<TableId, Vec<Run>>,
    pub producers: BTreeMap<TableId, Producers>,
    pub recent: Recent,
    pub touched: Touched,
    pub freed_names: FreedNames,
    pub newest_deleted: Snapshot,
    pub serial: u64,
}

#[derive(Serialize, Deserialize)]
pub struct Settings {
    pub cell_size: u32,
    pub stripe_rows: u64,
    pub expected_peers: u32,
    pub voter_grace_ms: u64,
    pub rewrite_ms: u64,
    pub producer_bytes: u64,
}

#[derive(Serialize, Deserialize)]
pub struct Common {
    pub tables: BTreeMap<TableId, Table>,
    pub lookups: BTreeMap<TableId, Contents>,
    pub sql_views: BTreeMap<TableId, SqlView>,
    pub past: Past,
    pub dates: BTreeMap<TableId, Dates>,
    pub rollups: BTreeMap<RollupId, Rollup>,
    pub retentions: BTreeMap<TableId, Retention>,
    pub peers: BTreeMap<PeerId, PeerInfo>,
    pub cells: BTreeMap<CellId, BTreeSet<PeerId>>,
    pub access: Access,
    pub lost: Vec<Range<Snapshot>>,
}

#[derive(Serialize, Deserialize)]
pub struct Table {
    pub id: TableId,
    pub name: String,
    pub schema: Schema,
    pub labels: BTreeMap<ColumnId, Vec<String>>,
}

#[derive(Serialize, Deserialize)]
pub struct Schema {
    pub columns: Vec<Column>,
    pub families: u8,
    pub time: Option<ColumnId>,
    pub index: Vec<ColumnId>,
    pub is_lookup: bool,
    pub altered: Snapshot,
}

#[derive(Serialize, Deserialize)]
pub struct Column {
    pub name: String,
    pub ty: Type,
    pub nullable: bool,
    pub family: Family,
    pub added: bool,
}

#[derive(Serialize, Deserialize)]
pub enum Type {
    Boolean,
    SmallInt,
    Int,
    BigInt,
    Decimal { precision: u8, scale: u8 },
    Double,
    Varchar,
    Date,
    Timestamp,
}

#[derive(Serialize, Deserialize)]
pub struct Contents {
    pub bytes: u64,
    pub last_append: Snapshot,
}

#[derive(Serialize, Deserialize)]
pub struct SqlView {
    pub id: TableId,
    pub name: String,
    pub query: String,
    pub columns: Vec<(String, String)>,
    pub reads: Vec<(TableId, u64)>,
}

#[derive(Serialize, Deserialize)]
pub struct Past {
    pub readable: Vec<Former>,
    pub only_listed: Vec<Former>,
    pub forgotten: Snapshot,
}

#[derive(Serialize, Deserialize)]
pub struct Former {
    pub definition: Definition,
    pub dates: Dates,
    pub until: Snapshot,
}

#[derive(Serialize, Deserialize)]
pub enum Definition {
    Table(Table),
    View(SqlView),
}

#[derive(Serialize, Deserialize)]
pub struct Dates {
    pub since: Snapshot,
    pub made: Snapshot,
    pub added: Vec<Snapshot>,
}

#[derive(Serialize, Deserialize)]
pub struct Rollup {
    pub id: RollupId,
    pub table: TableId,
    pub name: String,
    pub definition: Vec<u8>,
    pub abandoned: Option<String>,
}

#[derive(Serialize, Deserialize)]
pub struct Retention {
    pub period: Option<Duration>,
    pub is_held: bool,
    pub floor: i64,
    pub horizons: Vec<(Snapshot, i64)>,
    pub expired_by: Duration,
    pub earliest: i64,
    pub outlived: Vec<Range<Snapshot>>,
}

#[derive(Serialize, Deserialize)]
pub struct PeerInfo {
    pub id: PeerId,
    pub address: String,
    pub cell: CellId,
    pub domain: String,
    pub up: bool,
    pub draining: bool,
    pub drained: bool,
    pub condition: Condition,
}

#[derive(Serialize, Deserialize)]
pub enum Condition {
    Sound,
    Full,
    Slow,
}

#[derive(Serialize, Deserialize)]
pub struct Access {
    pub tokens: BTreeMap<Fingerprint, (String, Role, Verifier)>,
    pub root_revoked: bool,
    pub revoked: BTreeSet<PeerId>,
    pub invitations: BTreeMap<Fingerprint, Invitation>,
    pub next_peer: u32,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Read,
    Append,
    Admin,
}

#[derive(Serialize, Deserialize)]
pub struct Verifier {
    pub stored_key: [u8; 32],
    pub server_key: [u8; 32],
}

#[derive(Serialize, Deserialize)]
pub struct Invitation {
    pub expires: u64,
    pub sealed: String,
}

#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Author {
    Peer,
    Root,
    Token([u8; 8]),
}

#[derive(Serialize, Deserialize)]
pub struct Holdings {
    pub groups: BTreeMap<GroupId, Group>,
    pub stripes: BTreeMap<StripeId, Stripe>,
    pub chains: BTreeMap<RollupId, Chain>,
}

#[derive(Serialize, Deserialize)]
pub struct Group {
    pub id: GroupId,
    pub members: Members,
    pub parent: Option<GroupId>,
    pub open: bool,
    pub floor: Snapshot,
}

#[derive(Serialize, Deserialize)]
pub struct Stripe {
    pub id: StripeId,
    pub table: TableId,
    pub group: GroupId,
    pub moving_to: Option<GroupId>,
    pub moves: u32,
    pub closed: bool,
    pub summary: Summary,
    pub first: Snapshot,
    pub last: Snapshot,
    pub appends: u32,
    pub digest: Digest,
    pub sealed: SlotSet,
    pub arrived: SlotSet,
    pub past: Vec<(PeerId, Slot)>,
    pub entries: Option<Vec<(Entry, Digest)>>,
}

#[derive(Serialize, Deserialize)]
pub struct Entry {
    pub append: AppendId,
    pub snapshot: Snapshot,
}

#[derive(Serialize, Deserialize)]
pub struct Summary {
    pub rows: u64,
    pub weight: u64,
    pub time: Option<(i64, i64)>,
    pub untimed: bool,
    pub hourly: bool,
}

#[derive(Serialize, Deserialize)]
pub struct Chain {
    pub home: GroupId,
    pub builds: Vec<Build>,
}

#[derive(Serialize, Deserialize)]
pub struct Build {
    pub id: BuildId,
    pub builder: PeerId,
    pub stripes: Vec<StripeId>,
    pub summary: Summary,
    pub last: Snapshot,
    pub sheets: Vec<SheetSize>,
    pub trimmed: bool,
}

#[derive(Serialize, Deserialize)]
pub struct SheetSize {
    pub names: u32,
    pub lines: u32,
}

#[derive(Serialize, Deserialize)]
pub struct Applicant {
    pub address: String,
    pub domain: String,
    pub cell: Option<CellId>,
}

#[derive(Serialize, Deserialize)]
pub struct Run {
    pub times: Range<i64>,
    pub first: Snapshot,
}

#[derive(Serialize, Deserialize)]
pub struct Producers {
    pub by_name: BTreeMap<String, Producer>,
    pub bytes: u64,
    pub bytes_by_author: BTreeMap<Author, u64>,
    pub forgot_at: Snapshot,
}

#[derive(Serialize, Deserialize)]
pub struct Producer {
    pub sequence: u64,
    pub snapshot: Snapshot,
    pub rows: u64,
    pub author: Author,
    pub digest: u64,
}

#[derive(Serialize, Deserialize)]
pub struct Recent {
    pub outcomes: BTreeMap<u64, (Snapshot, Outcome)>,
    pub order: Vec<u64>,
    pub horizon: Snapshot,
}

#[derive(Serialize, Deserialize)]
pub struct Touched {
    pub at: BTreeMap<Subject, Snapshot>,
    pub forgotten: Snapshot,
}

#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Subject {
    Name(String),
    Retention(TableId),
    Rollup(String),
    Token(String),
    Peer(PeerId),
    Parts(TableId),
}

#[derive(Serialize, Deserialize)]
pub struct FreedNames {
    pub recent: BTreeMap<String, Snapshot>,
    pub forgotten: Snapshot,
}
