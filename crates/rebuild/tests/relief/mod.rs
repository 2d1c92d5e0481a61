//! A stand-in that has more batches than turns.

use std::sync::Arc;

use futures::future::join_all;
use layout::Slice;
use net::Request;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use shardcount_rebuild::ReadError;

use crate::Raw;
use crate::rig::{Question, Rig};

#[derive(Serialize, Deserialize)]
struct RawRelieve(Raw);

impl Request for RawRelieve {
    type Reply = Raw;
    const NAME: &'static str = "rebuild.relieve";
}

/// A batch for each of seven slices of a new stripe. The other three have no holder, so no batch can end before the
/// helpers have answered.
async fn burst(rig: &mut Rig) -> Vec<Question> {
    rig.append(300_000, &[]).await;
    rig.seal().await;
    rig.scan.stripes.drain(..rig.scan.stripes.len() - 1);
    let mut questions = join_all(Slice::all().map(|slice| rig.question("size", slice, 1))).await;
    for lost in questions.split_off(7) {
        rig.member(lost.holder).store.remove(crate::rig::unlisted(rig.scan.stripes[0].id)).await.unwrap();
    }
    questions.iter_mut().for_each(|question| question.avoid.insert(question.holder));
    questions
}

/// Checks the values, and says how many bytes helpers are known to have moved.
async fn ask_at_once(rig: &Rig, questions: &[Question]) -> u64 {
    let ask = async |question: &Question| {
        let (data, _) = question.ask(rig.member(question.parity[0])).await.unwrap();
        assert_eq!(data.values(0, question.column, &question.rows[0]).unwrap(), question.truth[0]);
        data.helpers().map(|(_, bytes)| bytes).sum::<u64>()
    };
    join_all(questions.iter().map(ask)).await.into_iter().sum()
}

#[tokio::test]
async fn only_parity_slots_relieve_each_other_and_a_stale_reply_is_not_used() {
    let mut rig = Rig::start(&["wide", "size", "at"]).await;
    let (questions, tape) = (burst(&mut rig).await, Arc::new(Mutex::new(None)));
    let parity = questions[0].parity;
    for slot in parity {
        let tape = tape.clone();
        rig.member(slot).net.on_frame(move |frame| {
            if frame.name == RawRelieve::NAME && !frame.is_reply {
                *tape.lock() = Some(Raw(frame.payload.to_vec()));
            }
        });
    }
    assert!(ask_at_once(&rig, &questions).await > 30_000 * 9 * 2);

    let request = tape.lock().take().unwrap();
    let call = async |from, to| {
        rig.member(from).net.call(rig.scan.member(to), RawRelieve(request.clone())).await.unwrap()
    };
    for (from, to) in [(questions[0].holder, parity[1]), (parity[1], questions[0].holder)] {
        let Raw(refused) = call(from, to).await;
        assert_eq!(postcard::from_bytes::<Result<(), ReadError>>(&refused).unwrap(), Err(ReadError::Blind));
    }

    for &helper in &parity[1..] {
        let stale = call(parity[0], helper).await;
        assert!(stale.0.len() > 30_000);
        rig.member(helper).net.serve(move |_, RawRelieve(_)| std::future::ready(stale.clone()));
    }
    let questions = burst(&mut rig).await;
    tape.lock().take();
    ask_at_once(&rig, &questions).await;
    assert!(tape.lock().is_some(), "a helper was asked");
}
