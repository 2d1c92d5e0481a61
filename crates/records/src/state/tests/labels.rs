use layout::LabelSet;

use super::*;
use crate::NewLabels;

const COLUMN: ColumnId = ColumnId(0);

impl Script {
    fn admit(&mut self, text: &str) {
        let (table, labels) = (self.table, vec![text.to_owned()]);
        self.run(Command::AdmitDatedLabels(NewLabels { table, column: COLUMN, labels, until: 0, salt: 7 }));
    }

    fn append_labelled(&mut self, time: Option<i64>, ids: &[u32]) -> Outcome {
        let Command::Commit(mut commit) = self.commit(self.home().id, 1, None) else { panic!() };
        (commit.summary.time, commit.summary.untimed) = (time.zip(time), time.is_none());
        commit.no_rows_in = i64::MIN..time.unwrap_or(i64::MAX);
        let mut labels = LabelSet::default();
        ids.iter().for_each(|&id| labels.insert(COLUMN, id));
        self.run(Command::LabelledCommit(commit, labels))
    }

    /// The labels that are left. The state goes through a checkpoint first.
    fn purge_before(&mut self, floor: i64) -> Vec<String> {
        let (core, parts) = self.state.clone().split();
        self.state = format::decode(&format::encode(&core)).unwrap();
        parts.for_each(|part| self.state.put_back(format::decode(&format::encode(&part)).unwrap(), None));
        self.expire(floor);
        self.delete(floor, &[]);
        let table = self.definition();
        assert_eq!(table, self.state.common.tables[&self.table]);
        (0..).map_while(|id| table.labels.text(COLUMN, id).map(str::to_owned)).collect()
    }

    fn definition(&self) -> Arc<Table> {
        self.followed.table_by_id(self.table).unwrap().clone()
    }

    fn at_version_3(mut self) -> Script {
        self.state.common.gate = format::Gate::at(format::V3);
        self
    }
}

#[test]
fn a_label_is_erased_with_its_last_append_and_no_later_one_may_use_it() {
    let mut script = Script::retaining().at_version_3();
    ["early", "late", "untimed", "unused"].into_iter().for_each(|text| script.admit(text));
    script.append_labelled(Some(50), &[1]);
    script.append_labelled(Some(10), &[0, 1, 2]);
    script.append_labelled(None, &[2]);
    let edition = script.definition().edition();

    assert_eq!(script.purge_before(10), ["early", "late", "untimed", ""]);
    assert_eq!(script.purge_before(11), ["", "late", "untimed", ""]);
    assert_eq!(script.append_labelled(Some(60), &[0, 1]), Outcome::Refused(Refusal::LabelErased));
    script.admit("early");
    assert!(matches!(script.append_labelled(Some(60), &[4]), Outcome::Committed { .. }));
    assert_eq!(script.purge_before(60), ["", "", "untimed", "", "early"]);
    assert!(script.definition().decodes(&edition));
    assert_eq!(script.definition().labels.whole_since(), 51);
}

#[test]
fn a_label_of_version_2_lasts_as_long_as_any_row_from_then() {
    let mut script = Script::retaining();
    script.run(Command::AdmitLabels { table: script.table, column: COLUMN, labels: vec!["old".into()] });
    script.append_times(1, (20, 30));
    let edition = script.definition().edition();
    let mut script = script.at_version_3();
    assert_eq!(script.purge_before(30), ["old"]);
    assert_eq!(script.purge_before(31), [""]);
    assert!(script.definition().decodes(&edition));
}

#[test]
fn nothing_that_is_left_depends_on_an_erased_text() {
    let [one, other] = ["kari", "ola"].map(|name| {
        let mut script = Script::retaining().at_version_3();
        script.admit(name);
        let edition = script.definition().edition();
        script.purge_before(1);
        format::encode(&(edition, script.definition()))
    });
    assert_eq!(one, other);
}

#[test]
fn a_state_that_is_cut_back_dates_no_erasure_by_a_lost_snapshot() {
    let mut script = Script::retaining().at_version_3();
    script.admit("early");
    let cut = script.state.snapshot;
    assert_eq!(script.purge_before(1), [""]);
    script.state.cut_back(cut, &crate::Cuts::default());
    assert_eq!(script.state.common.tables[&script.table].defined_at(), cut);
}
