//! Gives every question that was asked its verdict.
//!
//! The work is split by rows, and then by questions. Each worker makes its share of the rows again and folds them into
//! all questions. Each question has an owner, to whom the others send their groups, and who works out the answer. So
//! no row is made by two machines, and no machine gets more than a question or two with millions of groups.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use bytes::Bytes;
use rayon::prelude::*;
use tokio_util::sync::CancellationToken;

use super::Run;
use super::analysts::Asked;
use crate::crew::{Machine, pack};
use crate::error::Error;
use crate::ledger::{Entry, Page};
use crate::mix::{Mix, Question};
use crate::oracle::{self, Expected, Fold, QUESTIONS_A_CORE_AT_ONCE, Verdict};
use crate::report::Outcome;

/// Their packed groups, 180 MB over 6 million rows, wait until all are exchanged.
const QUESTIONS_IN_AN_EXCHANGE: usize = 1_050;
/// Each sends a parcel to every other, and the owner of a large question merges them all. More would only lengthen that.
const MOST_WORKERS: usize = 250;
/// Some of these have nearly a group for each row.
const UNFORESEEN_A_CORE_AT_ONCE: usize = 8;

/// With its place among all that were asked, and the snapshot of its answer.
type Task = (usize, Question, u64);

impl Run {
    pub(super) async fn check(&mut self, asked: Vec<Asked>) -> Result<Vec<Outcome>, Error> {
        let sure_until = self.ledger.sure_until().unwrap_or(u64::MAX);
        let task = |(place, asked): (usize, &Asked)| {
            let snapshot = asked.answer.as_ref().ok()?.snapshot;
            (snapshot <= sure_until).then(|| (place, asked.question.clone(), snapshot))
        };
        let mut expected = BTreeMap::new();
        if !self.settings.no_check {
            let tasks: Vec<Task> =
                self.crew.announce(|| asked.iter().enumerate().filter_map(task).collect()).await?;
            expected = self.expect(&tasks).await?;
        }
        let outcomes: Vec<Outcome> = asked
            .into_iter()
            .enumerate()
            .map(|(place, asked)| outcome(asked, expected.get(&place)))
            .collect();
        if outcomes.iter().any(|outcome| outcome.snapshot > Some(sure_until)) && !self.settings.no_check {
            self.mishap(format!(
                "answers after snapshot {sure_until} cannot be checked: the ledger lacks appends"
            ));
        }
        Ok(outcomes)
    }

    /// The leader gets the right answer to each task that could be worked out, by its place.
    async fn expect(&mut self, tasks: &[Task]) -> Result<BTreeMap<usize, Expected>, Error> {
        let (mut workers, stop) =
            (self.workers().await?, self.stop_after(Duration::from_secs(self.settings.check_limit)));
        workers.truncate(MOST_WORKERS);
        let seat_of = |machine| workers.iter().position(|&worker| worker == machine);
        let mut hands = self.ledger.deal(workers.len());
        let hand =
            |machine| seat_of(machine).map(|seat| std::mem::take(&mut hands[seat])).unwrap_or_default();
        let entries = Page::entries(&self.crew.scatter(hand).await?);
        let seat = seat_of(self.crew.me());
        self.progress.begin("checking", self.ledger.rows());

        let mut expected = BTreeMap::new();
        let round = QUESTIONS_IN_AN_EXCHANGE.max(QUESTIONS_A_CORE_AT_ONCE * crate::cores());
        let round = self.crew.announce(|| round).await?;
        for round in tasks.chunks(round) {
            let share =
                seat.and_then(|seat| self.fold(round, tasks.len(), &entries, (seat, workers.len()), &stop));
            let all_folded =
                |all: BTreeMap<Machine, bool>| workers.iter().all(|at| all.get(at) == Some(&true));
            if !self.crew.agree(share.is_some(), all_folded).await? {
                self.mishap("the check ran out of time, was interrupted, or lost a machine".into());
                break;
            }
            let own = match share.zip(seat) {
                Some((share, seat)) => stop.run_until_cancelled(self.merge(share, seat, &workers)).await,
                None => Some(Ok(Vec::new())),
            };
            let own = own.unwrap_or(Err(io::ErrorKind::TimedOut.into())).map_err(|error| error.to_string());
            let (all, before) = (self.crew.gather(own).await, expected.len());
            let failure = all.values().find_map(|own| own.as_ref().err().cloned());
            expected.extend(all.into_values().flatten().flatten());
            // After a failure, parcels of this round might still arrive in the next.
            if !self.crew.announce(|| expected.len() - before == round.len()).await? {
                self.mishap(format!(
                    "the check failed: {}",
                    failure.as_deref().unwrap_or("a machine was lost")
                ));
                break;
            }
        }
        Ok(expected)
    }

