//! A holder sends some columns of its slice to that slice's mirror, as it has stored them.
//!
//! Both ends check that the asker's slot is a mirror of just that family and slice (invariant 1). The holder has checked the
//! bytes against its file's checksums. Its stamp covers them, its slot, and the stripe's full name, which the mirror takes
//! from its own fragment (invariant 5).

use host::Priority;
use layout::{ColumnId, Digest, Lane, MOST_MIRRORS, Slice, Slot, class_of};
use net::{PeerId, Request};
use pack::Packed;
use serde::{Deserialize, Serialize};

use crate::gather::{Purpose, patient_call};
use crate::lanes::{Strings, picked};
use crate::scan::{Stamp, Stamped, digest_of};
use crate::{Context, ReadError, Reader, Result, Scan};

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Mirror {
    /// Of one stripe.
    pub scan: Scan,
    pub slice: Slice,
    /// Of one family, in order.
    pub columns: Vec<ColumnId>,
    /// The holder is to send only those that queries have read, if they have read any.
    pub only_queried: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Copied {
    pub columns: Vec<ColumnId>,
    /// Without the lanes of zeros.
    pub lanes: Vec<(Lane, Packed)>,
}

impl Request for Mirror {
    type Reply = Result<Stamped<Copied>>;
    const NAME: &'static str = "rebuild.mirror";
}

impl Copied {
    fn digest(&self, request: Digest) -> Digest {
        let mix = |digest: Digest, (lane, symbols): &(Lane, Packed)| {
            digest.mix(digest_of(lane).0).mix_bytes(&symbols.to_bytes())
        };
        self.lanes.iter().fold(request.mix(digest_of(&self.columns).0), mix)
    }
}

impl Mirror {
    /// The holder's slot, unless `mirror` may not be sent this.
    fn check(&self, context: &Context, mirror: PeerId) -> Result<Slot> {
        let (families, diagonal) = (context.families_of(&self.columns)?, context.table.schema.diagonal());
        let (Some(family), 1, [stripe], true) = (
            families.iter().next(),
            families.len(),
            &self.scan.stripes[..],
            usize::from(self.slice.0) < layout::DATA,
        ) else {
            return Err(ReadError::Inconsistent);
        };
        let slots = || {
            (0..MOST_MIRRORS)
                .filter_map(|rank| diagonal.mirror(class_of(stripe.id), self.slice, family, rank))
        };
        context.check_seat(mirror, |seat| slots().any(|slot| seat == Some(slot)))?;
        Ok(diagonal.holder(family, self.slice))
    }
}

impl Reader {
    /// For a stripe of so many `lines`. `None` if the holder does not answer.
    pub(super) async fn copy_from_holder(&self, request: Mirror, lines: usize) -> Option<Result<Copied>> {
        let prepare = async {
            let context = self.context(&request.scan, None).await?;
            let holder = request.check(&context, self.net.me())?;
            let bytes = context.stored_bytes(0, lines, &request.columns);
            Ok((holder, self.room_for_reply(bytes, Purpose::Query).await?))
        };
        let (holder, _room) = match prepare.await {
            Ok(prepared) => prepared,
            Err(error) => return Some(Err(error)),
        };
        let reply = patient_call(&self.net, request.scan.member(holder), request.clone()).await?;
        let open = move || {
            let Mirror { scan, columns, .. } = &request;
            let expected = |it: &Copied| {
                Stamp::new(scan.group, holder, it.digest(digest_of(&request)), &scan.stripes[0], lines)
            };
            let is_asked =
                |it: &Copied| !it.columns.is_empty() && it.columns.iter().all(|it| columns.contains(it));
            reply?.open(expected).filter(is_asked).ok_or(ReadError::Inconsistent)
        };
        Some(self.host.compute(Priority::Background, open).await)
    }

    pub(crate) async fn serve_mirror(self, from: PeerId, request: Mirror) -> Result<Stamped<Copied>> {
        let context = self.context(&request.scan, Some(from)).await?;
        let holder = request.check(&context, from)?;
        let missing = ReadError::Missing(vec![request.scan.stripes[0].id]);
        // Pieces are not compressed yet.
        let fragment =
            self.own_fragments(&context).next().flatten().filter(|it| it.slot() == holder && it.is_sealed());
        let fragment = fragment.ok_or(missing.clone())?;

        let is_queried =
            |column: &ColumnId| self.mirrors.queried.lock().contains(&(context.table.id, *column));
        let mut columns = request.columns.clone();
        if request.only_queried && columns.iter().any(is_queried) {
            columns.retain(is_queried);
        }
        let bytes = context.stored_bytes(0, fragment.lines(), &columns);
        let _turn = self.mirrors.sending.acquire().await;
        let _room = self.room_for_reply(bytes, Purpose::Query).await?;
        let read = move || {
            let symbols = picked(&fragment, &columns, None, Strings::WithBytes).ok_or(missing)?;
            let lanes = columns
                .iter()
                .zip(symbols)
                .flat_map(|(&id, it)| Lane::of(id).into_iter().zip([it.low, it.high, it.null]));
            let copied = Copied { lanes: lanes.filter(|(_, lane)| !lane.is_zero()).collect(), columns };
            Ok(Stamped::new(
                Stamp::of(request.scan.group, copied.digest(digest_of(&request)), &fragment),
                copied,
            ))
        };
        self.host.compute(Priority::Background, read).await
    }
}
