//! Evaluates an expression over Arrow arrays, by PostgreSQL's rules.
//!
//! A part that can fail sees only the rows that reach it, so `CASE`, `coalesce`, `AND` and `OR`
//! guard as they do when rows are taken one at a time. A part that reads nothing but one coded
//! column is evaluated on that column's dictionary.

use std::cell::Cell;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, ArrowPrimitiveType, AsArray, BooleanArray, Datum, Decimal128Array, Int8Array,
    IntervalMonthDayNanoArray, PrimitiveArray, StringArray, UInt32Array, new_null_array,
};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::compute::kernels::{boolean, cmp, concat_elements, zip};
use arrow::compute::{concat, filter, take};
use arrow::datatypes::{
    DataType, Decimal128Type, Decimal256Type, Float64Type, Int64Type, IntervalMonthDayNano,
};
use arrow::row::{RowConverter, SortField};
use layout::ColumnId;

use crate::like::like;
use crate::limits::{check_result, check_size, check_steps, checkpoint};
use crate::numeric::{Numerics, quick, settled};
use crate::words::{Words, gather};
use crate::{
    Comparison, Error, Expr, Literal, Node, Op, Result, ValueType, arithmetic, cast, functions, rows,
};

/// A longer `IN` list is searched, not compared item by item.
const SHORT_LIST: usize = 16;
/// Shorter strings, one for each row of a batch, are not worth counting.
const LONG_TEXT: usize = 64;

/// An array with a value for each row, or with one value that stands for all of them.
#[derive(Clone)]
pub(super) struct Value {
    pub array: ArrayRef,
    pub constant: bool,
}

impl Datum for Value {
    fn get(&self) -> (&dyn Array, bool) {
        (&self.array, self.constant)
    }
}

impl Value {
    fn each(array: impl Array + 'static) -> Self {
        Self { array: Arc::new(array), constant: false }
    }

    pub fn map(&self, f: impl FnOnce(&ArrayRef) -> Result<ArrayRef>) -> Result<Self> {
        Ok(Self { array: f(&self.array)?, constant: self.constant })
    }

    pub fn spread(&self, rows: usize) -> Result<ArrayRef> {
        if self.constant && rows != 1 {
            check_size(self.text_bytes(rows)).and_then(|()| checkpoint(self.text_bytes(rows)))?;
            return Ok(take(&self.array, &UInt32Array::from(vec![0; rows]), None)?);
        }
        Ok(self.array.clone())
    }

    /// The length of all its strings, if it is of strings.
    pub fn text_bytes(&self, rows: usize) -> usize {
        text_bytes(&self.array) * if self.constant { rows } else { 1 }
    }

    fn bytes(&self) -> usize {
        text_bytes(&self.array) + self.array.len() * self.array.data_type().primitive_width().unwrap_or(0)
    }

    fn truths(&self, rows: usize) -> Result<BooleanArray> {
        self.spread(rows)?.as_boolean_opt().cloned().ok_or(Error::Mismatch)
    }
}

fn text_bytes(array: &ArrayRef) -> usize {
    let span = |offsets: &[i32]| (offsets[offsets.len() - 1] - offsets[0]) as usize;
    array.as_string_opt::<i32>().map_or(0, |texts| span(texts.value_offsets()))
}

/// One column's values, in their physical type.
#[derive(Clone)]
pub enum Source {
    Plain(ArrayRef),
    /// The dictionary may hold values that no row has.
    Coded {
        codes: UInt32Array,
        dictionary: ArrayRef,
    },
}

impl Source {
    pub fn decode(self) -> Result<ArrayRef> {
        self.check_spelling()?;
        match self {
            Self::Plain(array) => Ok(array),
            Self::Coded { codes, dictionary } => gather(&dictionary, &codes),
        }
    }

    /// Whether there is room to write out each row's string.
    fn check_spelling(&self) -> Result<()> {
        let Self::Coded { codes, dictionary } = self else { return Ok(()) };
        let Some(texts) = dictionary.as_string_opt::<i32>() else { return Ok(()) };
        let bytes = codes.values().iter().map(|&code| texts.value(code as usize).len()).sum();
        check_result(bytes).and_then(|()| checkpoint(bytes))
    }

