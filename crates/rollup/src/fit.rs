//! Whether a rollup can serve a job exactly, and how.
//!
//! It can if every filter and key of the job is a function of the bucket and the rollup's keys, and
//! every measure is one that it keeps, or is of the distinct values of such a function. The job is then rewritten to run over cells, each of which
//! stands for many rows. The time window is not handled here: the caller reads only whole buckets.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::sync::Arc;

use aggregate::{Between, Counter, Job, Keys, Kind, Measure, Partial, States};
use arrow::array::{Array, ArrayRef, AsArray, Int64Array, TimestampMicrosecondArray, UInt32Array};
use arrow::compute::{cast, take};
use arrow::datatypes::{DataType, Decimal128Type, Int32Type};
use expr::{Clock, Expr, Node, Op, ValueType, aligned_since};
use layout::{ColumnId, HOUR, Table};

use crate::definition::{DAY, Home, bucket};
use crate::{Cells, Definition, Reading, Result};

/// Among a cell's columns, the bucket comes first and the keys follow.
const BUCKET: ColumnId = ColumnId(0);

pub struct Fit {
    job: Arc<Job>,
    definition: Arc<Definition>,
    ranges: Vec<Between>,
    filters: Vec<Expr>,
    keys: Vec<Expr>,
    sources: Vec<Source>,
    readings: Vec<Reading>,
    since: i64,
}

/// Where one of the job's measures comes from.
struct Source {
    reading: usize,
    /// The measure's components, as counters of that reading. A sparse sheet has only one.
    counters: Vec<usize>,
    /// A FILTER that the rollup does not have, but that its keys decide.
    filter: Option<Expr>,
    /// For a measure of distinct values that the keys decide: their value in a cell. The counter is its number of rows.
    value: Option<Expr>,
}

struct Rewriter<'a> {
    definition: &'a Definition,
    table: &'a Table,
    /// The width to which the members will have added up the buckets.
    width: i64,
    /// The time zones whose buckets it has taken for those of UTC.
    zones: RefCell<BTreeSet<String>>,
}

impl Rewriter<'_> {
    fn rewrite(&self, expression: &Expr) -> Option<Expr> {
        let column = |id| Some(Expr { ty: expression.ty, node: Node::Column(id) });
        if let Some(key) = self.definition.keys.iter().position(|key| key == expression) {
            return column(ColumnId(key as u16 + 1));
        }
        if bucket(self.table, self.width).as_ref() == Some(expression) {
            return column(BUCKET);
        }
        let Node::Apply(op, operands) = &expression.node else {
            return expression.as_column().is_none().then(|| expression.clone());
        };
        // A key of 0.0 stands for -0.0 too.
        if expression.may_tell_zeros_apart() {
            return None;
        }
        if let Some(clock) = self.table.schema.time().and_then(|time| expression.steady_by(time, self.width))
        {
            if let Clock::Zone(zone) = clock {
                self.zones.borrow_mut().insert(zone.to_ascii_lowercase());
            }
            return Some(expression.reading(BUCKET));
        }
        let operands = operands.iter().map(|operand| self.rewrite(operand));
        Some(Expr::apply(expression.ty, op.clone(), operands.collect::<Option<_>>()?))
    }

    /// The same test of a key. If the column is no key, keys such as `bytes > 1000` may together say the same.
    fn range(&self, wanted: &Between) -> Option<Vec<Between>> {
        if let Some(key) = self.rewrite(&Expr::column(self.table, wanted.column)) {
            return Some(vec![Between { column: key.as_column()?, ..*wanted }]);
        }
        let (mut tests, mut lo, mut hi) = (Vec::new(), i64::MIN, i64::MAX);
        for (place, key) in (1..).zip(&self.definition.keys).filter(|(_, key)| key.ty == ValueType::Boolean) {
            let job = Job::new(self.table.id, std::slice::from_ref(key), Vec::new(), Vec::new());
            if let ([range], []) = (&job.ranges[..], &job.filters[..])
                && range.column == wanted.column
                && range.lo <= wanted.lo
                && wanted.hi <= range.hi
            {
                (lo, hi) = (lo.max(range.lo), hi.min(range.hi));
                tests.push(Between { column: ColumnId(place), lo: 1, hi: 1 });
            }
        }
        // Even a range of all numbers leaves out NULL.
        (!tests.is_empty() && (lo, hi) == (wanted.lo, wanted.hi)).then_some(tests)
    }

    /// The time from which all that it has rewritten is right.
    fn since(&self) -> Option<i64> {
        self.zones
            .borrow()
            .iter()
            .try_fold(i64::MIN, |since, zone| Some(since.max(aligned_since(zone, self.width)?)))
    }

    fn values_of(&self, measure: &Measure) -> Option<Source> {
        let filter = measure.filter.as_ref().map_or(Some(None), |filter| self.rewrite(filter).map(Some))?;
        // A cell knows how many rows it stands for, and gives its value no other weight.
        let value = measure.argument.as_ref().filter(|it| !matches!(it.node, Node::Apply(Op::Pair, _)))?;
        Some(Source { reading: 0, counters: vec![0], filter, value: Some(self.rewrite(value)?) })
    }

    /// Where the rollup keeps `wanted`, ignoring the job's other measures.
    fn home(&self, wanted: &Measure) -> Option<Home> {
        let mut kept = self.definition.measures.iter().zip(self.definition.homes());
        kept.find_map(|(measure, home)| match home {
            _ if measure == wanted => Some(home),
            // A sum comes with the count of its values.
            Home::Dense { first, counters: 2 }
                if *wanted == (Measure { kind: Kind::Count, ..measure.clone() }) =>
            {
                Some(Home::Dense { first, counters: 1 })
            }
            _ => None,
        })
    }
}

