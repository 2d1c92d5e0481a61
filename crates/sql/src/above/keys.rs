//! Makes values that SQL takes for equal look equal to DataFusion, which sorts, groups and joins by their bits.
//!
//! A double is given its one form, with one NaN and no -0, wherever it is made. An interval cannot be, since
//! `1 day` and `24 hours` are equal but have different fields. So it is measured or checked where it is a key.
//! Nor can the doubles of a look-up table, which are stored exactly. They are given their one form where they are keys.

use arrow::array::ArrayRef;
use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{
    ColumnarValue, Expr, ExprSchemable, LogicalPlan, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
    Volatility, lit,
};
use expr::{ValueType, comparable, distinguishable};
use layout::{Schema, Type};

use crate::error::to_datafusion;
use crate::gather::Leaf;

/// Whether -0 is kept apart from 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Zeros {
    One,
    Two,
}

impl Zeros {
    pub fn of(stages: &[LogicalPlan]) -> Self {
        let has_doubles =
            |schema: &Schema| schema.ids().any(|column| schema.column(column).ty == Type::Double);
        let mut gathers = stages.iter().flat_map(Leaf::all_of);
        match gathers.any(|gather| gather.table.schema.is_lookup() && has_doubles(&gather.table.schema)) {
            true => Self::Two,
            false => Self::One,
        }
    }

    /// Above an aggregate there is one zero, whatever else the statement reads.
    pub fn made_by(self, operator: &LogicalPlan) -> Result<Self> {
        let aggregates = |node: &LogicalPlan| {
            let reads_log = Leaf::of(node).is_some_and(|gather| !gather.table.schema.is_lookup());
            let LogicalPlan::Aggregate(aggregate) = node else { return Ok(reads_log) };
            Ok(!aggregate.aggr_expr.iter().any(|call| passes_on(&call.clone().unalias())))
        };
        Ok(if self == Self::One || operator.exists(aggregates)? { Self::One } else { Self::Two })
    }

    pub fn apply(self, array: ArrayRef) -> Result<ArrayRef> {
        if self == Self::One { canonical(array) } else { Ok(array) }
    }
}

/// Whether it is the call that hands on a subquery's value, and no aggregate of the user's.
fn passes_on(call: &Expr) -> bool {
    matches!(call, Expr::AggregateFunction(call) if call.func.name() == "any_value")
}

fn canonical(array: ArrayRef) -> Result<ArrayRef> {
    Ok(if *array.data_type() == DataType::Float64 {
        comparable(&array).map_err(to_datafusion)?
    } else {
        array
    })
}

/// Runs after `checked`, which leaves only the literals that stand alone.
pub(super) fn settle_keys(plan: LogicalPlan, zeros: Zeros) -> Result<Transformed<LogicalPlan>> {
    let mut concerned = zeros == Zeros::Two;
    plan.apply_expressions(|expr| {
        concerned = concerned || expr.exists(|node| Ok(is_odd_double(node) || makes_interval(node)))?;
        Ok(TreeNodeRecursion::Continue)
    })?;
    let has_interval =
        |input: &&LogicalPlan| input.schema().fields().iter().any(|field| is_interval(field.data_type()));
    if !concerned && !plan.inputs().iter().any(has_interval) {
        return Ok(Transformed::no(plan));
    }
    let schema = merge_schema(&plan.inputs());
    let names = NamePreserver::new(&plan);
    let keyed = match plan {
        LogicalPlan::Sort(_) | LogicalPlan::Join(_) => Some(Key::Length),
        LogicalPlan::Aggregate(_) => Some(Key::Itself),
        _ => None,
    };
    plan.map_expressions(|expr| {
        let name = names.save(&expr);
        let settled = expr.transform_up(|node| settle(node, &schema, zeros).map(Transformed::yes))?.data;
        let is_call = matches!(settled.clone().unalias(), Expr::AggregateFunction(_));
        let settled = match keyed {
            Some(key) if !is_call => key.of(settled, &schema, zeros)?,
            _ => settled,
        };
        Ok(Transformed::yes(name.restore(settled)))
    })
}

