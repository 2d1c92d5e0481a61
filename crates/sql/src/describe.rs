//! A plan as `EXPLAIN` prints it: the operators at the root, and under them what the peers are asked.

use std::fmt::Write;
use std::sync::Arc;

use aggregate::{Aggregate, Aggregation, Function};
use arrow::util::display::array_value_to_string;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::logical_expr::LogicalPlan;
use expr::{Arithmetic, Comparison, Expr, Literal, Node, Op, ValueType};
use itertools::Itertools;
use layout::{HOUR, MINUTE, Table};

use crate::above::{Gaps, Series};
use crate::gather::{Gather, Leaf};
use crate::system::identifier;

/// The lines to print under an aggregate, from a caller that knows how it will be gathered.
pub type Notes<'a> = &'a dyn Fn(&Arc<Table>, &Aggregation) -> Vec<String>;

pub(crate) fn describe(plan: &LogicalPlan, notes: Notes) -> String {
    let mut text = String::new();
    operator(plan, 0, notes, &mut text);
    text
}

fn line(depth: usize, content: &str, text: &mut String) {
    let _ = writeln!(text, "{:1$}{content}", "", 2 * depth);
}

fn operator(plan: &LogicalPlan, depth: usize, notes: Notes, text: &mut String) {
    if let Some(gather) = Leaf::of(plan) {
        return self::gather(gather, depth, notes, text);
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
        _ if Gaps::of(plan).is_some() => Some("Fill the gaps".into()),
        _ if Series::is(plan) => Some("Series".into()),
        _ => Some("Constant rows".to_owned()),
    };
    title.iter().for_each(|title| line(depth, title, text));
    let depth = depth + usize::from(title.is_some());
    plan.inputs().into_iter().for_each(|input| operator(input, depth, notes, text));
    let _ = plan.apply_subqueries(|subquery| {
        operator(subquery, depth, notes, text);
        Ok(TreeNodeRecursion::Continue)
    });
}

fn gather(gather: &Gather, depth: usize, notes: Notes, text: &mut String) {
    if gather.table.schema.is_lookup() {
        return line(depth, &format!("Rows of the look-up table {}", gather.table.name), text);
    }
    line(depth, &format!("Aggregate of {} on the peers", gather.table.name), text);
    let Some(aggregation) = gather.outline() else {
        line(depth + 1, "planned with the answers of", text);
        gather.parts.subqueries().iter().for_each(|plan| operator(plan, depth + 2, notes, text));
        let notes = match gather.outline_with_any_lists() {
            Some(aggregation) => notes(&gather.table, &aggregation),
            None => vec!["Its route depends on those answers. EXPLAIN ANALYZE shows it.".into()],
        };
        return notes.iter().for_each(|note| line(depth + 1, note, text));
    };
    let Aggregation { filter, keys, aggregates, wanted, .. } = &aggregation;
    let names = &column_names(&gather.table)[..];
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
    if let Some(top) = &wanted.top {
        let formulas = wanted.formulas.iter().map(|formula| sql(formula, &columns)).collect();
        let columns = [columns, formulas].concat();
        let order = top
            .order
            .iter()
            .map(|key| format!("{}{}", columns[key.column], if key.descending { " DESC" } else { "" }));
        line(depth + 1, &format!("top {} by: {}", top.limit, order.collect::<Vec<_>>().join(", ")), text);
    }
    for join in &gather.parts.joins {
        line(depth + 1, "joined on the peers, where lookup(keys) is a column or a match, to", text);
        operator(&join.other, depth + 2, notes, text);
    }
    notes(&gather.table, &aggregation).iter().for_each(|note| line(depth + 1, note, text));
}

pub(crate) fn column_names(table: &Table) -> Vec<String> {
    table.schema.columns().iter().map(|column| identifier(&column.name)).collect()
}