    /// Nothing if it is stopped first.
    fn fold(
        &self,
        tasks: &[Task],
        of_all: usize,
        entries: &[Entry],
        (seat, seats): (usize, usize),
        stop: &CancellationToken,
    ) -> Option<Share> {
        // Questions of a kind go to the workers in turn, so that the large ones are spread.
        let mut by_kind: Vec<&Task> = tasks.iter().collect();
        by_kind.sort_by_key(|(_, question, _)| (question.query.name, question.span as u8));
        let owners: BTreeMap<usize, usize> =
            by_kind.iter().map(|task| task.0).zip((0..seats).cycle()).collect();
        let mut share = Share { own: BTreeMap::new(), others: vec![Vec::new(); seats] };
        let a_core = match self.settings.mix {
            Mix::Main => QUESTIONS_A_CORE_AT_ONCE,
            Mix::Unforeseen => UNFORESEEN_A_CORE_AT_ONCE,
        };
        for tasks in tasks.chunks(a_core * crate::cores()) {
            let questions: Vec<_> =
                tasks.iter().map(|(_, question, snapshot)| (question, *snapshot)).collect();
            let go_on = |rows: u64| {
                self.progress.note(|activity| activity.rows += rows * tasks.len() as u64 / of_all as u64);
                !stop.is_cancelled()
            };
            for ((place, ..), fold) in
                tasks.iter().zip(oracle::fold(&self.world, entries, &questions, go_on)?)
            {
                match owners[place] {
                    owner if owner == seat => drop(share.own.insert(*place, fold)),
                    owner => share.others[owner].push((*place, fold.pack())),
                }
            }
        }
        Some(share)
    }

    async fn merge(
        &self,
        share: Share,
        seat: usize,
        workers: &[Machine],
    ) -> io::Result<Vec<(usize, Expected)>> {
        let Share { mut own, others } = share;
        let parcel = |(&worker, groups)| (self.roster.door(worker), pack(&groups));
        let mut parcels: Vec<_> = workers.iter().zip(others).map(parcel).collect();
        // Each starts with its neighbour, so that not all queue at one door.
        parcels.rotate_left(seat);
        parcels.remove(0);
        let take = |parcel: &[u8]| {
            let groups: Vec<(usize, &[u8])> = postcard::from_bytes(parcel).map_err(io::Error::other)?;
            let whole = groups.len() == own.len()
                && groups
                    .into_iter()
                    .all(|(place, groups)| own.get_mut(&place).is_some_and(|fold| fold.absorb(groups)));
            if whole { Ok(()) } else { Err(io::ErrorKind::InvalidData.into()) }
        };
        self.crew.exchange(parcels, take).await?;
        let world = &*self.world;
        Ok(own.into_par_iter().map(|(place, fold)| (place, fold.finish(world))).collect())
    }
}

/// What one worker's rows add to some questions, by their places.
struct Share {
    own: BTreeMap<usize, Box<dyn Fold>>,
    /// For each owner.
    others: Vec<Vec<(usize, Bytes)>>,
}

