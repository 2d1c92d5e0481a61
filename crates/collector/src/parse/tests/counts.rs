//! Which of a record's counts go into `bytes`.

use std::time::UNIX_EPOCH;

use peer::Changeover;

use super::exporters::{Session, described};
use super::*;
use crate::config::{CountsAre, OutgoingAre};

const DELTA: u16 = 1;
const OUT: u16 = 23;
const TOTAL: u16 = 85;
const REASON: u16 = 136;
const START: u16 = 150;
const OUT_TOTAL: u16 = 171;
const INITIATOR: u16 = 231;
const RESPONDER: u16 = 232;
const EVENT: u16 = 233;
const WHO_BEGAN: u16 = 239;
const FRAMES: u16 = 352;

/// For each row: `<` if it is of the way back, its bytes, what was reported, and any loss.
fn rows(session: &mut Session, fields: &[(u16, u32)]) -> String {
    let datagram = ipfix(&[described(256, None, &[&[(7, 5000)], fields].concat())]);
    let describe = |parsed: Parsed| {
        let Content::Flow(flow) = parsed.unwrap().content else { panic!("it is a flow") };
        let way = if flow.src_port.is_some() { "" } else { "<" };
        let bytes = flow.bytes.map_or("none".into(), |bytes| bytes.to_string());
        let loss = flow.loss.map_or(String::new(), |loss| format!(" {loss:?}"));
        format!(
            "{way}{bytes} of {} {}{loss}",
            flow.reported_as().unwrap().name(),
            flow.reported_bytes.unwrap()
        )
    };
    Vec::from_iter(session.0.parse(&datagram, session.1).into_iter().map(describe)).join(", ")
}

fn check(counts: CountsAre, outgoing: Option<OutgoingAre>, cases: &[(&[(u16, u32)], &str)]) {
    let mut session = Session::unsampled();
    (session.1.declared.counts, session.1.declared.outgoing) = (counts, outgoing);
    for (fields, expected) in cases {
        assert_eq!(rows(&mut session, fields), *expected, "{fields:?}");
    }
}

#[test]
fn a_total_counts_only_in_the_record_that_ends_its_flow() {
    check(
        CountsAre::Standard,
        None,
        &[
            (&[(TOTAL, 7), (REASON, 1)], "7 of final 7"),
            (&[(TOTAL, 7), (REASON, 2)], "none of total 7"),
            (&[(TOTAL, 7), (REASON, 3)], "7 of final 7"),
            (&[(TOTAL, 7), (REASON, 4)], "7 of final 7"),
            (&[(TOTAL, 7), (REASON, 5)], "7 of final 7"),
            (&[(TOTAL, 7), (REASON, 0x82)], "none of total 7 NoEnd"),
            (&[(TOTAL, 7), (REASON, 0)], "none of total 7 NoEnd"),
            (&[(TOTAL, 7)], "none of total 7 NoEnd"),
            (&[(TOTAL, 7), (EVENT, 2)], "7 of final 7"),
            (&[(TOTAL, 7), (EVENT, 5), (REASON, 3)], "none of total 7"),
            (&[(TOTAL, 7), (DELTA, 2), (REASON, 3)], "2 of delta 2"),
            (&[(TOTAL, 7), (DELTA, 0), (OUT_TOTAL, 7), (REASON, 3)], "0 of idle 7"),
        ],
    );
}

#[test]
fn a_firewalls_connection_counts_in_its_teardown() {
    check(
        CountsAre::Standard,
        None,
        &[
            (&[(EVENT, 5), (INITIATOR, 7), (RESPONDER, 9)], "none of update 7, <none of update 9"),
            (&[(EVENT, 2), (INITIATOR, 7), (RESPONDER, 9)], "7 of final 7, <9 of final 9"),
            (&[(EVENT, 5), (DELTA, 7)], "7 of delta 7"),
            (&[(INITIATOR, 7), (RESPONDER, 9)], "7 of delta 7, <9 of delta 9"),
            (&[(INITIATOR, 7), (RESPONDER, 9), (WHO_BEGAN, 2)], "9 of delta 9, <7 of delta 7"),
            (&[(INITIATOR, 7), (RESPONDER, 9), (DELTA, 3)], "3 of delta 3"),
        ],
    );
}

