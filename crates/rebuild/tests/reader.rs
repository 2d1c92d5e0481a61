//! Readers among dead, frozen and stale members.

mod hidden_labels;
mod mirrors;
mod relief;
mod rig;
mod searches;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use catalog::Outcome;
use layout::{Slice, Slot};
use net::Request;
use parking_lot::Mutex;
use rig::{Question, Rig};
use serde::de::{Deserializer, SeqAccess, Visitor};
use serde::ser::{SerializeTuple, Serializer};
use serde::{Deserialize, Serialize};
use shardcount_rebuild::{Fetching, ReadError, sees};

const FOUR: &[&str] = &["at", "size", "note", "wide"];
const SHAPES: [&[&str]; 4] = [FOUR, &["wide", "at", "note"], &["note", "wide"], &["size", "at"]];

/// Two sealed stripes and an open one.
async fn loaded(columns: &[&str]) -> Rig {
    let mut rig = Rig::start(columns).await;
    for appends in [&[12_000][..], &[1, 65, 3, 700]] {
        for &rows in appends {
            rig.append(rows, &[]).await;
        }
        rig.seal().await;
    }
    rig.append(333, &[]).await;
    rig
}

async fn every_question(rig: &Rig, columns: &[&str]) -> Vec<Question> {
    let mut questions = Vec::new();
    for (column, slice) in columns.iter().flat_map(|column| Slice::all().map(move |slice| (column, slice))) {
        // Sparse first, as the dense answer is kept.
        for every in [37, 1] {
            questions.push(rig.question(column, slice, every).await);
        }
    }
    questions
}

#[tokio::test]
async fn every_column_is_read_with_two_members_dead_and_two_frozen() {
    for (shape, columns) in SHAPES.into_iter().enumerate() {
        let mut rig = loaded(columns).await;
        let questions = every_question(&rig, columns).await;
        // The open stripe grows beyond what the questions name, but not everywhere.
        rig.append(50, &[Slot(1), Slot(8)]).await;
        let out = [0, 3, 7, 9].map(|slot| Slot(slot + shape as u8));
        out[..2].iter().for_each(|&slot| rig.member(slot).net.shutdown());
        let _frozen = (rig.freeze(out[2]).await, rig.freeze(out[3]).await);

        for question in &questions {
            let family = rig.table.schema.column(question.column).family;
            let outsiders = rig.outsiders();
            let outsiders = outsiders
                .filter(|node| sees(&rig.table, &rig.scan, node.net.me(), question.slice).contains(family));
            let members =
                question.seers.iter().filter(|slot| !out.contains(slot)).map(|&slot| rig.member(slot));
            for node in members.step_by(2).chain(outsiders) {
                let (rebuilt, _) = question.check(node).await.unwrap();
                assert!(rebuilt || !out.contains(&question.holder));
            }
        }
    }
}

#[tokio::test]
async fn with_five_out_it_fails_and_does_not_hang() {
    for columns in [FOUR, &["size", "at"]] {
        let rig = loaded(columns).await;
        let question = rig.question("size", Slice(4), 1).await;
        let asker = question.seers[0];
        let mut others = Slot::all().filter(|&slot| slot != asker && slot != question.holder);
        others.by_ref().take(3).for_each(|slot| rig.member(slot).net.shutdown());
        let _frozen = (rig.freeze(question.holder).await, rig.freeze(others.next().unwrap()).await);
        assert_eq!(question.check(rig.member(asker)).await, Err(ReadError::TooFew { reachable: 9 }));
    }
}

#[tokio::test]
async fn members_that_lack_different_stripes_cover_for_each_other() {
    let rig = loaded(FOUR).await;
    let question = rig.question("wide", Slice(2), 1).await;
    let mut others = Slot::all().filter(|&slot| slot != question.holder);
    for name in &rig.scan.stripes {
        for slot in others.by_ref().take(3).chain([question.holder]) {
            rig.member(slot).reader.local(&rig.scan, net::PeerId(0)).await.ok();
            rig.member(slot).store.remove(crate::rig::unlisted(name.id)).await.unwrap();
        }
    }
    for slot in question.parity.into_iter().chain([question.holder]) {
        assert!(question.check(rig.member(slot)).await.unwrap().0);
    }
}

