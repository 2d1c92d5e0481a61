//! The aggregate functions, as DataFusion's binder sees them.
//!
//! Over a table they are only names and types: `gather` turns them into measures. Over the results of other
//! aggregates, and as window functions, they run here, and give the same types and the same exact answers.

mod binder;
mod copied;
mod moments;
mod numeric_moments;
mod only;
mod pairs;
mod pick;
mod quantile;
mod quantiles;
mod rows;
mod string_agg;

use std::ops::RangeInclusive;
use std::sync::{Arc, LazyLock};

use aggregate::{Fraction, Function, Percentile, Pick, Statistic};
use arrow::datatypes::{DataType, Field, FieldRef};
use datafusion::common::{Result, ScalarValue};
use datafusion::functions_aggregate::{all_default_aggregate_functions, count, min_max};
use expr::ValueType;

use datafusion::logical_expr::expr::{AggregateFunction, AggregateFunctionParams};
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, Expr, GroupsAccumulator, Signature, SortExpr, Volatility,
    lit,
};
use datafusion::physical_expr::expressions::Literal;

pub use self::binder::{scalar_functions, signatures};
use crate::SqlError;
use crate::typing::{decimal, is_address};
pub(crate) use only::{any_value, only_value};
pub(crate) use rows::{ROW, ROW_OR_NULL, gives_rows, in_rows, row, row_fields, row_functions};

/// DataFusion's own, which run above the aggregates. Its approximate ones state no bound.
const BORROWED: [&str; 5] = ["bit_and", "bit_or", "first_value", "grouping", "last_value"];

pub(crate) fn aggregate_functions() -> Vec<Arc<AggregateUDF>> {
    // The fraction is an argument. This one stands in for it until that has been read.
    let any = Fraction::new(0, 0).expect("0 is a fraction");
    let pick = |greatest, needs_value| Function::Pick(Pick { greatest, needs_value, needs_order: true });
    let ours = [
        ("count", Function::Count),
        ("sum", Function::Sum),
        ("avg", Function::Avg),
        ("min", Function::Min),
        ("max", Function::Max),
        ("bool_and", Function::Min),
        ("bool_or", Function::Max),
        ("var_pop", Function::VarPop),
        ("var_samp", Function::VarSamp),
        ("variance", Function::VarSamp),
        ("stddev_pop", Function::StddevPop),
        ("stddev_samp", Function::StddevSamp),
        ("stddev", Function::StddevSamp),
        ("quantile_disc", Function::QuantileDisc(any)),
        ("approx_quantile", Function::ApproxQuantile(any)),
        ("approx_count_distinct", Function::ApproxCountDistinct),
        ("approx_top_k", Function::ApproxTopK(1)),
        ("percentile_disc", Function::QuantileDisc(any)),
        ("percentile_cont", Function::PercentileCont(Percentile::MEDIAN)),
        ("median", Function::PercentileCont(Percentile::MEDIAN)),
        ("mode", Function::Mode { descending: false }),
        ("first", pick(false, false)),
        ("last", pick(true, false)),
        ("arg_min", pick(false, true)),
        ("min_by", pick(false, true)),
        ("arg_max", pick(true, true)),
        ("max_by", pick(true, true)),
    ];
    let ours = ours.into_iter().chain(Statistic::ALL.map(|(name, it)| (name, Function::Regression(it))));
    let signature = Signature::user_defined(Volatility::Immutable);
    let ours =
        ours.map(|(name, function)| Arc::new(Ours { name, function, signature: signature.clone() }.into()));
    let borrowed =
        all_default_aggregate_functions().into_iter().filter(|function| BORROWED.contains(&function.name()));
    borrowed.chain(ours).chain([string_agg::string_agg()]).collect()
}

fn find(name: &str) -> Option<&'static Arc<AggregateUDF>> {
    static ALL: LazyLock<Vec<Arc<AggregateUDF>>> = LazyLock::new(aggregate_functions);
    ALL.iter().find(|function| function.name() == name)
}

pub(crate) fn named(name: &str) -> Arc<AggregateUDF> {
    find(name).expect("it is built in").clone()
}

pub(crate) fn is_aggregate(name: &str) -> bool {
    find(name).is_some()
}

