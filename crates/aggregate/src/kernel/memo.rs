//! Remembers the results of a slow expression, so that it is evaluated once for each distinct input and not for each row.
//!
//! Strings are what is slow: a stored address must be printed first, and a result must be hashed. The inputs are numbered
//! as keys are, by as much of them as the expression depends on. So all the addresses of a /24 are one input to its
//! `network`. Only the first row of each input is evaluated, and that is a real row.

use std::sync::Arc;

use arrow::array::{Array, AsArray, StringArray};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use expr::words::Words;
use expr::{Expr, Node, Op, Source, ValueType, checkpoint};
use layout::{ColumnId, Table, Values};

use super::batch::{Program, STAND_INS};
use super::group::{Heap, Interner, Namer};
use super::probe::Probe;
use super::sightings::{Seen, Sightings};
use super::text::{self, FIRST_IPV4};
use super::words::words_of_source;
use crate::{Batch, Error, Input, Result};

/// In one expression.
const MOST_MEMOS: usize = 8;
/// At this size it begins afresh.
const MOST_BYTES: usize = 4 << 20;
/// Longer strings are not worth keeping.
const LONG_TEXT: usize = 256;
/// If nearly all of so many rows were new, it rests for many times as many.
const TRIAL_ROWS: usize = 2048;
const REST_PER_TRIAL: usize = 64;
/// So many strings that are keys get their words once. A namer may keep each of those.
const MOST_NAMED: usize = 1 << 14;

pub(crate) struct Memo {
    /// Stands for the result in the rest of the expression.
    pub output: ColumnId,
    program: Program,
    inputs: Vec<(ColumnId, Seen)>,
    known: Option<Known>,
    /// Of the trial so far: the rows, and how many were new.
    trial: (usize, usize),
    rows_to_rest: usize,
    /// How many strings have been given lasting words.
    named: usize,
}

struct Known {
    inputs: Sightings,
    /// By the inputs' numbers. A string is its place in `texts`, counted from 1, and a NULL one is 0.
    results: Vec<i64>,
    valid: Vec<bool>,
    has_nulls: bool,
    texts: Interner,
    /// By those places: each string's code in the batch at hand, or 0.
    codes: Vec<u32>,
    /// By those places, as far as they have been [named](Memo::words).
    words: Vec<i64>,
}

impl Memo {
    /// Takes the slow parts out of `expr`.
    pub fn extract(expr: &mut Expr, table: &Arc<Table>) -> Vec<Self> {
        let (mut memos, mut pending) = (Vec::new(), vec![expr]);
        while let Some(next) = pending.pop().filter(|_| memos.len() < MOST_MEMOS && checkpoint(0).is_ok()) {
            if !has_slow_part(next) {
                continue;
            }
            let columns = next.columns();
            let can_be_kept = next.ty.fits_word() || is_string(next);
            if can_be_kept && (columns.len() == 1 || !columns.is_empty() && is_slow(next)) {
                let output = ColumnId(STAND_INS + memos.len() as u16);
                let seen = |id| match ValueType::from(table.schema.column(id).ty) {
                    ValueType::Varchar => Seen::Texts(next.address_bits(id)),
                    ValueType::Timestamp => next.time_grain(id).map_or(Seen::Words, Seen::Buckets),
                    _ => Seen::Words,
                };
                let inputs = columns.into_iter().map(|id| (id, seen(id))).collect();
                let program = Program::eager(next, table);
                memos.push(Self {
                    output,
                    program,
                    inputs,
                    known: None,
                    trial: (0, 0),
                    rows_to_rest: 0,
                    named: 0,
                });
                next.node = Node::Column(output);
            } else if let Node::Apply(_, operands) = &mut next.node {
                pending.extend(operands);
            }
        }
        memos
    }

    /// After an error it must not be used again.
    pub fn evaluate(&mut self, batch: &Batch) -> Result<Source> {
        let ty = self.program.ty();
        let known = self.recall(batch, |known, numbers| known.results_of(numbers, ty))?;
        known.map_or_else(|| self.program.evaluate(batch), Ok)
    }