    /// A part is not left coded, or each part would evaluate the whole dictionary.
    fn part(&self, start: usize, rows: usize) -> Result<Self> {
        Ok(Self::Plain(match self {
            Self::Plain(array) => array.slice(start, rows),
            Self::Coded { codes, dictionary } => {
                Self::Coded { codes: codes.slice(start, rows), dictionary: dictionary.clone() }.decode()?
            }
        }))
    }
}

pub struct Frame {
    rows: usize,
    columns: Vec<(ColumnId, Source)>,
    /// The bytes of computed operands that wait for the others of their operation.
    held: Cell<usize>,
}

impl Expr {
    /// Its value for each row. `columns` are indexed by [`ColumnId`].
    pub fn evaluate(&self, columns: &[ArrayRef], rows: usize) -> Result<ArrayRef> {
        let source = |id: ColumnId| {
            let array = columns.get(usize::from(id.0)).ok_or(Error::Mismatch)?;
            Ok((id, Source::Plain(cast::conform(array, ValueType::from_arrow(array.data_type())?)?)))
        };
        let frame = Frame::new(rows, self.columns().into_iter().map(source).collect::<Result<_>>()?);
        cast::logical(&frame.evaluate(self)?.decode()?, self.ty)
    }
}

impl Frame {
    pub fn new(rows: usize, columns: Vec<(ColumnId, Source)>) -> Self {
        Self { rows, columns, held: Cell::new(0) }
    }

    /// The result is coded if the expression reads only one column, and that is; or if it chooses among a few strings.
    pub fn evaluate(&self, expr: &Expr) -> Result<Source> {
        Ok(match self.for_reading(expr)? {
            Source::Plain(array) => Source::Plain(settled(&array)?),
            Source::Coded { codes, dictionary } => Source::Coded { codes, dictionary: settled(&dictionary)? },
        })
    }

    /// The same, but numerics may be left in a form that only [`Numerics`] reads.
    pub fn for_reading(&self, expr: &Expr) -> Result<Source> {
        let source = match self.at_once(expr) {
            Err(Error::TooLarge) if self.rows > 1 => return self.in_parts(expr).map(Source::Plain),
            outcome => outcome?,
        };
        // The caller may keep a copy for each row.
        if let Source::Coded { dictionary, .. } = &source
            && expr.as_column().is_none()
            && dictionary
                .as_string_opt::<i32>()
                .is_some_and(|texts| texts.offsets().lengths().any(|len| len > LONG_TEXT))
        {
            source.check_spelling()?;
        }
        Ok(source)
    }

    fn at_once(&self, expr: &Expr) -> Result<Source> {
        if self.rows == 0 {
            return Ok(Source::Plain(new_null_array(&expr.ty.physical(), 0)));
        }
        match self.coded(expr)? {
            Some(coded) => Ok(coded),
            None => Ok(Source::Plain(self.on_rows(expr)?.spread(self.rows)?)),
        }
    }

    /// Halves the parts until they are within the [limits](super::limits).
    fn in_parts(&self, expr: &Expr) -> Result<ArrayRef> {
        let (mut parts, mut bytes, mut done, mut most) = (Vec::new(), 0, 0, self.rows / 2);
        while done < self.rows {
            let rows = most.min(self.rows - done);
            match self.part(done, rows).and_then(|part| settled(&part.at_once(expr)?.decode()?)) {
                Err(Error::TooLarge) if rows > 1 => most = rows / 2,
                part => {
                    let part = part?;
                    (bytes, done) = (bytes + text_bytes(&part), done + rows);
                    check_result(bytes)?;
                    parts.push(part);
                }
            }
        }
        checkpoint(bytes)?;
        Ok(concat(&parts.iter().map(|part| &**part).collect::<Vec<_>>())?)
    }

    fn part(&self, start: usize, rows: usize) -> Result<Self> {
        let part = |(id, source): &(ColumnId, Source)| Ok((*id, source.part(start, rows)?));
        Ok(Self::new(rows, self.columns.iter().map(part).collect::<Result<_>>()?))
    }

