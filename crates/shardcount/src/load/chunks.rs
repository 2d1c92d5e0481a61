//! The files' chunks in order. They are read and checked ahead, on other threads.

use std::collections::BTreeSet;
use std::pin::Pin;

use anyhow::{Context, anyhow, ensure};
use arrow::datatypes::SchemaRef;
use client::ClosedTimes;
use front::body::csv::Remark;
use futures::stream::{self, BoxStream, Peekable};
use futures::{FutureExt, StreamExt};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;

use super::bad_rows::BadRowsFiles;
use super::check::{Checked, Rules, check};
use super::cut::{self, Chunk, Input};
use super::digest;
use super::infer::Watch;
use super::progress::Progress;
use super::spelling;
use crate::shell::render::printable;

/// Checking a chunk takes less time than storing it, so a few threads keep all appends busy.
const CHECKED_AHEAD: usize = 4;

/// Chunks as they were cut, before the table is known.
pub struct Unchecked {
    chunks: Peekable<BoxStream<'static, anyhow::Result<Chunk>>>,
    /// Of files without rows, which were passed over in the search for the first row.
    headers: Vec<Chunk>,
    /// If the table's types were guessed from the first chunk.
    pub watch: Option<Watch>,
    bar: ProgressBar,
}

pub struct Chunks {
    checked: Peekable<BoxStream<'static, anyhow::Result<Ahead>>>,
    /// Up to the chunk that was read last: without it, and with it.
    progress: (Progress, Progress),
    /// As they were when the load began.
    rules: Rules,
    /// Each remark is made once about a file.
    told: BTreeSet<(String, Remark)>,
    /// The columns that have been said to come from folders.
    filled: BTreeSet<String>,
    pub bad_rows: Option<BadRowsFiles>,
    pub bar: ProgressBar,
}

/// A chunk as it was cut, and what the first rules made of it.
pub struct Ahead(Chunk, Checked);

impl Unchecked {
    pub fn read(files: Vec<Input>, table: Option<SchemaRef>, batch_rows: usize) -> anyhow::Result<Self> {
        let size = files.iter().filter_map(|file| file.path.metadata().ok()).map(|file| file.len()).sum();
        let style = "{bar:32.cyan/dim} {bytes} of {total_bytes}, {bytes_per_sec}, {eta} left";
        let style = ProgressStyle::with_template(style)?.progress_chars("━╸━");
        let bar = ProgressBar::new(size).with_style(style).with_finish(ProgressFinish::AndClear);
        let ((queue, mut queued), progress) = (mpsc::channel(CHECKED_AHEAD), bar.clone());
        let reader = spawn_blocking(move || {
            let mut enqueue = |chunk| queue.blocking_send(chunk).map_err(|_| anyhow!("the load has stopped"));
            files.iter().try_for_each(|file| {
                let cutting = cut::cut(file, table.as_deref(), batch_rows, &progress, &mut enqueue);
                cutting.with_context(|| format!("cannot read {}", file.path.display()))
            })
        });
        let failure = stream::once(async { reader.await? }).filter_map(async |end| end.err().map(Err));
        let chunks = stream::poll_fn(move |context| queued.poll_recv(context)).map(Ok).chain(failure);
        Ok(Self { chunks: chunks.boxed().peekable(), headers: Vec::new(), watch: None, bar })
    }

    pub async fn first(&mut self) -> anyhow::Result<&Chunk> {
        let is_header = |next: &anyhow::Result<Chunk>| next.as_ref().is_ok_and(Chunk::is_only_header);
        while let Some(header) = Pin::new(&mut self.chunks).next_if(is_header).await {
            self.headers.push(header?);
        }
        let first = Pin::new(&mut self.chunks).peek().await.context("there are no rows")?;
        first.as_ref().map_err(|error| anyhow!("{error:#}"))
    }

    pub fn checked_against(self, rules: Rules, bad_rows: Option<BadRowsFiles>) -> Chunks {
        let (set_aside, first_rules) = (bad_rows.is_some(), rules.clone());
        let (reading, mut watch, mut latest) = (rules.reading.clone(), self.watch, None);
        let surveys = stream::iter(self.headers).map(Ok).chain(self.chunks).map(move |chunk| {
            let reading = reading.clone();
            let surveying = spawn_blocking(move || chunk?.surveyed(&reading));
            async { surveying.await? }
        });
        let settled = surveys.buffered(CHECKED_AHEAD).map(move |chunk: anyhow::Result<Chunk>| {
            let mut chunk = chunk?;
            spelling::carry_on(&mut latest, &mut chunk)?;
            watch.iter_mut().try_for_each(|watch| watch.check(&chunk))?;
            anyhow::Ok(chunk)
        });
        let checks = settled.map(move |chunk| {
            let rules = rules.clone();
            let checking = spawn_blocking(move || {
                let chunk: Chunk = chunk?;
                let checked = check(chunk.clone(), &rules, set_aside)?;
                anyhow::Ok((!chunk.is_only_header()).then_some(Ahead(chunk, checked)))
            });
            async { checking.await? }
        });
        let checked = checks.buffered(CHECKED_AHEAD).filter_map(async |checked| checked.transpose());
        Chunks {
            checked: checked.boxed().peekable(),
            progress: Default::default(),
            rules: first_rules,
            told: BTreeSet::new(),
            filled: BTreeSet::new(),
            bad_rows,
            bar: self.bar,
        }
    }
}

