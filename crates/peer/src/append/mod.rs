//! An append: encode once, get 14 pieces synced in some group, commit.
//!
//! The pieces may go to several groups at once, but one commit at a time is proposed, only for a group whose 14
//! members have all synced, and another only after the catalog has refused the last for good. So at most one
//! attempt becomes visible, and after any error but `NoQuorum` none ever will.

mod beat;
mod choice;
mod delivery;
mod gate;
mod labels;
mod laggards;
mod piece;
mod post;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::time::Duration;

use arrow::array::RecordBatch;
use catalog::{Command, Commit, Outcome, Refusal};
use host::{Host, Priority};
use layout::{AppendId, GroupId, Snapshot, Summary, Table, WIDTH};
use net::Net;
use parking_lot::Mutex;
use store::{Parcel, Store};
use tokio::time::{Instant, sleep_until, timeout};

use self::delivery::{Attempt, Delivery};
pub use self::gate::Admission;
use crate::{Error, Peer};

/// A batch this small costs less to encode than to send, or to hand to another thread.
const SMALL_ROWS: usize = 500;
const SMALL_BYTES: usize = 256 << 10;
/// How long a refusal may be held back to see whether the sequence was committed earlier.
const RECALL: Duration = Duration::from_millis(500);
const WAIT_FOR_ROOM: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ack {
    /// The first snapshot that contains the append.
    pub snapshot: Snapshot,
    pub rows: u64,
}

/// What a peer's appends share.
pub(crate) struct Writer {
    beat: Arc<Mutex<beat::Beat>>,
    courier: piece::Courier,
    post: post::Post,
    gate: gate::Gate,
    labels: labels::Admitter,
    laggards: Mutex<laggards::Laggards>,
}

impl Writer {
    /// From now on the peer takes others' pieces.
    pub(crate) fn start(host: Host, net: Net, store: Store) -> Writer {
        let beat = Arc::<Mutex<_>>::default();
        let courier = piece::Courier::start(net.clone(), store.clone(), beat.clone());
        Writer {
            beat,
            courier,
            post: post::Post::start(host, net, store),
            gate: Default::default(),
            labels: Default::default(),
            laggards: Mutex::default(),
        }
    }
}

fn is_small(rows: &RecordBatch) -> bool {
    rows.num_rows() <= SMALL_ROWS && rows.get_array_memory_size() <= SMALL_BYTES
}

type Producer = Option<(String, u64)>;

impl Peer {
    /// `rows` must have the table's schema. If the future is dropped the append may or may not be committed.
    pub async fn append(
        &self,
        table: &Arc<Table>,
        rows: RecordBatch,
        producer: Producer,
    ) -> Result<Ack, Error> {
        let admission = self.admit_append(rows.get_array_memory_size()).await?;
        self.append_admitted(&admission, table, rows, producer).await
    }

