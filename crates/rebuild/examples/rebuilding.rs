//! Times fetching and rebuilding one slice of a column, by decoding its family and by the ring.
#![allow(clippy::disallowed_methods, reason = "a benchmark")]

#[allow(dead_code, reason = "the tests use more of it")]
#[path = "../tests/rig/mod.rs"]
mod rig;

use std::time::Instant;

use layout::Slice;
use rig::{Node, Question, Rig};

const STRIPES: usize = 20;
const STRIPE_ROWS: u64 = 250_000;

async fn report(what: &str, question: &Question, node: &Node) {
    let started = Instant::now();
    let (_, bytes) = question.ask(node).await.expect("ten members are left");
    let (elapsed, rows) = (started.elapsed(), question.rows.iter().map(|rows| rows.count()).sum::<usize>());
    println!("  {what:<40} {elapsed:>9.1?} {:>7.1} bytes a row", bytes as f64 / rows as f64);
    question.check(node).await.expect("ten members are left");
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    for (way, columns) in [("decoding", &["size", "at", "wide"][..]), ("ring", &["size", "at"])] {
        println!("{way}: a slice of {STRIPES} stripes of {STRIPE_ROWS} rows, 20 bits a value");
        let mut rig = Rig::start(columns).await;
        for _ in 0..STRIPES {
            rig.append(STRIPE_ROWS, &[]).await;
            rig.seal().await;
        }
        let mut questions = Vec::new();
        for (slice, every) in [(7, 1), (8, 1), (9, 100), (9, 1), (6, 1)] {
            questions.push(rig.question("size", Slice(slice), every).await);
        }
        let [warm_up, alive, sparse, dense, frozen] = &questions[..] else { unreachable!() };
        let asker = |question: &Question| {
            let slot = question.parity.iter().find(|slot| question.seers.contains(slot));
            rig.member(
                *slot.unwrap_or(question.seers.iter().find(|slot| slot.0 < 6).expect("five may see it")),
            )
        };
        rig.member(warm_up.holder).net.shutdown();
        warm_up.check(asker(warm_up)).await.expect("13 members are left");
        report("from the holder", alive, asker(alive)).await;
        rig.member(dense.holder).net.shutdown();
        report("holder dead, 1% of the rows", sparse, asker(sparse)).await;
        report("holder dead, all rows", dense, asker(dense)).await;
        report("the same again", dense, asker(dense)).await;
        let _frozen = rig.freeze(frozen.holder).await;
        report("holder has just frozen, all rows", frozen, asker(frozen)).await;
    }
}
