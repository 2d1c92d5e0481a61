//! The files' chunks in order. They are read and checked ahead, on other threads.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::pin::Pin;

use anyhow::{Context, anyhow};
use arrow::datatypes::SchemaRef;
use client::ClosedTimes;
use front::body::csv::Remark;
use futures::StreamExt;
use futures::stream::{self, BoxStream, Peekable};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use ring::digest::Digest;
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;

use super::bad_rows::BadRowsFiles;
use super::check::{Checked, Rules, check};
use super::cut::{self, Chunk, Format};
use super::digest;
use crate::shell::render::printable;

/// Checking a chunk takes less time than storing it, so a few threads keep all appends busy.
const CHECKED_AHEAD: usize = 4;

/// Chunks as they were cut, before the table is known.
pub struct Unchecked {
    chunks: Peekable<BoxStream<'static, anyhow::Result<Chunk>>>,
    /// Of files without rows, which were passed over in the search for the first row.
    headers: Vec<Chunk>,
    bar: ProgressBar,
}

pub struct Chunks {
    checked: BoxStream<'static, anyhow::Result<Ahead>>,
    /// Of a chunk that has been split. It comes next.
    rest: Option<Chunk>,
    /// As they were when the load began.
    rules: Rules,
    /// Each remark is made once about a file.
    told: BTreeSet<(String, Remark)>,
    pub bad_rows: Option<BadRowsFiles>,
    pub bar: ProgressBar,
}

/// A chunk as it was cut, and what the first rules made of it.
pub struct Ahead(Chunk, Checked);

impl Ahead {
    pub fn digest(&self) -> Digest {
        self.1.digest
    }

    pub fn digests_after_each_row(&self) -> anyhow::Result<Vec<Digest>> {
        digest::after_each_row(&self.0, &self.1.unfit)
    }
}

impl Unchecked {
    pub fn read(
        files: Vec<(PathBuf, Format)>,
        table: Option<SchemaRef>,
        batch_rows: usize,
    ) -> anyhow::Result<Self> {
        let size = files.iter().filter_map(|(path, _)| path.metadata().ok()).map(|file| file.len()).sum();
        let style = "{bar:32.cyan/dim} {bytes} of {total_bytes}, {bytes_per_sec}, {eta} left";
        let style = ProgressStyle::with_template(style)?.progress_chars("━╸━");
        let bar = ProgressBar::new(size).with_style(style).with_finish(ProgressFinish::AndClear);
        let ((queue, mut queued), progress) = (mpsc::channel(CHECKED_AHEAD), bar.clone());
        let reader = spawn_blocking(move || {
            let mut enqueue = |chunk| queue.blocking_send(chunk).map_err(|_| anyhow!("the load has stopped"));
            files.iter().try_for_each(|(path, format)| {
                let cutting = cut::cut(path, *format, table.as_deref(), batch_rows, &progress, &mut enqueue);
                cutting.with_context(|| format!("cannot read {}", path.display()))
            })
        });
        let failure = stream::once(async { reader.await? }).filter_map(async |end| end.err().map(Err));
        let chunks = stream::poll_fn(move |context| queued.poll_recv(context)).map(Ok).chain(failure);
        Ok(Self { chunks: chunks.boxed().peekable(), headers: Vec::new(), bar })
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
        let checks = stream::iter(self.headers).map(Ok).chain(self.chunks).map(move |chunk| {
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
            checked: checked.boxed(),
            rest: None,
            rules: first_rules,
            told: BTreeSet::new(),
            bad_rows,
            bar: self.bar,
        }
    }
}

impl Chunks {
    /// A half-written line that would be a chunk by itself is only set aside. Under a mark, it could not be completed.
    pub async fn next(&mut self) -> anyhow::Result<Option<Ahead>> {
        loop {
            let next = match self.rest.take() {
                Some(rest) => Some(self.check(rest).await?),
                None => self.checked.next().await.transpose()?,
            };
            match next {
                Some(torn) if torn.1.is_only_torn => {
                    self.settle(torn, self.rules.closed_times.clone()).await?
                }
                other => return Ok(other),
            };
        }
    }

    /// Keeps only the first so many rows in the latest chunk. The others become the next.
    pub async fn split(&mut self, Ahead(chunk, _): Ahead, rows: usize) -> anyhow::Result<Ahead> {
        let first;
        (first, self.rest) = chunk.split(rows)?;
        self.check(first).await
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
        Ok(checked)
    }
}
