//! The `FROM` clause: tables, subqueries and joins.

use arrow::datatypes::DataType;
use datafusion::common::{Result, ScalarValue, TableReference};
use datafusion::logical_expr::planner::ContextProvider;
use datafusion::logical_expr::{Expr, JoinType, LogicalPlan, LogicalPlanBuilder, lit};
use datafusion::sql::planner::object_name_to_table_reference;
use datafusion::sql::sqlparser::ast::{
    JoinConstraint, JoinOperator, ObjectName, TableAlias, TableFactor, TableWithJoins,
};
use itertools::Itertools;

use super::scope::{Attribute, Cte, Scope, find};
use super::{Binder, outputs, shown_names, unsupported, wrong};
use crate::algebra;
use crate::context::{Source, own_name};
use crate::syntax::folded;
use crate::typing::{Kind, built_in, check_name, column_type, read_literal, selected};

pub(super) struct Relation {
    pub plan: LogicalPlan,
    pub attributes: Vec<Attribute>,
}

impl Relation {
    pub fn new(plan: LogicalPlan, table: Option<&str>, names: Vec<String>) -> Self {
        Self { attributes: Attribute::all_of(&plan, table, names), plan }
    }

    fn aliased(mut self, alias: &TableAlias) -> Result<Self> {
        self.attributes.retain(|attribute| attribute.is_of(None));
        let names = renamed(self.attributes.iter().map(|attribute| attribute.name.clone()).collect(), alias)?;
        for (attribute, name) in self.attributes.iter_mut().zip(names) {
            (attribute.table, attribute.name, attribute.presence) = (Some(folded(&alias.name)), name, None);
        }
        Ok(self)
    }
}

/// An alias may rename the first few columns.
pub(super) fn renamed(mut names: Vec<String>, alias: &TableAlias) -> Result<Vec<String>> {
    if alias.columns.len() > names.len() {
        return wrong(format!("{} has only {} column(s) to name", alias.name, names.len()));
    }
    let given = alias.columns.iter().map(|column| &column.name);
    given.chain([&alias.name]).try_for_each(|name| check_name(&name.value))?;
    names.iter_mut().zip(&alias.columns).for_each(|(name, column)| *name = folded(&column.name));
    Ok(names)
}

