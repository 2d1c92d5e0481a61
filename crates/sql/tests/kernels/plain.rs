//! An aggregation computed row by row, with big integers, and the comparison of answers with it.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use aggregate::*;
use arrow::array::{Array, ArrayRef, AsArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Decimal128Type, Float64Type, Int64Type};
use expr::{Expr, Literal, Numerics, ValueType};
use num_bigint::BigInt;
use num_traits::{Float, ToPrimitive};

use crate::tasks::Data;

#[derive(Clone, Debug)]
pub enum Value {
    Null,
    /// Unscaled.
    Number(i128),
    Double(f64),
    Text(String),
}

impl Ord for Value {
    fn cmp(&self, other: &Self) -> Ordering {
        match (self, other) {
            (Self::Number(a), Self::Number(b)) => a.cmp(b),
            (Self::Double(a), Self::Double(b)) => a.partial_cmp(b).unwrap_or(a.is_nan().cmp(&b.is_nan())),
            (Self::Text(a), Self::Text(b)) => a.cmp(b),
            _ => matches!(self, Self::Null).cmp(&matches!(other, Self::Null)),
        }
    }
}

impl PartialOrd for Value {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Value {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Value {}

pub fn values(array: &ArrayRef) -> Vec<Value> {
    let integers = cast(array, &DataType::Int64).ok();
    let value = |row| match array.data_type() {
        _ if array.is_null(row) => Value::Null,
        DataType::Utf8 => Value::Text(array.as_string::<i32>().value(row).into()),
        DataType::Float64 => Value::Double(array.as_primitive::<Float64Type>().value(row)),
        DataType::BinaryView => {
            Value::Double(Numerics::new(array).unwrap().get(row).unwrap().unwrap().to_double().unwrap())
        }
        DataType::Decimal128(..) => Value::Number(array.as_primitive::<Decimal128Type>().value(row)),
        _ => Value::Number(integers.as_ref().unwrap().as_primitive::<Int64Type>().value(row).into()),
    };
    (0..array.len()).map(value).collect()
}

/// Every double is a whole number of these.
const TICK_BITS: usize = 1075;

fn ticks(value: &Value) -> BigInt {
    match *value {
        Value::Number(number) => BigInt::from(number) << TICK_BITS,
        Value::Double(double) => {
            let (mantissa, exponent, sign) = Float::integer_decode(double);
            (BigInt::from(mantissa) * sign) << (exponent + TICK_BITS as i16)
        }
        _ => unreachable!("{value:?} is no number"),
    }
}

/// By way of decimal text, whose parser rounds correctly at any magnitude.
fn ratio(top: BigInt, bottom: BigInt) -> Result<Value> {
    let double: f64 = format!("{}e-340", top * BigInt::from(10).pow(340) / bottom).parse().unwrap();
    if double.is_finite() { Ok(Value::Double(double)) } else { Err(Error::Overflow) }
}

fn compute(function: Function, ty: ValueType, mut values: Vec<Value>) -> Result<Value> {
    use Function as F;
    values.sort();
    let (n, unit) = (values.len(), 10i128.pow(ty.scale().unwrap_or(0).into()));
    let lost = usize::from(matches!(function, F::VarSamp | F::StddevSamp));
    let doubles =
        || values.iter().filter_map(|value| if let Value::Double(x) = value { Some(*x) } else { None });
    let special: f64 = doubles().filter(|x| !x.is_finite()).sum();
    let sum = || values.iter().map(ticks).sum::<BigInt>();
    Ok(match function {
        F::Count => Value::Number(n as i128),
        F::CountDistinct | F::ApproxCountDistinct => {
            Value::Number(values.chunk_by(Value::eq).count() as i128)
        }
        _ if n <= lost => Value::Null,
        F::Min => values[0].clone(),
        F::Max => values[n - 1].clone(),
        F::QuantileDisc(q) | F::ApproxQuantile(q) => match &values[q.rank(n as u64).unwrap() as usize - 1] {
            Value::Number(number) if function == F::ApproxQuantile(q) => {
                Value::Double(*number as f64 / unit as f64)
            }
            value => value.clone(),
        },
        F::Sum if ty != ValueType::Double => {
            let sum = values
                .iter()
                .map(|value| if let Value::Number(x) = value { BigInt::from(*x) } else { unreachable!() });
            Value::Number(
                sum.sum::<BigInt>()
                    .to_i128()
                    .filter(|sum| sum.abs() < 10i128.pow(38))
                    .ok_or(Error::TooManyDigits)?,
            )
        }
        F::Sum | F::Avg if special != 0.0 => Value::Double(special),
        _ if special != 0.0 => Value::Double(f64::NAN),
        F::Sum => ratio(sum(), BigInt::from(1) << TICK_BITS)?,
        F::Avg => ratio(sum(), (BigInt::from(n) * unit) << TICK_BITS)?,
        _ => {
            let sum = sum();
            let deviations: BigInt = values.iter().map(|value| (ticks(value) * n - &sum).pow(2)).sum();
            let (spread, scale) =
                ((deviations << 256) / (n - lost), (BigInt::from(n) * unit) << (TICK_BITS + 128));
            let is_variance = matches!(function, F::VarPop | F::VarSamp);
            if is_variance { ratio(spread, scale.pow(2)) } else { ratio(BigInt::sqrt(&spread), scale) }?
        }
    })
}

pub type Rows = Vec<Vec<Value>>;

/// Every group, in order of key, whatever `query.wanted.top` says.
pub fn answer(data: &Data, query: &Aggregation) -> Result<Rows> {
    let evaluate = |expr: &Expr| expr.evaluate(&data.columns, data.rows()).map(|array| values(&array));
    let all = |exprs: &[Expr]| exprs.iter().map(evaluate).collect::<Result<Vec<_>>>();
    let holds = |tests: &[Vec<Value>], row: usize| tests.iter().all(|test| test[row] == Value::Number(1));
    let (filter, keys) = (all(&query.filter)?, all(&query.keys)?);
    let mut groups: BTreeMap<Vec<Value>, Vec<usize>> =
        keys.is_empty().then(Default::default).into_iter().collect();
    for row in (0..data.rows()).filter(|&row| holds(&filter, row)) {
        groups.entry(keys.iter().map(|key| key[row].clone()).collect()).or_default().push(row);
    }
    let mut answer: Rows = groups.keys().cloned().collect();
    for Aggregate { function, argument, filter } in &query.aggregates {
        let argument = argument.clone().unwrap_or(Expr::literal(ValueType::Int, Literal::Number(1)));
        let (values, filter) = (evaluate(&argument)?, all(filter.as_slice())?);
        for (out, rows) in answer.iter_mut().zip(groups.values()) {
            let values = rows.iter().filter(|&&row| holds(&filter, row)).map(|&row| values[row].clone());
            out.push(compute(
                *function,
                argument.ty,
                values.filter(|value| *value != Value::Null).collect(),
            )?);
        }
    }
    Ok(answer)
}

fn order(top: &Top, a: &[Value], b: &[Value]) -> Ordering {
    let by = |sort: &Sort| {
        let (a, b) = (&a[sort.column], &b[sort.column]);
        let reversed =
            if *a == Value::Null || *b == Value::Null { sort.nulls_first } else { sort.descending };
        if reversed { b.cmp(a) } else { a.cmp(b) }
    };
    top.order.iter().map(by).find(|order| order.is_ne()).unwrap_or(Ordering::Equal)
}

/// Panics unless every row is true, and all the rows that are needed are there.
pub fn check(query: &Aggregation, finished: &Finished, truth: &Rows) {
    let keys = query.keys.len();
    let types =
        query.keys.iter().map(|key| key.ty).chain(query.aggregates.iter().map(|each| each.ty().unwrap()));
    assert!(types.map(ValueType::arrow).eq(finished.columns.iter().map(|column| column.data_type().clone())));
    let columns: Vec<_> = finished.columns.iter().map(values).collect();
    let mut found = vec![false; truth.len()];
    for row in 0..finished.rows {
        let row: Vec<_> = columns.iter().map(|column| column[row].clone()).collect();
        let group =
            truth.binary_search_by(|true_row| true_row[..keys].cmp(&row[..keys])).expect("a true group");
        assert!(!std::mem::replace(&mut found[group], true), "{row:?} came twice");
        for ((value, true_value), bound) in row.iter().zip(&truth[group]).zip(&finished.bounds) {
            let near = |a: f64, b: f64, error: f64| (a - b).abs() <= error * b.abs();
            let is_right = match (value, true_value, bound) {
                _ if value == true_value => true,
                (&Value::Double(a), &Value::Double(b), Some(bound)) => near(a, b, bound.error),
                (&Value::Number(a), &Value::Number(b), Some(bound)) => near(a as f64, b as f64, bound.error),
                (&Value::Double(a), &Value::Double(b), None) => near(a, b, 1e-13) || (a - b).abs() < 1e-322,
                _ => false,
            };
            assert!(is_right, "{row:?} should be {:?}", truth[group]);
        }
    }
    let Some(top) = &query.wanted.top else { return assert_eq!(finished.rows, truth.len()) };
    assert!(finished.rows >= top.limit.min(truth.len()));
    let groups = |wanted: bool| {
        truth.iter().zip(&found).filter(move |(_, found)| **found == wanted).map(|(row, _)| row)
    };
    let mut given: Vec<_> = groups(true).collect();
    given.sort_by(|a, b| order(top, a, b));
    let Some(last) = top.limit.checked_sub(1).and_then(|last| given.get(last)) else { return };
    let least = if top.with_ties { Ordering::Greater } else { Ordering::Equal };
    groups(false).for_each(|row| assert!(order(top, row, last) >= least, "{row:?} is missing"));
}
