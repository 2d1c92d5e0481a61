//! Evaluates an expression over a batch of stored values, doing as little for each row as it can.
//!
//! A column is read in place. An expression of labels, of a narrow range of integers, or of runs is
//! evaluated once for each value, not for each row. So are the slow parts of any other, by a [`Memo`].

use std::borrow::Cow;
use std::iter::repeat_n;
use std::sync::{Arc, Mutex, OnceLock};

use arrow::array::{ArrayRef, AsArray, StringArray};
use arrow::buffer::NullBuffer;
use expr::words::{Words, span};
use expr::{Arithmetic, Expr, Frame, Literal, Node, Op, Source, ValueType, holds};
use layout::{ColumnId, MAX_LABELS, Table, Texts, Type, Values};

use crate::kernel::cast::Cast;
use crate::kernel::choice::Choice;
use crate::kernel::group::Namer;
use crate::kernel::memo::Memo;
use crate::kernel::probe::{Probe, Sieve};
use crate::kernel::text::{IPV6, Speller};
use crate::kernel::words::{indices, words_of_source};
use crate::{Error, Result};

/// Columns from here on stand for the results of memos, casts and probes. No table has so many.
pub(crate) const STAND_INS: u16 = u16::MAX - 511;

/// The selected rows of one stripe's slice.
#[derive(Clone, Debug, Default)]
pub struct Batch {
    pub rows: usize,
    pub columns: Vec<(ColumnId, Input)>,
}

#[derive(Clone, Debug)]
pub enum Input {
    Values(Values),
    /// Each value holds up to the row at its end.
    Runs {
        values: Vec<Option<i64>>,
        ends: Vec<u32>,
    },
}

impl Batch {
    pub(crate) fn input(&self, id: ColumnId) -> Result<&Input> {
        let (_, input) = self.columns.iter().find(|(each, _)| *each == id).ok_or(Error::Mismatch)?;
        let fits = match input {
            Input::Values(values) => values.len() == self.rows,
            Input::Runs { values, ends } => {
                values.len() == ends.len()
                    && ends.is_sorted()
                    && ends.last().map_or(0, |&end| end as usize) == self.rows
            }
        };
        if fits { Ok(input) } else { Err(Error::Mismatch) }
    }

    pub(crate) fn values(&self, id: ColumnId) -> Result<&Values> {
        if let Input::Values(values) = self.input(id)? { Ok(values) } else { Err(Error::Mismatch) }
    }

    /// Some `rows`, which are in order, of some `columns`.
    pub(crate) fn take(&self, columns: impl IntoIterator<Item = ColumnId>, rows: &[usize]) -> Result<Self> {
        let take = |id| match self.input(id)? {
            Input::Values(values) => Ok((id, Input::Values(values.take(rows)?))),
            Input::Runs { values, ends } => {
                let ends = ends.iter().map(|&end| rows.partition_point(|&row| row < end as usize) as u32);
                Ok((id, Input::Runs { values: values.clone(), ends: ends.collect() }))
            }
        };
        Ok(Self { rows: rows.len(), columns: columns.into_iter().map(take).collect::<Result<_>>()? })
    }
}

/// Each run's value, once for each of its rows.
pub(crate) fn repeat_runs<T: Clone>(values: impl IntoIterator<Item = T>, ends: &[u32], out: &mut Vec<T>) {
    let mut start = 0;
    for (value, &end) in values.into_iter().zip(ends) {
        out.extend(repeat_n(value, (end - start) as usize));
        start = end;
    }
}

/// A test of rows.
pub struct Predicate(Program);

impl Predicate {
    pub fn new(test: &Expr, table: &Arc<Table>) -> Result<Self> {
        if test.ty == ValueType::Boolean { Program::new(test, table).map(Self) } else { Err(Error::Mismatch) }
    }

    /// The columns that it needs.
    pub fn columns(&self) -> &[ColumnId] {
        self.0.read()
    }

    /// If the whole test is one of a string against constants.
    pub fn sieve(&self) -> Option<Sieve> {
        let Program { expr, table, probes, .. } = &self.0;
        probes.iter().find(|probe| expr.as_column() == Some(probe.output))?.sieve(table)
    }

