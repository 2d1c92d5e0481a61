//! The drivers on data too large for one reply: still exact, and as thrifty as they claim.

use std::sync::Arc;

use aggregate::*;
use arrow::array::{AsArray, Float64Array, Int64Array, StringArray};
use expr::{Expr, Op};
use layout::Type;
use rand::prelude::*;

use crate::plain::{self, Value};
use crate::tasks::{Data, Tasks, Traffic};

pub fn data(rows: usize, seed: u64, mut row: impl FnMut(&mut StdRng, i64) -> (i64, Option<i64>)) -> Data {
    let random = &mut StdRng::seed_from_u64(seed);
    let (keys, values): (Vec<_>, Vec<_>) = (0..rows as i64).map(|i| row(random, i)).unzip();
    let names: StringArray = keys.iter().map(|key| Some(format!("key {key}"))).collect();
    let thirds: Float64Array = values.iter().map(|value| value.map(|value| value as f64 / 3.0)).collect();
    Data::new(vec![
        ("k", Type::BigInt, Arc::new(Int64Array::from(keys))),
        ("v", Type::BigInt, Arc::new(Int64Array::from(values))),
        ("name", Type::Varchar, Arc::new(names)),
        ("third", Type::Double, Arc::new(thirds)),
    ])
}

/// Up to 2^20, with Zipf's exponent 1.
pub fn zipf(random: &mut StdRng) -> i64 {
    random.random_range(0.0..20f64).exp2() as i64
}

pub fn query(data: &Data, keys: &[&str], aggregates: &[(Function, &str)]) -> Aggregation {
    Aggregation {
        table: data.table.id,
        filter: Vec::new(),
        keys: keys.iter().map(|key| data.parse(key)).collect(),
        aggregates: aggregates
            .iter()
            .map(|&(function, argument)| data.aggregate(function, argument))
            .collect(),
        wanted: Wanted::default(),
    }
}

/// By the first aggregate, then by the key.
fn top(query: Aggregation, limit: usize, descending: bool, nulls_first: bool) -> Aggregation {
    let order = vec![
        Sort { column: 1, descending, nulls_first },
        Sort { column: 0, descending: false, nulls_first: false },
    ];
    let top = Some(Top { order, limit, with_ties: false });
    Aggregation { wanted: Wanted { top, ..Wanted::default() }, ..query }
}

fn run(data: &Data, query: &Aggregation, tasks: usize) -> Traffic {
    let (finished, traffic) = Tasks::run(data, query, tasks, data.rows() as u64);
    plain::check(query, &finished.unwrap(), &plain::answer(data, query).unwrap());
    traffic
}

#[test]
fn skewed_top_k_takes_at_most_two_rounds_and_few_bytes() {
    let data = data(300_000, 1, |random, _| (zipf(random), Some(random.random_range(-20..100))));
    for (key, function, argument) in [
        ("k", Function::Sum, "v"),
        ("name", Function::Count, "*"),
        ("k", Function::Sum, "third"),
        ("k", Function::Max, "k * v"),
    ] {
        let traffic = run(&data, &top(query(&data, &[key], &[(function, argument)]), 20, true, true), 4);
        assert!(traffic.rounds <= 2 && traffic.bytes < 80_000, "{traffic:?}");
    }
}

#[test]
fn a_top_takes_a_second_round_just_if_some_task_has_not_settled_a_winner() {
    // Key -1 wins by one row. The other tasks have a few small rows of it, which must count too.
    for (great, rounds) in [(1, 1), (1 << 40, 2)] {
        let data = data(300_000, 9, |random, row| match row {
            7 => (-1, Some(great)),
            _ if row % 9_000 == 0 => (-1, Some(1)),
            _ => (zipf(random), Some(random.random_range(0..100))),
        });
        let query = query(&data, &["k"], &[(Function::Sum, "v"), (Function::Count, "*")]);
        assert_eq!(run(&data, &top(query, 20, true, true), 4).rounds, rounds);
    }
}

#[test]
fn an_exact_quantile_of_integers_with_a_long_tail_takes_two_rounds() {
    let data = data(200_000, 10, |random, row| {
        let value = if row % 1000 == 0 { random.random() } else { random.random_range(-90_000..150_000) };
        (0, (row % 7 > 0).then_some(value))
    });
    for percent in [1, 30, 37, 50, 95] {
        let q = Function::QuantileDisc(Fraction::new(percent, 2).unwrap());
        assert!(run(&data, &query(&data, &[], &[(q, "v")]), 4).rounds <= 2, "{percent}");
    }
    for q in [0, 1].map(|end| Function::QuantileDisc(Fraction::new(end, 0).unwrap())) {
        run(&data, &query(&data, &[], &[(q, "v")]), 4);
    }
}

#[test]
fn a_winner_that_leads_nowhere_is_found() {
    // Key 0 has a modest row in every stretch; all others have one larger row.
    let data = data(600_000, 2, |random, row| {
        if row % 15_000 == 0 { (0, Some(30)) } else { (row, Some(random.random_range(500..1000))) }
    });
    run(&data, &top(query(&data, &["k"], &[(Function::Sum, "v")]), 3, true, false), 40);
}

