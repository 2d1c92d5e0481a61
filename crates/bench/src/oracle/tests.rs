//! That the oracle agrees with an engine is shown by every run. These show that it can disagree.

use client::Answer;
use rand::SeedableRng;
use serde_json::{Value, json};

use super::compare::{Cell, Shape};
use super::*;
use crate::logs::{Append, Flow, Random, Switches, Table};
use crate::mix::{QUERIES, Span, of_both_mixes};

fn answer(rows: Value, bound: Value) -> Answer {
    let width = rows[0].as_array().map_or(0, Vec::len);
    let columns = vec![json!({"name": "c", "type": "?", "bound": bound}); width];
    serde_json::from_value(json!({"snapshot": 1, "columns": columns, "rows": rows})).unwrap()
}

fn judge(shape: &Shape, rows: Value, bound: Value) -> &'static str {
    match (Expected { shape: shape.clone(), rows_in_range: 0 }).judge(&answer(rows, bound)) {
        Verdict::Right => "right",
        Verdict::Unlucky => "unlucky",
        Verdict::Wrong(_) | Verdict::Refused | Verdict::Failed(_) | Verdict::Unchecked => "wrong",
    }
}

/// What a faultless cluster would reply.
fn perfect(expected: &Expected) -> Answer {
    let value = |cell: &Cell| match cell {
        Cell::Null => Value::Null,
        Cell::Int(truth) | Cell::Near { truth, .. } => json!(truth),
        Cell::Text(text) => json!(text),
        Cell::Time(at) => json!(chrono::DateTime::from_timestamp_millis(*at).unwrap().to_rfc3339()),
        Cell::Double(double) => json!(double),
    };
    let (rows, limit) = match &expected.shape {
        Shape::Ordered(rows) => (rows, usize::MAX),
        Shape::Top { candidates, limit } => (candidates, *limit),
    };
    answer(rows.iter().take(limit).map(|row| row.iter().map(value).collect::<Value>()).collect(), Value::Null)
}

#[test]
fn a_lost_early_or_doubled_append_is_caught() {
    let (world, random) = (World::new(11), &mut Random::seed_from_u64(11));
    let week = world.week();
    let questions = QUERIES.iter().map(|query| Question::draw(query, Span::Week, week.end, &world, random));
    // Parameters so common that every append has rows that match them.
    let all =
        Append { table: Table::Traffic, switches: Switches::only(5), arrival: week.clone(), rows: 1_000 };
    let Rows::Traffic(flows) = world.rows(&all) else { panic!("not traffic") };
    let count = |same: &dyn Fn(&Flow) -> bool| flows.iter().filter(|flow| same(flow)).count();
    let commonness =
        |f: &&Flow| count(&|g| g.subscriber == f.subscriber) * count(&|g| g.dst_asn == f.dst_asn);
    let like = Flow { app: 0, dst_port: 443, ..*flows.iter().max_by_key(commonness).unwrap() };
    let questions: Vec<Question> =
        questions.map(|question| Question { like, rtt_us: 20_000, ..question }).collect();

    // Snapshots 1 to 3 each bring one append to each table.
    let entry = |table, snapshot: u64| {
        let arrival = week.start + snapshot as i64..week.end;
        let append = Append { table, switches: Switches::only(like.switch), arrival, rows: 20_000 };
        Entry { append, snapshot, csv_bytes: 0 }
    };
    let entries: Vec<Entry> = (1..=3).flat_map(|at| Table::ALL.map(|table| entry(table, at))).collect();
    let at = |snapshot, entries: &[Entry]| {
        expect(&world, entries, &questions.iter().map(|q| (q, snapshot)).collect::<Vec<_>>())
    };
    let (right, lost, early) = (at(2, &entries), at(2, &entries[..2]), at(3, &entries));
    let (same, doubled) = (at(9, &entries[..4]), at(2, &[&entries[..], &entries[..2]].concat()));

    for (index, question) in questions.iter().enumerate() {
        let name = question.query.name;
        let verdict = |of: &[Expected]| right[index].judge(&perfect(&of[index]));
        assert_eq!(verdict(&same), Verdict::Right, "{name}");
        assert_ne!(verdict(&lost), Verdict::Right, "{name}");
        assert_ne!(verdict(&early), Verdict::Right, "{name}");
        // Counting rows twice changes no distinct count, and need not move a lone quantile.
        if !["subscribers_by_app", "exact_p95"].contains(&name) {
            assert_ne!(verdict(&doubled), Verdict::Right, "{name}");
        }
    }
}