    /// If only strings on the heap can pass. It tries the test on one IPv4 address, the labels, the empty string and NULL.
    /// No row may have those, and an error ends a predicate's memos, so the trial has a predicate of its own.
    pub fn sieve_of_heap(test: &Expr, table: &Arc<Table>) -> Option<Sieve> {
        let [column] = test.columns()[..] else { return None };
        let is_text = table.schema.columns().get(usize::from(column.0))?.ty == Type::Varchar;
        (is_text && test.address_bits(column).ipv4 == 0).then_some(())?;
        let labels = table.labels.of(column);
        let tried = (0..labels.len() as u32).map(|label| labels.text(label));
        let texts = Texts::from_strings(tried.chain([Some("0.0.0.0"), Some(""), None]), labels).ok()?;
        let batch = Batch { rows: texts.len(), columns: vec![(column, Input::Values(Values::Texts(texts)))] };
        let passed = Self::new(test, table).ok()?.test(&batch).ok()?;
        passed.iter().all(|&bits| bits == 0).then(|| Sieve { column, tags: vec![(i64::MIN, IPV6.tag())] })
    }

    /// One bit for each row, set where the test is true.
    pub fn test(&self, batch: &Batch) -> Result<Vec<u64>> {
        let truths = self.0.evaluate(batch)?.decode()?;
        let truths = holds(truths.as_boolean_opt().ok_or(Error::Mismatch)?);
        Ok(truths.bit_chunks().iter_padded().take(batch.rows.div_ceil(64)).collect())
    }
}

pub(crate) struct Program {
    expr: Expr,
    table: Arc<Table>,
    read: Vec<ColumnId>,
    probes: Vec<Probe>,
    casts: Vec<Cast>,
    choice: Option<Box<Choice>>,
    /// The columns that are read other than by probes, with their labels once those are needed.
    columns: Vec<(ColumnId, OnceLock<ArrayRef>)>,
    speller: Speller,
    /// `None` if no part is slow, or once a memo has failed.
    by_memos: Mutex<Option<Box<ByMemos>>>,
}

/// The same expression, as its slow parts and the rest.
struct ByMemos {
    memos: Vec<Memo>,
    rest: Program,
}

type Evaluate = fn(&Frame, &Expr) -> Result<Source>;

impl Program {
    pub fn new(expr: &Expr, table: &Arc<Table>) -> Result<Self> {
        let is_stored = |id: &ColumnId| usize::from(id.0) < table.schema.columns().len();
        if !expr.columns().iter().all(is_stored) {
            return Err(Error::Mismatch);
        }
        let mut expr = expr.clone();
        settle_tests_of_null(&mut expr, table);
        let (expr, mut rest) = (&expr, expr.clone());
        let memos = Memo::extract(&mut rest, table);
        let by_memos =
            (!memos.is_empty()).then(|| Box::new(ByMemos { memos, rest: Self::plain(&rest, table) }));
        let choice = Choice::new(expr, table).map(Box::new);
        Ok(Self { by_memos: Mutex::new(by_memos), choice, ..Self::plain(expr, table) })
    }

    /// With no memos.
    pub fn plain(expr: &Expr, table: &Arc<Table>) -> Self {
        Self::with_casts(expr.clone(), expr.columns(), Vec::new(), table)
    }

    /// Likewise, but it may fail for a row that a `CASE` keeps from the part that fails.
    pub fn eager(expr: &Expr, table: &Arc<Table>) -> Self {
        let mut rest = expr.clone();
        let casts = Cast::extract(&mut rest);
        Self::with_casts(rest, expr.columns(), casts, table)
    }

    fn with_casts(mut expr: Expr, read: Vec<ColumnId>, casts: Vec<Cast>, table: &Arc<Table>) -> Self {
        let probes = Probe::extract(&mut expr);
        let stored = expr.columns().into_iter().filter(|id| id.0 < STAND_INS);
        let columns = stored.map(|id| (id, OnceLock::new())).collect();
        Self {
            expr,
            table: table.clone(),
            read,
            probes,
            casts,
            choice: None,
            columns,
            speller: Speller::default(),
            by_memos: Mutex::default(),
        }
    }

    pub fn ty(&self) -> ValueType {
        self.expr.ty
    }

    pub fn read(&self) -> &[ColumnId] {
        &self.read
    }

    pub fn can_fail(&self) -> bool {
        self.expr.can_fail()
    }

    pub fn has_casts(&self) -> bool {
        !self.casts.is_empty()
    }

    /// If it is just a stored column.
    pub fn as_column(&self) -> Option<ColumnId> {
        self.expr.as_column().filter(|id| id.0 < STAND_INS)
    }

