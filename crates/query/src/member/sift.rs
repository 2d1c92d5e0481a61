//! Has a stand-in rule out what rows it can, before it rebuilds a column for the rest.

use std::sync::Arc;

use aggregate::{Predicate, Sieve};
use layout::{ColumnId, Table};
use net::PeerId;
use rebuild::Fetching;

use crate::Node;
use crate::error::Failure;
use crate::plan::Test;
use crate::protocol::{Effort, Filter, Portion};

impl Portion {
    /// Those that a test reads, in order.
    pub(super) fn columns_of(&self, table: &Table, test: &Test) -> Vec<ColumnId> {
        let mut columns = self.needs(table).columns(&test.filters);
        columns.extend(test.ranges.iter().map(|range| range.column));
        columns.sort_unstable();
        columns.dedup();
        columns
    }

    /// A test's conjuncts, and first those whose columns this stand-in has kept. Only one that cannot fail has several.
    pub(super) fn cheapest_first(&self, node: &Node, table: &Table, test: Test) -> Vec<Test> {
        let mut conjuncts = Vec::from_iter(test.conjuncts());
        conjuncts.sort_by_cached_key(|test| {
            let columns = self.columns_of(table, test);
            columns.iter().any(|&column| !node.reader.has_kept(&self.share.scan, self.slice, column))
        });
        conjuncts
    }
}

impl Filter {
    /// The same step, of one conjunct, on fewer rows if it can be. All that would pass are among them.
    pub(super) async fn sifted(
        self,
        node: &Node,
        asker: PeerId,
        table: &Arc<Table>,
        effort: &mut Effort,
    ) -> Result<Filter, Failure> {
        let Some((column, sought)) = sought_by(&self.test, table)? else { return Ok(self) };
        let Filter { portion, rows, test } = self;
        let mut rows = match rows {
            Some(rows) => Arc::unwrap_or_clone(rows),
            None => {
                let all = Filter { portion: portion.clone(), rows: None, test: Test::default() };
                let done = all.apply(node, asker).await?;
                effort.add(done.effort);
                done.value
            }
        };
        let (scan, avoid) = (&portion.share.scan, portion.avoid_for(table, test.families));
        let how =
            Fetching { avoid, claim: None, most_bytes: usize::MAX, uses_mirrors: portion.uses_mirrors() };
        effort.rebuilt |= node.reader.sift(scan, portion.slice, column, &sought, &mut rows, how).await?;
        Ok(Filter { portion, rows: Some(Arc::new(rows)), test })
    }
}

/// A column, and the low symbols of which a row must have one in it to pass.
fn sought_by(test: &Test, table: &Arc<Table>) -> Result<Option<(ColumnId, Vec<i64>)>, Failure> {
    Ok(match (&test.ranges[..], &test.filters[..]) {
        ([range], []) if range.lo == range.hi => Some((range.column, vec![layout::low_limb(range.lo)])),
        ([], [filter]) => Predicate::new(filter, table)?.sieve().and_then(|Sieve { column, tags }| {
            let points: Option<_> = tags.into_iter().map(|(lo, hi)| (lo == hi).then_some(lo)).collect();
            Some((column, points?))
        }),
        _ => None,
    })
}