#[tokio::test]
async fn few_rows_cost_few_bytes_and_a_rebuild_is_shared_and_kept() {
    let rig = loaded(FOUR).await;
    let (sparse, dense) =
        (rig.question("wide", Slice(5), 100).await, rig.question("wide", Slice(5), 1).await);
    let node = rig.member(dense.parity[0]);
    rig.member(dense.holder).net.shutdown();
    let (_, few) = sparse.check(node).await.unwrap();
    let (first, second) = tokio::join!(dense.check(node), dense.check(node));
    let (first, second) = (first.unwrap().1, second.unwrap().1);
    let (_, again) = dense.check(node).await.unwrap();
    assert!(few * 5 < first.max(second), "{few} bytes for a hundredth of {first} or {second}");
    assert!(first.min(second).max(again) * 20 < first.max(second), "{first}, {second}, then {again}");
}

#[tokio::test]
async fn a_blind_family_is_refused_unless_every_family_is_named() {
    let rig = loaded(FOUR).await;
    let question = rig.question("size", Slice(0), 1).await;
    let blind = Slot::all().find(|slot| *slot != question.holder && !question.seers.contains(slot)).unwrap();
    assert_eq!(question.check(rig.member(blind)).await, Err(ReadError::Blind));

    let columns: Vec<_> = rig.table.schema.ids().collect();
    let reader = &rig.member(blind).reader;
    let data =
        reader.slice(&rig.scan, Slice(0), &columns, &question.rows, question.fetching()).await.unwrap();
    assert_eq!(data.values(0, question.column, &question.rows[0]).unwrap().len(), question.rows[0].count());
}

#[tokio::test]
async fn a_newcomer_gets_its_fragment_by_copy_or_by_rebuilding() {
    for (columns, slot) in SHAPES.into_iter().zip([13, 0, 3, 8].map(Slot)) {
        let mut rig = loaded(columns).await;
        let (name, without) = (rig.scan.stripes[1], vec![rig.scan.member(slot)]);
        for node in rig.outsiders() {
            let scan = shardcount_rebuild::Scan { stripes: vec![name], ..rig.scan };
            assert_eq!(node.reader.rebuild_fragment(&scan, slot).await.err(), Some(ReadError::Blind));
        }
        let view = rig.nodes[0].catalog.view();
        let relocate = view.relocate(&view.stripe(name.id).unwrap(), &without).unwrap();
        let Outcome::Group(target) = rig.commit(relocate).await else { panic!() };
        let newcomer = &rig.nodes
            [rig.nodes[0].catalog.view().group(target).unwrap().members[usize::from(slot.0)].0 as usize];
        let scan = shardcount_rebuild::Scan { stripes: vec![name], ..rig.scan };

        let copied = newcomer.reader.rebuild_fragment(&scan, slot).await.unwrap();
        (0..4).for_each(|step| rig.member(Slot((slot.0 + 3 * step) % 14)).net.shutdown());
        let rebuilt = newcomer.reader.rebuild_fragment(&scan, slot).await.unwrap();
        assert_eq!(rebuilt.lanes, copied.lanes);
        newcomer.store.install(rebuilt).await.unwrap();
    }
}

#[tokio::test]
async fn a_long_stripe_is_rebuilt_by_columns_and_its_large_heap_in_runs() {
    let (columns, slot) = (&["wide", "at", "note"], Slot(5));
    let mut rig = Rig::start(columns).await;
    rig.be_patient();
    rig.append(333, &[]).await;
    rig.seal().await;
    // The heap begins late, and some runs end within an append.
    for note_bytes in [0, 50, 50, 0, 50, 50, 50] {
        rig.note_bytes = note_bytes;
        rig.append(100_003, &[]).await;
    }
    rig.seal().await;
    let name = *rig.scan.stripes.last().unwrap();
    let own = rig.member(slot).store.fragment(&name).unwrap().whole().unwrap();
    assert!(own.directory.lines() > 70_000 && own.lanes.iter().any(|(_, lane)| lane.len() > 350_000));

    let mut questions = Vec::new();
    for column in columns {
        for every in [11, 1] {
            questions.push(rig.question(column, Slice(3), every).await);
        }
    }
    let out = BTreeSet::from_iter(questions.iter().map(|question| question.holder));
    assert!(!out.contains(&slot));
    out.iter().for_each(|&slot| rig.member(slot).net.shutdown());
    for question in &questions {
        let seer = question.seers.iter().find(|slot| !out.contains(slot)).unwrap();
        assert!(question.check(rig.member(*seer)).await.unwrap().0);
    }
    let (scan, member) = (shardcount_rebuild::Scan { stripes: vec![name], ..rig.scan }, rig.member(slot));
    member.store.install(member.reader.rebuild_fragment(&scan, slot).await.unwrap()).await.unwrap();
    assert_eq!(member.store.fragment(&name).unwrap().whole().unwrap().lanes, own.lanes);
}

