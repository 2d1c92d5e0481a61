//! Invariant 1 as far as it is arithmetic: for every number of families, slot and slice.

use shardcount_layout::{
    DATA, Diagonal, Family, FamilySet, MAX_FAMILIES, Schema, SchemaError, Slice, Slot, Type, WIDTH,
};

fn places() -> impl Iterator<Item = (Slot, Slice)> {
    Slot::all().flat_map(|slot| Slice::all().map(move |slice| (slot, slice)))
}

fn slots_seeing(diagonal: Diagonal, slice: Slice, families: [u8; 2]) -> usize {
    let families: FamilySet = families.map(Family).into_iter().collect();
    Slot::all().filter(|&slot| diagonal.sees(slot, slice).contains_all(families)).count()
}

#[test]
fn a_slot_sees_what_it_stores_and_never_everything() {
    for diagonal in (2..=MAX_FAMILIES).map(Diagonal::new) {
        for (slot, slice) in places() {
            let sees = diagonal.sees(slot, slice);
            assert_ne!(sees, diagonal.all());
            for family in diagonal.all().iter() {
                assert_eq!(diagonal.slot(family, diagonal.position(family, slot)), slot);
                if diagonal.holder(family, slice) == slot || diagonal.may_decode(slot, family) {
                    assert!(sees.contains(family), "{diagonal:?}, slot {slot}, slice {slice}");
                }
            }
        }
    }
}

#[test]
fn any_two_families_can_meet() {
    for slice in Slice::all() {
        let mut of_three = [[0, 1], [0, 2], [1, 2]].map(|pair| slots_seeing(Diagonal::new(3), slice, pair));
        of_three.sort();
        assert_eq!(of_three, [4, 5, 5]);
        for families in 4..=MAX_FAMILIES as u8 {
            for (a, b) in (0..families).flat_map(|a| (0..a).map(move |b| (a, b))) {
                assert!(slots_seeing(Diagonal::new(families.into()), slice, [a, b]) >= 6);
            }
        }
    }
}

#[test]
fn of_two_holders_one_may_see_both_families() {
    for diagonal in (3..=MAX_FAMILIES).map(Diagonal::new) {
        let pairs = diagonal.all().iter().flat_map(|a| diagonal.all().iter().map(move |b| (a, b)));
        for (slice, (a, b)) in Slice::all().flat_map(|slice| pairs.clone().map(move |pair| (slice, pair))) {
            let sees = |own, other| diagonal.sees(diagonal.holder(own, slice), slice).contains(other);
            assert!(sees(a, b) || sees(b, a), "{diagonal:?}, slice {slice}");
        }
    }
}

#[test]
fn each_of_two_families_has_a_stand_in_after_four_losses() {
    for (slice, family) in Slice::all().flat_map(|slice| [(slice, 0), (slice, 1)]) {
        assert!(slots_seeing(Diagonal::new(2), slice, [family; 2]) >= 5, "slice {slice}");
    }
}

/// A slot is shown all that it may see, and solves its parity if just one row of the line is unknown.
#[test]
fn parity_completes_no_record_however_short_the_line() {
    for diagonal in (2..=MAX_FAMILIES).map(Diagonal::new) {
        for ((slot, slice), rows) in places().flat_map(|place| (1..=DATA).map(move |rows| (place, rows))) {
            let knows = |family| {
                let shown = |slice| diagonal.sees(slot, slice).contains(family);
                let solves = diagonal.parity_slots(family).contains(&slot)
                    && Slice::all().take(rows).all(|other| other == slice || shown(other));
                shown(slice) || solves
            };
            let complete = usize::from(slice.0) < rows && diagonal.all().iter().all(knows);
            assert!(!complete, "{diagonal:?}, slot {slot}, slice {slice}, {rows} rows");
        }
    }
}

/// Stored data would leak if the choice ever changed, as a slot would be shown what it was denied.
#[test]
fn who_is_blind_to_what_never_changes() {
    let blind = |families, slice| -> [u8; WIDTH] {
        let diagonal = Diagonal::new(families);
        let unseen = |slot| diagonal.all().without(diagonal.sees(Slot(slot as u8), Slice(slice)));
        std::array::from_fn(|slot| unseen(slot).iter().next().unwrap().0)
    };
    assert_eq!(blind(3, 0), [2, 0, 0, 2, 0, 0, 1, 0, 1, 1, 2, 1, 2, 1]);
    assert_eq!(blind(4, 7), [3, 3, 0, 0, 0, 3, 0, 1, 2, 1, 2, 2, 1, 3]);
}

fn schema(columns: &[(&str, Type)], families: &[&[&str]], index: &[&str]) -> Result<Schema, SchemaError> {
    let names = |names: &[&str]| names.iter().map(|name| name.to_string()).collect();
    Schema::new(
        columns.iter().map(|&(name, ty)| (name.to_owned(), ty, true)).collect(),
        (!families.is_empty()).then(|| families.iter().copied().map(names).collect()),
        names(index),
    )
}

#[test]
fn default_families_join_keys_with_measures_and_part_identities() {
    let columns = [
        ("at", Type::Timestamp),
        ("user_id", Type::Int),
        ("src_ip", Type::Varchar),
        ("dst_ip", Type::Varchar),
        ("method", Type::Varchar),
        ("status", Type::SmallInt),
        ("size", Type::BigInt),
        ("message", Type::Varchar),
    ];
    let schema = schema(&columns, &[], &[]).unwrap();
    let families = |names: [&str; 3]| schema.families_of(&names.map(|name| schema.find(name).unwrap())).len();
    assert_eq!(families(["method", "status", "size"]), 1);
    assert_eq!(families(["user_id", "src_ip", "dst_ip"]), 3);
}

#[test]
fn any_plain_table_gets_families() {
    let kinds = [("n", Type::BigInt), ("ip_", Type::Varchar), ("at", Type::Timestamp), ("k", Type::Int)];
    for (len, choice) in (2..=7).flat_map(|len| (0..1 << (2 * len)).map(move |choice| (len, choice))) {
        let column = |i: usize| {
            let (name, ty) = kinds[choice >> (2 * i) & 3];
            (format!("{name}{i}"), ty, true)
        };
        let schema = Schema::new((0..len).map(column).collect(), None, Vec::new()).unwrap();
        assert_eq!(schema.diagonal().families(), len.min(4));
    }
}

#[test]
fn declarations_that_would_expose_records_are_refused() {
    let columns = ["a", "b", "c", "d", "e", "f"].map(|name| (name, Type::Int));
    let refusal = |families: &[&[&str]], index: &[&str]| schema(&columns, families, index).unwrap_err();
    assert_eq!(refusal(&[&["a", "b", "c"], &["d", "e", "f"]], &[]), SchemaError::FamilyCount { least: 3 });
    assert_eq!(
        refusal(&[&["a", "b", "c", "d"], &["e"], &["f"]], &[]),
        SchemaError::FamilyTooLarge { most: 3 }
    );
    assert_eq!(refusal(&[&["a", "b", "c"], &["d", "e"], &["f"]], &["f"]), SchemaError::FamilyExposed);
    assert_eq!(refusal(&[&["a", "b", "c"], &["d"], &["f"]], &[]), SchemaError::NoFamily("e".into()));
    assert_eq!(
        refusal(&[&["a", "b", "c"], &["d", "e"], &["f", "a"]], &[]),
        SchemaError::Repeated("a".into())
    );
    assert_eq!(refusal(&[], &["a", "b", "c", "d"]), SchemaError::FamilyExposed);
    assert_eq!(schema(&columns[..1], &[], &[]), Err(SchemaError::ColumnCount));
}
