//! A few strings of a large fragment are read from a few of its blocks.

use std::net::Ipv6Addr;
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, StringArray};
use layout::{
    AppendId, ColumnId, Digest, Entry, GroupId, Labels, Schema, Slice, Snapshot, StripeId, Table, TableId,
    Type, Values, encode,
};
use pack::Selection;
use shardcount_store::Staged;

use crate::disk::MemoryDisk;
use crate::open;
use crate::sample::Sample;

/// They do not repeat, so their heap is in blocks.
fn string(number: u64, with_text: bool) -> Option<String> {
    let noise = Digest::EMPTY.mix(number).0;
    match noise % 8 {
        0 => None,
        1 | 2 => Some("10.0.0.1".into()),
        3 if with_text => Some(format!("{noise:x}")),
        _ => Some(Ipv6Addr::from(u128::from(noise) << 64 | u128::from(Digest(noise).mix(1).0)).to_string()),
    }
}

#[tokio::test]
async fn few_strings_are_the_same_from_their_blocks_as_from_whole_lanes() {
    for with_text in [false, true] {
        let columns = ["a", "b", "c"].map(|name| (name.into(), Type::Varchar, true));
        let schema = Schema::new(columns.into(), None, vec![]).unwrap();
        let table = Table { id: TableId(1), name: "t".into(), schema, labels: Labels::default() };
        let column = ColumnId(0);
        let holder = table.schema.diagonal().holder(table.schema.column(column).family, Slice(0));
        let mut sample = Sample { id: StripeId(1), entries: Vec::new(), staged: Vec::new() };
        for number in 0..200 {
            let rows = number << 16..(number << 16) + 1 + number * 37 % 2000;
            let strings: ArrayRef = Arc::new(StringArray::from_iter(rows.map(|row| string(row, with_text))));
            let batch = RecordBatch::try_new(table.schema.arrow(), vec![strings; 3]).unwrap();
            let piece = encode(&table, batch).unwrap().pieces[usize::from(holder.0)].clone();
            let (append, born) = (AppendId(number), Snapshot(number));
            sample.entries.push(Entry { append, snapshot: Snapshot(number + 1) });
            sample.staged.push(Staged {
                append,
                table: table.id,
                group: GroupId(1),
                born,
                provenance: None,
                piece,
            });
        }
        let store = open(&MemoryDisk::new()).await;
        sample.commit(&store).await;
        store.seal(&sample.name()).await.unwrap();
        let fragment = store.fragment(&sample.name()).unwrap();
        let (directory, whole) = (fragment.directory().unwrap(), fragment.symbols(column).unwrap());
        let mut least = usize::MAX;
        for round in 0..400u64 {
            let (mut lines, draw) =
                (Selection::none(fragment.lines()), |at| Digest(round).mix(at).0 as usize);
            let (first, spread) = (draw(0), [5, 1100, 3000, fragment.lines()][draw(1) % 4]);
            (0..1 + round % 5)
                .for_each(|at| lines.set((first / 2 + draw(2 + at) % spread) % fragment.lines()));
            let few = fragment.symbols_of(column, &lines, true).unwrap();
            for part in lines.parts(1).chain(lines.parts(2)).chain(lines.parts(9)) {
                let read = |symbols| Values::read(&table, column, symbols, &directory, &part).unwrap();
                assert!(read(&few) == read(&whole), "round {round}");
            }
            least = least.min(if few.high.is_zero() { usize::MAX } else { few.byte_len() });
        }
        assert!(least * 10 < whole.byte_len(), "{least} of {} bytes", whole.byte_len());
    }
}