#[test]
fn top_k_is_exact_for_any_shape_of_scores() {
    for seed in 0..60 {
        let shape = &mut StdRng::seed_from_u64(seed);
        let (keys, values, nulls) =
            (shape.random_range(0..3), shape.random_range(0..5), shape.random_bool(0.3));
        let data = data(30_000 + seed as usize, seed, |random, row| {
            let key = [zipf(random), row % 9_000, row / 3][keys];
            let sign = if random.random() { 1 } else { -1 };
            let value =
                [1, zipf(random), -zipf(random), sign * zipf(random).pow(3), random.random_range(0..3)]
                    [values];
            (key, (!nulls || random.random_bool(0.9)).then_some(value))
        });
        let function = *[Function::Sum, Function::Sum, Function::Count, Function::Max, Function::Min]
            .choose(shape)
            .unwrap();
        // Long keys, or the tasks would be small enough to be sent whole.
        let query = query(&data, &["lpad(name, 250)"], &[(function, "v"), (Function::CountDistinct, "v")]);
        let limit = *[1, 10, 300].choose(shape).unwrap();
        run(&data, &top(query, limit, shape.random_bool(0.7), shape.random()), shape.random_range(1..25));
    }
}

#[test]
fn flat_keys_and_distinct_values_come_in_pages_of_bounded_size() {
    let data = data(900_000, 3, |_, row| (row % 800_000, Some(row % 7)));
    let tied = top(query(&data, &["k"], &[(Function::Count, "*"), (Function::Sum, "v")]), 5, true, true);
    for query in [tied, query(&data, &["v % 2"], &[(Function::CountDistinct, "name")])] {
        let traffic = run(&data, &query, 40);
        assert!(traffic.rounds > 3 && traffic.largest_reply < 13 << 20, "{traffic:?}");
    }
}

#[test]
fn exact_quantiles_do_not_ship_the_values() {
    let data = data(400_000, 4, |random, row| {
        (row % 20_000, Some(random.random::<i64>() >> random.random_range(0..40)))
    });
    let q = Function::QuantileDisc(Fraction::new(95, 2).unwrap());
    for argument in ["v", "third"] {
        let traffic = run(&data, &query(&data, &[], &[(q, argument)]), 4);
        assert!(traffic.rounds <= 6 && traffic.bytes < 60_000, "{traffic:?}");
    }
    run(&data, &query(&data, &["name"], &[(q, "v")]), 3);
}

#[test]
fn an_answer_that_cannot_be_held_is_refused() {
    let data = data(80_000, 5, |_, row| (row, None));
    let query = query(&data, &["lpad(name, 1000)"], &[(Function::Count, "*")]);
    let error = Tasks::run(&data, &query, 4, 0).0.err();
    assert!(matches!(&error, Some(Error::OverLimit(why)) if why.contains("64 MiB")), "{error:?}");
}

#[test]
fn a_quantile_s_rank_is_exact() {
    let rank = |digits, scale, count| Fraction::new(digits, scale).unwrap().rank(count);
    assert_eq!([rank(7, 2, 100), rank(7, 2, 101), rank(0, 0, 9), rank(1, 0, 9)], [7, 8, 1, 9].map(Some));
    assert_eq!((rank(10i128.pow(38) - 1, 38, u64::MAX), rank(5, 1, 0)), (Some(u64::MAX), None));
}

#[test]
fn approx_top_k_keeps_within_the_bound_that_it_states() {
    for seed in 0..24 {
        // Skewed, flat, and with a heavy key that no task names. Keys are negative too.
        let data = data(60_000 + seed, 6, |random, row| match seed % 3 {
            0 => (5 - zipf(random), Some(zipf(random))),
            1 => (row, random.random::<bool>().then_some(1)),
            _ if row % 2_000 == 0 => (-1, Some(900)),
            _ => (row, Some(random.random_range(0..2_000))),
        });
        let (key, weight) = (["k", "name"][seed / 3 % 2], ["v", "1"][seed / 6 % 2]);
        let mut sketched = query(&data, &[], &[(Function::ApproxTopK(10), key)]);
        if weight != "1" {
            let operands = vec![data.parse(key), data.parse(weight)];
            sketched.aggregates[0].argument = Some(Expr::apply(operands[0].ty, Op::Pair, operands));
        }
        let finished = Tasks::run(&data, &sketched, [2, 60][seed / 12], seed as u64).0.unwrap();
        let listed: Vec<serde_json::Value> =
            serde_json::from_str(finished.columns[0].as_string::<i32>().value(0)).unwrap();
        let weight_of = |item: &serde_json::Value| item["weight"].as_f64().unwrap();
        let (error, mut total) = (finished.bounds[0].unwrap().error, 0.0);
        assert!(listed.len() == 10 && listed.is_sorted_by(|a, b| weight_of(a) >= weight_of(b)));
        for row in plain::answer(&data, &query(&data, &[key], &[(Function::Sum, weight)])).unwrap() {
            let truth = if let Value::Number(sum) = row[1] { sum as f64 } else { 0.0 };
            total += truth;
            let is_it = |item: &&serde_json::Value| match &row[0] {
                Value::Text(text) => item["value"] == **text,
                number => *number == Value::Number(item["value"].as_i64().unwrap().into()),
            };
            match listed.iter().find(is_it).map(weight_of) {
                Some(given) => assert!((truth..=truth + error).contains(&given), "seed {seed}: {row:?}"),
                None => assert!(truth <= weight_of(&listed[9]) + error, "seed {seed}: {row:?} is missing"),
            }
        }
        assert!(error <= (total / 256.0).ceil());
    }
}