#[test]
fn folds_of_parts_add_up_to_the_fold_of_the_whole() {
    let (world, random) = (World::new(12), &mut Random::seed_from_u64(12));
    let history = world.history(200_000, 20_000, 3);
    let entry = |(append, snapshot)| Entry { append, snapshot, csv_bytes: 0 };
    let entries: Vec<Entry> = history.bulk.into_iter().chain(history.small).zip(1..).map(entry).collect();
    let mut draw = |query| Question::draw(query, Span::Week, world.week().end, &world, random);
    let questions: Vec<Question> = of_both_mixes().map(&mut draw).collect();
    let questions: Vec<_> = questions.iter().map(|question| (question, entries.len() as u64 - 9)).collect();

    let mut merged = fold(&world, &[], &questions, |_| true).unwrap();
    for part in entries.chunks(40) {
        for (merged, part) in merged.iter_mut().zip(fold(&world, part, &questions, |_| true).unwrap()) {
            assert!(merged.absorb(&part.pack()));
        }
    }
    for (merged, whole) in merged.into_iter().zip(expect(&world, &entries, &questions)) {
        let merged = merged.finish(&world);
        assert_eq!(
            (whole.judge(&perfect(&merged)), whole.rows_in_range),
            (Verdict::Right, merged.rows_in_range)
        );
    }
}

#[test]
fn questions_that_share_rows_get_the_answers_that_they_get_alone() {
    let (world, random) = (World::new(13), &mut Random::seed_from_u64(13));
    let entry = |(append, snapshot)| Entry { append, snapshot, csv_bytes: 0 };
    let entries: Vec<Entry> = world.history(20_000, 0, 2).bulk.into_iter().zip(1..).map(entry).collect();
    let mut questions = Vec::new();
    for (query, lacking) in of_both_mixes().flat_map(|query| [(query, 0), (query, 11), (query, 30)]) {
        let question = Question::draw(query, Span::Week, world.week().end, &world, random);
        questions.push((question, entries.len() as u64 - lacking));
    }
    let questions: Vec<_> = questions.iter().map(|(question, snapshot)| (question, *snapshot)).collect();
    assert!(families(&questions).len() >= 10);
    for (together, &question) in expect(&world, &entries, &questions).iter().zip(&questions) {
        let alone = &expect(&world, &entries, &[question])[0];
        assert_eq!(
            (alone.judge(&perfect(together)), alone.rows_in_range),
            (Verdict::Right, together.rows_in_range)
        );
    }
}

#[test]
fn exact_values_must_be_exact() {
    let big = (1 << 53) + 1;
    let shape = Shape::Ordered(vec![vec![Cell::Int(big), Cell::ratio(1, 3)], vec![Cell::Int(2), Cell::Null]]);
    let judge = |rows| judge(&shape, rows, Value::Null);
    assert_eq!(judge(json!([[big, 0.3333333333333], [2, null]])), "right");
    assert_eq!(judge(json!([[big - 1, 0.3333333333333], [2, null]])), "wrong");
    assert_eq!(judge(json!([[big, 0.33333333], [2, null]])), "wrong");
    assert_eq!(judge(json!([[big, 0.3333333333333], [2, 0]])), "wrong");
    assert_eq!(judge(json!([[2, null], [big, 0.3333333333333]])), "wrong");
    assert_eq!(judge(json!([[big, 0.3333333333333]])), "wrong");
    assert_eq!(judge(json!([[big], [2]])), "wrong");
}

#[test]
fn a_top_may_break_ties_either_way_and_nothing_more() {
    let candidates =
        [(1, 9), (2, 5), (3, 5), (4, 5)].map(|(key, total)| vec![Cell::Int(key), Cell::Int(total)]);
    let shape = Shape::Top { candidates: candidates.into(), limit: 3 };
    let judge = |rows| judge(&shape, rows, Value::Null);
    assert_eq!(judge(json!([[1, 9], [4, 5], [2, 5]])), "right");
    assert_eq!(judge(json!([[1, 9], [4, 5], [4, 5]])), "wrong");
    assert_eq!(judge(json!([[1, 9], [2, 5], [7, 5]])), "wrong");
    assert_eq!(judge(json!([[2, 5], [1, 9], [3, 5]])), "wrong");
    assert_eq!(judge(json!([[2, 5], [3, 5], [4, 5]])), "wrong");
}

#[test]
fn an_approximate_value_must_keep_a_bound_that_is_tight_enough() {
    let shape = Shape::Ordered(vec![vec![Cell::near(Some(1_000), 0.03)]]);
    let judge = |value: i64, error: f64, confidence: f64| {
        judge(&shape, json!([[value]]), json!({"kind": "relative", "error": error, "confidence": confidence}))
    };
    assert_eq!(judge(1_010, 0.01, 1.0), "right");
    assert_eq!(judge(1_011, 0.01, 1.0), "wrong");
    assert_eq!(judge(1_000, 0.04, 1.0), "wrong");
    assert_eq!(judge(1_000, 0.03, 0.9), "wrong");
    assert_eq!(judge(1_035, 0.03, 0.999), "unlucky");
    assert_eq!(judge(1_050, 0.03, 0.999), "wrong");
}

#[test]
fn a_quantile_is_the_value_at_its_rank() {
    let mut tally = fold::Tally::default();
    assert_eq!(tally.quantile(50), None);
    [Some(900_000), Some(7), None, Some(200_000), Some(7), Some(9)]
        .into_iter()
        .for_each(|value| tally.add(value));
    let quantiles = [0, 40, 41, 61, 81].map(|percent| tally.quantile(percent).unwrap());
    assert_eq!(quantiles, [7, 7, 9, 200_000, 900_000]);
}
