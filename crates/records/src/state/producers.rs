//! Each producer's latest committed sequence, and the reply that it got.
//!
//! A retry may come at any later time, so a producer is never forgotten to make room: a new one is refused instead.
//! Room is freed only by an administrator who knows that no retry will come, also after a drop: see `former_producers`.
//!
//! A producer belongs to the author of its latest commit, or one token could make another's sequences stale.
//! Once that token is revoked, any other may go on from its sequence.
//!
//! A token that only appends may hold no more of the room than is still free. So one that makes up names stops at half,
//! a second at half of the rest, and tokens with few producers still find room.

use std::sync::Arc;

use imbl::OrdMap;
use layout::{Snapshot, TableId};
use serde::{Deserialize, Serialize};

use crate::{Author, Behind, Commit, Fenced, Generation, Outcome, Pieces, changeover};

/// About what a producer takes in memory, besides its name.
const RECORD_BYTES: u64 = 128;
const GENERATION_BYTES: u64 = 64;
/// In place of the sequence of a producer with no append on record, if it may have made some.
const UNKNOWN: u64 = u64::MAX;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Producer {
    pub sequence: u64,
    /// 0 if it has only been fenced.
    pub snapshot: Snapshot,
    pub rows: u64,
    pub author: Author,
    pub digest: u64,
    /// See [`crate::AppendRequest::body`].
    #[serde(default)]
    pub body: Option<u64>,
    #[serde(default)]
    pub behind: Option<Behind>,
    #[serde(default)]
    pub generation: Option<Arc<Generation>>,
    /// From version 5, if the append had rows. It is stored only in a [`super::Part`].
    #[serde(skip)]
    pub pieces: Option<Pieces>,
}

impl Producer {
    pub fn without_appends(author: Author) -> Producer {
        let (sequence, snapshot, rows, digest, body, behind, generation) = Default::default();
        Producer { sequence, snapshot, rows, author, digest, body, behind, generation, pieces: None }
    }

    pub fn has_appended(&self) -> bool {
        self.snapshot > Snapshot(0)
    }

    pub fn has_lost_its_place(&self) -> bool {
        !self.has_appended() && self.sequence == UNKNOWN
    }

    pub fn fenced(&self) -> Fenced {
        let generation = self.generation.as_deref().copied().unwrap_or_default();
        Fenced { generation, sequence: self.sequence, snapshot: self.snapshot }
    }

    /// Neither the sequence nor the generation falls. Of two appends under one sequence, the `later` counts.
    fn merged_with(self, later: Producer) -> Producer {
        let number = self.fenced().generation.number.max(later.fenced().generation.number);
        let mut latest = std::cmp::max_by_key(self, later, |it| (it.has_appended(), it.sequence));
        if number > latest.fenced().generation.number {
            latest.generation = Some(Arc::new(Generation { number, ..latest.fenced().generation }));
        }
        latest
    }

    fn bytes(&self, name: &str) -> u64 {
        bytes_of(name) + self.generation.as_ref().map_or(0, |_| GENERATION_BYTES)
    }

    pub fn has_rows_of(&self, commit: &Commit) -> bool {
        match commit.request {
            Some(request) => {
                (self.rows, self.digest) == (commit.summary.rows, commit.digest)
                    || self.body.is_some() && self.body == request.body
            }
            None => self.author == commit.author || self.digest == commit.digest,
        }
    }

    pub fn reply(&self) -> Outcome {
        reply_again(self.snapshot, self.rows, self.behind, self.pieces)
    }
}

pub(super) fn reply_again(
    snapshot: Snapshot,
    rows: u64,
    behind: Option<Behind>,
    pieces: Option<Pieces>,
) -> Outcome {
    match pieces {
        Some(by) => Outcome::CommittedBefore { snapshot, rows, behind, by },
        None => Outcome::Committed { snapshot, rows, behind },
    }
}

/// Sequences are counted for each table: a name may be used with several, and again after a drop.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Producers(OrdMap<TableId, OfTable>);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct OfTable {
    by_name: OrdMap<Arc<str>, Producer>,
    bytes: u64,
    bytes_by_author: OrdMap<Author, u64>,
    /// When some were last forgotten.
    forgot_at: Snapshot,
}

pub(super) fn bytes_of(name: &str) -> u64 {
    RECORD_BYTES + name.len() as u64
}

impl OfTable {
    fn remove(&mut self, name: &str) {
        let Some(producer @ Producer { author, .. }) = self.by_name.remove(name) else { return };
        self.bytes_by_author[&author] -= producer.bytes(name);
        if self.bytes_by_author[&author] == 0 {
            self.bytes_by_author.remove(&author);
        }
        self.bytes -= producer.bytes(name);
    }
}

impl Producers {
    pub fn get(&self, table: TableId, name: &str) -> Option<&Producer> {
        self.0.get(&table)?.by_name.get(name)
    }

    /// Those that have appended.
    pub fn of(&self, table: TableId) -> impl Iterator<Item = (&Arc<str>, &Producer)> {
        let all = self.0.get(&table).into_iter().flat_map(|of_table| &of_table.by_name);
        all.filter(|(_, producer)| producer.has_appended())
    }

    pub fn bytes(&self) -> u64 {
        self.0.values().map(|of_table| of_table.bytes).sum()
    }