/// Whether an `ORDER BY` among the aggregate's arguments can mean nothing. In a quantile, a reader would take it to
/// say from which end to count.
pub(crate) fn ignores_order(name: &str) -> bool {
    use Function::{Avg, Count, Max, Min, Regression, StddevPop, StddevSamp, Sum, VarPop, VarSamp};
    match find(name).and_then(|function| function.inner().downcast_ref::<Ours>()) {
        Some(ours) => matches!(
            ours.function,
            Count | Sum | Avg | Min | Max | VarPop | VarSamp | StddevPop | StddevSamp | Regression(_)
        ),
        None => matches!(name, "bit_and" | "bit_or"),
    }
}

/// `count(*)`.
pub(crate) fn count_rows() -> Expr {
    named("count").call(vec![lit(1i64)])
}

/// What a call computes over a table's rows, and the one or two expressions that it computes it from.
pub(crate) fn function_of(call: &AggregateFunction) -> Result<(Function, &Expr, Option<&Expr>), SqlError> {
    let AggregateFunctionParams { args, distinct, order_by, null_treatment, .. } = &call.params;
    let (name, first) = (call.func.name(), &args[0]);
    if let Some(ours) = call.func.inner().downcast_ref::<Ours>() {
        let function = ours.resolve(*distinct, &args.iter().map(Expr::as_literal).collect::<Vec<_>>())?;
        let second = match function {
            Function::ApproxTopK(_) => args.get(2),
            Function::Regression(_) | Function::Pick(_) => args.get(1),
            _ => None,
        };
        return Ok((function, first, second));
    }
    let descending = order_by.first().is_some_and(|key| !key.asc);
    match (name, &order_by[..]) {
        ("bit_and", _) => Ok((Function::BitAnd, first, None)),
        ("bit_or", _) => Ok((Function::BitOr, first, None)),
        ("first_value" | "last_value", [key])
            if key.nulls_first == descending && null_treatment.is_none() =>
        {
            let pick = Pick {
                greatest: descending != (name == "last_value"),
                needs_value: false,
                needs_order: false,
            };
            Ok((Function::Pick(pick), first, Some(&key.expr)))
        }
        ("string_agg", [] | [_]) if *distinct && args[1].as_literal().is_some() => {
            let is_itself = |key: &SortExpr| uncast(&key.expr) == uncast(first);
            match order_by.iter().all(is_itself) {
                true => Ok((Function::StringAgg { descending }, first, Some(&args[1]))),
                false => Err(SqlError::BadSql(
                    "with DISTINCT, string_agg can be ordered only by its strings".into(),
                )),
            }
        }
        ("string_agg", _) => Err(SqlError::unsupported(
            "string_agg over a table's rows, unless with DISTINCT and one separator,",
        )),
        _ => Err(SqlError::unsupported(format!("{name} over a table's rows, in this form,"))),
    }
}

/// DataFusion has several types of string, and may have cast ours to another.
fn uncast(text: &Expr) -> &Expr {
    match text {
        Expr::Cast(cast) if matches!(cast.field.data_type(), DataType::LargeUtf8 | DataType::Utf8View) => {
            &cast.expr
        }
        _ => text,
    }
}

fn integer(value: &ScalarValue) -> Option<i64> {
    match *value {
        ScalarValue::Int16(whole) => whole.map(i64::from),
        ScalarValue::Int32(whole) => whole.map(i64::from),
        ScalarValue::Int64(whole) => whole,
        _ => None,
    }
}