#[test]
fn a_zero_gives_way_to_a_field_that_means_the_same() {
    check(
        CountsAre::Standard,
        None,
        &[
            (&[(DELTA, 0), (OUT, 7)], "7 of delta 7"),
            (&[(DELTA, 0), (OUT, 0), (FRAMES, 7)], "7 of delta 7"),
            (&[(TOTAL, 0), (OUT_TOTAL, 7), (REASON, 3)], "7 of final 7"),
            (&[(DELTA, 0), (INITIATOR, 7), (RESPONDER, 9)], "7 of delta 7, <9 of delta 9"),
            (&[(DELTA, 0), (OUT, 0)], "0 of delta 0"),
            (&[(TOTAL, 0), (OUT, 7), (REASON, 2)], "7 of delta 7"),
            (&[(TOTAL, 0), (INITIATOR, 7), (RESPONDER, 9)], "7 of delta 7, <9 of delta 9"),
            (&[(DELTA, 0), (EVENT, 2), (INITIATOR, 7), (RESPONDER, 9)], "0 of idle 7, <0 of idle 9"),
        ],
    );
}

#[test]
fn an_operator_declares_what_the_counts_mean() {
    check(
        CountsAre::Deltas,
        None,
        &[
            (&[(TOTAL, 7)], "7 of delta 7"),
            (&[(TOTAL, 7), (DELTA, 0), (REASON, 2)], "7 of delta 7"),
            (&[(EVENT, 5), (INITIATOR, 7), (RESPONDER, 9)], "7 of delta 7, <9 of delta 9"),
        ],
    );
    check(
        CountsAre::Totals,
        None,
        &[
            (&[(DELTA, 7), (REASON, 2)], "none of total 7"),
            (&[(DELTA, 2), (TOTAL, 7), (REASON, 3)], "7 of final 7"),
            (&[(INITIATOR, 7), (RESPONDER, 9), (REASON, 1)], "7 of final 7, <9 of final 9"),
            (&[(DELTA, 7)], "none of total 7 NoEnd"),
        ],
    );
    let both = &[(DELTA, 7), (OUT, 9)][..];
    check(
        CountsAre::Standard,
        None,
        &[(both, "7 of delta 7 Undeclared"), (&[(DELTA, 7), (OUT, 7)], "7 of delta 7")],
    );
    check(CountsAre::Standard, Some(OutgoingAre::Same), &[(both, "7 of delta 7")]);
    check(
        CountsAre::Standard,
        Some(OutgoingAre::Replies),
        &[
            (both, "7 of delta 7, <9 of delta 9"),
            (&[(DELTA, 7), (OUT, 7)], "7 of delta 7, <7 of delta 7"),
            (&[(DELTA, 0), (OUT, 9)], "0 of delta 0, <9 of delta 9"),
            (&[(OUT, 9)], "<9 of delta 9"),
            (&[(TOTAL, 7), (OUT_TOTAL, 9), (REASON, 2)], "none of total 7, <none of total 9"),
        ],
    );
}

#[test]
fn a_final_total_counts_only_if_its_flow_began_after_the_last_older_listener_had_gone() {
    let session = &mut Session::unsampled();
    session.1.elapsed = Duration::from_secs(10);
    let started = UNIX_EPOCH + Duration::from_secs(1_800_000_000);
    let mut follows = |age: Option<u32>, changeover| {
        let start = Vec::from_iter(age.map(|age| (START, EXPORTED - age)));
        let datagram = ipfix(&[described(256, None, &[&[(TOTAL, 7), (REASON, 3)], &start[..]].concat())]);
        let record = session.0.parse(&datagram, session.1).remove(0).unwrap();
        record.flow().unwrap().began.surely_follows(changeover, started)
    };
    let ages = [Some(0), Some(58), Some(59), Some(9000), None];
    let a_minute_ago = Changeover::At(started - Duration::from_secs(50));
    assert_eq!(ages.map(|age| follows(age, Changeover::Needless)), [true; 5]);
    assert_eq!(ages.map(|age| follows(age, Changeover::Awaited)), [false; 5]);
    assert_eq!(ages.map(|age| follows(age, a_minute_ago)), [true, true, false, false, false]);
}
