//! Those who ask.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use rand::RngExt;
use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinSet;
use tokio::time::Instant;

use super::Stage;
use crate::client::{Answer, Attempts, Failure};
use crate::logs::{DAY, Millis, Random};
use crate::mix::{Query, Question, Span, deal};
use crate::progress;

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
    /// The highest snapshot that anyone had been given before it was sent.
    pub newest_before: u64,
    pub answer: Result<Answer, Failure>,
    pub attempts: Attempts,
}

/// Asks at random moments, `rate` times an hour on average, whether or not earlier answers have come.
pub async fn open_loop(
    stage: &Arc<Stage>,
    start: Instant,
    queries: &[&'static Query],
    count: usize,
    rate: u32,
    random: &mut Random,
) -> Vec<Asked> {
    let peers = stage.client.peers();
    let homes: Vec<usize> = (0..CLIENTS).map(|_| random.random_range(0..peers)).collect();
    let bar = progress::bar("Asking", count as u64, "queries");
    let (mut due, mut asking) = (start, JoinSet::new());
    for query in deal(queries, count, random) {
        due += Duration::from_secs_f64(random.sample::<f64, _>(rand_distr::Exp1) * 3_600.0 / f64::from(rate));
        let question = stage.draw(query, Span::draw(random), due, random);
        if !stage.wait_until(due).await {
            break;
        }
        let (stage, home) = (stage.clone(), homes[random.random_range(0..CLIENTS)]);
        asking.spawn(async move { ask(&stage, home, question, due).await });
        bar.inc(1);
    }
    let mut asked = asking.join_all().await;
    asked.sort_by_key(|asked| asked.due);
    asked
}

/// Goes through the queries `times` times, each over a week, and asks the next when the last is answered.
pub async fn one_at_a_time(
    stage: &Stage,
    start: Instant,
    queries: &[&'static Query],
    times: usize,
    random: &mut Random,
) -> Vec<Asked> {
    let bar = progress::bar("Asking", (times * queries.len()) as u64, "queries");
    let mut asked = Vec::new();
    for &query in queries.iter().cycle().take(times * queries.len()) {
        if !stage.wait_until(start).await {
            break;
        }
        let question = stage.draw(query, Span::Week, Instant::now(), random);
        asked.push(ask(stage, random.random_range(0..stage.client.peers()), question, Instant::now()).await);
        bar.inc(1);
    }
    asked
}

/// Counts both tables whole, so that an append lost after the last timed query is found too.
pub async fn count_everything(stage: Arc<Stage>, now: Millis) -> Vec<Asked> {
    let mut asked = Vec::new();
    for name in ["totals", "errors_by_day"] {
        let question = Question::whole(name, stage.world.week().start - DAY..now + 1, &stage.world);
        asked.push(ask(&stage, 0, question, Instant::now()).await);
    }
    asked
}

async fn ask(stage: &Stage, peer: usize, question: Question, due: Instant) -> Asked {
    let mut request = stage.query_options.clone();
    request["sql"] = question.sql().into();
    let newest_before = stage.newest_snapshot.load(Ordering::SeqCst);
    let (answer, attempts) = stage.analyst.at(peer).ask::<Answer>(&request).await;
    let wait = due.elapsed();
    if let Ok(answer) = &answer {
        stage.saw(answer.snapshot);
    }
    Asked { question, due: due - stage.began, wait, newest_before, answer, attempts }
}
