//! A table in memory, and a [`Scatter`] over it that takes every liberty the real one may.

use std::collections::HashMap;
use std::sync::{Arc, LazyLock, Mutex};

use aggregate::*;
use arrow::array::{ArrayRef, AsArray, UInt32Array};
use arrow::compute::{cast, take};
use arrow::datatypes::{DataType, Decimal128Type, Int64Type};
use async_trait::async_trait;
use datafusion::common::DFSchema;
use datafusion::logical_expr::simplify::SimplifyContext;
use datafusion::optimizer::simplify_expressions::ExprSimplifier;
use datafusion::prelude::{SessionConfig, SessionContext};
use expr::Expr;
use layout::{ColumnId, Labels, Schema, Table, TableId, Texts, Type, Values};
use rand::prelude::*;
use serde::Serialize;
use serde::de::DeserializeOwned;
use shardcount_sql::{from_logical, scalar_functions};

pub struct Data {
    pub table: Arc<Table>,
    pub columns: Vec<ArrayRef>,
}

impl Data {
    pub fn new(columns: Vec<(&str, Type, ArrayRef)>) -> Self {
        let schema = columns.iter().map(|(name, ty, _)| (name.to_string(), *ty, true)).collect();
        let schema = Schema::new(schema, None, Vec::new()).unwrap();
        let table = Table { id: TableId(1), name: "t".into(), schema, labels: Labels::default() };
        Self { table: Arc::new(table), columns: columns.into_iter().map(|(_, _, array)| array).collect() }
    }

    pub fn rows(&self) -> usize {
        self.columns[0].len()
    }

    pub fn parse(&self, sql: &str) -> Expr {
        static SESSION: LazyLock<SessionContext> = LazyLock::new(|| {
            let config = SessionConfig::new().set_bool("datafusion.sql_parser.parse_float_as_decimal", true);
            let session = SessionContext::new_with_config(config);
            scalar_functions().iter().for_each(|function| session.register_udf((**function).clone()));
            session
        });
        let schema = DFSchema::try_from(self.table.schema.arrow().clone()).unwrap();
        let parsed = SESSION.parse_sql_expr(sql, &schema).unwrap();
        let coerced = ExprSimplifier::new(SimplifyContext::default()).coerce(parsed, &schema).unwrap();
        from_logical(&coerced, &schema, &|column| self.table.schema.find(&column.name)).unwrap()
    }

    pub fn aggregate(&self, function: Function, argument: &str) -> Aggregate {
        Aggregate { function, argument: (argument != "*").then(|| self.parse(argument)), filter: None }
    }

    /// The table as a peer knows it that has admitted some of its strings as labels.
    pub fn with_labels(&self, table: &Table, random: &mut StdRng) -> Table {
        let mut table = table.clone();
        for (id, array) in self.table.schema.ids().zip(&self.columns) {
            let Some(texts) = array.as_string_opt::<i32>() else { continue };
            for text in texts.iter().take(random.random_range(0..30)).flatten() {
                table.labels.admit(id, text);
            }
        }
        table
    }

    pub fn batch(&self, table: &Table, columns: &[ColumnId], rows: &[u32], as_runs: bool) -> Batch {
        let input = |&id: &ColumnId| {
            let array =
                take(&self.columns[usize::from(id.0)], &UInt32Array::from(rows.to_vec()), None).unwrap();
            if let Some(texts) = array.as_string_opt::<i32>() {
                return (
                    id,
                    Input::Values(Values::Texts(Texts::from_strings(texts, table.labels.of(id)).unwrap())),
                );
            }
            let words = words(&array);
            if as_runs && table.schema.time() == Some(id) {
                let runs: Vec<_> = words.chunk_by(|a, b| a == b).collect();
                let ends = (1..=words.len())
                    .filter(|&end| words.get(end) != words.get(end - 1))
                    .map(|end| end as u32)
                    .collect();
                return (id, Input::Runs { values: runs.iter().map(|run| run[0]).collect(), ends });
            }
            let values = words.iter().map(|word| word.unwrap_or(0)).collect();
            (
                id,
                Input::Values(Values::Words {
                    values,
                    nulls: array.nulls().filter(|n| n.null_count() > 0).cloned(),
                }),
            )
        };
        Batch { rows: rows.len(), columns: columns.iter().map(input).collect() }
    }