    pub fn evaluate(&self, batch: &Batch) -> Result<Source> {
        self.evaluate_by(batch, Frame::evaluate)
    }

    /// See [`Frame::for_reading`].
    pub fn for_reading(&self, batch: &Batch) -> Result<Source> {
        self.evaluate_by(batch, Frame::for_reading)
    }

    /// A memo sees rows that a `CASE` may keep from its part, so its error proves nothing. The whole expression then decides.
    fn evaluate_by(&self, batch: &Batch, evaluate: Evaluate) -> Result<Source> {
        let mut by_memos = self.by_memos.lock().map_err(|_| Error::Aborted)?;
        if let Some(ByMemos { memos, rest }) = by_memos.as_deref_mut() {
            match memos.iter_mut().map(|memo| Ok((memo.output, memo.evaluate(batch)?))).collect::<Result<_>>()
            {
                Ok(results) => return evaluate(&rest.frame(batch, results)?, &rest.expr),
                Err(_) => *by_memos = None,
            }
        }
        evaluate(&self.frame(batch, Vec::new())?, &self.expr)
    }

    /// With these `columns` beside the stored ones.
    fn frame(&self, batch: &Batch, mut columns: Vec<(ColumnId, Source)>) -> Result<Frame> {
        for (id, labels) in &self.columns {
            let ty = self.table.schema.column(*id).ty.into();
            let source = match batch.input(*id)? {
                Input::Values(Values::Texts(texts)) => self.texts(*id, texts, labels)?,
                Input::Values(Values::Words { values, nulls }) => self.numbers(ty, values, nulls)?,
                Input::Runs { values, ends } => {
                    let mut codes = Vec::with_capacity(batch.rows);
                    repeat_runs(0.., ends, &mut codes);
                    Source::Coded {
                        codes: codes.into(),
                        dictionary: Words::of_options(values).into_array(ty)?,
                    }
                }
            };
            columns.push((*id, source));
        }
        for cast in &self.casts {
            columns.push((cast.output, Source::Plain(cast.addresses(batch, &self.table)?)));
        }
        for probe in &self.probes {
            columns.push((probe.output, Source::Plain(Arc::new(probe.test(batch, &self.table)?))));
        }
        Ok(Frame::new(batch.rows, columns))
    }

    fn numbers(&self, ty: ValueType, values: &[i64], nulls: &Option<NullBuffer>) -> Result<Source> {
        if self.columns.len() == 1
            && is_costly(&self.expr)
            && let Some((lo, hi)) = span(values)
            && hi.abs_diff(lo) < values.len() as u64 / 4
        {
            let mut codes: Vec<u32> = values.iter().map(|value| (value - lo) as u32).collect();
            let mut dictionary: Vec<_> = (lo..=hi).map(Some).collect();
            if let Some(nulls) = nulls {
                (!nulls.inner()).set_indices().for_each(|row| codes[row] = dictionary.len() as u32);
                dictionary.push(None);
            }
            let dictionary = Words::of_options(&dictionary).into_array(ty)?;
            return Ok(Source::Coded { codes: codes.into(), dictionary });
        }
        Ok(Source::Plain(Words { values: values.into(), nulls: nulls.clone() }.into_array(ty)?))
    }

    /// The dictionary is the empty string and the labels, as tags count them; then NULL; then one
    /// entry for each row that is none of these.
    fn texts(&self, id: ColumnId, texts: &Texts, cache: &OnceLock<ArrayRef>) -> Result<Source> {
        let labels = self.table.labels.of(id);
        if texts.len() < labels.len() {
            return Ok(Source::Plain(Arc::new(texts.to_arrow(labels)?)));
        }
        let mut dictionary = cache
            .get_or_init(|| {
                let known = (0..labels.len() as u32).map(|label| labels.text(label));
                Arc::new([Some("")].into_iter().chain(known).chain([None]).collect::<StringArray>())
            })
            .clone();
        let null = labels.len() as u32 + 1;
        let mut codes: Vec<u32> = texts.tags().iter().map(|&tag| tag as u32).collect();
        if span(texts.tags()).is_some_and(|(lo, hi)| lo < 0 || hi >= null.into()) {
            let others = indices(texts.tags(), |tag| tag as u64 >= null.into());
            (null + 1..).zip(&others).for_each(|(code, &row)| codes[row as usize] = code);
            dictionary = Arc::new(texts.to_arrow_after(dictionary.as_string(), &others, labels)?);
        }
        if let Some(nulls) = texts.nulls() {
            (!nulls.inner()).set_indices().for_each(|row| codes[row] = null);
        }
        Ok(Source::Coded { codes: codes.into(), dictionary })
    }

