//! What one machine of a fleet spends on making its rows, and on its share of the check. Run it on one core:
//!
//! ```sh
//! taskset -c 0 cargo run --release --example checking
//! ```

#![allow(clippy::disallowed_methods, reason = "it measures real time")]

use std::hash::{DefaultHasher, Hasher};
use std::hint::black_box;
use std::time::Instant;

use rand::SeedableRng;
use shardcount_bench::ledger::Entry;
use shardcount_bench::logs::{Random, World};
use shardcount_bench::mix::{QUERIES, Question, Span, deal};
use shardcount_bench::oracle;

const ROWS: u64 = 1_500_000_000;
const PEERS: usize = 9_000;
const OWN_PEERS: u16 = 36;
const QUESTIONS: usize = 2_000;

fn main() {
    let (world, random) = (World::new(1), &mut Random::seed_from_u64(1));
    let own =
        world.history(ROWS, 0, PEERS).bulk.into_iter().filter(|append| append.switches.first < OWN_PEERS);
    let entries: Vec<Entry> = own.map(|append| Entry { append, snapshot: 1, csv_bytes: 0 }).collect();
    let rows: f64 = entries.iter().map(|entry| f64::from(entry.append.rows)).sum();

    let began = Instant::now();
    entries.iter().for_each(|entry| drop(black_box(world.rows(&entry.append))));
    println!("{rows} rows: {:.0} ns a row", began.elapsed().as_nanos() as f64 / rows);
    let (began, mut digest) = (Instant::now(), DefaultHasher::new());
    entries.iter().for_each(|entry| drop(black_box(world.csv(&entry.append))));
    let each = began.elapsed().as_nanos() as f64 / rows;
    entries.iter().step_by(7).for_each(|entry| digest.write(&world.csv(&entry.append)));
    println!("as CSV: {each:.0} ns a row, digest {:x}", digest.finish());

    let dealt = deal(&QUERIES.iter().collect::<Vec<_>>(), QUESTIONS, random).into_iter();
    let draw =
        |query| Question::draw(query, Span::draw(Span::Week, random), world.week().end, &world, random);
    let questions: Vec<Question> = dealt.map(draw).collect();
    let questions: Vec<_> = questions.iter().map(|question| (question, 1)).collect();
    let (began, mut packed) = (Instant::now(), 0);
    for questions in questions.chunks(oracle::QUESTIONS_A_CORE_AT_ONCE) {
        let folds = oracle::fold(&world, &entries, questions, |_| true).expect("nothing stops it");
        packed += folds.into_iter().map(|fold| fold.pack().len()).sum::<usize>();
    }
    println!("{QUESTIONS} questions: {:.1?}, {} MB of groups to send", began.elapsed(), packed / 1_000_000);
}