    /// Other rows, for a part of the same expression.
    fn within(&self, rows: usize, columns: Vec<(ColumnId, Source)>) -> Self {
        Self { rows, columns, held: self.held.clone() }
    }

    fn source(&self, id: ColumnId) -> Result<&Source> {
        self.columns.iter().find(|(each, _)| *each == id).map(|(_, source)| source).ok_or(Error::Mismatch)
    }

    fn coded(&self, expr: &Expr) -> Result<Option<Source>> {
        match (self.on_dictionary(expr), &expr.node) {
            (Some(coded), _) => Ok(Some(coded)),
            (None, Node::Apply(Op::Lookup(map), keys)) => {
                let keys = self.operands(keys, Self::value)?.into_iter().map(|key| key.spread(self.rows));
                map.get(&keys.collect::<Result<Vec<_>>>()?, self.rows).map(Some)
            }
            (None, _) => self.choice_of_texts(expr),
        }
    }

    /// A `CASE` whose results are all constant strings. A row's code is the number of its arm.
    fn choice_of_texts(&self, expr: &Expr) -> Result<Option<Source>> {
        let (Node::Apply(Op::Case, _), [arms @ .., otherwise]) = (&expr.node, expr.operands()) else {
            return Ok(None);
        };
        let results = || arms.iter().skip(1).step_by(2).chain([otherwise]);
        if expr.ty != ValueType::Varchar || !results().all(|result| matches!(result.node, Node::Literal(_))) {
            return Ok(None);
        }
        let (hits, _) = self.hits(arms)?;
        let mut codes = vec![hits.len() as u32; self.rows];
        (0..).zip(&hits).for_each(|(arm, hit)| hit.set_indices().for_each(|row| codes[row] = arm));
        let dictionary = Arc::new(results().map(Expr::as_text).collect::<StringArray>());
        Ok(Some(Source::Coded { codes: codes.into(), dictionary }))
    }

    /// Gives up on an error, since the value to blame may be one that no row has.
    fn on_dictionary(&self, expr: &Expr) -> Option<Source> {
        let [id] = expr.columns()[..] else { return None };
        let Source::Coded { codes, dictionary } = self.source(id).ok()? else { return None };
        let small = self.within(dictionary.len(), vec![(id, Source::Plain(dictionary.clone()))]);
        Some(Source::Coded { codes: codes.clone(), dictionary: small.at_once(expr).ok()?.decode().ok()? })
    }

    fn value(&self, expr: &Expr) -> Result<Value> {
        self.working_value(expr)?.map(settled)
    }

    /// `trim_scale` matters only to those who compare bytes, such as joins.
    fn compared_value(&self, expr: &Expr) -> Result<Value> {
        match (&expr.node, expr.operands()) {
            (Node::Apply(Op::Call(name), _), [number]) if name == "trim_scale" => self.working_value(number),
            _ => self.working_value(expr),
        }
    }

    /// Numerics may be in their working form.
    fn working_value(&self, expr: &Expr) -> Result<Value> {
        match self.coded(expr)? {
            Some(coded) => Ok(Value { array: coded.decode()?, constant: false }),
            None => self.on_rows(expr),
        }
    }

