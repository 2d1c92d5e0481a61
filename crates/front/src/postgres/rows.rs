//! An answer's rows on their way to the client. Each batch is freed once it has been sent.

use std::collections::VecDeque;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch, StringArray};
use arrow::datatypes::DataType;
use bytes::{BufMut, BytesMut};
use pgwire::api::Type;
use pgwire::messages::PgWireBackendMessage as Backend;
use pgwire::messages::data::{FieldDescription, RowDescription};
use sql::{Output, OutputColumn, TimeZone};

use super::complaint::{Result, refuse, state};
use super::settings::Settings;
use super::values::{postgres_type, put_binary};
use super::wire::{Fields, Wire, malformed};
use crate::cells::{Cell, Dialect};

/// PostgreSQL's own limit, which its clients count on.
pub const MAX_COLUMNS: usize = 1664;

/// What is sent for a NUL. Clients in C would stop at the NUL itself, and show a shorter string.
pub const SIGN_OF_NUL: &str = "\u{2400}";

/// Which values are binary: none if it is empty, and all alike if it has one entry.
#[derive(Clone, Default)]
pub struct Formats(Vec<bool>);

impl Formats {
    pub fn read(fields: &mut Fields) -> Result<Self> {
        let is_binary = |fields: &mut Fields| match fields.u16()? {
            code @ (0 | 1) => Ok(code == 1),
            _ => Err(malformed()),
        };
        fields.list(is_binary).map(Self)
    }

    pub fn all(is_binary: bool) -> Self {
        Self(vec![is_binary])
    }

    pub fn check(&self, values: usize) -> Result<()> {
        if self.0.len() <= 1 || self.0.len() == values { Ok(()) } else { Err(malformed()) }
    }

    pub fn is_binary(&self, place: usize) -> bool {
        *self.0.get(place).or(self.0.first()).unwrap_or(&false)
    }

    pub fn bytes(&self) -> usize {
        self.0.len()
    }
}

pub struct Rows {
    pub columns: Vec<OutputColumn>,
    batches: VecDeque<RecordBatch>,
    /// `SELECT`, `FETCH` or `SHOW`.
    verb: &'static str,
}

impl Rows {
    pub fn new(Output { columns, batches }: Output) -> Self {
        Self {
            columns,
            batches: batches.into_iter().filter(|batch| batch.num_rows() > 0).collect(),
            verb: "SELECT",
        }
    }

    /// The answer to `SHOW`: columns of text, by their names.
    pub fn shown(columns: Vec<(&str, Vec<String>)>) -> Self {
        let column = |name: &str| OutputColumn::plain(name, "VARCHAR");
        let described = columns.iter().map(|(name, _)| column(name)).collect();
        let arrays =
            columns.into_iter().map(|(name, texts)| (name, Arc::new(StringArray::from(texts)) as ArrayRef));
        let batch = RecordBatch::try_from_iter(arrays).expect("the columns have one length");
        Self { columns: described, batches: [batch].into(), verb: "SHOW" }
    }

    pub fn count(&self) -> usize {
        self.batches.iter().map(RecordBatch::num_rows).sum()
    }

    pub fn bytes(&self) -> usize {
        self.batches.iter().map(RecordBatch::get_array_memory_size).sum()
    }

    pub fn has_nul(&self) -> bool {
        let has_nul = |texts: &StringArray| {
            let ends = texts.value_offsets();
            texts.value_data()[ends[0] as usize..ends[ends.len() - 1] as usize].contains(&0)
        };
        let columns = self.batches.iter().flat_map(RecordBatch::columns);
        columns.filter_map(|column| column.as_string_opt()).any(has_nul)
    }

    /// Takes off the first rows.
    pub fn take(&mut self, mut rows: usize) -> Self {
        let mut batches = VecDeque::new();
        while rows > 0
            && let Some(batch) = self.batches.pop_front()
        {
            let taken = rows.min(batch.num_rows());
            if taken < batch.num_rows() {
                self.batches.push_front(batch.slice(taken, batch.num_rows() - taken));
            }
            batches.push_back(batch.slice(0, taken));
            rows -= taken;
        }
        Self { columns: self.columns.clone(), batches, verb: self.verb }
    }

    pub fn fetched(self) -> Self {
        Self { verb: "FETCH", ..self }
    }

    pub fn into_batches(self) -> VecDeque<RecordBatch> {
        self.batches
    }

