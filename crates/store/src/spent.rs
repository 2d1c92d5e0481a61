//! Which of the log's pieces have been sealed or deleted already.
//!
//! A dead piece stays in its segment for a while, and a restart stages it again. As a rule the catalog then dooms it. After
//! a `recover` the catalog cannot tell it from a piece whose commit was given up, and its rows would be restored twice.
//! So each stripe's pieces are listed before they die. Without the list no row is lost, and so nothing fails for want of it.

use std::collections::BTreeSet;

use format::Kind;
use layout::{AppendId, Digest, Entry, Snapshot, StripeId, StripeName};
use serde::{Deserialize, Serialize};

use crate::index::Held;
use crate::notes::Notes;
use crate::segment::Segment;
use crate::{BatchId, Shared, Store};

pub(crate) const SPENT: Notes<Spent> = Notes { dir: "spent", kind: Kind::first("spent", 1) };
/// So many disowned pieces share a list, which then fills a block. A segment may have tens of thousands.
const MOST_DISOWNED: usize = 256;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Spent {
    pub stripe: StripeId,
    /// The stripe's first appends, in order.
    pub appends: Vec<(Entry, Option<BatchId>)>,
    /// The numbers of the segments that had their pieces.
    pub segments: BTreeSet<u64>,
}

impl Spent {
    pub fn name(&self) -> StripeName {
        let empty = StripeName { id: self.stripe, appends: 0, digest: Digest::EMPTY };
        self.appends.iter().fold(empty, |name, it| name.then(it.0))
    }
}

impl Shared {
    /// Lists its pieces again, under no stripe. Call it under the lock for publishing.
    pub(crate) fn disown_if_deleted(&self, stripe: StripeId) {
        let (name, disk) = (self.index.lock().deleted.remove(&stripe), &**self.host.disk());
        let Some(name) = name else { return };
        if let Some(list) = SPENT.read(disk, &stripe.to_string()).ok().filter(|it| name.is_all_of(&it.name()))
            && let Err(error) = SPENT.write(
                disk,
                &format!("deleted-{}", list.name().digest),
                &Spent { stripe: StripeId(0), ..list },
            )
        {
            tracing::debug!(%stripe, %error, "cannot list the pieces of a deleted stripe");
        }
    }

    /// Call it under the lock for publishing, before the stripe's first `appends` pieces leave the index.
    pub(crate) fn note_spent(&self, stripe: StripeId, appends: usize) {
        let entries =
            self.index.lock().stripes.get(&stripe).and_then(Held::pieces).map(|open| open.entries());
        let mut spent = Spent { stripe, appends: Vec::new(), segments: BTreeSet::new() };
        for (entry, record) in entries.into_iter().flatten().take(appends) {
            spent.appends.push((entry, record.batch));
            spent.segments.extend(record.places().iter().map(|place| place.segment.number));
        }
        if !spent.appends.is_empty()
            && let Err(error) = SPENT.write(&**self.host.disk(), &stripe.to_string(), &spent)
        {
            tracing::debug!(%stripe, %error, "cannot list the pieces of a stripe");
        }
    }
}

impl Store {
    /// For a stripe that the catalog was seen to delete. [`Store::remove`] then disowns its pieces, since its own list
    /// looks just like that of a stripe which the voters forgot.
    pub fn note_deleted(&self, name: StripeName) {
        let mut index = self.0.index.lock();
        if index.stripes.contains_key(&name.id) {
            index.deleted.insert(name.id, name);
        }
    }

    /// The staged pieces that are neither sealed nor disowned.
    pub async fn unspent_pieces(&self) -> BTreeSet<AppendId> {
        let (mut staged, disk) = (self.staged_where(|_, _| true), self.0.host.disk().clone());
        if !staged.is_empty() {
            let lists = self.0.host.blocking(move || SPENT.all(&*disk)).await;
            // A list is written just before its file gets its name.
            let lists = lists.iter().filter(|it| it.stripe == StripeId(0) || self.is_sealed(it.stripe));
            lists.flat_map(|it| &it.appends).for_each(|(entry, _)| _ = staged.remove(&entry.append));
        }
        staged.into_keys().collect()
    }

    /// Lists a piece that its writer will never commit, under no stripe and no snapshot. Says whether it has.
    /// One that `was_synced` and is not loose has been dropped, and may still be in any segment.
    pub async fn note_disowned(&self, append: AppendId, was_synced: bool) -> bool {
        let (shared, record) = (self.0.clone(), self.0.index.lock().loose(append).cloned());
        let write = move || {
            let (_alone, disk) = (shared.publishing.lock(), &**shared.host.disk());
            let segments = match record {
                Some(record) => Some(record.places().iter().map(|place| place.segment).collect()),
                None => Segment::list(disk).ok().filter(|_| was_synced),
            };
            let Some(segments) = segments else { return false };
            let segments = segments.iter().map(|it| it.number).collect();
            let last = shared.disowned.lock().take();
            let last = last.filter(|list| list.segments == segments && list.appends.len() < MOST_DISOWNED);
            let mut list = last.unwrap_or(Spent { stripe: StripeId(0), appends: Vec::new(), segments });
            list.appends.push((Entry { append, snapshot: Snapshot(0) }, None));
            let name = format!("disowned-{}", list.appends[0].0.append.0);
            let is_written = SPENT.write(&**shared.host.disk(), &name, &list).is_ok();
            *shared.disowned.lock() = is_written.then_some(list);
            is_written
        };
        self.0.host.blocking(write).await
    }

    /// The lists whose pieces have left the log. Small stripes leave thousands, so if all were needed, they are read again only
    /// once they or the segments have changed.
    pub async fn obsolete_spent(&self) -> Vec<String> {
        let shared = self.0.clone();
        let find = move || {
            let disk = &**shared.host.disk();
            let Ok(segments) = Segment::list(disk) else { return Vec::new() };
            let now = disk.version(SPENT.dir).map(|version| (version, segments.clone()));
            if now.is_some() && now == shared.index.lock().all_spent_needed {
                return Vec::new();
            }
            let obsolete =
                SPENT.obsolete(disk, |spent| segments.iter().any(|it| spent.segments.contains(&it.number)));
            shared.index.lock().all_spent_needed = now.filter(|_| obsolete.is_empty());
            obsolete
        };
        self.0.host.blocking(find).await
    }
}
