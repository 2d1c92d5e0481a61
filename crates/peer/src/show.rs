//! `SHOW CREATE TABLE`: the statements that would make a table as it is now, with its retention and its rollups.

use std::sync::Arc;
use std::time::SystemTime;

use aggregate::{Aggregate, Aggregation, Fraction, Function, Kind, Measure, Statistic, Wanted};
use catalog::{Rollup, View};
use host::Priority;
use layout::Table;
use rollup::Definition;
use sql::{Output, Planner, Session, Statement, Tables};

use crate::{Error, Peer, names};

impl Peer {
    pub(crate) async fn show_create(
        &self,
        name: String,
        view: Arc<View>,
        session: Arc<Session>,
    ) -> Result<Output, Error> {
        let statements = match (view.table(&name), view.sql_view(&name)) {
            (Some(table), _) => self.definition(table.clone(), view.clone()).await,
            (None, Some(defined)) => {
                let defined = defined.clone();
                let write = move |tables: &dyn Tables| sql::write_view(&defined, tables, &session);
                vec![names::read_at(&self.0.host, &view, view.snapshot(), write).await.0?]
            }
            (None, None) => return Err(Error::UnknownTable(name)),
        };
        Ok(Output::statements(&statements))
    }

    async fn definition(&self, table: Arc<Table>, view: Arc<View>) -> Vec<String> {
        let now = self.0.host.wall_clock();
        let write = move || {
            let mut statements = sql::write_table(&table, view.retention(table.id).and_then(|it| it.period));
            let rollups = view.rollups().filter(|rollup| rollup.table == table.id);
            statements.extend(rollups.map(|rollup| write_rollup(rollup, &table, now)));
            statements
        };
        self.0.host.compute(Priority::Urgent, write).await
    }
}

/// What a `CREATE ROLLUP` statement on this table would define.
pub(crate) fn defined_by(statement: &str, table: &Arc<Table>, now: SystemTime) -> Option<Definition> {
    match Planner::shared().plan(statement, &|name: &str| (name == table.name).then(|| table.clone()), now) {
        Ok(Statement::CreateRollup { job, .. }) => Definition::new(&job, table).ok(),
        _ => None,
    }
}

/// The catalog keeps no text, so this is written from the definition, and planned to see that it means the same.
pub(crate) fn write_rollup(rollup: &Rollup, table: &Arc<Table>, now: SystemTime) -> String {
    let comment = |text: String| format!("-- {}", text.replace(['\n', '\r'], " "));
    let Some(definition) = Definition::from_bytes(&rollup.definition) else {
        return comment(format!("The rollup {} was made by a later version.", rollup.name));
    };
    let aggregates = aggregates_for(&definition.measures, table);
    let statement = sql::write_rollup(&rollup.name, table, &definition.job(table).keys, &aggregates);
    let is_same = defined_by(&statement, table, now).is_some_and(|written| {
        (written.width, &written.keys) == (definition.width, &definition.keys)
            && definition.measures.iter().all(|measure| written.measures.contains(measure))
    });
    let mut lines =
        Vec::from_iter(rollup.abandoned.as_ref().map(|why| comment(format!("No longer built: {why}."))));
    lines.extend(
        (!is_same).then(|| "-- Its expressions cannot all be written back exactly as they were.".into()),
    );
    lines.push(statement);
    lines.join("\n")
}

/// Few aggregates that together need these measures.
fn aggregates_for(measures: &[Measure], table: &Table) -> Vec<Aggregate> {
    let aggregate = |Measure { kind, argument, filter }: &Measure| {
        let function = match kind {
            Kind::Sum if argument.as_ref().is_some_and(|it| it.as_pair().is_some()) => {
                Function::Regression(Statistic::Correlation)
            }
            Kind::Sum => Function::Sum,
            Kind::Squares => Function::VarPop,
            Kind::LogBuckets => Function::ApproxQuantile(Fraction::new(5, 1).expect("a half is a fraction")),
            Kind::Frequent => Function::ApproxTopK(10),
            _ => Function::Count,
        };
        let aggregate = Aggregate { function, argument: argument.clone(), filter: filter.clone() };
        let (filter, keys, aggregates) = (Vec::new(), Vec::new(), vec![aggregate.clone()]);
        let alone = Aggregation { table: table.id, filter, keys, aggregates, wanted: Wanted::default() };
        (aggregate, alone.job().map(|job| job.measures).unwrap_or_default())
    };
    let all: Vec<_> = measures.iter().map(aggregate).collect();
    let comes_with_another = |own: &[Measure]| {
        all.iter()
            .any(|(_, other)| other.len() > own.len() && own.iter().all(|measure| other.contains(measure)))
    };
    all.iter().filter(|(_, own)| !comes_with_another(own)).map(|(aggregate, _)| aggregate.clone()).collect()
}