fn is_interval(ty: &DataType) -> bool {
    matches!(ty, DataType::Interval(_))
}

fn makes_interval(expr: &Expr) -> bool {
    matches!(expr, Expr::ScalarFunction(call) if call.func.return_type(&[]).is_ok_and(|ty| is_interval(&ty)))
}

fn is_odd_double(expr: &Expr) -> bool {
    matches!(expr, Expr::Literal(ScalarValue::Float64(Some(x)), _) if x.is_nan() || *x == 0.0)
}

fn settle(mut expr: Expr, schema: &DFSchema, zeros: Zeros) -> Result<Expr> {
    // Under `One` no double is touched.
    let zeros = if passes_on(&expr) { Zeros::One } else { zeros };
    let keys: Vec<&mut Expr> = match &mut expr {
        Expr::Literal(double @ ScalarValue::Float64(_), _) => {
            return Ok(lit(ScalarValue::try_from_array(&canonical(double.to_array()?)?, 0)?));
        }
        Expr::AggregateFunction(call) => {
            let compares = call.params.distinct || compares(call.func.name());
            let is_double =
                |argument: &Expr| argument.get_type(schema).is_ok_and(|ty| ty == DataType::Float64);
            let arguments = call.params.args.iter_mut().filter(|argument| compares || is_double(argument));
            arguments.chain(call.params.order_by.iter_mut().map(|key| &mut key.expr)).collect()
        }
        Expr::WindowFunction(call) => {
            let compares = call.params.distinct || compares(call.fun.name());
            let arguments = call.params.args.iter_mut().filter(|_| compares);
            let order = call.params.order_by.iter_mut().map(|key| &mut key.expr);
            arguments.chain(&mut call.params.partition_by).chain(order).collect()
        }
        _ => Vec::new(),
    };
    for key in keys {
        *key = Key::Itself.of(std::mem::take(key), schema, zeros)?;
    }
    Ok(expr)
}

/// Whether an aggregate or a window function compares its arguments, and does not just count or pass them on.
fn compares(name: &str) -> bool {
    !matches!(name, "count" | "lag" | "lead" | "first_value" | "last_value" | "nth_value")
}

/// What stands for an interval or a double that is a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Key {
    /// Where the key is only compared.
    Length,
    /// Where it is also part of the answer. Only those are let through whose fields order as their lengths do.
    Itself,
    Double,
}

impl Key {
    fn of(self, expr: Expr, schema: &DFSchema, zeros: Zeros) -> Result<Expr> {
        // A constant has its one form already, and some arguments must stay constants.
        let varies = || expr.clone().unalias().as_literal().is_none();
        let key = match expr.get_type(schema)? {
            DataType::Interval(_) => self,
            DataType::Float64 if zeros == Zeros::Two && varies() => Self::Double,
            _ => return Ok(expr),
        };
        Ok(ScalarUDF::from(KeyFunction(key, Signature::any(1, Volatility::Immutable))).call(vec![expr]))
    }
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct KeyFunction(Key, Signature);

impl ScalarUDFImpl for KeyFunction {
    fn name(&self) -> &str {
        "key"
    }

    fn signature(&self) -> &Signature {
        &self.1
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(match self.0 {
            Key::Length => ValueType::HUGEINT.arrow(),
            Key::Itself => ValueType::Interval.arrow(),
            Key::Double => DataType::Float64,
        })
    }

    fn invoke_with_args(&self, mut call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let values = call.args.swap_remove(0).into_array(call.number_rows)?;
        Ok(ColumnarValue::Array(match self.0 {
            Key::Length | Key::Double => comparable(&values).map_err(to_datafusion)?,
            Key::Itself => distinguishable(&values).map(|()| values).map_err(to_datafusion)?,
        }))
    }
}
