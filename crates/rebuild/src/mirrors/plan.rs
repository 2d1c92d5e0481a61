//! Which mirrors a peer should have, by its view of the catalog. No I/O.

use std::collections::BTreeMap;

use catalog::View;
use layout::{Family, GroupId, HOUR, MINUTE, Slice, StripeName, TableId, class_of};
use net::PeerId;

use super::Mirroring;

/// One family of one slice of a stripe.
#[derive(Clone, Copy, Debug)]
pub(super) struct Wanted {
    pub stripe: StripeName,
    pub table: TableId,
    pub group: GroupId,
    pub family: Family,
    pub slice: Slice,
    pub holder: PeerId,
    pub rank: usize,
    /// Of the stripe's latest row, since 1970.
    pub minute: i32,
    /// Not while the stripe is only moving to this peer.
    pub is_due: bool,
}

/// Those of closed stripes that have a row within so many days of their table's latest, or of `now` if that is earlier.
/// Where no row has a time, nothing says that a stripe is old.
///
/// It also gives the day since 1970 from which on no stripe ends that is too old.
pub(super) fn wanted(view: &View, me: PeerId, settings: Mirroring, now: i64) -> (Vec<Wanted>, i64) {
    let mut latest = BTreeMap::<TableId, Option<i64>>::new();
    for stripe in view.stripes_concerning(me) {
        let latest = latest.entry(stripe.table).or_default();
        *latest = stripe.summary.time.map(|(_, last)| last.min(now)).max(*latest);
    }
    let (mut wanted, span) = (Vec::new(), i64::from(settings.days).saturating_mul(24 * 60 * MINUTE));
    let mut from_day = 0;
    for stripe in view.stripes_concerning(me).filter(|stripe| stripe.closed && !view.is_only_searched(stripe))
    {
        let last = stripe.summary.time.map(|(_, last)| last.min(now));
        let is_old =
            last.zip(latest[&stripe.table]).is_some_and(|(last, latest)| latest.saturating_sub(last) > span);
        from_day =
            last.filter(|_| is_old).map_or(from_day, |last| from_day.max(last.div_euclid(24 * HOUR) + 1));
        let seat = |id| view.group(id).and_then(|group| Some((group, group.slot_of(me)?)));
        let seat = seat(stripe.group).or_else(|| seat(stripe.moving_to?));
        let (false, Some(table), Some((group, slot))) = (is_old, view.table_by_id(stripe.table), seat) else {
            continue;
        };
        let diagonal = table.schema.diagonal();
        let here =
            diagonal.mirrored_at(class_of(stripe.id), slot).filter(|&(.., rank)| rank < settings.copies);
        wanted.extend(here.map(|(family, slice, rank)| Wanted {
            stripe: stripe.name(),
            table: table.id,
            group: group.id,
            family,
            slice,
            holder: group.members[usize::from(diagonal.holder(family, slice).0)],
            rank,
            minute: (last.unwrap_or(0) / MINUTE).try_into().unwrap_or(i32::MIN),
            is_due: group.id == stripe.group,
        }));
    }
    (wanted, from_day)
}