    fn on_rows(&self, expr: &Expr) -> Result<Value> {
        let (op, operands) = match &expr.node {
            Node::Column(id) => {
                return Ok(Value { array: self.source(*id)?.clone().decode()?, constant: false });
            }
            Node::Literal(literal) => return constant(expr.ty, literal),
            Node::Apply(op, operands) => (op, &operands[..]),
        };
        match (op, operands) {
            // Few times have such digits, and the pattern is slow to say so.
            (Op::Call(_), [_, old, new]) if let Some(text) = expr.uncut_time() => {
                let text = self.value(text)?;
                let texts = text.array.as_string_opt::<i32>().ok_or(Error::Mismatch)?;
                if !texts.iter().flatten().any(is_finer_than_a_microsecond) {
                    return Ok(text);
                }
                let values = [text.clone(), self.value(old)?, self.value(new)?];
                let rows = if text.constant { 1 } else { self.rows };
                Ok(Value { array: apply(expr.ty, op, operands, &values, rows)?, constant: text.constant })
            }
            (Op::And | Op::Or, _) => self.connect(operands, *op == Op::Or),
            (Op::Case, [arms @ .., otherwise]) => self.case(arms, otherwise),
            (Op::OrNull, [operand]) => Ok(Value { array: self.or_null(operand)?, constant: false }),
            (Op::Coalesce, [first, others @ ..]) => {
                others.iter().try_fold(self.working_value(first)?, |so_far, next| {
                    let missing = boolean::is_null(&so_far.spread(self.rows)?)?;
                    choose(missing.values(), &self.value_where(next, missing.values())?, &so_far)
                })
            }
            _ => {
                let value_of = match op {
                    Op::Compare(_) => Self::compared_value,
                    Op::Call(_) | Op::Cast { .. } | Op::Negate | Op::IsNull | Op::NullIf => {
                        Self::working_value
                    }
                    _ => Self::value,
                };
                let values = self.operands(operands, value_of)?;
                let constant = values.iter().all(|value| value.constant);
                let rows = if constant { 1 } else { self.rows };
                check_steps(op, &values, rows)?;
                let array =
                    apply(expr.ty, op, operands, &values, rows).map_err(|error| error.in_making(expr.ty))?;
                checkpoint(text_bytes(&array))?;
                Ok(Value { array, constant })
            }
        }
    }

    /// An operation fails for a whole batch, so the rows to blame are found by halving it.
    fn or_null(&self, expr: &Expr) -> Result<ArrayRef> {
        use Error::{DivisionByZero, Invalid, ManyRows, Overflow, TooManyDigits, Unsupported};
        match self.value(expr).and_then(|value| value.spread(self.rows)) {
            Err(DivisionByZero | Invalid(_) | ManyRows | Overflow | TooManyDigits | Unsupported(_)) => {
                checkpoint(0)?
            }
            settled => return settled,
        }
        if self.rows <= 1 {
            return Ok(new_null_array(&expr.ty.physical(), self.rows));
        }
        let half = self.rows / 2;
        let (first, second) =
            (self.part(0, half)?.or_null(expr)?, self.part(half, self.rows - half)?.or_null(expr)?);
        Ok(concat(&[&first, &second])?)
    }

    fn operands(&self, operands: &[Expr], value_of: fn(&Self, &Expr) -> Result<Value>) -> Result<Vec<Value>> {
        let before = self.held.get();
        let hold = |operand: &Expr| {
            let value = value_of(self, operand)?;
            let is_free = match operand.node {
                Node::Column(id) => matches!(self.source(id)?, Source::Plain(_)),
                Node::Literal(_) => true,
                Node::Apply(..) => false,
            };
            self.held.set(self.held.get() + if is_free { 0 } else { value.bytes() });
            check_size(self.held.get()).map(|()| value)
        };
        let values = operands.iter().map(hold).collect();
        self.held.set(before);
        values
    }

    /// The value on the `wanted` rows, and anything on the others.
    fn value_where(&self, expr: &Expr, wanted: &BooleanBuffer) -> Result<Value> {
        let rows = wanted.count_set_bits();
        if rows == 0 {
            return constant(expr.ty, &Literal::Null);
        }
        if rows == self.rows || !expr.can_fail() {
            return self.working_value(expr);
        }
        let mask = BooleanArray::new(wanted.clone(), None);
        let narrow = |id: ColumnId| {
            let source = match self.source(id)? {
                Source::Plain(array) => Source::Plain(filter(array, &mask)?),
                Source::Coded { codes, dictionary } => Source::Coded {
                    codes: filter(codes, &mask)?.as_primitive().clone(),
                    dictionary: dictionary.clone(),
                },
            };
            Ok((id, source))
        };
        let columns = expr.columns().into_iter().map(narrow).collect::<Result<_>>()?;
        let value = self.within(rows, columns).working_value(expr)?;
        if value.constant {
            return Ok(value);
        }
        let mut places = vec![0; self.rows];
        wanted.set_indices().zip(0..).for_each(|(row, place)| places[row] = place);
        let places = UInt32Array::new(places.into(), Some(NullBuffer::new(wanted.clone())));
        value.map(|array| Ok(take(array, &places, None)?))
    }

