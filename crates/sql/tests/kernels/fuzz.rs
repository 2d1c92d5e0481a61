//! Random queries over hostile data. `SHARDCOUNT_FUZZ_SEEDS` asks for more of them.

use aggregate::*;
use expr::{Expr, ValueType};
use rand::prelude::*;

use crate::tasks::{Data, Tasks};
use crate::{hostile, plain};

const NUMBERS: [&str; 12] = [
    "CAST(small AS DOUBLE)",
    "CAST(big AS DOUBLE)",
    "small",
    "big",
    "other",
    "money",
    "ratio",
    "money * money",
    "money + small",
    "CASE WHEN small <> 0 THEN 100 / small END",
    "width_bucket(small, -1, 40, 7)",
    "CASE WHEN name = 'north' THEN big WHEN flag THEN small ELSE 7 END",
];

const OTHERS: [&str; 9] = [
    "name",
    "name",
    "flag",
    "ts",
    "date_trunc('day', ts)",
    "CAST(ts AS DATE)",
    "upper(name)",
    "coalesce(name, '10.0.0.0')",
    "substr(name, 1, 4) || CAST(small % 3 AS VARCHAR)",
];

const TESTS: [&str; 16] = [
    "small NOT IN (-2, 0, 3, 5, 8, 13, 99999999999999999999)",
    "name IN ('', 'south', '10.1.0.1', '2001:db8::2', '2001:DB8:0::3', 'free text 0')",
    "flag",
    "small > 1",
    "small BETWEEN -1 AND 20.5",
    "small IN (-2, 1, 30)",
    "money <= 0.125",
    "-9223372036854775807 < big",
    "ratio >= 0",
    "name = 'north'",
    "name NOT IN ('', '10.0.0.0', '2001:db8::1')",
    "name LIKE '%o%' OR NOT flag",
    "in_subnet(name, '10.0.0.0/15') OR in_subnet(name, '2001:db8::/126')",
    "small <> 0 AND 10 / small < 2 OR big IS NULL",
    "extract(hour FROM ts) < 12",
    "big < other",
];

fn query(data: &Data, random: &mut StdRng) -> Aggregation {
    use Function as F;
    let anything: Vec<_> = NUMBERS
        .into_iter()
        .chain(OTHERS)
        .chain(TESTS.into_iter().step_by(4))
        .chain(["name = 'north'"])
        .collect();
    let some = |random: &mut StdRng, of: &[&str], most: usize| -> Vec<Expr> {
        (0..random.random_range(0..=most)).map(|_| data.parse(of.choose(random).unwrap())).collect()
    };
    let aggregate = |random: &mut StdRng| {
        let q = Fraction::new(*[0, 1, 250, 500, 999, 1000].choose(random).unwrap(), 3).unwrap();
        let of_numbers = [
            F::Sum,
            F::Sum,
            F::Avg,
            F::VarPop,
            F::VarSamp,
            F::StddevPop,
            F::StddevSamp,
            F::ApproxQuantile(q),
        ];
        let of_anything =
            [F::Count, F::CountDistinct, F::Min, F::Max, F::QuantileDisc(q), F::ApproxCountDistinct];
        let (function, argument) = match random.random_range(0..9) {
            0 => (&F::Count, &"*"),
            1..5 => (of_numbers.choose(random).unwrap(), NUMBERS.choose(random).unwrap()),
            _ => (of_anything.choose(random).unwrap(), anything.choose(random).unwrap()),
        };
        Aggregate { filter: some(random, &TESTS, 1).pop(), ..data.aggregate(*function, argument) }
    };
    let keys = some(random, &anything, 3);
    let aggregates: Vec<_> = (0..random.random_range(1..4)).map(|_| aggregate(random)).collect();
    let is_exact =
        |each: &Aggregate| each.function != F::ApproxCountDistinct && each.ty() != Ok(ValueType::Double);
    let mut sortable: Vec<_> = (0..keys.len()).collect();
    sortable
        .extend((keys.len()..).zip(&aggregates).filter(|(_, each)| is_exact(each)).map(|(column, _)| column));
    let sort = |&column| Sort { column, descending: random.random_bool(0.7), nulls_first: random.random() };
    let order = sortable.iter().rev().take(2).map(sort).collect();
    let top = Top { order, limit: random.random_range(0..6), with_ties: random.random() };
    let wanted = Wanted { top: random.random_bool(0.4).then_some(top), ..Wanted::default() };
    Aggregation { table: data.table.id, filter: some(random, &TESTS, 2), keys, aggregates, wanted }
}

#[test]
fn leaving_out_groups_with_few_rows_changes_no_top_of_distinct_counts() {
    for seed in 0..300 {
        let random = &mut StdRng::seed_from_u64(seed);
        let data = hostile::data(random, 3000);
        let mut any = |of: &[&'static str]| *of.choose(random).unwrap();
        let keys = vec![data.parse(any(&["small", "name", "big % 100", "small / 3 * (small % 5)"]))];
        let count = data.aggregate(Function::CountDistinct, any(&["name", "other", "small", "ratio"]));
        let filter = Some(any(&["", "flag"])).filter(|sql| !sql.is_empty()).map(|sql| data.parse(sql));
        let aggregates = vec![data.aggregate(Function::CountDistinct, "flag"), Aggregate { filter, ..count }];
        let order = vec![Sort { column: 2, descending: true, nulls_first: false }];
        let top = Top { order, limit: random.random_range(0..12), with_ties: random.random() };
        let wanted = Wanted { top: Some(top), ..Wanted::default() };
        let query = Aggregation { table: data.table.id, filter: Vec::new(), keys, aggregates, wanted };
        let finished = Tasks::run(&data, &query, 1 + seed as usize % 5, seed).0.unwrap();
        plain::check(&query, &finished, &plain::answer(&data, &query).unwrap());

        // The third column of the table has the type of the third of the answer.
        let least = random.random_range(0..40);
        let wanted = Wanted { having: Some(data.parse(&format!("big > {least}"))), ..Wanted::default() };
        let all = Aggregation { wanted: Wanted::default(), ..query };
        let run = |query: &Aggregation| Tasks::run(&data, query, 3, seed).0.unwrap();
        let mut counts = plain::values(&run(&all).columns[2]);
        counts.retain(|count| *count > plain::Value::Number(least));
        assert_eq!(plain::values(&run(&Aggregation { wanted, ..all }).columns[2]), counts);
    }
}

#[test]
fn random_queries_agree_with_a_plain_computation() {
    let seeds = std::env::var("SHARDCOUNT_FUZZ_SEEDS").map_or(1500, |seeds| seeds.parse().unwrap());
    let mut answered = 0;
    for seed in 0..seeds {
        let random = &mut StdRng::seed_from_u64(seed);
        let rows = *[0, 1, 7, 130, 130, 1000, 1000, 5000].choose(random).unwrap();
        let data = hostile::data(random, rows);
        let query = query(&data, random);
        let outcome = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| {
            match (Tasks::run(&data, &query, 1 + seed as usize % 5, seed).0, plain::answer(&data, &query)) {
                (Ok(finished), Ok(truth)) => {
                    plain::check(&query, &finished, &truth);
                    answered += 1;
                }
                // A sum may overflow in a group that is not among the first.
                (Ok(_), Err(Error::Overflow | Error::TooManyDigits)) if query.wanted.top.is_some() => {}
                (finished, truth) => assert_eq!(finished.err(), truth.err()),
            }
        }));
        assert!(outcome.is_ok(), "seed {seed}: {query:?}");
    }
    assert!(answered > seeds * 9 / 10, "only {answered} queries had an answer");
}
