//! Puts the week of history into a cluster.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use futures::future::try_join_all;
use indicatif::ProgressBar;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;

use crate::client::{Attempts, Batch, Client, Script};
use crate::error::Error;
use crate::ledger::Entry;
use crate::logs::{Append, World};
use crate::progress;

/// A small append spends its time waiting for syncs, so it takes many at once to keep a cluster busy.
const SMALL_APPENDS_AT_ONCE: usize = 512;
/// Making more rows than this would hold up a runtime thread for over a millisecond.
const ROWS_MADE_IN_PLACE: u32 = 2_000;

pub async fn create_tables(client: &Client, schema: &str) -> Result<(), Error> {
    for statement in Script::statements(schema) {
        client.sql(&statement).await.map_err(Error::Schema)?;
    }
    Ok(())
}

/// Sends each peer its appends in order, with one in flight for each core of this machine.
pub async fn bulk(world: &Arc<World>, client: &Client, appends: &[Append]) -> Result<Vec<Entry>, Error> {
    let bar = bar("Loading", appends);
    let in_flight = Semaphore::new(std::thread::available_parallelism().map_or(2, usize::from));
    let loader = async |peer: usize| {
        let (producer, mut entries) = (format!("bulk-{peer}"), Vec::new());
        let own = appends.iter().filter(|append| usize::from(append.switches.first) == peer);
        for (sequence, append) in (1..).zip(own) {
            let _turn = in_flight.acquire().await;
            entries.push(send(world, client, append.clone(), &producer, sequence).await?.0);
            bar.inc(append.rows.into());
        }
        Ok::<_, Error>(entries)
    };
    Ok(try_join_all((0..client.peers()).map(loader)).await?.concat())
}

/// Sends the appends nearly in order, each to its switch's peer.
pub async fn small(world: &Arc<World>, client: &Client, appends: Vec<Append>) -> Result<Vec<Entry>, Error> {
    let bar = bar("Loading small appends", &appends);
    let queue = Arc::new((appends, AtomicUsize::new(0)));
    let mut loaders = JoinSet::new();
    for loader in 0..SMALL_APPENDS_AT_ONCE {
        let (world, client, queue, bar) = (world.clone(), client.clone(), queue.clone(), bar.clone());
        loaders.spawn(async move {
            let (producer, mut entries) = (format!("small-{loader}"), Vec::new());
            while let Some(append) = queue.0.get(queue.1.fetch_add(1, Ordering::Relaxed)) {
                let sequence = entries.len() as u64 + 1;
                entries.push(send(&world, &client, append.clone(), &producer, sequence).await?.0);
                bar.inc(append.rows.into());
            }
            Ok::<_, Error>(entries)
        });
    }
    let mut entries = Vec::new();
    while let Some(loaded) = loaders.join_next().await {
        entries.extend(loaded.expect("a loader does not panic")?);
    }
    Ok(entries)
}

/// Makes the append's rows, and sends them to their switches' peer until they are acknowledged.
pub(crate) async fn send(
    world: &Arc<World>,
    client: &Client,
    append: Append,
    producer: &str,
    sequence: u64,
) -> Result<(Entry, Attempts), Error> {
    let csv = if append.rows <= ROWS_MADE_IN_PLACE {
        world.csv(&append)
    } else {
        let (world, append) = (world.clone(), append.clone());
        tokio::task::spawn_blocking(move || world.csv(&append)).await.expect("the generator does not panic")
    };
    let csv_bytes = (csv.len() - append.table.header().len()) as u64;
    let batch =
        Batch { table: append.table.name(), content_type: "text/csv", body: csv.into(), producer, sequence };
    let (ack, attempts) = client.at(append.switches.first.into()).append(batch).await;
    let ack = ack.map_err(Error::Append)?;
    if ack.rows != u64::from(append.rows) {
        return Err(Error::Miscounted { sent: append.rows, acknowledged: ack.rows });
    }
    Ok((Entry { append, snapshot: ack.snapshot, csv_bytes }, attempts))
}

fn bar(task: &'static str, appends: &[Append]) -> ProgressBar {
    progress::bar(task, appends.iter().map(|append| u64::from(append.rows)).sum(), "rows")
}
