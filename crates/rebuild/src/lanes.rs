//! A member's symbols as it stores them, for a peer that decodes the family or takes over the slot.
//!
//! Every member must send the same lines, so each works out the same [`Pick`] from the same directory.

use std::borrow::Cow;

use layout::{ColumnId, Directory, Lane, Part, Schema, Symbols, Type};
use net::{PeerId, Request};
use pack::{Packed, Selection};
use serde::{Deserialize, Serialize};
use store::Fragment;

use crate::encoded::Encoded;
use crate::gather::Purpose;
use crate::scan::{ByStripe, Stamp, Stamped, digest_of};
use crate::{Reader, Scan};

/// A reply of fewer bytes is read sooner than another thread is woken.
const SMALL_REPLY: usize = 32 << 10;

/// Some columns of one stripe.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Want {
    pub columns: Vec<ColumnId>,
    /// `None` for every line.
    pub rows: Option<Selection>,
    pub strings: Strings,
}

/// What travels of a column with a heap, when only some of its rows are wanted.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Strings {
    /// A string's bytes can be found only from the tags before it in its zone, so whole zones do.
    WithBytes,
    /// That is enough if none of the rows has any bytes.
    OnlyTags,
}

/// What one line of some columns takes at one member.
#[derive(Default)]
pub(crate) struct Width {
    pub symbols: usize,
    pub bytes: usize,
}

impl Width {
    /// A string's length is not known before it is read, and its symbols hardly compress.
    pub fn guess(schema: &Schema, columns: &[ColumnId]) -> Width {
        columns.iter().fold(Width::default(), |sum, &id| {
            let (symbols, bytes) = if schema.column(id).ty == Type::Varchar { (6, 64) } else { (1, 4) };
            Width { symbols: sum.symbols + symbols, bytes: sum.bytes + bytes }
        })
    }
}

/// Which of a lane's symbols travel.
pub(crate) enum Pick<'a> {
    First(usize),
    Only(Cow<'a, Selection>),
}

impl<'a> Pick<'a> {
    /// For a column's three lanes, over the first `zones` zones.
    pub fn of(
        column: ColumnId,
        directory: &Directory,
        zones: usize,
        rows: Option<&'a Selection>,
        strings: Strings,
    ) -> [Self; 3] {
        let lanes = Lane::of(column);
        let len = |lane| directory.span(lane, 0..zones).len();
        let Some(rows) = rows else { return lanes.map(|lane| Pick::First(len(lane))) };
        if strings == Strings::OnlyTags && directory.has_heap(column) {
            return [Pick::Only(Cow::Borrowed(rows)), Pick::First(0), Pick::Only(Cow::Borrowed(rows))];
        }
        lanes.map(|lane| {
            if lane.part == Part::Null || !directory.has_heap(column) {
                return Pick::Only(Cow::Borrowed(rows));
            }
            let mut symbols = Selection::none(len(lane));
            let heap = |zone| directory.span(Lane { column, part: Part::High }, zone..zone + 1);
            for (number, _) in directory.zones_of(rows) {
                if !heap(number).is_empty() {
                    symbols.set_range(directory.span(lane, number..number + 1));
                }
            }
            if lane.part == Part::Low {
                symbols.or(rows);
            }
            Pick::Only(Cow::Owned(symbols))
        })
    }

    pub fn count(&self) -> usize {
        match self {
            Pick::First(len) => *len,
            Pick::Only(symbols) => symbols.count(),
        }
    }

    /// The picked symbols, side by side.
    pub fn take(&self, lane: &Packed) -> Packed {
        let mut symbols = Vec::new();
        match self {
            _ if lane.is_zero() => return Packed::default(),
            Pick::First(len) if *len == lane.len() => return lane.clone(),
            Pick::First(len) => lane.decode(0..*len, &mut symbols),
            Pick::Only(picked) => lane.select(picked, &mut symbols),
        }
        Packed::encode(&symbols)
    }