    /// One word for each run, and the runs' ends, if the expression reads nothing but runs.
    pub fn runs<'b>(&self, batch: &'b Batch) -> Result<Option<(Words<'static>, &'b [u32])>> {
        let ([(id, _)], [], true) = (&self.columns[..], &self.probes[..], self.ty().is_integer_like()) else {
            return Ok(None);
        };
        let Input::Runs { values, ends } = batch.input(*id)? else { return Ok(None) };
        // The value of an empty run belongs to no row: it must neither fail nor found a group.
        if ends.first() == Some(&0) || ends.windows(2).any(|pair| pair[0] == pair[1]) {
            return Ok(None);
        }
        let runs = Words::of_options(values).into_array(self.table.schema.column(*id).ty.into())?;
        let frame = Frame::new(values.len(), vec![(*id, Source::Plain(runs))]);
        Ok(Some((Words::of_array(&frame.evaluate(&self.expr)?.decode()?)?, ends)))
    }

    /// The rows' tags and a power of two above them, if the expression is a column and they all stand for labels or the
    /// empty string.
    pub fn label_tags<'b>(&self, batch: &'b Batch) -> Result<Option<(&'b [i64], usize)>> {
        let Some(id) = self.as_column() else { return Ok(None) };
        let Input::Values(Values::Texts(texts)) = batch.input(id)? else { return Ok(None) };
        if texts.nulls().is_some() || !texts.is_all_tags() {
            return Ok(None);
        }
        let bits = texts.tag_bits() as u64;
        Ok((bits < 2 * MAX_LABELS as u64).then(|| (texts.tags(), (bits as usize + 1).next_power_of_two())))
    }

    /// One word for each row, equal just when the values are. A value that fits no word is given
    /// one by `namer`.
    pub fn words<'b>(&mut self, batch: &'b Batch, namer: &mut impl Namer) -> Result<Words<'b>> {
        let ty = self.ty();
        if let Some(id) = self.as_column()
            && let Input::Values(values) = batch.input(id)?
        {
            return Ok(match values {
                Values::Texts(texts) => self.speller.words(texts, self.table.labels.of(id), namer)?,
                Values::Words { values, nulls } => {
                    Words { values: Cow::Borrowed(values), nulls: nulls.clone() }.ordered(ty)
                }
            });
        }
        if let Some(choice) = &mut self.choice {
            return choice.words(batch, namer);
        }
        let by_memos = self.by_memos.get_mut().map_err(|_| Error::Aborted)?;
        if let Some(ByMemos { memos, rest }) = by_memos.as_deref_mut()
            && let [memo] = &mut memos[..]
            && rest.expr.as_column() == Some(memo.output)
        {
            match memo.words(batch, namer) {
                Ok(words) => return Ok(words),
                Err(_) => *by_memos = None,
            }
        }
        words_of_source(self.evaluate(batch)?, ty, namer)
    }
}

/// A column that has no NULLs need not be read to say so.
fn settle_tests_of_null(expr: &mut Expr, table: &Table) {
    let is_never_null = |mut value: &Expr| {
        if let (Node::Apply(Op::Cast { or_null: false }, _), [from]) = (&value.node, value.operands())
            && !value.can_fail()
        {
            value = from;
        }
        value.as_column().is_some_and(|id| !table.schema.column(id).nullable)
    };
    match &mut expr.node {
        Node::Apply(Op::IsNull, operands) if operands.first().is_some_and(is_never_null) => {
            expr.node = Node::Literal(Literal::Number(0));
        }
        Node::Apply(_, operands) => {
            operands.iter_mut().for_each(|operand| settle_tests_of_null(operand, table))
        }
        _ => {}
    }
}

/// Whether looking a result up is cheaper than computing it.
fn is_costly(expr: &Expr) -> bool {
    let Node::Apply(op, operands) = &expr.node else { return false };
    let costly = match op {
        Op::Lookup(_) => true,
        Op::Call(_) | Op::Case | Op::In | Op::Arithmetic(Arithmetic::Divide | Arithmetic::Remainder) => true,
        _ => !expr.ty.fits_word(),
    };
    costly || operands.iter().any(is_costly)
}