    /// A table may take half of `limit`, so that one runaway client does not shut out the other tables' new producers.
    /// A `rationed` author must leave as much free as it holds, in the table and in all. Purged tables have `former` bytes.
    pub fn has_room(
        &self,
        table: TableId,
        name: &str,
        rationed: Option<Author>,
        limit: u64,
        former: u64,
    ) -> bool {
        let held = |of_table: &OfTable| rationed.and_then(|it| of_table.bytes_by_author.get(&it).copied());
        let counted = |of_table: &OfTable| of_table.bytes + held(of_table).unwrap_or(0);
        self.0.get(&table).map_or(0, counted) + bytes_of(name) <= limit / 2
            && self.0.values().map(counted).sum::<u64>() + former + bytes_of(name) <= limit
    }

    pub fn record(&mut self, table: TableId, name: &str, producer: Producer) {
        let of_table = self.0.entry(table).or_default();
        let (author, bytes) = (producer.author, producer.bytes(name));
        if let Some(known) =
            of_table.by_name.get_mut(name).filter(|it| (it.author, it.bytes(name)) == (author, bytes))
        {
            *known = producer;
        } else {
            of_table.remove(name);
            of_table.by_name.insert(name.into(), producer);
            of_table.bytes += bytes;
            *of_table.bytes_by_author.entry(author).or_default() += bytes;
        }
    }

    /// Gives a replaced table's producers to its heir. The table gives up those whose appends are from before it was
    /// `begun`, and so went to earlier versions. Otherwise each version would hold all of them again.
    pub fn hand_on(&mut self, table: TableId, heir: TableId, begun: Snapshot) {
        for (name, producer) in self.0.get(&table).map(|it| it.by_name.clone()).unwrap_or_default() {
            if producer.has_appended() && producer.snapshot < begun {
                self.0[&table].remove(&name);
            }
            let merged = self.get(heir, &name).cloned().into_iter().fold(producer, Producer::merged_with);
            self.record(heir, &name, merged);
        }
    }

    /// Gives each table that has had a listener a [`changeover`] mark, if it has none. Those in the trash get one too.
    pub fn mark_changeovers(&mut self) {
        for (table, OfTable { by_name, .. }) in self.0.clone() {
            let next = by_name.range(Arc::<str>::from(changeover::OF_ANY_LISTENER)..).next();
            if next.is_some_and(|(name, _)| name.starts_with(changeover::OF_ANY_LISTENER))
                && !by_name.contains_key(changeover::PRODUCER)
            {
                let generation =
                    Some(Arc::new(Generation { number: changeover::UNDATED, ..Generation::default() }));
                let mark = Producer { generation, ..Producer::without_appends(Author::Peer) };
                self.record(table, changeover::PRODUCER, mark);
            }
        }
    }

    /// Forgets those whose names begin with `prefix`, and returns how many. It spares any that has committed since this
    /// was `asked` for: nobody has said that no retry of that commit will come.
    pub fn forget(
        &mut self,
        table: TableId,
        prefix: &str,
        asked: Snapshot,
        now: Snapshot,
        gate: format::Gate,
    ) -> u64 {
        let Some(of_table) = self.0.get_mut(&table) else { return 0 };
        let from_prefix = of_table.by_name.range(Arc::<str>::from(prefix)..);
        let with_prefix = from_prefix.take_while(|(name, _)| name.starts_with(prefix));
        let is_a_mark = |name: &str| {
            name == changeover::PRODUCER && gate.floor >= format::V4
                || name == changeover::OF_NOTES && gate.floor >= format::V5
        };
        let names: Vec<_> = with_prefix
            .filter(|(name, it)| it.snapshot <= asked && !is_a_mark(name))
            .map(|(name, _)| name.clone())
            .collect();
        for name in &names {
            of_table.remove(name);
            of_table.forgot_at = now;
        }
        names.len() as u64
    }

    /// Forgets each latest commit that is after `cut`, so that a retry of it is stored again. The fence stays. Nobody knows the
    /// commit before it any more, and version 2 can say so only by forgetting the producer.
    pub fn forget_after(&mut self, cut: Snapshot, gate: format::Gate) {
        for (table, before) in self.0.clone() {
            for (name, producer) in before.by_name.iter().filter(|(_, producer)| producer.snapshot > cut) {
                self.0[&table].remove(name);
                let fence = producer
                    .generation
                    .as_ref()
                    .map(|it| Generation { number: it.number, ..Generation::default() });
                let blank = Producer::without_appends(producer.author);
                if gate.floor >= format::V3 {
                    self.record(
                        table,
                        name,
                        Producer { sequence: UNKNOWN, generation: fence.map(Arc::new), ..blank },
                    );
                }
            }
        }
    }

    /// Whether the record of a commit that was proposed at `born` may have been made, and forgotten again.
    pub fn may_have_forgotten(&self, table: TableId, born: Snapshot) -> bool {
        self.0.get(&table).is_some_and(|of_table| born < of_table.forgot_at)
    }

    /// Leaves only each table's totals.
    pub fn take_names(&mut self) -> Vec<(TableId, OrdMap<Arc<str>, Producer>)> {
        let tables = Vec::from_iter(self.0.keys().copied());
        tables.into_iter().map(|table| (table, std::mem::take(&mut self.0[&table].by_name))).collect()
    }

    /// Puts back some that were taken, with the memory of their names in `like`.
    pub fn put_names(&mut self, table: TableId, taken: Vec<(Arc<str>, Producer)>, like: Option<&Producers>) {
        let known = |name: &str| Some(like?.0.get(&table)?.by_name.get_key_value(name)?.0.clone());
        let shared = taken.into_iter().map(|(name, producer)| (known(&name).unwrap_or(name), producer));
        self.0.entry(table).or_default().by_name.extend(shared);
    }

    pub fn drop_table(&mut self, table: TableId) {
        self.0.remove(&table);
    }
}
