//! Appends the files that earlier runs have left, and deletes them.
//!
//! The catalog says how far each run has got, so a file adds only what is missing, whichever copies of the disk have run
//! meanwhile. A table's runs go one after another, the oldest first, and one that cannot be opened holds up no other.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::file::{Contents, DIRECTORY, Header};
use super::ledger::Entry;
use super::reports::Origin;
use super::{Name, Opened, Route, Source, Spool, pace, warn_of_damage};
use crate::cipher::Cipher;
use crate::counters::{Counters, Loss, Seldom};
use crate::deliver::Producer;
use crate::record::Time;

const SHORTEST_PAUSE: Duration = Duration::from_millis(250);
const LONGEST_PAUSE: Duration = Duration::from_secs(10);

/// Why files stay for now.
#[derive(Debug, thiserror::Error)]
enum Delay {
    #[error("none of the peers that keep their key has answered")]
    NoKeeper,
    #[error("{0}")]
    OtherVersion(String),
    #[error(transparent)]
    Disk(#[from] io::Error),
}

#[derive(Clone)]
struct File {
    name: Name,
    entry: Entry,
    /// See [`Header::batch`].
    batch: u64,
    /// The records up to its last sound chunk, with those that are damaged.
    span: u64,
}

/// The files of one run that are left, in order.
struct Run {
    files: Vec<File>,
    /// Of the counts for a companion that they have.
    origins: Vec<Origin>,
    counters: Arc<Counters>,
}

impl Run {
    fn source(&self) -> &Arc<Source> {
        &self.files[0].entry.source
    }
}

/// Pauses between rounds, and says why.
struct Waits(flow::Backoff, Seldom);

impl Waits {
    fn new() -> Self {
        Self(flow::Backoff::doubling(SHORTEST_PAUSE, LONGEST_PAUSE), Seldom::default())
    }

    async fn pause(&mut self, why: Delay) {
        let pause = self.0.next_pause();
        // A peer that has just started reaches nobody yet.
        if pause > SHORTEST_PAUSE && self.1.is_due() {
            tracing::warn!(%why, "files of the listeners' spool from an earlier run cannot be read yet");
        }
        sleep(pause).await;
    }
}

impl Spool {
    pub(super) async fn inherit(self: Arc<Self>, listeners: Vec<(Arc<Source>, Arc<Counters>)>) {
        let mut waits = Waits::new();
        let names = loop {
            match self.on_disk(|disk| disk.list(DIRECTORY)).await {
                Ok(names) => break names,
                Err(error) => waits.pause(error.into()).await,
            }
        };
        let mut names = Vec::from_iter(names.iter().filter_map(|name| Name::parse(name)));
        names.sort();
        // The files need their keepers also after the last listener has been removed.
        if listeners.is_empty() && !names.is_empty() {
            let spool = self.clone();
            tokio::spawn(host::vital(async move { spool.keep_a_lock().await }));
        }
        {
            let mut ledger = self.ledger.lock();
            ledger.files.extend(names.iter().map(|&name| (name, None)));
            ledger.is_listed = true;
        }
        let mut unread =
            Vec::from_iter(names.chunk_by(|one, next| (one.series, one.run()) == (next.series, next.run())));
        let mut origins = Vec::new();
        loop {
            let (mut found, mut delay) = (Vec::new(), None);
            for names in std::mem::take(&mut unread) {
                match self.survey(names, &listeners).await {
                    Ok(run) => found.extend(run),
                    Err(why) => {
                        unread.push(names);
                        delay = Some(why);
                    }
                }
            }
            origins.extend(found.iter_mut().flat_map(|run| std::mem::take(&mut run.origins)));
            let batches = BTreeSet::from_iter(found.iter().flat_map(|run| &run.files).map(|file| file.batch));
            let parted = origins.iter().filter(|it| batches.contains(&it.batch)).map(|it| it.batch);
            self.parted.send_modify(|all| all.extend(parted));
            self.surveyed.cancel();
            found.sort_by_key(|run| run.files[0].entry.label.since);
            let goal = |run: &Run| (run.source().table.clone(), run.source().has_records());
            while let Some(first) = found.first().map(goal) {
                let alike = found.extract_if(.., |run| goal(run) == first).collect();
                tokio::spawn(host::vital(self.clone().drain(alike)));
            }
            let Some(why) = delay else { return };
            waits.pause(why).await;
        }
    }

