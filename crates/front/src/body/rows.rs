//! The batch being built from a body: columns found by name, within a bound on memory.

use std::cell::OnceCell;

use arrow::array::RecordBatch;

use super::column::{Column, Value};
use super::{BodyError, Flaw, MAX_DECODED_BYTES, MAX_ROWS, Place, Reading};

/// A name from a body is quoted in an error only this far.
const MAX_QUOTED_CHARS: usize = 64;
/// About what sorting and dealing a row take.
const ENCODING_BYTES: usize = 24;
/// As many as a spreadsheet has columns.
const MOST_NAMES: usize = 1 << 14;
/// Stands for a column where a name is ignored. What is pushed there is dropped.
pub const IGNORED: usize = usize::MAX - 1;
/// Such a body is more likely for another table, or in another form, than meant to store only NULLs.
pub const ALL_IGNORED: Flaw = Flaw::Expected("a name of one of the table's columns beside it");

pub struct Rows {
    reading: Reading,
    columns: Vec<Column>,
    /// Each column's name in lower case with its place, in order. Most bodies need none.
    by_name: OnceCell<Vec<(String, usize)>>,
    row_width: usize,
    rows: usize,
    bytes: usize,
    /// See [`super::decode_within`].
    room: usize,
}

/// How a body's columns, in their order, map to the table's.
pub struct Header {
    pub given: Vec<usize>,
    /// These are NULL in every row.
    pub absent: Vec<usize>,
}

impl Rows {
    pub fn new(reading: &Reading, expected_rows: usize, room: usize) -> Self {
        Self::reserving(MAX_DECODED_BYTES / 2, reading, expected_rows, room)
    }

    /// For a body that says how many rows it has. A column that had to grow would be in memory twice.
    pub fn of_exactly(reading: &Reading, rows: usize, room: usize) -> Self {
        Self::reserving(MAX_DECODED_BYTES, reading, rows, room)
    }

    fn reserving(most_bytes: usize, reading: &Reading, expected_rows: usize, room: usize) -> Self {
        let schema = &reading.schema;
        let widths = schema.fields().iter().map(|field| field.data_type().primitive_width().unwrap_or(4));
        let row_width: usize = widths.sum();
        let capacity = expected_rows.min(room.min(most_bytes) / row_width);
        let columns =
            schema.fields().iter().map(|field| Column::new(field, capacity, reading.epoch)).collect();
        Self {
            reading: reading.clone(),
            columns,
            by_name: OnceCell::new(),
            row_width,
            rows: 0,
            bytes: 0,
            room,
        }
    }

    /// The column of that name, or [`IGNORED`]. `guess` is tried first, as names mostly come in the table's order.
    pub fn find(&self, name: &str, guess: usize, place: Place) -> Result<usize, BodyError> {
        let Reading { schema, ignored, .. } = &self.reading;
        if ignored.names(name) {
            return Ok(IGNORED);
        }
        if schema.fields().get(guess).is_some_and(|field| field.name() == name) {
            return Ok(guess);
        }
        // The values under a padded name must not be lost.
        let is_unknown = || self.position_of(name.trim().trim_matches('"')).is_none();
        let passed_over = || (ignored.all_unknown && is_unknown()).then_some(IGNORED);
        self.position_of(name).or_else(passed_over).ok_or_else(|| BodyError::Value {
            place,
            column: format!("{:?}", name.chars().take(MAX_QUOTED_CHARS).collect::<String>()),
            flaw: Flaw::Unknown,
        })
    }

    /// SQL folds unquoted names to lower case, so `Region` in the DDL and in a header should meet. An exact match comes first.
    fn position_of(&self, name: &str) -> Option<usize> {
        let (fields, folded) = (self.reading.schema.fields(), name.to_ascii_lowercase());
        let by_name = self.by_name.get_or_init(|| {
            let mut all =
                Vec::from_iter(fields.iter().map(|field| field.name().to_ascii_lowercase()).zip(0..));
            all.sort();
            all
        });
        let from_first = by_name[by_name.partition_point(|(other, _)| *other < folded)..].iter();
        let alike = from_first.take_while(|(other, _)| *other == folded).map(|&(_, place)| place);
        alike.min_by_key(|&place| fields[place].name() != name)
    }

    pub fn header<S: AsRef<str>>(
        &self,
        names: impl IntoIterator<Item = Result<S, BodyError>>,
        place: Place,
    ) -> Result<Header, BodyError> {
        let mut given = Vec::new();
        for name in names {
            let column = self.find(name?.as_ref(), given.len(), place)?;
            if column != IGNORED && given.contains(&column) {
                return Err(self.blame(place, column, Flaw::Repeated));
            }
            given.push(column);
            if given.len() > MOST_NAMES {
                return Err(self.blame(place, column, Flaw::Expected("a header of at most 16384 names")));
            }
        }
        if !given.is_empty() && given.iter().all(|&column| column == IGNORED) {
            return Err(self.blame(place, IGNORED, ALL_IGNORED));
        }
        let absent: Vec<usize> = (0..self.columns.len()).filter(|column| !given.contains(column)).collect();
        match absent.iter().find(|&&column| !self.reading.schema.field(column).is_nullable()) {
            Some(&column) => Err(self.blame(place, column, Flaw::Null)),
            None => Ok(Header { given, absent }),
        }
    }

    /// Must come before those rows' values are pushed.
    pub fn admit(&mut self, rows: usize) -> Result<(), BodyError> {
        self.rows = self.rows.saturating_add(rows);
        if self.rows > MAX_ROWS {
            return Err(BodyError::TooLarge);
        }
        self.charge(rows.saturating_mul(self.row_width))
    }

    #[inline(always)]
    pub fn push(&mut self, place: Place, column: usize, value: Value<'_>) -> Result<(), BodyError> {
        let Some(values) = self.columns.get_mut(column) else { return Ok(()) };
        match values.push(value) {
            Ok(bytes) => self.charge(bytes),
            Err(flaw) => Err(self.blame(place, column, flaw)),
        }
    }

    #[inline]
    fn charge(&mut self, bytes: usize) -> Result<(), BodyError> {
        self.bytes = self.bytes.saturating_add(bytes);
        if self.bytes > MAX_DECODED_BYTES {
            Err(BodyError::TooLarge)
        } else if self.bytes + self.rows * ENCODING_BYTES > self.room {
            Err(BodyError::NeedsRoom)
        } else {
            Ok(())
        }
    }

    #[cold]
    pub fn blame(&self, place: Place, column: usize, flaw: Flaw) -> BodyError {
        let name = self.reading.schema.fields().get(column).map_or("that is ignored", |field| field.name());
        BodyError::Value { place, column: name.into(), flaw }
    }

    pub fn finish(self) -> RecordBatch {
        RecordBatch::try_new(self.reading.schema, self.columns.into_iter().map(Column::finish).collect())
            .expect("every column was given one checked value for each row")
    }
}
