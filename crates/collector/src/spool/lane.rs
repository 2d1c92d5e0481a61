//! One run's way from a listener to its table, or to that table's companion. It does what its [`Backlog`] says.

use std::io::ErrorKind;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::backlog::{Backlog, Batch, Chunk};
use super::file::{Contents, Header};
use super::{Label, Name, Opened, Route, Source, Spool, pace, warn_of_damage};
use crate::cipher::Cipher;
use crate::counters::Seldom;

const PAUSE_AFTER_ERROR: Duration = Duration::from_secs(1);

pub struct Parcel {
    pub label: Label,
    pub content: Vec<u8>,
    /// Called once, when it leaves the memory: with `true` if it is on the disk or committed.
    pub released: Box<dyn Fn(bool) + Send + Sync>,
}

pub type Parcels = Backlog<Arc<Parcel>>;

pub struct Lane {
    pub(super) spool: Arc<Spool>,
    pub source: Arc<Source>,
    /// Of its files and the inherited ones of its listener, in bytes.
    pub(super) limit: u64,
    /// The [`Header::batch`] of its first batch.
    first_id: u64,
    pub(super) backlog: watch::Sender<Parcels>,
    /// Cancelled when the peer is told to stop, which ends all rests.
    pub is_last_chance: CancellationToken,
}

/// A batch on its way.
pub struct Sent {
    pub name: Name,
    /// See [`Header::batch`].
    pub id: u64,
    pub records: u64,
    /// Those of its chunks that could be read.
    pub chunks: Vec<Opened>,
    /// If it had waited on the disk.
    weight: Option<usize>,
    /// When it was taken, and [`Backlog::arrived`] then.
    began: (Instant, u64),
}

pub(super) fn release(chunks: Vec<Chunk<Arc<Parcel>>>, is_safe: bool) {
    chunks.iter().for_each(|chunk| (chunk.parcel.released)(is_safe));
}

impl Spool {
    /// The caller runs [`Lane::write`].
    pub fn lane(self: &Arc<Self>, source: Source, limit: u64, patience: Duration) -> Arc<Lane> {
        let (backlog, is_last_chance) =
            (watch::Sender::new(Backlog::new(patience)), CancellationToken::new());
        let lane = Arc::new(Lane {
            spool: self.clone(),
            source: Arc::new(source),
            limit,
            first_id: self.peer.host().random(),
            backlog,
            is_last_chance,
        });
        self.lanes.lock().push(lane.clone());
        lane
    }
}

impl Lane {
    pub(super) fn change<T>(&self, change: impl FnOnce(&mut Parcels) -> T) -> T {
        let mut outcome = None;
        self.backlog.send_modify(|backlog| outcome = Some(change(backlog)));
        outcome.expect("the change was made")
    }

    pub(super) fn id_of(&self, batch: &Batch<Arc<Parcel>>) -> u64 {
        self.first_id.wrapping_add(batch.number())
    }

    pub(super) async fn until(&self, holds: impl FnMut(&Parcels) -> bool) {
        _ = self.backlog.subscribe().wait_for(holds).await;
    }

    pub fn push(&self, chunk: Chunk<Arc<Parcel>>) {
        self.change(|backlog| backlog.push(chunk));
    }

    /// Waits for the `claimed` route only until the backlog has had to draw a series. Without one it draws at once.
    pub async fn name_by(&self, claimed: impl Future<Output = Option<Route>>) -> Route {
        let claimed = tokio::select! {
            () = self.until(Backlog::is_named) => None,
            claimed = claimed => claimed,
        };
        let route = claimed.unwrap_or_else(|| Route::drawn(self.spool.peer.host().random()));
        let first = self.change(|backlog| backlog.offer(route.next()));
        if first == route.next() { route } else { Route::drawn(first.series) }
    }

    pub fn is_empty(&self) -> bool {
        self.backlog.borrow().is_empty()
    }

