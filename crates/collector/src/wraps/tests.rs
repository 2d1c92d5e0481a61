use proptest::collection::vec;
use proptest::prelude::*;

use super::audit::{Audit, Entry};
use super::note::{Note, ORDER_LENGTH};
use super::*;
use crate::count::Count;

const GB: u64 = 1_000_000_000;
const SPAN: u64 = 1 << 32;
const SECOND: i64 = 1_000_000;
const TABLE: layout::TableId = layout::TableId(1);
const FLOW: Identity = Identity { key: 1, variant: 0, is_unique: true };

/// Of a flow that began at time 0, with totals of four bytes. It has no count of packets if `packets` is 0.
fn sighting(second: i64, bytes: u64, packets: u64, meaning: Meaning) -> Sighting {
    let narrow = |value| Total { value: value % SPAN, bits: 32 };
    let report = Report {
        end: second * SECOND,
        packets: (packets > 0).then(|| narrow(packets)),
        bytes: Some(narrow(bytes)),
        start: Some(0),
        is_timed: true,
        is_payload: meaning == Meaning::Update,
    };
    Sighting::new(FLOW, 0, report, meaning, Rate::one_in(1u8))
}

fn total(second: i64, bytes: u64, packets: u64) -> Sighting {
    sighting(second, bytes, packets, Meaning::Total)
}

fn last(second: i64, bytes: u64, packets: u64) -> Sighting {
    sighting(second, bytes, packets, Meaning::Final)
}

fn of(identity: Identity, sighting: Sighting) -> Sighting {
    Sighting { identity, ..sighting }
}

fn row(wraps: &mut Wraps, it: &Sighting) -> Flow {
    let count = |total: Total| Count { value: total.value, meaning: it.meaning, bits: total.bits };
    let mut flow = Flow { sighting: Some(Box::new(*it)), ..Flow::default() };
    flow.set_counts(it.report.totals().map(|total| total.map(count)), it.rate).unwrap();
    wraps.correct(&mut flow, it.report.end, xxhash_rust::xxh3::xxh3_64(&format::encode(it)));
    assert!(wraps.bytes <= MOST_BYTES);
    assert_eq!(flow.loss == Some(Loss::Wrapped), it.meaning == Meaning::Final && flow.bytes.is_none());
    flow
}

/// `sum(bytes)` of the rows.
fn sum(wraps: &mut Wraps, sightings: &[Sighting]) -> Option<u64> {
    sightings.iter().filter_map(|it| row(wraps, it).bytes).map(|it| it as u64).reduce(|a, b| a + b)
}

fn counted(sightings: &[Sighting]) -> Option<u64> {
    sum(&mut Wraps::default(), sightings)
}

/// Each row has its key, its check, its note and its bytes.
#[derive(Default)]
struct Table(Vec<(i64, u64, String, Option<i64>)>);

impl Table {
    fn store(&mut self, wraps: &mut Wraps, sighting: &Sighting) {
        let flow = row(wraps, sighting);
        let (it, key) = (flow.sighting.unwrap(), sighting.identity.key as i64);
        self.0.push((key, it.check, Note::of(&it, Some(TABLE), None).text(key), flow.bytes));
    }

    fn is_balanced(&self) -> bool {
        self.0.iter().map(|row| row.1).sum::<u64>() % CHECKS == 0
    }

    /// Returns `sum(bytes)` once the table is owed nothing, which must be after one audit.
    fn settle(&mut self) -> i64 {
        self.audit();
        assert_eq!(self.audit(), 0);
        self.0.iter().filter_map(|row| row.3).sum()
    }

    fn audit(&mut self) -> usize {
        let (mut rows, mut audit) = (self.0.clone(), Audit::of(TABLE));
        rows.sort_by(|one, other| one.2.cmp(&other.2));
        let are_at_once = |one: &String, next: &String| one[..ORDER_LENGTH] == next[..ORDER_LENGTH];
        for rows in rows
            .chunk_by(|one, next| are_at_once(&one.2, &next.2))
            .filter(|_| !self.is_balanced())
            .collect::<Vec<_>>()
        {
            let entry = |(key, _, note, _): &(i64, _, String, _)| Entry {
                key: *key,
                addresses: 0,
                note: Note::read(note).unwrap(),
                rows: 1,
            };
            for owed in audit.read(&Vec::from_iter(rows.iter().map(entry)), |_| true) {
                let key = rows[owed.like].0;
                self.0.push((key, 0, owed.note.text(key), Some(owed.counts[0])));
            }
        }
        self.0.len() - rows.len()
    }
}

