//! Puts rows into a cluster.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Instant;

use client::{Ack, Attempts, Batch, Client, Failure};
use futures::future::join_all;
use futures::{StreamExt, stream};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

use crate::error::Error;
use crate::ledger::{Doubt, Entry, Receipts};
use crate::logs::{Append, Table, World};
use crate::progress::Progress;

/// Making more rows than this would hold up a runtime thread for over a millisecond.
const ROWS_MADE_IN_PLACE: u32 = 2_000;
const DOUBTS_AT_ONCE: usize = 64;

pub async fn create_tables(client: &Client, schema: &str) -> Result<(), Error> {
    for statement in script::trimmed_statements(schema) {
        let created = match client.sql(statement).await {
            // Versions from before the key `once` refuse a request that has it, and do nothing.
            Err(Failure::Refused { status: 400, message, .. })
                if message.contains("unknown field `once`") =>
            {
                client.post_once("/v1/sql", &serde_json::json!({ "sql": statement })).await.map(drop)
            }
            answer => answer.map(drop),
        };
        created.map_err(Error::Schema)?;
    }
    Ok(())
}

/// Sends appends to their switches' peers. A producer whose append is left in doubt sends no more.
#[derive(Clone)]
pub struct Loader {
    pub world: Arc<World>,
    pub client: Client,
    pub progress: Arc<Progress>,
    /// No more appends are begun.
    pub stop: CancellationToken,
    /// Nor are those under way waited for.
    pub abandon: CancellationToken,
    /// Of the tables for which the cluster has asked for one.
    pub table_ids: Arc<[OnceLock<u64>; Table::ALL.len()]>,
}

impl Loader {
    pub fn new(world: Arc<World>, client: Client) -> Loader {
        let (progress, stop, abandon, table_ids) = Default::default();
        Loader { world, client, progress, stop, abandon, table_ids }
    }

    /// Sends each peer its appends in order, with at most `window` rows in flight to all of them. Sequences start at
    /// `first`.
    pub async fn bulk(&self, appends: Vec<Append>, window: u32, first: u64) -> Receipts {
        let mut by_peer: BTreeMap<u16, Vec<Append>> = BTreeMap::new();
        appends.into_iter().for_each(|append| by_peer.entry(append.switches.first).or_default().push(append));
        let in_flight = Semaphore::new(window as usize);
        let load = async |(peer, appends): (u16, Vec<Append>)| {
            let (producer, mut receipts) = (format!("bulk-{peer}"), Receipts::default());
            for (sequence, append) in (first..).zip(appends) {
                let _turn = in_flight.acquire_many(append.rows.min(window)).await;
                if self.stop.is_cancelled()
                    || self.send(append, &producer, sequence, &mut receipts).await.is_none()
                {
                    break;
                }
            }
            receipts
        };
        join_all(by_peer.into_iter().map(load)).await.into_iter().collect()
    }

    /// Sends the appends nearly in order, with one in flight for each of the `producers`.
    pub async fn small(
        &self,
        appends: Vec<Append>,
        producers: std::ops::Range<usize>,
        first: u64,
    ) -> Receipts {
        let queue = Arc::new((appends, AtomicUsize::new(0)));
        let mut loaders = JoinSet::new();
        for producer in producers {
            let (loader, queue) = (self.clone(), queue.clone());
            loaders.spawn(async move {
                let (producer, mut receipts) = (format!("small-{producer}"), Receipts::default());
                while !loader.stop.is_cancelled()
                    && receipts.doubts.is_empty()
                    && let Some(append) = queue.0.get(queue.1.fetch_add(1, Ordering::Relaxed))
                {
                    let sequence = first + receipts.entries.len() as u64;
                    loader.send(append.clone(), &producer, sequence, &mut receipts).await;
                }
                receipts
            });
        }
        loaders.join_all().await.into_iter().collect()
    }

    /// Sends them again, as they were.
    pub async fn resolve(&self, doubts: Vec<Doubt>) -> Receipts {
        let resolve = async |doubt: Doubt| {
            let mut receipts = Receipts::default();
            self.send(doubt.append, &doubt.producer, doubt.sequence, &mut receipts).await;
            receipts.doubts.iter_mut().for_each(|still| still.not_in = doubt.not_in);
            receipts
        };
        let resolving = stream::iter(doubts).map(resolve).buffer_unordered(DOUBTS_AT_ONCE);
        resolving.collect::<Vec<_>>().await.into_iter().collect()
    }

    /// Makes the append's rows and sends them. It returns what that took, if they were acknowledged.
    pub(crate) async fn send(
        &self,
        append: Append,
        producer: &str,
        sequence: u64,
        receipts: &mut Receipts,
    ) -> Option<Attempts> {
        let (began, not_in) = (Instant::now(), self.progress.newest_snapshot());
        self.progress.note(|activity| activity.appends.begun += 1);
        let sending = self.abandon.run_until_cancelled(async {
            let csv = self.csv(&append).await;
            let csv_bytes = (csv.len() - append.table.header().len()) as u64;
            let (table, body) = (append.table.name(), csv.into());
            let batch = Batch {
                table,
                table_id: None,
                recovered_at: None,
                parameters: &[],
                content_type: "text/csv",
                body,
                producer,
                sequence,
            };
            (self.deliver(&append, batch).await, csv_bytes)
        });
        let why = match sending.await {
            Some(((Ok(ack), attempts), csv_bytes)) if ack.rows == u64::from(append.rows) => {
                self.progress.saw(ack.snapshot);
                self.progress.note(|activity| {
                    activity.rows += ack.rows;
                    activity.appends.end(began.elapsed(), true);
                });
                receipts.entries.push(Entry { append, snapshot: ack.snapshot, csv_bytes });
                return Some(attempts);
            }
            Some(((Ok(ack), _), _)) => format!("{} rows were acknowledged as {}", append.rows, ack.rows),
            Some(((Err(failure), _), _)) => failure.to_string(),
            None => "it had no acknowledgement when time ran out".into(),
        };
        self.progress.note(|activity| activity.appends.end(began.elapsed(), false));
        receipts.doubts.push(Doubt { append, producer: producer.into(), sequence, not_in, why });
        None
    }

    /// The producers may have had the same sequences in a dropped table of the name, and must then name the new one's id.
    async fn deliver(&self, append: &Append, batch: Batch<'_>) -> (Result<Ack, Failure>, Attempts) {
        let (client, id) =
            (self.client.at(append.switches.first.into()), &self.table_ids[append.table as usize]);
        let table_id = id.get().copied();
        let (reply, attempts) = client.append(Batch { table_id, body: batch.body.clone(), ..batch }).await;
        if table_id.is_some() || reply.as_ref().err().and_then(Failure::code) != Some("stale_sequence") {
            return (reply, attempts);
        }
        match client.table(batch.table).await {
            Ok(table) => client.append(Batch { table_id: Some(*id.get_or_init(|| table.id)), ..batch }).await,
            Err(failure) => (Err(failure), attempts),
        }
    }

    async fn csv(&self, append: &Append) -> Vec<u8> {
        if append.rows <= ROWS_MADE_IN_PLACE {
            return self.world.csv(append);
        }
        let (world, append) = (self.world.clone(), append.clone());
        tokio::task::spawn_blocking(move || world.csv(&append)).await.expect("the generator does not panic")
    }
}

/// Rows in flight that keep this machine's cores busy: a whole bulk append for each, and one being made.
pub fn usual_window() -> u32 {
    100_000 * (crate::cores() as u32 + 1)
}