impl Fit {
    pub fn new(definition: &Arc<Definition>, job: &Arc<Job>, table: &Table) -> Option<Fit> {
        // The wider the buckets that will do, the less there is to send and decode.
        let mut widths = [DAY, HOUR, definition.width].into_iter().filter(|&width| width >= definition.width);
        widths.find_map(|width| Fit::by(width, definition, job, table))
    }

    fn by(width: i64, definition: &Arc<Definition>, job: &Arc<Job>, table: &Table) -> Option<Fit> {
        let rewriter = Rewriter { definition, table, width, zones: RefCell::default() };
        let (mut ranges, mut filters) = (Vec::new(), Vec::new());
        for range in job.ranges.iter().filter(|range| Some(range.column) != table.schema.time()) {
            ranges.extend(rewriter.range(range)?);
        }
        let (risky, safe): (Vec<&Expr>, Vec<&Expr>) =
            job.filters.iter().partition(|filter| filter.can_fail());
        for filter in safe.into_iter().chain(risky) {
            filters.push(rewriter.rewrite(filter)?);
        }
        let keys: Vec<Expr> = job.keys.iter().map(|key| rewriter.rewrite(key)).collect::<Option<_>>()?;

        let (mut dense, mut sparse, mut sources) = (vec![0], Vec::new(), Vec::new());
        for measure in &job.measures {
            if matches!(measure.kind, Kind::Distinct | Kind::Frequencies) {
                sources.push(rewriter.values_of(measure)?);
                continue;
            }
            let (home, filter) = match rewriter.home(measure) {
                Some(home) => (home, None),
                None => {
                    let filter = rewriter.rewrite(measure.filter.as_ref()?)?;
                    (rewriter.home(&Measure { filter: None, ..measure.clone() })?, Some(filter))
                }
            };
            sources.push(match home {
                Home::Sparse { sheet } => {
                    Source { reading: 1 + place(&mut sparse, sheet), counters: vec![0], filter, value: None }
                }
                Home::Dense { first, counters } => {
                    let counters =
                        (first..first + counters).map(|counter| place(&mut dense, counter)).collect();
                    Source { reading: 0, counters, filter, value: None }
                }
            });
        }

        let mut expressions = filters
            .iter()
            .chain(&keys)
            .chain(sources.iter().flat_map(|source| source.filter.iter().chain(&source.value)));
        let width = expressions.any(|expression| expression.columns().contains(&BUCKET)).then_some(width);
        let sheets = [(0, Some(dense))].into_iter().chain(sparse.into_iter().map(|sheet| (sheet, None)));
        let readings = sheets.map(|(sheet, counters)| Reading { sheet, counters, width }).collect();
        Some(Fit {
            job: job.clone(),
            definition: definition.clone(),
            ranges,
            filters,
            keys,
            sources,
            readings,
            since: rewriter.since()?,
        })
    }

    /// It cannot serve rows before this time, when a zone of the job's was not a whole number of buckets from UTC.
    pub fn since(&self) -> i64 {
        self.since
    }

    /// What to ask of the members.
    pub fn readings(&self) -> &[Reading] {
        &self.readings
    }

