//! Which of a lead's large tasks may all be under way together.

use aggregate::{Ask, Job};
use expr::ValueType;
use layout::{FamilySet, Table};

use crate::plan::Steps;
use crate::protocol::Portion;

impl Portion {
    /// Whether its steps take turns at several peers, and little is held meanwhile. If such tasks began two at a time, a slow
    /// partner would get the last of them only when the others had ended, and would have idled until then.
    pub(crate) fn mostly_waits(&self, table: &Table, job: &Job, ask: &Ask) -> bool {
        let has_small_keys = match &job.keys[..] {
            [] => true,
            [key] => {
                let is_narrow = matches!(key.ty, ValueType::Boolean | ValueType::SmallInt);
                is_narrow || ask.screening().is_some() || self.needs(table).columns([key]).is_empty()
            }
            _ => false,
        };
        let holds_little = has_small_keys && job.measures.iter().all(|measure| measure.kind.is_light());
        if !holds_little || self.check(table, job.expressions(), &job.ranges).is_err() {
            return false;
        }
        let parts = Steps::of_parts(job, self.needs(table));
        parts.get(usize::from(self.part)).is_some_and(|steps| {
            // A column that travels is held for the whole of its step.
            steps.families().all(|families| families.len() <= 1)
                && steps.families().fold(FamilySet::default(), FamilySet::union).len() > 1
        })
    }
}
