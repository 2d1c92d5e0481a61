//! Appends of every type are encoded, sent, joined into a stripe, partly lost, and read back.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch, StringArray};
use arrow::row::{RowConverter, SortField};
use code::Decoder;
use pack::{Packed, Selection};
use proptest::prelude::*;
use serde::{Serialize, de::DeserializeOwned};
use shardcount_layout::*;

const TYPES: [Type; 10] = [
    Type::Timestamp,
    Type::Int,
    Type::Varchar,
    Type::Boolean,
    Type::SmallInt,
    Type::BigInt,
    Type::Decimal { precision: 18, scale: 2 },
    Type::Double,
    Type::Date,
    Type::Timestamp,
];
const TIME: ColumnId = ColumnId(0);
const INDEX: ColumnId = ColumnId(1);
const TEXT: ColumnId = ColumnId(2);

fn table(types: &[Type]) -> Table {
    let columns = types.iter().enumerate().map(|(i, &ty)| (format!("c{i}"), ty, true)).collect();
    let schema = Schema::new(columns, None, vec!["c1".into()]).unwrap();
    Table { id: TableId(1), name: "t".into(), schema, labels: Labels::default() }
}

/// A string, and a word for every other column, cut down to its type.
type Row = (Option<String>, [Option<i64>; TYPES.len()]);

fn batch(table: &Table, rows: &[Row]) -> RecordBatch {
    let array = |id: ColumnId| -> ArrayRef {
        let words = rows.iter().map(|row| row.1[usize::from(id.0)]);
        let words: Int64Array = match table.schema.column(id).ty {
            Type::Varchar => return Arc::new(rows.iter().map(|row| row.0.clone()).collect::<StringArray>()),
            Type::Decimal { .. } => words.map(|word| Some(word? % 10i64.pow(18))).collect(),
            _ => words.collect(),
        };
        let (_, values, nulls) = words.into_parts();
        Values::Words { values: values.to_vec(), nulls }.to_arrow(table, id).unwrap()
    };
    RecordBatch::try_new(table.schema.arrow(), table.schema.ids().map(array).collect()).unwrap()
}

fn sent<T: Serialize + DeserializeOwned + PartialEq + std::fmt::Debug>(value: &T) -> T {
    let received = postcard::from_bytes(&postcard::to_stdvec(value).unwrap()).unwrap();
    assert_eq!(&received, value);
    received
}

fn stored(directory: &Directory) -> Vec<u8> {
    postcard::to_stdvec(&StoredDirectory::from(directory.clone())).unwrap()
}

fn is_as_written(Piece { slot, directory, lanes, digests }: &Piece) -> bool {
    let Ok(lanes) = lanes.unpack() else { return false };
    let found = content_digest(*slot, directory, lanes.iter().map(|(lane, symbols)| (*lane, symbols)));
    digests.get(usize::from(slot.0)).is_some_and(|written| found == Ok(Digest::EMPTY.mix(written.0)))
}

#[derive(Default)]
struct Fragment {
    directory: Directory,
    lanes: BTreeMap<Lane, Vec<i64>>,
    digest: Digest,
}

impl Fragment {
    fn join(&mut self, piece: &Piece, snapshot: Snapshot) {
        let zones = self.directory.append(&piece.directory, snapshot);
        for (lane, symbols) in &piece.lanes.unpack().unwrap() {
            let joined = self.lanes.entry(*lane).or_default();
            joined.resize(self.directory.span(*lane, zones.clone()).start, 0);
            joined.extend(symbols.to_vec());
        }
        self.digest = self.digest.mix(piece.digests[usize::from(piece.slot.0)].0);
    }

    fn lane(&self, lane: Lane) -> Vec<i64> {
        let mut symbols = self.lanes.get(&lane).cloned().unwrap_or_default();
        symbols.resize(self.directory.lane_len(lane), 0);
        symbols
    }
}

/// A lane at one position, decoded from the last ten slots.
fn rebuilt(table: &Table, fragments: &[Fragment], lane: Lane, target: Position) -> Packed {
    let family = table.schema.column(lane.column).family;
    let from = std::array::from_fn(|i| table.schema.diagonal().position(family, Slot(i as u8 + 4)));
    let inputs: [_; DATA] = std::array::from_fn(|i| fragments[i + 4].lane(lane));
    let mut symbols = Vec::new();
    Decoder::new(from).rebuild(target, &inputs.each_ref().map(Vec::as_slice), &mut symbols);
    Packed::compress(&symbols)
}