pub(crate) fn call(call: &Aggregate, names: &[String]) -> String {
    let distinct = if matches!(call.function, Function::CountDistinct | Function::StringAgg { .. }) {
        "DISTINCT "
    } else {
        ""
    };
    let mut arguments = match &call.argument {
        None => vec!["*".into()],
        Some(Expr { node: Node::Apply(Op::Pair, both), .. }) => {
            both.iter().map(|it| sql(it, names)).collect()
        }
        Some(argument) => vec![sql(argument, names)],
    };
    match call.function {
        Function::QuantileDisc(q) | Function::ApproxQuantile(q) => arguments.push(q.to_string()),
        Function::PercentileCont(q) => arguments.push(q.to_string()),
        Function::ApproxTopK(k) => arguments.insert(1, k.to_string()),
        _ => {}
    }
    let filter = call.filter.as_ref().map(|test| format!(" FILTER (WHERE {})", sql(test, names)));
    format!("{}({distinct}{}){}", call.function.name(), arguments.join(", "), filter.unwrap_or_default())
}

/// SQL, or close to it where an operation has no spelling of its own.
pub(crate) fn sql(expr: &Expr, names: &[String]) -> String {
    let (op, operands) = match &expr.node {
        Node::Column(id) => return names[usize::from(id.0)].clone(),
        Node::Literal(Literal::Null) => return "NULL".into(),
        Node::Literal(_) if expr.ty.is_address() || expr.ty == ValueType::Numeric => {
            let text = expr.clone().cast(ValueType::Varchar).evaluate(&[], 1);
            let text = text.ok().and_then(|text| array_value_to_string(&text, 0).ok());
            return format!("'{}'::{}", text.unwrap_or_default(), expr.ty);
        }
        Node::Literal(_) => {
            let value = expr.evaluate(&[], 1).ok().and_then(|value| array_value_to_string(&value, 0).ok());
            let is_bare =
                expr.ty.scale().is_some() || matches!(expr.ty, ValueType::Double | ValueType::Boolean);
            return if is_bare {
                value.unwrap_or_default()
            } else {
                format!("'{}'", value.unwrap_or_default().replace('\'', "''"))
            };
        }
        // The binder adds it to whatever is compared or grouped.
        Node::Apply(Op::Call(name), operands) if name == "trim_scale" => {
            return format!("({})", sql(&operands[0], names));
        }
        Node::Apply(op, operands) => (op, operands),
    };
    let parts = operands.iter().map(|operand| match &operand.node {
        Node::Apply(inner, _)
            if is_operator(op)
                && is_operator(inner)
                && !(*op == Op::And && matches!(inner, Op::Compare(_) | Op::And)) =>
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
        (Op::Row { .. }, _) => format!("({})", parts.join(", ")),
        (Op::Not, _) => format!("NOT {}", parts[0]),
        (Op::Negate, _) => format!("-({})", parts[0]),
        (Op::Case, _) => {
            let arms = parts.iter().tuples().map(|(when, then)| format!("WHEN {when} THEN {then}"));
            format!("CASE {} ELSE {} END", arms.format(" "), parts[parts.len() - 1])
        }
        (&Op::Floor { width, origin }, _) => floor(width, origin, &parts[0]),
        (Op::Lookup(_), _) => format!("lookup({})", parts.join(", ")),
        (Op::Call(name), _) if name == "extract" => format!("extract({})", parts.join(" FROM ")),
        (Op::Call(name), _) => format!("{}({})", expr::functions::written_name(name), parts.join(", ")),
        _ => format!("{}({})", format!("{op:?}").to_lowercase(), parts.join(", ")),
    }
}

fn floor(width: i64, origin: i64, time: &str) -> String {
    let span = |micros: i64| match micros % MINUTE {
        0 => format!("INTERVAL '{} minutes'", micros / MINUTE),
        _ => format!("INTERVAL '{} seconds'", micros as f64 / 1e6),
    };
    let units = [(MINUTE, "minute"), (HOUR, "hour"), (24 * HOUR, "day")];
    match units.iter().find(|(length, _)| *length == width) {
        _ if origin != 0 => {
            format!("date_bin({}, {time}, TIMESTAMP '1970-01-01' + {})", span(width), span(origin))
        }
        Some((_, unit)) => format!("date_trunc('{unit}', {time})"),
        None => format!("date_bin({}, {time})", span(width)),
    }
}

fn is_operator(op: &Op) -> bool {
    infix(op).is_some() || matches!(op, Op::IsNull | Op::In | Op::Not)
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