#[tokio::test]
async fn a_member_with_an_old_disk_is_not_decoded() {
    for columns in [FOUR, &["size", "at"]] {
        let mut rig = loaded(columns).await;
        let question = rig.question("size", Slice(4), 1).await;
        let mut others = Slot::all().filter(|&slot| slot != question.seers[0] && slot != question.holder);
        rig.append(40, &others.by_ref().take(3).collect::<Vec<_>>()).await;
        let (dense, sparse) =
            (rig.question("size", Slice(4), 1).await, rig.question("size", Slice(4), 9).await);
        rig.member(question.holder).net.shutdown();
        assert!(sparse.check(rig.member(question.seers[0])).await.unwrap().0);
        rig.member(others.next().unwrap()).net.shutdown();
        assert_eq!(dense.check(rig.member(question.seers[0])).await, Err(ReadError::TooFew { reachable: 9 }));
    }
}

/// Bytes that postcard passes through as they are, so that a test can replay a message.
#[derive(Clone, Default)]
struct Raw(Vec<u8>);

impl Serialize for Raw {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut tuple = serializer.serialize_tuple(self.0.len())?;
        self.0.iter().try_for_each(|byte| tuple.serialize_element(byte))?;
        tuple.end()
    }
}

impl<'de> Deserialize<'de> for Raw {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Raw, D::Error> {
        deserializer.deserialize_tuple(usize::MAX, Raw::default())
    }
}

impl<'de> Visitor<'de> for Raw {
    type Value = Raw;

    fn expecting(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str("bytes")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut bytes: A) -> Result<Raw, A::Error> {
        Ok(Raw(std::iter::from_fn(|| bytes.next_element().ok()?).collect()))
    }
}

#[derive(Serialize, Deserialize)]
struct RawLanes(Raw);

impl Request for RawLanes {
    type Reply = Raw;
    const NAME: &'static str = "rebuild.lanes";
}

/// Records the first request or reply for lanes that `node` gets from `sender`.
fn tap(node: &rig::Node, sender: net::PeerId) -> Arc<Mutex<Option<Raw>>> {
    let tape = Arc::new(Mutex::new(None));
    let recording = tape.clone();
    node.net.on_frame(move |frame| {
        if frame.from == sender && frame.name == RawLanes::NAME {
            recording.lock().get_or_insert(Raw(frame.payload.to_vec()));
        }
    });
    tape
}

/// The stale reply has just the shape of the right one, so that nothing but its stamp gives it away.
#[tokio::test]
async fn a_stale_reply_is_refused_and_not_decoded() {
    let mut rig = Rig::start(&["wide", "size", "note"]).await;
    rig.append(5000, &[]).await;
    rig.seal().await;
    let old = rig.question("size", Slice(0), 1).await;
    rig.append(5000, &[]).await;
    rig.scan.stripes.remove(0);
    let new = rig.question("size", Slice(0), 1).await;
    assert_eq!(old.rows, new.rows);

    let (asker, parrot) = (rig.member(old.parity[0]), rig.member(old.parity[1]));
    let data = rig.table.schema.diagonal().holder(rig.table.schema.column(old.column).family, Slice(1));
    for slot in [old.holder, data, old.parity[2], old.parity[3]] {
        rig.member(slot).net.shutdown();
    }
    let tape = tap(asker, parrot.net.me());
    old.check(asker).await.unwrap();
    let stale = tape.lock().take().unwrap();
    parrot.net.serve(move |_, RawLanes(_)| std::future::ready(stale.clone()));
    assert_eq!(new.check(asker).await, Err(ReadError::TooFew { reachable: 9 }));
    assert!(tape.lock().is_some(), "the stale reply did arrive");
}

