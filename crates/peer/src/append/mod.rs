//! An append: encode once, get 14 pieces synced in some group, commit, get five receipts synced.
//!
//! The pieces may go to several groups at once, but one commit at a time is proposed, only for a group whose 14
//! members have all synced, and another only after the catalog has refused the last for good. So at most one
//! attempt becomes visible, and after any error but `NoQuorum` none ever will.

mod admission;
mod commit;
mod deliver;
mod digest;
mod encode;
mod lookup;
mod notes;
mod retries;
#[cfg(test)]
pub(crate) mod tests;
mod times;

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use arrow::array::RecordBatch;
use catalog::{AppendRequest, Author, Commit, Creation, Generation, Retention};
use futures::FutureExt;
use host::Host;
use layout::{Snapshot, Table};
use net::{Net, timing};
use store::Store;
use tokio::time::Instant;

pub use self::admission::Admission;
use self::commit::Committed;
pub(crate) use self::commit::error_of;
use self::deliver::{Attempt, Delivery};
pub use self::retries::least_width;
use self::times::Times;
use crate::{Error, Peer, Permit};

/// A refusal is held back to see whether the sequence was committed earlier. That ends after this long, unless enough voters answer.
const RECALL: Duration = Duration::from_millis(500);
const WAIT_FOR_ROOM: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ack {
    /// The first snapshot that contains the append.
    pub snapshot: Snapshot,
    pub rows: u64,
    /// How many of the rows were already past the table's retention. They are in the trash, or about to go there.
    pub expired: u64,
}

/// What an append says besides its rows.
#[derive(Clone, Default)]
pub struct Envelope {
    /// Its client's. The append is refused if that token is revoked before the commit.
    pub permit: Option<Permit>,
    pub producer: Producer,
    pub generation: Option<Generation>,
    pub creates: Option<Creation>,
    /// See [`Peer::recovered_at`]. The append is refused if there is a later recovery.
    pub last_recovery: Option<u64>,
    /// See [`AppendRequest::body`].
    pub body: Option<u64>,
    /// Whether nothing but a name says which table it is for, so that it may have been meant for an earlier one.
    pub is_by_name: bool,
    /// Whether its rows are refused once the table has got a column, or has had producers forgotten.
    pub is_for_unchanged_table: bool,
    /// Whether names that the table lacks were passed over in reading the rows.
    pub ignores_unknown: bool,
}

impl Envelope {
    fn request(&self, expired: u64) -> AppendRequest {
        let &Envelope { body, generation, creates, is_by_name, .. } = self;
        AppendRequest { body, sent_after: is_by_name.then_some(Snapshot(0)), expired, generation, creates }
    }
}

/// What a peer's appends share.
pub(crate) struct Writer {
    permits: admission::Permits,
    labels: encode::Admitter,
    draws: deliver::Draws,
    sender: deliver::Sender<deliver::Piece>,
    post: deliver::Post,
    turns: deliver::Turns,
    gone_on: commit::GoneOn,
    pub slots: deliver::Slots,
    /// Each append that began with no alarm for lost commits has a receiver, until it has disowned its attempts.
    pub before_the_alarm: tokio::sync::watch::Sender<()>,
    /// Whether the members wrote the last receipt of version 4 before this peer had.
    pub has_slow_receipts: AtomicBool,
}

impl Writer {
    pub(crate) fn forget_removed_peers(&self, view: &catalog::View) {
        self.sender.keep_only(|peer| view.peer(peer).is_some());
        self.post.keep_only(|peer| view.peer(peer).is_some());
    }

    pub(crate) fn new(net: Net, host: &Host, store: &Store) -> Writer {
        let (permits, labels, draws, turns, gone_on) = Default::default();
        Writer {
            permits,
            labels,
            draws,
            turns,
            gone_on,
            post: deliver::Post::new(net.clone(), host),
            sender: deliver::Sender::new(net),
            slots: deliver::Slots::new(store),
            before_the_alarm: Default::default(),
            has_slow_receipts: AtomicBool::new(false),
        }
    }
}

type Producer = Option<(String, u64)>;

/// Followed by a peer's id. A listener has no other name to turn to, so no client may take one first.
const LISTENER: &str = "listener-";

pub(crate) fn is_of_a_listener(producer: &str) -> bool {
    let number = producer.strip_prefix(LISTENER).and_then(|id| id.strip_prefix('p'));
    number.is_some_and(|number| number.starts_with(|c: char| c.is_ascii_digit()))
}

impl Peer {
    /// The name under which this peer's listeners append the batches of that series.
    pub fn producer_of_listener(&self, series: u64) -> String {
        format!("{LISTENER}{}-{series:016x}", self.id())
    }

