//! Expressions over stored strings and times, which take every short cut, beside the same over plain arrays.

use std::net::{Ipv4Addr, Ipv6Addr};
use std::sync::Arc;

use aggregate::{Aggregate, Aggregation, Function, Grouper, Input, Pick, Predicate, Result, Wanted};
use arrow::array::{ArrayRef, AsArray, Int32Array, StringArray, TimestampMicrosecondArray, UInt32Array};
use arrow::compute::{cast, take};
use arrow::datatypes::DataType;
use expr::{Expr, Literal, ValueType, functions};
use layout::{HOUR, Type};
use rand::prelude::*;

use crate::hostile;
use crate::tasks::{Data, Tasks};

const EXPRESSIONS: &str = r"
lower(a)
upper(a) || '/' || CAST(n AS VARCHAR)
a || b
a = b
a <> b
a <> 'north'
a <> '0.0.0.1'
CASE WHEN n = 1 THEN a WHEN n = 2 THEN '0.0.0.1' WHEN 4 / (n - 1) = 2 THEN b END
a LIKE '%1%0%'
length(a) + n
split_part(a, '.', 1)
split_part(a, '.', 4)
split_part(a, '.', 5)
split_part(a, '.', -1)
split_part(a, '.', 1) || '.' || split_part(a, '.', 3)
split_part(a, '.', 2) || right(a, 1)
split_part(a, '.', n)
split_part(a, ':', 2)
CAST(split_part(a, '.', 2) AS INT)
CASE WHEN a ~ '^[0-9]+[.][0-9]+[.]' THEN CAST(split_part(a, '.', 2) AS INT) END
CASE WHEN n > 0 THEN 10 / length(a) END
CASE WHEN n > 0 THEN a ELSE b END
CASE WHEN lower(a) LIKE '%1' THEN 'one' WHEN n > 1 THEN 'many' END
coalesce(a, b, 'neither')
a IS NULL
nullif(a, '') IS NULL
a LIKE '%:%'
a LIKE '%.%'
a LIKE '%::%'
a LIKE '%.1%'
a LIKE '%f:1%'
a LIKE '%1%'
a LIKE '%o%'
a LIKE '%.1'
a LIKE '%0.1'
a LIKE '%.0.10'
a LIKE '%.0.0.0.0'
a LIKE '1%'
a ILIKE '1.%'
a LIKE '10.1%'
a LIKE '1_1%'
a LIKE '1_._%'
a LIKE '%0_1'
a LIKE '%._'
a IN ('north', NULL, '0.0.0.1')
a NOT IN ('', NULL, '0.0.0.0', '::', 'north', '1.2')
n IN (1, 3, NULL, 5, 7, 9, 11)
a LIKE '%.'
a LIKE '.%'
a LIKE '%'
a LIKE '0:%'
a LIKE '%:_'
a ILIKE '%A_'
a NOT LIKE '::%'
a LIKE 'no%' OR a IS NULL
starts_with(a, '0:')
starts_with(a, '10.')
NOT starts_with(a, '::')
starts_with(a, 'nor')
starts_with(a, '::') OR a IS NULL
a ILIKE '%DB8%' OR b LIKE '10.%'
strpos(a, ':') > 0
strpos(a, '.') <> 0
strpos(a, '%') > 0
strpos(a, '') > 0
strpos(a, b) IN (1, 2, 3, 4, 5, 6)
regexp_replace(a, '[0-9]+', 'N', 'g')
repeat(a, 30)
to_char(ts, 'HH24:MI')
to_char(ts, 'HH24:MI:SS')
to_char(ts, 'DD') || a
extract(minute FROM ts)
extract(hour FROM ts + INTERVAL '90 minutes')
extract(hour FROM ts + INTERVAL '1.5 seconds')
CAST(ts AS VARCHAR)
CAST(CAST(ts AS DATE) AS VARCHAR)
CAST(CAST(ts AS VARCHAR) || '789' AS TIMESTAMP)
";