/// Each report goes to a listener of its own, and the table is settled after each.
fn scattered(sightings: &[Sighting]) -> i64 {
    let mut table = Table::default();
    for sighting in sightings {
        table.store(&mut Wraps::default(), sighting);
        table.settle();
    }
    table.settle()
}

/// One report a minute, each so many bytes after the one before.
fn flow_of(steps: &[u64], packet: u64) -> Vec<Sighting> {
    let report = |n: usize| {
        let bytes: u64 = steps[..n].iter().sum();
        let meaning = if n == steps.len() { Meaning::Final } else { Meaning::Total };
        sighting(60 * n as i64, bytes, bytes.checked_div(packet).unwrap_or(0), meaning)
    };
    (1..=steps.len()).map(report).collect()
}

fn restarted(wraps: &Wraps) -> Wraps {
    let bytes = format::encode(&Vec::from_iter(wraps.as_changes()));
    let mut new = Wraps::default();
    new.restore(format::decode::<Vec<Change>>(&bytes).unwrap().into_iter(), 0);
    new
}

proptest! {
    #[test]
    fn any_order_and_any_copies_give_the_whole(
        steps in vec(100_000..SPAN, 1..MOST_REPORTS),
        packet in prop_oneof![Just(0), 40..9000u64],
        places in vec(any::<u32>(), 2 * MOST_REPORTS),
    ) {
        let mut sightings = flow_of(&steps, packet);
        sightings.extend(flow_of(&steps, packet).into_iter().take(steps.len() - 1));
        let mut shuffled = Vec::from_iter(places.into_iter().zip(sightings));
        shuffled.sort_by_key(|it| it.0);
        let (mut wraps, mut table) = (Wraps::default(), Table::default());
        for (_, sighting) in shuffled {
            table.store(&mut wraps, &sighting);
        }
        prop_assert_eq!(table.settle() as u64, steps.iter().sum::<u64>());
    }

    #[test]
    fn any_listeners_and_crashes_give_the_whole_and_never_more(
        steps in vec(prop_oneof![100_000..200_000u64, 100_000..SPAN, SPAN - 200_000..SPAN], 1..60),
        packet in prop_oneof![Just(0), 40..9000u64],
        fates in vec((0..100usize, 0..3usize, 0..20u8), 60),
    ) {
        let mut fated = Vec::from_iter(flow_of(&steps, packet).into_iter().zip(fates).enumerate());
        fated.sort_by_key(|(n, (_, (delay, ..)))| n + delay);
        let (mut listeners, mut table) = (<[Wraps; 3]>::default(), Table::default());
        let whole = steps.iter().sum::<u64>() as i64;
        for (_, (sighting, (_, listener, luck))) in fated {
            match luck {
                0 => listeners[listener] = Wraps::default(),
                1 => listeners[listener] = restarted(&listeners[listener]),
                2..8 => prop_assert!((0..=whole).contains(&table.settle())),
                _ => {}
            }
            table.store(&mut listeners[listener], &sighting);
            if luck % 2 == 1 && sighting.meaning == Meaning::Total {
                table.store(&mut listeners[(listener + 1) % 3], &sighting);
            }
        }
        prop_assert_eq!(table.settle(), whole);
    }

    #[test]
    fn a_listener_that_hears_all_in_order_leaves_nothing_to_audit(steps in vec(100_000..SPAN, 1..80)) {
        let (mut wraps, mut table) = (Wraps::default(), Table::default());
        for sighting in flow_of(&steps, 1000) {
            table.store(&mut wraps, &sighting);
            wraps = restarted(&wraps);
        }
        prop_assert!(table.is_balanced());
        prop_assert_eq!(table.settle() as u64, steps.iter().sum::<u64>());
    }

    #[test]
    fn no_loss_no_order_and_no_restart_gives_more_than_the_whole(
        steps in vec(100_000..3 * SPAN, 1..100),
        packet in prop_oneof![Just(0), 40..9000u64],
        fates in vec((0..20usize, 0..3u8, 0..20u8), 100),
    ) {
        let mut fated = Vec::from_iter(flow_of(&steps, packet).into_iter().zip(fates).enumerate());
        fated.sort_by_key(|(n, (_, (delay, ..)))| n + delay);
        let (mut listeners, mut all) = ([Wraps::default(), Wraps::default(), Wraps::default()], 0);
        for (_, (sighting, (_, listener, luck))) in fated {
            let wraps = &mut listeners[usize::from(listener)];
            if luck == 0 {
                *wraps = restarted(wraps);
            }
            all += sum(wraps, &[sighting]).unwrap_or(0);
        }
        prop_assert!(all <= steps.iter().sum());
    }

    #[test]
    fn a_long_flow_is_whole_across_restarts(steps in vec(100_000..SPAN, 1..200), every in 1..50usize) {
        let (mut wraps, mut all) = (Wraps::default(), 0);
        for some in flow_of(&steps, 1000).chunks(every) {
            all += sum(&mut wraps, some).unwrap_or(0);
            wraps = restarted(&wraps);
        }
        prop_assert_eq!(all, steps.iter().sum::<u64>());
        prop_assert!(wraps.tracks.is_empty());
    }
}

