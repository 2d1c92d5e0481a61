//! A job cut into steps by family: which columns each needs, and in what order they run.
//!
//! It is a pure function of the job and the schema, so the relay and the lead both work it out
//! rather than send it.
//!
//! A lead knows which rows are in which group, and the aggregate of one row is that row's value. So it should be a peer
//! that may see the families of both keys and measures. Nobody may see them all, so a job that reads them all is done in
//! *parts*, each with a lead of its own, which group the same rows but take different measures.

use aggregate::{Between, Job, Measure};
use expr::Expr;
use layout::{ColumnId, FamilySet, Schema, Table};
use serde::{Deserialize, Serialize};

/// Tells which stored columns an expression reads.
#[derive(Clone, Copy)]
pub(crate) struct Needs<'a> {
    pub schema: &'a Schema,
    /// Whether every zone lies within one hour. The directory then stands in for the time column
    /// wherever only the hour matters, and every member has the directory.
    pub hourly: bool,
}

impl Needs<'_> {
    pub fn columns<'e>(self, expressions: impl IntoIterator<Item = &'e Expr>) -> Vec<ColumnId> {
        let mut columns = Vec::new();
        for expression in expressions {
            let free = self.schema.time().filter(|&time| self.hourly && expression.needs_only_hour_of(time));
            columns.extend(expression.columns().into_iter().filter(|&column| Some(column) != free));
        }
        columns.sort_unstable();
        columns.dedup();
        columns
    }

    /// Whether the directory spares any of the job's expressions the time column.
    pub fn spares_time(self, job: &Job) -> bool {
        let exact = Needs { hourly: false, ..self };
        job.expressions().any(|expression| self.columns([expression]) != exact.columns([expression]))
    }

    pub fn families_of(self, columns: impl IntoIterator<Item = ColumnId>) -> FamilySet {
        columns.into_iter().map(|column| self.schema.column(column).family).collect()
    }

    pub fn families<'e>(self, expressions: impl IntoIterator<Item = &'e Expr>) -> FamilySet {
        self.families_of(self.columns(expressions))
    }
}

/// Whether the table has the columns that another peer named, and those of `ranges` can have one.
pub(crate) fn fits<'e>(
    table: &Table,
    expressions: impl IntoIterator<Item = &'e Expr>,
    ranges: &[Between],
) -> bool {
    let column = |id: ColumnId| table.schema.columns().get(usize::from(id.0));
    expressions.into_iter().flat_map(Expr::columns).all(|id| column(id).is_some())
        && ranges.iter().all(|range| column(range.column).is_some_and(|column| column.ty.is_integer_like()))
}

/// Conjuncts that are tested in one place.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Test {
    pub families: FamilySet,
    pub ranges: Vec<Between>,
    pub filters: Vec<Expr>,
}

/// Measures that are taken in one place, of the same rows.
#[derive(Debug)]
pub(crate) struct Tally {
    pub families: FamilySet,
    /// Their `FILTER`, and what that reads.
    pub only: Option<Expr>,
    pub only_families: FamilySet,
    /// Their places in the job.
    pub places: Vec<usize>,
    pub measures: Vec<Measure>,
}

/// Keys that read the same families.
pub(crate) struct KeySet {
    pub families: FamilySet,
    /// Their places in the job.
    pub places: Vec<usize>,
}

/// Of one part of a job.
pub(crate) struct Steps {
    /// Tests that are safe on any row, most selective first, as far as one can guess.
    pub safe: Vec<Test>,
    /// Tests that may fail, such as by dividing by zero. They run last and in the order written.
    pub risky: Vec<Test>,
    pub tallies: Vec<Tally>,
    pub keys: FamilySet,
    /// For when no peer is left that may see all the keys.
    pub key_sets: Vec<KeySet>,
    /// What the lead had best hold: the keys, or failing that something else that it can do itself.
    pub anchor: FamilySet,
    /// What the lead should not be blind to. It leaves out a tally that, with the keys, reads every family.
    pub shown: FamilySet,
}

impl Test {
    pub fn of(filter: &Expr, needs: Needs) -> Self {
        Self { families: needs.families([filter]), ranges: Vec::new(), filters: vec![filter.clone()] }
    }

    /// Each by itself, in the order in which they are tested.
    pub fn conjuncts(self) -> impl Iterator<Item = Test> {
        let blank = move || Test { families: self.families, ..Test::default() };
        let ranges = self.ranges.into_iter().map(move |range| Test { ranges: vec![range], ..blank() });
        ranges.chain(self.filters.into_iter().map(move |filter| Test { filters: vec![filter], ..blank() }))
    }
}

