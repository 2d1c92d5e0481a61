//! Shows a peer one family of one slice: its holder does, or else a stand-in that rebuilds it.

use layout::{ColumnId, Slice, Slot, StripeId, Symbols, Values};
use net::{PeerId, Request};
use pack::Selection;
use serde::{Deserialize, Serialize};

use crate::describe::Shape;
use crate::encoded::Encoded;
use crate::gather::{Errand, Help, Purpose};
use crate::lanes::{Strings, picked};
use crate::scan::{Stamp, Stamped, digest_of};
use crate::{Context, ReadError, Reader, Result, Scan};

/// From one line in this many, a holder sends whole lanes as they are stored, and what is rebuilt is worth keeping.
const DENSE: usize = 4;
/// Strings on a heap can only be rebuilt by whole zones, so far fewer of them need nearly all of a lane.
const DENSE_STRINGS: usize = 16;

/// Whether a stand-in keeps what it rebuilds for these rows, whatever the column.
pub fn is_kept(rows: &Selection) -> bool {
    is_dense(rows, false)
}

/// Which of a family's parity slots stands in for a stripe, and if it is out, the next. It is the same for every
/// query and every slice, so that what was kept from one rebuild is found by the next.
pub fn stand_in_of(stripe: StripeId) -> usize {
    layout::class_of(stripe)
}

pub(crate) fn is_dense(rows: &Selection, has_strings: bool) -> bool {
    rows.count() * if has_strings { DENSE_STRINGS } else { DENSE } >= rows.len()
}