    /// `AND`, which a false operand settles, or `OR`, which a true one does.
    fn connect(&self, operands: &[Expr], is_or: bool) -> Result<Value> {
        let (first, others) = operands.split_first().ok_or(Error::Mismatch)?;
        let mut so_far = self.value(first)?.truths(self.rows)?;
        for next in others {
            let settled = if is_or { holds(&so_far) } else { holds(&boolean::not(&so_far)?) };
            let next = self.value_where(next, &!&settled)?.truths(self.rows)?;
            so_far =
                if is_or { boolean::or_kleene(&so_far, &next) } else { boolean::and_kleene(&so_far, &next) }?;
        }
        Ok(Value::each(so_far))
    }

    /// The rows that take each arm of a `CASE`, and those that take none.
    fn hits(&self, arms: &[Expr]) -> Result<(Vec<BooleanBuffer>, BooleanBuffer)> {
        let (mut hits, mut open) = (Vec::new(), BooleanBuffer::new_set(self.rows));
        for [when, _] in arms.as_chunks().0 {
            let hit = &holds(&self.value_where(when, &open)?.truths(self.rows)?) & &open;
            open = &open ^ &hit;
            hits.push(hit);
        }
        Ok((hits, open))
    }

    fn case(&self, arms: &[Expr], otherwise: &Expr) -> Result<Value> {
        let (hits, open) = self.hits(arms)?;
        let otherwise = self.value_where(otherwise, &open)?;
        let mut taken = hits.iter().zip(arms.as_chunks().0).filter(|(hit, _)| hit.count_set_bits() > 0);
        taken.try_fold(otherwise, |rest, (hit, [_, then])| choose(hit, &self.value_where(then, hit)?, &rest))
    }
}

/// Whether some point has seven digits after it.
fn is_finer_than_a_microsecond(text: &str) -> bool {
    text.as_bytes().windows(8).any(|bytes| bytes[0] == b'.' && bytes[1..].iter().all(u8::is_ascii_digit))
}

/// The rows where a test is true, and neither false nor NULL.
pub fn holds(test: &BooleanArray) -> BooleanBuffer {
    test.nulls().map_or_else(|| test.values().clone(), |nulls| test.values() & nulls.inner())
}

fn choose(mask: &BooleanBuffer, set: &Value, unset: &Value) -> Result<Value> {
    let is_working = |value: &Value| matches!(value.array.data_type(), DataType::Decimal256(..));
    if is_working(set) != is_working(unset) {
        let [set, unset] = [set, unset].map(|value| value.map(|array| cast::map_numerics(array, |it| it)));
        let (set, unset) = (set?, unset?);
        return match is_working(&set) && is_working(&unset) {
            true => choose(mask, &set, &unset),
            false => choose(mask, &set.map(settled)?, &unset.map(settled)?),
        };
    }
    match set.array.data_type() {
        _ if set.array.data_type() != unset.array.data_type() => return Err(Error::Mismatch),
        DataType::Int64 => return Ok(choose_numbers::<Int64Type>(mask, set, unset)),
        DataType::Decimal256(..) => return Ok(choose_numbers::<Decimal256Type>(mask, set, unset)),
        DataType::Float64 => return Ok(choose_numbers::<Float64Type>(mask, set, unset)),
        DataType::Decimal128(..) => return Ok(choose_numbers::<Decimal128Type>(mask, set, unset)),
        _ => {}
    }
    let chosen = mask.count_set_bits();
    let bytes = set.text_bytes(chosen) + unset.text_bytes(mask.len() - chosen);
    check_size(bytes).and_then(|()| checkpoint(bytes))?;
    Ok(Value { array: zip::zip(&BooleanArray::new(mask.clone(), None), set, unset)?, constant: false })
}

