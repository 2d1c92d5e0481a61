//! Makes values that SQL takes for equal look equal to DataFusion, which sorts, groups and joins by their bits.
//!
//! A double is given its one form, with one NaN and no -0, wherever it is made. An interval cannot be, since
//! `1 day` and `24 hours` are equal but have different fields. So it is measured or checked where it is a key.
//! Nor can the doubles of a look-up table, which are stored exactly. They are given their one form where they are keys, and so are numerics.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BooleanArray, Decimal256Array};
use arrow::datatypes::{DataType, Decimal256Type, DecimalType, Float64Type, i256};
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{
    ColumnarValue, Expr, ExprSchemable, LogicalPlan, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
    Sort, SortExpr, Volatility, WindowFrameUnits, lit,
};
use expr::{Numeric, Numerics, ValueType, comparable, distinguishable};

use crate::SqlError;
use crate::algebra::by_all_columns;
use crate::error::to_datafusion;
use crate::gather::Leaf;
use crate::typing::{NUMERIC, RANGE_KEY};

pub(super) const KEY: &str = "key";

/// Whether -0 is kept apart from 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Zeros {
    One,
    Two,
}

impl Zeros {
    pub fn of(stages: &[LogicalPlan]) -> Self {
        let mut gathers = stages.iter().flat_map(Leaf::all_of);
        match gathers.any(|gather| gather.has_stored_doubles) {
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
        concerned = concerned || expr.exists(|node| Ok(is_odd_double(node) || makes_forms(node)))?;
        Ok(TreeNodeRecursion::Continue)
    })?;
    let reads_forms =
        |input: &&LogicalPlan| input.schema().fields().iter().any(|field| has_forms(field.data_type()));
    if !concerned && !plan.inputs().iter().any(reads_forms) {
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

/// For a sort by all columns, the further keys that tell rows apart which differ only in their zeros.
pub(super) fn signs_of(sort: &Sort) -> Vec<SortExpr> {
    let mut columns = Vec::from_iter(by_all_columns(&sort.input).into_iter().map(|key| key.expr));
    let has_all = columns.iter().all(|column| sort.expr.iter().any(|key| key.expr == *column));
    columns.retain(|it| has_all && it.get_type(sort.input.schema()).is_ok_and(|ty| ty == DataType::Float64));
    columns.into_iter().map(|column| Key::Sign.call(column).sort(true, false)).collect()
}

/// Whether equal values may differ.
fn has_forms(ty: &DataType) -> bool {
    matches!(*ty, DataType::Interval(_) | NUMERIC)
}

fn makes_forms(expr: &Expr) -> bool {
    matches!(expr, Expr::ScalarFunction(call) if call.func.return_type(&[]).is_ok_and(|ty| has_forms(&ty)))
}

fn is_odd_double(expr: &Expr) -> bool {
    matches!(expr, Expr::Literal(ScalarValue::Float64(Some(x)), _) if x.is_nan() || *x == 0.0)
}

fn settle(mut expr: Expr, schema: &DFSchema, zeros: Zeros) -> Result<Expr> {
    // Under `One` no double is touched.
    let zeros = if passes_on(&expr) { Zeros::One } else { zeros };
    let order = match &mut expr {
        Expr::AggregateFunction(call) => {
            call.params.order_by.iter_mut().map(|key| (&mut key.expr, Key::Numeric)).collect()
        }
        Expr::WindowFunction(call) => {
            let window = &mut call.params;
            // Typing has left no other `RANGE` of numerics.
            let has_distance = window.window_frame.units == WindowFrameUnits::Range;
            let order = window
                .order_by
                .iter_mut()
                .map(|key| (&mut key.expr, if has_distance { Key::OfRange } else { Key::Numeric }));
            order.chain(window.partition_by.iter_mut().map(|key| (key, Key::Numeric))).collect()
        }
        _ => Vec::new(),
    };
    for (value, key) in order {
        if value.get_type(schema)? == NUMERIC {
            *value = key.call(std::mem::take(value));
        }
    }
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

/// What stands for an interval, a double or a numeric that is a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Key {
    /// Where the key is only compared.
    Length,
    /// Where it is also part of the answer. Only those are let through whose fields order as their lengths do.
    Itself,
    Double,
    /// What tells a double's two zeros apart.
    Sign,
    Numeric,
    /// A numeric to which a frame adds its distance.
    OfRange,
}

impl Key {
    fn of(self, expr: Expr, schema: &DFSchema, zeros: Zeros) -> Result<Expr> {
        // A constant has its one form already, and some arguments must stay constants.
        let varies = || expr.clone().unalias().as_literal().is_none();
        let key = match expr.get_type(schema)? {
            DataType::Interval(_) => self,
            // The binder has trimmed those that are part of the answer.
            NUMERIC if self == Self::Length => Self::Numeric,
            DataType::Float64 if zeros == Zeros::Two && varies() => Self::Double,
            _ => return Ok(expr),
        };
        Ok(key.call(expr))
    }

    fn call(self, expr: Expr) -> Expr {
        ScalarUDF::from(KeyFunction(self, Signature::any(1, Volatility::Immutable))).call(vec![expr])
    }
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct KeyFunction(Key, Signature);

impl ScalarUDFImpl for KeyFunction {
    fn name(&self) -> &str {
        KEY
    }

    fn signature(&self) -> &Signature {
        &self.1
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(match self.0 {
            Key::Length => ValueType::HUGEINT.arrow(),
            Key::Itself => ValueType::Interval.arrow(),
            Key::Double => DataType::Float64,
            Key::Sign => DataType::Boolean,
            Key::Numeric => NUMERIC,
            Key::OfRange => RANGE_KEY,
        })
    }

    fn invoke_with_args(&self, mut call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let values = call.args.swap_remove(0).into_array(call.number_rows)?;
        Ok(ColumnarValue::Array(match self.0 {
            Key::Sign => Arc::new(BooleanArray::from_unary(
                values.as_primitive::<Float64Type>(),
                f64::is_sign_positive,
            )),
            Key::OfRange => of_one_scale(&values).map_err(SqlError::from)?,
            Key::Length | Key::Double | Key::Numeric => comparable(&values).map_err(to_datafusion)?,
            Key::Itself => distinguishable(&values).map(|()| values).map_err(to_datafusion)?,
        }))
    }
}

fn of_one_scale(values: &ArrayRef) -> expr::Result<ArrayRef> {
    let DataType::Decimal256(precision, scale) = RANGE_KEY else { unreachable!("it is a constant") };
    let digits = |number: Numeric| {
        let number = Some(number.trimmed()).filter(|number| number.scale() <= scale as u32)?;
        let digits = i256::from_string(&number.large_at(scale as u32).to_string())?;
        Decimal256Type::is_valid_decimal_precision(digits, precision - 1).then_some(digits)
    };
    let refusal = || {
        expr::Error::Unsupported("a RANGE over a key of so many digits, unless it is rounded first,".into())
    };
    let numbers = Numerics::new(values)?;
    let all = (0..values.len())
        .map(|row| numbers.get(row)?.map(|number| digits(number).ok_or_else(refusal)).transpose());
    Ok(Arc::new(all.collect::<expr::Result<Decimal256Array>>()?.with_data_type(RANGE_KEY)))
}
