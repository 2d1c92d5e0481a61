//! Brings the inputs of a union to the same types. Every set operation is built on one.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::{Expr, LogicalPlan, Projection, Union};
use datafusion::optimizer::analyzer::type_coercion::TypeCoercionRewriter;

use super::numbers::type_by_kind;
use super::rules::{common_type, leading_type, read_in_column};
use super::{Budget, Kind, cast_to};
use crate::algebra;

/// The `UNION ALL` of whole queries. Each column has the kind in which theirs meet.
pub(crate) fn union_of_queries(inputs: Vec<LogicalPlan>, budget: &Budget) -> Result<LogicalPlan> {
    budget.spend(Budget::OPERATOR)?;
    let of_column =
        |place| inputs.iter().filter_map(|input| Kind::of_field(input.schema().field(place))).max();
    let kinds: Vec<_> = (0..inputs[0].schema().fields().len()).map(of_column).collect();
    let mut plan = type_union(inputs.into_iter().map(Arc::new).collect(), &kinds)?;
    if let LogicalPlan::Union(union) = &mut plan {
        let fields = union.schema.iter().zip(kinds).map(|((table, field), kind)| {
            let other = kind.filter(|_| kind != Kind::of_field(field));
            (table.cloned(), other.map_or_else(|| field.clone(), |kind| kind.mark_field(field).into()))
        });
        union.schema = DFSchema::new_with_metadata(fields.collect(), Default::default())?.into();
    }
    Ok(plan)
}

pub(super) fn type_union(inputs: Vec<Arc<LogicalPlan>>, kinds: &[Option<Kind>]) -> Result<LogicalPlan> {
    let written = column_types(&inputs);
    let inputs = inputs.iter().map(|input| read_literals(input, &written)).collect::<Result<Vec<_>>>()?;
    let of_column = |(place, types): (usize, &Vec<_>)| {
        type_by_kind(kinds.get(place).copied().flatten(), types).or_else(|| common_type(types))
    };
    let types: Vec<_> = column_types(&inputs).iter().enumerate().map(of_column).collect();
    let inputs = inputs.into_iter().map(|input| cast_columns(input, &types)).collect::<Result<_>>()?;
    TypeCoercionRewriter::coerce_union(Union::try_new_with_loose_types(inputs)?)
}

/// For each column, its type in each input.
fn column_types(inputs: &[Arc<LogicalPlan>]) -> Vec<Vec<DataType>> {
    let of_column =
        |place| inputs.iter().map(|input| input.schema().field(place).data_type().clone()).collect();
    (0..inputs[0].schema().fields().len()).map(of_column).collect()
}

/// Gives each column that is a literal in quotes the type that it has in the other inputs.
fn read_literals(input: &Arc<LogicalPlan>, types: &[Vec<DataType>]) -> Result<Arc<LogicalPlan>> {
    let mut columns = algebra::columns(input);
    for (place, column) in input.schema().columns().into_iter().enumerate() {
        if let (Some(mut value), Some(beside)) = (quoted(input, place), leading_type(&types[place])) {
            read_in_column(&mut value, beside)?;
            columns[place] = value.alias_qualified(column.relation, column.name);
        }
    }
    if columns.iter().all(|column| column.try_as_col().is_some()) {
        return Ok(input.clone());
    }
    Ok(Arc::new(LogicalPlan::Projection(Projection::try_new(columns, input.clone())?)))
}

/// The string that the select list has at `place`, if it has one.
pub(super) fn quoted(plan: &LogicalPlan, place: usize) -> Option<Expr> {
    match plan {
        LogicalPlan::Limit(_) | LogicalPlan::Sort(_) => quoted(plan.inputs()[0], place),
        LogicalPlan::Projection(list) => match list.expr[place].clone().unalias() {
            Expr::Column(column) => quoted(&list.input, list.input.schema().maybe_index_of_column(&column)?),
            other => matches!(other, Expr::Literal(ScalarValue::Utf8(_), _)).then_some(other),
        },
        _ => None,
    }
}

pub(super) fn cast_columns(plan: Arc<LogicalPlan>, types: &[Option<DataType>]) -> Result<Arc<LogicalPlan>> {
    if types.iter().all(Option::is_none) {
        return Ok(plan);
    }
    let schema: &DFSchema = plan.schema();
    let columns =
        schema.columns().into_iter().zip(types).map(|(column, ty)| match ty {
            Some(ty) => Ok(cast_to(Expr::Column(column.clone()), ty, schema)?
                .alias_qualified(column.relation, column.name)),
            None => Ok(Expr::Column(column)),
        });
    let columns = columns.collect::<Result<_>>()?;
    Ok(Arc::new(LogicalPlan::Projection(Projection::try_new(columns, plan)?)))
}
