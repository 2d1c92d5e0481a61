//! A holder's Bloom filters, kept at its stand-in, so that a search of a lost slice can skip stripes as the holder would.
//!
//! A holder sends a filter once it has spared the holder itself a read, so only for columns that are searched again and
//! again. It tells which values a slice of a stripe may have, and not in which rows. It goes only to a slot that may decode
//! the family (invariant 1), stays in memory, and is never needed (invariant 7).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use catalog::View;
use layout::{ColumnId, Digest, GroupId, Slice, Slot, Snapshot, StripeName};
use net::{PeerId, Request};
use pack::Presence;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::sleep;

use crate::cache::Key;
use crate::gather::patient_call;
use crate::scan::digest_of;
use crate::{ReadError, Reader, Result, Scan, stand_in_of};

/// A peer stands in for about as many lines as it holds, so this is what the store has for its own filters.
const BUDGET: usize = 16 << 20;
const ENTRY_OVERHEAD: usize = 128;
/// Fewer lines are rebuilt for little more than their filter would take.
const FEWEST_LINES: usize = 1 << 12;
/// A holder remembers what it has offered, up to so many filters.
const MOST_OFFERED: usize = 1 << 14;
const MOST_UNSENT: usize = 1 << 10;
/// The search that offers them should be over before they are sent.
const DELAY: Duration = Duration::from_millis(250);
/// One message has the filters of up to so many stripes, about 200 kB, and the next waits for [`PAUSE`].
const STRIPES_AT_ONCE: usize = 8;
const PAUSE: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(crate) struct Summaries {
    kept: Mutex<Kept>,
    outbox: Mutex<Outbox>,
    has_unsent: Notify,
}

#[derive(Default)]
struct Kept {
    filters: BTreeMap<Key, Arc<Presence>>,
    bytes: usize,
    /// As of when they came. After a later `recover`, a stripe's id may be another's.
    recovered_at: Option<Snapshot>,
}

#[derive(Default)]
struct Outbox {
    offered: BTreeSet<(StripeName, ColumnId)>,
    unsent: Vec<Offer>,
}

struct Offer {
    name: StripeName,
    slice: Slice,
    column: ColumnId,
    filter: Arc<Presence>,
}

/// Of the low lane of the sender's own slice.
#[derive(Serialize, Deserialize)]
pub(crate) struct Summary {
    scan: Scan,
    column: ColumnId,
    /// One for each stripe.
    filters: Vec<Arc<Presence>>,
    /// Of all the above. A wrong filter would hide rows.
    digest: Digest,
}

impl Request for Summary {
    type Reply = Result<()>;
    const NAME: &'static str = "rebuild.summary";
}

impl Summaries {
    /// Whether the slice is known to have none of these low symbols.
    pub fn rule_out(&self, view: &View, key: &Key, sought: &[i64]) -> bool {
        let kept = self.kept.lock();
        let filter = kept.filters.get(key).filter(|_| kept.recovered_at == view.recovered_at());
        filter.is_some_and(|filter| sought.iter().all(|&symbol| filter.lacks(symbol)))
    }

    /// Has the filter of this peer's own slice sent soon, unless it has been.
    pub fn offer(&self, fragment: &store::Fragment, slice: Slice, column: ColumnId, filter: Arc<Presence>) {
        let (name, outbox) = (*fragment.name(), &mut *self.outbox.lock());
        if outbox.unsent.len() >= MOST_UNSENT {
            return;
        }
        if outbox.offered.len() >= MOST_OFFERED {
            outbox.offered.clear();
        }
        if fragment.lines() >= FEWEST_LINES && outbox.offered.insert((name, column)) {
            outbox.unsent.push(Offer { name, slice, column, filter });
            self.has_unsent.notify_one();
        }
    }

    /// Peers fall idle together, so a holder will offer again what its stand-ins forget now.
    pub fn forget(&self) {
        (*self.kept.lock(), *self.outbox.lock()) = Default::default();
    }
}

fn cost(filter: &Presence) -> usize {
    filter.byte_len() + ENTRY_OVERHEAD
}