#[test]
fn a_flow_that_begins_anew_inherits_no_wrap() {
    let later = Identity { key: 2, ..FLOW };
    assert_eq!(counted(&[total(60, 3 * GB, 0), of(later, last(120, GB, 0))]), Some(GB));
    assert_eq!(counted(&[total(60, 3 * GB, 3_000_000), last(120, GB, 1_000_000)]), Some(GB));
    assert_eq!(counted(&[total(60, 5000, 5), last(120, 300, 6)]), Some(300));
    assert_eq!(counted(&[total(60, 3 * GB, 0), last(70, 3 * GB, 0), last(120, GB, 0)]), Some(4 * GB));
    let mut after_a_reboot = last(600, GB, 0);
    after_a_reboot.report.start = Some(500 * SECOND);
    assert_eq!(counted(&[total(60, 3 * GB, 0), total(120, 6 * GB, 0), after_a_reboot]), Some(GB));
}

#[test]
fn a_total_that_is_known_to_be_unknown_has_no_count() {
    assert_eq!(counted(&[last(60, SPAN + 1000, 3_000_000)]), None);
    assert_eq!(counted(&[total(60, GB, 1_000_000), last(120, SPAN + GB + 1000, 5_000_000)]), None);
    let undated = Identity { is_unique: false, ..FLOW };
    assert_eq!(counted(&[of(undated, total(60, 3 * GB, 0)), of(undated, last(120, GB, 0))]), None);
    assert_eq!(counted(&[of(undated, total(60, GB, 0)), of(undated, last(120, 3 * GB, 0))]), Some(3 * GB));
    assert_eq!(counted(&[total(60, 3 * GB, 0), total(60, 500, 0), last(120, 900, 0)]), None);
}

#[test]
fn reports_that_differ_in_another_field_may_be_of_one_flow_or_of_two() {
    let other = |it| of(Identity { variant: 7, ..FLOW }, it);
    assert_eq!(counted(&[other(total(60, 3 * GB, 0)), last(120, GB, 0)]), None);
    assert_eq!(counted(&[other(total(60, GB, 0)), last(120, 3 * GB, 0)]), Some(3 * GB));
    assert_eq!(counted(&[other(total(60, 3 * GB, 0)), total(60, 500, 0), last(120, GB, 0)]), Some(GB));
}

#[test]
fn a_firewalls_updates_add_up() {
    let connection = |updates: &[u64], whole| {
        let updates = updates.iter().zip(1..).map(|(&bytes, n)| sighting(60 * n, bytes, 0, Meaning::Update));
        counted(&Vec::from_iter(updates.chain([last(6000, whole, 0)])))
    };
    assert_eq!(connection(&[5000, 300], 5400), Some(5400));
    assert_eq!(connection(&[GB; 9], 9 * GB), Some(9 * GB));
    assert_eq!(connection(&[3 * GB; 70], 211 * GB), Some(211 * GB));
    assert_eq!(connection(&[1000, 2000], 2500), Some(2500));
    assert_eq!(connection(&[3 * GB, GB], 5 * GB), None);
}

#[test]
fn packets_wrap_too() {
    let wide = |second, packets: u64, meaning| {
        let mut it = sighting(second, 0, packets, meaning);
        it.report.bytes = Some(Total { value: 100 * packets, bits: 64 });
        it
    };
    let mut wraps = Wraps::default();
    row(&mut wraps, &wide(60, 3 * GB, Meaning::Total));
    assert_eq!(row(&mut wraps, &wide(120, 5 * GB, Meaning::Final)).packets, Some(5 * GB as i64));
}

