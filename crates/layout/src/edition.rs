//! Which definition of a table some symbols were encoded with.
//!
//! Symbols name columns and labels by number. In one history of the catalog both lists only grow, so any later definition
//! decodes them. But `recover` gives the numbers of a lost end to other columns and labels. An edition therefore has the
//! length and a digest of each list, and a definition decodes the symbols just if its own lists begin with those.

use pack::Packed;
use serde::{Deserialize, Serialize};

use crate::texts::FIRST_IPV4;
use crate::{Column, ColumnId, Digest, Lane, Part, Slot, Table, TableId, Type};

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Edition {
    pub table: TableId,
    columns: u16,
    of_columns: Digest,
    /// How many each column has, if any.
    labels: Vec<(ColumnId, u16)>,
    of_labels: Digest,
}

impl Edition {
    fn label_count(&self) -> usize {
        self.labels.iter().map(|&(_, count)| usize::from(count)).sum()
    }

    /// What the symbols of both need. They must be of one history.
    #[must_use]
    pub fn union(mut self, other: &Edition) -> Edition {
        if other.columns > self.columns {
            (self.columns, self.of_columns) = (other.columns, other.of_columns);
        }
        if other.label_count() > self.label_count() {
            (self.labels, self.of_labels) = (other.labels.clone(), other.of_labels);
        }
        self
    }
}

/// Editions are stored, so this must never change.
fn digest_of(columns: &[Column]) -> Digest {
    columns.iter().fold(Digest::EMPTY, |digest, Column { name, ty, nullable, family, added }| {
        let flags = [family.0, u8::from(*nullable), u8::from(*added)];
        digest.mix_bytes(name.as_bytes()).mix_bytes(ty.to_string().as_bytes()).mix_bytes(&flags)
    })
}

impl Table {
    pub fn edition(&self) -> Edition {
        let (columns, dictionaries) = (self.schema.columns(), || self.labels.dictionaries());
        Edition {
            table: self.id,
            columns: columns.len() as u16,
            of_columns: digest_of(columns),
            labels: dictionaries().map(|(column, labels)| (column, labels.len() as u16)).collect(),
            of_labels: dictionaries()
                .fold(Digest::EMPTY, |digest, (_, labels)| digest.mix(labels.digest().0)),
        }
    }

    /// Whether symbols of that edition have under this definition the values that were appended, whatever its id and name.
    pub fn decodes(&self, edition: &Edition) -> bool {
        let of_labels = edition.labels.iter().try_fold(Digest::EMPTY, |digest, &(column, count)| {
            Some(digest.mix(self.labels.of(column).digest_of_first(count.into())?.0))
        });
        self.schema.columns().get(..edition.columns.into()).map(digest_of) == Some(edition.of_columns)
            && of_labels == Some(edition.of_labels)
    }

    /// Whether the slot has tags of this column as they are, and not only their parity.
    pub fn shows_labels(&self, slot: Slot, column: &Column) -> bool {
        column.ty == Type::Varchar && self.schema.diagonal().position(column.family, slot).slice().is_some()
    }

    /// Whether it has every column that the slot has lanes of, and every label that those show.
    pub fn names_all_of(&self, slot: Slot, lanes: &[(Lane, Packed)]) -> bool {
        lanes.iter().filter(|(_, symbols)| !symbols.is_zero()).all(|(lane, symbols)| {
            let Some(column) = self.schema.columns().get(usize::from(lane.column.0)) else { return false };
            let unknown = self.labels.of(lane.column).len() as i64 + 1..FIRST_IPV4;
            let has_tags = lane.part == Part::Low && self.shows_labels(slot, column);
            !has_tags || !symbols.to_vec().iter().any(|tag| unknown.contains(tag))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Family, Labels, Schema, Snapshot};

    fn table(added: Option<Type>, labels: &[&str]) -> Table {
        let columns = ["a", "b", "c"].map(|name| (name.to_owned(), Type::Varchar, true));
        let mut schema = Schema::new(columns.into(), None, Vec::new()).unwrap();
        if let Some(ty) = added {
            schema = schema.with_column("d".into(), ty, Family(0), Snapshot(7)).unwrap();
        }
        let mut table = Table { id: TableId(1), name: "t".into(), schema, labels: Labels::default() };
        assert!(labels.iter().all(|label| table.labels.admit(ColumnId(1), label)));
        table
    }

    #[test]
    fn only_a_definition_that_continues_an_edition_decodes_it() {
        let edition = table(Some(Type::Int), &["up", "down"]).edition();
        let decodes = |added, labels| table(added, labels).decodes(&edition);
        assert!(decodes(Some(Type::Int), &["up", "down"]));
        assert!(decodes(Some(Type::Int), &["up", "down", "testing"]));
        assert!(!decodes(Some(Type::Int), &["up"]));
        assert!(!decodes(Some(Type::Int), &["up", "testing", "down"]));
        assert!(!decodes(Some(Type::Date), &["up", "down"]));
        assert!(!decodes(None, &["up", "down"]));
    }

    #[test]
    fn a_union_needs_the_columns_of_one_and_the_labels_of_the_other() {
        let [wider, wordier] = [table(Some(Type::Int), &[]), table(None, &["up"])].map(|it| it.edition());
        let both = table(Some(Type::Int), &["up"]).edition();
        assert_eq!([wider.clone().union(&wordier), wordier.union(&wider)], [both.clone(), both]);
    }
}
