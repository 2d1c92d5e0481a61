//! Requests that may have been held up on their way, and retries that are none.

use std::time::Duration;

use super::*;
use crate::{AppendRequest, Undated};

const LATE: Outcome = Outcome::Refused(Refusal::MayBeLate);

impl Script {
    fn sent(&self, sequence: u64, digest: u64, request: Option<AppendRequest>) -> Command {
        let Command::Commit(commit) = self.commit(self.home().id, 1, Some(sequence)) else { panic!() };
        Command::Commit(Commit { digest, request, ..commit })
    }

    pub(super) fn remake(&mut self) {
        let schema = Box::new(self.followed.table("t").unwrap().schema.clone());
        self.run(Command::DropTable { table: self.table, cascade: false, to_trash: true });
        let Outcome::Table(table) = self.run(Command::CreateTable { name: "t".into(), schema }) else {
            panic!()
        };
        self.table = table;
    }
}

#[test]
fn a_retry_has_the_same_rows_or_the_same_body_also_if_version_22_took_the_first() {
    let mut script = Script::small(14);
    let with_body = |body| Some(AppendRequest { body, ..AppendRequest::default() });
    let stale = |latest| Outcome::Refused(Refusal::StaleSequence { latest });
    let first = script.run(script.sent(1, 7, None));
    assert_eq!(script.run(script.sent(1, 8, None)), first);
    assert_eq!(script.run(script.sent(1, 7, with_body(Some(3)))), first);
    assert_eq!(script.run(script.sent(1, 8, with_body(None))), stale(1));
    let second = script.run(script.sent(2, 7, with_body(Some(3))));
    assert_eq!(script.run(script.sent(2, 0, with_body(Some(3)))), second);
    assert_eq!(script.run(script.sent(2, 7, with_body(Some(4)))), second);
    assert_eq!(script.run(script.sent(2, 0, with_body(Some(4)))), stale(2));
    assert_eq!(script.rows(), 2);
}

#[test]
fn all_copies_of_an_append_that_were_on_their_way_together_stay_out_of_the_next_table() {
    let mut script = Script::small(14);
    let request = Some(AppendRequest { sent_after: Some(Snapshot(0)), ..AppendRequest::default() });
    script.run(script.sent(1, 7, request));
    script.remake();
    let [first, second] = [(); 2].map(|()| script.proposal(script.sent(1, 7, request)));
    for copy in [first.clone(), second, first] {
        assert_eq!(script.deliver(copy), Some(LATE));
    }
    assert!(matches!(script.run(script.sent(1, 7, request)), Outcome::Committed { .. }));
}

#[test]
fn a_refusal_lets_only_a_later_copy_through_and_only_until_the_next_change() {
    let mut script = Script::small(14);
    let (table, day) = (script.table, Duration::from_secs(86_400));
    let vet = |sent_after| Command::Vet { change: Undated::SetRetention { table, period: day }, sent_after };
    assert_eq!(script.run(vet(Snapshot(0))), Outcome::Done);
    for _ in 0..2 {
        script.run(Command::SetRetention { table, period: Some(90 * day), restores: true });
        assert_eq!(script.run(vet(script.state.snapshot)), Outcome::Done);
        for copy in [(); 2].map(|()| script.proposal(vet(Snapshot(0)))) {
            assert_eq!(script.deliver(copy), Some(LATE));
        }
        assert_eq!(script.run(vet(Snapshot(0))), Outcome::Done);
    }
}
