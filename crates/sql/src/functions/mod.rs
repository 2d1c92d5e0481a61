//! The aggregate functions, as DataFusion's binder sees them.
//!
//! Over a table they are only names and types: `gather` turns them into measures. Over the results of other
//! aggregates, and as window functions, they run here, and give the same types and the same exact answers.

mod copied;
mod moments;
mod only;
mod pairs;
mod percentile;
mod quantile;
mod string_agg;

use std::sync::{Arc, LazyLock};

use aggregate::{Fraction, Function, ValueType};
use arrow::datatypes::{DataType, Field, FieldRef};
use datafusion::common::{Result, ScalarValue};
use datafusion::functions_aggregate::{all_default_aggregate_functions, count, min_max};

use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, Expr, Signature, Volatility, lit,
};
use datafusion::physical_expr::expressions::Literal;

use crate::SqlError;
use crate::typing::decimal;
pub(crate) use only::{any_value, only_value};

/// DataFusion's own, which we offer above the aggregates only. Its approximate ones state no bound.
const BORROWED: [&str; 5] = ["bit_and", "bit_or", "first_value", "grouping", "last_value"];

pub(crate) fn aggregate_functions() -> Vec<Arc<AggregateUDF>> {
    // The fraction is an argument. This one stands in for it until that has been read.
    let any = Fraction::new(0, 0).expect("0 is a fraction");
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
    ];
    let signature = Signature::user_defined(Volatility::Immutable);
    let ours =
        ours.map(|(name, function)| Arc::new(Ours { name, function, signature: signature.clone() }.into()));
    let borrowed =
        all_default_aggregate_functions().into_iter().filter(|function| BORROWED.contains(&function.name()));
    borrowed
        .chain(ours)
        .chain(pairs::functions())
        .chain([percentile::percentile_cont(), string_agg::string_agg()])
        .collect()
}

pub(crate) fn named(name: &str) -> Arc<AggregateUDF> {
    static ALL: LazyLock<Vec<Arc<AggregateUDF>>> = LazyLock::new(aggregate_functions);
    ALL.iter().find(|function| function.name() == name).expect("it is built in").clone()
}

/// `count(*)`.
pub(crate) fn count_rows() -> Expr {
    named("count").call(vec![lit(1i64)])
}

/// What a call computes, given the value of its second argument if that is a constant.
pub(crate) fn function_of(
    called: &AggregateUDF,
    distinct: bool,
    second: Option<&ScalarValue>,
) -> Result<Function, SqlError> {
    let ours = called.inner().downcast_ref::<Ours>();
    let ours = ours.ok_or_else(|| SqlError::unsupported(format!("{} over a table's rows", called.name())))?;
    ours.resolve(distinct, second)
}

fn fraction(value: Option<&ScalarValue>) -> Result<Fraction, SqlError> {
    let wrong = || SqlError::BadSql("a quantile must be a constant from 0 to 1".into());
    let (digits, scale) = match value {
        Some(&ScalarValue::Decimal128(Some(digits), _, scale)) => (digits, scale.unsigned_abs()),
        Some(&ScalarValue::Int64(Some(whole))) => (whole.into(), 0),
        // A double means its shortest decimal digits: 0.1, not the binary fraction just above it.
        Some(ScalarValue::Float64(Some(double))) => {
            let text = double.to_string();
            let places = text.split_once('.').map_or(0, |(_, places)| places.len());
            (text.replace('.', "").parse().map_err(|_| wrong())?, places.try_into().map_err(|_| wrong())?)
        }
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
    fn resolve(&self, distinct: bool, second: Option<&ScalarValue>) -> Result<Function, SqlError> {
        Ok(match self.function {
            Function::Count if distinct => Function::CountDistinct,
            Function::Min | Function::Max | Function::ApproxCountDistinct => self.function,
            _ if distinct => return Err(SqlError::unsupported(format!("{}(DISTINCT ...)", self.name))),
            Function::QuantileDisc(_) => Function::QuantileDisc(fraction(second)?),
            Function::ApproxQuantile(_) => Function::ApproxQuantile(fraction(second)?),
            Function::ApproxTopK(_) => {
                let k = if let Some(&ScalarValue::Int64(Some(k))) = second { k } else { 0 };
                let function = Function::ApproxTopK(k.try_into().unwrap_or(0));
                function.ty(Some(ValueType::BigInt)).map(|_| function)?
            }
            function => function,
        })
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

    fn is_quantile(&self) -> bool {
        matches!(self.function, Function::QuantileDisc(_) | Function::ApproxQuantile(_))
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
        let typed = |ty: &DataType| if ty.is_null() { DataType::Int64 } else { ty.clone() };
        Ok(arguments.iter().map(typed).collect())
    }

    fn return_type(&self, arguments: &[DataType]) -> Result<DataType> {
        let is_top_k = matches!(self.function, Function::ApproxTopK(_));
        let wanted = 1 + usize::from(self.is_quantile() || is_top_k);
        let has_weight = is_top_k && arguments.len() == 3;
        if has_weight && !arguments[2].is_integer() {
            return Err(SqlError::BadSql("the weight of approx_top_k must be an integer".into()).into());
        }
        if arguments.len() != wanted && !has_weight {
            return Err(SqlError::BadSql(format!("{} takes {wanted} argument(s)", self.name)).into());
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
        !matches!(self.function, Function::Count | Function::ApproxCountDistinct)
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
        let second =
            args.exprs.get(1).and_then(|second| second.downcast_ref::<Literal>()).map(Literal::value);
        let (argument, result) = (args.expr_fields[0].data_type(), args.return_type().clone());
        Ok(match self.resolve(args.is_distinct, second)? {
            Function::QuantileDisc(q) | Function::ApproxQuantile(q) => {
                Box::new(quantile::Quantile::new(q, result))
            }
            Function::ApproxTopK(_) => {
                return Err(SqlError::unsupported("approx_top_k other than over a table's rows").into());
            }
            function => Box::new(moments::Moments::new(function, argument, result)),
        })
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
        let types = match self.is_quantile() {
            true => vec![DataType::new_list(args.return_type().clone(), true)],
            false => vec![DataType::Binary; moments::TOTALS],
        };
        let field = |(place, ty)| Arc::new(Field::new(format!("{}[{place}]", args.name), ty, true));
        Ok(types.into_iter().enumerate().map(field).collect())
    }
}