impl Kept {
    /// The oldest stripes go first.
    fn shrink_to(&mut self, bytes: usize) {
        while self.bytes > bytes
            && let Some((_, filter)) = self.filters.pop_first()
        {
            self.bytes -= cost(&filter);
        }
    }
}

impl host::Cache for Summaries {
    fn bytes(&self) -> usize {
        self.kept.lock().bytes
    }

    fn shrink_to(&self, bytes: usize) {
        self.kept.lock().shrink_to(bytes);
    }
}

impl Reader {
    /// Runs for as long as the peer does. What does not arrive is not sent again.
    pub(crate) async fn send_summaries(self) {
        loop {
            self.summaries.has_unsent.notified().await;
            sleep(DELAY).await;
            let unsent = std::mem::take(&mut self.summaries.outbox.lock().unsent);
            let messages = self.address(&self.catalog.view(), unsent);
            for (stand_in, summary) in messages {
                if !self.net.health(stand_in).is_silent() {
                    patient_call(&self.net, stand_in, summary).await;
                    sleep(PAUSE).await;
                }
            }
        }
    }

    /// It leaves out the stripes that have moved away.
    fn address(&self, view: &View, offers: Vec<Offer>) -> Vec<(PeerId, Summary)> {
        let mut sorted: BTreeMap<(_, GroupId, ColumnId, Slot), Vec<Offer>> = BTreeMap::new();
        for offer in offers {
            let place = || {
                let stripe = view.stripe(offer.name.id)?;
                let (schema, group) = (&view.stored_table(stripe.table)?.schema, view.group(stripe.group)?);
                let (diagonal, family) =
                    (schema.diagonal(), schema.columns().get(usize::from(offer.column.0))?.family);
                let stand_in = diagonal.parity_slots(family)[stand_in_of(stripe.id)];
                let is_holder = group.slot_of(self.net.me()) == Some(diagonal.holder(family, offer.slice));
                let may_send = is_holder && diagonal.may_decode(stand_in, family);
                may_send.then_some((stripe.table, group.id, offer.column, stand_in))
            };
            if let Some(place) = place() {
                sorted.entry(place).or_default().push(offer);
            }
        }
        let message = |(&(table, group, column, stand_in), offers): (&(_, _, _, _), &[Offer])| {
            let (stripes, filters) = offers.iter().map(|offer| (offer.name, offer.filter.clone())).unzip();
            let (members, snapshot) = (view.group(group)?.members, view.snapshot());
            let scan = Scan { table, group, members, stripes, snapshot, altered: snapshot };
            let digest = digest_of(&(&scan, column, &filters));
            Some((scan.member(stand_in), Summary { scan, column, filters, digest }))
        };
        let parts =
            sorted.iter().flat_map(|(place, all)| all.chunks(STRIPES_AT_ONCE).map(move |some| (place, some)));
        parts.filter_map(message).collect()
    }

    pub(crate) async fn serve_summary(self, from: PeerId, summary: Summary) -> Result<()> {
        let Summary { scan, column, filters, digest } = summary;
        let context = self.context(&scan, Some(from)).await?;
        let families = context.families_of(&[column])?;
        context.check_decoder(self.net.me(), families)?;
        let position = |(family, slot)| context.table.schema.diagonal().position(family, slot);
        let position = families.iter().next().zip(scan.slot_of(from)).map(position);
        let is_sound = digest == digest_of(&(&scan, column, &filters));
        let position = position.filter(|_| is_sound).ok_or(ReadError::Inconsistent)?;
        let kept = &mut *self.summaries.kept.lock();
        if kept.recovered_at != context.view.recovered_at() {
            *kept = Kept { recovered_at: context.view.recovered_at(), ..Kept::default() };
        }
        for (name, filter) in scan.stripes.into_iter().zip(filters) {
            kept.bytes += cost(&filter);
            kept.bytes -= kept.filters.insert((name, position, column), filter).map_or(0, |old| cost(&old));
        }
        kept.shrink_to(BUDGET);
        Ok(())
    }
}