    /// What a task does, in batches of any size.
    pub fn partial(&self, job: &Job, ask: &Ask, rows: &[u32], random: &mut StdRng) -> Result<Partial> {
        let early = self.with_labels(&self.table, random);
        let table = Arc::new(self.with_labels(&early, random));
        let grouper = Grouper::new(&job.keys, &table)?.repeating(ask.lets_keys_repeat(job));
        // Any guess at the rows is allowed, and decides which keys may be their own numbers.
        let guess = rows.len() << (rows.len() % 12);
        let mut grouping =
            Grouping::new(grouper, &job.measures, &table)?.by_itself(&job.keys, &job.measures, &table, guess);
        for rows in rows.chunks(random.random_range(rows.len() / 8 + 1..=rows.len() + 1)) {
            let (stored, as_runs) = (if random.random() { &early } else { &*table }, random.random());
            let batch = |exprs: &[Expr], rows: &[u32]| {
                self.batch(stored, &exprs.iter().flat_map(Expr::columns).collect::<Vec<_>>(), rows, as_runs)
            };
            let passing = |test: &Expr, rows: &[u32]| {
                let bits = Predicate::new(test, &table)?.test(&batch(std::slice::from_ref(test), rows))?;
                Ok::<Vec<_>, Error>(
                    (0..rows.len()).filter(|row| bits[row / 64] >> (row % 64) & 1 == 1).collect(),
                )
            };
            let mut rows = rows.to_vec();
            for range in &job.ranges {
                let words = words(&self.columns[usize::from(range.column.0)]);
                rows.retain(|&row| {
                    words[row as usize].is_some_and(|word| (range.lo..=range.hi).contains(&word))
                });
            }
            for test in &job.filters {
                rows = pick(&rows, &passing(test, &rows)?);
            }
            let mut numbers = Vec::new();
            grouping.number(&batch(&job.keys, &rows), &mut numbers)?;
            let groups = grouping.groups();
            for (measure, accumulator) in job.measures.iter().zip(&mut grouping.accumulators) {
                let kept = measure
                    .filter
                    .as_ref()
                    .map_or(Ok((0..rows.len()).collect()), |test| passing(test, &rows))?;
                let batch = batch(measure.argument.as_slice(), &pick(&rows, &kept));
                let (mut present, numbers) = (Present::default(), pick(&numbers, &kept));
                let (batch, numbers) = present.rows_for(accumulator, &batch, Some(&numbers));
                accumulator.update(batch, numbers, groups)?;
            }
        }
        let (keys, states) = grouping.finish()?;
        let groups = keys.len();
        let finish = |(states, measure): (States, &Measure)| {
            let as_rolled_up = measure.kind.is_linear() && random.random();
            if as_rolled_up { States::from_counters(measure, groups, states.counters()?) } else { Ok(states) }
        };
        let states = states.into_iter().zip(&job.measures).map(finish).collect::<Result<_>>()?;
        Ok(Partial::new(keys, states))
    }
}

fn pick(values: &[u32], places: &[usize]) -> Vec<u32> {
    places.iter().map(|&place| values[place]).collect()
}

fn words(array: &ArrayRef) -> Vec<Option<i64>> {
    match array.data_type() {
        DataType::Decimal128(..) => array
            .as_primitive::<Decimal128Type>()
            .iter()
            .map(|value| value.map(|value| value as i64))
            .collect(),
        DataType::Float64 => {
            let doubles = array.as_primitive::<arrow::datatypes::Float64Type>();
            doubles.iter().map(|value| value.map(|value| value.to_bits() as i64)).collect()
        }
        _ => cast(array, &DataType::Int64).unwrap().as_primitive::<Int64Type>().iter().collect(),
    }
}

#[derive(Debug, Default)]
pub struct Traffic {
    pub rounds: usize,
    /// From tasks.
    pub bytes: usize,
    /// In memory, merged or not.
    pub largest_reply: usize,
}

/// Cuts the rows into tasks in two different ways, and takes either for each round. Everything goes
/// through its wire form, and replies are merged along a random tree.
pub struct Tasks<'a> {
    data: &'a Data,
    most_tasks: usize,
    state: Mutex<(StdRng, HashMap<Vec<u8>, Cuts>, Traffic)>,
}

/// Of one job.
type Cuts = Vec<Vec<Partial>>;

impl<'a> Tasks<'a> {
    pub fn run(
        data: &'a Data,
        query: &Aggregation,
        most_tasks: usize,
        seed: u64,
    ) -> (Result<Finished>, Traffic) {
        let state = Mutex::new((StdRng::seed_from_u64(seed), HashMap::new(), Traffic::default()));
        let tasks = Self { data, most_tasks, state };
        (futures::executor::block_on(query.run(&tasks)), tasks.state.into_inner().unwrap().2)
    }

    fn cut(&self, job: &Job, ask: &Ask, random: &mut StdRng) -> Result<Vec<Partial>> {
        let mut rows: Vec<u32> = (0..self.data.rows() as u32).collect();
        if random.random() {
            rows.shuffle(random);
        }
        let size = rows.len() / random.random_range(self.most_tasks.div_ceil(2)..=self.most_tasks) + 1;
        let task = |rows: &[u32]| {
            let (first, second) = rows.split_at(if random.random() { rows.len() / 2 } else { 0 });
            Partial::merge(vec![
                self.data.partial(job, ask, first, random)?,
                self.data.partial(job, ask, second, random)?,
            ])
        };
        rows.chunks(size).map(task).collect()
    }
}

pub fn send<T: Serialize + DeserializeOwned>(message: &T) -> (T, usize) {
    let bytes = postcard::to_stdvec(message).unwrap();
    (postcard::from_bytes(&bytes).unwrap(), bytes.len())
}

#[async_trait]
impl Scatter for Tasks<'_> {
    async fn scatter(&self, job: &Job, ask: &Ask) -> Result<Reply> {
        let (random, cuts, traffic) = &mut *self.state.lock().unwrap();
        let (job, ask) = (send(job).0, send(ask).0);
        let cuts = cuts.entry(postcard::to_stdvec(&job).unwrap()).or_default();
        let is_new = cuts.len() < 2;
        if is_new {
            cuts.push(self.cut(&job, &ask, random)?);
        }
        traffic.rounds += 1;
        let mut replies = Vec::new();
        for partial in if is_new && cuts.len() == 2 { &cuts[1] } else { cuts.choose(random).unwrap() } {
            let (reply, bytes) = send(&partial.answer(&job, &ask)?);
            traffic.bytes += bytes;
            replies.push(reply);
        }
        loop {
            replies.shuffle(random);
            let some = replies.split_off(replies.len().saturating_sub(random.random_range(2..20)));
            let merged = send(&Reply::merge(some)?).0;
            traffic.largest_reply = traffic.largest_reply.max(merged.bytes());
            if replies.is_empty() {
                return Ok(merged);
            }
            let mut merged = merged;
            if replies.len() % 5 == 0 {
                merged.share(&ask, 140)?;
            }
            merged.thin(if random.random_ratio(1, 4) { 64 } else { 1 });
            replies.push(merged);
        }
    }
}