    /// Appends on this peer's own authority. `rows` must have the table's schema. If the future
    /// is dropped the append may or may not be committed.
    pub async fn append(
        &self,
        table: &Arc<Table>,
        rows: RecordBatch,
        producer: Producer,
    ) -> Result<Ack, Error> {
        self.append_in(table, rows, &Envelope { producer, ..Envelope::default() }).await
    }

    pub async fn append_in(
        &self,
        table: &Arc<Table>,
        rows: RecordBatch,
        envelope: &Envelope,
    ) -> Result<Ack, Error> {
        let admission = self.admit_append(rows.get_array_memory_size()).await?;
        self.append_admitted(&admission, table, rows, envelope).await
    }

    /// Waits for a turn, for rows of about this size. Reading them only then makes a refusal cheap.
    pub async fn admit_append(&self, bytes: usize) -> Result<Admission, Error> {
        let start = Instant::now();
        let admission = self.0.writer.permits.admit(bytes <= encode::SMALL_BYTES).await;
        if admission.is_err() {
            self.0.metrics.appends.record(&admission, start.elapsed());
        } else if admission::seals_are_behind(&self.0.catalog.view()) {
            tokio::time::sleep(admission::PAUSE_FOR_SEALS).await;
        }
        admission
    }

    /// Has caches make way, and lets other work end, before a stage that takes about `bytes`. An append that has been
    /// let in goes on in any case, or one that needs most of the budget could never be made.
    pub async fn room_for_append(&self, bytes: usize) {
        _ = self.0.host.memory().room(bytes, WAIT_FOR_ROOM).await;
    }

    pub async fn append_admitted(
        &self,
        admission: &Admission,
        table: &Arc<Table>,
        rows: RecordBatch,
        envelope: &Envelope,
    ) -> Result<Ack, Error> {
        let Envelope { permit, producer, .. } = envelope;
        if permit.is_some() && producer.as_ref().is_some_and(|(name, _)| is_of_a_listener(name)) {
            return Err(Error::ForeignProducer);
        }
        let (count, metrics) = (rows.num_rows() as u64, &self.0.metrics);
        self.room_for_append(rows.get_array_memory_size()).await;
        let digests =
            if producer.is_some() { self.work_on(rows.clone(), digest::by_column).await } else { Vec::new() };
        let is_alarmed = self.0.catalog.view().phase().is_alarmed();
        let _running = (!is_alarmed).then(|| self.0.writer.before_the_alarm.subscribe());
        let mut attempts = Vec::new();
        let written = self.write(table, rows, &digests, envelope, &mut attempts).await;
        let written = self.disown(&attempts, written).await;
        let ack = match (written, producer) {
            (Err(stale @ Error::StaleSequence { latest }), Some((_, sequence))) if latest == *sequence => {
                let earlier = Box::pin(self.recall_by_width(table, count, &digests, envelope)).await;
                earlier.and_then(|ack| ack.ok_or(stale))
            }
            (Ok(committed), _) => self.acknowledge(committed, &attempts).await,
            (Err(error), _) => Err(error),
        };
        metrics.appends.record(&ack, admission.asked.elapsed());
        ack.inspect(|ack| {
            self.note_gone_on(table, envelope, ack);
            metrics.rows_appended.inc_by(ack.rows);
            metrics.rows_expired_on_arrival.inc_by(ack.expired);
        })
    }

    /// For rows that do not fit the table: they may have fitted, and been committed, before it got another column.
    pub async fn first_reply(&self, table: &Table, envelope: &Envelope) -> Result<Option<Ack>, Error> {
        if table.schema.altered() == Snapshot(0) { Ok(None) } else { self.recall(table, envelope).await }
    }

    /// The first reply, if the producer's latest append had this sequence and body.
    pub(crate) async fn recall(&self, table: &Table, envelope: &Envelope) -> Result<Option<Ack>, Error> {
        if envelope.producer.is_none() {
            return Ok(None);
        }
        match self.commit_nowhere(table, 1, 0, envelope, None).await {
            Err(Error::TooFewPeers | Error::TooManyProducers) => Ok(None),
            earlier => self.acknowledge(earlier?, &[]).await.map(Some),
        }
    }

    pub(crate) fn author_of(&self, permit: Option<Permit>) -> Author {
        permit.map_or(Author::Peer, |permit| Author::of(permit.token, self.0.config.root_token))
    }

