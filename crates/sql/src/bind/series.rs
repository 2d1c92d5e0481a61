//! `generate_series`, the one function that gives rows.

use std::mem::take;

use arrow::datatypes::DataType;
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlanBuilder, cast, lit};
use datafusion::sql::sqlparser::ast::{
    self, FunctionArg, FunctionArgExpr, FunctionArguments, Ident, ObjectName, SelectItem, TableAlias,
    TableFactor, TableWithJoins,
};
use expr::ValueType;

use super::from::Relation;
use super::scope::Scope;
use super::wanted::{time_among, wanted_by_series};
use super::{Binder, outputs, unsupported, wrong};
use crate::above::Series;
use crate::algebra;
use crate::syntax::folded;
use crate::typing::{Kind, NUMERIC, fold_all, is_instant, marked, read_literal};

const NAME: &str = "generate_series";

fn is_series(name: &ObjectName) -> bool {
    matches!(&name.0[..], [only] if only.as_ident().is_some_and(|name| folded(name) == NAME))
}

/// `SELECT generate_series(...)`, with no `FROM`, is short for selecting from it.
pub(super) fn move_to_from(select: &mut ast::Select) {
    let (true, [SelectItem::UnnamedExpr(item) | SelectItem::ExprWithAlias { expr: item, .. }]) =
        (select.from.is_empty() && select.selection.is_none(), &mut select.projection[..])
    else {
        return;
    };
    let mut item = item;
    while let ast::Expr::Cast { expr, .. } | ast::Expr::Nested(expr) = item {
        item = expr;
    }
    if let ast::Expr::Function(ast::Function { name, args: FunctionArguments::List(list), .. }) = item
        && is_series(name)
    {
        let (name, args) = (name.clone(), take(&mut list.args));
        let relation =
            TableFactor::Function { lateral: false, name, args, with_ordinality: false, alias: None };
        select.from.push(TableWithJoins { relation, joins: Vec::new() });
        *item = ast::Expr::Identifier(Ident::new(NAME));
    }
}

impl Binder<'_> {
    /// Its arguments may read the columns of `scope`, as a `LATERAL` subquery may.
    pub(super) fn table_function(
        &self,
        name: ObjectName,
        arguments: Vec<FunctionArg>,
        alias: Option<&TableAlias>,
        scope: &Scope,
    ) -> Result<Relation> {
        if !is_series(&name) {
            return unsupported(format!("the table function {name}"));
        }
        let plain = |argument| match argument {
            FunctionArg::Unnamed(FunctionArgExpr::Expr(value)) => Ok(value),
            other => unsupported(format!("the argument {other}")),
        };
        let arguments = arguments.into_iter().map(plain).collect::<Result<_>>()?;
        let mut arguments = self.series_arguments(arguments, &scope.inner(Vec::new()))?;
        match arguments.len() {
            2 => arguments.push(lit(1i32)),
            3 => {}
            _ => return wrong("generate_series takes a start, a stop and perhaps a step"),
        }
        let schema = DFSchema::empty_ref();
        let mut written = arguments.iter().filter_map(|it| it.get_type(schema).ok());
        if let Some(decimal) = written.find(|ty| matches!(ty, DataType::Decimal128(..))) {
            arguments.iter_mut().try_for_each(|it| read_literal(it, &decimal))?;
        }
        // Any other string is read by the type that it is cast to, which a column would hide.
        let strings: Vec<_> = arguments
            .iter()
            .map(|it| matches!(it, Expr::Literal(ScalarValue::Utf8(_), _)).then(|| it.clone()))
            .collect();
        let step = arguments[2].clone();
        let unnamed = |value| (String::new(), value);
        let one_row = LogicalPlanBuilder::empty(true).build()?;
        let written = self.project(one_row, arguments.into_iter().map(unnamed).collect())?;
        let types = types(&written.schema().iter().map(|(_, field)| field.data_type()).collect::<Vec<_>>())?;
        let values =
            strings.into_iter().zip(outputs(&written)).map(|(string, (_, column))| string.unwrap_or(column));
        let kind = written.schema().fields().iter().filter_map(|field| Kind::of_field(field)).max();
        let ty = types[0].clone();
        let typer = self.typer(written.schema());
        let typed = |(value, ty): (Expr, DataType)| {
            let value = if is_instant(&ty) { typer.instant(value)? } else { value };
            fold_all(cast(value.unalias(), ty)).map(unnamed)
        };
        let typed = values.zip(types).map(typed).collect::<Result<_>>()?;
        let zone = if is_instant(&ty) { self.zone.for_adding(&step)? } else { None };
        let series = Series::over(self.project(written, typed)?, zone.map(|zone| zone.shown().into()));
        let value = marked(algebra::columns(&series).remove(0), &ty, kind);
        let values = self.project(series, vec![unnamed(value)])?;
        let column = alias.map_or(NAME.into(), |alias| folded(&alias.name));
        Ok(Relation::new(values, Some(NAME), vec![column]))
    }

    /// A parameter among them gets the type that the others call for.
    fn series_arguments(&self, written: Vec<ast::Expr>, scope: &Scope) -> Result<Vec<Expr>> {
        let places: Vec<_> = written.iter().map(|it| self.parameter(it)).collect();
        let mut arguments = Vec::new();
        for (value, place) in written.into_iter().zip(&places) {
            arguments.push(if place.is_some() {
                lit(ScalarValue::Null)
            } else {
                self.row_expr(value, scope, NAME)?
            });
        }
        // Those that have a type already have a say in that of the others.
        let (typed, open): (Vec<_>, Vec<_>) = (places.into_iter().enumerate())
            .filter_map(|(argument, place)| Some((argument, place?)))
            .partition(|&(_, place)| self.has_type(place));
        for parameters in [typed, open].into_iter().filter(|parameters| !parameters.is_empty()) {
            let wanted = wanted_by_series(&arguments)?;
            for (argument, place) in parameters {
                self.settle(&mut arguments[argument], place, wanted.get(argument))?;
            }
        }
        Ok(arguments)
    }
}

/// The types in which a start, a stop and a step of these types are taken. Strings take the type of the others.
fn types(written: &[&DataType]) -> Result<[DataType; 3]> {
    let known: Vec<_> = written.iter().copied().filter(|ty| !ty.is_string() && !ty.is_null()).collect();
    if !written[2].is_numeric() && known.iter().all(|ty| ty.is_temporal()) {
        let time = time_among(&known.into_iter().cloned().collect::<Vec<_>>());
        return Ok([time.clone(), time, ValueType::Interval.arrow()]);
    }
    let wider = |so_far: DataType, ty: &DataType| match (so_far, ty) {
        (so_far, _) if ty.is_integer() => Ok(so_far),
        (DataType::Decimal128(_, most), &DataType::Decimal128(_, scale)) => {
            Ok(DataType::Decimal128(38, most.max(scale)))
        }
        (_, &DataType::Decimal128(_, scale)) => Ok(DataType::Decimal128(38, scale)),
        (_, &NUMERIC) => unsupported("generate_series of a quotient, unless it is rounded first,"),
        _ => unsupported("generate_series of other than integers, decimals, or times with an interval"),
    };
    let number = known.into_iter().try_fold(DataType::Int64, wider)?;
    Ok([number.clone(), number.clone(), number])
}