/// Those that only the product's own parser can read.
fn of_addresses(data: &Data) -> Vec<Expr> {
    let call = |name, operands: &[&Expr]| {
        functions::bind(name, operands.iter().copied().cloned().collect()).unwrap()
    };
    let number = |n| Expr::literal(ValueType::Int, Literal::Number(n));
    let mut all = Vec::new();
    for (ty, or_null) in [(ValueType::Inet, false), (ValueType::Inet, true), (ValueType::Cidr, true)] {
        let address = data.parse("a").converted(ty, or_null);
        let family = call("family", &[&address]);
        let is_short = Expr::apply(
            ValueType::Boolean,
            expr::Op::Compare(expr::Comparison::Equal),
            vec![family.clone(), number(4)],
        );
        let by_family = Expr::apply(ValueType::Int, expr::Op::Case, vec![is_short, number(23), number(113)]);
        let by_row = ["n + 20", "length(a) + 10", "CAST(NULL AS INT)"].map(|sql| data.parse(sql));
        for length in [-2, -1, 0, 1, 15, 24, 32, 33].map(number).into_iter().chain(by_row).chain([by_family])
        {
            let masked = call("set_masklen", &[&address, &length]);
            all.extend(["network", "broadcast", "host", "netmask"].map(|name| call(name, &[&masked])));
            all.extend([masked.clone().cast(ValueType::Cidr).cast(ValueType::Varchar), masked]);
        }
        all.extend([family, call("masklen", &[&address]), call("network", &[&address]), address]);
    }
    all
}

/// Few bits vary, so that rows often agree in some and differ in others.
fn text(random: &mut StdRng, kinds: u32) -> Option<String> {
    let mut part = || *[0, 0, 1, 10, 128, 255].choose(random).unwrap();
    let (octets, segments) = ([(); 4].map(|()| part()), [(); 8].map(|()| u16::from(part()) * 257));
    Some(match random.random_range(0..kinds) {
        0 | 1 => Ipv4Addr::from(octets).to_string(),
        2 => Ipv6Addr::from(segments).to_string(),
        3 => Ipv4Addr::from(octets).to_ipv6_mapped().to_string(),
        4 => return None,
        5 => format!("{}/{}", Ipv4Addr::from(octets), octets[0] % 33),
        6 => format!(" 2001:DB8:0::{}", octets[0]),
        _ => ["", "north", "søuth", "010.1.1.1", "1.2", "50%"].choose(random).unwrap().to_string(),
    })
}

fn data(random: &mut StdRng, rows: usize) -> Data {
    let mut texts = || {
        let kinds = random.random_range(1..=9);
        Arc::new(StringArray::from_iter((0..rows).map(|_| text(random, kinds))))
    };
    let (a, b) = (texts(), texts());
    let times = (0..rows).map(|_| random.random_bool(0.95).then(|| random.random_range(-2 * HOUR..HOUR)));
    let times = Arc::new(TimestampMicrosecondArray::from_iter(times));
    let numbers = (0..rows).map(|_| random.random_bool(0.95).then(|| random.random_range(1..4)));
    let numbers = Arc::new(Int32Array::from_iter(numbers));
    Data::new(vec![
        ("ts", Type::Timestamp, times),
        ("a", Type::Varchar, a),
        ("b", Type::Varchar, b),
        ("n", Type::Int, numbers),
    ])
}

/// Each row's value, by way of its group.
fn as_stored(data: &Data, expr: &Expr, random: &mut StdRng) -> Result<ArrayRef> {
    let early = data.with_labels(&data.table, random);
    let table = Arc::new(data.with_labels(&early, random));
    let (keys, mut numbers) = (std::slice::from_ref(expr), Vec::new());
    let mut grouper = Grouper::new(keys, &table)?;
    for rows in Vec::from_iter(0..data.rows() as u32)
        .chunks(random.random_range(1..=data.rows().min(4096)).max(data.rows() / 40))
    {
        let stored = if random.random() { &early } else { &*table };
        grouper.number(&data.batch(stored, &expr.columns(), rows, random.random_bool(0.1)), &mut numbers)?;
    }
    Ok(take(&grouper.finish()?.to_arrays(keys)?[0], &UInt32Array::from(numbers), None)?)
}

