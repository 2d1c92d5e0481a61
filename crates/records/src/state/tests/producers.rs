use super::*;
use crate::{AppendRequest, Author, Fenced, Fingerprint, Generation, Note, Role};

/// With room for 8 producers of short names, 4 to a table.
fn tight() -> Script {
    Script::new(14, 14, Settings { producer_bytes: 1_100, ..Settings::default() })
}

impl Script {
    pub(super) fn commit_as(&self, name: &str, sequence: u64) -> Command {
        let Command::Commit(commit) = self.commit(self.home().id, 1, None) else { unreachable!() };
        Command::Commit(Commit { producer: Some((name.into(), sequence)), ..commit })
    }

    fn produce(&mut self, name: &str, sequence: u64) -> Outcome {
        self.run(self.commit_as(name, sequence))
    }

    fn commit_in(&self, number: u64, sequence: u64, note: &str) -> Command {
        let Command::Commit(commit) = self.commit_as("p", sequence) else { unreachable!() };
        let generation = Some(Generation { number, note: Note::new(note).unwrap() });
        Command::Commit(Commit {
            request: Some(AppendRequest { generation, ..AppendRequest::default() }),
            ..commit
        })
    }

    fn fence(&mut self, producer: &str, generation: u64) -> Result<Fenced, Refusal> {
        match self.run(Command::Fence {
            table: self.table,
            producer: producer.into(),
            generation,
            author: Author::Root,
        }) {
            Outcome::Fenced(fenced) => Ok(fenced),
            Outcome::Refused(refusal) => Err(refusal),
            other => panic!("{other:?}"),
        }
    }

    /// How many of these new producers are taken.
    fn admitted(&mut self, prefix: &str, count: usize) -> usize {
        let outcomes = (0..count).map(|number| self.produce(&format!("{prefix}{number}"), 1));
        outcomes.filter(|outcome| *outcome != Outcome::Refused(Refusal::TooMany)).count()
    }

    /// The token is named by its number.
    fn grant(&mut self, number: u8) -> Author {
        let (name, token) = (number.to_string(), Fingerprint([number; 32]));
        let grant = AccessChange::Grant { name, role: Role::Append, token, verifier: Default::default() };
        assert_eq!(self.run(Command::Access(grant)), Outcome::Done);
        Author::of(token, Fingerprint([0; 32]))
    }

    fn commit_by(&self, author: Author, name: &str) -> Command {
        let Command::Commit(commit) = self.commit_as(name, 1) else { unreachable!() };
        Command::Commit(Commit { author, ..commit })
    }

    pub(super) fn use_new_table(&mut self, name: &str) {
        let schema = Box::new(self.followed.table("t").unwrap().schema.clone());
        let Outcome::Table(table) = self.run(Command::CreateTable { name: name.into(), schema }) else {
            panic!()
        };
        self.table = table;
    }
}

#[test]
fn a_state_is_the_same_when_its_parts_are_put_back() {
    let mut script = Script::small(14);
    for number in 0..5000 {
        let Command::Commit(commit) = script.commit(script.home().id, number % 2, None) else { panic!() };
        script.run(Command::Commit(Commit { producer: Some((format!("p{number}"), 1)), ..commit }));
    }
    for like in [None, Some(&script.state)] {
        let (mut state, parts) = script.state.clone().split();
        let parts = Vec::from_iter(parts.map(|part| format::encode(&part)));
        assert!(parts.len() == 3 && format::encode(&state).len() < 5000);
        parts.iter().for_each(|part| state.put_back(format::decode(part).unwrap(), like));
        assert!(format::encode(&state) == format::encode(&script.state));
    }
}

#[test]
fn new_producers_are_refused_when_there_is_no_room_and_known_ones_go_on() {
    let mut script = tight();
    let first = script.produce("a", 1);
    assert_eq!((script.admitted("b", 100), script.rows()), (3, 4));
    assert_eq!(script.produce("a", 1), first);
    assert!(matches!(script.produce("a", 2), Outcome::Committed { .. }));
    assert_eq!(script.rows(), 5);
}

