//! All of one slot's fragment, for a peer that is taking the slot over or has lost its copy.
//!
//! The newcomer is sent only what the slot may see anyway: a stand-in rebuilds each of its slices for
//! it, and it decodes only the families whose parity it will hold. The store checks the result against
//! the digests from when the pieces were written.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use layout::{ColumnId, Lane, Slot, StripeName, Symbols, WIDTH};
use net::{PeerId, Request};
use serde::{Deserialize, Serialize};
use store::Whole;

use crate::decode::Order;
use crate::describe::{Description, Shape};
use crate::encoded::Encoded;
use crate::gather::{Errand, Purpose};
use crate::lanes::{Lanes, Strings, Want};
use crate::parts::LONG_LINES;
use crate::scan::{ByStripe, Stamp, digest_of};
use crate::show::{Show, Shown};
use crate::{Context, ReadError, Reader, Result, Scan};

const COLUMNS_AT_ONCE: usize = 4;

/// Asks a member under which name it keeps the fragment that has the scan's one stripe.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct StoredAs(Scan);

impl Request for StoredAs {
    type Reply = Option<StripeName>;
    const NAME: &'static str = "rebuild.stored_as";
}

impl Reader {
    /// Copies the fragment from the slot's member in `from`, or else rebuilds it. `from` names one closed
    /// stripe whole, in the group that holds it now. The catalog must have given this peer the slot.
    pub async fn rebuild_fragment(&self, from: &Scan, slot: Slot) -> Result<Whole> {
        let context = self.context_of_repair(from, slot).await?;
        let errand = Errand { purpose: Purpose::Repair, ..Errand::default() };
        let (context, description) = self.describe_whole(context, &errand).await?;
        let Some(Description { directory, manifest: Some(manifest) }) = description else {
            return Err(ReadError::Inconsistent);
        };

        let shape = Shape::Told(Arc::new(directory.clone()));
        let columns = context
            .table
            .schema
            .ids()
            .map(|column| self.repair_column(&context, &errand, &shape, slot, column));
        let columns: Vec<_> = columns.collect();
        let at_once = if directory.lines() > LONG_LINES { 1 } else { COLUMNS_AT_ONCE };
        let columns: Vec<Symbols> = stream::iter(columns).buffered(at_once).try_collect().await?;
        let lanes = context.table.schema.ids().zip(columns).flat_map(|(column, symbols)| {
            Lane::of(column).into_iter().zip([symbols.low, symbols.high, symbols.null])
        });
        Ok(Whole { manifest, slot, directory, lanes: lanes.filter(|(_, lane)| !lane.is_zero()).collect() })
    }

    pub(crate) async fn context_of_repair(&self, from: &Scan, slot: Slot) -> Result<Context> {
        assert_eq!(from.stripes.len(), 1, "fragments are repaired one at a time");
        // The others must know of the move before they can allow it.
        let scan = Scan { snapshot: from.snapshot.max(self.catalog.view().snapshot()), ..from.clone() };
        let mut context = self.context(&scan, None).await?;
        context.scan.altered = context.table.schema.altered();
        context.check_seat(self.net.me(), |seat| seat == Some(slot))?;
        Ok(context)
    }

    /// The stripe as its members sealed it. They may all have sealed appends with it that the catalog has lost. They then
    /// have digests only for that longer stripe, so that is the one to rebuild.
    async fn describe_whole(
        &self,
        mut context: Context,
        errand: &Errand,
    ) -> Result<(Context, Option<Description>)> {
        let mut described = self.describe(&context.scan, errand, true).await;
        if described.is_err() {
            let mut names = Vec::new();
            let accept = |_, name: Option<StripeName>| {
                names.extend(name);
                WIDTH - names.len()
            };
            let request = StoredAs(context.scan.clone());
            self.gather(&context.scan, errand, &request, Slot::all().collect(), WIDTH, accept).await;
            // A longer fragment can serve a shorter name.
            if let Some(shortest) = names.into_iter().min_by_key(|name| name.appends) {
                context.scan.stripes = vec![shortest];
                described = self.describe(&context.scan, errand, true).await;
            }
        }
        Ok((context, described?.pop()))
    }

    pub(crate) async fn serve_stored_as(self, from: PeerId, StoredAs(scan): StoredAs) -> Option<StripeName> {
        let context = self.context(&scan, Some(from)).await.ok()?;
        Some(*self.own_fragments(&context).next()??.as_stored().name())
    }

    pub(crate) async fn repair_column(
        &self,
        context: &Context,
        errand: &Errand,
        shape: &Shape,
        slot: Slot,
        column: ColumnId,
    ) -> Result<Symbols> {
        let (scan, schema) = (&context.scan, &context.table.schema);
        let wants = vec![Want { columns: vec![column], rows: None, strings: Strings::WithBytes }];
        if let Some(copy) = self.copy(scan, errand, shape, slot, wants.clone()).await {
            return Ok(copy);
        }
        let errand = &Errand { avoid: [slot].into_iter().collect(), ..errand.clone() };
        let (family, shapes) = (schema.column(column).family, vec![shape.clone()]);
        let target = schema.diagonal().position(family, slot);
        let Some(slice) = target.slice() else {
            let order = Order { context: context.clone(), family, target, shapes, wants };
            return self.rebuild(order, errand, false).await?.concat().pop().ok_or(ReadError::Inconsistent);
        };
        let (columns, rows, avoid) = (vec![column], Encoded::new(vec![None]), errand.avoid);
        let request = Show {
            scan: scan.clone(),
            slice,
            columns,
            rows,
            excepted: false,
            avoid,
            purpose: errand.purpose,
            behind: 0,
            claim: None,
        };
        match self.show(context, errand, request, &shapes).await?.0.into_iter().flatten().next() {
            Some(Shown::Lanes(symbols)) => Ok(symbols),
            _ => Err(ReadError::Inconsistent),
        }
    }

    async fn copy(
        &self,
        scan: &Scan,
        errand: &Errand,
        shape: &Shape,
        slot: Slot,
        wants: Vec<Want>,
    ) -> Option<Symbols> {
        if scan.member(slot) == self.net.me() || self.doubts(scan, errand, slot) {
            return None;
        }
        let request = Lanes { scan: scan.clone(), wants: Encoded::new(wants), purpose: errand.purpose };
        let expected = Stamp::new(scan.group, slot, digest_of(&request), &scan.stripes[0], shape.lines());
        let reply: ByStripe<_> = crate::gather::patient_call(&self.net, scan.member(slot), request).await?;
        reply.ok()?.pop()??.open(|_| expected)?.pop()
    }
}
