//! Which of a statement's `TIMESTAMPTZ`s are instants.
//!
//! Any other was made from a local time, as `date_trunc('month', day)` is. It is held as that local time, and so reads as it would
//! in whichever zone.

use std::cell::{LazyCell, RefCell};
use std::collections::BTreeMap;

use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, HashSet, ScalarValue};
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan};
use expr::ValueType;

use super::{finds_a_midnight, has_offset, text_of};

/// Marks a constant, so that it differs from an instant of the same value.
const NO_INSTANT: &str = "no instant";

/// Kept only under a zone that was given at login.
#[derive(Default)]
pub(crate) struct Instants {
    columns: RefCell<HashSet<Column>>,
    constants: RefCell<HashSet<Expr>>,
}

fn has_zone(value: &Expr, schema: &DFSchema) -> bool {
    value.get_type(schema).is_ok_and(|ty| ty == ValueType::timestamptz())
}

impl Instants {
    pub(super) fn has(&self, typed: &Expr, schema: &DFSchema) -> bool {
        has_zone(typed, schema) && self.follows_from(typed, schema)
    }

    /// Whether the node gives an instant, if it gives a `TIMESTAMPTZ`.
    pub(super) fn follows_from(&self, node: &Expr, schema: &DFSchema) -> bool {
        match node {
            Expr::Literal(..) => self.constants.borrow().contains(node),
            Expr::Column(it) | Expr::OuterReferenceColumn(_, it) => self.columns.borrow().contains(it),
            Expr::ScalarSubquery(it) => self.is_given_by(&it.subquery, 0),
            Expr::Cast(cast) if let Some(text) = text_of(&cast.expr) => has_offset(text),
            Expr::ScalarFunction(call)
                if let ("now" | "timezone", _) | ("to_timestamp", 1) | ("date_trunc", 3) =
                    (call.name(), call.args.len()) =>
            {
                true
            }
            _ => !finds_a_midnight(node) && self.is_among_operands(node, schema),
        }
    }

    pub(super) fn is_among_operands(&self, node: &Expr, schema: &DFSchema) -> bool {
        use TreeNodeRecursion::{Continue, Stop};
        let found =
            node.apply_children(|operand| Ok(if self.has(operand, schema) { Stop } else { Continue }));
        matches!(found, Ok(Stop))
    }

    fn is_given_by(&self, plan: &LogicalPlan, place: usize) -> bool {
        self.columns.borrow().contains(&Column::from(plan.schema().qualified_field(place)))
    }

    pub(super) fn noting(&self, typed: Expr, is_instant: bool) -> Expr {
        let Some(time @ ScalarValue::TimestampMicrosecond(Some(_), Some(_))) = typed.as_literal() else {
            return typed;
        };
        if !is_instant {
            return Expr::Literal(
                time.clone(),
                Some(BTreeMap::from([(NO_INSTANT.to_owned(), String::new())]).into()),
            );
        }
        self.constants.borrow_mut().insert(typed.clone());
        typed
    }

    /// For the operator that has been made of these constant rows, in which they have lost their marks.
    pub(in crate::bind) fn note_values(&self, plan: &LogicalPlan, rows: &[Vec<Expr>]) {
        let has_one = |place: &usize| rows.iter().any(|row| self.constants.borrow().contains(&row[*place]));
        let places = (0..plan.schema().fields().len()).filter(has_one);
        self.columns
            .borrow_mut()
            .extend(places.map(|place| Column::from(plan.schema().qualified_field(place))));
    }

    /// For an operator whose inputs have been noted.
    pub(super) fn note_operator(&self, plan: &LogicalPlan) {
        let fields = plan.schema().fields();
        let input = LazyCell::new(|| merge_schema(&plan.inputs()));
        let computes = |value: Option<&Expr>| value.is_some_and(|value| self.has(value, &input));
        for place in (0..fields.len()).filter(|&at| *fields[at].data_type() == ValueType::timestamptz()) {
            let is_instant = match plan {
                LogicalPlan::Projection(it) => computes(it.expr.get(place)),
                LogicalPlan::Aggregate(it) => computes(it.group_expr.iter().chain(&it.aggr_expr).nth(place)),
                LogicalPlan::Window(it) => {
                    computes(it.window_expr.iter().rev().nth(fields.len() - 1 - place))
                }
                LogicalPlan::Union(it) => it.inputs.iter().any(|input| self.is_given_by(input, place)),
                // A series goes by its start.
                LogicalPlan::Extension(it) => self.is_given_by(it.node.inputs()[0], 0),
                _ => false,
            };
            if is_instant {
                self.columns.borrow_mut().insert(plan.schema().qualified_field(place).into());
            }
        }
    }
}
