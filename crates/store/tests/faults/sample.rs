//! A stripe of real pieces, and what reading any prefix of it must give.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch, StringArray, TimestampMicrosecondArray};
use layout::*;
use shardcount_store::{BatchId, FragmentError, Provenance, Staged, Store};

pub struct Sample {
    pub id: StripeId,
    pub entries: Vec<Entry>,
    pub staged: Vec<Staged>,
}

impl Sample {
    /// Appends of the given sizes. Only some have NULLs, only some a heap, and two share each snapshot.
    pub fn new(id: u64, slot: u8, sizes: &[i64]) -> Sample {
        let columns = [("at", Type::Timestamp), ("n", Type::BigInt), ("text", Type::Varchar)];
        let schema =
            Schema::new(columns.map(|(name, ty)| (name.into(), ty, true)).into(), None, vec![]).unwrap();
        let table = Table { id: TableId(1), name: "t".into(), schema, labels: Labels::default() };
        let (mut entries, mut staged) = (Vec::new(), Vec::new());
        for (index, &rows) in (0..).zip(sizes) {
            let number =
                |row: i64| (index % 3 != 1 || row % 4 > 0).then(|| row.wrapping_mul(0x1234_5678_9abc_def1));
            let text = |row| if index % 4 == 2 { format!("link {row} went down") } else { "10.0.0.1".into() };
            let arrays: Vec<ArrayRef> = vec![
                Arc::new(TimestampMicrosecondArray::from_iter_values((0..rows).map(|row| row * MINUTE / 50))),
                Arc::new(Int64Array::from_iter((0..rows).map(number))),
                Arc::new(StringArray::from_iter_values((0..rows).map(text))),
            ];
            let batch = RecordBatch::try_new(table.schema.arrow(), arrays).unwrap();
            let piece = encode(&table, batch).unwrap().pieces[usize::from(slot)].clone();
            let append = AppendId(id * 1000 + index);
            entries.push(Entry { append, snapshot: Snapshot(5 + index / 2) });
            staged.push(Staged {
                append,
                table: table.id,
                group: GroupId(1),
                born: Snapshot(index),
                provenance: Some(Provenance { batch: BatchId(append.0), edition: table.edition().into() }),
                piece,
            });
        }
        Sample { id: StripeId(id), entries, staged }
    }

    pub fn slot(&self) -> Slot {
        self.staged[0].piece.slot
    }

    pub fn prefix(&self, appends: usize) -> StripeName {
        let digest = self.entries[..appends].iter().fold(Digest::EMPTY, |digest, entry| digest.then(*entry));
        StripeName { id: self.id, appends: appends as u32, digest }
    }

    pub fn name(&self) -> StripeName {
        self.prefix(self.entries.len())
    }

    pub async fn commit(&self, store: &Store) {
        for staged in &self.staged {
            store.put(staged.clone()).await.unwrap();
        }
        store.extend(self.id, |from| self.entries.iter().copied().skip(from));
    }

    /// Reads the first `appends`, and panics if anything that it is given differs from their pieces.
    pub fn read(&self, store: &Store, appends: usize) -> Result<(), FragmentError> {
        store.extend(self.id, |from| self.entries.iter().copied().skip(from));
        let fragment = store.fragment(&self.prefix(appends))?;
        let directory = fragment.directory()?;
        let mut expected = Directory::default();
        for (Staged { piece, .. }, entry) in self.staged.iter().zip(&self.entries).take(appends) {
            let zones = expected.append(&piece.directory, entry.snapshot);
            let lanes = piece.lanes.unpack().unwrap();
            for lane in (0..3).map(ColumnId).flat_map(Lane::of) {
                let (symbols, mut found) = (fragment.lane(lane)?, Vec::new());
                assert_eq!(symbols.len(), directory.lane_len(lane));
                symbols.decode(directory.span(lane, zones.clone()), &mut found);
                let written = lanes.iter().find(|(other, _)| *other == lane);
                assert_eq!(found, written.map_or(vec![0; found.len()], |(_, symbols)| symbols.to_vec()));
            }
        }
        assert_eq!(directory.prefix(fragment.zones()), expected);
        assert_eq!((fragment.lines(), fragment.slot()), (expected.lines(), self.staged[0].piece.slot));
        Ok(())
    }
}