#[tokio::test]
async fn a_member_sends_its_lanes_only_to_a_parity_slot() {
    let rig = loaded(FOUR).await;
    let question = rig.question("size", Slice(0), 1).await;
    let diagonal = rig.table.schema.diagonal();
    let [sender, curious] = [1, 2].map(|slice| rig.member(diagonal.holder(layout::Family(1), Slice(slice))));
    let stand_in = rig.member(question.parity[0]);
    let tape = tap(sender, stand_in.net.me());
    rig.member(question.holder).net.shutdown();
    question.check(stand_in).await.unwrap();

    let request = tape.lock().take().unwrap();
    let Raw(served) = stand_in.net.call(sender.net.me(), RawLanes(request.clone())).await.unwrap();
    let Raw(refused) = curious.net.call(sender.net.me(), RawLanes(request)).await.unwrap();
    assert!(served.len() > 100);
    assert_eq!(postcard::from_bytes::<Result<(), ReadError>>(&refused).unwrap(), Err(ReadError::Blind));
}

#[derive(Serialize, Deserialize)]
struct RawResidues(Raw);

impl Request for RawResidues {
    type Reply = Raw;
    const NAME: &'static str = "rebuild.residues";
}

#[tokio::test]
async fn a_member_sends_its_residues_only_to_a_parity_slot_and_stale_ones_drop_no_row() {
    let mut rig = Rig::start(&["wide", "size", "note"]).await;
    rig.append(200_000, &[]).await;
    rig.seal().await;
    let old = rig.question("size", Slice(0), 1).await;
    rig.append(200_000, &[]).await;
    rig.scan.stripes.remove(0);
    let new = rig.question("size", Slice(0), 1).await;
    let stand_in = rig.member(old.parity[0]);
    let sift = async |question: &Question| {
        let (mut rows, avoid) = (
            question.rows.clone(),
            Fetching { avoid: [question.holder].into_iter().collect(), ..question.fetching() },
        );
        stand_in
            .reader
            .sift(&question.scan, Slice(0), question.column, &[7], &mut rows, avoid)
            .await
            .unwrap();
        rows
    };
    let tape = Arc::new(Mutex::new(None));
    for slot in Slot::all().filter(|&slot| slot != old.parity[0]) {
        let tape = tape.clone();
        rig.member(slot).net.on_frame(move |frame| {
            if frame.name == RawResidues::NAME {
                tape.lock().get_or_insert((slot, Raw(frame.payload.to_vec())));
            }
        });
    }
    assert_ne!(sift(&old).await, old.rows);

    let (sender, request) = tape.lock().clone().unwrap();
    let mut stale = Raw::default();
    for slot in Slot::all().filter(|&slot| slot != sender) {
        let call = rig.member(slot).net.call(rig.scan.member(sender), RawResidues(request.clone()));
        let reply = call.await.unwrap();
        if old.parity.contains(&slot) {
            assert!(reply.0.len() > 1000);
            stale = reply;
        } else {
            assert_eq!(
                postcard::from_bytes::<Result<(), ReadError>>(&reply.0).unwrap(),
                Err(ReadError::Blind)
            );
        }
    }
    for slot in Slot::all().filter(|&slot| slot != old.parity[0]) {
        let stale = stale.clone();
        rig.member(slot).net.serve(move |_, RawResidues(_)| std::future::ready(stale.clone()));
    }
    assert_eq!(sift(&new).await, new.rows);
}

#[tokio::test]
async fn only_two_steps_at_a_time_read_very_long_strings() {
    let mut rig = Rig::start(FOUR).await;
    rig.note_bytes = 1_000_000;
    rig.append(30, &[]).await;
    let (notes, sizes) = (rig.question("note", Slice(0), 1).await, rig.question("size", Slice(0), 1).await);
    let holder = rig.member(notes.holder);
    let is_had_at_once = async |it: &Question| {
        let local = rig.member(it.holder).reader.local(&rig.scan, holder.net.me()).await.unwrap();
        local.slice(it.slice, &[it.column], true).is_some()
    };
    assert!(is_had_at_once(&sizes).await && !is_had_at_once(&notes).await);
    let (first, _second) = (notes.ask(holder).await.unwrap(), notes.ask(holder).await.unwrap());
    let mut third = Box::pin(notes.check(holder));
    assert!(tokio::time::timeout(Duration::from_millis(500), &mut third).await.is_err());
    drop(first);
    third.await.unwrap();
}
