//! Labels in the slices of holders that are out, in rows that no catalog lists.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch, StringArray};
use layout::{AppendId, Slot, Table, encode};
use store::{Staged, Unmarked};

use crate::rig::Rig;

#[tokio::test]
async fn a_stand_in_finds_a_lost_label_just_if_a_holder_that_is_out_would_have() {
    for columns in [&["size", "note", "wide"][..], &["note", "size"]] {
        let rig = Rig::start(columns).await;
        let (note, mut kept) = (rig.table.schema.find("note").unwrap(), Table::clone(&rig.table));
        assert!(kept.labels.admit(note, "kept"));
        let mut written = kept.clone();
        assert!(written.labels.admit(note, "lost"));
        let others = ["kept", "255.255.255.255", "0.0.0.0", "::1", "on the heap", ""];
        let notes = (0..40).map(|row| if row == 17 { "lost" } else { others[row % others.len()] });
        let array = |&name: &&str| -> ArrayRef {
            match name {
                "note" => Arc::new(StringArray::from_iter_values(notes.clone())),
                _ => Arc::new(Int64Array::from_iter_values(0..40)),
            }
        };
        let batch = RecordBatch::try_new(written.schema.arrow(), columns.iter().map(array).collect());
        let (append, group, born) = (AppendId(1), rig.scan.group, rig.scan.snapshot);
        let mut with_the_label = Vec::new();
        for piece in encode(&written, batch.unwrap()).unwrap().pieces {
            let slot = piece.slot;
            with_the_label.extend((!kept.names_all_of(slot, &piece.lanes.unpack().unwrap())).then_some(slot));
            let staged = Staged { append, table: kept.id, group, born, provenance: None, piece };
            rig.member(slot).store.put(staged).await.unwrap();
        }
        assert_eq!(with_the_label.len(), 1);

        let (reader, rows) = (&rig.outsiders().next().unwrap().reader, Unmarked::Piece(append));
        for first in 0..14 {
            let out = [0, 1, 5, 9].map(|step| Slot((first + step) % 14));
            let left = Slot::all().filter(|slot| !out.contains(slot));
            let holders = BTreeMap::from_iter(left.map(|slot| (slot, rig.scan.member(slot))));
            let is_hidden = out.contains(&with_the_label[0]);
            assert_eq!(reader.has_hidden_labels_of(&kept, rows, &holders).await, Some(!is_hidden));
            assert_eq!(reader.has_hidden_labels_of(&written, rows, &holders).await, Some(true));
            assert_eq!(
                reader.has_hidden_labels_of(&kept, Unmarked::Piece(AppendId(2)), &holders).await,
                None
            );
        }
    }
}