fn outcome(asked: Asked, expected: Option<&Expected>) -> Outcome {
    let wait_ms = asked.wait_ms();
    let Asked { question, due, newest_before, wait, answer, attempts } = asked;
    let verdict = match &answer {
        Err(failure) if failure.is_overload() => Verdict::Refused,
        Err(failure) => Verdict::Failed(failure.to_string()),
        Ok(answer) if answer.snapshot < newest_before => {
            Verdict::Wrong(format!("it is stale: snapshot {newest_before} had been given out before"))
        }
        Ok(answer) => expected.map_or(Verdict::Unchecked, |expected| expected.judge(answer)),
    };
    Outcome {
        name: question.query.name,
        class: question.query.class,
        span: question.span,
        sql: question.sql(),
        due_seconds: due.as_secs_f64(),
        wait_ms,
        ended_ms: wait.as_secs_f64() * 1e3,
        attempts: attempts.made,
        refused_attempts: attempts.refused,
        snapshot: answer.as_ref().ok().map(|answer| answer.snapshot),
        stats: answer.map(|answer| answer.stats).unwrap_or_default(),
        rows_in_range: expected.map_or(0, |expected| expected.rows_in_range),
        verdict,
    }
}

#[cfg(test)]
mod tests {
    use client::{Attempts, Failure};

    use super::*;
    use crate::logs::World;
    use crate::report::Throughput;

    #[test]
    fn a_stale_answer_is_wrong_and_a_failed_one_waits_forever() {
        let world = World::new(1);
        let question = Question::whole("top_networks", world.week(), &world);
        let expected = oracle::expect(&world, &[], &[(&question, 8)]);
        let asked = |answer| Asked {
            question: question.clone(),
            due: Duration::ZERO,
            wait: Duration::from_millis(5),
            newest_before: 8,
            answer,
            attempts: Attempts::default(),
        };
        let at =
            |snapshot: u64| Ok(serde_json::from_value(serde_json::json!({ "snapshot": snapshot })).unwrap());
        let answers = [at(8), at(7), Err(Failure::TimedOut(Duration::ZERO))];
        let outcomes = answers.map(|answer| outcome(asked(answer), expected.first()));
        assert_eq!((&outcomes[0].verdict, outcomes[0].wait_ms), (&Verdict::Right, 5.0));
        assert!(matches!(outcomes[1].verdict, Verdict::Wrong(_)));
        assert_eq!(outcomes[2].wait_ms, f64::INFINITY);
        assert_eq!(outcome(asked(at(8)), None).verdict, Verdict::Unchecked);
    }

    #[test]
    fn an_overloaded_query_is_counted_and_timed_as_a_refusal() {
        let world = World::new(1);
        let asked = |due, wait, refused, answer| Asked {
            question: Question::whole("top_networks", world.week(), &world),
            due: Duration::from_millis(due),
            wait: Duration::from_millis(wait),
            newest_before: 0,
            answer,
            attempts: Attempts { made: 2, refused, last_heard: 0 },
        };
        let answer = || Ok(serde_json::from_value(serde_json::json!({ "snapshot": 1 })).unwrap());
        let refusal = Failure::Refused {
            status: 429,
            code: "overloaded".into(),
            message: String::new(),
            latest: None,
            expired: false,
        };
        let all = [
            asked(5_000, 100, 0, answer()),
            asked(5_100, 30, 2, Err(refusal)),
            asked(5_200, 300, 1, answer()),
        ];
        let outcomes = all.map(|asked| outcome(asked, None));
        assert_eq!((&outcomes[1].verdict, outcomes[1].wait_ms), (&Verdict::Refused, f64::INFINITY));
        assert_eq!(
            Throughput::of(&outcomes).to_string(),
            "queries: 2 answered, 4.00 a second; 1 refused as overloaded; 50.000% of 6 attempts refused\n  \
             answered in 100.0 ms at the median, 300.0 at the 99th percentile, 300.0 at worst\n  \
             refused in 30.0 ms at the median, 30.0 at the 99th percentile, 30.0 at worst"
        );
    }
}