    /// Undoes [`Pick::take`], with zeros for what was left out.
    pub fn spread(&self, symbols: &[i64]) -> Packed {
        match self {
            Pick::First(_) => Packed::encode(symbols),
            // A ring fetches nothing of a lane that must be zero.
            Pick::Only(picked) if symbols.is_empty() => Packed::zeros(picked.len()),
            Pick::Only(picked) => Packed::scatter(picked, symbols),
        }
    }
}

/// The picked symbols of a fragment's columns, or `None` if they cannot be read.
pub(crate) fn picked(
    fragment: &Fragment,
    columns: &[ColumnId],
    rows: Option<&Selection>,
    strings: Strings,
) -> Option<Vec<Symbols>> {
    if rows.is_some_and(|rows| rows.len() != fragment.lines()) {
        return None;
    }
    let directory = fragment.directory().ok()?;
    let is_read_whole =
        |&column: &ColumnId| rows.is_none() || strings == Strings::WithBytes && directory.has_heap(column);
    let is_heap = |lane: &Lane| lane.part == Part::High && directory.has_heap(lane.column);
    // All in one read, since finding a few lines costs more than reading them.
    let lanes = columns.iter().filter(|column| !is_read_whole(column)).flat_map(|&column| Lane::of(column));
    let lanes: Vec<_> = lanes.filter(|lane| !is_heap(lane)).collect();
    let mut excerpts =
        rows.map(|rows| fragment.excerpts(&lanes, rows)).transpose().ok()?.into_iter().flatten();
    let symbols = |column: &ColumnId| {
        let picks = Pick::of(*column, &directory, fragment.zones(), rows, strings);
        let mut taken: [Packed; 3] = Default::default();
        for ((taken, pick), lane) in taken.iter_mut().zip(picks).zip(Lane::of(*column)) {
            *taken = match is_read_whole(column) {
                true => pick.take(&fragment.lane(lane).ok()?),
                false if is_heap(&lane) => continue,
                false => pick.take(&excerpts.next()?),
            };
        }
        Some(Symbols::new(taken))
    };
    columns.iter().map(symbols).collect()
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Lanes {
    pub scan: Scan,
    /// One for each stripe.
    pub wants: Encoded<Vec<Want>>,
    pub purpose: Purpose,
}

impl Request for Lanes {
    /// By stripe, then by column.
    type Reply = ByStripe<Vec<Symbols>>;
    const NAME: &'static str = "rebuild.lanes";
}

impl Reader {
    pub(crate) async fn serve_lanes(self, from: PeerId, request: Lanes) -> ByStripe<Vec<Symbols>> {
        let context = self.context(&request.scan, Some(from)).await?;
        let mine = context.scan.slot_of(self.net.me());
        let columns: Vec<_> = request.wants.iter().flat_map(|want| want.columns.iter().copied()).collect();
        let families = context.families_of(&columns)?;
        context.check_seat(from, |seat| {
            seat.is_some_and(|slot| seat == mine || context.may_decode(slot, families))
        })?;

        let fragments: Vec<_> = self.own_fragments(&context).collect();
        let bytes = |(stripe, (fragment, want)): (usize, (&Option<Fragment>, &Want))| {
            Some(context.reply_bytes(stripe, fragment.as_ref()?.lines(), &want.columns, want.rows.as_ref()))
        };
        let bytes = fragments.iter().zip(request.wants.iter()).enumerate().filter_map(bytes).sum();
        let _room = self.room_for_reply(bytes, request.purpose).await?;
        let purpose = request.purpose;
        let read = move || {
            let asked = digest_of(&request);
            let part = |(fragment, want): (&Option<Fragment>, &Want)| {
                let fragment = fragment.as_ref()?;
                let columns = picked(fragment, &want.columns, want.rows.as_ref(), want.strings)?;
                let stamp = Stamp::of(request.scan.group, asked, fragment);
                Some(Stamped::new(stamp, columns))
            };
            fragments.iter().zip(request.wants.iter()).map(part).collect()
        };
        Ok(self.work(purpose, bytes < SMALL_REPLY, read).await)
    }
}
