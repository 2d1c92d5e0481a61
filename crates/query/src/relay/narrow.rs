//! Stripes that are known by one byte of their names (see `records::volumes::narrow`).
//!
//! A fragment of an abandoned history could pass for one of them, so none is read. They get their names back within moments of
//! a migration, and a round waits for that. One that stays narrow has no ten members who agree on it, and counts as lost.

use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use catalog::View;
use layout::SlotSet;
use tokio::time::{Instant, sleep};

use super::census::Asked;
use super::{Relay, Sought};
use crate::error::{Failure, LostRange};

/// How long a round waits while none of its stripes gets a wider name.
const PATIENCE: Duration = Duration::from_secs(4);
const LOOK_EVERY: Duration = Duration::from_millis(250);

impl Relay<'_> {
    /// A later view in which all of `sought` have wide names, or else the ranges of all that cannot be read.
    pub(super) async fn await_wide_names(
        &self,
        view: &View,
        sought: &Sought,
    ) -> Result<ControlFlow<Vec<LostRange>, Arc<View>>, Failure> {
        let mut narrow = Vec::from_iter(sought.iter(|_| false).filter(|it| it.name.is_narrow()));
        let mut progressed = Instant::now();
        while progressed.elapsed() < self.node.net.stretched(PATIENCE) {
            sleep(LOOK_EVERY).await;
            let (later, before) = (self.view_at(view.snapshot()).await?, narrow.len());
            narrow.retain(|wanted| later.stripe(wanted.name.id).is_some_and(|it| it.name().is_narrow()));
            if narrow.is_empty() {
                return Ok(ControlFlow::Continue(later));
            }
            if narrow.len() < before {
                progressed = Instant::now();
            }
        }
        let mut lost = self.census(view, sought, &mut Asked::new()).await?;
        lost.extend(narrow.iter().flat_map(|stripe| self.ranges(stripe, SlotSet::default())));
        Ok(ControlFlow::Break(lost))
    }
}
