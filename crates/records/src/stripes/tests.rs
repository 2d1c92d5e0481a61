//! The indexes against a plain pass over all stripes.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Deref;

use layout::{AppendId, Entry, HOUR, Slot, SlotSet};
use net::PeerId;
use proptest::prelude::*;

use super::*;
use crate::Group;
use crate::change::CellChange;

const TABLES: u64 = 3;
const GROUPS: u64 = 4;

/// Sorted, and with any that comes twice.
fn ids(stripes: impl Iterator<Item = impl Deref<Target = Stripe>>) -> Vec<StripeId> {
    stripes.map(|stripe| stripe.id).sorted().collect()
}

fn plainly(view: &View, wanted: impl Fn(&Stripe) -> bool) -> Vec<StripeId> {
    ids(view.all_stripes().filter(|stripe| wanted(stripe)))
}

fn check_cohorts(view: &View) {
    assert_eq!(ids(view.cohorts().flat_map(Cohort::stripes)), plainly(view, |_| true));
    let mut kinds = BTreeSet::new();
    for cohort in view.cohorts() {
        let summaries = || cohort.stripes().map(|stripe| stripe.summary);
        let (rows, weight) = (summaries().map(|it| it.rows).sum(), summaries().map(|it| it.weight).sum());
        assert_eq!(cohort.tally, Tally { stripes: summaries().count(), rows, weight });
        let heaviest = summaries().map(|it| it.weight).max().unwrap();
        let is_folded = matches!(cohort.stripes().next(), Some(StripeRef::Folded(_)));
        assert!(heaviest - heaviest / 32 <= cohort.heaviest && (is_folded || cohort.heaviest <= heaviest));
        assert!(cohort.stripes().all(|stripe| Kind::of(&stripe) == Kind::of(&cohort.sample())));
        assert!(!cohort.sample().closed || is_folded || kinds.insert(Kind::of(&cohort.sample())));
    }
    for id in view.groups().map(|group| group.id) {
        assert_eq!(ids(view.cohorts_in(id).flat_map(Cohort::stripes)), plainly(view, |it| it.group == id));
        let is_used = view.holdings.stripes.iter().any(|it| it.group == id || it.moving_to == Some(id));
        assert_eq!(view.holdings.stripes.uses(id), is_used);
    }
}

/// Panics unless every index of the view says what a pass over its stripes would.
pub(crate) fn check(view: &View, table: TableId, (from, to): (i64, i64), since: Snapshot) {
    let of = |wanted: &dyn Fn(&Stripe) -> bool| plainly(view, |it| it.table == table && wanted(it));
    assert_eq!(Vec::from_iter(view.stripes(table).map(|it| it.id)), of(&|_| true));
    assert_eq!(view.has_stripes(table), !of(&|_| true).is_empty());
    let overlaps = |(first, last)| from <= to && first <= to && from <= last;
    assert_eq!(
        ids(view.stripes_within(table, Some((from, to)))),
        of(&|it| it.summary.time.is_some_and(overlaps))
    );
    assert_eq!(view.has_rows_between(table, from, to), !of(&|it| it.has_rows_between(from, to)).is_empty());
    assert_eq!(ids(view.stripes_before(table, to)), of(&|it| it.lies_before(to)));
    assert_eq!(ids(view.untimed_stripes(table)), of(&|it| it.summary.untimed));
    let is_loose = |stripe: &Stripe| view.holdings.stripes.get(stripe.id).is_some();
    assert_eq!(
        ids(view.holdings.stripes.grown_since(table, since)),
        of(&|it| it.last > since && is_loose(it))
    );
    assert_eq!(ids(view.stripes_grown_since(table, since)), of(&|it| it.last > since));
    assert!(view.all_stripes().all(|stripe| view.stripe(stripe.id) == Some(stripe)));
    let some = StripeId(since.0 / 3)..=StripeId(since.0);
    assert_eq!(ids(view.stripes_among(table, some.clone())), of(&|it| some.contains(&it.id)));
    assert_eq!(view.count_among(table, some.clone()), of(&|it| some.contains(&it.id)).len());
    assert_eq!(ids(view.open_stripes()), plainly(view, |it| !it.closed));
    assert_eq!(ids(view.unsealed_stripes()), plainly(view, |it| !it.is_sealed()));
    assert_eq!(ids(view.moving_stripes()), plainly(view, |it| it.moving_to.is_some()));
    assert!(view.holdings.folded.has_a_current_index());
    check_cohorts(view);
}