impl Chunks {
    /// A half-written line that would be a chunk by itself is only set aside. In a digest, it could not be completed.
    pub async fn next(&mut self) -> anyhow::Result<Option<Ahead>> {
        while let Some(next) = self.checked.next().await.transpose()? {
            if !next.1.is_only_torn {
                self.progress = (
                    self.progress.1,
                    self.progress.1.after(digest::as_read(next.1.digest, &next.0, next.1.quoting)),
                );
                return Ok(Some(next));
            }
            self.settle(next, self.rules.closed_times.clone()).await?;
        }
        Ok(None)
    }

    /// Whether [`Chunks::next`] would give a chunk at once.
    pub fn has_one_ready(&mut self) -> bool {
        matches!(Pin::new(&mut self.checked).peek().now_or_never(), Some(Some(Ok(next))) if !next.1.is_only_torn)
    }

    /// Up to the end of the chunk that was read last.
    pub fn progress(&self) -> Progress {
        self.progress.1
    }

    /// Splits the chunk that was read last into the rows that `stored` covers, and those that its file has gained since.
    /// `None` if no first rows of it give that digest.
    pub async fn split(
        &mut self,
        whole: Ahead,
        stored: Progress,
    ) -> anyhow::Result<Option<(Ahead, Option<Ahead>)>> {
        if self.progress.1 == stored {
            return Ok(Some((whole, None)));
        }
        let digests = digest::after_each_row(&whole.0, &whole.1.unfit)?;
        let end_with = |quoting| {
            let is_stored = |&it| self.progress.0.after(digest::as_read(it, &whole.0, quoting)) == stored;
            Some((digests.iter().position(is_stored)?, quoting))
        };
        // The quoting may decide only in rows that have been gained.
        let Some((last, quoting)) = end_with(None).or_else(|| end_with(whole.1.quoting)) else {
            return Ok(None);
        };
        let (first, rest) = whole.0.split(last + 1)?;
        let rest = match rest {
            Some(rest) => {
                spelling::check_growth(&first, &rest, &self.rules.reading)?;
                Some(self.check(rest).await?)
            }
            None => None,
        };
        let first = self.check(first).await?;
        if first.1.quoting != quoting {
            return Ok(None);
        }
        // The rest is sent under the note of the whole, which vouches for every row that fits there.
        let unfit = [&first].into_iter().chain(&rest).flat_map(|part| &part.1.unfit);
        ensure!(unfit.eq(&whole.1.unfit), "{} has other bad rows in parts than as a whole", first.0.start());
        Ok(Some((first, rest)))
    }

    async fn check(&mut self, chunk: Chunk) -> anyhow::Result<Ahead> {
        let (rules, set_aside) = (self.rules.clone(), self.bad_rows.is_some());
        spawn_blocking(move || Ok(Ahead(chunk.clone(), check(chunk, &rules, set_aside)?))).await?
    }

    /// Checks a chunk again if the table's closed times are no longer the first, and sets its bad rows aside.
    pub async fn settle(
        &mut self,
        ahead: Ahead,
        closed_times: Option<ClosedTimes>,
    ) -> anyhow::Result<Checked> {
        let Ahead(chunk, mut checked) = ahead;
        let input = chunk.body.clone();
        for name in chunk.constants.names(&self.rules.reading.schema) {
            if self.filled.insert(name.clone()) {
                let note =
                    format!("{}: the column {name} is filled from the folder of that name", chunk.file);
                self.bar.suspend(|| eprintln!("Note: {}.", printable(&note)));
            }
        }
        if closed_times != self.rules.closed_times {
            let (rules, set_aside) = (Rules { closed_times, ..self.rules.clone() }, self.bad_rows.is_some());
            checked = spawn_blocking(move || check(chunk, &rules, set_aside)).await??;
        }
        for (&remark, line) in &checked.remarks {
            let file = &checked.chunk.file;
            if self.told.insert((file.clone(), remark)) {
                self.bar.suspend(|| eprintln!("Note: {}, line {line}: {remark}.", printable(file)));
            }
        }
        if let (Some(rows), Some(file)) = (checked.bad_rows.take(), &mut self.bad_rows) {
            file.write(rows, |flaw| self.bar.suspend(|| eprintln!("Set aside: {}", printable(flaw))))?;
        }
        self.bad_rows.iter_mut().try_for_each(|files| files.meet(&input))?;
        Ok(checked)
    }
}
