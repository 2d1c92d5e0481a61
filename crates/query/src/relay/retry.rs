//! What is asked in place of tasks that a lead did not do.
//!
//! A slice of a stripe is the same rows in whichever group the stripe is. So a task that fails is asked again by itself,
//! of the groups that have its stripes by then, and the other tasks keep their work.

use net::PeerId;

use super::back_off;
use super::places::Places;
use super::tasks::Pending;
use crate::error::Failure;
use crate::plan;
use crate::protocol::Size;

/// How many times a task is asked again, after every peer that could lead it has failed.
const RETRIES: u32 = 3;
/// A task is cut into so many when it has proved long, or has failed more than once.
const CHUNKS: usize = 8;

impl Places<'_> {
    pub async fn after_failures(
        self,
        lead: PeerId,
        failed: Vec<(Pending, Failure)>,
    ) -> Result<Vec<Pending>, Failure> {
        let (mut again, mut stuck) = (Vec::new(), Vec::new());
        for (mut task, failure) in failed {
            match task.shortages.judge(failure) {
                Failure::NotBegun => again.push(task),
                Failure::Lengthy { stripes } if task.task.portion.share.may_be_cut() => {
                    task.task.portion.size = Size::Costly;
                    again.extend(match task.stripes() {
                        1 => task.in_sections(CHUNKS),
                        all => task.in_chunks((stripes / CHUNKS).clamp(1, all - 1)),
                    });
                }
                // It becomes the query's fault only if these are no rivals, which may lack room because of the batch that they repeat.
                failure @ Failure::NoDisk { .. } => return Err(failure),
                failure if failure.ends_the_query() => return Err(failure),
                failure if failure.is_final() => stuck.push((task, failure)),
                _ => {
                    task.failed.push(task.way.onward().unwrap_or(lead));
                    let leads = self.leads(&task);
                    if task.failed.contains(&leads[0]) {
                        let anchor = self.relay.steps(&task.task.portion).anchor;
                        stuck.push((task, plan::failure_of_all(self.relay.node, &leads, anchor)));
                    } else {
                        again.push(task);
                    }
                }
            }
        }
        if let Some((task, failure)) = stuck.iter().max_by_key(|(task, _)| task.retries) {
            if task.retries == RETRIES {
                return Err(failure.clone());
            }
            back_off(task.retries).await;
        }
        // A long query outlives many groups, so even a task that did not fail follows its stripes.
        let view = if stuck.is_empty() {
            self.relay.present_view().await?
        } else {
            self.relay.latest_view().await?
        };
        for (mut task, _) in stuck {
            (task.retries, task.failed, task.shunned) = (task.retries + 1, Vec::new(), Vec::new());
            // Members may lack different stripes, so that none can lead them all.
            again.extend(task.in_chunks(task.stripes().div_ceil(CHUNKS.pow(task.retries - 1))));
        }
        let followed: Result<Vec<_>, _> = again.into_iter().map(|task| task.follow(&view)).collect();
        Ok(followed?.into_iter().flatten().collect())
    }
}
