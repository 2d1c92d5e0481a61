//! Has a family's other parity slots rebuild the batches that wait at a busy stand-in.
//!
//! A stripe's stand-in is fixed, so that what it has kept is found again. But one peer may stand in for several groups at
//! once, or be slow, and a query waits for the last. A *helper* with a turn to spare takes in the ten replies in its place,
//! and sends on a tenth of that. It keeps nothing, since no later query would look there.
//!
//! Both may decode the family, and both ends check that (invariant 1). Whatever goes wrong, the stand-in does the batch itself.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use layout::{Slice, Slot, SlotSet, Symbols};
use net::{PeerId, Request};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

use crate::decode::Order;
use crate::describe::Shape;
use crate::encoded::Encoded;
use crate::gather::Errand;
use crate::lanes::Want;
use crate::scan::{Stamp, Stamped, digest_of};
use crate::{ReadError, Reader, Result, Scan};

/// A peer that had no turn to spare is asked again after this long.
const WHILE_BUSY: Duration = Duration::from_millis(50);
/// The longest that a helper is waited for, and for how long one that has failed is left alone.
const PATIENCE: Duration = Duration::from_millis(500);

/// Asks whether a peer could begin a batch at once.
#[derive(Serialize, Deserialize)]
pub(crate) struct Spare;

impl Request for Spare {
    type Reply = bool;
    const NAME: &'static str = "rebuild.spare";
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Relieve {
    scan: Scan,
    slice: Slice,
    /// One for each stripe, all of one family.
    wants: Encoded<Vec<Want>>,
    avoid: SlotSet,
    claim: Option<flow::Claim>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Relieved {
    /// By stripe, then by column.
    stripes: Vec<Stamped<Vec<Symbols>>>,
    /// What the helper's calls for this round of the query have moved so far.
    called: u64,
}

impl Request for Relieve {
    type Reply = Result<Relieved>;
    const NAME: &'static str = "rebuild.relieve";
}

/// The peers that are not to be asked for help now, and until when. Each helps with one batch at a time.
#[derive(Default)]
pub(crate) struct Helpers {
    taken: Mutex<BTreeMap<PeerId, Instant>>,
    released: Notify,
}

/// The sole right to ask a peer, which is left to `rest` afterwards.
pub(crate) struct Helper<'a> {
    helpers: &'a Helpers,
    peer: PeerId,
    slot: Slot,
    rest: Duration,
}

impl Helpers {
    async fn engage(&self, peer: PeerId, slot: Slot) -> Helper<'_> {
        loop {
            let released = self.released.notified();
            let until = {
                let (mut taken, now) = (self.taken.lock(), Instant::now());
                taken.retain(|_, until| *until > now);
                let Some(&until) = taken.get(&peer) else {
                    taken.insert(peer, now + PATIENCE);
                    return Helper { helpers: self, peer, slot, rest: Duration::ZERO };
                };
                until
            };
            _ = timeout_at(until, released).await;
        }
    }
}

impl Drop for Helper<'_> {
    fn drop(&mut self) {
        self.helpers.taken.lock().insert(self.peer, Instant::now() + self.rest);
        self.helpers.released.notify_waiters();
    }
}

