//! Keeping the texts that a request without a date ends, from version 5. See [`crate::texts`].

use layout::SqlView;

use super::{Decision, State};
use crate::{MOST_TEXT_BYTES, Refusal, RollupId, Text, Texts};

fn text_of(view: &SqlView) -> Text {
    let columns = view.columns.iter().map(|(name, _)| name.clone()).collect();
    Text::View { columns, query: view.query.clone() }
}

impl State {
    pub fn texts(&self) -> &Texts {
        &self.texts
    }

    /// Makes a change, and keeps the texts of the views that it ends. If they find no room, nothing changes.
    pub(super) fn keeping_views(&mut self, change: impl FnOnce(&mut State) -> Decision) -> Decision {
        if self.common.gate.floor < format::V5 {
            return change(self);
        }
        let mut changed = self.clone();
        let outcome = change(&mut changed)?;
        for old in self.common.sql_views.values() {
            if changed.common.sql_views.get(&old.id).is_none_or(|new| new != old) {
                changed.keep_text(&old.name, &text_of(old))?;
            }
        }
        *self = changed;
        Ok(outcome)
    }

    pub(super) fn retire_rollup(&mut self, id: RollupId, statement: String) -> Decision {
        if let Some(rollup) = self.common.rollups.get(&id).cloned() {
            self.keep_text(&rollup.name, &Text::Rollup(statement))?;
        }
        self.drop_rollups(|other| other.id == id)
    }

    fn keep_text(&mut self, name: &str, text: &Text) -> Result<(), Refusal> {
        let mut texts = self.texts.clone();
        if texts.keep(name, text, self.snapshot) && texts.bytes() > MOST_TEXT_BYTES {
            return Err(Refusal::TextsFull);
        }
        self.texts = texts;
        Ok(())
    }

    /// Takes over what earlier versions still have, which do not say whether their requests had dates.
    pub(super) fn adopt_former_views(&mut self) {
        for (view, ended) in self.common.past.views() {
            self.texts.keep(&view.name, &text_of(view), ended);
        }
    }
}
