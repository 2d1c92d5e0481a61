//! `shardcount load`: files of any size, as appends.
//!
//! The files are cut into chunks (`cut`), which are checked (`check`) and then appended (`send`, which says why resuming
//! is safe). Each append is atomic; the load as a whole is not, unless it is to `replace` a look-up table.

mod arrow_file;
mod arrow_stream;
mod bad_rows;
mod check;
mod chunks;
mod cut;
mod digest;
mod earlier;
mod frame_index;
mod infer;
mod lines;
mod partition;
mod progress;
mod replace;
mod send;
mod spelling;
mod writers;

use std::path::PathBuf;

use anyhow::{Context, anyhow, ensure};
use client::{Client, Table};
use front::body::csv::Quoting;
use front::body::{EmptyRows, Ignored, Reading};
use indicatif::HumanCount;

use crate::connect::Connect;
use crate::shell::render::{printable, printable_lines};
use bad_rows::BadRowsFiles;
use check::Rules;
use chunks::{Chunks, Unchecked};
use cut::{Format, Input};
use partition::Partition;
use progress::Run;
use send::{Sender, Tally, Target, is_one_table, is_unknown_table, voids_tally};

/// How long an interrupted load asks whether its tally still holds.
const LAST_LOOK: std::time::Duration = std::time::Duration::from_secs(3);

#[derive(clap::Args)]
pub struct Args {
    table: String,
    /// CSV with a header line, NDJSON or a JSON array, Arrow or Parquet; the first three also in gzip or zstd. `-` is standard input
    #[arg(required = true)]
    files: Vec<PathBuf>,
    /// [default: by each file's extension]
    #[arg(long, value_enum)]
    format: Option<Format>,
    /// The most rows in one append
    #[arg(long, default_value_t = 100_000, value_parser = clap::value_parser!(u32).range(1..))]
    batch_rows: u32,
    // Off by default, so that a mistyped name makes no table, and since types and families are only guessed. Turn
    // it on to try out a file without writing its `CREATE TABLE`. It gains no speed.
    // See journal/switches.md.
    /// If there is no such table, create one that fits the rows of the first append
    #[arg(long)]
    create: bool,
    // Off by default, so that a load which succeeds has stored every row. Set it for input with stray lines, which
    // would each stop the load. No gain was measured. See journal/resuming-loads.md.
    /// Write the lines of CSV or NDJSON that do not fit the table to this new file, and go on. Of Arrow and Parquet it
    /// takes only rows from before the table's retained_from, as Arrow
    #[arg(long, value_name = "FILE")]
    bad_rows: Option<PathBuf>,
    // Off by default, since the rows below a second header would go into the wrong columns. Turn it on for a log with
    // many bad rows of words. It gains no speed. See journal/rules-for-csv.md.
    /// No file has a second header, so also set aside the bad rows that look like one
    #[arg(long, requires = "bad_rows")]
    one_header: bool,
    /// The unit of times that are numbers since 1970: s, ms, us or ns [default: the one that gives a time from late 2001 to early 2033]
    #[arg(long, value_name = "UNIT", conflicts_with = "create")]
    epoch: Option<String>,
    /// Keys or columns not to store, separated by commas. '*' stands for all that the table lacks
    #[arg(long, value_name = "NAMES", conflicts_with = "create")]
    ignore: Option<String>,
    /// Whether a line of CSV such as `,,` is a spreadsheet's unused line, or a row of NULLs [default: stop at one that the table could hold]
    #[arg(long, value_enum, value_name = "WHAT")]
    empty_rows: Option<Empty>,
    /// How CSV's values are written: csv, with quotes; backslash, as by COPY; or none [default: csv, but between tabs or bars stop at a
    /// text that these would read differently]
    #[arg(long, value_name = "HOW")]
    quoting: Option<Quoting>,
    /// Finish the load of this name. The rows that it has stored, and --batch-rows, must be the same as then
    #[arg(long, value_name = "NAME")]
    resume: Option<String>,
    // Off by default, since it takes rows away. Turn it on to change a look-up table. It gains no speed.
    // See journal/replacing-lookups.md.
    /// Put these rows in the place of all that a look-up table has, at one snapshot. It needs an administrator's token
    #[arg(long, conflicts_with_all = ["create", "resume"])]
    replace: bool,
    #[command(flatten)]
    connect: Connect,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Empty {
    Skip,
    Store,
}

impl Args {
    fn empty_rows(&self) -> EmptyRows {
        match self.empty_rows {
            None => EmptyRows::Refuse,
            Some(Empty::Skip) => EmptyRows::Skip,
            Some(Empty::Store) => EmptyRows::Store,
        }
    }
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let outcome = runtime.block_on(load(&args));
    // The reader may be stuck on a pipe.
    runtime.shutdown_background();
    outcome
}

async fn load(args: &Args) -> anyhow::Result<()> {
    let (began, client, table) = (std::time::Instant::now(), args.connect.client()?, &args.table);
    let (rows, snapshot) = match args.replace {
        true => replace::replace(args, client).await?,
        false => append_all(args, client, (table, None)).await?,
    };
    println!(
        "{table} has all {} rows at snapshot {snapshot}, after {:.1?}",
        HumanCount(rows),
        began.elapsed()
    );
    Ok(())
}

/// A table's name, and the id that it must have.
type Destination<'a> = (&'a str, Option<u64>);