#[test]
fn a_flood_of_small_flows_pushes_out_no_large_one() {
    let (mut wraps, small) = (Wraps::default(), |key| Identity { key, ..FLOW });
    row(&mut wraps, &total(60, 3 * GB, 3_000_000));
    for key in 2..100_000 {
        row(&mut wraps, &of(small(key), total(61, 900_000_000, 600_000)));
    }
    assert_eq!(sum(&mut wraps, &[last(120, 5 * GB, 5_000_000)]), Some(5 * GB));
    assert_eq!(sum(&mut wraps, &[of(small(3), last(120, GB, 700_000))]), Some(GB));
}

#[test]
fn scattered_reports_count_as_at_one_listener() {
    let (other, undated) = (Identity { variant: 7, ..FLOW }, Identity { is_unique: false, ..FLOW });
    let update = |second, bytes| sighting(second, bytes, 0, Meaning::Update);
    for mut sightings in [
        vec![total(60, 3 * GB, 0), last(120, 5 * GB, 0)],
        vec![total(60, 3 * GB, 0), of(Identity { key: 2, ..FLOW }, last(120, GB, 0))],
        vec![total(60, GB, 1_000_000), last(120, SPAN + GB + 1000, 5_000_000)],
        vec![of(undated, total(60, 3 * GB, 0)), of(undated, last(90_000, GB, 0))],
        vec![
            of(undated, total(60, 3 * GB, 0)),
            of(undated, last(70, 3 * GB, 0)),
            of(undated, last(120, GB, 0)),
        ],
        vec![of(other, total(60, 3 * GB, 0)), last(120, GB, 0)],
        vec![
            total(60, 3 * GB, 0),
            of(other, total(60, 500, 0)),
            of(other, last(70, 600, 0)),
            last(120, 5 * GB, 0),
        ],
        vec![update(60, 3 * GB), update(120, 3 * GB), update(180, 3 * GB), last(240, 10 * GB, 0)],
        vec![update(60, 3 * GB), update(120, GB), last(240, 5 * GB, 0)],
    ] {
        let expected = counted(&sightings).unwrap_or(0) as i64;
        for _ in 0..sightings.len() {
            sightings.rotate_left(1);
            assert_eq!(scattered(&sightings), expected, "{sightings:?}");
        }
    }
}

#[test]
fn rows_that_are_gone_take_no_wrap_with_them() {
    let (mut first, mut table, reports) = (Wraps::default(), Table::default(), flow_of(&[GB; 14], 1000));
    reports[..13].iter().for_each(|it| table.store(&mut first, it));
    table.0.drain(..12);
    table.store(&mut Wraps::default(), &reports[13]);
    assert_eq!(table.settle(), 14 * GB as i64);
    table.0.remove(0);
    assert_eq!(table.settle(), 14 * GB as i64);
}

#[test]
fn a_correction_that_is_stored_twice_is_taken_back() {
    let undated = |it| of(Identity { is_unique: false, ..FLOW }, it);
    let reports = [last(180, 9 * GB, 0), total(60, 3 * GB, 0), total(120, 6 * GB, 0)];
    for (reports, whole) in [(reports, 9 * GB as i64), (reports.map(undated), 0)] {
        let mut table = Table::default();
        for report in &reports {
            table.store(&mut Wraps::default(), report);
            table.settle();
        }
        assert!(table.0.len() > reports.len());
        for row in table.0.clone() {
            table.0.push(row);
            assert_eq!(table.settle(), whole);
        }
    }
}

#[test]
fn folding_keeps_the_wraps_of_reports_that_are_under_a_second_apart() {
    let mut reports = flow_of(&[GB; 100], 0);
    reports.iter_mut().for_each(|it| it.report.end /= 100);
    assert_eq!(counted(&reports), Some(100 * GB));
}

#[test]
fn a_text_that_is_no_note_is_passed_over() {
    let text = Note::of(&last(60, GB, 0), Some(TABLE), Some(7)).text(1);
    assert_eq!(Note::read(&text).map(|note| note.report), Some(last(60, GB, 0).report));
    assert!((0..text.len()).all(|length| Note::read(&text[..length]).is_none()));
    assert_eq!(Note::read("ééééééééé"), None);
}

#[test]
fn the_file_keeps_its_shape() {
    format::shape::check(file::HEAD);
    format::shape::check(file::CHANGES);
    format::shape::check(note::KIND);
}
