//! The texts that requests without a date end.

use layout::SqlView;

use super::*;
use crate::{MOST_TEXT_BYTES, Purged, Text, Texts, WantedTexts};

impl Script {
    fn view_of(&self, name: &str, query: &str) -> Box<SqlView> {
        let (name, query, reads) = (name.into(), query.into(), vec![(self.table, 1)]);
        Box::new(SqlView { id: TableId(0), name, query, columns: Vec::new(), reads })
    }

    fn replace_view(&mut self, name: &str, query: &str) -> Outcome {
        self.run(Command::CreateView { view: self.view_of(name, query), or_replace: true })
    }

    fn kept(&self, name: &str) -> Vec<String> {
        queries(&self.state.texts, &WantedTexts { name: Some(name.into()), offset: 0, limit: 100 })
    }
}

fn queries(texts: &Texts, wanted: &WantedTexts) -> Vec<String> {
    let query = |(Text::View { query: text, .. } | Text::Rollup(text))| text;
    texts.list(wanted).texts.into_iter().map(|it| query(it.text)).collect()
}

#[test]
fn a_text_is_kept_once_and_a_purge_spares_what_has_ended_since() {
    let mut script = Script::at_version(format::V5);
    ["a", "b", "c"].into_iter().for_each(|query| _ = script.replace_view("v", query));
    let (seen, bytes) = (script.state.snapshot, script.state.texts.bytes());
    ["a", "b"].into_iter().for_each(|query| _ = script.replace_view("v", query));
    assert_eq!(script.kept("v"), ["a", "c", "b"]);
    script.run(Command::Purge { what: Purged::Texts, seen });
    assert_eq!(script.kept("v"), ["a", "c"]);
    assert!(script.state.texts.bytes() <= bytes + 2);
    script.purge_all();
    assert_eq!(script.state.texts, Texts::default());
}

#[test]
fn version_3_keeps_none_and_hands_over_its_former_views() {
    let mut script = Script::small(14);
    script.state.common.gate = format::Gate::at(format::V4);
    script.replace_view("v", "a");
    script.replace_view("v", "b");
    assert_eq!(script.state.texts, Texts::default());
    script.finalize(format::V5);
    assert_eq!(script.kept("v"), ["a"]);
}

#[test]
fn at_the_limit_only_an_undated_end_of_a_new_text_is_refused_and_it_changes_nothing() {
    let mut script = Script::at_version(format::V5);
    ["a", "b", "a"].into_iter().for_each(|query| _ = script.replace_view("v", query));
    let long = Text::Rollup("x".repeat(1 << 20));
    (0..MOST_TEXT_BYTES >> 20)
        .for_each(|n| _ = script.state.texts.keep(&format!("r{n}"), &long, Snapshot(1)));
    assert_eq!(["b", "c"].map(|query| script.replace_view("v", query)), [Outcome::Done; 2]);
    let (table, view) = (script.table, script.followed.sql_view("v").unwrap().id);
    for command in [
        Command::CreateView { view: script.view_of("v", "d"), or_replace: true },
        Command::DropView { view, cascade: false },
        Command::DropTable { table, cascade: true, to_trash: true },
    ] {
        assert_eq!(script.run(command), Outcome::Refused(Refusal::TextsFull));
        assert_eq!(script.followed.sql_view("v").unwrap().query, "c");
        assert_eq!(script.state.common.sql_views[&view].query, "c");
    }
    assert_eq!(script.run(Command::OverwriteView(script.view_of("v", "d"))), Outcome::Done);
    assert_eq!(script.run(Command::DiscardView { view, cascade: false }), Outcome::Done);
    assert_eq!(script.kept("v"), ["b", "a"]);

    let (mut state, parts) = script.state.clone().split();
    assert_eq!(state.texts, Texts::default());
    parts.for_each(|part| state.put_back(format::decode(&format::encode(&part)).unwrap(), None));
    assert!(state.texts == script.state.texts);
}

#[test]
fn a_view_that_is_replaced_every_minute_has_room_for_two_years() {
    const MINUTES: u64 = 7 * 1440;
    let columns = String::from_iter((0..60).map(|n| format!("sum(bytes_{n}) AS total_{n}, ")));
    let query = |minute: u64| {
        let (day, hour, minute) = (10 + minute / 1440, minute / 60 % 24, minute % 60);
        format!(
            "SELECT {columns} count(*) FROM t WHERE ts > '2027-01-{day} {hour:02}:{minute:02}' GROUP BY host"
        )
    };
    let mut texts = Texts::default();
    for minute in 0..MINUTES {
        let text = Text::View { columns: Vec::new(), query: query(minute) };
        texts.keep("v", &text, Snapshot((1 << 32) + minute * 6000));
    }
    assert!(texts.bytes() * 105 < MOST_TEXT_BYTES, "a week takes {}", texts.bytes());
    let page = |offset| queries(&texts, &WantedTexts { name: None, offset, limit: 100 });
    assert!((0..MINUTES).step_by(100).flat_map(page).eq((0..MINUTES).rev().map(query)));
}
