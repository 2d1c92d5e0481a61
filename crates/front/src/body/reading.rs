//! What a sender may say of how its body is to be read: the unit of its times, the names to pass over, its quoting, and what
//! an empty row is.

use std::str::FromStr;
use std::sync::Arc;

use arrow::datatypes::{Schema, SchemaRef};

use super::csv::Quoting;
use super::text::Number;
use super::{BodyError, Flaw};

/// In a list of names to ignore: all that the table lacks.
const ALL_UNKNOWN: &str = "*";
/// Each key that a body has is compared with all of them.
const MOST_IGNORED: usize = 100;
/// September 2001 to May 2033. A number is in it by one unit at most, and no date such as 2027010409 is by any.
const PLAIN_MICROS: std::ops::Range<i128> = 1_000_000_000_000_000..2_000_000_000_000_000;

/// A table's columns, and how a body's values get into them.
#[derive(Clone)]
pub struct Reading {
    pub schema: SchemaRef,
    pub epoch: Option<Epoch>,
    pub ignored: Ignored,
    pub quoting: Quoting,
    pub empty_rows: EmptyRows,
}

/// What becomes of a line of CSV such as `,,`, if the table can hold it. A spreadsheet saves unused lines in that way, and a
/// data frame its rows of NULLs.
#[derive(Clone, Copy, PartialEq)]
pub enum EmptyRows {
    Store,
    Skip,
    /// As a peer does.
    Refuse,
}

impl Reading {
    /// With only the columns before the one that the error blames.
    pub(crate) fn before(&self, error: &BodyError) -> Option<Self> {
        let BodyError::Value { column, .. } = error else { return None };
        let earlier = &self.schema.fields()[..self.schema.column_with_name(column)?.0];
        Some(Self { schema: Arc::new(Schema::new(earlier)), ..self.clone() })
    }
}

impl From<SchemaRef> for Reading {
    fn from(schema: SchemaRef) -> Self {
        Self {
            schema,
            epoch: None,
            ignored: Ignored::default(),
            quoting: Quoting::Unsaid,
            empty_rows: EmptyRows::Refuse,
        }
    }
}

/// The unit of times that are numbers since 1970. It holds the unit's decimal places of a second.
#[derive(Clone, Copy)]
pub struct Epoch(i32);

impl Epoch {
    const NAMED: [(&str, Self); 4] = [("s", Self(0)), ("ms", Self(3)), ("us", Self(6)), ("ns", Self(9))];

    /// Microseconds since 1970, by the given unit or else by the only plain one.
    pub(super) fn read(unit: Option<Self>, number: Number) -> Result<i128, Flaw> {
        let Some(unit) = unit else {
            let mut readings = Self::NAMED.iter().filter_map(|(_, unit)| unit.micros(number));
            return readings.find(|micros| PLAIN_MICROS.contains(micros)).ok_or(Flaw::NoUnit);
        };
        unit.micros(number).ok_or(Flaw::OutOfRange)
    }

    fn micros(self, Number { unscaled, scale }: Number) -> Option<i128> {
        let seconds = Number { unscaled, scale: scale.checked_add(self.0)? };
        match u32::try_from(seconds.scale - 6) {
            Ok(finer_places) => Some(unscaled.div_euclid(10i128.saturating_pow(finer_places))),
            Err(_) => seconds.at_scale(6).ok(),
        }
    }
}

impl FromStr for Epoch {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        let named = Self::NAMED.iter().find(|(known, _)| known.eq_ignore_ascii_case(name));
        named.map(|&(_, unit)| unit).ok_or_else(|| "give an epoch of s, ms, us or ns".into())
    }
}

/// Keys and columns of a body that are not stored.
#[derive(Clone, Default)]
pub struct Ignored {
    names: Arc<[String]>,
    pub(crate) all_unknown: bool,
}

impl Ignored {
    #[inline]
    pub fn names(&self, name: &str) -> bool {
        self.names.iter().any(|ignored| ignored.eq_ignore_ascii_case(name))
    }

    pub fn passes_over(&self, name: &str, table: &Schema) -> bool {
        let is_column = || table.fields().iter().any(|column| column.name().eq_ignore_ascii_case(name));
        self.names(name) || self.all_unknown && !is_column()
    }
}

impl FromStr for Ignored {
    type Err = String;

    fn from_str(list: &str) -> Result<Self, String> {
        let all = || list.split(',').map(str::trim);
        if all().count() > MOST_IGNORED {
            return Err(format!(
                "ignore at most {MOST_IGNORED} names, or {ALL_UNKNOWN} for all that the table lacks"
            ));
        }
        let names = all().filter(|&name| name != ALL_UNKNOWN).map(String::from).collect();
        Ok(Self { names, all_unknown: all().any(|name| name == ALL_UNKNOWN) })
    }
}
