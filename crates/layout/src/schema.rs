//! A table's columns, their types, and how they fall into families.

use std::fmt;
use std::ops::RangeInclusive;
use std::sync::Arc;

use arrow::datatypes::{DataType, Field, SchemaRef, TimeUnit};
use serde::{Deserialize, Serialize};

use crate::diagonal::MAX_FAMILIES;
use crate::{ColumnId, Diagonal, Family, FamilySet, Labels, Snapshot, TableId, families};

pub const MAX_COLUMNS: usize = 512;
pub const MAX_INDEX_COLUMNS: usize = 4;
/// The years 1 to 9999, which are those that RFC 3339 and every client can write.
pub const DAYS: RangeInclusive<i64> = -719_162..=2_932_896;
/// The catalog keeps every producer's name.
pub const MAX_PRODUCER_BYTES: usize = 200;
/// An operation of a query makes at most 4 MiB, and no row can be deleted. So a longer string would break queries on
/// its column for good.
pub const MAX_STRING_BYTES: usize = 4_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Type {
    Boolean,
    SmallInt,
    Int,
    BigInt,
    Decimal {
        precision: u8,
        scale: u8,
    },
    Double,
    Varchar,
    Date,
    Timestamp,
    /// Stored and read as a `Timestamp` is. Only SQL tells the two apart. It needs a floor of version 4.
    TimestampTz,
}

impl Type {
    /// The type that is displayed as `name`.
    pub fn named(name: &str) -> Option<Type> {
        use Type::*;
        if let Some(digits) = name.strip_prefix("DECIMAL(") {
            let (precision, scale) = digits.strip_suffix(')')?.split_once(',')?;
            return Some(Decimal { precision: precision.parse().ok()?, scale: scale.parse().ok()? });
        }
        [Boolean, SmallInt, Int, BigInt, Double, Varchar, Date, Timestamp, TimestampTz]
            .into_iter()
            .find(|ty| ty.to_string() == name)
    }

    pub fn arrow(self) -> DataType {
        match self {
            Type::Boolean => DataType::Boolean,
            Type::SmallInt => DataType::Int16,
            Type::Int => DataType::Int32,
            Type::BigInt => DataType::Int64,
            Type::Decimal { precision, scale } => DataType::Decimal128(precision, scale as i8),
            Type::Double => DataType::Float64,
            Type::Varchar => DataType::Utf8,
            Type::Date => DataType::Date32,
            Type::Timestamp | Type::TimestampTz => DataType::Timestamp(TimeUnit::Microsecond, None),
        }
    }

    pub fn is_timestamp(self) -> bool {
        matches!(self, Type::Timestamp | Type::TimestampTz)
    }

    /// Whether values are ordered as their words are.
    pub fn is_integer_like(self) -> bool {
        !matches!(self, Type::Double | Type::Varchar)
    }
}

impl fmt::Display for Type {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Type::Boolean => "BOOLEAN",
            Type::SmallInt => "SMALLINT",
            Type::Int => "INT",
            Type::BigInt => "BIGINT",
            Type::Decimal { precision, scale } => return write!(f, "DECIMAL({precision},{scale})"),
            Type::Double => "DOUBLE",
            Type::Varchar => "VARCHAR",
            Type::Date => "DATE",
            Type::Timestamp => "TIMESTAMP",
            Type::TimestampTz => "TIMESTAMPTZ",
        })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Column {
    pub name: String,
    pub ty: Type,
    pub nullable: bool,
    pub family: Family,
    /// Whether it came after the table was made. Its [`Part::Null`](crate::Part::Null) lane then marks the values and not
    /// the NULLs. A lane that is not stored is all zeros, so every older row is NULL with no symbol changed (invariant 3).
    pub added: bool,
}

impl Column {
    /// What its [`Part::Null`](crate::Part::Null) lane has for a row that is not NULL.
    pub fn value_flag(&self) -> i64 {
        self.added.into()
    }