#[test]
fn all_tables_share_one_limit_and_a_dropped_one_gives_its_room_back() {
    let mut script = tight();
    assert_eq!(script.admitted("a", 9), 4);
    script.use_new_table("second");
    assert_eq!(script.admitted("a", 9), 4);
    let second = script.table;
    script.use_new_table("third");
    assert_eq!(script.admitted("a", 9), 0);
    script.run(Command::DropTable { table: second, cascade: false, to_trash: false });
    assert_eq!(script.admitted("a", 9), 4);
}

#[test]
fn forgetting_frees_the_room_of_the_named_producers_and_happens_once() {
    let mut script = tight();
    let kept = ["a", "c"].map(|name| script.produce(name, 1));
    assert_eq!(script.admitted("b", 9), 2);
    let forget = script.proposal(Command::ForgetProducers { table: script.table, prefix: "b".into() });
    assert_eq!(script.deliver(forget.clone()), Some(Outcome::Forgot(2)));
    assert_eq!(script.admitted("bb", 9), 2);
    script.deliver(forget);
    assert_eq!(script.admitted("d", 9), 0);
    assert_eq!(["a", "c"].map(|name| script.produce(name, 1)), kept);
}

#[test]
fn a_commit_delivered_again_after_its_producer_was_forgotten_adds_nothing() {
    let mut script = tight();
    let commit = script.proposal(script.commit_as("a", 1));
    script.deliver(commit.clone());
    script.run(Command::ForgetProducers { table: script.table, prefix: String::new() });
    assert_eq!(script.deliver(Proposal { again: true, ..commit }), None);
    assert_eq!(script.rows(), 1);
}

#[test]
fn a_commit_delivered_again_after_its_table_was_dropped_is_not_called_refused() {
    let mut script = tight();
    let [commit, late] = ["a", "b"].map(|name| script.proposal(script.commit_as(name, 1)));
    script.deliver(commit.clone());
    script.run(Command::DropTable { table: script.table, cascade: false, to_trash: false });
    assert_eq!(script.deliver(Proposal { again: true, ..commit }), None);
    assert_eq!(script.deliver(late), Some(Outcome::Refused(Refusal::UnknownTable)));
}

#[test]
fn two_tables_have_room_for_ten_times_larchmont_with_the_longest_names() {
    let (mut producers, limit) = (Producers::default(), Settings::default().producer_bytes);
    let record = crate::state::producers::Producer {
        sequence: 1,
        snapshot: Snapshot(1),
        rows: 1,
        author: Author::Root,
        digest: 0,
        body: None,
        behind: None,
        generation: None,
        pieces: None,
    };
    for table in [TableId(1), TableId(2)] {
        for name in (0..90_000).map(|switch| format!("{switch:0200}")) {
            assert!(producers.has_room(table, &name, None, limit, 0));
            producers.record(table, &name, record.clone());
        }
    }
}

#[test]
fn each_token_gets_half_of_the_room_that_others_have_left_and_gets_back_what_is_forgotten() {
    let mut script = Script::new(14, 14, Settings { producer_bytes: 2 * 16 * 132, ..Settings::default() });
    let authors = [1, 2, 3].map(|number| script.grant(number));
    let fill = |script: &mut Script, token: usize| {
        let names = (0..20).map(|number| format!("{token}-{number:02}"));
        let outcomes = names.map(|name| script.run(script.commit_by(authors[token], &name)));
        outcomes.filter(|outcome| matches!(outcome, Outcome::Committed { .. })).count()
    };
    assert_eq!([0, 1, 2].map(|token| fill(&mut script, token)), [8, 4, 2]);
    script.run(Command::ForgetProducers { table: script.table, prefix: "0-".into() });
    assert_eq!(fill(&mut script, 0), 5);
}

#[test]
fn a_revoked_token_commits_nothing_but_what_it_had_committed_is_still_recalled() {
    let mut script = tight();
    let [leaver, stayer] = [1, 2].map(|number| script.grant(number));
    let early = script.proposal(script.commit_by(leaver, "a"));
    let first = script.deliver(early.clone());
    script.run(Command::Access(AccessChange::RevokeToken { name: "1".into() }));
    assert_eq!(script.deliver(Proposal { again: true, ..early }), first);
    assert_eq!(script.run(script.commit_by(leaver, "b")), Outcome::Refused(Refusal::Revoked));
    script.run(script.commit_by(stayer, "b"));
    assert_eq!(script.rows(), 2);
}