/// Arrow's `zip` copies run by run, which is slow when the mask changes every few rows.
fn choose_numbers<T: ArrowPrimitiveType>(mask: &BooleanBuffer, set: &Value, unset: &Value) -> Value {
    let [chosen, others] = [set, unset].map(|value| &value.array.as_primitive::<T>().values()[..]);
    let mut values = if unset.constant { vec![others[0]; mask.len()] } else { others.to_vec() };
    mask.set_indices().for_each(|row| values[row] = chosen[if set.constant { 0 } else { row }]);
    let valid = |value: &Value| match value.array.nulls() {
        Some(nulls) if !value.constant => nulls.inner().clone(),
        _ if value.array.null_count() > 0 => BooleanBuffer::new_unset(mask.len()),
        _ => BooleanBuffer::new_set(mask.len()),
    };
    let nulls = NullBuffer::new(&(mask & &valid(set)) | &(&!mask & &valid(unset)));
    let array = PrimitiveArray::<T>::new(values.into(), Some(nulls).filter(|nulls| nulls.null_count() > 0));
    Value::each(array.with_data_type(set.array.data_type().clone()))
}

fn constant(ty: ValueType, literal: &Literal) -> Result<Value> {
    let array: ArrayRef = match *literal {
        Literal::Null => new_null_array(&ty.physical(), 1),
        Literal::Number(number) if matches!(ty, ValueType::Decimal { .. }) => {
            Arc::new(Decimal128Array::from(vec![number]).with_data_type(ty.arrow()))
        }
        Literal::Number(number) => Words::dense(vec![number as i64]).into_array(ty)?,
        Literal::Text(ref text) => Arc::new(StringArray::from(vec![text.as_str()])),
        Literal::Interval { months, days, nanos } => {
            Arc::new(IntervalMonthDayNanoArray::from(vec![IntervalMonthDayNano::new(months, days, nanos)]))
        }
    };
    Ok(Value { array, constant: true })
}

/// The operations that need all their operands on all rows.
fn apply(ty: ValueType, op: &Op, operands: &[Expr], values: &[Value], rows: usize) -> Result<ArrayRef> {
    let strings = |value: &Value| value.spread(rows)?.as_string_opt::<i32>().cloned().ok_or(Error::Mismatch);
    let compare = |how, left, right| match operands[0].ty {
        ValueType::Numeric => compare_numerics(how, left, right, rows),
        _ => compare(how, left, right),
    };
    Ok(match (op, values) {
        (Op::Compare(how), [left, right]) => Arc::new(compare(*how, left, right)?),
        (Op::Arithmetic(how), [left, right]) => arithmetic::binary(*how, ty, left, right, rows)?,
        (Op::Not, [test]) => Arc::new(boolean::not(&test.truths(rows)?)?),
        (Op::IsNull, [value]) => Arc::new(boolean::is_null(&value.array)?),
        (Op::Negate, [value]) => arithmetic::negate(ty, &value.array)?,
        (Op::Cast { or_null }, [value]) => cast::cast(&value.array, operands[0].ty, ty, *or_null)?,
        (Op::In, [subject, list @ ..]) => Arc::new(is_in(subject, list, rows)?),
        (Op::Like { ignore_case: false }, [text, pattern]) => Arc::new(like(text, pattern)?),
        (Op::Like { ignore_case: true }, [text, pattern]) => {
            // Arrow's ILIKE folds case by other rules than `lower`.
            let [text, pattern] = [text, pattern].map(|value| value.map(functions::lower_case));
            Arc::new(like(&text?, &pattern?)?)
        }
        (Op::NullIf, [value, other]) => {
            let equal =
                Value { array: Arc::new(compare(Comparison::Equal, value, other)?), constant: rows == 1 };
            arrow::compute::nullif(&value.spread(rows)?, &equal.truths(rows)?)?
        }
        (Op::Extreme(how), [first, others @ ..]) => extreme(*how, first, others, rows)?,
        (Op::Concat, [left, right]) => {
            check_size(left.text_bytes(rows) + right.text_bytes(rows))?;
            Arc::new(concat_elements::concat_elements_utf8(&strings(left)?, &strings(right)?)?)
        }
        (Op::Floor { width, origin }, [time]) => arithmetic::floor(&time.array, *width, *origin)?,
        (Op::Only, [value, count]) => {
            let counts = count.array.as_primitive_opt::<Int64Type>().ok_or(Error::Mismatch)?;
            if counts.iter().flatten().any(|count| count > 1) {
                return Err(Error::ManyRows);
            }
            value.spread(rows)?
        }
        (Op::Row { or_null }, _) => rows::write(operands, values, *or_null, rows)?,
        (Op::InRows, [subject, list]) => Arc::new(rows::is_in(&strings(subject)?, list)?),
        (Op::Call(name), _) => functions::call(name, ty, operands, values, rows)?,
        _ => return Err(Error::Mismatch),
    })
}