/// Compares bits, so NaN equals itself and -0.0 differs from 0.0.
fn records(columns: &[ArrayRef]) -> Vec<Vec<u8>> {
    let fields = columns.iter().map(|array| SortField::new(array.data_type().clone())).collect();
    let rows = RowConverter::new(fields).unwrap().convert_columns(columns).unwrap();
    rows.iter().map(|row| row.data().to_vec()).collect()
}

/// Reads a column, and checks that sparse reads, ranges and bounds agree with the full read.
fn read(table: &Table, fragments: &[Fragment], column: ColumnId, slice: Slice, zones: usize) -> ArrayRef {
    let directory = &fragments[0].directory;
    let symbols =
        Symbols::new(Lane::of(column).map(|lane| rebuilt(table, fragments, lane, slice.position())));
    let mut all = Selection::none(directory.lines_before(zones));
    directory.zones().take(zones).for_each(|zone| all.set_range(zone.lines_of(slice)));
    let read = |lines: &Selection| sent(&Values::read(table, column, &symbols, directory, lines).unwrap());
    let values = read(&all);

    let mut thirds = all.clone();
    thirds.narrow(&vec![0x9249_2492_4924_9249; all.words().len()]);
    let places: Vec<_> =
        all.ones().enumerate().filter(|(_, line)| thirds.contains(*line)).map(|one| one.0).collect();
    assert_eq!(read(&thirds), values.take(&places).unwrap());

    if table.schema.column(column).ty.is_integer_like() {
        let some = values.words().first().copied().unwrap_or(7);
        for (lo, hi) in [(some, some), (i64::MIN, some), (some, i64::MAX), (0, 0), (1, 0), (-HOUR, HOUR - 1)]
        {
            let mut kept = all.clone();
            retain_between(table, column, &symbols, directory, lo, hi, &mut kept).unwrap();
            let passes =
                |row: &(usize, usize)| values.word(row.0).is_some_and(|word| (lo..=hi).contains(&word));
            assert!(kept.ones().eq(all.ones().enumerate().filter(passes).map(|row| row.1)));
        }
    }
    let zone_of_row = (0..zones).flat_map(|zone| directory.zone(zone).lines_of(slice).map(move |_| zone));
    for (row, zone) in zone_of_row.enumerate().filter(|_| [TIME, INDEX].contains(&column)) {
        let bounds = if column == TIME { directory.zone(zone).time } else { directory.bounds(column, zone) };
        match values.word(row) {
            Some(word) => assert!(bounds.is_some_and(|(lo, hi)| (lo..=hi).contains(&word))),
            None => {
                assert!(if column == TIME { bounds.is_none() } else { directory.has_nulls(column, zone) })
            }
        }
    }
    values.to_arrow(table, column).unwrap()
}

fn check(appends: &[Vec<Row>]) {
    let mut table = table(&TYPES);
    let mut fragments: Vec<_> = Slot::all().map(|_| Fragment::default()).collect();
    let mut summary = Summary::default();
    for (snapshot, rows) in appends.iter().enumerate() {
        let encoded = encode(&table, batch(&table, rows)).unwrap();
        for (fragment, piece) in fragments.iter_mut().zip(&encoded.pieces) {
            assert!(is_as_written(piece));
            fragment.join(&sent(piece), Snapshot(snapshot as u64));
        }
        summary.merge(&encoded.summary);
        table.labels.admit(TEXT, ["tcp", "udp"][snapshot % 2]);
    }
    let (table, directory) = (sent(&table), sent(&fragments[0].directory));
    assert_eq!(directory.summary(), summary);
    let stored: StoredDirectory = postcard::from_bytes(&stored(&directory)).unwrap();
    assert_eq!(stored.unpack(directory.len(), Arc::new(drop)).as_ref(), Ok(&directory));

    let mut expected = Vec::new();
    for (snapshot, rows) in appends.iter().enumerate() {
        expected.extend(records(batch(&table, rows).columns()));
        let zones = directory.zones_at(Snapshot(snapshot as u64));
        let columns =
            |slice| table.schema.ids().map(|id| read(&table, &fragments, id, slice, zones)).collect();
        let mut found: Vec<_> = Slice::all().map(columns).flat_map(|slice: Vec<_>| records(&slice)).collect();
        found.sort();
        expected.sort();
        assert_eq!(found, expected);
    }

    let position =
        |lane: Lane| table.schema.diagonal().position(table.schema.column(lane.column).family, Slot(2));
    let lanes = table.schema.ids().flat_map(Lane::of);
    let mut lanes: Vec<_> =
        lanes.map(|lane| (lane, rebuilt(&table, &fragments, lane, position(lane)))).collect();
    let digest =
        |lanes: &[(Lane, Packed)]| content_digest(Slot(2), &directory, lanes.iter().map(|l| (l.0, &l.1)));
    assert_eq!(digest(&lanes), Ok(fragments[2].digest));
    let mut rotten = lanes[0].1.to_vec();
    rotten[0] ^= 1;
    lanes[0].1 = Packed::encode(&rotten);
    assert_ne!(digest(&lanes), Ok(fragments[2].digest));
}