impl KeySet {
    fn all(job: &Job, needs: Needs) -> Vec<KeySet> {
        let mut sets: Vec<KeySet> = Vec::new();
        for (place, families) in job.keys.iter().map(|key| needs.families([key])).enumerate() {
            match sets.iter_mut().find(|set| set.families == families) {
                Some(set) => set.places.push(place),
                None => sets.push(KeySet { families, places: vec![place] }),
            }
        }
        sets
    }
}

impl Tally {
    fn all(job: &Job, needs: Needs) -> Vec<Tally> {
        let mut tallies: Vec<Tally> = Vec::new();
        for (place, measure) in job.measures.iter().enumerate() {
            let families = needs.families(&measure.argument);
            let alike = |tally: &Tally| tally.families == families && tally.only == measure.filter;
            let tally = tallies.iter().position(alike).unwrap_or_else(|| {
                let (only, only_families) = (measure.filter.clone(), needs.families(&measure.filter));
                tallies.push(Tally {
                    families,
                    only,
                    only_families,
                    places: Vec::new(),
                    measures: Vec::new(),
                });
                tallies.len() - 1
            });
            tallies[tally].places.push(place);
            tallies[tally].measures.push(measure.clone());
        }
        tallies
    }
}

impl Steps {
    /// There is at least one part, and usually just one.
    pub fn of_parts(job: &Job, needs: Needs) -> Vec<Self> {
        let (keys, all) = (needs.families(&job.keys), needs.schema.diagonal().all());
        let mut parts = vec![(keys, Vec::new())];
        for tally in Tally::all(job, needs) {
            let families = Some(keys.union(tally.families)).filter(|&both| both != all).unwrap_or_default();
            let fits = |(shown, _): &&mut (FamilySet, _)| families.is_empty() || shown.union(families) != all;
            match parts.iter_mut().find(fits) {
                Some((shown, tallies)) => {
                    *shown = shown.union(families);
                    tallies.push(tally);
                }
                None => parts.push((families, vec![tally])),
            }
        }
        parts.into_iter().map(|(shown, tallies)| Self::new(job, needs, shown, tallies)).collect()
    }

    fn new(job: &Job, needs: Needs, shown: FamilySet, tallies: Vec<Tally>) -> Self {
        let (mut safe, mut risky) = (Vec::new(), Vec::new());
        for range in job.ranges.iter().filter(|range| Some(range.column) != needs.schema.time()) {
            test_for(&mut safe, needs.families_of([range.column])).ranges.push(*range);
        }
        for filter in &job.filters {
            match filter.can_fail() {
                true => risky.push(Test::of(filter, needs)),
                false => test_for(&mut safe, needs.families([filter])).filters.push(filter.clone()),
            }
        }

        let tested = safe.iter().chain(&risky).map(|test| test.families);
        let others = tallies.iter().map(|tally| tally.families).chain(tested);
        let keys = needs.families(&job.keys);
        let anchor = Some(keys)
            .filter(|keys| !keys.is_empty())
            .or_else(|| others.into_iter().find(|families| families.len() == 1))
            .unwrap_or_default();

        // The first test is sent no bitmap, so a remote one goes before the lead's own.
        for test in &mut safe {
            test.ranges.sort_by_key(|range| range.hi.abs_diff(range.lo));
        }
        let exact = |test: &Test| test.ranges.first().is_some_and(|range| range.lo == range.hi);
        safe.sort_by_key(|test| (test.families.len() > 1, !exact(test), anchor.contains_all(test.families)));
        Self { safe, risky, tallies, keys, key_sets: KeySet::all(job, needs), anchor, shown }
    }

    /// What each step reads.
    pub fn families(&self) -> impl Iterator<Item = FamilySet> {
        self.tested_or_tallied().chain([self.anchor])
    }

    /// The families that must meet at one peer, however the task is done.
    pub fn inseparable(&self) -> impl Iterator<Item = FamilySet> {
        self.tested_or_tallied().chain(self.key_sets.iter().map(|set| set.families))
    }

    fn tested_or_tallied(&self) -> impl Iterator<Item = FamilySet> {
        let tested = self.safe.iter().chain(&self.risky).map(|test| test.families);
        tested.chain(self.tallies.iter().flat_map(|tally| [tally.families, tally.only_families]))
    }
}

fn test_for(tests: &mut Vec<Test>, families: FamilySet) -> &mut Test {
    let place = tests.iter().position(|test| test.families == families).unwrap_or_else(|| {
        tests.push(Test { families, ..Test::default() });
        tests.len() - 1
    });
    &mut tests[place]
}
