//! Asks just enough members, and another whenever one fails, lacks something, stalls or lags.
//!
//! A call that has been hedged goes on, as a peer that only seemed frozen may yet be the tenth.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use flow::{Claim, Priority};
use futures::stream::{self, BoxStream, SelectAll};
use futures::{FutureExt, StreamExt};
use layout::{Family, Slice, Slot, SlotSet};
use net::{Health, Net, PeerId, Request};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, sleep_until};

use crate::{Context, Reader, Scan};

/// How long a silent member is waited for, when nobody is left to take its place.
const GRACE: Duration = Duration::from_secs(1);
/// How long a member that answers pings is waited for. Its disk may hang.
pub(crate) const LONGEST_CALL: Duration = Duration::from_secs(60);

/// What the asker knows.
#[derive(Clone, Default)]
pub(crate) struct Errand {
    /// Members that are thought to be out. They are asked last.
    pub avoid: SlotSet,
    pub purpose: Purpose,
    /// Replies are so small that all members who are not thought to be out are asked at once, and the first ones used.
    pub asks_all: bool,
    /// How many more batches its step has. See [`crate::turns::due`].
    pub behind: u8,
    /// That of its step, if that is large enough to queue with the scans.
    pub claim: Option<Claim>,
    /// It is another stand-in's batch. See [`crate::relief`].
    pub is_relief: bool,
    pub help: Arc<Mutex<Help>>,
}

/// For each helper, what its calls for this round of the query are known to have moved.
pub(crate) type Help = BTreeMap<PeerId, u64>;

impl Errand {
    /// Where the decoding of a large batch queues, if not with urgent work. Its turn waits too, and so does the traffic
    /// of the next, which is most of the cost. Otherwise a long rebuild would leave other queries' scans no time at all.
    pub fn place_among_scans(&self) -> Option<Priority> {
        // An id of its own, since the queue goes by the first claim that it sees of a query. It keeps the token's bits.
        let apart = |it: Claim| Claim { query: it.query ^ 1, cost: it.cost.saturating_mul(2), ..it };
        self.claim.map(apart).map(Priority::Scan)
    }

    pub fn note_help(&self, help: impl IntoIterator<Item = (PeerId, u64)>) {
        for (helper, bytes) in help {
            self.help.lock().entry(helper).and_modify(|known| *known = bytes.max(*known)).or_insert(bytes);
        }
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Purpose {
    #[default]
    Query,
    /// It goes behind queries, and keeps out of their caches.
    Repair,
}

impl Purpose {
    /// A query waits longest for what is rebuilt, and only a few short batches are under way at once.
    pub fn priority(self) -> Priority {
        if self == Purpose::Query { Priority::Urgent } else { Priority::Repair }
    }
}

enum Event<T> {
    Stalled,
    Ended(Option<T>),
}

impl Reader {
    /// Does work on symbols, and on this thread if it `is_small`. It may then be begun twice.
    pub(crate) async fn work<T: Send + 'static>(
        &self,
        purpose: Purpose,
        is_small: bool,
        work: impl Fn() -> T + Send + 'static,
    ) -> T {
        match purpose {
            Purpose::Query if is_small => self.host.compute_small(work).await,
            _ => self.host.compute(purpose.priority(), work).await,
        }
    }

    pub(crate) fn doubts(&self, scan: &Scan, errand: &Errand, slot: Slot) -> bool {
        let peer = scan.member(slot);
        peer != self.net.me() && (errand.avoid.contains(slot) || self.net.health(peer) != Health::Up)
    }

    /// This peer's slot, if it would rebuild that slice of the family by itself, rather than ask its holder.
    pub(crate) fn standing_in(
        &self,
        context: &Context,
        errand: &Errand,
        family: Family,
        slice: Slice,
    ) -> Option<Slot> {
        let (scan, diagonal) = (&context.scan, context.table.schema.diagonal());
        let slot = scan.slot_of(self.net.me()).filter(|&slot| diagonal.may_decode(slot, family))?;
        self.doubts(scan, errand, diagonal.holder(family, slice)).then_some(slot)
    }

    /// Sends `request` to `slots` in order, `needed` at first. `accept` takes each reply, and says how
    /// many more are needed. Returns once that is none, or when nobody is left to ask.
    pub(crate) async fn gather<R: Request + Clone>(
        &self,
        scan: &Scan,
        errand: &Errand,
        request: &R,
        mut slots: Vec<Slot>,
        mut needed: usize,
        mut accept: impl FnMut(Slot, R::Reply) -> usize,
    ) {
        slots.sort_by_cached_key(|&slot| self.doubts(scan, errand, slot));
        let undoubted = slots.iter().take_while(|&&slot| errand.asks_all && !self.doubts(scan, errand, slot));
        let mut at_first = Some(undoubted.count().max(needed));
        let (mut unasked, mut calls) = (slots.into_iter(), SelectAll::new());
        let (started, half) = (Instant::now(), needed / 2);
        let (mut awaited, mut lagging_at) = (SlotSet::EMPTY, None);
        while needed > 0 {
            for slot in unasked.by_ref().take(at_first.take().unwrap_or(needed.saturating_sub(awaited.len())))
            {
                awaited.insert(slot);
                let events = watched_call(&self.net, scan.member(slot), request.clone());
                calls.push(events.map(move |event| (slot, event)));
            }
            tokio::select! {
                biased;
                event = calls.next() => {
                    let Some((slot, event)) = event else { return };
                    awaited.remove(slot);
                    if let Event::Ended(Some(reply)) = event {
                        let before = std::mem::replace(&mut needed, accept(slot, reply));
                        // A slow disk or link answers pings. It shows only against the other members.
                        if before > half && needed <= half {
                            lagging_at = Some(Instant::now() + started.elapsed().max(self.net.timeout()));
                        }
                    }
                }
                () = sleep_until(lagging_at.unwrap_or(started)), if lagging_at.is_some() => {
                    (awaited, lagging_at) = (SlotSet::EMPTY, None);
                }
            }
        }
    }
}

/// Always ends with [`Event::Ended`], and may say before that the peer has stalled.
fn watched_call<'a, R: Request>(net: &'a Net, peer: PeerId, request: R) -> BoxStream<'a, Event<R::Reply>> {
    let call = patient_call(net, peer, request).boxed();
    let events = stream::unfold(Some((call, true)), move |state| async move {
        let (mut call, watching) = state?;
        tokio::select! {
            biased;
            reply = &mut call => Some((Event::Ended(reply), None)),
            () = net.stalled(peer), if watching => Some((Event::Stalled, Some((call, false)))),
        }
    });
    events.boxed()
}

/// A call that outlasts a short stall, but never hangs.
pub(crate) async fn patient_call<R: Request>(net: &Net, peer: PeerId, request: R) -> Option<R::Reply> {
    tokio::select! {
        biased;
        reply = net.call(peer, request) => reply.ok(),
        () = net.stays_silent(peer, GRACE) => None,
        () = sleep(LONGEST_CALL) => None,
    }
}
