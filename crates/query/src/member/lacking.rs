//! How much of a hedge its lead would have to rebuild.
//!
//! A relay cannot know that: a stripe may be open or old, and a mirror may not have been filled yet. A lead knows only of its
//! own copies, and takes its partners to have as much.

use layout::{ColumnId, FamilySet};
use net::PeerId;

use crate::error::Failure;
use crate::protocol::{Batch, Task};
use crate::{Node, plan};

impl Batch {
    /// In hundredths of its stripes, rounded up.
    pub(super) async fn lacking(&self, node: &Node, relay: PeerId) -> Result<u8, Failure> {
        let (mut lacking, mut stripes) = (0, 0);
        for task in &self.tasks {
            lacking += self.stripes_lacking(node, task, relay).await?;
            stripes += task.portion.share.cuts.len();
        }
        Ok((100 * lacking).div_ceil(stripes.max(1)) as u8)
    }

    /// The times at the window's edges are too few to count.
    async fn stripes_lacking(&self, node: &Node, task: &Task, relay: PeerId) -> Result<usize, Failure> {
        let (portion, job) = (&task.portion, &self.job);
        let (table, stripes) = (node.table(&portion.share.scan, relay).await?, &portion.share.scan.stripes);
        portion.check(&table, job.expressions(), &job.ranges)?;
        if !portion.rebuilds_much(&table, job) || task.is_kept(node, job, &self.ask) {
            return Ok(0);
        }
        let is_read_here = |&column: &ColumnId| {
            let family = FamilySet::from_iter([table.schema.column(column).family]);
            portion.lacks_holder(&table, family)
                && plan::first_place(node, &table, task, family) == node.net.me()
        };
        let own = Vec::from_iter(portion.columns(&table, job).into_iter().filter(is_read_here));
        let has = |stripe| own.iter().all(|&column| node.reader.has_copy(stripe, portion.slice, column));
        Ok(stripes.iter().filter(|stripe| own.is_empty() || !has(stripe)).count())
    }
}