    /// The same results, as [`Program::words`] gives them. The `namer` must always be the same.
    pub fn words(&mut self, batch: &Batch, namer: &mut impl Namer) -> Result<Words<'static>> {
        let (ty, mut named) = (self.program.ty(), self.named);
        let known = self.recall(batch, |known, numbers| {
            named += known.unnamed();
            match !ty.fits_word() && named <= MOST_NAMED {
                true => known.words_of(numbers, namer),
                false => words_of_source(known.results_of(numbers, ty)?, ty, namer),
            }
        })?;
        self.named = named.min(MOST_NAMED + 1);
        known.map_or_else(|| words_of_source(self.program.evaluate(batch)?, ty, namer), Ok)
    }

    /// Has `read` make something of the numbers of the rows' inputs, whose results are then all known. `None` if it rests.
    fn recall<T>(
        &mut self,
        batch: &Batch,
        read: impl FnOnce(&mut Known, &[u32]) -> Result<T>,
    ) -> Result<Option<T>> {
        if self.rows_to_rest > 0 || !self.suits(batch)? {
            self.rows_to_rest = self.rows_to_rest.saturating_sub(batch.rows);
            return Ok(None);
        }
        let mut known = self.known.take().unwrap_or_else(|| Known::new(self.inputs.len()));
        let before = known.bytes();
        let words = |&(id, seen): &(ColumnId, Seen)| known.inputs.words(batch.values(id)?, seen);
        let columns = self.inputs.iter().map(words).collect::<Result<Vec<_>>>()?;
        let (numbers, fresh) = known.inputs.number(&columns, batch.rows);
        if !fresh.is_empty() {
            let fresh = batch.take(self.inputs.iter().map(|&(id, _)| id), &fresh)?;
            known.add(self.program.evaluate(&fresh)?, self.program.ty())?;
        }
        let outcome = read(&mut known, &numbers)?;

        self.trial = (self.trial.0 + batch.rows, self.trial.1 + fresh.len());
        if let (rows @ TRIAL_ROWS.., fresh) = self.trial {
            self.rows_to_rest = if 8 * fresh > 7 * rows { rows * REST_PER_TRIAL } else { 0 };
            self.trial = (0, 0);
        }
        // It is a cache, so it makes way when memory is short.
        let has_room = checkpoint(known.bytes().saturating_sub(before)).is_ok();
        self.known = (has_room && known.bytes() < MOST_BYTES).then_some(known);
        Ok(Some(outcome))
    }

    /// Not runs or a lone column of labels, which are evaluated once for each value as it is. Nor long strings.
    fn suits(&self, batch: &Batch) -> Result<bool> {
        let is_by_dictionary = self.inputs.len() == 1 && !self.program.has_casts();
        let suits = |input: &Input| match input {
            Input::Runs { .. } => false,
            Input::Values(Values::Words { .. }) => true,
            Input::Values(Values::Texts(texts)) => {
                let are_labels = (0..*FIRST_IPV4).contains(&texts.tag_bits());
                texts.heap().len() <= LONG_TEXT * texts.len() && !(are_labels && is_by_dictionary)
            }
        };
        self.inputs.iter().try_fold(true, |all, &(id, _)| Ok(all && suits(batch.input(id)?)))
    }
}

impl Known {
    fn new(columns: usize) -> Self {
        Self {
            inputs: Sightings::new(columns),
            results: Vec::new(),
            valid: Vec::new(),
            has_nulls: false,
            texts: Interner::forgetful(),
            codes: Vec::new(),
            words: vec![0],
        }
    }

    fn bytes(&self) -> usize {
        self.inputs.bytes()
            + self.texts.bytes()
            + size_of_val(&self.results[..])
            + size_of_val(&self.words[..])
    }

    fn add(&mut self, results: Source, ty: ValueType) -> Result<()> {
        let results = results.decode()?;
        if ty.fits_word() {
            self.results.extend_from_slice(&Words::of_array(&results)?.values);
            self.valid.extend((0..results.len()).map(|row| results.is_valid(row)));
            self.has_nulls |= results.null_count() > 0;
            return Ok(());
        }
        let (texts, mut heap) = (results.as_string_opt::<i32>().ok_or(Error::Mismatch)?, Heap::default());
        if texts.offsets().lengths().any(|len| len > LONG_TEXT) {
            return Err(Error::TooLarge);
        }
        texts.iter().for_each(|text| _ = heap.push(text.unwrap_or_default().as_bytes()));
        let names = self.texts.names(&heap).into_iter().enumerate();
        self.results.extend(names.map(|(row, name)| if texts.is_valid(row) { -name } else { 0 }));
        self.has_nulls |= texts.null_count() > 0;
        self.codes.resize(self.texts.heap.len() + 1, 0);
        Ok(())
    }