/// Whether ten whole lanes are cheaper than picking these rows out of each. Picked symbols are packed less tightly.
pub(crate) fn is_rebuilt_whole(rows: &Selection, has_heap: bool) -> bool {
    rows.count() * 5 >= rows.len() * 3 || has_heap && is_dense(rows, true)
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Show {
    pub scan: Scan,
    pub slice: Slice,
    /// Of one family.
    pub columns: Vec<ColumnId>,
    /// One for each stripe: `None` for whole lanes.
    pub rows: Encoded<Vec<Option<Selection>>>,
    /// The asker's expression names every family: the exception to invariant 1.
    pub excepted: bool,
    pub avoid: layout::SlotSet,
    pub purpose: Purpose,
    /// As in [`Errand`], and so is the claim.
    pub behind: u8,
    pub claim: Option<flow::Claim>,
}

impl Show {
    /// `lines` has each stripe's.
    pub fn reply_bytes(&self, context: &Context, lines: impl Iterator<Item = usize>) -> usize {
        let bytes = |(stripe, lines): (usize, usize)| {
            context.reply_bytes(stripe, lines, &self.columns, self.rows[stripe].as_ref())
        };
        lines.enumerate().map(bytes).sum()
    }
}

/// One column of one stripe.
#[derive(Serialize, Deserialize)]
pub(crate) enum Shown {
    Lanes(Symbols),
    /// Just the rows that were asked for.
    Rows(Values),
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Showing {
    /// By stripe, then by column.
    stripes: Vec<Option<Stamped<Vec<Shown>>>>,
    help: Help,
}

impl Request for Show {
    type Reply = Result<Showing>;
    const NAME: &'static str = "rebuild.show";
}

impl Reader {
    /// The columns by stripe, and whether any were rebuilt. `shapes` has one for each stripe.
    pub(crate) async fn show(
        &self,
        context: &Context,
        errand: &Errand,
        request: Show,
        shapes: &[Shape],
    ) -> Result<(Vec<Vec<Shown>>, bool)> {
        let (scan, schema) = (&context.scan, &context.table.schema);
        let (diagonal, family) = (schema.diagonal(), schema.column(request.columns[0]).family);
        let holder = diagonal.holder(family, request.slice);
        let mut slots = diagonal.parity_slots(family).to_vec();
        slots.rotate_left(stand_in_of(scan.stripes[0].id));
        slots.retain(|&slot| diagonal.may_decode(slot, family));
        let mirror =
            |rank| diagonal.mirror(layout::class_of(scan.stripes[0].id), request.slice, family, rank);
        let rank_of =
            |slot| (0..self.mirrors()).find(|&rank| mirror(rank) == Some(slot)).unwrap_or(usize::MAX);
        slots.sort_by_key(|&slot| (scan.member(slot) != self.net.me(), rank_of(slot)));
        let by_ring = slots.is_empty();
        if !(by_ring && self.doubts(scan, errand, holder)) {
            slots.insert(0, holder);
        }

        let asked = digest_of(&request);
        let mut found: Vec<Option<Vec<Shown>>> = shapes.iter().map(|_| None).collect();
        let (mut rebuilt, mut failure) = (false, ReadError::TooFew { reachable: 0 });
        let mut accept = |slot: Slot, reply: Result<Showing>| {
            let showing = reply.unwrap_or_else(|error| {
                // Without that member there may be too few, but asking again later may still help.
                if failure != ReadError::NoRoom {
                    failure = error;
                }
                Showing { stripes: Vec::new(), help: Help::new() }
            });
            errand.note_help(showing.help);
            for (stripe, part) in showing.stripes.into_iter().take(shapes.len()).enumerate() {
                let expected =
                    Stamp::new(scan.group, slot, asked, &scan.stripes[stripe], shapes[stripe].lines());
                let shown = part.and_then(|part| part.open(|_| expected));
                if found[stripe].is_none() {
                    found[stripe] = shown.filter(|shown| shown.len() == request.columns.len());
                    rebuilt |= found[stripe].is_some() && slot != holder;
                }
            }
            // A stand-in that found too few has asked all 14. Another would only find the same.
            usize::from(
                found.iter().any(Option::is_none) && !matches!(failure, ReadError::TooFew { reachable: 1.. }),
            )
        };
        let from_members = self.gather(scan, errand, &request, slots, 1, &mut accept);
        if !by_ring {
            from_members.await;
        } else {
            tokio::select! {
                biased;
                () = from_members => {}
                () = self.net.stalled(scan.member(holder)) => {}
            }
        }
        match found.into_iter().collect() {
            Some(found) => Ok((found, rebuilt)),
            None if by_ring => Ok((self.stand_in(context, errand, &request, shapes, true).await?, true)),
            None => Err(failure),
        }
    }

    pub(crate) async fn serve_show(self, from: PeerId, request: Show) -> Result<Showing> {
        let context = self.context(&request.scan, Some(from)).await?;
        let (diagonal, families) = (context.table.schema.diagonal(), context.families_of(&request.columns)?);
        let (Some(family), 1, Some(slot)) =
            (families.iter().next(), families.len(), context.scan.slot_of(self.net.me()))
        else {
            return Err(ReadError::Inconsistent);
        };
        if request.rows.len() != request.scan.stripes.len() || usize::from(request.slice.0) >= layout::DATA {
            return Err(ReadError::Inconsistent);
        }
        if !request.excepted {
            context.check_sight(from, request.slice, families)?;
        }
        let (asked, group) = (digest_of(&request), request.scan.group);
        let Show { avoid, purpose, behind, claim, .. } = request;
        let errand = Errand { avoid, purpose, behind, claim, ..Errand::default() };

        let stripes = if slot == diagonal.holder(family, request.slice) {
            let fragments: Vec<_> = self.own_fragments(&context).collect();
            let lines = fragments.iter().map(|own| own.as_ref().map_or(0, store::Fragment::lines));
            let _room = self.room_for_reply(request.reply_bytes(&context, lines), request.purpose).await?;
            let read = move || {
                let part = |(fragment, rows): (Option<store::Fragment>, &Option<Selection>)| {
                    let fragment = fragment?;
                    let shown =
                        request.columns.iter().map(|&column| read_own(&context, &fragment, column, rows));
                    Some(Stamped::new(Stamp::of(group, asked, &fragment), shown.collect::<Option<_>>()?))
                };
                fragments.into_iter().zip(request.rows.iter()).map(part).collect()
            };
            self.host.compute(errand.purpose.priority(), read).await
        } else if diagonal.may_decode(slot, family) {
            let shapes: Vec<_> =
                self.shapes(&context, &errand, |_| true).await?.into_iter().flatten().collect();
            let stripes = self.stand_in(&context, &errand, &request, &shapes, from == self.net.me()).await?;
            let stamps = request.scan.stripes.iter().zip(&shapes);
            let stamps = stamps.map(|(name, shape)| Stamp::new(group, slot, asked, name, shape.lines()));
            stamps.zip(stripes).map(|(stamp, shown)| Some(Stamped::new(stamp, shown))).collect()
        } else {
            return Err(ReadError::Blind);
        };
        Ok(Showing { stripes, help: std::mem::take(&mut errand.help.lock()) })
    }
}

fn read_own(
    context: &Context,
    fragment: &store::Fragment,
    column: ColumnId,
    rows: &Option<Selection>,
) -> Option<Shown> {
    let Some(rows) = rows else {
        return picked(fragment, &[column], None, Strings::WithBytes)?.pop().map(Shown::Lanes);
    };
    let directory = fragment.directory().ok()?;
    let symbols = fragment.symbols_of(column, rows, directory.has_heap(column)).ok()?;
    Values::read(&context.table, column, &symbols, &directory, rows).ok().map(Shown::Rows)
}