fn fraction(value: Option<&ScalarValue>) -> Result<Fraction, SqlError> {
    let wrong = || SqlError::BadSql("a quantile must be a constant from 0 to 1".into());
    let (digits, scale) = match value {
        Some(&ScalarValue::Decimal128(Some(digits), _, scale)) => (digits, scale.unsigned_abs()),
        Some(value) if let Some(whole) = integer(value) => (whole.into(), 0),
        Some(&ScalarValue::Float64(Some(double))) => return Ok(Fraction::of_double(double)?),
        None => return Err(SqlError::unsupported("a quantile that is not a constant")),
        _ => return Err(wrong()),
    };
    Ok(Fraction::new(digits, scale)?)
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Ours {
    name: &'static str,
    function: Function,
    signature: Signature,
}

impl Ours {
    /// `constants` has a place for each argument. `syntax` has made the direction of a `WITHIN GROUP` the last.
    fn resolve(&self, distinct: bool, constants: &[Option<&ScalarValue>]) -> Result<Function, SqlError> {
        let second = constants.get(1).copied().flatten();
        let descending = constants[1..].last() == Some(&Some(&ScalarValue::Boolean(Some(true))));
        Ok(match self.function {
            Function::Count if distinct => Function::CountDistinct,
            Function::Min | Function::Max | Function::ApproxCountDistinct => self.function,
            _ if distinct => return Err(SqlError::unsupported(format!("{}(DISTINCT ...)", self.name))),
            Function::QuantileDisc(_) => Function::QuantileDisc(fraction(second)?),
            Function::ApproxQuantile(_) => Function::ApproxQuantile(fraction(second)?),
            Function::ApproxTopK(_) => {
                let k = second.and_then(integer).unwrap_or(0);
                let function = Function::ApproxTopK(k.try_into().unwrap_or(0));
                function.ty(Some(ValueType::BigInt)).map(|_| function)?
            }
            Function::Mode { .. } => Function::Mode { descending },
            Function::PercentileCont(_) if constants.len() > 1 => match second {
                Some(&ScalarValue::Float64(Some(q))) => {
                    Function::PercentileCont(Percentile::new(q, descending)?)
                }
                _ => return Err(SqlError::unsupported("a percentile that is NULL or not a constant")),
            },
            function => function,
        })
    }

    fn called_with(&self, args: &AccumulatorArgs) -> Result<Function, SqlError> {
        let constants =
            args.exprs.iter().map(|argument| argument.downcast_ref::<Literal>().map(Literal::value));
        self.resolve(args.is_distinct, &constants.collect::<Vec<_>>())
    }

    /// DataFusion's function, where that is already exact, and whether it must count each value once.
    fn delegate(&self, distinct: bool) -> Option<(Arc<AggregateUDF>, bool)> {
        match self.function {
            Function::Count => Some((count::count_udaf(), distinct)),
            Function::ApproxCountDistinct => Some((count::count_udaf(), true)),
            Function::Min => Some((min_max::min_udaf(), false)),
            Function::Max => Some((min_max::max_udaf(), false)),
            _ => None,
        }
    }

    fn arguments(&self) -> RangeInclusive<usize> {
        match self.function {
            Function::QuantileDisc(_) | Function::ApproxQuantile(_) => 2..=2,
            Function::Regression(_) | Function::Pick(_) => 2..=2,
            Function::ApproxTopK(_) => 2..=3,
            Function::PercentileCont(_) if self.name != "median" => 2..=3,
            Function::Mode { .. } => 1..=2,
            _ => 1..=1,
        }
    }

    fn keeps_values(&self) -> bool {
        use Function::{ApproxQuantile, Mode, PercentileCont, QuantileDisc};
        matches!(self.function, QuantileDisc(_) | ApproxQuantile(_) | PercentileCont(_) | Mode { .. })
    }
}

impl AggregateUDFImpl for Ours {
    fn name(&self) -> &str {
        self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn coerce_types(&self, arguments: &[DataType]) -> Result<Vec<DataType>> {
        let takes_doubles = matches!(self.function, Function::Regression(_) | Function::PercentileCont(_));
        let typed = |ty: &DataType| match ty {
            _ if takes_doubles && (ty.is_numeric() || ty.is_null()) => DataType::Float64,
            // PostgreSQL has these for `inet` only.
            _ if is_address(ty) && matches!(self.function, Function::Min | Function::Max) => {
                ValueType::Inet.arrow()
            }
            DataType::Null => DataType::Int64,
            _ => ty.clone(),
        };
        Ok(arguments.iter().map(typed).collect())
    }

    fn return_type(&self, arguments: &[DataType]) -> Result<DataType> {
        let has_weight = matches!(self.function, Function::ApproxTopK(_)) && arguments.len() == 3;
        if has_weight && !arguments[2].is_integer() {
            return Err(SqlError::BadSql("the weight of approx_top_k must be an integer".into()).into());
        }
        if !self.arguments().contains(&arguments.len()) {
            let wanted = *self.arguments().start();
            return Err(SqlError::BadSql(format!("{} takes {wanted} argument(s)", self.name)).into());
        }
        if matches!(self.function, Function::Regression(_))
            && arguments != [DataType::Float64, DataType::Float64]
        {
            return Err(SqlError::BadSql(format!("{} needs two numbers", self.name)).into());
        }
        if self.name.starts_with("bool_") && arguments[0] != DataType::Boolean {
            return Err(SqlError::BadSql(format!("{} needs a BOOLEAN", self.name)).into());
        }
        let argument = ValueType::from_arrow(&arguments[0]).map_err(SqlError::from)?;
        Ok(match self.function.ty(Some(argument)).map_err(SqlError::from)? {
            ValueType::HUGEINT if !argument.is_integer() && argument != ValueType::HUGEINT => {
                match arguments[0] {
                    DataType::UInt64 => ValueType::HUGEINT.arrow(),
                    _ => decimal(38, 0),
                }
            }
            // It may have a time zone.
            ValueType::Timestamp => arguments[0].clone(),
            ty => ty.arrow(),
        })
    }

    fn is_nullable(&self) -> bool {
        !matches!(
            self.function,
            Function::Count | Function::ApproxCountDistinct | Function::Regression(Statistic::Count)
        )
    }

    fn default_value(&self, ty: &DataType) -> Result<ScalarValue> {
        if self.is_nullable() { ty.try_into() } else { ScalarValue::new_zero(ty) }
    }

    fn accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        if let Some((function, is_distinct)) = self.delegate(args.is_distinct) {
            let is_text = args.return_type().is_string();
            let inner = function.accumulator(AccumulatorArgs { is_distinct, ..args })?;
            return Ok(if is_text { Box::new(copied::Copied(inner)) } else { inner });
        }
        let (argument, result) = (args.expr_fields[0].data_type(), args.return_type().clone());
        Ok(match self.called_with(&args)? {
            function if self.keeps_values() => Box::new(quantile::Quantile::new(function, result)),
            Function::Regression(statistic) => Box::new(pairs::Pairs::new(statistic)),
            Function::Pick(pick) => {
                Box::new(pick::Picked::new(pick, argument, args.expr_fields[1].data_type())?)
            }
            Function::ApproxTopK(_) => {
                return Err(SqlError::unsupported("approx_top_k other than over a table's rows").into());
            }
            function if argument.is_floating() => Box::new(moments::Moments::new(function)),
            function => Box::new(numeric_moments::NumericMoments::new(function, result)),
        })
    }

    /// Any other function gets an accumulator for each group. DataFusion's extremes for all groups at once lose a NaN.
    fn groups_accumulator_supported(&self, args: AccumulatorArgs) -> bool {
        let is_plain = args.return_type().is_integer() || args.return_type().is_decimal();
        match self.delegate(args.is_distinct) {
            Some((function, is_distinct)) => {
                is_plain && !is_distinct && function.groups_accumulator_supported(args)
            }
            None => quantiles::Quantiles::serves(self.function),
        }
    }

    fn create_groups_accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn GroupsAccumulator>> {
        match self.delegate(args.is_distinct) {
            Some((function, _)) => function.create_groups_accumulator(args),
            None => {
                Ok(Box::new(quantiles::Quantiles::new(self.called_with(&args)?, args.return_type().clone())))
            }
        }
    }

    fn create_sliding_accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        match self.delegate(args.is_distinct) {
            Some((function, is_distinct)) => {
                function.create_sliding_accumulator(AccumulatorArgs { is_distinct, ..args })
            }
            None => self.accumulator(args),
        }
    }

    fn state_fields(&self, args: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        if let Some((function, is_distinct)) = self.delegate(args.is_distinct) {
            return function.state_fields(StateFieldsArgs { is_distinct, ..args });
        }
        let types = match self.function {
            _ if self.keeps_values() => vec![DataType::new_list(args.return_type().clone(), true)],
            Function::Regression(_) => vec![DataType::Binary; pairs::TOTALS],
            Function::Pick(_) => args.input_fields.iter().map(|field| field.data_type().clone()).collect(),
            _ if args.return_type().is_floating() => vec![DataType::Binary; moments::TOTALS],
            _ => vec![DataType::Binary],
        };
        let field = |(place, ty)| Arc::new(Field::new(format!("{}[{place}]", args.name), ty, true));
        Ok(types.into_iter().enumerate().map(field).collect())
    }
}