    /// How many of its strings have no word yet.
    fn unnamed(&self) -> usize {
        self.texts.heap.len() + 1 - self.words.len()
    }

    /// For results that are strings.
    fn words_of(&mut self, numbers: &[u32], namer: &mut impl Namer) -> Result<Words<'static>> {
        let (mut heap, first) = (Heap::default(), self.words.len());
        for place in first..=self.texts.heap.len() {
            let bytes = self.texts.heap.get(-(place as i64)).ok_or(Error::Mismatch)?;
            self.words.push(text::word(str::from_utf8(bytes).map_err(|_| Error::Mismatch)?, &mut heap));
        }
        if !heap.is_empty() {
            let names = namer.lasting_names(&heap);
            self.words[first..]
                .iter_mut()
                .filter(|word| **word < 0)
                .for_each(|it| *it = names[!*it as usize]);
        }
        let (results, words) = (&self.results[..], &self.words[..]);
        let is_valid = |row: usize| results[numbers[row] as usize] != 0;
        let nulls =
            self.has_nulls.then(|| NullBuffer::new(BooleanBuffer::collect_bool(numbers.len(), is_valid)));
        let values = numbers.iter().map(|&number| words[results[number as usize] as usize]).collect();
        Ok(Words { values, nulls: nulls.filter(|nulls| nulls.null_count() > 0) })
    }

    fn results_of(&mut self, numbers: &[u32], ty: ValueType) -> Result<Source> {
        let results = &self.results[..];
        if ty.fits_word() {
            let is_valid = |row: usize| self.valid[numbers[row] as usize];
            let nulls = self.has_nulls.then(|| BooleanBuffer::collect_bool(numbers.len(), is_valid).into());
            let values = numbers.iter().map(|&number| results[number as usize]).collect();
            return Ok(Source::Plain(Words { values, nulls }.into_array(ty)?));
        }
        // The dictionary has only this batch's strings, since its reader goes through all of it.
        let mut used = Vec::new();
        let code = |&number: &u32| {
            let place = results[number as usize];
            let code = &mut self.codes[place as usize];
            if *code == 0 {
                used.push(place);
                *code = used.len() as u32;
            }
            *code - 1
        };
        let codes = Vec::from_iter(numbers.iter().map(code));
        used.iter().for_each(|&place| self.codes[place as usize] = 0);
        let texts =
            arrow::array::BinaryArray::from_iter(used.iter().map(|&place| self.texts.heap.get(-place)));
        let dictionary = Arc::new(StringArray::try_from_binary(texts)?);
        Ok(Source::Coded { codes: codes.into(), dictionary })
    }
}

fn is_string(expr: &Expr) -> bool {
    expr.ty == ValueType::Varchar || expr.ty.is_address()
}

/// Whether its own operation reads or makes a string for each row, or works a time out by the calendar.
fn is_slow(expr: &Expr) -> bool {
    let Node::Apply(op, operands) = &expr.node else { return false };
    let varies = |operand: &Expr| !matches!(operand.node, Node::Literal(_));
    let has_grain = || matches!(expr.columns()[..], [id] if expr.time_grain(id).is_some());
    let is_by_calendar = || operands.iter().any(|operand| operand.ty == ValueType::Timestamp) && has_grain();
    operands.iter().any(|operand| is_string(operand) && varies(operand))
        || is_string(expr) && matches!(op, Op::Call(_) | Op::Cast { .. })
        || matches!(op, Op::Call(_)) && is_by_calendar()
}

/// A probe is quicker still.
fn has_slow_part(expr: &Expr) -> bool {
    (is_slow(expr) || expr.operands().iter().any(has_slow_part)) && !Probe::takes(expr)
}