fn word() -> impl Strategy<Value = i64> {
    let doubles = [f64::NAN, -0.0, f64::INFINITY].map(|double| double.to_bits() as i64);
    let edges = [i64::MIN, i64::MAX, 1 << 55, -(1 << 55), 1 << 56, 0, HOUR];
    let near = (prop::sample::select([&edges[..], &doubles].concat()), -1..=1i64);
    prop_oneof![
        near.prop_map(|(edge, step)| edge.wrapping_add(step)),
        any::<i64>(),
        -9..9i64,
        -3 * HOUR..3 * HOUR
    ]
}

fn text() -> impl Strategy<Value = String> {
    #[rustfmt::skip]
    let tricky = vec![
        "", "tcp", "udp", "\0\0\0\0\0\0\0\0", "0.0.0.0", "255.255.255.255", "10.0.01.1", "1.2.3", "1.2.3.4 ", "::",
        "::1", "::ffff:1.2.3.4", "::ffff:102:304", "2001:DB8::1", "2001:db8:0:0:0:0:0:1", "fe80::1%0",
    ];
    prop_oneof![
        4 => prop::sample::select(tricky).prop_map(str::to_owned),
        1 => any::<std::net::IpAddr>().prop_map(|address| address.to_string()),
        1 => ".{0,40}",
    ]
}

fn row() -> impl Strategy<Value = Row> {
    (prop::option::weighted(0.8, text()), prop::array::uniform10(prop::option::weighted(0.8, word())))
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(96))]

    #[test]
    fn hostile_rows_come_back(appends in prop::collection::vec(prop::collection::vec(row(), 1..70), 1..4)) {
        check(&appends);
    }

    #[test]
    fn lone_rows_come_back(appends in prop::collection::vec(prop::collection::vec(row(), 1..2), 1..6)) {
        check(&appends);
    }

    #[test]
    fn a_forged_stored_directory_does_not_panic(
        rows in prop::collection::vec(row(), 1..70),
        damage in prop::collection::vec(any::<(prop::sample::Index, u8)>(), 40),
    ) {
        let table = table(&TYPES);
        let directory = encode(&table, batch(&table, &rows)).unwrap().pieces[0].directory.clone();
        for (place, byte) in damage {
            let mut bytes = stored(&directory);
            *place.get_mut(&mut bytes) = byte;
            _ = postcard::from_bytes::<StoredDirectory>(&bytes).map(|forged| forged.unpack(directory.len(), Arc::new(drop)).map(|it| (it.clone(), it.strays())));
        }
    }

    #[test]
    fn a_damaged_piece_is_refused_or_unchanged(row in row(), place: prop::sample::Index, byte: u8) {
        let table = table(&TYPES);
        let piece = encode(&table, batch(&table, &[row])).unwrap().pieces[0].clone();
        let mut bytes = postcard::to_stdvec(&piece).unwrap();
        *place.get_mut(&mut bytes) = byte;
        if let Ok(damaged) = postcard::from_bytes::<Piece>(&bytes) && is_as_written(&damaged) {
            prop_assert_eq!(damaged.lanes.unpack(), piece.lanes.unpack());
        }
    }
}

