//! Mirrors, on real stores and sockets.

use std::sync::Arc;
use std::time::Duration;

use layout::{Slice, Slot, class_of};
use net::Request;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use shardcount_rebuild::{Coverage, Fetching, ReadError};

use crate::Raw;
use crate::rig::{Question, Rig, unlisted};

const COLUMNS: &[&str] = &["at", "note", "wide"];

#[derive(Serialize, Deserialize)]
struct RawMirror(Raw);

impl Request for RawMirror {
    type Reply = Raw;
    const NAME: &'static str = "rebuild.mirror";
}

/// One sealed stripe of two appends.
async fn load(rig: &mut Rig) {
    rig.append(60_000, &[]).await;
    rig.append(700, &[]).await;
    rig.seal().await;
}

async fn until_kept(rig: &Rig, kept: u64) {
    let is_reached = || {
        let all: Coverage = rig.nodes.iter().map(|node| node.reader.coverage()).sum();
        (all.kept, all.pending) == (kept, 0)
    };
    let wait = async {
        while !is_reached() {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(120), wait).await.expect("mirrors are filled");
}

fn mirror_of(rig: &Rig, question: &Question, rank: usize) -> Slot {
    let (schema, class) = (&rig.table.schema, class_of(rig.scan.stripes[0].id));
    schema.diagonal().mirror(class, question.slice, schema.column(question.column).family, rank).unwrap()
}

#[tokio::test]
async fn both_mirrors_read_any_rows_of_any_version_that_the_holder_has_with_nobody_else_alive() {
    let mut rig = Rig::with_mirrors(COLUMNS, 2).await;
    rig.append(60_000, &[]).await;
    let first_append = rig.scan.clone();
    rig.append(700, &[]).await;
    rig.seal().await;
    until_kept(&rig, 60).await;
    let mut questions = Vec::new();
    for scan in [rig.scan.clone(), first_append] {
        rig.scan = scan;
        for (column, slice) in
            COLUMNS.iter().flat_map(|column| Slice::all().map(move |slice| (column, slice)))
        {
            for every in [1, 37, 3000] {
                questions.push(rig.question(column, slice, every).await);
            }
        }
    }
    rig.nodes.iter().for_each(|node| node.net.shutdown());
    for (question, rank) in questions.iter().flat_map(|question| [(question, 0), (question, 1)]) {
        assert_eq!(question.check(rig.member(mirror_of(&rig, question, rank))).await.unwrap().1, 0);
    }
}

#[tokio::test]
async fn another_peer_gets_a_slice_from_its_mirror_for_no_more_than_from_its_holder() {
    let mut rig = Rig::with_mirrors(COLUMNS, 1).await;
    rig.be_patient();
    load(&mut rig).await;
    until_kept(&rig, 30).await;
    for (column, every) in [("wide", 1), ("wide", 37), ("note", 1), ("note", 37)] {
        let mut question = rig.question(column, Slice(3), every).await;
        let asker = rig.member(*question.seers.iter().find(|slot| !question.parity.contains(slot)).unwrap());
        let mirror = &rig.member(mirror_of(&rig, &question, 0)).net;
        let has_rebuilt = Arc::new(Mutex::new(false));
        let noted = has_rebuilt.clone();
        mirror.on_frame(move |frame| *noted.lock() |= frame.name == "rebuild.lanes");
        let (_, from_holder) = question.check(asker).await.unwrap();
        question.avoid.insert(question.holder);
        let (stood_in, from_mirror) = question.check(asker).await.unwrap();
        assert!(
            stood_in && !*has_rebuilt.lock() && from_mirror < from_holder + 100,
            "{from_mirror} and {from_holder}"
        );
    }
}

#[tokio::test]
async fn a_rotten_mirror_fails_one_read_and_is_fetched_again_and_none_outlives_its_fragment() {
    let mut rig = Rig::with_mirrors(COLUMNS, 1).await;
    load(&mut rig).await;
    until_kept(&rig, 30).await;
    let question = rig.question("wide", Slice(6), 1).await;
    let (node, name) = (rig.member(mirror_of(&rig, &question, 0)), rig.scan.stripes[0]);
    let files = || {
        Vec::from_iter(
            std::fs::read_dir(rig.dir_of(node).join("mirrors")).unwrap().map(|it| it.unwrap().path()),
        )
    };
    let rotten = files();
    for file in &rotten {
        let mut bytes = std::fs::read(file).unwrap();
        bytes[9000] ^= 1;
        std::fs::write(file, bytes).unwrap();
    }
    assert_eq!(question.check(node).await, Err(ReadError::Missing(vec![name.id])));
    let (columns, without) = ([question.column], Fetching { uses_mirrors: false, ..question.fetching() });
    let data = node.reader.slice(&rig.scan, question.slice, &columns, &question.rows, without).await.unwrap();
    assert_eq!(data.values(0, question.column, &question.rows[0]).unwrap(), question.truth[0]);
    until_kept(&rig, 30).await;
    assert_eq!(question.check(node).await.unwrap().1, 0);
    assert!(files().len() == rotten.len() && files().iter().all(|file| !rotten.contains(file)));

    // As when the peer is given another slot of the stripe.
    let other = rig.member(question.holder).store.fragment(&name).unwrap().whole().unwrap();
    let own = store::Replaceable::cleared(unlisted(name.id), mirror_of(&rig, &question, 0));
    node.store.install_over(other, Some(own)).await.unwrap();
    assert!(files().is_empty() && !node.reader.has_mirror(&name, question.slice, question.column));
}

#[tokio::test]
async fn only_a_mirror_is_sent_a_slice_and_it_takes_none_of_another_stripe() {
    let mut rig = Rig::with_mirrors(COLUMNS, 1).await;
    let tape = Arc::new(Mutex::new(None));
    let (holder, taped) = (Slot(2), tape.clone());
    rig.member(holder).net.on_frame(move |frame| {
        if frame.name == RawMirror::NAME && !frame.is_reply {
            *taped.lock() = Some(Raw(frame.payload.to_vec()));
        }
    });
    load(&mut rig).await;
    until_kept(&rig, 30).await;
    let request = tape.lock().take().unwrap();
    let mut replies = Vec::new();
    for node in rig.nodes.iter().filter(|node| node.net.me() != rig.scan.member(holder)) {
        replies.push(node.net.call(rig.scan.member(holder), RawMirror(request.clone())).await.unwrap());
    }
    let is_refused =
        |Raw(reply): &Raw| postcard::from_bytes::<Result<(), ReadError>>(reply) == Ok(Err(ReadError::Blind));
    replies.retain(|reply| !is_refused(reply));
    assert_eq!(replies.len(), layout::MOST_MIRRORS);

    // The next stripe has as many lines, and the holder answers for it with what it had sent of the first.
    let stale = replies.remove(0);
    rig.member(holder).net.serve(move |_, RawMirror(_)| std::future::ready(stale.clone()));
    load(&mut rig).await;
    let diagonal = rig.table.schema.diagonal();
    let held =
        Vec::from_iter(rig.table.schema.ids().filter_map(|id| {
            Some((id, diagonal.position(rig.table.schema.column(id).family, holder).slice()?))
        }));
    let kept = || rig.nodes.iter().map(|node| node.reader.coverage().kept).sum::<u64>();
    while kept() < 60 - held.len() as u64 {
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    tokio::time::sleep(Duration::from_secs(2)).await;
    for (column, slice) in held {
        assert!(rig.nodes.iter().all(|node| !node.reader.has_mirror(&rig.scan.stripes[1], slice, column)));
    }
}
