//! Answers an [`Aggregation`] a [range](crate::rounds::ranges) at a time, for a caller that needs no more at once.

use expr::ValueType;
use host::Priority;

use crate::finish::{Page, join};
use crate::rounds::{Ranged, Step};
use crate::run::compute;
use crate::{Aggregate, Aggregation, Buckets, Finished, Function, Result, Scatter, Weights};

/// `by` are the places of the keys that decide which range a group is in.
impl Aggregation {
    /// Not if one of its aggregates scans the rows again for the groups that it has found.
    pub fn may_go_by_ranges(&self) -> bool {
        let scans_again = |aggregate: &Aggregate| match aggregate.function {
            Function::ApproxTopK(_) => true,
            Function::QuantileDisc(_) => aggregate.ty() == Ok(ValueType::Numeric),
            _ => false,
        };
        !self.keys.is_empty() && !self.aggregates.iter().any(scans_again)
    }

    pub async fn weigh(&self, by: &[usize], scatter: &dyn Scatter) -> Result<Weights> {
        let ask = Ranged { by: by.into(), step: Step::Weights }.into();
        Ok(scatter.scatter(&self.job()?, &ask).await?.into_weights())
    }

    /// All the groups of a range, wanted or not, in no particular order.
    pub async fn run_range(&self, by: &[usize], range: Buckets, scatter: &dyn Scatter) -> Result<Finished> {
        let ((job, recipes), bounds) = (self.plan()?, self.bounds()?);
        let reply =
            scatter.scatter(&job, &Ranged { by: by.into(), step: Step::Groups(range) }.into()).await?;
        let by = by.to_vec();
        let finish = move || {
            let mut parts = Vec::new();
            reply.each_part(&job, (&by, range), |partial| {
                parts.push((partial.len(), Page::columns(&job, &partial, &recipes)?));
                Ok(())
            })?;
            join(parts).map(|(rows, columns)| Finished { rows, columns, bounds })
        };
        compute(scatter, Priority::Normal, finish).await
    }
}