fn plain(rows: i64, gap: i64, text: impl Fn(i64) -> String) -> Vec<Row> {
    (0..rows).map(|row| (Some(text(row)), [Some(row * gap); TYPES.len()])).collect()
}

#[test]
fn many_zones_and_long_strings_come_back() {
    check(&[plain(12_000, 400_000, |row| "long ".repeat(if row % 4001 == 0 { 20_000 } else { 0 }))]);
}

#[test]
fn a_stripe_of_long_strings_and_of_short_ones_weighs_what_its_appends_do() {
    check(&[plain(1, 1, |_| "long ".repeat(200)), plain(50, 1, |_| "".into())]);
}

#[test]
fn heaps_are_even_and_rows_keep_their_slices_when_a_string_becomes_a_label() {
    let mut table = table(&TYPES);
    let long = "x".repeat(49);
    let rows = plain(100, 1, |row| if row % 10 == 3 { long.clone() } else { "".into() });
    let before = encode(&table, batch(&table, &rows)).unwrap().pieces;
    assert_eq!(before[0].directory.lane_len(Lane { column: TEXT, part: Part::High }), 7);

    assert!(table.labels.admit(TEXT, &long));
    let after = encode(&table, batch(&table, &rows)).unwrap().pieces;
    let numbers =
        |piece: &Piece| piece.lanes.unpack().unwrap().into_iter().find(|(lane, _)| lane.column == INDEX);
    assert!(before.iter().map(numbers).eq(after.iter().map(numbers)));
}

#[test]
fn hours_stay_apart_unless_that_pads_too_much() {
    let table = table(&TYPES);
    let summary =
        |rows, gap| encode(&table, batch(&table, &plain(rows, gap, |_| "".into()))).unwrap().summary;
    assert!(summary(5, HOUR).hourly && summary(2000, MINUTE).hourly);
    let scattered = summary(1000, HOUR);
    assert!(!scattered.hourly && scattered.weight <= 125);
    assert_eq!(summary(1, 0).time, Some((0, MINUTE - 1)));
}

#[test]
fn a_full_hour_is_cut_between_minutes_and_late_rows_are_strays() {
    let (table, mut rows) = (table(&TYPES), plain(48_000, HOUR / 48_000, |_| "".into()));
    rows.extend(plain(200, -HOUR / 20, |_| "".into()).into_iter().skip(1));
    let directory = encode(&table, batch(&table, &rows)).unwrap().pieces[0].directory.clone();
    let (late, timely): (Vec<_>, Vec<_>) = directory.zones().partition(|zone| zone.time.unwrap().0 < 0);
    let spells = (0..30).map(|spell| Some((2 * spell * MINUTE, 2 * (spell + 1) * MINUTE - 1)));
    assert!(timely.iter().map(|zone| zone.time).eq(spells));
    assert_eq!(late.len(), 10);
    assert!(directory.strays().ones().eq(late.into_iter().flat_map(|zone| zone.lines)));
}

#[test]
fn a_string_keeps_one_key_when_it_becomes_a_label() {
    let mut labels = Labels::default();
    let early = Texts::from_strings([Some("tcp")], labels.of(TEXT)).unwrap();
    assert!(labels.admit(TEXT, "tcp") && !labels.admit(TEXT, "::1") && !labels.admit(TEXT, "1.2.3.4"));
    let late = Texts::from_strings([Some("tcp"), Some("1.2.3.4")], labels.of(TEXT)).unwrap();
    assert!(late.is_all_tags() && !early.is_all_tags());
    assert_eq!(early.key(0, labels.of(TEXT)), late.key(0, labels.of(TEXT)));
}

#[test]
fn only_strings_seen_often_are_proposed_as_labels() {
    let (table, mut counter, mut proposed) = (table(&TYPES), LabelCounter::default(), BTreeSet::new());
    for append in 0..500 {
        let text = |row| if row == 0 { "common".into() } else { format!("rare {} {row}", append / 10) };
        proposed.extend(counter.observe(&table, &batch(&table, &plain(60, 1, text))));
    }
    assert_eq!(proposed, BTreeSet::from([(TEXT, "common".to_owned())]));
}
