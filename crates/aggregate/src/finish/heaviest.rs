//! `approx_top_k`: the truly heaviest values, with the weights that the sketch gives them.

use std::sync::Arc;

use arrow::array::{ArrayRef, StringArray};
use arrow::util::display::{ArrayFormatter, FormatOptions};
use expr::{ValueType, show_addresses};

use super::distinct::check_held;
use super::{Page, Recipe};
use crate::rounds::{Groups, Locator, Pager};
use crate::state::Tally;
use crate::state::frequent::{Frequent, Ranked, heaviest};
use crate::{Job, Kind, Measure, Result};

impl Recipe {
    pub(super) async fn heaviest(&self, page: Page<'_>, sketch: &Frequent, k: usize) -> Result<ArrayRef> {
        let (mut listed, doubtful) = sketch.certain(k);
        if !doubtful.is_empty() {
            let counted = self.count_heaviest(page, &doubtful, k).await?;
            let same: Vec<u32> = (0..page.partial.len() as u32).collect();
            listed = Tally::merge([(listed, &same[..]), (counted, &doubtful[..])])?;
        }
        self.lists(&listed, &sketch.weigh(&listed))
    }

    /// Goes through every distinct value of these groups, in a job of its own. They are numbered by their places here.
    async fn count_heaviest(&self, page: Page<'_>, groups: &[u32], k: usize) -> Result<Tally> {
        let measure = Measure { kind: Kind::Frequencies, ..page.job.measures[self.measures[0]].clone() };
        let job = Job { measures: vec![measure], ..page.job.clone() };
        let keys = page.partial.keys.take(groups);
        let (mut locator, wanted) = (Locator::new(&keys)?, Groups::listed(keys.hashes()));
        let mut pager = Pager::new(page.scatter.ok_or(crate::Error::Mismatch)?, &job, &wanted, Some(0));
        let (mut best, same) = (Tally::default(), Vec::from_iter(0..groups.len() as u32));
        while let Some((values, _)) = pager.next().await? {
            let new = heaviest(&locator.tally(values)?, k, groups.len());
            best = heaviest(&Tally::merge([(best, &same[..]), (new, &same[..])])?, k, groups.len());
            check_held(best.bytes())?;
        }
        Ok(best)
    }

    fn lists(&self, listed: &Tally, groups: &[Ranked]) -> Result<ArrayRef> {
        let mut values = listed.values.to_arrow(self.argument)?;
        if self.argument.is_address() {
            values = show_addresses(&values, self.argument)?;
        }
        let options = FormatOptions::new().with_timestamp_format(Some("%Y-%m-%dT%H:%M:%S%.fZ"));
        let formatter = ArrayFormatter::try_new(&values, &options)?;
        let item = |&(weight, entry): &(u64, u32)| {
            let text = formatter.value(entry as usize).to_string();
            let is_bare = self.argument.is_integer() || self.argument == ValueType::Boolean;
            format!(
                r#"{{"value": {}, "weight": {weight}}}"#,
                if is_bare { text } else { serde_json::Value::from(text).to_string() }
            )
        };
        let list = |ranked: &Ranked| format!("[{}]", ranked.iter().map(item).collect::<Vec<_>>().join(", "));
        Ok(Arc::new(StringArray::from_iter_values(groups.iter().map(list))))
    }
}
