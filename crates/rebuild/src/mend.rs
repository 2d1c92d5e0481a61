//! Pieces a fragment together when fewer than ten members have all of theirs.
//!
//! Each lane is read here or rebuilt by itself, and failing that each append of it. So a symbol is lost only if five members
//! have lost that very lane or piece. The store checks the result against the encoder's digests, as after any repair.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use host::Priority;
use layout::{Directory, Lane, Part, Scrap, Slot};
use pack::Packed;
use store::{Manifest, Whole};

use crate::describe::{Description, Shape};
use crate::gather::{Errand, Purpose};
use crate::{Context, ReadError, Reader, Result, Scan};

const APPENDS_AT_ONCE: usize = 8;

struct Mending<'a> {
    reader: &'a Reader,
    context: Context,
    errand: Errand,
    slot: Slot,
}

impl Reader {
    /// As [`Reader::rebuild_fragment`], but slower, and it makes use of damaged fragments.
    pub async fn mend_fragment(&self, from: &Scan, slot: Slot) -> Result<Whole> {
        let context = self.context_of_repair(from, slot).await?;
        let errand = Errand { purpose: Purpose::Repair, ..Errand::default() };
        let mending = Mending { reader: self, context, errand, slot };
        let ((directory, manifest), mut lanes) = (mending.describe().await?, Vec::new());
        for lane in Vec::from_iter(mending.context.table.schema.ids().flat_map(Lane::of)) {
            lanes.push((lane, mending.lane(lane, &directory).await?));
        }
        lanes.retain(|(_, symbols)| !symbols.is_zero());
        Ok(Whole { manifest, slot, directory, lanes })
    }
}

impl Mending<'_> {
    fn of_scrap(&self, append: Option<u32>, part: Part) -> Context {
        let mut context = self.context.clone();
        context.scan.stripes[0] = Scrap { stripe: context.scan.stripes[0], append, part }.name();
        context
    }

    async fn describe(&self) -> Result<(Directory, Manifest)> {
        let id = self.context.scan.stripes[0].id;
        let entries = self.context.view.stripe(id).and_then(|stripe| stripe.entries(0).map(Vec::from_iter));
        let entries = match (self.describe_scrap(None).await, entries) {
            // No member has been able to seal it.
            (Err(_), Some(entries)) => entries,
            (described, _) => return described,
        };
        let (mut directory, mut pieces) = (Directory::default(), Vec::new());
        let describe = |append| self.describe_scrap(Some(append));
        let mut described = stream::iter(0..entries.len() as u32).map(describe).buffered(APPENDS_AT_ONCE);
        for entry in entries {
            let (zones, manifest) = described.try_next().await?.ok_or(ReadError::Inconsistent)?;
            directory.append(&zones, entry.snapshot);
            pieces.push((entry, manifest));
        }
        Ok((directory, Manifest::of_pieces(id, &pieces)))
    }

    async fn describe_scrap(&self, append: Option<u32>) -> Result<(Directory, Manifest)> {
        match self.reader.describe(&self.of_scrap(append, Part::Low).scan, &self.errand, true).await?.pop() {
            Some(Description { directory, manifest: Some(manifest) }) => Ok((directory, manifest)),
            _ => Err(ReadError::Inconsistent),
        }
    }

    async fn lane(&self, lane: Lane, directory: &Directory) -> Result<Packed> {
        if let Ok(symbols) = self.scrap(None, lane, directory.clone()).await {
            return Ok(symbols);
        }
        let appends = Vec::from_iter(directory.appends());
        let fetch = |append: usize| {
            self.scrap(Some(append as u32), lane, directory.of_zones(appends[append].clone()))
        };
        let scraps: Vec<Packed> =
            stream::iter(0..appends.len()).map(fetch).buffered(APPENDS_AT_ONCE).try_collect().await?;
        let spans = Vec::from_iter(appends.into_iter().map(|zones| directory.span(lane, zones)));
        let join = move || {
            let mut symbols = Vec::new();
            for (scrap, span) in scraps.into_iter().zip(spans) {
                symbols.extend(scrap.to_vec());
                symbols.resize(span.end, 0);
            }
            Packed::encode(&symbols)
        };
        Ok(self.reader.host.compute(Priority::Repair, join).await)
    }

    async fn scrap(&self, append: Option<u32>, lane: Lane, directory: Directory) -> Result<Packed> {
        let (reader, context) = (self.reader, self.of_scrap(append, lane.part));
        let (same, of_scrap) = (reader.clone(), context.clone());
        let read_own = move || same.own_fragments(&of_scrap).next()??.lane(lane).ok();
        if let Some(own) = reader.host.compute(Priority::Repair, read_own).await {
            return Ok(own);
        }
        let shape = Shape::Told(Arc::new(directory));
        let column = reader.repair_column(&context, &self.errand, &shape, self.slot, lane.column).await?;
        Ok(column.part(lane.part).clone())
    }
}