    /// Gives the tag that completes the statement.
    pub async fn send(self, wire: &mut Wire, formats: &Formats, settings: &Settings) -> Result<String> {
        formats.check(self.columns.len())?;
        let (mut encoder, mut sent) = (Encoder::new(&self.columns, formats, settings), 0);
        for batch in self.batches {
            for row in 0..batch.num_rows() {
                wire.put_with(b'D', |out| encoder.put_row(&batch, row, out));
                wire.make_room().await?;
            }
            sent += batch.num_rows();
        }
        Ok(if self.verb == "SHOW" { self.verb.into() } else { format!("{} {sent}", self.verb) })
    }
}

pub fn check_width(columns: &[OutputColumn]) -> Result<()> {
    if columns.len() > MAX_COLUMNS {
        return refuse(
            state::PROGRAM_LIMIT_EXCEEDED,
            format!("an answer may have {MAX_COLUMNS} columns; ask for fewer"),
        );
    }
    Ok(())
}

pub fn describe(columns: &[OutputColumn], formats: &Formats) -> Backend {
    let field = |(place, column): (usize, &OutputColumn)| {
        let ty = postgres_type(&column.ty);
        let size = match *ty {
            Type::BOOL => 1,
            Type::INT2 => 2,
            Type::INT4 | Type::DATE => 4,
            Type::INT8 | Type::FLOAT8 | Type::TIMESTAMP | Type::TIMESTAMPTZ => 8,
            _ => -1,
        };
        let modifier = digits(&column.ty).map_or(-1, |(precision, scale)| (precision << 16 | scale) + 4);
        let name = column.name.replace('\0', " ");
        FieldDescription::new(name, 0, 0, ty.oid(), size, modifier, formats.is_binary(place).into())
    };
    Backend::RowDescription(RowDescription::new(columns.iter().enumerate().map(field).collect()))
}

/// The precision and scale of a type that is sent as a NUMERIC.
fn digits(ty: &str) -> Option<(i32, i32)> {
    if ty == "HUGEINT" {
        return Some((38, 0));
    }
    let (precision, scale) = ty.strip_prefix("DECIMAL(")?.strip_suffix(')')?.split_once(", ")?;
    Some((precision.parse().ok()?, scale.parse().ok()?))
}

fn rounded(cell: Cell, float_digits: Option<usize>) -> Cell {
    let (Cell::Double(value), Some(digits)) = (cell, float_digits) else { return cell };
    let rounded = format!("{value:.*e}", digits - 1).parse().ok();
    rounded.filter(|it: &f64| it.is_finite()).map_or(cell, Cell::Double)
}

/// Writes an answer's values in the forms that the client has asked for.
pub struct Encoder {
    binary_types: Vec<Option<&'static Type>>,
    float_digits: Option<usize>,
    time_zone: TimeZone,
    text: String,
}

impl Encoder {
    pub fn new(columns: &[OutputColumn], formats: &Formats, settings: &Settings) -> Self {
        let binary = |(place, column): (usize, &OutputColumn)| {
            // A string is the same in both forms.
            Some(postgres_type(&column.ty)).filter(|&ty| formats.is_binary(place) && *ty != Type::VARCHAR)
        };
        let binary_types = columns.iter().enumerate().map(binary).collect();
        Self {
            binary_types,
            float_digits: settings.float_digits(),
            time_zone: settings.time_zone(),
            text: String::new(),
        }
    }

    fn spell(&mut self, cell: Cell, ty: &DataType) -> &str {
        self.text.clear();
        match (cell, ty) {
            (Cell::Timestamp(instant), DataType::Timestamp(_, Some(_))) => {
                self.text = self.time_zone.text_of(instant)
            }
            _ => rounded(cell, self.float_digits).push(Dialect::Postgres, &mut self.text),
        }
        if self.text.contains('\0') {
            self.text = self.text.replace('\0', SIGN_OF_NUL);
        }
        &self.text
    }

    /// `None` for NULL.
    pub fn text(&mut self, array: &ArrayRef, row: usize) -> Option<&str> {
        Cell::at(array, row).map(|cell| self.spell(cell, array.data_type()))
    }

    /// The number of values, and then each after its length.
    pub fn put_row(&mut self, batch: &RecordBatch, row: usize, out: &mut BytesMut) {
        out.put_u16(batch.num_columns() as u16);
        for (place, array) in batch.columns().iter().enumerate() {
            // The length of a NULL, until there is another.
            out.put_i32(-1);
            let (Some(cell), start) = (Cell::at(array, row), out.len()) else { continue };
            match self.binary_types[place] {
                Some(ty) => put_binary(cell, ty, out),
                None => out.put_slice(self.spell(cell, array.data_type()).as_bytes()),
            }
            let length = (out.len() - start) as u32;
            out[start - 4..start].copy_from_slice(&length.to_be_bytes());
        }
    }
}
