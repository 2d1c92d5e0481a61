//! Asking the catalog to make an append visible, and whether it has done so before.

use std::collections::BTreeMap;
use std::time::UNIX_EPOCH;

use catalog::{Behind, Command, Commit, Outcome, Pieces, Refusal, View};
use layout::{AppendId, GroupId, HOUR, Snapshot, Summary, Table, TableId};

use super::deliver::{Attempt, may_list};
use super::times::Times;
use super::{Ack, Envelope, Producer, lookup};
use crate::salvage::Notice;
use crate::{Error, Peer};

/// Rows may be dated an hour and this part of their retention ahead, and still share a stripe with the others.
const USUAL_LEAD_PARTS: u32 = 4;
/// No group has this id, so a commit that names it adds no rows.
pub(super) const NOWHERE: GroupId = GroupId(u64::MAX);

/// The highest sequence that this peer has seen each producer commit since its batches changed at that snapshot.
pub(super) type GoneOn = parking_lot::Mutex<BTreeMap<(Snapshot, TableId, String), u64>>;
const MOST_GONE_ON: usize = 4096;

/// What the catalog has said. Only [`Peer::acknowledge`] makes of it what a client may hear.
pub(super) struct Committed {
    ack: Ack,
    table: TableId,
    /// `None` without rows, and for the retry of an append from before version 5.
    by: Option<Pieces>,
    /// Whether this peer's view may lack a leap that came before the commit.
    needs_view: bool,
    /// That of the snapshots' numbers in this peer's view before it asked.
    offset: u64,
}

impl Committed {
    pub fn snapshot(&self) -> Snapshot {
        self.ack.snapshot
    }
}

/// What a producer is told. `None` if another attempt may succeed.
pub(crate) fn error_of(refusal: Refusal, table: &Table) -> Option<Error> {
    Some(match refusal {
        Refusal::StaleSequence { latest } => Error::StaleSequence { latest },
        Refusal::SequenceOfDroppedTable { latest } | Refusal::NoteOfDroppedTable { latest, .. } => {
            Error::SequenceOfDroppedTable { latest }
        }
        Refusal::StaleGeneration => Error::StaleGeneration,
        Refusal::ForeignProducer => Error::ForeignProducer,
        Refusal::TooMany => Error::TooManyProducers,
        Refusal::VoterFull => Error::DisksFull,
        Refusal::LookupFull => lookup::full(table),
        Refusal::TableExists => crate::define::name_taken(&table.name),
        Refusal::PlaceLost => Error::Recovered,
        Refusal::Overtaken => Error::Overtaken,
        Refusal::Revoked => Error::Unauthorized,
        Refusal::UnknownTable => Error::UnknownTable(table.name.clone()),
        _ => return None,
    })
}

fn is_renamed(view: &View, table: &Table) -> bool {
    let now = view.table_by_id(table.id).or_else(|| Some(&view.trashed(table.id)?.table));
    now.is_some_and(|now| now.name != table.name)
}

impl Peer {
    /// The inner error is the snapshot at which the group would not take the append. There are no `times` if the rows
    /// could not be read.
    pub(super) async fn commit(
        &self,
        table: &Table,
        commit: Commit,
        times: Option<&Times<'_>>,
    ) -> Result<Result<Committed, Snapshot>, Error> {
        let Commit { group, append, born, .. } = commit;
        let (own, offset) = (Pieces { group, append }, self.0.catalog.view().common().lost.offset());
        let committed = async |snapshot, rows, behind: Option<Behind>, by: Option<Pieces>, needs_view| {
            if by != Some(own) && born < snapshot && group != NOWHERE {
                self.disown_unless_committed(table.id, own, snapshot).await;
            }
            let expired =
                behind.map_or(0, |it| times.map_or(it.rows, |times| times.count_before(it.horizon)));
            Ok(Ok(Committed {
                ack: Ack { snapshot, rows, expired },
                table: table.id,
                by,
                needs_view,
                offset,
            }))
        };
        match self.propose_by_name(table, commit, times).await? {
            (decided, Outcome::Committed { snapshot, rows, behind }) => {
                let by = (snapshot == decided && rows > 0 && group != NOWHERE).then_some(own);
                committed(snapshot, rows, behind, by, false).await
            }
            (snapshot, Outcome::CommittedAlongside { rows, behind }) => {
                self.0.catalog.view_at(snapshot, None).await?;
                committed(snapshot, rows, behind, None, false).await
            }
            (_, Outcome::CommittedBefore { snapshot, rows, behind, by }) => {
                committed(snapshot, rows, behind, Some(by), true).await
            }
            (snapshot, Outcome::Refused(Refusal::MayBeLate)) => {
                // The next copy counts only if it is born after the refusal.
                _ = self.0.catalog.view_at(snapshot, None).await;
                Err(Error::MayBeForDroppedTable)
            }
            (snapshot, Outcome::Refused(refusal)) => error_of(refusal, table).map_or(Ok(Err(snapshot)), Err),
            (_, other) => unreachable!("a commit gave {other:?}"),
        }
    }

