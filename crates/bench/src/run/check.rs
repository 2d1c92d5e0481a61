//! Gives every question that was asked its verdict.

use super::analysts::Asked;
use crate::ledger::Ledger;
use crate::logs::World;
use crate::oracle::{self, Expected, Verdict};
use crate::progress;
use crate::report::Outcome;

pub fn check(world: &World, ledger: &Ledger, asked: Vec<Asked>) -> Vec<Outcome> {
    let snapshot = |asked: &Asked| asked.answer.as_ref().map_or(0, |answer| answer.snapshot);
    let questions: Vec<_> = asked.iter().map(|asked| (&asked.question, snapshot(asked))).collect();
    let bar = progress::bar("Checking", ledger.rows(), "rows");
    let expected = oracle::expect(world, &ledger.entries, &questions, |rows| bar.inc(rows));
    asked.into_iter().zip(expected).map(|(asked, expected)| outcome(asked, &expected)).collect()
}

fn outcome(asked: Asked, expected: &Expected) -> Outcome {
    let Asked { question, due, wait, newest_before, answer, attempts } = asked;
    let verdict = match &answer {
        Err(failure) => Verdict::Failed(failure.to_string()),
        Ok(answer) if answer.snapshot < newest_before => {
            Verdict::Wrong(format!("it is stale: snapshot {newest_before} had been given out before"))
        }
        Ok(answer) => expected.judge(answer),
    };
    Outcome {
        name: question.query.name,
        class: question.query.class,
        span: question.span,
        sql: question.sql(),
        due_seconds: due.as_secs_f64(),
        wait_ms: if answer.is_ok() { wait.as_secs_f64() * 1e3 } else { f64::INFINITY },
        attempts: attempts.made,
        snapshot: answer.as_ref().ok().map(|answer| answer.snapshot),
        stats: answer.map(|answer| answer.stats).unwrap_or_default(),
        rows_in_range: expected.rows_in_range,
        verdict,
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::client::{Attempts, Failure};

    #[test]
    fn a_stale_answer_is_wrong_and_a_failed_one_waits_forever() {
        let world = World::new(1);
        let asked = |answer| Asked {
            question: crate::mix::Question::whole("top_networks", world.week(), &world),
            due: Duration::ZERO,
            wait: Duration::from_millis(5),
            newest_before: 8,
            answer,
            attempts: Attempts::default(),
        };
        let at =
            |snapshot: u64| Ok(serde_json::from_value(serde_json::json!({ "snapshot": snapshot })).unwrap());
        let answers = [at(8), at(7), Err(Failure::TimedOut(Duration::ZERO))];
        let outcomes =
            check(&world, &Ledger { seed: 1, now: 0, entries: Vec::new() }, answers.map(asked).into());
        assert_eq!((&outcomes[0].verdict, outcomes[0].wait_ms), (&Verdict::Right, 5.0));
        assert!(matches!(outcomes[1].verdict, Verdict::Wrong(_)));
        assert_eq!(outcomes[2].wait_ms, f64::INFINITY);
    }
}
