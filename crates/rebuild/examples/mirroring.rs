//! Times reading one slice of a column at its holder and at its mirror, with the files in the kernel's cache.
#![allow(clippy::disallowed_methods, reason = "a benchmark")]

#[allow(dead_code, reason = "the tests use more of it")]
#[path = "../tests/rig/mod.rs"]
mod rig;

use std::time::{Duration, Instant};

use layout::{Slice, class_of};
use rig::{Node, Question, Rig};

const STRIPE_ROWS: u64 = 1_600_000;
const REPEATS: usize = 200;

/// Unpacks the rows, which is about the least that a step does with them.
async fn time(question: &Question, node: &Node) -> Duration {
    let started = Instant::now();
    let (data, bytes) = question.ask(node).await.expect("it has the slice");
    let values = data.values(0, question.column, &question.rows[0]).expect("it is sound");
    let elapsed = started.elapsed();
    assert!(bytes == 0 && values == question.truth[0]);
    elapsed
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let mut rig = Rig::with_mirrors(&["size", "at", "note"], 1).await;
    rig.append(STRIPE_ROWS, &[]).await;
    rig.seal().await;
    while rig.nodes.iter().map(|node| node.reader.coverage().kept).sum::<u64>() < 30 {
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    println!("a slice of {STRIPE_ROWS} rows, the least of {REPEATS} reads");
    for (column, every) in [("size", 1), ("size", 100), ("size", 20_000), ("note", 1), ("note", 20_000)] {
        let (question, schema) = (rig.question(column, Slice(3), every).await, &rig.table.schema);
        let (class, family) = (class_of(rig.scan.stripes[0].id), schema.column(question.column).family);
        let mirror =
            schema.diagonal().mirror(class, question.slice, family, 0).expect("three families have one");
        let [mut held, mut mirrored] = [Duration::MAX; 2];
        for _ in 0..REPEATS {
            held = held.min(time(&question, rig.member(question.holder)).await);
            mirrored = mirrored.min(time(&question, rig.member(mirror)).await);
        }
        println!("  {column}, one row in {every:<6} holder {held:>9.1?}  mirror {mirrored:>9.1?}");
    }
}
