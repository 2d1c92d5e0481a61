//! Telling the catalog of the alarm for lost commits, and keeping it across restarts until an administrator has confirmed it.

use std::collections::BTreeSet;
use std::io;
use std::time::Duration;

use catalog::{Catalog, Command, View};
use format::{Kind, files};
use host::Host;
use layout::Snapshot;
use net::PeerId;
use parking_lot::Mutex;
use recovery::{Evidence, Standing};
use serde::{Deserialize, Serialize};
use store::Store;
use tokio::time::sleep;

use super::Doubt;
use crate::Peer;

/// Not in `catalog/`, which is what has gone back.
const FILE: Kind<Saved> = Kind::first("recovery/alarm", 23);
const PAUSE: Duration = Duration::from_secs(1);

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Saved {
    /// See [`Doubt::voters`].
    awaited: BTreeSet<PeerId>,
    lost: Option<Snapshot>,
    /// When the catalog was told of that.
    reported: Option<Snapshot>,
}

pub(crate) struct Alarm(Mutex<Saved>);

impl Alarm {
    /// Reads the disk. What it returns takes a catalog that has just started.
    pub async fn load(
        host: &Host,
        store: &Store,
    ) -> io::Result<impl FnOnce(&Catalog) -> (Alarm, Doubt) + use<>> {
        let disk = host.disk().clone();
        let read = move || files::parse(&files::read_bytes(&*disk, FILE.name).unwrap_or_default(), FILE);
        let saved = host.blocking(read).await?.records.pop().unwrap_or_default();
        let disk = host.disk().clone();
        let remembered = host.blocking(move || super::memory::load(&*disk)).await?;
        let disk = host.disk().clone();
        let reported = host.blocking(move || super::evidence::load(&*disk)).await?;
        let doubt = Doubt::load(store, remembered, saved.awaited.is_empty(), reported).await;
        Ok(move |catalog: &Catalog| {
            saved.lost.into_iter().for_each(|lost| catalog.alarm().raise(lost, Evidence::EarlierAlarm));
            let voters = saved.awaited.iter().copied().chain(catalog.voters()).collect();
            (Alarm(saved.into()), doubt(voters))
        })
    }
}

impl Peer {
    /// Whether this peer has compared all that it knows with the catalog, and told it of any loss.
    pub(super) fn has_reported_losses(&self) -> bool {
        let (alarm, doubt) = (self.0.catalog.alarm(), &self.0.doubt);
        let blackout = self.0.catalog.view().sight().blackout;
        let has_checked = !alarm.is_checking()
            && doubt.unchecked.lock().is_none()
            && *doubt.examined.lock() >= Some(blackout);
        let saved = self.0.alarm.0.lock();
        has_checked && alarm.lost() <= saved.reported.and(saved.lost)
    }

    /// Whether this peer knows of a lost commit that the catalog had not been told of at this view.
    pub(super) fn knows_more_than(&self, view: &View) -> bool {
        let saved = self.0.alarm.0.lock();
        self.0.catalog.alarm().lost() > saved.reported.filter(|&at| at <= view.snapshot()).and(saved.lost)
    }

    pub(super) async fn keep_alarm(self) {
        let (catalog, doubt) = (&self.0.catalog, &self.0.doubt);
        let (mut on_disk, mut alarms) = (self.0.alarm.0.lock().clone(), catalog.alarm().watch());
        let mut views = catalog.watch();
        catalog.placed().await;
        loop {
            let (view, lost) = (catalog.view(), *alarms.borrow_and_update());
            let mut now = self.0.alarm.0.lock().clone();
            let is_member = self.standing(&view) == Standing::Member;
            now.awaited = if is_member { BTreeSet::new() } else { doubt.voters.lock().clone() };
            if lost > now.lost {
                (now.lost, now.reported) = (lost, None);
            } else if now.reported.is_some_and(|at| at <= view.snapshot())
                && !view.phase().awaits_confirmation()
            {
                catalog.alarm().clear(now.lost.take());
                now.reported = None;
            }
            drop(view);
            if now != on_disk {
                let (disk, now) = (self.0.host.disk().clone(), now.clone());
                match self.0.host.blocking(move || files::replace(&*disk, FILE, [&now]).map(|_| now)).await {
                    Ok(written) => on_disk = written,
                    Err(error) => tracing::debug!(%error, "cannot note whether commits may be lost"),
                }
            }
            if now.lost.is_some() && now.reported.is_none() {
                now.reported = catalog.propose(Command::NoteForgotten).await.ok().map(|(at, _)| at);
            }
            let is_quiet = now == on_disk && now == Saved::default();
            *self.0.alarm.0.lock() = now;
            tokio::select! {
                biased;
                _ = alarms.changed() => {}
                _ = views.wait_for(|view| !doubt.is_vouched(view)), if is_quiet && is_member => {}
                () = sleep(PAUSE), if !is_quiet || !is_member => {}
            }
        }
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn stored_shapes_are_those_of_their_versions() {
        format::shape::check(super::FILE);
    }
}
