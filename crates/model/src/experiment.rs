//! Runs the benchmark in the model, and sums up its waits.

use std::rc::Rc;
use std::sync::Mutex;

use crate::mix::{self, KINDS, Question};
use crate::settings::Settings;
use crate::world::{PEERS, World};
use crate::{clock, root};

const UNTIMED: usize = 40;

pub const HEADING: &str = "   dashboard |       adhoc |       heavy |     the mix | a query in a cell:     |
  p50,   p99 |  p50,   p99 |  p50,   p99 |  p50,   p99 | CPU-s busy  msgs   MB |";

#[derive(Default)]
pub struct Outcome {
    waits: Vec<(Question, f64)>,
    /// Of all cells: CPU time, messages, MB, the time that passed, and queries.
    spent: [f64; 5],
}

/// For each query, how long its rounds took.
type Rounds = Vec<[f64; 2]>;

impl Outcome {
    /// A fleet's cells get the same queries and run apart. Each of its rounds takes as long as the slowest cell's.
    pub fn of(set: Settings) -> Outcome {
        let (runs, cells, count) = (set.runs as usize, set.cells as usize, UNTIMED + set.queries as usize);
        let questions = |run: usize| mix::questions(set.seed as u64 + run as u64, count, 20_000.0 * set.load);
        let jobs = Mutex::new(0..runs * cells);
        let next = || jobs.lock().expect("no thread has panicked").next();
        let run =
            |job| (job, one_cell(set, (set.seed as usize * cells + job) as u64 + 1, questions(job / cells)));
        let done = std::thread::scope(|scope| {
            let threads = 0..std::thread::available_parallelism().map_or(1, usize::from);
            let work = || Vec::from_iter(std::iter::from_fn(next).map(run));
            let threads = Vec::from_iter(threads.map(|_| scope.spawn(work)));
            Vec::from_iter(threads.into_iter().flat_map(|it| it.join().expect("no thread has panicked")))
        });
        let (mut outcome, mut slowest) = (Outcome::default(), vec![vec![[0f64; 2]; count]; runs]);
        for (job, (rounds, spent)) in done {
            outcome.spent.iter_mut().zip(spent).for_each(|(sum, more)| *sum += more);
            for (slowest, took) in slowest[job / cells].iter_mut().zip(rounds) {
                *slowest = [0, 1].map(|round| slowest[round].max(took[round]));
            }
        }
        for (run, rounds) in slowest.into_iter().enumerate() {
            for (question, took) in questions(run).into_iter().zip(rounds).skip(UNTIMED) {
                // A fleet's root writes to 64 relays and reads their replies, most of them while it waits anyway.
                let kind = &KINDS[question.kind];
                let for_a_cell = set.message * 1.5 * kind.rounds as f64 + kind.reply * set.byte / 2.0;
                outcome.waits.push((question, set.root + (set.cells - 1.0) * for_a_cell + took[0] + took[1]));
            }
        }
        outcome
    }

    /// The median and the p99 of the `wanted` queries.
    pub fn waits(&self, wanted: impl Fn(&Question) -> bool) -> [f64; 2] {
        let mut waits = Vec::from_iter(self.waits.iter().filter(|it| wanted(&it.0)).map(|it| it.1));
        waits.sort_by(f64::total_cmp);
        let quantile = |share: f64| waits.get(((waits.len() as f64 * share).ceil() as usize).max(1) - 1);
        [0.5, 0.99].map(|share| quantile(share).copied().unwrap_or(f64::NAN))
    }

    pub fn cell(&self, wanted: impl Fn(&Question) -> bool) -> String {
        let [p50, p99] = self.waits(wanted);
        format!("{p50:5.0},{p99:6.0}")
    }

    /// A line under the [`HEADING`].
    pub fn line(&self) -> String {
        let classes = [0, 1, 2].map(|class| self.cell(|it| KINDS[it.kind].class == class)).join(" |");
        let ([cpu, messages, mb, time, queries], all) = (self.spent, self.cell(|_| true));
        let busy = 100.0 * cpu / time / PEERS as f64;
        let [cpu, messages, mb] = [cpu / 1e3, messages, mb].map(|it| it / queries);
        format!("{classes} |{all} |  {cpu:4.2} {busy:3.0}% {messages:5.0} {mb:4.0} |")
    }
}

fn one_cell(set: Settings, seed: u64, questions: Vec<Question>) -> (Rounds, [f64; 5]) {
    let (end, count) = (questions.last().map_or(0.0, |it| it.at), questions.len());
    let world = Rc::new(World::new(set, seed, end + 30e3));
    let asked = world.clone();
    let rounds = clock::run(async move {
        let mut open = Vec::new();
        for question in questions {
            clock::sleep_until(question.at).await;
            open.push(clock::spawn(root::ask(asked.clone(), question)));
        }
        clock::join(open).await
    });
    let cpu = world.peers.iter().map(|peer| peer.cpu.get()).sum();
    (rounds, [cpu, world.messages.get(), world.megabytes.get(), end, count as f64])
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The median and the p99 of the heavy class, and the CPU time of all queries.
    fn heavy(settings: &str) -> ([f64; 2], f64) {
        let outcome = Outcome::of(Settings::parse(&format!("runs=2 queries=200 {settings}")).unwrap());
        (outcome.waits(|it| KINDS[it.kind].class == 2), outcome.spent[0])
    }

    #[test]
    fn hedges_halve_the_wait_beside_starved_machines() {
        let [([with, _], _), ([without, _], _)] =
            ["", "hedges=0"].map(|it| heavy(&format!("starved=0.1 {it}")));
        assert!(with < without / 2.0, "{with} against {without}");
    }

    #[test]
    fn hedges_cost_a_busy_cell_little_work_and_no_time() {
        let busy = "slow=0 deaths=0 starved=0 robbed=0 load=10";
        let [(with, more), (without, less)] = ["", "hedges=0"].map(|it| heavy(&format!("{busy} {it}")));
        assert!(with[0] <= without[0] && with[1] <= without[1], "{with:?} against {without:?}");
        assert!(more < 1.1 * less, "{more} against {less}");
    }
}