    /// Waits for the receipts. Without them the client is told that the outcome is unknown, and its retry asks for them again.
    pub(super) async fn acknowledge(&self, committed: Committed, attempts: &[Attempt]) -> Result<Ack, Error> {
        let (catalog, Committed { ack, table, by, needs_view, offset }) = (&self.0.catalog, committed);
        let Some(pieces) = by else { return Ok(ack) };
        let (mut view, has_leapt) = (catalog.view(), |view: &View| view.common().lost.offset() != offset);
        if needs_view || view.gate().floor >= format::V5 && has_leapt(&view) {
            view = catalog.view_at(ack.snapshot, None).await.or(Err(Error::NoQuorum))?;
        }
        if view.gate().floor < format::V5 {
            drop(view);
            Box::pin(self.note_reply(pieces, ack.snapshot)).await;
            return Ok(ack);
        }
        // A receipt names this view's history. After a leap that may be another than the one which answered.
        if has_leapt(&view) && (view.has_lost(ack.snapshot) || !may_list(&view, table, pieces, ack.snapshot))
        {
            return Err(Error::NoQuorum);
        }
        let notice = Notice::of(&view, pieces.append, ack.snapshot).ok_or(Error::NoQuorum)?;
        drop(view);
        self.confirm_commit(pieces.group, notice, attempts).await.then_some(ack).ok_or(Error::NoQuorum)
    }

    /// A commit names its table by id, and the table may have come back from the trash under another name than the one
    /// that the rows were sent to. The catalog takes no rows that were born before that, but it does answer from the table's
    /// producers. So such an answer counts only once this peer has seen that the table still had the name.
    async fn propose_by_name(
        &self,
        table: &Table,
        commit: Commit,
        times: Option<&Times<'_>>,
    ) -> Result<(Snapshot, Outcome), Error> {
        let (catalog, born) = (&self.0.catalog, commit.born);
        if is_renamed(&catalog.view(), table) {
            return Err(Error::UnknownTable(table.name.clone()));
        }
        let (decided_at, outcome) = catalog.propose(self.with_its_count(commit, times)).await?;
        let if_renamed = match outcome {
            Outcome::Committed { snapshot, .. } | Outcome::CommittedBefore { snapshot, .. }
                if snapshot <= born =>
            {
                Error::UnknownTable(table.name.clone())
            }
            // An earlier delivery of this very commit may have been stored, so the error must not be final.
            Outcome::Committed { snapshot, .. } | Outcome::CommittedBefore { snapshot, .. }
                if snapshot < decided_at =>
            {
                Error::NoQuorum
            }
            Outcome::Refused(
                Refusal::StaleSequence { .. }
                | Refusal::SequenceOfDroppedTable { .. }
                | Refusal::NoteOfDroppedTable { .. }
                | Refusal::StaleGeneration
                | Refusal::ForeignProducer
                | Refusal::TooMany,
            ) => Error::UnknownTable(table.name.clone()),
            _ => return Ok((decided_at, outcome)),
        };
        let view = catalog.view_at(decided_at, None).await?;
        if is_renamed(&view, table) { Err(if_renamed) } else { Ok((decided_at, outcome)) }
    }

    /// Gets a producer's sequence checked and, if there are no rows, noted.
    pub(super) async fn commit_nowhere(
        &self,
        table: &Table,
        rows: u64,
        digest: u64,
        envelope: &Envelope,
        times: Option<&Times<'_>>,
    ) -> Result<Committed, Error> {
        let commit = Commit { digest, ..self.nowhere(table.id, rows, envelope) };
        self.check_last_recovery(envelope.last_recovery)?;
        self.commit(table, commit, times).await?.map_err(|_| Error::TooFewPeers)
    }