    /// The job's result, from the cells of each reading. Also returns how many rows they stand for.
    pub fn partial(&self, readings: &[Cells]) -> Result<(Partial, u64)> {
        let partials = readings.iter().enumerate().map(|(reading, cells)| self.partial_of(reading, cells));
        let rows = readings[0].counters[0].iter().sum::<i128>() as u64;
        Ok((Partial::merge(partials.collect::<Result<_>>()?)?, rows))
    }

    fn partial_of(&self, reading: usize, cells: &Cells) -> Result<Partial> {
        let sheet = self.readings[reading].sheet;
        let numbers = UInt32Array::from(cells.numbers.clone());
        let mut columns: Vec<ArrayRef> =
            vec![Arc::new(TimestampMicrosecondArray::from(cells.buckets.clone()))];
        for key in cells.names.arrays(&self.definition.key_types(sheet))? {
            columns.push(take(&key, &numbers, None)?);
        }
        let mut view = View { cells: (0..cells.count()).collect(), columns };
        for range in &self.ranges {
            view = view.rows(&view.within(range)?)?;
        }
        for filter in &self.filters {
            view = view.rows(&view.passing(filter)?)?;
        }
        let keys = self.keys.iter().map(|key| key.evaluate(&view.columns, view.cells.len()));
        let (keys, groups) =
            Keys::group(&self.job.keys, &keys.collect::<aggregate::Result<Vec<_>>>()?, view.cells.len())?;

        let sparse =
            view.columns.last().filter(|_| sheet > 0).map(|column| column.as_primitive::<Int32Type>());
        let mut states = Vec::new();
        for (measure, source) in self.job.measures.iter().zip(&self.sources) {
            let rows = match &source.filter {
                _ if source.reading != reading => Vec::new(),
                Some(filter) => view.passing(filter)?,
                None => (0..view.cells.len() as u32).collect(),
            };
            if let Some(value) = &source.value {
                let counted = view.rows(&rows)?;
                let values = value.evaluate(&counted.columns, rows.len())?;
                let counts = counted.cells.iter().map(|&cell| cells.counters[0][cell] as u64);
                let groups = rows.iter().map(|&row| groups[row as usize]);
                states.push(States::of_values(measure, &values, groups.zip(counts))?);
                continue;
            }
            let (view, groups) = (&view, &groups);
            let counters = rows.into_iter().map(|row| row as usize).flat_map(|row| {
                (0..).zip(&source.counters).map(move |(component, &counter)| Counter {
                    group: groups[row],
                    component: sparse.map_or(component, |components| components.value(row)),
                    value: cells.counters[counter][view.cells[row]],
                })
            });
            states.push(States::from_counters(measure, keys.len(), counters)?);
        }
        Ok(Partial::new(keys, states))
    }
}

/// Some of a reading's cells, as rows.
struct View {
    cells: Vec<usize>,
    columns: Vec<ArrayRef>,
}

impl View {
    fn within(&self, range: &Between) -> Result<Vec<u32>> {
        let column = &self.columns[usize::from(range.column.0)];
        let words: Int64Array = match column.as_primitive_opt::<Decimal128Type>() {
            Some(decimals) => decimals.unary(|unscaled| unscaled as i64),
            None => cast(column, &DataType::Int64)?.as_primitive().clone(),
        };
        let passes = |word: Option<i64>| word.is_some_and(|word| (range.lo..=range.hi).contains(&word));
        Ok((0..).zip(&words).filter(|(_, word)| passes(*word)).map(|(row, _)| row).collect())
    }

    fn passing(&self, filter: &Expr) -> Result<Vec<u32>> {
        let truths = filter.evaluate(&self.columns, self.cells.len())?;
        let truths = truths.as_boolean();
        Ok(truths.values().set_indices_u32().filter(|&row| truths.is_valid(row as usize)).collect())
    }

    fn rows(&self, rows: &[u32]) -> Result<View> {
        let indices = UInt32Array::from(rows.to_vec());
        let columns =
            self.columns.iter().map(|column| Ok(take(column, &indices, None)?)).collect::<Result<_>>()?;
        Ok(View { cells: rows.iter().map(|&row| self.cells[row as usize]).collect(), columns })
    }
}

/// Where `item` is in `items`, once it has been added if need be.
fn place(items: &mut Vec<usize>, item: usize) -> usize {
    items.iter().position(|&known| known == item).unwrap_or_else(|| {
        items.push(item);
        items.len() - 1
    })
}
