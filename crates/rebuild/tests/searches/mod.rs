//! Searches of a lost slice for a value.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use layout::{Slice, Slot, SlotSet};
use pack::Selection;
use shardcount_rebuild::Fetching;

use crate::rig::{Node, Question, Rig};

const COLUMNS: &[&str] = &["size", "note", "wide"];

/// Two sealed stripes and an open one, with 25,000 lines in all.
async fn loaded() -> Rig {
    let mut rig = Rig::start(COLUMNS).await;
    rig.be_patient();
    for rows in [100_000, 100_003] {
        rig.append(rows, &[]).await;
        rig.seal().await;
    }
    rig.append(50_000, &[]).await;
    rig
}

/// The rows that are left of a search for `sought`, which has lost none that have it, and the bytes that it moved.
async fn sift(question: &Question, node: &Node, sought: i64, avoid: &[Slot]) -> (Vec<Selection>, u64) {
    static QUERIES: AtomicU64 = AtomicU64::new(1 << 32);
    let Question { scan, slice, column, .. } = question;
    let (mut rows, avoid) = (question.rows.clone(), SlotSet::from_iter(avoid.iter().copied()));
    let sift = async {
        node.reader
            .sift(
                scan,
                *slice,
                *column,
                &[layout::low_limb(sought)],
                &mut rows,
                Fetching { avoid, ..question.fetching() },
            )
            .await
            .unwrap();
        node.net.with_ledger(|ledger| ledger.called)
    };
    let bytes = host::Account::of_root(QUERIES.fetch_add(1, Relaxed)).scope(sift).await;
    for ((left, asked), truth) in rows.iter().zip(&question.rows).zip(&question.truth) {
        assert!(asked.covers(left));
        assert!(asked.ones().zip(truth.words()).all(|(line, &value)| value != sought || left.contains(line)));
    }
    (rows, bytes)
}

fn count(rows: &[Selection]) -> usize {
    rows.iter().map(Selection::count).sum()
}

/// A value of the last stripe. Of `note`, it is an IPv4 address.
fn present(question: &Question) -> i64 {
    *question.truth[2].words().iter().find(|&&value| value > 1 << 16).unwrap()
}

#[tokio::test]
async fn a_sieve_leaves_few_rows_for_few_bytes_and_loses_none() {
    let rig = loaded().await;
    for (column, slice) in COLUMNS.iter().flat_map(|column| Slice::all().map(move |slice| (column, slice))) {
        let question = rig.question(column, slice, 1).await;
        let node = rig.member(question.parity[usize::from(slice.0) % 4]);
        let (left, bytes) = sift(&question, node, present(&question), &[question.holder]).await;
        let rows = count(&question.rows);
        // One in seven of `wide` is NULL, which is stored as zero.
        assert!(count(&left) * 5 < rows, "{column}: {} of {rows} rows are left", count(&left));
        assert!(bytes < 6 * rows as u64, "{column}: {bytes} bytes for {rows} rows");
    }
}

#[tokio::test]
async fn a_sieve_does_without_members_that_are_dead_frozen_or_lack_a_stripe() {
    let rig = loaded().await;
    let mut questions = Vec::new();
    for (slice, every) in [(4, 1), (7, 1), (4, 3)] {
        questions.push(rig.question("size", Slice(slice), every).await);
    }
    let (node, holders) = (rig.member(questions[0].parity[0]), [0, 1].map(|place| questions[place].holder));
    let others = Vec::from_iter(Slot::all().filter(|slot| !holders.contains(slot)).take(3));
    rig.member(others[0]).reader.local(&rig.scan, net::PeerId(0)).await.unwrap();
    rig.member(others[0]).store.remove(crate::rig::unlisted(rig.scan.stripes[0].id)).await.unwrap();
    rig.member(others[1]).net.shutdown();
    let _frozen = rig.freeze(others[2]).await;
    for question in &questions {
        let (left, _) = sift(question, node, present(question), &[question.holder]).await;
        // A third of the rows are too few to be worth a sieve.
        let is_sieved = count(&question.rows) > 20_000;
        assert_eq!(count(&left) * 5 < count(&question.rows), is_sieved);
    }
}

#[tokio::test]
async fn only_a_parity_slot_sifts_and_only_for_a_holder_that_is_out() {
    let rig = loaded().await;
    let question = rig.question("size", Slice(0), 1).await;
    for slot in Slot::all() {
        let avoid = if question.parity.contains(&slot) { Vec::new() } else { vec![question.holder] };
        let left = sift(&question, rig.member(slot), present(&question), &avoid).await;
        assert_eq!(left, (question.rows.clone(), 0));
    }
}

#[tokio::test]
async fn some_rows_are_rebuilt_by_themselves_and_serve_only_for_those_rows() {
    let rig = loaded().await;
    let mut questions = Vec::new();
    for every in [3, 6, 2, 1] {
        questions.push(rig.question("wide", Slice(5), every).await);
    }
    let node = rig.member(questions[0].parity[0]);
    let mut costs = Vec::new();
    for question in &mut questions {
        question.avoid.insert(question.holder);
        costs.push(question.check(node).await.unwrap().1);
    }
    let [third, sixth, half, all] = costs[..] else { unreachable!() };
    assert!(sixth == 0 && third < half && third * 2 < all, "{costs:?}");
}

#[tokio::test]
async fn a_few_addresses_are_rebuilt_without_their_neighbours() {
    let rig = loaded().await;
    let mut question = rig.question("note", Slice(5), 50).await;
    question.avoid.insert(question.holder);
    let (_, with_bytes) = question.check(rig.member(question.parity[0])).await.unwrap();
    for (rows, truth) in question.rows.iter_mut().zip(&mut question.truth) {
        let is_tag = truth.between(0, i64::MAX);
        rows.narrow(&is_tag);
        *truth = truth.take(&Vec::from_iter(Selection::from_words(is_tag, truth.len()).ones())).unwrap();
    }
    let (_, only_tags) = question.check(rig.member(question.parity[0])).await.unwrap();
    assert!(only_tags * 10 < with_bytes, "{only_tags} bytes, against {with_bytes}");
}