    /// `None` if the file is gone, or its header is damaged.
    async fn read(&self, name: Name) -> Result<Option<(Header, Contents, usize)>, Delay> {
        let bytes = match self.read_file(name.path()).await {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            bytes => bytes?,
        };
        let parsed = Header::parse(&bytes).map_err(|why| Delay::OtherVersion(why.in_file(&name.path())))?;
        Ok(parsed.map(|(header, rest)| (header, Contents::of(rest), bytes.len())))
    }

    /// Counts the records as received by their listener, if that is still there.
    async fn survey(
        &self,
        names: &[Name],
        listeners: &[(Arc<Source>, Arc<Counters>)],
    ) -> Result<Option<Run>, Delay> {
        let (mut files, mut origins, mut missing) = (Vec::new(), Vec::new(), 0);
        for &name in names {
            let Some((Header { source, batch, .. }, left, bytes)) = self.read(name).await? else {
                warn_of_damage(name, self.read_file(name.path()).await.map_or(0, |bytes| bytes.len()));
                self.remove(name).await;
                continue;
            };
            if left.unsound_bytes > 0 {
                warn_of_damage(name, left.unsound_bytes);
            }
            missing += left.missing;
            origins.extend(left.origins());
            let span = left.label.records + left.missing;
            let entry = Entry { source: Arc::new(source), label: left.label, bytes: bytes as u64 };
            self.ledger.lock().files.insert(name, Some(entry.clone()));
            files.push(File { name, entry, batch, span });
        }
        let Some(File { entry: Entry { source, .. }, .. }) = files.first() else { return Ok(None) };
        let listener = listeners.iter().find(|(listener, _)| listener.is_like(source));
        let unseen = || Arc::new(Counters::new(source.protocol, source.listen, None, Arc::default()));
        let counters = listener.map_or_else(unseen, |(_, counters)| counters.clone());
        counters.inherit(files.iter().map(|file| file.entry.label.records).sum());
        counters.lose(Loss::Damaged, missing as usize);
        Ok(Some(Run { files, origins, counters }))
    }

    async fn drain(self: Arc<Self>, mut all: Vec<Run>) {
        let mut waits = Waits::new();
        loop {
            let mut delay = None;
            for run in &mut all {
                delay = self.drain_run(run).await.err().or(delay);
            }
            all.retain(|run| !run.files.is_empty());
            let Some(why) = delay else { return };
            waits.pause(why).await;
        }
    }

    async fn drain_run(self: &Arc<Self>, run: &mut Run) -> Result<(), Delay> {
        let (source, counters) = (run.source().clone(), run.counters.clone());
        let mut producer = Producer::new(self.peer.clone(), self.clone(), source.clone(), counters.clone());
        let mut of_reports: Option<Route> = None;
        if !source.has_records() {
            self.await_companion(&source.table).await;
        }
        while let Some(File { name, entry: Entry { label, .. }, batch, span }) = run.files.first().cloned() {
            let is_stored = source.has_records() && producer.stored_of(name, span).await >= span;
            let began = Instant::now();
            if is_stored {
                counters.stored.inc_by(label.records);
            } else if source.has_records() {
                let (chunks, starts) = self.open(name).await?;
                if !producer.store_inherited((name, batch), label.records, chunks, starts).await {
                    continue;
                }
            } else {
                let (chunks, _) = self.open(name).await?;
                for (first, flows, chunks) in Opened::parts(name, chunks) {
                    of_reports.take_if(|route| !route.leads_to(first));
                    self.store_reports(&source.table, &mut of_reports, (first, flows), &chunks).await;
                }
            }
            self.note_commit(batch);
            self.remove(name).await;
            run.files.remove(0);
            if !is_stored {
                sleep(pace::rest(label.weight, began.elapsed()).lasts).await;
            }
        }
        Ok(())
    }

    /// Its chunks, when its listener started if that was saved, and its [`Header::started_after`].
    async fn open(&self, name: Name) -> Result<(Vec<Opened>, [Option<Time>; 2]), Delay> {
        let Some((header, left, _)) = self.read(name).await? else { return Ok((Vec::new(), [None; 2])) };
        let key = self.unlock(&header.lock).await.ok_or(Delay::NoKeeper)?;
        let starts = [self.start_of(&key, &header.source).await, header.started_after];
        Ok((self.peer.host().blocking(move || left.open(&Cipher::new(&key))).await, starts))
    }
}
