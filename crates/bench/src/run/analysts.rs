//! Those who ask. They all sit at the leader's machine, and each has a peer of its own anywhere in the cluster.

use std::sync::Arc;
use std::time::Duration;

use client::{Answer, Attempts, Client, Failure, Overload, Policy};
use rand::RngExt;
use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinSet;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use super::Settings;
use super::timed::Stage;
use crate::logs::{DAY, HOUR, Millis, Random, TURN, World};
use crate::mix::{Query, Question, Span, deal};
use crate::progress::Progress;
use crate::report::Waits;

const CLIENTS: usize = 60;

/// The analysts' own thread. On the producers' threads, a query would wait behind thousands of late appends before it
/// was even sent, and the cluster would be blamed.
pub struct Desk(Option<Runtime>);

impl Desk {
    pub fn open() -> std::io::Result<Desk> {
        Builder::new_multi_thread().worker_threads(1).enable_all().build().map(Some).map(Desk)
    }

    pub async fn run<T: Send + 'static>(&self, work: impl Future<Output = T> + Send + 'static) -> T {
        let runtime = self.0.as_ref().expect("it is there until the desk is dropped");
        runtime.spawn(work).await.expect("an analyst does not panic")
    }
}

impl Drop for Desk {
    /// A plain drop would block, which another runtime forbids.
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

pub struct Asked {
    pub question: Question,
    /// Since the timed part began.
    pub due: Duration,
    /// From when it was due, so a client that falls behind hides nothing.
    pub wait: Duration,
    /// The highest snapshot that anyone was known to have been given before it was sent.
    pub newest_before: u64,
    pub answer: Result<Answer, Failure>,
    pub attempts: Attempts,
}

impl Asked {
    /// A failed or refused query waits forever.
    pub fn wait_ms(&self) -> f64 {
        if self.answer.is_ok() { self.wait.as_secs_f64() * 1e3 } else { f64::INFINITY }
    }
}

/// The main figures, for whoever cannot wait for the check.
pub fn first_look(asked: &[Asked]) -> String {
    let of = |class| {
        let Waits { p50, p99, .. } =
            Waits::of(asked.iter().filter(|asked| asked.question.query.class == class).map(Asked::wait_ms));
        format!("{class} {p50:.0} and {p99:.0}")
    };
    format!(
        "Asked {}; p50 and p99 in ms: {}",
        asked.len(),
        ["dashboard", "adhoc", "heavy"].map(of).join(", ")
    )
}

pub struct Analysts {
    pub settings: Settings,
    pub stage: Arc<Stage>,
    pub world: Arc<World>,
    pub client: Client,
    pub progress: Arc<Progress>,
    /// They cancel it once they will send no more queries.
    pub all_asked: CancellationToken,
    /// Queries that are still open then have failed.
    pub abandon: CancellationToken,
}

impl Analysts {
    pub async fn ask_all(self: Arc<Self>, mut random: Random) -> Vec<Asked> {
        let queries = self.settings.chosen_queries();
        match self.settings.one_at_a_time {
            Some(times) => self.one_at_a_time(&queries, times, &mut random).await,
            None => self.open_loop(&queries, &mut random).await,
        }
    }

    /// Asks at random moments, whether or not earlier answers have come.
    async fn open_loop(self: &Arc<Self>, queries: &[&'static Query], random: &mut Random) -> Vec<Asked> {
        let homes: Vec<usize> = (0..CLIENTS).map(|_| random.random_range(0..self.client.peers())).collect();
        let mean_gap = 3_600.0 / f64::from(self.settings.rate);
        let (mut due, mut asking, mut asked) = (self.stage.start, JoinSet::new(), Vec::new());
        let mut failed = 0;
        for query in deal(queries, self.settings.query_count(), random) {
            due += Duration::from_secs_f64(random.sample::<f64, _>(rand_distr::Exp1) * mean_gap);
            let question = self.draw(query, Span::draw(self.settings.longest_span(), random), due, random);
            if !self.stage.wait_until(due).await {
                break;
            }
            while let Some(done) = asking.try_join_next() {
                let done: Asked = done.expect("an analyst does not panic");
                failed += usize::from(done.answer.is_err());
                asked.push(done);
            }
            if self.settings.give_up.is_some_and(|most| asking.len() + failed >= most) {
                break;
            }
            let (analysts, home) = (self.clone(), homes[random.random_range(0..CLIENTS)]);
            asking.spawn(async move { analysts.ask(home, question, due, Overload::GiveUp).await });
        }
        self.all_asked.cancel();
        asked.extend(asking.join_all().await);
        asked.sort_by_key(|asked| asked.due);
        asked
    }

    /// Goes through the queries `times` times, each over the longest span, and asks the next when the last is answered.
    async fn one_at_a_time(
        &self,
        queries: &[&'static Query],
        times: usize,
        random: &mut Random,
    ) -> Vec<Asked> {
        let mut asked: Vec<Asked> = Vec::new();
        for &query in queries.iter().cycle().take(times * queries.len()) {
            let failed = asked.iter().filter(|asked| asked.answer.is_err()).count();
            if !self.stage.wait_until(self.stage.start).await || self.settings.give_up == Some(failed) {
                break;
            }
            let question = self.draw(query, self.settings.longest_span(), Instant::now(), random);
            let peer = random.random_range(0..self.client.peers());
            asked.push(self.ask(peer, question, Instant::now(), Overload::GiveUp).await);
        }
        asked
    }

    /// Counts both tables whole, so that an append lost after the last timed query is found too.
    pub async fn count_everything(self: Arc<Self>, now: Millis) -> [Asked; 2] {
        self.all_asked.cancel();
        let count = |name| {
            let question = Question::whole(name, self.world.past().start - TURN - DAY..now + 1, &self.world);
            self.ask(self.client.peers() / 2, question, Instant::now(), Overload::Retry)
        };
        tokio::join!(count("totals"), count("errors_by_day")).into()
    }

    fn draw(&self, query: &'static Query, span: Span, due: Instant, random: &mut Random) -> Question {
        let mut question = Question::draw(query, span, self.stage.logs_time(due), &self.world, random);
        if self.settings.whole_hours {
            let floor = |time: Millis| time - time.rem_euclid(HOUR);
            question.time = floor(question.time.start)..floor(question.time.end) + HOUR;
        }
        question
    }

    async fn ask(&self, peer: usize, question: Question, due: Instant, overload: Overload) -> Asked {
        let mut request = self.settings.query_options();
        request["sql"] = question.sql().into();
        let client = self.client.at(peer).with(Policy { overload, ..self.settings.policy() });
        let newest_before = self.progress.newest_snapshot();
        self.progress.note(|activity| activity.queries.begun += 1);
        let reply = self.abandon.run_until_cancelled(client.ask::<Answer>(&request)).await;
        let wait = due.elapsed();
        let (answer, attempts) = reply.unwrap_or((Err(Failure::TimedOut(wait)), Attempts::default()));
        self.progress.note(|activity| activity.queries.end(wait, answer.is_ok()));
        if let Ok(answer) = &answer {
            self.progress.saw(answer.snapshot);
        }
        Asked { question, due: due - self.stage.began, wait, newest_before, answer, attempts }
    }
}