impl Reader {
    /// Resolves once another slot that may decode the order's family has a turn to spare, which may be never.
    pub(crate) async fn helper_for(&self, order: &Order, errand: &Errand) -> Helper<'_> {
        let (scan, slots) =
            (&order.context.scan, order.context.table.schema.diagonal().parity_slots(order.family));
        let is_fit = |&slot: &Slot| {
            scan.member(slot) != self.net.me()
                && order.context.table.schema.diagonal().may_decode(slot, order.family)
                && !self.doubts(scan, errand, slot)
        };
        let when_spare = |slot| async move {
            loop {
                let mut helper = self.helpers.engage(scan.member(slot), slot).await;
                match self.net.call(helper.peer, Spare).await {
                    Ok(true) => return helper,
                    Ok(false) => helper.rest = self.net.stretched(WHILE_BUSY),
                    Err(_) => helper.rest = PATIENCE,
                }
                drop(helper);
            }
        };
        let mut asked: FuturesUnordered<_> = slots.into_iter().filter(is_fit).map(when_spare).collect();
        match asked.next().await {
            Some(helper) => helper,
            None => std::future::pending().await,
        }
    }

    /// What [`Reader::decode`] would give, if the helper brings it soon.
    pub(crate) async fn relieved_by(
        &self,
        mut helper: Helper<'_>,
        order: &Order,
        errand: &Errand,
    ) -> Option<Vec<Vec<Symbols>>> {
        let rebuilt = tokio::select! {
            biased;
            rebuilt = self.net.within(PATIENCE, self.ask_for_relief(helper.slot, order, errand)) => rebuilt.flatten(),
            () = self.net.stays_silent(helper.peer, WHILE_BUSY) => None,
        };
        if rebuilt.is_none() {
            helper.rest = self.net.stretched(PATIENCE);
        }
        drop(helper);
        rebuilt
    }

    async fn ask_for_relief(&self, slot: Slot, order: &Order, errand: &Errand) -> Option<Vec<Vec<Symbols>>> {
        let (scan, wants) = (&order.context.scan, Encoded::new(order.wants.clone()));
        let request = Relieve {
            scan: scan.clone(),
            slice: order.target.slice()?,
            wants,
            avoid: errand.avoid,
            claim: errand.claim,
        };
        let asked = digest_of(&request);
        let Relieved { stripes, called } = self.net.call(scan.member(slot), request).await.ok()?.ok()?;
        errand.note_help([(scan.member(slot), called)]);
        let open = |(stripe, part): (usize, Stamped<Vec<Symbols>>)| {
            let expected =
                Stamp::new(scan.group, slot, asked, &scan.stripes[stripe], order.shapes[stripe].lines());
            part.open(|_| expected).filter(|columns| columns.len() == order.wants[stripe].columns.len())
        };
        (stripes.len() == scan.stripes.len()).then(|| stripes.into_iter().enumerate().map(open).collect())?
    }

    pub(crate) async fn serve_spare(self, _from: PeerId, _: Spare) -> bool {
        self.turns.has_spare() && self.host.load().long.is_zero()
    }

    pub(crate) async fn serve_relieve(self, from: PeerId, request: Relieve) -> Result<Relieved> {
        let context = self.context(&request.scan, Some(from)).await?;
        let columns: Vec<_> = request.wants.iter().flat_map(|want| want.columns.iter().copied()).collect();
        let families = context.families_of(&columns)?;
        context.check_decoder(from, families)?;
        context.check_decoder(self.net.me(), families)?;
        let fragments: Option<Vec<_>> = self.own_fragments(&context).collect();
        let fragments = fragments.ok_or(ReadError::Missing(Vec::new()))?;
        let fits =
            |(want, own): (&Want, &store::Fragment)| want.rows.iter().all(|it| it.len() == own.lines());
        let is_sound = families.len() == 1
            && usize::from(request.slice.0) < layout::DATA
            && request.wants.len() == fragments.len()
            && request.wants.iter().zip(&fragments).all(fits);
        let family = families.iter().next().filter(|_| is_sound).ok_or(ReadError::Inconsistent)?;

        let (shapes, wants) = (fragments.iter().cloned().map(Shape::Own).collect(), request.wants.to_vec());
        let order = Order { context, family, target: request.slice.position(), shapes, wants };
        let errand =
            Errand { avoid: request.avoid, claim: request.claim, is_relief: true, ..Errand::default() };
        let (rebuilt, asked) = (self.rebuild(order, &errand, false).await?, digest_of(&request));
        let stamped = |(own, columns)| Stamped::new(Stamp::of(request.scan.group, asked, own), columns);
        let stripes = fragments.iter().zip(rebuilt).map(stamped).collect();
        Ok(Relieved { stripes, called: self.net.with_ledger(|ledger| ledger.called) })
    }
}
