//! `shardcount load`: files of any size, as appends.
//!
//! The files are cut into chunks (`cut`), which are checked (`check`) and then appended (`send`, which says why resuming
//! is safe). Each append is atomic; the load as a whole is not.

mod check;
mod cut;
mod mark;
mod send;

use std::path::PathBuf;

use anyhow::{Context, anyhow};
use arrow::datatypes::SchemaRef;
use client::Client;
use indicatif::{HumanCount, ProgressBar, ProgressFinish, ProgressStyle};
use tokio::sync::mpsc;
use tokio::task::{JoinHandle, spawn_blocking};

use crate::connect::Connect;
use check::{Checked, check};
use cut::Format;
use send::{Sender, Tally};

/// Checking a chunk takes less time than storing it, so a few threads keep all appends busy.
const CHECKED_AHEAD: usize = 4;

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
    /// Finish the load of this name. The rows that it has stored, and --batch-rows, must be the same as then
    #[arg(long, value_name = "NAME")]
    resume: Option<String>,
    #[command(flatten)]
    connect: Connect,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let outcome = runtime.block_on(load(&args));
    // The reader may be stuck on a pipe.
    runtime.shutdown_background();
    outcome
}

async fn load(args: &Args) -> anyhow::Result<()> {
    let (began, interruption) = (std::time::Instant::now(), bench::cluster::interruption());
    let name = args.resume.clone().unwrap_or_else(|| format!("{:012x}", rand::random::<u64>() >> 16));
    let opened = interruption.run_until_cancelled(open(args, args.connect.client()?, &name)).await;
    let (mut sender, mut chunks) = opened.context("interrupted")??;
    // Said now, since a load that is killed says nothing later.
    chunks.bar.suspend(|| eprintln!("If this load stops, add `--resume {name}` to go on."));
    let outcome = interruption.run_until_cancelled(sender.send_all(&mut chunks)).await;
    chunks.bar.finish_and_clear();

    let outcome = outcome.unwrap_or_else(|| Err(anyhow!("interrupted")));
    let Tally { stored, in_doubt, snapshot } = sender.tally;
    let (table, rows) = (&args.table, HumanCount(stored));
    match (&outcome, in_doubt) {
        (Ok(()), _) => {
            println!("{table} has all {rows} rows at snapshot {snapshot}, after {:.1?}", began.elapsed())
        }
        (Err(_), 0) => eprintln!("The first {rows} rows are stored, and no others."),
        (Err(_), _) => eprintln!("{rows} rows are stored, and {} more may be.", HumanCount(in_doubt)),
    }
    outcome
}

async fn open(args: &Args, client: Client, name: &str) -> anyhow::Result<(Sender, Chunks)> {
    let files = args.files.iter().map(|path| {
        let format = args.format.or_else(|| Format::of(path));
        Ok((path.clone(), format.with_context(|| format!("give the --format of {}", path.display()))?))
    });
    let files = files.collect::<anyhow::Result<_>>()?;
    let schema = check::schema(client.columns(&args.table).await?)?;
    let mut chunks = Chunks::read(files, args.batch_rows as usize, schema)?;
    let (table, name) = (args.table.clone(), name.to_owned());
    let sender = match args.resume {
        Some(_) => Sender::resume(client, table, name, &mut chunks).await?,
        None => Sender::start(client, table, name).await?,
    };
    Ok((sender, chunks))
}

/// The files' chunks in order. They are read and checked ahead, on other threads.
struct Chunks {
    checks: mpsc::Receiver<JoinHandle<anyhow::Result<Checked>>>,
    reader: Option<JoinHandle<anyhow::Result<()>>>,
    bar: ProgressBar,
}

impl Chunks {
    fn read(files: Vec<(PathBuf, Format)>, batch_rows: usize, schema: SchemaRef) -> anyhow::Result<Chunks> {
        let size = files.iter().filter_map(|(path, _)| path.metadata().ok()).map(|file| file.len()).sum();
        let style = "{bar:32.cyan/dim} {bytes} of {total_bytes}, {bytes_per_sec}, {eta} left";
        let style = ProgressStyle::with_template(style)?.progress_chars("━╸━");
        let bar = ProgressBar::new(size).with_style(style).with_finish(ProgressFinish::AndClear);
        let ((queue, checks), progress) = (mpsc::channel(CHECKED_AHEAD), bar.clone());
        let reader = spawn_blocking(move || {
            let mut enqueue = |chunk| {
                let schema = schema.clone();
                let checking = spawn_blocking(move || check(chunk, &schema));
                queue.blocking_send(checking).map_err(|_| anyhow!("the load has stopped"))
            };
            files.iter().try_for_each(|(path, format)| {
                let cutting = cut::cut(path, *format, batch_rows, &progress, &mut enqueue);
                cutting.with_context(|| format!("cannot read {}", path.display()))
            })
        });
        Ok(Chunks { checks, reader: Some(reader), bar })
    }

    async fn next(&mut self) -> anyhow::Result<Option<Checked>> {
        if let Some(checking) = self.checks.recv().await {
            return checking.await?.map(Some);
        }
        if let Some(reader) = self.reader.take() {
            reader.await??;
        }
        Ok(None)
    }
}
