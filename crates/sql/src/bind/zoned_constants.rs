//! Finds constants that the [zone which was given at login](super::login_zone) would change.
//!
//! An instant's text, a midnight, and a comparison with a local time are all too common to be refused as such. So only what is
//! read from them is looked at, and only where both values can be worked out. The zone's value never goes into a plan.

use arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{Expr, Operator, binary_expr, cast, lit};
use expr::ValueType;

use super::login_zone::{argument_for, finds_a_midnight, is_among, is_local, text_of};
use super::nodes::Nodes;
use crate::syntax::lacks_zone;
use crate::typing::built_in;

impl Nodes<'_> {
    /// The typed node, unless it is a constant that the zone would make another.
    pub(super) fn typed_unless_changed(&self, node: Expr, zone: &str) -> Result<Option<Expr>> {
        if self.instants.borrow().is_empty() || !has_constant_operands(&node)? {
            return self.typer.node(node).map(Some);
        }
        let (reading, twin) = (self.reading_in(zone, &node), self.twin_in(zone, &node));
        let typed = self.typer.node(node)?;
        if !is_constant(&typed) {
            return Ok(Some(typed));
        }
        if let Some(twin) = twin {
            self.twins.borrow_mut().insert(typed.clone(), twin);
        }
        Ok(reading.is_none_or(|reading| reading == typed).then_some(typed))
    }

    /// The node's value in the zone, if it is an instant's text, or a time that is reckoned from an instant's midnight.
    fn twin_in(&self, zone: &str, node: &Expr) -> Option<Expr> {
        match node {
            Expr::Cast(it) if it.field.data_type().is_string() => {
                let clock = self.constant(cast(self.clock_in(zone, &it.expr)?, DataType::Utf8))?;
                // Only the date and the time of day are to differ.
                Some(lit(format!("{}+00", text_of(&clock)?)))
            }
            Expr::ScalarFunction(call) if finds_a_midnight(node) => {
                let arguments = vec![call.args[0].clone(), self.clock_in(zone, &call.args[1])?];
                let midnight = self.constant(call.func.call(arguments))?;
                self.constant(built_in("timezone").call(vec![argument_for(zone), midnight]))
            }
            Expr::ScalarFunction(call) if matches!(call.name(), "+" | "-") => self
                .of_twins(node)
                .filter(|twin| self.type_of(twin).is_ok_and(|ty| ty == ValueType::timestamptz())),
            _ => None,
        }
    }

    /// The node's value in the zone, if it takes one of those apart, or compares an instant with a local time.
    fn reading_in(&self, zone: &str, node: &Expr) -> Option<Expr> {
        use Operator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
        match node {
            Expr::Cast(it) if is_local(it.field.data_type()) && text_of(&it.expr).is_some() => {
                self.of_twins(node)
            }
            Expr::ScalarFunction(call) => match (call.name(), &call.args[..]) {
                // With its offset, the text still names the same instant.
                ("left" | "substr" | "substring" | "split_part" | "varchar", _) => self
                    .of_twins(node)
                    .filter(|part| !text_of(part).is_some_and(|text| text.ends_with("+00"))),
                ("date_part" | "extract", [field, _]) if is_among(field, &["epoch"]) => self.of_twins(node),
                _ => None,
            },
            Expr::BinaryExpr(it) if matches!(it.op, Eq | NotEq | Lt | LtEq | Gt | GtEq) => {
                let (left, right) = match (&*it.left, &*it.right) {
                    (left, right) if self.is_local_time(right) => (self.clock_in(zone, left)?, right.clone()),
                    (left, right) if self.is_local_time(left) => (left.clone(), self.clock_in(zone, right)?),
                    _ => return None,
                };
                self.constant(binary_expr(left, it.op, right))
            }
            _ => None,
        }
    }

    /// The node's value with twins in the places of its operands, if any has one.
    fn of_twins(&self, node: &Expr) -> Option<Expr> {
        let replaced = node.clone().map_children(|operand| {
            // Literals are equal whether or not their type has a zone.
            let has_none = self.is_instant(&operand) || self.type_of(&operand).is_ok_and(|ty| is_local(&ty));
            let twin = self.twins.borrow().get(&operand).filter(|_| !has_none).cloned();
            Ok(twin.map_or(Transformed::no(operand), Transformed::yes))
        });
        self.constant(replaced.ok().filter(|it| it.transformed)?.data)
    }

    /// What the zone's clocks show, if the value is an instant.
    fn clock_in(&self, zone: &str, value: &Expr) -> Option<Expr> {
        let instant = self.is_instant(value).then(|| value.clone())?;
        self.constant(built_in("local_time").call(vec![argument_for(zone), instant]))
    }

    fn is_local_time(&self, value: &Expr) -> bool {
        match text_of(value) {
            Some(text) if text.contains(':') => lacks_zone(text),
            Some(text) => text.len() == "2027-01-04".len(),
            None => self.type_of(value).is_ok_and(|ty| is_local(&ty)),
        }
    }

    /// A value that cannot be worked out, as in a zone that is unknown here, is no ground for a refusal.
    fn constant(&self, node: Expr) -> Option<Expr> {
        self.typer.node(node).ok().filter(is_constant)
    }
}

fn is_constant(value: &Expr) -> bool {
    if let Expr::Alias(marked) = value { is_constant(&marked.expr) } else { value.as_literal().is_some() }
}

fn has_constant_operands(node: &Expr) -> Result<bool> {
    let mut all = true;
    node.apply_children(|operand| {
        all &= is_constant(operand);
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(all)
}