/// Gives the number of rows, and the first snapshot that has them all.
async fn append_all(args: &Args, client: Client, to: Destination<'_>) -> anyhow::Result<(u64, u64)> {
    let interruption = bench::cluster::interruption();
    let name = args.resume.clone().unwrap_or_else(|| format!("{:012x}", rand::random::<u64>() >> 16));
    let opened = interruption.run_until_cancelled(open(args, client, to, &name)).await;
    let (mut sender, mut chunks) = opened.context("interrupted")??;
    // Said now, since a load that is killed says nothing later.
    if !args.replace {
        chunks.bar.suspend(|| eprintln!("If this load stops, add `--resume {name}` to go on."));
    }
    let outcome = interruption.run_until_cancelled(sender.send_all(&mut chunks)).await;
    chunks.bar.finish_and_clear();

    let outcome = match outcome {
        Some(outcome) => outcome,
        None => {
            let checked = tokio::time::timeout(LAST_LOOK, sender.check_tally()).await;
            Err(checked
                .ok()
                .and_then(Result::err)
                .filter(voids_tally)
                .unwrap_or_else(|| anyhow!("interrupted")))
        }
    };
    let Tally { stored, in_doubt, expired, closed, snapshot } = sender.tally;
    let (table, rows) = (&args.table, HumanCount(stored));
    match (&outcome, in_doubt) {
        (Ok(()), _) => {}
        (Err(error), _) if args.replace || voids_tally(error) => {}
        (Err(_), 0) => eprintln!("The first {rows} rows are stored, and no others."),
        (Err(_), _) => eprintln!("{rows} rows are stored, and {} more may be.", HumanCount(in_doubt)),
    }
    if expired > 0 {
        eprintln!(
            "{} of the rows just sent were already past the retention of {table}, and no query sees them.",
            HumanCount(expired)
        );
    }
    if closed > 0 {
        eprintln!(
            "{} rows that earlier runs had read are from before the retained_from of {table}. It lacks them, and they are not counted.",
            HumanCount(closed)
        );
    }
    let told = chunks.bad_rows.map_or(Ok(()), BadRowsFiles::finish);
    outcome.and(told).map(|()| (stored, snapshot))
}

