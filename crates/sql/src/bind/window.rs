//! Window functions, and the `WINDOW` clause.

use std::mem::take;
use std::ops::ControlFlow;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::{Case, Expr, LogicalPlan, lit};
use datafusion::sql::sqlparser::ast::{
    self, Function, Ident, NamedWindowDefinition, NamedWindowExpr, WindowSpec, WindowType,
};

use super::nodes::Nodes;
use super::scope::Scope;
use super::{Binder, unsupported, wrong};
use crate::algebra;
use crate::syntax::folded;
use crate::typing::Budget;

pub(super) fn define_all(
    definitions: Vec<NamedWindowDefinition>,
    scope: &mut Scope,
    budget: &Budget,
) -> Result<()> {
    for NamedWindowDefinition(name, definition) in definitions {
        let window = match definition {
            NamedWindowExpr::NamedWindow(other) => named(&other, scope, budget)?,
            NamedWindowExpr::WindowSpec(window) => inherit(window, scope, budget)?,
        };
        // It could name this very window, which would then be written into itself for ever.
        if has_window_function(&window) {
            return wrong(format!("the window {name} cannot hold a window function"));
        }
        if scope.windows.insert(folded(&name), window).is_some() {
            return wrong(format!("WINDOW defines {name} twice"));
        }
    }
    Ok(())
}

fn has_window_function(window: &WindowSpec) -> bool {
    let found = ast::visit_expressions(window, |expr| match expr {
        ast::Expr::Function(call) if call.over.is_some() => ControlFlow::Break(()),
        _ => ControlFlow::Continue(()),
    });
    found.is_break()
}

/// Writes the window that a call names into the call.
pub(super) fn spell_out(call: &mut Function, scope: &Scope, binder: &Binder) -> Result<()> {
    let budget = binder.budget;
    let mut window = match call.over.take() {
        Some(WindowType::NamedWindow(name)) => named(&name, scope, budget)?,
        Some(WindowType::WindowSpec(window)) => inherit(window, scope, budget)?,
        None => return Ok(()),
    };
    window.window_frame.iter_mut().for_each(|frame| binder.write_out_parameters(frame));
    if window.window_frame.as_ref().is_some_and(has_odd_count) {
        return unsupported("a frame whose number of rows is not written as an integer");
    }
    call.over = Some(WindowType::WindowSpec(window));
    Ok(())
}

fn has_odd_count(frame: &ast::WindowFrame) -> bool {
    use ast::WindowFrameBound::{Following, Preceding};
    let is_odd = |bound: &_| match bound {
        Preceding(Some(count)) | Following(Some(count)) => match &**count {
            ast::Expr::Value(count) => {
                matches!(&count.value, ast::Value::Number(digits, _) if digits.parse::<i64>().is_err())
            }
            other => matches!(other, ast::Expr::Interval(_)),
        },
        _ => false,
    };
    frame.units != ast::WindowFrameUnits::Range
        && [&frame.start_bound].into_iter().chain(&frame.end_bound).any(is_odd)
}

fn named(name: &Ident, scope: &Scope, budget: &Budget) -> Result<WindowSpec> {
    let Some(window) = scope.windows.get(&folded(name)) else {
        return wrong(format!("there is no window {name}"));
    };
    budget.spend_on_syntax(window).map(|()| window.clone())
}

/// A window that starts with another's name may add an order, if that has none, and a frame.
fn inherit(window: WindowSpec, scope: &Scope, budget: &Budget) -> Result<WindowSpec> {
    let Some(name) = &window.window_name else { return Ok(window) };
    let base = named(name, scope, budget)?;
    let two_orders = !base.order_by.is_empty() && !window.order_by.is_empty();
    if two_orders || base.window_frame.is_some() || !window.partition_by.is_empty() {
        return wrong(format!("a window may add to {name}, but change nothing of it"));
    }
    let order_by = [base.order_by, window.order_by].concat();
    Ok(WindowSpec { window_name: None, partition_by: base.partition_by, order_by, ..window })
}

impl Nodes<'_> {
    pub(super) fn window_function(&self, mut call: WindowFunction) -> Result<Expr> {
        self.settle_range(&mut call)?;
        let call = Expr::from(call);
        call.apply_children(|part| {
            match part.exists(|node| Ok(matches!(node, Expr::WindowFunction(_))))? {
                true => wrong("a window function cannot hold another"),
                false => Ok(TreeNodeRecursion::Continue),
            }
        })?;
        match call {
            Expr::WindowFunction(call)
                if matches!(call.fun.name(), "lag" | "lead") && call.params.args.len() == 3 =>
            {
                self.or_default(*call)
            }
            other => self.operation(other),
        }
    }

    /// DataFusion's `lag` and `lead` take only a constant for where there is no row, and cut it to the value's type.
    fn or_default(&self, mut call: WindowFunction) -> Result<Expr> {
        let default = call.params.args.remove(2);
        let mut has_row = call.clone();
        has_row.params.args[0] = lit(true);
        let arm = (self.operation(has_row.into())?.into(), self.operation(call.into())?.into());
        self.operation(Expr::Case(Case::new(None, vec![arm], Some(default.into()))))
    }
}

impl Binder<'_> {
    /// Computes the window functions in `outputs`, and restates those in terms of the result.
    pub(super) fn windows(&self, mut plan: LogicalPlan, outputs: &mut [&mut Expr]) -> Result<LogicalPlan> {
        let mut by_window: Vec<(_, Vec<Expr>)> = Vec::new();
        for output in outputs {
            let restated = take(*output).transform_up(|node| {
                let Expr::WindowFunction(call) = &node else { return Ok(Transformed::no(node)) };

                let window = (call.params.partition_by.clone(), call.params.order_by.clone());
                let (call, column) = self.names.define("", node);
                match by_window.iter_mut().find(|(known, _)| *known == window) {
                    Some((_, calls)) => calls.push(call),
                    None => by_window.push((window, vec![call])),
                }
                Ok(Transformed::yes(column))
            })?;
            **output = restated.data;
        }
        for (_, calls) in by_window {
            plan = self.typed(algebra::window(plan, calls)?)?;
        }
        Ok(plan)
    }
}
