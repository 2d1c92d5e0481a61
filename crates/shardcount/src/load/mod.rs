//! `shardcount load`: files of any size, as appends.
//!
//! A load has a random name, and the same files are always cut the same way. So each append has a producer
//! and a sequence that mean the same rows in every attempt, and neither a retry nor a resumed load adds a row
//! twice. Each append is atomic; the load as a whole is not.

mod cut;

use std::cell::Cell;
use std::path::PathBuf;

use anyhow::{Context, anyhow};
use client::{Batch, Client, Failure};
use futures::future::try_join_all;
use indicatif::{HumanCount, ProgressBar, ProgressFinish, ProgressStyle};
use tokio::sync::mpsc;

use crate::connect::Connect;
use cut::{Chunk, Format};

/// Appends in flight. Which producer sends which append depends on it, so it is not a setting.
const PRODUCERS: usize = 8;

#[derive(clap::Args)]
pub struct Args {
    table: String,
    /// CSV with a header line, NDJSON, Arrow or Parquet. `-` is standard input
    #[arg(required = true)]
    files: Vec<PathBuf>,
    /// [default: by each file's extension]
    #[arg(long, value_enum)]
    format: Option<Format>,
    /// The most rows in one append
    #[arg(long, default_value_t = 100_000, value_parser = clap::value_parser!(u32).range(1..))]
    batch_rows: u32,
    /// Finish the load of this name. The files and --batch-rows must be the same as then
    #[arg(long, value_name = "NAME")]
    resume: Option<String>,
    #[command(flatten)]
    connect: Connect,
}

struct Load<'a> {
    client: Client,
    table: &'a str,
    name: String,
    stored_rows: Cell<u64>,
    snapshot: Cell<u64>,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let files = args.files.iter().map(|path| {
        let format = args.format.or_else(|| Format::of(path));
        Ok((path.clone(), format.with_context(|| format!("give the --format of {}", path.display()))?))
    });
    let files: Vec<(PathBuf, Format)> = files.collect::<anyhow::Result<_>>()?;
    let name = args.resume.clone().unwrap_or_else(|| format!("{:012x}", rand::random::<u64>() >> 16));
    let (client, table) = (args.connect.client()?, &args.table);
    let load = Load { client, table, name, stored_rows: Cell::new(0), snapshot: Cell::new(0) };

    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let began = std::time::Instant::now();
    let outcome = runtime.block_on(async {
        let interrupted = bench::cluster::interruption();
        let loading = interrupted.run_until_cancelled(load.all(files, args.batch_rows as usize));
        loading.await.unwrap_or_else(|| Err(anyhow!("interrupted")))
    });
    // The reader may be stuck on a pipe.
    runtime.shutdown_background();
    let (rows, snapshot) = (HumanCount(load.stored_rows.get()), load.snapshot.get());
    match outcome {
        Ok(()) => {
            println!("{table} has all {rows} rows at snapshot {snapshot}, after {:.1?}", began.elapsed())
        }
        Err(_) => eprintln!("{rows} rows are known to be stored. Add `--resume {}` to go on.", load.name),
    }
    outcome
}

impl Load<'_> {
    async fn all(&self, files: Vec<(PathBuf, Format)>, batch_rows: usize) -> anyhow::Result<()> {
        let size = files.iter().filter_map(|(path, _)| path.metadata().ok()).map(|file| file.len()).sum();
        let style = "{bar:32.cyan/dim} {bytes} of {total_bytes}, {bytes_per_sec}, {eta} left";
        let style = ProgressStyle::with_template(style)?.progress_chars("━╸━");
        let bar = ProgressBar::new(size).with_style(style).with_finish(ProgressFinish::AndClear);

        let (queues, producers): (Vec<_>, Vec<_>) = (0..PRODUCERS).map(|_| mpsc::channel(1)).unzip();
        let reader = tokio::task::spawn_blocking(move || {
            let mut turns = queues.iter().cycle();
            for (path, format) in files {
                let mut send = |chunk| {
                    let queue = turns.next().expect("a cycle has no end");
                    queue.blocking_send(chunk).map_err(|_| anyhow!("the load has stopped"))
                };
                let cutting = cut::cut(&path, format, batch_rows, &bar, &mut send);
                cutting.with_context(|| format!("cannot read {}", path.display()))?;
            }
            anyhow::Ok(())
        });
        try_join_all(producers.into_iter().enumerate().map(|(number, queue)| self.produce(number, queue)))
            .await?;
        reader.await?
    }

    async fn produce(&self, number: usize, mut queue: mpsc::Receiver<Chunk>) -> anyhow::Result<()> {
        let (producer, mut sequence) = (format!("load-{}-{number}", self.name), 0);
        while let Some(Chunk { content_type, body, rows, place }) = queue.recv().await {
            sequence += 1;
            let batch =
                Batch { table: self.table, content_type, body: body.into(), producer: &producer, sequence };
            let peer = rand::random_range(0..self.client.peers());
            match self.client.at(peer).append(batch).await.0 {
                Ok(ack) => self.snapshot.set(self.snapshot.get().max(ack.snapshot)),
                // A producer sends in order, so an earlier attempt at this load got past these rows.
                Err(Failure::Refused { code, .. }) if code == "stale_sequence" => {}
                Err(failure) => return Err(failure).context(place),
            }
            self.stored_rows.set(self.stored_rows.get() + rows as u64);
        }
        Ok(())
    }
}