#[test]
fn approx_top_k_lists_the_truly_heaviest_however_the_rows_are_cut() {
    // Skewed, flat, in bursts, and with weights of nothing.
    for shape in 0..4 {
        let data = data(40_000, 8, |random, row| match shape {
            0 => (zipf(random), Some(random.random_range(1..100))),
            1 => (random.random_range(0..9_000), Some(random.random_range(1..4))),
            2 if row % 3 == 0 => (-row / 2_000, Some(2)),
            2 => (row, Some(1)),
            _ => (row, Some(i64::from(row % 9_000 == 0))),
        });
        let mut sketched = query(&data, &[], &[(Function::ApproxTopK(10), "k")]);
        sketched.aggregates[0].argument = Some(data.parse("k").pair(data.parse("v")));
        let answers = [1, 3, 40, 150].map(|tasks| {
            let (finished, traffic) = Tasks::run(&data, &sketched, tasks, tasks as u64);
            assert!(shape != 0 || tasks > 3 || traffic.rounds == 1, "skew needs no second round");
            let Finished { columns, bounds, .. } = finished.unwrap();
            (columns[0].as_string::<i32>().value(0).to_owned(), bounds)
        });
        assert!(answers.iter().all(|answer| *answer == answers[0]), "shape {shape}: {answers:?}");
        let listed: Vec<serde_json::Value> = serde_json::from_str(&answers[0].0).unwrap();
        let (mut least_listed, mut most_left_out) = (i128::MAX, 0);
        for row in plain::answer(&data, &query(&data, &["k"], &[(Function::Sum, "v")])).unwrap() {
            let [Value::Number(key), Value::Number(weight)] = row[..] else { panic!("{row:?}") };
            match listed.iter().any(|item| item["value"] == key as i64) {
                true => least_listed = least_listed.min(weight),
                false => most_left_out = most_left_out.max(weight),
            }
        }
        assert!(listed.len() == 10 && least_listed >= most_left_out, "shape {shape}");
    }
}

#[test]
fn winners_split_between_two_tasks_are_found() {
    for rows in (60_000..60_012).step_by(2) {
        // Ten keys have 550 in each half. No other has more than 1,000, but most have more than 550.
        let data = data(rows, 7, |random, row| match row % (rows as i64 / 2) {
            key @ ..10 => (key, Some(550)),
            _ => (row, Some(random.random_range(500..1000))),
        });
        run(&data, &top(query(&data, &["k"], &[(Function::Sum, "v")]), 10, true, false), 2);
    }
}

#[test]
fn top_k_is_exact_where_tasks_let_keys_repeat() {
    for seed in 0..18 {
        // The last has so many keys that a task goes back to a full table. Its range also keeps growing.
        let rows = if seed == 17 { 700_000 } else { 120_000 } + seed;
        let data = data(rows, seed as u64, |random, row| match seed % 3 {
            0 => (zipf(random) << 20, Some(random.random_range(-50..100))),
            1 => ((row % 20_000) << 20, Some(zipf(random))),
            _ if row % 1_000 == 0 => (-1 - row % 7_000, Some(9)),
            _ => ((row / 2).pow(3), Some(random.random_range(0..70))),
        });
        let (key, function) =
            (["k", "name"][seed / 3 % 2], [Function::Max, Function::Count, Function::Sum][seed / 6]);
        let query = query(&data, &[key], &[(function, "v"), (Function::Min, "v")]);
        run(&data, &top(query, 10, true, false), if seed == 17 { 1 } else { 3 });
    }
}

#[test]
fn a_slack_counts_only_where_its_task_has_the_key_s_values_and_there_in_full() {
    let (mut fewest_rounds, keys) = (usize::MAX, ["k - k % 50", "k % 50"]);
    for seed in 0..12 {
        // Every other time, key 0 has a modest row in each stretch and leads nowhere.
        let data = data(40_000 + seed, 8, |random, row| match seed % 2 == 0 && row % 2_000 == 0 {
            true => (0, Some(3_000)),
            false => (row, Some(20_000 / random.random_range(1..10) + random.random_range(0..1_000))),
        });
        let order = [2, 0, 1].map(|column| Sort { column, descending: true, nulls_first: false }).into();
        let top = Some(Top { order, limit: 3, with_ties: false });
        let wanted = Wanted { top, ..Wanted::default() };
        let traffic = run(&data, &Aggregation { wanted, ..query(&data, &keys, &[(Function::Sum, "v")]) }, 16);
        fewest_rounds = fewest_rounds.min(traffic.rounds);
    }
    assert!(fewest_rounds <= 3, "{fewest_rounds}");
}
