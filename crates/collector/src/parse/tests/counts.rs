//! Which of a record's counts go into `bytes`.

use format::{Gate, V3, V4};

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
        format!("{way}{bytes} of {} {}{loss}", flow.reported_as.unwrap().name(), flow.reported_bytes.unwrap())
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
            (&[(TOTAL, 7), (REASON, 0x82)], "none of total 7"),
            (&[(TOTAL, 7), (REASON, 0)], "none of total 7 NoEnd"),
            (&[(TOTAL, 7)], "none of total 7 NoEnd"),
            (&[(TOTAL, 7), (EVENT, 2)], "7 of final 7"),
            (&[(TOTAL, 7), (EVENT, 5), (REASON, 3)], "none of total 7"),
            (&[(TOTAL, 7), (DELTA, 2), (REASON, 3)], "2 of delta 2"),
            (&[(TOTAL, 7), (DELTA, 0), (OUT_TOTAL, 7), (REASON, 3)], "0 of delta 0"),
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
    fn follow(session: &mut Session, active: format::Version) {
        session.0.follow_version(Gate { active, floor: V3 }, session.1.elapsed);
    }
    let ended =
        |session: &mut Session, age: u32| rows(session, &[(TOTAL, 7), (REASON, 3), (START, EXPORTED - age)]);
    let (counted, left_out) = ("7 of final 7", "none of final 7 BeforeUpgrade");
    let session = &mut Session::unsampled();
    session.0.follow_version(Gate::at(V4), Duration::ZERO);
    assert_eq!(ended(session.restart(1), 9000), counted, "a cluster that began at version 4");
    follow(session, V4);
    assert_eq!(ended(session, 60), left_out, "a listener that is set up before version 4 is final");
    follow(session, V3);
    assert_eq!(ended(session.after(10), 0), left_out);
    assert_eq!(rows(session, &[(DELTA, 7), (START, EXPORTED - 9000)]), "7 of delta 7");
    assert_eq!(ended(session.restart(1), 0), left_out);
    follow(session, V4);
    follow(session.after(1), V4);
    assert_eq!([58, 60].map(|age| ended(session, age)), [counted, left_out]);
    follow(session.restart(1), V4);
    assert_eq!([118, 120].map(|age| ended(session, age)), [counted, left_out]);
    assert_eq!(rows(session, &[(TOTAL, 7), (REASON, 3)]), left_out, "its age is not known");
}
