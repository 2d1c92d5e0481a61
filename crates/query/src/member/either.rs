//! A test such as `src_port = 53 OR dst_port = 53`, whose sides are of different families.
//!
//! Each side is tested where it lives, and the lead joins their bitmaps. So no column travels.

use std::sync::Arc;

use expr::{Expr, Node, Op};
use futures::future::{BoxFuture, try_join_all};

use super::lead::Lead;
use crate::error::Failure;
use crate::plan::{Needs, Test};
use crate::protocol::Rows;

/// Each takes a call and two bitmaps. With more, it is cheaper to bring the columns together.
const MOST_STEPS: usize = 6;

pub(super) enum Sides {
    One(Test),
    All(Vec<Sides>),
    Any(Vec<Sides>),
}

impl Sides {
    /// If the test reads several families, and comes apart into tests of one.
    pub fn of(test: &Test, needs: Needs) -> Option<Self> {
        // One side may guard another.
        if test.families.len() <= 1 || !test.ranges.is_empty() || test.filters.iter().any(Expr::can_fail) {
            return None;
        }
        Self::joined(&Op::And, &test.filters, needs).filter(|sides| sides.steps() <= MOST_STEPS)
    }

    fn joined(op: &Op, operands: &[Expr], needs: Needs) -> Option<Self> {
        let (mut alike, mut sides) = (Vec::<Test>::new(), Vec::new());
        for operand in operands {
            let families = needs.families([operand]);
            match (&operand.node, alike.iter_mut().find(|test| test.families == families)) {
                (_, Some(test)) => test.filters.push(operand.clone()),
                _ if families.len() <= 1 => alike.push(Test::of(operand, needs)),
                (Node::Apply(op @ (Op::And | Op::Or), operands), _) if sides.len() < MOST_STEPS => {
                    sides.push(Self::joined(op, operands, needs)?)
                }
                _ => return None,
            }
        }
        for mut test in alike {
            if *op == Op::Or && test.filters.len() > 1 {
                test.filters = vec![Expr::apply(test.filters[0].ty, Op::Or, test.filters)];
            }
            sides.push(Self::One(test));
        }
        Some(if *op == Op::Or { Self::Any(sides) } else { Self::All(sides) })
    }

    fn steps(&self) -> usize {
        match self {
            Self::One(_) => 1,
            Self::All(sides) | Self::Any(sides) => sides.iter().map(Self::steps).sum(),
        }
    }
}

impl Lead<'_> {
    /// Those of `rows` that pass. A NULL is as good as false, since nothing is negated.
    pub(super) fn filter_sides<'s>(
        &'s self,
        mut rows: Rows,
        sides: &'s Sides,
    ) -> BoxFuture<'s, Result<Rows, Failure>> {
        Box::pin(async move {
            match sides {
                Sides::One(test) => rows = self.filter(Some(rows), test).await?,
                Sides::All(sides) => {
                    for side in sides {
                        rows = self.filter_sides(rows, side).await?;
                    }
                }
                Sides::Any(sides) => {
                    let passed =
                        try_join_all(sides.iter().map(|side| self.filter_sides(rows.clone(), side))).await?;
                    let mut any = vec![pack::Selection::default(); rows.len()];
                    for (stripe, more) in passed.iter().flat_map(|passed| passed.iter().enumerate()) {
                        match &mut any[stripe] {
                            _ if more.is_empty() => {}
                            so_far if so_far.is_empty() => *so_far = more.clone(),
                            so_far => so_far.or(more),
                        }
                    }
                    rows = Arc::new(any);
                }
            }
            Ok(rows)
        })
    }
}
