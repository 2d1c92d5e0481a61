//! Does a lane's chores on the disk, one at a time. While the disk is full or fails, records stay in the listener's queue.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use host::File;
use tokio::time::{Instant, timeout, timeout_at};

use super::backlog::{Backlog, Batch, Chore};
use super::file::{self, DIRECTORY, Header};
use super::lane::release;
use super::ledger::Entry;
use super::{Lane, Name, Parcel};
use crate::cipher::Cipher;
use crate::counters::Seldom;

/// Twice the store's reserve, so the spool never makes a peer refuse appends.
const LEAST_FREE_BYTES: u64 = 128 << 20;
const PAUSE_AFTER_ERROR: Duration = Duration::from_millis(500);

/// The file that was written last, with the number of its batch.
type Open = Option<(u64, Arc<dyn File>)>;

#[derive(Debug, thiserror::Error)]
enum Failure {
    #[error("it has reached its `spool_mib`")]
    Full,
    #[error("under 128 MiB of the disk are free")]
    DiskFull,
    #[error("its directory cannot be listed")]
    Unlisted,
    #[error(transparent)]
    Disk(#[from] io::Error),
}

impl Lane {
    /// It never ends.
    pub async fn write(self: Arc<Self>) {
        if self.limit == 0 {
            return;
        }
        self.spool.lock().await;
        let (mut changes, mut open, warnings) = (self.backlog.subscribe(), None, Seldom::default());
        loop {
            let (due, is_tidy) = {
                let backlog = changes.borrow_and_update();
                (backlog.due(), backlog.is_tidy())
            };
            match due {
                None if is_tidy => _ = changes.changed().await,
                Some(due) if is_tidy && due > Instant::now() => _ = timeout_at(due, changes.changed()).await,
                _ => {
                    let Err(why) = self.do_a_chore(&mut open).await else { continue };
                    if warnings.is_due() {
                        tracing::warn!(listen = %self.source.listen, %why, "a listener's spool takes no more");
                    }
                    // Counts have no queue to wait in.
                    if !self.source.has_records() {
                        release(self.change(Backlog::give_up_unwritten), false);
                    }
                    // A commit frees room.
                    _ = timeout(PAUSE_AFTER_ERROR, self.until(|it| is_tidy && !it.is_tidy())).await;
                }
            }
        }
    }

    async fn do_a_chore(&self, open: &mut Open) -> Result<(), Failure> {
        let series = self.spool.peer.host().random();
        match self.change(|backlog| backlog.chore(Instant::now(), series)) {
            Some(Chore::Write(name, mut batch)) => {
                let length = self.append(name, &mut batch, open).await?;
                release(self.change(|backlog| backlog.written(&batch, length)), true);
            }
            Some(Chore::Remove(name)) => {
                // An open file would keep its room on the disk.
                open.take_if(|&mut (number, _)| !self.backlog.borrow().has(number));
                self.spool.remove(name).await;
                self.change(Backlog::tidied);
            }
            None => {}
        }
        Ok(())
    }

    /// Writes as many chunks as there is room for, and takes the others out of `batch`. Returns the file's new length.
    async fn append(
        &self,
        name: Name,
        batch: &mut Batch<Arc<Parcel>>,
        open: &mut Open,
    ) -> Result<u64, Failure> {
        let (spool, at) = (&self.spool, batch.length);
        let (used, mut label) = {
            let ledger = spool.ledger.lock();
            let label = ledger.files.get(&name).into_iter().flatten().next().map(|it| it.label.clone());
            (ledger.is_listed.then(|| ledger.bytes_of(&self.source)), label.unwrap_or_default())
        };
        let room = self.limit.saturating_sub(used.ok_or(Failure::Unlisted)?);
        if room == 0 {
            return Err(Failure::Full);
        }
        let lock = spool.lock().await;
        let started_after = *spool.started_after.lock();
        let header = Header { source: (*self.source).clone(), lock, batch: self.id_of(batch), started_after };
        let (host, cipher) = (spool.peer.host().clone(), Cipher::new(&spool.key));
        let parcels = Vec::from_iter(batch.unwritten.iter().map(|chunk| chunk.parcel.clone()));
        let file = open.clone().filter(|&(number, _)| at > 0 && number == batch.number());
        let write = spool.peer.host().blocking(move || {
            let (disk, mut bytes) = (host.disk(), if at == 0 { header.encode() } else { Vec::new() });
            let mut count = 0;
            for Parcel { label: own, content, .. } in parcels.iter().map(Arc::as_ref) {
                let chunk = file::push(Vec::new(), label.records, own, content, &cipher, host.random_key());
                if (bytes.len() + chunk.len()) as u64 > room {
                    break;
                }
                bytes.extend(chunk);
                label.add(own);
                count += 1;
            }
            if count == 0 {
                return Err(Failure::Full);
            }
            if disk.free_bytes()? < LEAST_FREE_BYTES {
                return Err(Failure::DiskFull);
            }
            assert!(at == 0 || file.is_some(), "a batch is written to its end before the next");
            let file = file.map_or_else(|| disk.create(&name.path()), |(_, file)| Ok(file))?;
            file.write_at(&bytes, at)?;
            file.sync()?;
            if at == 0 {
                disk.sync_dir(DIRECTORY)?;
            }
            Ok((file, label, at + bytes.len() as u64, count))
        });
        let (file, label, bytes, count) = write.await?;
        batch.unwritten.truncate(count);
        *open = Some((batch.number(), file));
        spool.ledger.lock().files.insert(name, Some(Entry { source: self.source.clone(), label, bytes }));
        Ok(bytes)
    }
}