    /// Waits for a turn, for rows of about this size. Reading them only then makes a refusal cheap.
    pub async fn admit_append(&self, bytes: usize) -> Result<Admission, Error> {
        let start = Instant::now();
        let admission = self.0.writer.gate.enter(bytes <= SMALL_BYTES).await;
        if admission.is_err() {
            self.0.metrics.appends.record(&admission, start.elapsed());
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
        producer: Producer,
    ) -> Result<Ack, Error> {
        let ack = self.write(table, rows, producer).await;
        self.0.metrics.appends.record(&ack, admission.asked.elapsed());
        ack.inspect(|ack| _ = self.0.metrics.rows_appended.inc_by(ack.rows))
    }

    async fn write(&self, table: &Arc<Table>, rows: RecordBatch, producer: Producer) -> Result<Ack, Error> {
        let small = is_small(&rows);
        if rows.num_rows() == 0 {
            return self.commit_nowhere(table, Summary::default(), producer).await;
        }
        self.room_for_append(rows.get_array_memory_size()).await;
        let recovered_at = self.0.catalog.view().recovered_at();
        let labelled = self.with_labels_for(table, &rows).await;
        let encode = move |rows| {
            layout::encode(&labelled, rows).map(|encoded| (Parcel::all(encoded.pieces), encoded.summary))
        };
        let encoded = self.work_on(rows, encode).await;
        let (pieces, summary) = encoded.map_err(|error| match error {
            layout::Error::TooLarge => Error::TooLarge(format!("{error}; send them in several appends")),
            _ => Error::BadRows(error.to_string()),
        })?;
        let beat = self.0.writer.beat.lock().next(self.0.host.wall_clock());
        if let Some(beat) = beat.filter(|_| small) {
            sleep_until(beat).await;
        }

        let began = Instant::now();
        let ack = self.deliver(table, pieces, summary, producer, recovered_at).await;
        self.0.writer.gate.note(began, began.elapsed(), self.0.net.patience());
        ack
    }

    async fn deliver(
        &self,
        table: &Table,
        pieces: [Parcel; WIDTH],
        summary: Summary,
        producer: Producer,
        recovered_at: Option<Snapshot>,
    ) -> Result<Ack, Error> {
        let lot = choice::lot(&self.0.host, &producer);
        let lots = choice::within_day(lot, &summary, self.0.config.settings.homes_per_day);
        let mut delivery = Delivery::new(self, table.id, pieces, lots);
        while let Some(Attempt { group, append, born, .. }) = delivery.synced().await {
            // The pieces may use labels that a `recover` has lost since, whose numbers will go to other strings.
            if self.0.catalog.view().recovered_at() != recovered_at {
                break;
            }
            let commit = Commit { table: table.id, group, append, born, summary, producer: producer.clone() };
            match self.commit(table, commit).await? {
                Ok(ack) => return Ok(ack),
                Err(refused_at) => _ = self.0.catalog.view_at(refused_at, None).await,
            }
        }
        drop(delivery);
        if producer.is_none() {
            return Err(Error::TooFewPeers);
        }
        match timeout(RECALL, self.commit_nowhere(table, summary, producer)).await {
            Ok(earlier @ (Ok(_) | Err(Error::StaleSequence { .. }))) => earlier,
            _ => Err(Error::TooFewPeers),
        }
    }

    /// A commit in no group can add no rows. It gets a producer's sequence checked and, if it has no rows, noted.
    async fn commit_nowhere(
        &self,
        table: &Table,
        summary: Summary,
        producer: Producer,
    ) -> Result<Ack, Error> {
        let (append, born) = (AppendId(self.0.host.random()), self.0.catalog.view().snapshot());
        let commit = Commit { table: table.id, group: GroupId(u64::MAX), append, born, summary, producer };
        self.commit(table, commit).await?.map_err(|_| Error::TooFewPeers)
    }

    /// The inner error is the snapshot at which the group would not take the append.
    async fn commit(&self, table: &Table, commit: Commit) -> Result<Result<Ack, Snapshot>, Error> {
        match self.0.catalog.propose(Command::Commit(commit)).await? {
            (_, Outcome::Committed { snapshot, rows }) => Ok(Ok(Ack { snapshot, rows })),
            (_, Outcome::Refused(Refusal::StaleSequence { latest })) => Err(Error::StaleSequence { latest }),
            (_, Outcome::Refused(Refusal::TooMany)) => Err(Error::TooManyProducers),
            (_, Outcome::Refused(Refusal::UnknownTable)) => Err(Error::UnknownTable(table.name.clone())),
            (snapshot, Outcome::Refused(_)) => Ok(Err(snapshot)),
            (_, other) => unreachable!("a commit gave {other:?}"),
        }
    }

    async fn work_on<T: Send + 'static>(
        &self,
        rows: RecordBatch,
        work: impl FnOnce(RecordBatch) -> T + Send + 'static,
    ) -> T {
        if is_small(&rows) {
            return work(rows);
        }
        self.0.host.compute(Priority::Normal, move || work(rows)).await
    }
}
