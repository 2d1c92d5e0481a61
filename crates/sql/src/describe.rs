//! A plan as `EXPLAIN` prints it: the operators at the root, and under them what the peers are asked.

use std::fmt::Write;

use aggregate::{
    Aggregate, Aggregation, Arithmetic, Comparison, Expr, Function, Literal, Node, Op, ValueType,
};
use arrow::util::display::array_value_to_string;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::logical_expr::LogicalPlan;

use crate::gather::{Gather, Leaf};

pub(crate) fn describe(plan: &LogicalPlan) -> String {
    let mut text = String::new();
    operator(plan, 0, &mut text);
    text
}

fn line(depth: usize, content: &str, text: &mut String) {
    let _ = writeln!(text, "{:1$}{content}", "", 2 * depth);
}

fn operator(plan: &LogicalPlan, depth: usize, text: &mut String) {
    if let Some(gather) = Leaf::of(plan) {
        return self::gather(gather, depth, text);
    }
    let title = match plan {
        LogicalPlan::Projection(_) | LogicalPlan::Subquery(_) => None,
        LogicalPlan::Filter(_) => Some("Filter".into()),
        LogicalPlan::Window(_) => Some("Window".into()),
        LogicalPlan::Aggregate(_) => Some("Aggregate at the root".into()),
        LogicalPlan::Sort(_) => Some("Sort".into()),
        LogicalPlan::Limit(_) => Some("Limit".into()),
        LogicalPlan::Join(join) => Some(format!("{} join", join.join_type)),
        LogicalPlan::Union(_) => Some("Union".into()),
        LogicalPlan::Distinct(_) => Some("Distinct".into()),
        _ => Some("Constant rows".to_owned()),
    };
    title.iter().for_each(|title| line(depth, title, text));
    let depth = depth + usize::from(title.is_some());
    plan.inputs().into_iter().for_each(|input| operator(input, depth, text));
    let _ = plan.apply_subqueries(|subquery| {
        operator(subquery, depth, text);
        Ok(TreeNodeRecursion::Continue)
    });
}

fn gather(gather: &Gather, depth: usize, text: &mut String) {
    line(depth, &format!("Aggregate of {} on the peers", gather.table.name), text);
    let Ok(Aggregation { filter, keys, aggregates, wanted, .. }) = gather.lower(&gather.parts) else {
        line(depth + 1, "planned with the answers of", text);
        return gather.parts.subqueries().iter().for_each(|plan| operator(plan, depth + 2, text));
    };
    let names: Vec<_> = gather.table.schema.columns().iter().map(|column| column.name.clone()).collect();
    let names = &names[..];
    let keys: Vec<_> = keys.iter().map(|key| sql(key, names)).collect();
    let aggregates: Vec<_> = aggregates.iter().map(|each| call(each, names)).collect();
    let filter: Vec<_> = filter.iter().map(|test| sql(test, names)).collect();
    for (label, parts, separator) in
        [("compute", &aggregates, ", "), ("where", &filter, " AND "), ("group by", &keys, ", ")]
    {
        if !parts.is_empty() {
            line(depth + 1, &format!("{label}: {}", parts.join(separator)), text);
        }
    }
    let columns = [keys, aggregates].concat();
    if let Some(having) = &wanted.having {
        line(depth + 1, &format!("having: {}", sql(having, &columns)), text);
    }
    if let Some(top) = wanted.top {
        let formulas = wanted.formulas.iter().map(|formula| sql(formula, &columns)).collect();
        let columns = [columns, formulas].concat();
        let order = top
            .order
            .iter()
            .map(|key| format!("{}{}", columns[key.column], if key.descending { " DESC" } else { "" }));
        line(depth + 1, &format!("top {} by: {}", top.limit, order.collect::<Vec<_>>().join(", ")), text);
    }
}

