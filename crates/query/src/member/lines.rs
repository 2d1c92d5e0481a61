//! A step's rows, in few bytes where they are nearly all that its portion has.
//!
//! Small appends leave padding all over a slice, so even a bitmap of all its rows takes a bit for each line. But every
//! member has the directories, which say where the padding is.

use std::sync::Arc;

use layout::FamilySet;
use net::PeerId;
use pack::Selection;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::lead::Lead;
use super::steps::{LEFT, count, reject};
use crate::Node;
use crate::error::{Failure, unable};
use crate::plan::Steps;
use crate::protocol::{Portion, Rows};

#[derive(Serialize, Deserialize)]
pub(crate) enum Lines {
    Listed(Rows),
    /// All that the directories put in the portion but these, which leaves so many.
    AllBut(Rows, usize),
}

impl Lead<'_> {
    /// Gives the task's `rows` for each attempt at a step that reads `families`. Only the first gets the short form, which
    /// is of no use to a peer that lacks a fragment.
    pub(super) async fn lines(
        &self,
        steps: &Steps,
        rows: &Rows,
        families: FamilySet,
    ) -> impl Fn() -> Lines + use<> {
        let (short, rows) = (Mutex::new(self.all_but(steps, rows, families).await), rows.clone());
        move || short.lock().take().unwrap_or_else(|| Lines::Listed(rows.clone()))
    }

    async fn all_but(&self, steps: &Steps, rows: &Rows, families: FamilySet) -> Option<Lines> {
        let (portion, me) = (self.task.portion.clone(), self.node.net.me());
        // A step over several families may go to a peer that is no member.
        let pays = steps.safe.is_empty()
            && steps.risky.is_empty()
            && families.len() == 1
            && self.candidates(families).first() != Some(&me);
        if !pays {
            return None;
        }
        let (local, rows) = (self.node.reader.local(&portion.share.scan, me).await.ok()?, rows.clone());
        let others = move || {
            let all = portion.derive(&local, LEFT).ok()?;
            let (found, others) = (count(&all), without(all, &rows)?);
            (count(&others) + count(&rows) == found).then(|| Lines::AllBut(Arc::new(others), count(&rows)))
        };
        self.task.portion.urgently(self.node, others).await
    }
}

impl Lines {
    pub(super) async fn rows(self, node: &Node, asker: PeerId, portion: &Portion) -> Result<Rows, Failure> {
        let (others, left) = match self {
            Lines::Listed(rows) => return Ok(rows),
            Lines::AllBut(others, left) => (others, left),
        };
        let (local, whole) = (node.reader.local(&portion.share.scan, asker).await?, portion.clone());
        portion.check(&local.table, [], &[])?;
        let rows =
            portion.urgently(node, move || whole.derive(&local, LEFT).map(|all| without(all, &others)));
        let rows = rows.await?.filter(|rows| count(rows) == left);
        rows.map(Arc::new).ok_or_else(|| unable("a lead and a member find other rows in a portion"))
    }
}

/// `None` if they are not of the same stripes.
fn without(mut rows: Vec<Selection>, others: &[Selection]) -> Option<Vec<Selection>> {
    let fits = |(rows, others): (&Selection, &Selection)| others.is_empty() || rows.len() == others.len();
    (rows.len() == others.len() && rows.iter().zip(others).all(fits)).then(|| {
        reject(&mut rows, others);
        rows
    })
}
