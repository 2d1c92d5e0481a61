//! The keys that a rollup needs in order to serve a query. [`crate::Fit`] has the last word on whether it does.

use aggregate::Aggregation;
use expr::{Comparison, Expr, Node, Op};
use layout::{ColumnId, Table};

/// Those besides the bucket: the query's own, and what decides its filter.
///
/// For `region = 'north'` that is the column, which serves every other region too. For `bytes > 1000` it is the test
/// itself, since a column that is compared by size has too many values.
pub fn keys_for(query: &Aggregation, table: &Table) -> Vec<Expr> {
    let mut keys = Keys { time: table.schema.time(), found: Vec::new() };
    query.keys.iter().for_each(|key| keys.add(key));
    query.filter.iter().for_each(|test| keys.decide(test));
    // A test needs no key if all its columns are keys.
    let columns: Vec<_> = keys.found.iter().filter_map(Expr::as_column).collect();
    let adds_nothing =
        |key: &Expr| key.as_column().is_none() && key.columns().iter().all(|it| columns.contains(it));
    keys.found.retain(|key| !adds_nothing(key));
    keys.found
}

fn is_joined(expr: &Expr) -> bool {
    matches!(&expr.node, Node::Apply(op, operands) if matches!(op, Op::Lookup(_)) || operands.iter().any(is_joined))
}

struct Keys {
    time: Option<ColumnId>,
    found: Vec<Expr>,
}

impl Keys {
    /// The bucket stands for the time, so of an expression on it only the other operands are needed. Of a joined
    /// column, only the join's keys are.
    fn add(&mut self, key: &Expr) {
        let columns = key.columns();
        if let Node::Apply(Op::Lookup(_), sought) = &key.node {
            sought.iter().for_each(|part| self.add(part.unwidened()));
        } else if is_joined(key) || self.time.is_some_and(|time| columns.contains(&time)) {
            if let Node::Apply(_, operands) = &key.node {
                operands.iter().for_each(|operand| self.add(operand));
            }
        } else if !columns.is_empty() && !self.found.contains(key) {
            self.found.push(key.clone());
        }
    }

    fn decide(&mut self, test: &Expr) {
        match &test.node {
            Node::Apply(Op::And | Op::Or | Op::Not, tests) => tests.iter().for_each(|test| self.decide(test)),
            Node::Apply(Op::In | Op::Compare(Comparison::Equal), operands)
                if let [subject] =
                    Vec::from_iter(operands.iter().filter(|it| !it.columns().is_empty()))[..] =>
            {
                self.add(subject.unwidened());
            }
            _ => self.add(test),
        }
    }
}