#[test]
fn a_producer_passes_to_another_token_only_once_its_own_is_revoked() {
    let mut script = tight();
    let [old, new, other] = [1, 2, 3].map(|number| script.grant(number));
    let commit = |script: &Script, author, sequence, digest| {
        let Command::Commit(commit) = script.commit_as("a", sequence) else { unreachable!() };
        Command::Commit(Commit { author, digest, ..commit })
    };
    let (foreign, stale) = (Refusal::ForeignProducer, Refusal::StaleSequence { latest: 5 });
    let first = script.run(commit(&script, old, 5, 55));
    let early = script.proposal(commit(&script, new, 6, 66));
    assert_eq!(script.deliver(early.clone()), Some(Outcome::Refused(foreign)));
    assert_eq!(script.run(commit(&script, Author::Root, 5, 55)), Outcome::Refused(foreign));

    script.run(Command::Access(AccessChange::RevokeToken { name: "1".into() }));
    assert_eq!(script.deliver(early), Some(Outcome::Refused(foreign)));
    assert_eq!(script.run(commit(&script, new, 5, 55)), first);
    assert_eq!(script.run(commit(&script, new, 5, 56)), Outcome::Refused(stale));
    assert_eq!(script.rows(), 1);
    script.run(commit(&script, new, 6, 66));
    assert_eq!(script.run(commit(&script, other, 7, 77)), Outcome::Refused(foreign));
    assert_eq!(script.rows(), 2);
}

#[test]
fn a_fence_tells_the_last_note_and_stops_what_earlier_generations_have_on_its_way() {
    let mut script = tight();
    assert_eq!(script.fence("p", 1).unwrap().snapshot, Snapshot(0));
    let (first, late) =
        (script.proposal(script.commit_in(1, 0, "first")), script.proposal(script.commit_in(1, 1, "late")));
    let reply = script.deliver(first.clone());
    assert!(matches!(reply, Some(Outcome::Committed { .. })));

    let fenced = script.fence("p", 5).unwrap();
    assert_eq!((fenced.generation.number, fenced.sequence, &*fenced.generation.note.text()), (5, 0, "first"));
    assert_eq!(script.deliver(late), Some(Outcome::Refused(Refusal::StaleGeneration)));
    assert_eq!(script.produce("p", 9), Outcome::Refused(Refusal::StaleGeneration));
    assert_eq!(script.deliver(first), reply);
    assert_eq!(script.fence("p", 2), Ok(fenced));

    assert!(matches!(script.run(script.commit_in(5, 1, "next")), Outcome::Committed { .. }));
    assert_eq!(script.fence("p", 0).unwrap().generation.note.text(), "next");
}

#[test]
fn a_fence_takes_room_unless_it_only_reads() {
    let mut script = tight();
    assert_eq!(script.fence("unknown", 0), Ok(Fenced::default()));
    assert_eq!(
        ["a", "b", "c", "d"].map(|name| script.fence(name, 1).err()),
        [None, None, None, Some(Refusal::TooMany)]
    );
    assert_eq!(
        script.run(Command::ForgetProducers { table: script.table, prefix: String::new() }),
        Outcome::Forgot(3)
    );
    assert_eq!(script.admitted("e", 9), 4);
}

#[test]
fn version_4_marks_a_table_that_has_had_a_listener_and_never_forgets_the_mark() {
    use crate::changeover::{PRODUCER, UNDATED};
    for (producer, dated, expected) in
        [("listener-p3-0", 0, UNDATED), ("listener-p3-0", 77, 77), ("loader", 0, 0)]
    {
        let mut script = tight();
        script.state.common.gate = format::Gate { active: format::V4, floor: format::V3 };
        script.produce(producer, 1);
        script.fence(PRODUCER, dated).unwrap();
        script.run(Command::Upgrade(crate::UpgradeStep::Finalize(format::V4)));
        let forget = Command::ForgetProducers { table: script.table, prefix: String::new() };
        assert_eq!(script.run(forget), Outcome::Forgot(1));
        let mark = script.state.producers.get(script.table, PRODUCER);
        assert_eq!(mark.map_or(0, |it| it.fenced().generation.number), expected);
    }
}
