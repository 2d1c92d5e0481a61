//! `UNION`, `INTERSECT`, `EXCEPT` and `VALUES`.

use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder, lit};
use datafusion::sql::sqlparser::ast::{self, SelectItem, SetExpr, SetOperator, SetQuantifier};
use itertools::Itertools;

use super::scope::Scope;
use super::stored::Filling;
use super::wanted::type_beside;
use super::{Binder, outputs, unsupported, wrong};
use crate::algebra;
use crate::functions::named;
use crate::typing::{Kind, constants, marked, union_of_queries};

impl Binder<'_> {
    /// The two sides of a set operation. A parameter that one selects gets the type of the other's column.
    pub(super) fn sides(&self, left: SetExpr, right: SetExpr, scope: &Scope) -> Result<[LogicalPlan; 2]> {
        let parameters = [&left, &right].map(|side| self.selected_parameters(side));
        let mut sides = [self.body(left, scope, &[])?, self.body(right, scope, &[])?];
        for (side, parameters) in parameters.into_iter().enumerate() {
            if parameters.iter().all(Option::is_none) {
                continue;
            }
            let (mut own, other) = (outputs(&sides[side]), &sides[1 - side]);
            for ((place, (_, value)), (_, column)) in parameters.into_iter().zip(&mut own).zip(outputs(other))
            {
                if let Some(place) = place {
                    self.settle(value, place, type_beside(&[&column], other.schema(), false)?.as_ref())?;
                }
            }
            sides[side] = self.project(sides[side].clone(), own)?;
        }
        Ok(sides)
    }

    /// For each of its columns up to a `*`, the parameter that it is.
    fn selected_parameters(&self, side: &SetExpr) -> Vec<Option<usize>> {
        let value = |item: &_| match item {
            SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } => {
                Some(self.parameter(expr))
            }
            _ => None,
        };
        match side {
            SetExpr::Select(select) if self.unbound.is_some() => {
                select.projection.iter().map_while(value).collect()
            }
            SetExpr::Query(query) => self.selected_parameters(&query.body),
            _ => Vec::new(),
        }
    }

    pub(super) fn set_operation(
        &self,
        [left, right]: [LogicalPlan; 2],
        op: SetOperator,
        quantifier: SetQuantifier,
    ) -> Result<LogicalPlan> {
        let all = match quantifier {
            SetQuantifier::All => true,
            SetQuantifier::Distinct | SetQuantifier::None => false,
            other => return unsupported(format!("{op} {other}")),
        };
        if left.schema().fields().len() != right.schema().fields().len() {
            return wrong(format!("both sides of {op} must have the same number of columns"));
        }
        if op != SetOperator::Union {
            return self.match_up(left, op == SetOperator::Intersect, all, right);
        }
        let union = self.union(vec![left, right])?;
        if all { Ok(union) } else { self.distinct(union) }
    }

    fn union(&self, inputs: Vec<LogicalPlan>) -> Result<LogicalPlan> {
        union_of_queries(self.typer(DFSchema::empty_ref()).meet_queries(inputs)?, self.budget)
    }

    /// The nth copy of a row on the left is *matched* if the right has at least n. `INTERSECT` keeps the copies that
    /// are, and `EXCEPT` those that are not. Without `ALL`, only the first copy is looked at.
    fn match_up(
        &self,
        left: LogicalPlan,
        keep_matched: bool,
        all: bool,
        right: LogicalPlan,
    ) -> Result<LogicalPlan> {
        let width = left.schema().fields().len();
        let mark = |side: LogicalPlan, mark| {
            let marked = [outputs(&side), vec![(String::new(), lit(ScalarValue::Boolean(mark)))]].concat();
            self.project(side, marked)
        };
        let both = self.union(vec![mark(left, None)?, mark(right, Some(true))?])?;
        let mut row = algebra::columns(&both);
        let is_right = row.remove(width);
        let left_first = vec![is_right.clone().sort(true, true)];
        let counted = algebra::over(named("count"), vec![is_right.clone()], row.clone(), left_first.clone());
        let (counted, on_right) = self.names.define("", counted);
        let (numbered, copy) = self.names.define("", algebra::row_number(row, left_first));
        let copies = self.typed(algebra::window(both, vec![counted, numbered])?)?;
        let kept = if keep_matched { copy.clone().lt_eq(on_right) } else { copy.clone().gt(on_right) };
        let kept = if all { kept } else { kept.and(copy.eq(lit(1i64))) };
        let kept = self.typer(copies.schema()).all(is_right.is_null().and(kept))?;
        self.narrow(self.filter(copies, kept)?, width)
    }

    pub(super) fn values(&self, values: ast::Values, scope: &Scope, filling: Filling) -> Result<LogicalPlan> {
        let row = |row: ast::Parens<Vec<_>>| -> Result<Vec<_>> {
            row.content.into_iter().map(|value| self.row_expr(value, scope, "VALUES")).collect()
        };
        let parameters =
            |row: &ast::Parens<Vec<_>>| row.content.iter().map(|it| self.parameter(it)).collect();
        let parameters: Vec<Vec<_>> = values.rows.iter().map(parameters).collect();
        let mut rows = values.rows.into_iter().map(row).collect::<Result<Vec<_>>>()?;
        if !rows.iter().map(Vec::len).all_equal() {
            return wrong("all rows of VALUES must have the same length");
        }
        for column in (filling.len()..rows[0].len()).filter(|_| self.unbound.is_some()) {
            let others = rows.iter().zip(&parameters).filter(|(_, places)| places[column].is_none());
            let wanted = type_beside(
                &others.map(|(row, _)| &row[column]).collect_vec(),
                DFSchema::empty_ref(),
                false,
            )?;
            for (row, places) in rows.iter_mut().zip(&parameters) {
                places[column]
                    .map_or(Ok(()), |place| self.settle(&mut row[column], place, wanted.as_ref()))?;
            }
        }
        self.keep_apart(&mut rows, filling)?;
        for place in 0..rows[0].len() {
            self.typer(DFSchema::empty_ref()).meet(rows.iter_mut().map(|row| &mut row[place]).collect())?;
        }
        let named = |row: Vec<Expr>| (1..).map(|place| format!("column{place}")).zip(row).collect();
        if let Some((constants, kinds)) = self.constant_rows(&rows)? {
            let columns =
                algebra::columns(&constants).into_iter().zip(constants.schema().fields()).zip(kinds);
            let columns = named(
                columns.map(|((column, field), kind)| marked(column, field.data_type(), kind)).collect(),
            );
            return self.project(constants, columns);
        }
        let select = |row| self.project(LogicalPlanBuilder::empty(true).build()?, named(row));
        match rows.into_iter().map(select).collect::<Result<Vec<_>>>()? {
            mut only if only.len() == 1 => Ok(only.remove(0)),
            several => self.union(several),
        }
    }

    /// Rows of constants take one operator however many they are, and not one each. It also says which columns are `numeric`.
    fn constant_rows(&self, rows: &[Vec<Expr>]) -> Result<Option<(LogicalPlan, Vec<Option<Kind>>)>> {
        let (mut columns, mut kinds) = (Vec::new(), Vec::new());
        for place in 0..rows[0].len() {
            let column = rows.iter().map(|row| row[place].clone()).collect();
            let Some((constants, kind)) = constants(column)? else {
                return Ok(None);
            };
            columns.push(constants);
            kinds.push(kind);
        }
        let row = |place: usize| columns.iter().map(|column| column[place].clone()).collect();
        Ok(Some((LogicalPlanBuilder::values((0..rows.len()).map(row).collect())?.build()?, kinds)))
    }
}