fn compare(how: Comparison, left: &Value, right: &Value) -> Result<BooleanArray> {
    let kernel = match how {
        Comparison::Equal => cmp::eq,
        Comparison::NotEqual => cmp::neq,
        Comparison::Less => cmp::lt,
        Comparison::AtMost => cmp::lt_eq,
        Comparison::Greater => cmp::gt,
        Comparison::AtLeast => cmp::gt_eq,
        Comparison::Distinct => cmp::distinct,
        Comparison::NotDistinct => cmp::not_distinct,
    };
    Ok(kernel(&left.map(cast::comparable)?, &right.map(cast::comparable)?)?)
}

fn compare_numerics(how: Comparison, left: &Value, right: &Value, rows: usize) -> Result<BooleanArray> {
    if !matches!(how, Comparison::Distinct | Comparison::NotDistinct)
        && let Some(signs) = quick::compare(left, right)
    {
        return compare(
            how,
            &Value::each(signs),
            &Value { array: Arc::new(Int8Array::from(vec![0])), constant: true },
        );
    }
    let (lefts, rights) = (Numerics::new(&left.array)?, Numerics::new(&right.array)?);
    // The sign of each difference is compared with 0, and each is NULL where its side is.
    let (mut signs, mut zeros) = (Int8Array::builder(rows), Int8Array::builder(rows));
    for row in 0..rows {
        let place = |value: &Value| if value.constant { 0 } else { row };
        let (a, b) = (lefts.get(place(left))?, rights.get(place(right))?);
        zeros.append_option(b.as_ref().map(|_| 0));
        signs.append_option(a.map(|a| b.map_or(0, |b| a.compare(&b) as i8)));
    }
    compare(how, &Value::each(signs.finish()), &Value::each(zeros.finish()))
}

fn extreme(how: Comparison, first: &Value, others: &[Value], rows: usize) -> Result<ArrayRef> {
    others.iter().try_fold(first.spread(rows)?, |best, next| {
        let missing = boolean::is_null(&best)?;
        let best = Value { array: best, constant: false };
        Ok(choose(&(&holds(&compare(how, next, &best)?) | missing.values()), next, &best)?.array)
    })
}

fn is_in(subject: &Value, list: &[Value], rows: usize) -> Result<BooleanArray> {
    if list.len() <= SHORT_LIST || !list.iter().all(|item| item.constant) {
        let none = BooleanArray::new(BooleanBuffer::new_unset(rows), None);
        return list.iter().try_fold(none, |found, item| {
            checkpoint(0)?;
            let equal = Arc::new(compare(Comparison::Equal, subject, item)?);
            let equal = Value { array: equal, constant: subject.constant && item.constant };
            Ok(boolean::or_kleene(&found, &equal.truths(rows)?)?)
        });
    }
    let items: Vec<&dyn Array> = list.iter().map(|item| &*item.array).collect();
    let items = cast::comparable(&concat(&items)?)?;
    let subject = cast::comparable(&subject.spread(rows)?)?;
    let converter = RowConverter::new(vec![SortField::new(subject.data_type().clone())])?;
    let known = converter.convert_columns(std::slice::from_ref(&items))?;
    let known: hashbrown::HashSet<_> = known.iter().collect();
    let found: BooleanBuffer = converter
        .convert_columns(std::slice::from_ref(&subject))?
        .iter()
        .map(|row| known.contains(&row))
        .collect();
    let unknown = (items.null_count() > 0).then(|| NullBuffer::new(found.clone()));
    Ok(BooleanArray::new(found, NullBuffer::union(subject.nulls(), unknown.as_ref())))
}