    /// A retry may have another batch than its first copy, so its pieces would pass for given-up rows unless they were disowned.
    /// That takes an answer. So the catalog is asked before any is stored, until the producer has gone on.
    pub(super) async fn ask_before_storing(
        &self,
        table: &Table,
        rows: u64,
        digest: u64,
        envelope: &Envelope,
        times: &Times<'_>,
    ) -> Result<Option<Committed>, Error> {
        let may_be_used = |(key, (_, sequence)): (_, &(String, u64))| {
            self.0.writer.gone_on.lock().get(&key).is_none_or(|seen| seen >= sequence)
        };
        if !self.key_of_gone_on(table, envelope).zip(envelope.producer.as_ref()).is_some_and(may_be_used) {
            return Ok(None);
        }
        match Box::pin(self.commit_nowhere(table, rows, digest, envelope, Some(times))).await {
            Err(Error::TooFewPeers) => Ok(None),
            first => first.map(Some),
        }
    }

    fn key_of_gone_on(&self, table: &Table, envelope: &Envelope) -> Option<(Snapshot, TableId, String)> {
        let ((name, _), view) = (envelope.producer.as_ref()?, self.0.catalog.view());
        let widened = Some(table.schema.altered()).filter(|&at| envelope.ignores_unknown && at > Snapshot(0));
        Some((view.era_of_producers(table.id).max(widened)?, table.id, name.clone()))
    }

    pub(super) fn note_gone_on(&self, table: &Table, envelope: &Envelope, ack: &Ack) {
        if let Some(key) = self.key_of_gone_on(table, envelope).filter(|key| key.0 <= ack.snapshot)
            && let Some((_, sequence)) = envelope.producer
        {
            let mut gone_on = self.0.writer.gone_on.lock();
            if gone_on.len() == MOST_GONE_ON {
                gone_on.clear();
            }
            gone_on.entry(key).and_modify(|seen| *seen = sequence.max(*seen)).or_insert(sequence);
        }
    }

    /// The number of the first snapshot after the last `recover` that this peer has heard of, or 0.
    pub fn recovered_at(&self) -> u64 {
        self.0.catalog.view().number_of_recovery()
    }

    /// Call it once the commit is born. The catalog takes none that was born before a recovery, which covers those
    /// that this peer has not heard of.
    pub(super) fn check_last_recovery(&self, last: Option<u64>) -> Result<(), Error> {
        if last.is_some_and(|last| self.recovered_at() > last) { Err(Error::Recovered) } else { Ok(()) }
    }

    /// Whether the producer has committed this sequence or a later one, as of some moment during the call.
    pub(super) async fn is_committed(&self, table: TableId, producer: Producer) -> Result<bool, Error> {
        let commit = self.nowhere(table, 1, &Envelope { producer, ..Envelope::default() });
        let (_, outcome) = self.0.catalog.propose(Command::Commit(commit)).await?;
        Ok(matches!(
            outcome,
            Outcome::Committed { .. }
                | Outcome::CommittedBefore { .. }
                | Outcome::Refused(Refusal::StaleSequence { .. })
        ))
    }

    /// See [`Commit::outlasts`]. If this peer's own clock is wrong, that only changes which rows share a stripe.
    pub(super) fn outlasts(&self, table: &Table, summary: &Summary) -> bool {
        let period = self.0.catalog.view().retention(table.id).and_then(|retention| retention.period);
        period.is_some_and(|period| {
            let now = self.0.host.wall_clock().duration_since(UNIX_EPOCH).unwrap_or_default();
            let usual = (now + period / USUAL_LEAD_PARTS).as_micros() as i64 + HOUR;
            summary.untimed || summary.time.is_some_and(|(_, last)| last > usual)
        })
    }

    /// A commit in no group, which can add no rows.
    pub(super) fn nowhere(&self, table: TableId, rows: u64, envelope: &Envelope) -> Commit {
        let (append, born) = (AppendId(self.0.host.random()), self.0.catalog.view().snapshot());
        let summary = Summary { rows, ..Summary::default() };
        Commit {
            table,
            group: NOWHERE,
            append,
            born,
            summary,
            lookup_bytes: 0,
            outlasts: false,
            times: Vec::new(),
            no_rows_in: 0..0,
            producer: envelope.producer.clone(),
            author: self.author_of(envelope.permit),
            digest: 0,
            request: Some(envelope.request(0)),
        }
    }
}