/// Says whether there was an answer.
fn check(data: &Data, expr: &Expr, random: &mut StdRng) -> bool {
    let shown = |array: ArrayRef| cast(&array, &DataType::Utf8).unwrap_or(array).to_data();
    let truth = expr.evaluate(&data.columns, data.rows()).ok().map(shown);
    assert!(as_stored(data, expr, random).ok().map(shown) == truth, "{expr:?}");
    truth.is_some()
}

#[test]
fn stored_rows_give_what_plain_arrays_give() {
    let (mut asked, mut answered) = (0, 0);
    for seed in 0..40 {
        let random = &mut StdRng::seed_from_u64(seed);
        let data = data(random, [1, 50, 400, 3000][seed as usize % 4]);
        for expr in EXPRESSIONS.trim().lines().map(|sql| data.parse(sql)).chain(of_addresses(&data)) {
            (asked, answered) = (asked + 1, answered + usize::from(check(&data, &expr, random)));
        }
    }
    assert!(answered > asked / 2 && answered < asked, "{answered} of {asked} had an answer");
}

#[test]
fn a_sieve_of_the_heap_lets_through_all_that_would_pass() {
    let mut sieves = 0;
    for seed in 0..20 {
        let random = &mut StdRng::seed_from_u64(seed);
        let (data, rows) = (data(random, 400), Vec::from_iter(0..400));
        let table = Arc::new(data.with_labels(&data.table, random));
        let tests = EXPRESSIONS.trim().lines().map(|sql| data.parse(sql));
        for test in tests.filter(|test| test.ty == ValueType::Boolean) {
            let Some(sieve) = Predicate::sieve_of_heap(&test, &table) else { continue };
            let batch = data.batch(&table, &[sieve.column], &rows, false);
            let Input::Values(values) = &batch.columns[0].1 else { panic!("strings are never runs") };
            let truths = test.evaluate(&data.columns, data.rows()).unwrap();
            let is_let_through =
                |tag: i64| sieve.tags.iter().any(|&(lo, hi)| lo <= tag && tag <= hi && tag < 0);
            let mut passing = expr::holds(truths.as_boolean()).set_indices().collect::<Vec<_>>().into_iter();
            assert!(passing.all(|row| is_let_through(values.words()[row])), "{test:?}");
            sieves += 1;
        }
    }
    assert!(sieves > 20, "{sieves}");
}

/// The same value as a `HUGEINT` takes no short cut.
#[test]
fn a_pick_is_among_the_rows_that_are_first_by_their_words() {
    for seed in 0..200 {
        let random = &mut StdRng::seed_from_u64(seed);
        let data = hostile::data(random, 2000);
        let function = Function::Pick(Pick {
            greatest: random.random(),
            needs_value: random.random(),
            needs_order: random.random(),
        });
        let value = data.parse(["name", "ts", "ratio", "other"].choose(random).unwrap());
        let order = data.parse(["small", "big", "money"].choose(random).unwrap());
        let keys = Vec::from_iter(random.random::<bool>().then(|| data.parse("other % 7")));
        let run = |order: Expr| {
            let aggregates =
                vec![Aggregate { function, argument: Some(value.clone().pair(order)), filter: None }];
            let query = Aggregation {
                table: data.table.id,
                filter: Vec::new(),
                keys: keys.clone(),
                aggregates,
                wanted: Wanted::default(),
            };
            Tasks::run(&data, &query, 3, seed).0.unwrap().columns
        };
        assert_eq!(
            run(order.clone()),
            run(order.cast(ValueType::Decimal { precision: 38, scale: 2 })),
            "seed {seed}"
        );
    }
}

#[test]
fn a_memo_that_fills_up_or_rests_changes_no_value() {
    let random = &mut StdRng::seed_from_u64(1);
    let data = data(random, 200_000);
    for sql in ["a || b", "length(a || b)", "to_char(ts, 'HH24:MI') || a", "CAST(ts AS VARCHAR)"] {
        assert!(check(&data, &data.parse(sql), random));
    }
}