impl Binder<'_> {
    pub(super) fn relations(&self, items: Vec<TableWithJoins>, scope: &Scope) -> Result<Relation> {
        let mut items = items.into_iter();
        let Some(first) = items.next() else {
            return Ok(Relation::new(LogicalPlanBuilder::empty(true).build()?, None, Vec::new()));
        };
        items.try_fold(self.joined(first, &[], scope)?, |left, item| {
            let right = self.joined(item, &left.attributes, scope)?;
            self.join(left, JoinType::Inner, right, Vec::new())
        })
    }

    /// `earlier` is what a `LATERAL` subquery in it may refer to.
    fn joined(&self, item: TableWithJoins, earlier: &[Attribute], scope: &Scope) -> Result<Relation> {
        item.joins.into_iter().try_fold(self.factor(item.relation, earlier, scope)?, |left, join| {
            use JoinOperator::*;
            let (kind, constraint) = match join.join_operator {
                Join(constraint) | Inner(constraint) | CrossJoin(constraint) => (JoinType::Inner, constraint),
                Left(constraint) | LeftOuter(constraint) => (JoinType::Left, constraint),
                Right(constraint) | RightOuter(constraint) => (JoinType::Right, constraint),
                FullOuter(constraint) => (JoinType::Full, constraint),
                _ => return unsupported("this kind of join"),
            };
            let beside =
                if matches!(kind, JoinType::Inner | JoinType::Left) { &left.attributes[..] } else { &[] };
            let right = self.factor(join.relation, &[earlier, beside].concat(), scope)?;
            self.constrained(left, kind, right, constraint, scope)
        })
    }

    fn factor(&self, factor: TableFactor, earlier: &[Attribute], scope: &Scope) -> Result<Relation> {
        let (relation, alias) = match factor {
            TableFactor::Table { name, alias, args: Some(call), with_ordinality: false, .. } => {
                (self.table_function(name, call.args, alias.as_ref(), &scope.inner(earlier.to_vec()))?, alias)
            }
            TableFactor::Function { name, args, alias, with_ordinality: false, .. } => {
                (self.table_function(name, args, alias.as_ref(), &scope.inner(earlier.to_vec()))?, alias)
            }
            // The parser takes `ONLY t` for a table and its alias.
            TableFactor::Table { name, alias: Some(_), .. }
                if name.to_string().eq_ignore_ascii_case("only") =>
            {
                return unsupported("ONLY before a table");
            }
            TableFactor::Table { name, alias, args: None, .. } => (self.table(name, scope)?, alias),
            TableFactor::Derived { lateral, subquery, alias, .. } => {
                let plan =
                    self.query(*subquery, &scope.inner(if lateral { earlier.to_vec() } else { Vec::new() }))?;
                let names = shown_names(&plan);
                (Relation::new(plan, None, names), alias)
            }
            TableFactor::NestedJoin { table_with_joins, alias } => {
                (self.joined(*table_with_joins, earlier, scope)?, alias)
            }
            other => return unsupported(format!("{other} in FROM")),
        };
        match alias {
            Some(alias) => relation.aliased(&alias),
            None => Ok(relation),
        }
    }

    fn table(&self, name: ObjectName, scope: &Scope) -> Result<Relation> {
        let name = object_name_to_table_reference(name, true)?;
        if let (None, Some(cte)) = (name.schema(), scope.cte(name.table())) {
            return Ok(Relation::new(self.read(cte)?, Some(name.table()), cte.columns.clone()));
        }
        if let Some(view) = own_name(&name).and_then(|name| self.context.tables.view(name)) {
            return self.view(&view, scope);
        }
        // The columns keep the table's names for them, so it is their qualifier that is unique.
        let qualifier = TableReference::bare(self.names.fresh(name.table()));
        let source = self.context.get_table_source(name.clone())?;
        let table = &source.downcast_ref::<Source>().expect("every table is a Source").table;
        let tables = self.context.tables;
        let (own, later) = (table.schema.columns(), tables.later_columns(table));
        let names = Vec::from_iter(own.iter().chain(later).map(|column| &column.name)).into_iter();
        let names = self.nesting.visible(tables.id_in_views(table), names, tables.hidden_columns(table));
        let scan = LogicalPlanBuilder::scan(qualifier, source.clone(), None)?;
        let mut plan = self.typed(scan.build()?)?;
        if names.len() > own.len() {
            let mut columns = outputs(&plan);
            for column in later {
                columns.push((column.name.clone(), lit(ScalarValue::try_from(column_type(column.ty))?)));
            }
            plan = self.project(plan, columns)?;
        }
        Ok(Relation::new(plan, Some(name.table()), names))
    }

    /// Each reading of a CTE is a copy of its plan, under fresh names.
    fn read(&self, cte: &Cte) -> Result<LogicalPlan> {
        if !cte.was_read.replace(true) {
            return self.project(cte.plan.clone(), outputs(&cte.plan));
        }
        let copy = self.budget.copy_plan(&cte.plan)?;
        if algebra::is_volatile(&copy) {
            return unsupported("random() in a CTE that is read twice");
        }
        self.project(copy, outputs(&cte.plan))
    }

    /// For a side that an outer join may fill with NULLs, which `count(t.*)` must tell from a row of NULLs.
    fn marked(&self, Relation { plan, mut attributes }: Relation) -> Result<Relation> {
        let (mark, presence) = self.names.define("", lit(true));
        for attribute in &mut attributes {
            attribute.presence.get_or_insert_with(|| presence.clone());
        }
        Ok(Relation { plan: algebra::extend(plan, vec![mark])?, attributes })
    }

    fn join(&self, left: Relation, kind: JoinType, right: Relation, tests: Vec<Expr>) -> Result<Relation> {
        let left = if matches!(kind, JoinType::Right | JoinType::Full) { self.marked(left)? } else { left };
        let right = if matches!(kind, JoinType::Left | JoinType::Full) { self.marked(right)? } else { right };
        let plan = self.typed(algebra::join(left.plan, kind, right.plan, tests)?)?;
        Ok(Relation { plan, attributes: [left.attributes, right.attributes].concat() })
    }

    fn constrained(
        &self,
        left: Relation,
        kind: JoinType,
        right: Relation,
        constraint: JoinConstraint,
        scope: &Scope,
    ) -> Result<Relation> {
        let bare_names = |side: &Relation| -> Vec<String> {
            side.attributes.iter().filter(|at| at.is_of(None)).map(|at| at.name.clone()).collect()
        };
        let keys: Vec<String> = match constraint {
            JoinConstraint::None => return self.join(left, kind, right, Vec::new()),
            JoinConstraint::On(test) => {
                let both = scope.inner([&left.attributes[..], &right.attributes].concat());
                let mut test = self.test(test, &both, "ON")?;
                read_literal(&mut test, &DataType::Boolean)?;
                return self.join(left, kind, right, vec![test]);
            }
            JoinConstraint::Using(names)
                if self.nesting.is_outside() && names.iter().any(|name| name.0.len() > 1) =>
            {
                return wrong("USING takes the names of columns, without their tables'");
            }
            JoinConstraint::Using(names) => {
                names.iter().filter_map(|name| name.0.last()?.as_ident().map(folded)).collect()
            }
            JoinConstraint::Natural => {
                let others = bare_names(&right);
                bare_names(&left).into_iter().filter(|name| others.contains(name)).unique().collect()
            }
        };
        self.join_using(left, kind, right, keys)
    }

    /// Each key becomes one column, which comes first and has the value of whichever side is there.
    fn join_using(
        &self,
        mut left: Relation,
        kind: JoinType,
        mut right: Relation,
        keys: Vec<String>,
    ) -> Result<Relation> {
        let (mut tests, mut merged, mut sides) = (Vec::new(), Vec::new(), Vec::new());
        let both = left.plan.schema().join(right.plan.schema())?;
        for key in &keys {
            let (ours, theirs) = (take_key(&mut left, key)?, take_key(&mut right, key)?);
            tests.push(self.typer(&both).all(ours.expr().eq(theirs.expr()))?);
            let either =
                self.typer(&both).all(built_in("coalesce").call(vec![ours.expr(), theirs.expr()]))?;
            merged.push(selected(either, self.names.fresh(key), &both)?);
            sides.push(match kind {
                JoinType::Inner => vec![ours, theirs],
                JoinType::Left => vec![ours],
                JoinType::Right => vec![theirs],
                _ => Vec::new(),
            });
        }
        let Relation { plan, attributes } = self.join(left, kind, right, tests)?;
        let exprs = [merged, algebra::columns(&plan)].concat();
        let plan = self.typed(algebra::project(plan, exprs)?)?;
        let mut keys = Attribute::all_of(&plan, None, keys);
        // If a side is always there, and has the type, the key *is* its column. So grouping by one groups by the other.
        for (key, sides) in keys.iter_mut().zip(sides) {
            let ty = |of: &Attribute| {
                (of.field.data_type().clone(), Kind::of_field(&of.field).filter(Kind::is_number))
            };
            if let Some(side) = sides.into_iter().find(|side| ty(side) == ty(key)) {
                key.column = side.column;
            }
        }
        Ok(Relation { attributes: [keys, attributes].concat(), plan })
    }
}

fn take_key(side: &mut Relation, name: &str) -> Result<Attribute> {
    let Some(place) = find(&side.attributes, None, name)? else {
        return wrong(format!("USING names {name}, which must be a column of both sides, and be named once"));
    };
    side.attributes[place].needs_table = true;
    Ok(side.attributes[place].clone())
}
