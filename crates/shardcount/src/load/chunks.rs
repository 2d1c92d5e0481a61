//! The files' chunks in order. They are read and checked ahead, on other threads.

use std::path::PathBuf;
use std::pin::Pin;

use anyhow::{Context, anyhow};
use futures::StreamExt;
use futures::stream::{self, BoxStream, Peekable};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;

use super::bad_rows::BadRowsFiles;
use super::check::{Checked, Rules, check};
use super::cut::{self, Chunk, Format};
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
    checked: BoxStream<'static, anyhow::Result<Checked>>,
    pub bad_rows: Option<BadRowsFiles>,
    pub bar: ProgressBar,
}

impl Unchecked {
    pub fn read(files: Vec<(PathBuf, Format)>, batch_rows: usize) -> anyhow::Result<Self> {
        let size = files.iter().filter_map(|(path, _)| path.metadata().ok()).map(|file| file.len()).sum();
        let style = "{bar:32.cyan/dim} {bytes} of {total_bytes}, {bytes_per_sec}, {eta} left";
        let style = ProgressStyle::with_template(style)?.progress_chars("━╸━");
        let bar = ProgressBar::new(size).with_style(style).with_finish(ProgressFinish::AndClear);
        let ((queue, mut queued), progress) = (mpsc::channel(CHECKED_AHEAD), bar.clone());
        let reader = spawn_blocking(move || {
            let mut enqueue = |chunk| queue.blocking_send(chunk).map_err(|_| anyhow!("the load has stopped"));
            files.iter().try_for_each(|(path, format)| {
                let cutting = cut::cut(path, *format, batch_rows, &progress, &mut enqueue);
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
        let set_aside = bad_rows.is_some();
        let checks = stream::iter(self.headers).map(Ok).chain(self.chunks).map(move |chunk| {
            let rules = rules.clone();
            let checking = spawn_blocking(move || {
                let has_rows = !chunk.as_ref().is_ok_and(Chunk::is_only_header);
                check(chunk?, &rules, set_aside).map(|checked| has_rows.then_some(checked))
            });
            async { checking.await? }
        });
        let checked = checks.buffered(CHECKED_AHEAD).filter_map(async |checked| checked.transpose());
        Chunks { checked: checked.boxed(), bad_rows, bar: self.bar }
    }
}

impl Chunks {
    pub async fn next(&mut self) -> anyhow::Result<Option<Checked>> {
        let Some(mut checked) = self.checked.next().await.transpose()? else { return Ok(None) };
        if let (Some(rows), Some(file)) = (checked.bad_rows.take(), &mut self.bad_rows) {
            file.write(rows, |flaw| self.bar.suspend(|| eprintln!("Set aside: {}", printable(flaw))))?;
        }
        Ok(Some(checked))
    }
}
