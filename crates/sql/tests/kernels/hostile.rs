//! A table of every type, filled with the values that break aggregates.

use std::sync::Arc;

use arrow::array::*;
use layout::{HOUR, Type};
use rand::prelude::*;

use crate::tasks::Data;

fn column<T>(
    random: &mut StdRng,
    rows: usize,
    mut value: impl FnMut(&mut StdRng, u8, usize) -> T,
) -> Vec<Option<T>> {
    let (nulls, style) = (*[0.0, 0.0, 0.1, 0.9, 1.0].choose(random).unwrap(), random.random_range(0..5));
    (0..rows).map(|row| (!random.random_bool(nulls)).then(|| value(random, style, row))).collect()
}

fn integer(random: &mut StdRng, style: u8, row: usize) -> i64 {
    match style {
        0 => *[i64::MIN, i64::MIN + 1, -1, 0, 1, i64::MAX - 1, i64::MAX].choose(random).unwrap(),
        1 => random.random::<i64>() >> random.random_range(0..64),
        2 => i64::MAX - random.random_range(0..3),
        3 => (row * row) as i64 * if row.is_multiple_of(2) { 1 } else { -1 },
        _ => random.random_range(-20..300),
    }
}

fn double(random: &mut StdRng, style: u8, _: usize) -> f64 {
    let sign = if random.random() { 1.0 } else { -1.0 };
    sign * match style {
        0 => *[0.0, 5e-324, 1e-310, 1.0, 1e150, f64::INFINITY, f64::NAN].choose(random).unwrap(),
        1 => *[1e100, 1e16, 1.0, 0.1, 1e-100].choose(random).unwrap(),
        2 => f64::from_bits(random.random_range(0..0x7ff << 52)),
        3 => sign * (1e9 + random.random::<f64>() * 1e-4),
        _ => random.random_range(0.0..100.0),
    }
}

fn text(random: &mut StdRng, style: u8, _: usize) -> String {
    let n = random.random_range(0..if style < 3 { 4 } else { 200 });
    match if style == 0 { 0 } else { random.random_range(0..6) } {
        0 | 1 => ["north", "south", "", "søuth"][n % 4].into(),
        2 => format!("10.{}.0.{n}", n % 3),
        3 => format!("2001:db8::{:x}", n + 1),
        4 => format!("2001:DB8:0::{n:x}"),
        _ => format!("free text {n}"),
    }
}

pub fn data(random: &mut StdRng, rows: usize) -> Data {
    let time = |random: &mut StdRng, style: u8, row: usize| match style {
        0 => random.random_range(-100 * HOUR..100 * HOUR),
        _ => (row as i64 / 40 - 3) * HOUR,
    };
    let decimals = column(random, rows, |random, style, row| i128::from(integer(random, style, row) / 10));
    let decimals = Decimal128Array::from(decimals).with_precision_and_scale(18, 2).unwrap();
    let small = column(random, rows, |random, style, _| random.random_range(-2..3 + i32::from(style) * 20));
    Data::new(vec![
        ("ts", Type::Timestamp, Arc::new(TimestampMicrosecondArray::from(column(random, rows, time)))),
        ("small", Type::Int, Arc::new(Int32Array::from(small))),
        ("big", Type::BigInt, Arc::new(Int64Array::from(column(random, rows, integer)))),
        ("other", Type::BigInt, Arc::new(Int64Array::from(column(random, rows, integer)))),
        ("money", Type::Decimal { precision: 18, scale: 2 }, Arc::new(decimals)),
        ("ratio", Type::Double, Arc::new(Float64Array::from(column(random, rows, double)))),
        ("name", Type::Varchar, Arc::new(StringArray::from(column(random, rows, text)))),
        (
            "flag",
            Type::Boolean,
            Arc::new(BooleanArray::from(column(random, rows, |random, _, _| random.random::<bool>()))),
        ),
    ])
}