    /// From now on it writes without delay.
    pub fn hurry(&self) {
        self.change(|backlog| backlog.patience = Duration::ZERO);
    }

    /// Until all that is late now has been committed.
    pub async fn caught_up(&self) {
        let late = self.backlog.borrow().last_late(Instant::now());
        self.until(|backlog| late.is_none_or(|number| !backlog.has(number))).await;
    }

    /// Until all is committed or on the disk.
    pub async fn safe(&self) {
        self.until(|backlog| backlog.unwritten().next().is_none()).await;
    }

    /// Until all is committed, and its files are gone.
    pub async fn emptied(&self) {
        self.until(|backlog| backlog.is_empty() && backlog.is_tidy()).await;
    }

    /// The records that should be on the disk by now, and are not.
    pub(super) fn overdue(&self) -> Label {
        let (backlog, mut label) = (self.backlog.borrow(), Label::default());
        let overdue = backlog.unwritten().filter(|chunk| chunk.since.elapsed() > 2 * backlog.patience);
        overdue.for_each(|chunk| label.add(&chunk.parcel.label));
        label
    }

    /// Waits for the next batch. It is the same one again, unless that has been [`Self::committed`].
    pub async fn next(&self) -> Sent {
        let (name, batch, arrived) = loop {
            self.until(Backlog::may_send).await;
            if let (Some((name, batch)), arrived) = self.change(|backlog| (backlog.send(), backlog.arrived)) {
                break (name, batch, arrived);
            }
        };
        let (began, is_written) = ((Instant::now(), arrived), batch.length > 0);
        let mut chunks = if is_written { self.read(name, &batch).await } else { Vec::new() };
        let mut before = batch.records - batch.unwritten.iter().map(|chunk| chunk.records).sum::<u64>();
        for &Chunk { records, ref parcel, .. } in &batch.unwritten {
            chunks.push(Opened { before, records, content: parcel.content.clone() });
            before += records;
        }
        Sent {
            name,
            id: self.id_of(&batch),
            records: batch.records,
            chunks,
            weight: is_written.then_some(batch.weight),
            began,
        }
    }

    /// An error says nothing of what the file holds, so only a file that is gone is given up.
    async fn read(&self, name: Name, batch: &Batch<Arc<Parcel>>) -> Vec<Opened> {
        let warnings = Seldom::default();
        loop {
            let (length, cipher) = (batch.length as usize, Cipher::new(&self.spool.key));
            let read = self.spool.on_disk(move |disk| {
                let file = disk.open(&name.path())?;
                let bytes = file.read(length.min(file.len()? as usize), 0)?;
                let header = Header::parse(&bytes).ok().flatten();
                let left = Contents::of(header.map_or(&bytes, |(_, rest)| rest));
                Ok((left.open(&cipher), left.unsound_bytes + length - bytes.len()))
            });
            match read.await {
                Ok((chunks, unsound)) => {
                    (unsound > 0).then(|| warn_of_damage(name, unsound));
                    return chunks;
                }
                Err(error) if error.kind() == ErrorKind::NotFound => break,
                Err(error) if warnings.is_due() => tracing::warn!(
                    file = name.path(),
                    %error,
                    "a listener cannot read its spool, and later records wait; deleting this file gives up its records"
                ),
                Err(_) => {}
            }
            sleep(PAUSE_AFTER_ERROR).await;
        }
        warn_of_damage(name, batch.length as usize);
        Vec::new()
    }

    /// The future is the rest that the [`pace`] asks for.
    pub fn committed(&self, Sent { weight, began: (began, arrived), .. }: Sent) -> impl Future<Output = ()> {
        release(self.change(Backlog::committed), true);
        let rest = weight.map(|weight| pace::rest(weight, began.elapsed()));
        async move {
            if let Some(rest) = rest {
                let enough = self.until(|it| it.arrived >= arrived + rest.until_arrived);
                _ = timeout(rest.lasts, self.is_last_chance.run_until_cancelled(enough)).await;
            }
        }
    }
}