    async fn write(
        &self,
        table: &Arc<Table>,
        rows: RecordBatch,
        digests: &[u64],
        envelope: &Envelope,
        attempts: &mut Vec<Attempt>,
    ) -> Result<Committed, Error> {
        let &Envelope { ref producer, last_recovery, .. } = envelope;
        if rows.num_rows() == 0 {
            // The catalog would note the sequence even in a table that has got another name.
            self.fresh_view().await?;
            return self.commit_nowhere(table, 0, 0, envelope, None).await;
        }
        // After a blackout no member takes a piece before the catalog commits. Waiting for that at the members would cost
        // connections, pings and detours.
        self.0.net.within(timing::DECISION, self.0.catalog.seen_to_commit()).await.ok_or(Error::NoQuorum)?;
        let lookup_bytes = if table.schema.is_lookup() { lookup::text_bytes(&rows) } else { 0 };
        let recovered_at = self.0.catalog.view().recovered_at();
        let times = Times::of(table, &rows);
        let runs = self.runs_of_times(table, &rows).await;
        let digest = self.digest_to_commit(digests, envelope);
        if let Some(first) =
            self.ask_before_storing(table, rows.num_rows() as u64, digest, envelope, &times).await?
        {
            return Ok(first);
        }
        let of_rows = digests.last().copied().unwrap_or(0);
        let (pieces, summary, edition) = self.encode(table, rows).await?;
        // Once producers have been forgotten, the same rows under the same sequence are another append.
        let provenance = match self.0.catalog.view().era_of_producers(table.id) {
            Some(at) => self.provenance(edition, producer.as_ref().map(|it| (it, of_rows, recovered_at, at))),
            None => self.provenance(edition, producer.as_ref().map(|it| (it, of_rows, recovered_at))),
        };

        let mut delivery =
            Delivery::new(self, table.id, producer, pieces, provenance, summary.rows, attempts);
        while let Some(Attempt { group, append, born, .. }) = delivery.synced().await {
            self.check_last_recovery(last_recovery)?;
            // The pieces may use labels or columns that a `recover` has lost since, whose numbers will go to others.
            // It may have taken the horizon back, too.
            let view = self.0.catalog.view();
            if view.recovered_at() != recovered_at || view.has_lost(table.schema.altered()) {
                break;
            }
            // The catalog takes no commit that was born before a forgetting, which covers those that this view lacks.
            let is_changed = |now: &Arc<Table>| now.schema.altered() != table.schema.altered();
            if envelope.is_for_unchanged_table && view.table_by_id(table.id).is_some_and(is_changed) {
                return Err(Error::Overtaken);
            }
            let horizon = view.retention(table.id).map_or(i64::MIN, Retention::horizon);
            let is_behind = summary.time.is_some_and(|(first, _)| first < horizon);
            let due = view.common().due_horizon(table.id).map_or(horizon, |due| due.max(horizon));
            let is_due = summary.time.is_some_and(|(first, _)| first < due);
            let expired = if is_due { times.count_before(due) } else { 0 };
            // This peer may be behind, or this may be a retry, so the catalog is asked all the same.
            let is_closed = is_behind && times.check(self.closed_times(table)).is_err();
            let commit = Commit {
                table: table.id,
                group: if is_closed { commit::NOWHERE } else { group },
                append,
                born,
                summary,
                lookup_bytes,
                outlasts: self.outlasts(table, &summary),
                times: runs.clone(),
                no_rows_in: i64::MIN..times.earliest().unwrap_or(i64::MAX),
                producer: producer.clone(),
                author: self.author_of(envelope.permit),
                digest,
                request: Some(envelope.request(expired)),
            };
            match self.commit(table, commit, Some(&times)).await? {
                Ok(committed) => return Ok(committed),
                Err(refused_at) => _ = self.0.catalog.view_at(refused_at, None).await,
            }
            // Only after a refusal, since a retry of what has been committed gets its first reply.
            times.check(self.closed_times(table))?;
        }
        let recall = self.commit_nowhere(table, summary.rows, digest, envelope, Some(&times));
        if delivery.is_repeated {
            return recall.await;
        }
        let refusal = delivery.into_refusal();
        if producer.is_none() {
            return Err(refusal);
        }
        let in_vain = async {
            if self.0.catalog.writable().await {
                std::future::pending().await
            }
        };
        let recalled = tokio::select! {
            biased;
            earlier = recall => Some(earlier),
            () = self.0.net.outlast(RECALL).then(|()| in_vain) => None,
        };
        match recalled {
            Some(
                earlier @ (Ok(_)
                | Err(
                    Error::StaleSequence { .. }
                    | Error::SequenceOfDroppedTable { .. }
                    | Error::ForeignProducer
                    | Error::Recovered,
                )),
            ) => earlier,
            _ => Err(refusal),
        }
    }
}