fn call(call: &Aggregate, names: &[String]) -> String {
    let distinct = if call.function == Function::CountDistinct { "DISTINCT " } else { "" };
    let argument = call.argument.as_ref().map_or_else(|| "*".into(), |argument| sql(argument, names));
    let filter = call.filter.as_ref().map(|test| format!(" FILTER (WHERE {})", sql(test, names)));
    format!("{}({distinct}{argument}){}", call.function.name(), filter.unwrap_or_default())
}

/// Close to SQL, and meant only to be read.
fn sql(expr: &Expr, names: &[String]) -> String {
    let (op, operands) = match &expr.node {
        Node::Column(id) => return names[usize::from(id.0)].clone(),
        Node::Literal(Literal::Null) => return "NULL".into(),
        Node::Literal(_) => {
            let value = expr.evaluate(&[], 1).ok().and_then(|value| array_value_to_string(&value, 0).ok());
            let is_bare =
                expr.ty.scale().is_some() || matches!(expr.ty, ValueType::Double | ValueType::Boolean);
            return if is_bare {
                value.unwrap_or_default()
            } else {
                format!("'{}'", value.unwrap_or_default())
            };
        }
        Node::Apply(op, operands) => (op, operands),
    };
    let parts = operands.iter().map(|operand| match &operand.node {
        Node::Apply(inner, _)
            if infix(inner)
                .is_some_and(|_| !(*op == Op::And && matches!(inner, Op::Compare(_) | Op::And)))
                && infix(op).is_some() =>
        {
            format!("({})", sql(operand, names))
        }
        _ => sql(operand, names),
    });
    let parts: Vec<String> = parts.collect();
    match (op, infix(op)) {
        (_, Some(symbol)) => parts.join(&format!(" {symbol} ")),
        (Op::Cast { .. }, _) if operands[0].ty.is_integer() && expr.ty == ValueType::BigInt => parts.concat(),
        (Op::Cast { .. }, _) => format!("CAST({} AS {})", parts[0], expr.ty),
        (Op::Extreme(Comparison::Less), _) => format!("least({})", parts.join(", ")),
        (Op::Extreme(_), _) => format!("greatest({})", parts.join(", ")),
        (Op::IsNull, _) => format!("{} IS NULL", parts[0]),
        (Op::In, _) => format!("{} IN ({})", parts[0], parts[1..].join(", ")),
        (Op::Floor { width, .. }, _) => format!("date_bin('{} s', {})", *width as f64 / 1e6, parts[0]),
        (Op::Call(name), _) => format!("{name}({})", parts.join(", ")),
        _ => format!("{}({})", format!("{op:?}").to_lowercase(), parts.join(", ")),
    }
}

fn infix(op: &Op) -> Option<&str> {
    Some(match op {
        Op::Compare(how) => match how {
            Comparison::Equal => "=",
            Comparison::NotEqual => "<>",
            Comparison::Less => "<",
            Comparison::AtMost => "<=",
            Comparison::Greater => ">",
            Comparison::AtLeast => ">=",
            Comparison::Distinct => "IS DISTINCT FROM",
            Comparison::NotDistinct => "IS NOT DISTINCT FROM",
        },
        Op::Arithmetic(how) => match how {
            Arithmetic::Add => "+",
            Arithmetic::Subtract => "-",
            Arithmetic::Multiply => "*",
            Arithmetic::Divide => "/",
            Arithmetic::Remainder => "%",
            Arithmetic::BitAnd => "&",
            Arithmetic::BitOr => "|",
            Arithmetic::BitXor => "#",
            Arithmetic::ShiftLeft => "<<",
            Arithmetic::ShiftRight => ">>",
        },
        Op::And => "AND",
        Op::Or => "OR",
        Op::Concat => "||",
        Op::Like { ignore_case } => {
            if *ignore_case {
                "ILIKE"
            } else {
                "LIKE"
            }
        }
        Op::Call(name) if !name.starts_with(char::is_alphabetic) => name,
        _ => return None,
    })
}
