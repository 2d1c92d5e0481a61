//! A stripe's directory, from this peer's own fragment or else from any member's.
//!
//! Directories are the same on all 14, and hold nothing that is private to a family.

use std::sync::Arc;

use host::Priority;
use layout::{Directory, Slot};
use net::{PeerId, Request};
use serde::{Deserialize, Serialize};
use store::{Fragment, Manifest};

use crate::gather::Errand;
use crate::scan::{ByStripe, Stamp, Stamped, digest_of};
use crate::{Context, ReadError, Reader, Result, Scan, lacking};

/// What a peer knows of a stripe.
#[derive(Clone)]
pub(crate) enum Shape {
    Own(Fragment),
    /// Of just the named appends.
    Told(Arc<Directory>),
}

impl Shape {
    /// It may block, and may have more zones than were named.
    pub fn directory(&self) -> Result<Arc<Directory>> {
        match self {
            Shape::Own(fragment) => fragment.directory().map_err(lacking(fragment.name())),
            Shape::Told(directory) => Ok(directory.clone()),
        }
    }

    pub fn zones(&self) -> usize {
        match self {
            Shape::Own(fragment) => fragment.zones(),
            Shape::Told(directory) => directory.len(),
        }
    }

    pub fn lines(&self) -> usize {
        match self {
            Shape::Own(fragment) => fragment.lines(),
            Shape::Told(directory) => directory.lines(),
        }
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Describe {
    scan: Scan,
    manifests: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Description {
    pub directory: Directory,
    pub manifest: Option<Manifest>,
}

impl Request for Describe {
    type Reply = ByStripe<Description>;
    const NAME: &'static str = "rebuild.describe";
}

impl Reader {
    /// A shape for each stripe that is `needed`, and for any other that this peer holds.
    pub(crate) async fn shapes(
        &self,
        context: &Context,
        errand: &Errand,
        needed: impl Fn(usize) -> bool,
    ) -> Result<Vec<Option<Shape>>> {
        let mut shapes: Vec<_> = self.own_fragments(context).map(|own| own.map(Shape::Own)).collect();
        let unknown: Vec<_> =
            (0..shapes.len()).filter(|&stripe| shapes[stripe].is_none() && needed(stripe)).collect();
        for stripes in unknown.chunks(crate::slice::BATCH_STRIPES) {
            let told =
                self.describe(&context.of_stripes(stripes.iter().copied()).scan, errand, false).await?;
            for (&stripe, told) in stripes.iter().zip(told) {
                shapes[stripe] = Some(Shape::Told(Arc::new(told.directory)));
            }
        }
        Ok(shapes)
    }

    pub(crate) async fn describe(
        &self,
        scan: &Scan,
        errand: &Errand,
        manifests: bool,
    ) -> Result<Vec<Description>> {
        let request = Describe { scan: scan.clone(), manifests };
        let asked = digest_of(&request);
        let mut found: Vec<Option<Description>> = scan.stripes.iter().map(|_| None).collect();
        let mut slots: Vec<_> = Slot::all().collect();
        slots.rotate_left(self.net.me().0 as usize % layout::WIDTH);
        let accept = |slot, reply: ByStripe<Description>| {
            for ((found, name), part) in found.iter_mut().zip(&scan.stripes).zip(reply.unwrap_or_default()) {
                let expected =
                    |told: &Description| Stamp::new(scan.group, slot, asked, name, told.directory.lines());
                *found = found.take().or_else(|| part?.open(expected));
            }
            usize::from(found.iter().any(Option::is_none))
        };
        self.gather(scan, errand, &request, slots, 1, accept).await;
        found.into_iter().collect::<Option<_>>().ok_or(ReadError::TooFew { reachable: 0 })
    }

    pub(crate) async fn serve_describe(self, from: PeerId, request: Describe) -> ByStripe<Description> {
        let context = self.context(&request.scan, Some(from)).await?;
        let fragments: Vec<_> = self.own_fragments(&context).collect();
        let asked = digest_of(&request);
        let describe = move |fragment: Option<Fragment>| {
            let fragment = fragment?;
            let directory = fragment.directory().ok()?.prefix(fragment.zones());
            let manifest = request.manifests.then(|| fragment.manifest()).transpose().ok()?;
            Some(Stamped::new(
                Stamp::of(context.scan.group, asked, &fragment),
                Description { directory, manifest },
            ))
        };
        Ok(self.host.compute(Priority::Urgent, move || fragments.into_iter().map(describe).collect()).await)
    }
}