    /// How many of some rows are not NULL, given the sum of that lane.
    pub fn count_values(&self, rows: u64, flags: u64) -> u64 {
        if self.added { flags } else { rows - flags }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum SchemaError {
    #[error("a table needs 2 to {MAX_COLUMNS} columns, so that no peer holds a whole record")]
    ColumnCount,
    #[error("a look-up table needs 1 to {MAX_COLUMNS} columns")]
    LookupColumnCount,
    #[error("column {0} is named twice")]
    Repeated(String),
    #[error("there is no column {0}")]
    UnknownColumn(String),
    #[error("column {0} must be a DECIMAL of 1 to 18 digits, with a scale no larger than that")]
    BadDecimal(String),
    #[error("column {0} is in no family: put every column in one, or declare none")]
    NoFamily(String),
    #[error("this table needs {least} to {MAX_FAMILIES} families")]
    FamilyCount { least: usize },
    #[error("a family of this table may hold at most {most} columns")]
    FamilyTooLarge { most: usize },
    #[error("it differs only in case from {0}, which has taken the values that were sent under this name")]
    AlikeButForCase(String),
    #[error(
        "every family needs a column that is not an index column, as all peers see those columns' bounds"
    )]
    FamilyExposed,
    #[error("column {0} cannot be an index column, as it is a DOUBLE or a VARCHAR")]
    BadIndex(String),
    #[error("a table may have at most {MAX_INDEX_COLUMNS} index columns")]
    IndexCount,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Schema {
    columns: Vec<Column>,
    families: u8,
    time: Option<ColumnId>,
    index: Vec<ColumnId>,
    is_lookup: bool,
    altered: Snapshot,
    /// Whether a full hour of an append is cut into zones of minutes. That decides which slice a row is in, and a retry that
    /// is dealt differently can give a peer a complete record. So it never changes, and tables from before it keep whole hours.
    #[serde(default)]
    cuts_hours: bool,
}

impl Schema {
    /// Columns are `(name, type, nullable)`. Without `families`, they are chosen from names and types.
    pub fn new(
        columns: Vec<(String, Type, bool)>,
        families: Option<Vec<Vec<String>>>,
        index: Vec<String>,
    ) -> Result<Schema, SchemaError> {
        if !(2..=MAX_COLUMNS).contains(&columns.len()) {
            return Err(SchemaError::ColumnCount);
        }
        let mut schema = Schema::in_one_family(columns)?;
        schema.time = schema.ids().find(|&id| schema.column(id).ty.is_timestamp());
        schema.set_index(index)?;
        let mut families: Vec<_> = match families {
            Some(named) => named.into_iter().map(|names| schema.resolve(names)).collect::<Result<_, _>>()?,
            None => families::choose(&schema)?,
        };
        // Of three families, one slot stores a lone row's first and the parity of its second, which is as good. So the
        // third must not be one that every directory shows, as it does the time to the minute.
        if let [_, second, third] = &mut families[..]
            && third.iter().all(|id| schema.time == Some(*id) || schema.index.contains(id))
        {
            std::mem::swap(second, third);
        }
        schema.set_families(&families)?;
        Ok(schema)
    }

    /// A look-up table holds no records to protect, and is always read whole. So its columns share one family, which
    /// one holder reads by itself, and it has no time column.
    pub fn lookup(columns: Vec<(String, Type, bool)>) -> Result<Schema, SchemaError> {
        if !(1..=MAX_COLUMNS).contains(&columns.len()) {
            return Err(SchemaError::LookupColumnCount);
        }
        // With fewer, no parity slot may decode the family of a holder that is out. The other two stay empty.
        Ok(Schema { families: 3, is_lookup: true, ..Schema::in_one_family(columns)? })
    }

    fn in_one_family(columns: Vec<(String, Type, bool)>) -> Result<Schema, SchemaError> {
        let mut schema = Schema {
            columns: Vec::new(),
            families: 0,
            time: None,
            index: Vec::new(),
            is_lookup: false,
            altered: Snapshot(0),
            cuts_hours: true,
        };
        for (name, ty, nullable) in columns {
            schema.push(Column { name, ty, nullable, family: Family(0), added: false })?;
        }
        Ok(schema)
    }

    fn push(&mut self, column: Column) -> Result<(), SchemaError> {
        if self.find(&column.name).is_some() {
            return Err(SchemaError::Repeated(column.name));
        }
        if matches!(column.ty, Type::Decimal { precision, scale } if !(1..=18).contains(&precision) || scale > precision)
        {
            return Err(SchemaError::BadDecimal(column.name));
        }
        self.columns.push(column);
        Ok(())
    }

    /// The same with one more column, which is NULL in all the rows so far. It joins a family that is there already, so
    /// every slot stays where it is and stays blind to what it was (invariant 1).
    pub fn with_column(
        &self,
        name: String,
        ty: Type,
        family: Family,
        at: Snapshot,
    ) -> Result<Schema, SchemaError> {
        if self.columns.len() == MAX_COLUMNS {
            return Err(if self.is_lookup {
                SchemaError::LookupColumnCount
            } else {
                SchemaError::ColumnCount
            });
        }
        // A peer that has not heard of the new column would store its values in the old one.
        let alike = self.columns.iter().find(|column| column.name.eq_ignore_ascii_case(&name));
        let mut schema = Schema { altered: at, ..self.clone() };
        schema.push(Column { name, ty, nullable: true, family, added: true })?;
        if let Some(alike) = alike {
            return Err(SchemaError::AlikeButForCase(alike.name.clone()));
        }
        if !self.has_room_in(family) {
            return Err(SchemaError::FamilyTooLarge { most: schema.largest_family() });
        }
        if ty.is_timestamp() && !self.is_lookup {
            // The older rows have no time, as their zones say already.
            schema.time = schema.time.or(schema.ids().last());
        }
        Ok(schema)
    }

    /// Whether one more column may join the family.
    pub(crate) fn has_room_in(&self, family: Family) -> bool {
        let size = self.columns.iter().filter(|column| column.family == family).count();
        size > 0 && (self.is_lookup || size < (self.columns.len() + 1).div_ceil(2))
    }

    /// A guess at where a new column belongs.
    pub fn family_for(&self, name: &str, ty: Type) -> Family {
        families::choose_one(self, name, ty)
    }