fn times() -> impl Strategy<Value = i64> {
    let hours = |most: i64| (-most..most).prop_map(|hours| hours * HOUR);
    prop_oneof![8 => hours(3), 4 => hours(100), 1 => any::<i64>(), 1 => Just(i64::MIN), 1 => Just(i64::MAX)]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn the_indexes_say_what_a_pass_would_after_any_changes_and_when_read_back(
        steps in prop::collection::vec((0..24, any::<[usize; 2]>(), (times(), times())), 200),
    ) {
        let mut view = View::default();
        for id in (0..GROUPS).map(GroupId) {
            let members = std::array::from_fn(|slot| PeerId(slot as u32 + 14 * u32::from(slot as u64 == id.0)));
            let group = Group { id, members, parent: None, open: true, floor: Snapshot(0) };
            view.holdings.apply(&CellChange::Group(Box::new(group)));
        }
        let mut open = BTreeMap::new();
        for (now, (kind, [a, b], (from, to))) in (1..).zip(steps) {
            let (table, group) = (TableId(a as u64 % TABLES), GroupId(b as u64 % GROUPS));
            let picked = view.all_stripes().nth(a % view.all_stripes().len().max(1)).map(|it| it.clone());
            let change = match (kind, picked) {
                (0..6, Some(stripe)) if !stripe.closed => CellChange::Closed(stripe.id),
                (0..2, Some(stripe)) if !stripe.is_sealed() => CellChange::Sealed(stripe.id, Slot::all().skip(b % 2).collect::<SlotSet>()),
                (2..4, Some(stripe)) => CellChange::Moving(stripe.id, Some(group).filter(|&it| it != stripe.group)),
                (4..8, Some(stripe)) if stripe.moving_to.is_some() => CellChange::Moved(stripe.id),
                (8, Some(stripe)) => CellChange::Held(stripe.id, PeerId(b as u32 % 20), Slot(3)),
                (9, Some(stripe)) => CellChange::Deleted(stripe.table, vec![stripe.id]),
                (10..14, _) => {
                    let closed = view.holdings.stripes.of(table).filter(|it| it.closed && it.moving_to.is_none());
                    let ids = ids(closed.filter(|it| (it.id.0 ^ b as u64) & 3 != 0));
                    ids.iter().for_each(|&id| view.holdings.apply(&CellChange::Sealed(id, Slot::all().collect())));
                    CellChange::Folded { table, ids, in_a_volume: 1 + b % 5 }
                }
                (14, _) if b % 8 == 0 => CellChange::TableDropped(table),
                _ => {
                    open.retain(|_, id| view.stripe(*id).is_some_and(|it| !it.closed) && b % 3 != 0);
                    let time = (kind % 8 != 0).then_some((from.min(to), from.max(to)));
                    let weight = b as u64 % 100_000;
                    CellChange::Appended {
                        stripe: *open.entry((table, group)).or_insert(StripeId(now)),
                        table,
                        group,
                        entry: Entry { append: AppendId(now), snapshot: Snapshot(now) },
                        summary: Summary { rows: weight * 9, weight, time, untimed: kind % 4 == 0, hourly: true },
                    }
                }
            };
            view.holdings.apply(&change);
            let holdings: Holdings = format::decode(&format::encode(&view.holdings)).unwrap();
            for view in [&view, &View { holdings, ..View::default() }] {
                check(view, table, (from, to), Snapshot(b as u64 % now));
            }
        }
    }
}