async fn open(
    args: &Args,
    client: Client,
    to: Destination<'_>,
    name: &str,
) -> anyhow::Result<(Sender, Chunks)> {
    let epoch = args.epoch.as_deref().map(str::parse).transpose().map_err(anyhow::Error::msg)?;
    let ignored =
        args.ignore.as_deref().map(str::parse::<Ignored>).transpose().map_err(anyhow::Error::msg)?;
    let ignored = ignored.unwrap_or_default();
    let quoting = args.quoting.unwrap_or_default();
    // A resumed load replaces that file.
    let bad_rows = args.bad_rows.as_ref().and_then(|path| path.canonicalize().ok());
    ensure!(bad_rows.as_ref().is_none_or(|path| path.is_file()), "give --bad-rows a plain file");
    let files = args.files.iter().map(|path| {
        let is_replaced = bad_rows.is_some() && path.canonicalize().ok() == bad_rows;
        ensure!(!is_replaced, "{} is an input; give --bad-rows another file", path.display());
        ensure!(
            !path.is_dir(),
            "{0} is a folder; name its files, as with `$(find {0} -name '*.parquet')`",
            path.display()
        );
        let format = args.format.or_else(|| Format::of(path));
        let format = format.with_context(|| format!("give the --format of {}", path.display()))?;
        let quoting =
            args.quoting.unwrap_or(if cut::is_csv(path) { quoting } else { Quoting::UnsaidForTabs });
        Ok(Input {
            path: path.clone(),
            format,
            quoting,
            ignored: ignored.clone(),
            partition: Partition::of(path)?,
        })
    });
    let files = files.collect::<anyhow::Result<Vec<_>>>()?;
    let (Table { id, columns, closed_times, recovered_at }, unchecked) =
        table(args, &client, to.0, &files).await?;
    ensure!(to.1.is_none_or(|wanted| is_one_table(wanted, id)), "another replacement has begun");
    let reading =
        Reading { schema: check::schema(&columns)?, epoch, ignored, quoting, empty_rows: args.empty_rows() };
    for unknown in partition::unknown_names(files.iter().map(|file| &file.partition), &reading) {
        eprintln!(
            "Note: the table has no column {}, so the folders of that name are passed over.",
            printable(unknown)
        );
    }
    let rules = Rules { reading: reading.clone(), closed_times, has_one_header: args.one_header };
    let parameters = [("epoch", &args.epoch), ("ignore", &args.ignore)];
    let parameters =
        parameters.into_iter().filter_map(|(name, value)| Some((name, value.clone()?))).collect();
    let table = Target { name: to.0.into(), id, recovered_at, reading, parameters };
    let bad_rows = args.bad_rows.as_ref().map(|path| BadRowsFiles::create(path, args.resume.is_some()));
    let mut chunks = unchecked.checked_against(rules, bad_rows.transpose()?);
    let run = match args.resume {
        Some(_) => Run::take_over(&client, &table, name).await?,
        None => Run::first(&client, &table, name).await?,
    };
    let mut sender = Sender::new(client, table, run);
    if args.resume.is_some() {
        sender.catch_up(name, &mut chunks).await?;
    }
    Ok((sender, chunks))
}

/// Finds or makes the table, and begins to read the files.
async fn table(
    args: &Args,
    client: &Client,
    name: &str,
    files: &[Input],
) -> anyhow::Result<(Table, Unchecked)> {
    let read = |schema| Unchecked::read(files.to_vec(), schema, args.batch_rows as usize);
    match client.table(name).await {
        Err(failure) if is_unknown_table(&failure) && args.create && args.resume.is_none() => {
            let mut chunks = read(None)?;
            let first = chunks.first().await?;
            let create = infer::create_table(name, first, files, args.bad_rows.is_some(), args.empty_rows())
                .with_context(|| format!("cannot guess a table from {}", first.file))?;
            let made = client.sql(&create).await;
            // The cluster has chosen the families and the rollups.
            let shown = if made.is_ok() { definition_of(name, client).await } else { None };
            eprintln!("{}", printable_lines(&shown.unwrap_or(create + ";")));
            made?;
            let table = client.table(name).await?;
            chunks.watch = Some(infer::Watch::over(&table.columns));
            if table.columns.iter().all(|column| !column.ty.starts_with("TIMESTAMP")) {
                eprintln!(
                    "Note: no column holds times such as 2027-01-04 09:15:00, so the table has no time column."
                );
            }
            Ok((table, chunks))
        }
        table => {
            let table = table?;
            let mut chunks = read(Some(check::schema(&table.columns)?))?;
            chunks.watch = (args.create && args.resume.is_some()).then(|| infer::Watch::over(&table.columns));
            Ok((table, chunks))
        }
    }
}

async fn definition_of(table: &str, client: &Client) -> Option<String> {
    let answer = client.sql(&format!("SHOW CREATE TABLE \"{}\"", table.replace('"', "\"\""))).await.ok()?;
    let statements = answer.rows.iter().map(|row| row.first()?.as_str()).collect::<Option<Vec<_>>>()?;
    Some(statements.join("\n"))
}