    /// When a column was last added or it was [touched](Self::touched_at), or else 0. That snapshot has all the columns.
    pub fn altered(&self) -> Snapshot {
        self.altered
    }

    /// For a change that appends must tell apart as they do a new column: producers were forgotten.
    pub fn touched_at(&self, at: Snapshot) -> Schema {
        Schema { altered: at, ..self.clone() }
    }

    /// The same, as if any added columns had come at this snapshot. Nothing is read at one that `recover` has given up.
    pub fn altered_at(&self, at: Snapshot) -> Schema {
        Schema { altered: if self.altered == Snapshot(0) { self.altered } else { at }, ..self.clone() }
    }

    fn resolve(&self, names: Vec<String>) -> Result<Vec<ColumnId>, SchemaError> {
        names.into_iter().map(|name| self.find(&name).ok_or(SchemaError::UnknownColumn(name))).collect()
    }

    fn set_index(&mut self, names: Vec<String>) -> Result<(), SchemaError> {
        for id in self.resolve(names)? {
            if !self.column(id).ty.is_integer_like() {
                return Err(SchemaError::BadIndex(self.column(id).name.clone()));
            }
            // Zones bound the time already, and only to the minute, as they should.
            if Some(id) != self.time && !self.index.contains(&id) {
                self.index.push(id);
            }
        }
        if self.index.len() > MAX_INDEX_COLUMNS { Err(SchemaError::IndexCount) } else { Ok(()) }
    }

    fn set_families(&mut self, families: &[Vec<ColumnId>]) -> Result<(), SchemaError> {
        let (least, most) = (self.fewest_families(), self.largest_family());
        if !(least..=MAX_FAMILIES).contains(&families.len()) {
            return Err(SchemaError::FamilyCount { least });
        }
        self.families = families.len() as u8;
        let mut placed = vec![false; self.columns.len()];
        for (family, ids) in families.iter().enumerate() {
            if ids.len() > most {
                return Err(SchemaError::FamilyTooLarge { most });
            }
            if ids.iter().all(|id| self.index.contains(id)) {
                return Err(SchemaError::FamilyExposed);
            }
            for id in ids {
                let column = &mut self.columns[usize::from(id.0)];
                if std::mem::replace(&mut placed[usize::from(id.0)], true) {
                    return Err(SchemaError::Repeated(column.name.clone()));
                }
                column.family = Family(family as u8);
            }
        }
        match placed.iter().position(|placed| !placed) {
            Some(left_out) => Err(SchemaError::NoFamily(self.columns[left_out].name.clone())),
            None => Ok(()),
        }
    }

    pub(crate) fn fewest_families(&self) -> usize {
        self.columns.len().min(3)
    }

    pub(crate) fn largest_family(&self) -> usize {
        self.columns.len().div_ceil(2)
    }

    pub fn columns(&self) -> &[Column] {
        &self.columns
    }

    pub fn ids(&self) -> impl Iterator<Item = ColumnId> + Clone + use<> {
        (0..self.columns.len() as u16).map(ColumnId)
    }

    pub fn column(&self, id: ColumnId) -> &Column {
        &self.columns[usize::from(id.0)]
    }

    pub fn find(&self, name: &str) -> Option<ColumnId> {
        self.ids().find(|&id| self.column(id).name == name)
    }

    /// Whether f03f0682 made the table.
    pub fn is_of_first_release(&self) -> bool {
        !self.cuts_hours
    }

    pub(crate) fn cuts_hours(&self) -> bool {
        self.cuts_hours
    }

    pub fn is_lookup(&self) -> bool {
        self.is_lookup
    }

    /// The first `TIMESTAMP` or `TIMESTAMPTZ` column of a log.
    pub fn time(&self) -> Option<ColumnId> {
        self.time
    }

    /// The columns, besides the time, that appends are sorted by and that zones have bounds on.
    pub fn index(&self) -> &[ColumnId] {
        &self.index
    }

    /// Whether decoding the column's values may need the directory.
    pub fn is_read_by_zone(&self, id: ColumnId) -> bool {
        self.time == Some(id) || self.column(id).ty == Type::Varchar
    }

    pub fn families_of(&self, columns: &[ColumnId]) -> FamilySet {
        columns.iter().map(|&id| self.column(id).family).collect()
    }

    pub fn diagonal(&self) -> Diagonal {
        Diagonal::new(self.families.into())
    }

    pub fn arrow(&self) -> SchemaRef {
        let field = |column: &Column| Field::new(&column.name, column.ty.arrow(), column.nullable);
        Arc::new(arrow::datatypes::Schema::new(self.columns.iter().map(field).collect::<Vec<_>>()))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Table {
    pub id: TableId,
    pub name: String,
    pub schema: Schema,
    pub labels: Labels,
}

impl Table {
    /// About how much memory it takes without its labels.
    pub fn definition_bytes(&self) -> usize {
        let columns = self.schema.columns.iter().map(|it| size_of_val(it) + it.name.len());
        size_of::<Table>() + self.name.len() + columns.sum::<usize>()
    }
}
