//! What `EXPLAIN` says of each aggregate's route, and the rollup that it advises.
//!
//! It asks the same questions as a relay does: whether a rollup fits, and whether the job is linear. Advice is given
//! only after its very text has been planned and found to fit, and its keys have been counted.

mod census;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};

use aggregate::{Aggregation, Function, Job};
use catalog::{Rollup, View};
use expr::Expr;
use host::Priority;
use layout::{HOUR, MINUTE, Snapshot, Table};
use rollup::{Definition, Fit, Refusal};
use sql::Query;
use tokio::time::{Instant, timeout_at};

use self::census::{Candidate, Finding};
use crate::Peer;

/// The buckets that may be advised.
const WIDTHS: [i64; 4] = [HOUR, 15 * MINUTE, 5 * MINUTE, MINUTE];
/// A window should span so many buckets, or its edges leave most of the work.
const BUCKETS_IN_A_WINDOW: i64 = 4;
/// So that a name and its number are within PostgreSQL's 63 bytes.
const MAX_NAME_BYTES: usize = 56;

const CODED: &str = "route: coded. Each group's 14 peers are asked, and the first 10 replies decode, so no slow peer is waited for.";
const TWO_PHASE: &str =
    "route: two_phase. The peers that hold the columns scan them. Those of a slow or dead peer are rebuilt.";

impl Peer {
    /// A first draft finds the rollups that could be advised. The plan is written again once their keys have been counted.
    pub(crate) async fn explain(&self, query: Planned, view: Arc<View>, snapshot: Snapshot) -> String {
        let (draft, mut findings) = self.write_plan(query.clone(), view.clone(), Vec::new()).await;
        if findings.is_empty() {
            return draft;
        }
        let deadline = Instant::now() + census::PATIENCE;
        for (candidate, finding) in &mut findings {
            let Ok(found) =
                timeout_at(deadline, Box::pin(self.take_census(candidate, &view, snapshot))).await
            else {
                break;
            };
            *finding = found;
        }
        self.write_plan(query, view, findings).await.0
    }

    async fn write_plan(
        &self,
        (query, later): Planned,
        view: Arc<View>,
        findings: Findings,
    ) -> (String, Findings) {
        let now = self.0.host.wall_clock();
        let explain = move || {
            let (advised, findings) = (&RefCell::default(), &RefCell::new(findings));
            let later = later.as_ref().map(aggregations_of);
            let later = later.as_deref();
            let plan = query.explain(&|table, query| match query.job() {
                Ok(job) => {
                    Routing { view: &view, table, query, job: Arc::new(job), now, later, advised, findings }
                        .notes()
                }
                Err(_) => Vec::new(),
            });
            (plan, findings.take())
        };
        self.0.host.compute(Priority::Urgent, explain).await
    }
}

type Findings = Vec<(Candidate, Finding)>;
/// A query, and the same with a later `now()`.
type Planned = (Query, Option<Query>);

fn aggregations_of(query: &Query) -> Vec<Aggregation> {
    let all = RefCell::new(Vec::new());
    query.explain(&|_, aggregation| {
        all.borrow_mut().push(aggregation.clone());
        Vec::new()
    });
    all.into_inner()
}

/// Why no rollup is advised.
#[derive(Debug, thiserror::Error)]
enum Obstacle {
    #[error("{0} does not add up, and a rollup keeps only what does")]
    NotLinear(&'static str),
    #[error("an exact quantile does not add up, but approx_quantile does")]
    ExactQuantile,
    #[error("it tells times apart more finely than a rollup's shortest bucket, a minute")]
    ExactTimes,
    #[error("it reads so many of the table's columns that a peer could see complete records in the rollup")]
    Privacy,
    #[error(transparent)]
    Refused(Refusal),
    #[error("one with the same expressions may fit, but they cannot be written out here")]
    Unwritable,
    #[error("it would have about {0} keys or more, and one with over {most} is abandoned", most = rollup::MAX_KEYS)]
    TooManyKeys(u64),
    #[error("a rollup has no WHERE, and one of these expressions fails on a stored row")]
    Fails,
    #[error("its keys or aggregates depend on now(), so it would serve only this moment")]
    OfThisMoment,
}

struct Routing<'a> {
    view: &'a View,
    table: &'a Arc<Table>,
    query: &'a Aggregation,
    job: Arc<Job>,
    now: SystemTime,
    /// What the statement would ask for at another time.
    later: Option<&'a [Aggregation]>,
    /// The statements that this plan has advised so far, by their rollups' names.
    advised: &'a RefCell<BTreeMap<String, String>>,
    findings: &'a RefCell<Findings>,
}

impl Routing<'_> {
    fn notes(&self) -> Vec<String> {
        let fitting = self.view.rollups().filter(|rollup| {
            rollup.table == self.table.id
                && Definition::from_bytes(&rollup.definition).is_some_and(|it| self.fits(it))
        });
        let (usable, unusable): (Vec<&Rollup>, Vec<&Rollup>) =
            fitting.partition(|rollup| rollup.abandoned.is_none() && self.is_built(rollup));
        if !usable.is_empty() {
            let names: Vec<_> = usable.iter().map(|rollup| &*rollup.name).collect();
            return vec![
                CODED.into(),
                format!(
                    "  The rollup {} answers for whole buckets, unless a scan is cheaper.",
                    names.join(" or ")
                ),
                "  The newest rows, and those at the edges of a range of time, are still scanned.".into(),
            ];
        }
        let is_linear = query::is_linear(&self.job, &self.table.schema);
        let is_indexed = self.job.ranges.iter().any(|range| Some(range.column) != self.table.schema.time());
        let mut notes: Vec<String> = match (is_linear, is_indexed) {
            (true, false) => {
                let how = "  The peers sum data and parity alike. Rows at the edges of a range of time, and some late ones, are scanned.";
                return vec![CODED.into(), how.into()];
            }
            (true, true) => vec![
                TWO_PHASE.into(),
                "  Runs of rows that the index shows to pass the filter are coded.".into(),
            ],
            (false, _) => {
                let why = "  Without a rollup, only counts and sums of plain columns are coded, in all or by whole hours.";
                vec![TWO_PHASE.into(), why.into()]
            }
        };
        notes.extend(self.remedy(unusable.into_iter().min_by_key(|rollup| rollup.abandoned.is_some())));
        notes
    }

    fn remedy(&self, declared: Option<&Rollup>) -> Vec<String> {
        match declared {
            Some(Rollup { name, abandoned: Some(why), .. }) => {
                vec![format!("  The rollup {name} fits, but is no longer built: {why}.")]
            }
            Some(Rollup { name, .. }) => {
                vec![format!(
                    "  The rollup {name} will make it coded, once stripes have closed and been rolled up."
                )]
            }
            None => match self.advice() {
                Ok((statement, keys)) => vec![
                    "  This would make it coded. It pays only if many rows share its keys:".into(),
                    format!("  {statement}"),
                    keys.map_or("  Its keys could not be counted.".into(), |keys| {
                        format!("  Its keys are about {keys} so far.")
                    }),
                ],
                Err(obstacle) => vec![format!("  No rollup is advised: {obstacle}.")],
            },
        }
    }

    /// A peer knows only its own cell's builds. If that cell has no rows, the others are taken to have built theirs.
    fn is_built(&self, rollup: &Rollup) -> bool {
        !self.view.chain(rollup.id).is_empty() || !self.view.has_stripes(self.table.id)
    }

    fn fits(&self, definition: Definition) -> bool {
        self.window().is_none_or(|window| definition.buckets_within(window).is_some())
            && Fit::new(&Arc::new(definition), &self.job, self.table).is_some()
    }

    /// The query's range of time. One that has begun and has no end is taken to end now.
    fn window(&self) -> Option<(i64, i64)> {
        let range = self.job.ranges.iter().find(|range| Some(range.column) == self.table.schema.time())?;
        let now = self.now.duration_since(UNIX_EPOCH).map_or(0, |since| since.as_micros() as i64);
        Some((range.lo, if range.hi == i64::MAX && range.lo < now { now } else { range.hi }))
    }

    /// How many keys a rollup by these would have, if that is known yet.
    fn count(&self, keys: &[Expr]) -> Result<Option<u64>, Obstacle> {
        let candidate = Candidate {
            table: self.table.clone(),
            keys: keys.to_vec(),
            aggregates: self.query.aggregates.clone(),
        };
        let mut findings = self.findings.borrow_mut();
        match findings.iter().find(|(known, _)| *known == candidate).map(|(_, finding)| finding.clone()) {
            // The count may be a few percent too low.
            Some(Finding::Keys(keys)) if keys > rollup::MAX_KEYS as u64 * 19 / 20 => {
                Err(Obstacle::TooManyKeys(keys))
            }
            Some(Finding::Keys(keys)) => Ok(Some(keys)),
            Some(Finding::Fails) => Err(Obstacle::Fails),
            Some(Finding::Unknown) => Ok(None),
            None => {
                findings.push((candidate, Finding::Unknown));
                Ok(None)
            }
        }
    }

    /// A statement, and the number of its keys.
    fn advice(&self) -> Result<(String, Option<u64>), Obstacle> {
        let keys = rollup::keys_for(self.query, self.table);
        let needs_the_same = |later: &Aggregation| {
            later.table == self.table.id
                && later.aggregates == self.query.aggregates
                && rollup::keys_for(later, self.table) == keys
        };
        if self.later.is_some_and(|later| !later.iter().any(needs_the_same)) {
            return Err(Obstacle::OfThisMoment);
        }
        let length = self.window().map_or(i64::MAX, |(lo, hi)| hi.saturating_sub(lo).saturating_add(1));
        let mut widths = WIDTHS;
        widths.sort_by_key(|width| length / width < BUCKETS_IN_A_WINDOW);
        let mut obstacle = Obstacle::ExactTimes;
        for width in widths {
            let all: Vec<_> = rollup::bucket(self.table, width).into_iter().chain(keys.clone()).collect();
            let job = Job::new(self.table.id, &[], all, self.job.measures.clone());
            match Definition::new(&job, self.table).map(|definition| self.fits(definition)) {
                Ok(true) => {
                    return Ok((self.statement(&job.keys).ok_or(Obstacle::Unwritable)?, self.count(&keys)?));
                }
                Ok(false) => {}
                Err(Refusal::NotLinear) => return Err(self.not_linear()),
                Err(Refusal::CompleteRecords | Refusal::ShortBuckets | Refusal::EveryColumn) => {
                    obstacle = Obstacle::Privacy
                }
                Err(refusal) => obstacle = Obstacle::Refused(refusal),
            }
        }
        Err(obstacle)
    }

    fn not_linear(&self) -> Obstacle {
        let is_linear = |aggregate: &&aggregate::Aggregate| {
            let alone = Aggregation { aggregates: vec![(*aggregate).clone()], ..self.query.clone() };
            alone.job().is_ok_and(|job| job.measures.iter().all(|measure| measure.kind.is_linear()))
        };
        match self.query.aggregates.iter().find(|it| !is_linear(it)).map(|aggregate| aggregate.function) {
            Some(Function::QuantileDisc(_) | Function::PercentileCont(_)) => Obstacle::ExactQuantile,
            Some(Function::CountDistinct) => Obstacle::NotLinear("count(DISTINCT)"),
            Some(function) => Obstacle::NotLinear(function.name()),
            None => Obstacle::Refused(Refusal::NotLinear),
        }
    }

    fn statement(&self, keys: &[Expr]) -> Option<String> {
        let text = self.under_a_free_name(keys);
        let definition = crate::show::defined_by(&text, self.table, self.now)?;
        // Each line of a plan is a row of its own, and nobody could copy a string that spans two.
        (self.fits(definition) && !text.contains(['\n', '\r'])).then_some(text)
    }

    fn under_a_free_name(&self, keys: &[Expr]) -> String {
        let schema = &self.table.schema;
        let keyed: Vec<_> = keys.iter().flat_map(Expr::columns).collect();
        let columns = schema.ids().filter(|&id| keyed.contains(&id) && Some(id) != schema.time());
        let columns: Vec<_> = columns.map(|id| &*schema.column(id).name).collect();
        let mut stem = match columns.is_empty() {
            true => format!("{}_totals", self.table.name),
            false => format!("{}_by_{}", self.table.name, columns.join("_")),
        };
        stem.truncate(stem.floor_char_boundary(MAX_NAME_BYTES));
        let names = [stem.clone()].into_iter().chain((2..).map(|number| format!("{stem}_{number}")));
        let mut free = names.filter(|name| self.view.rollups().all(|rollup| rollup.name != *name));
        let claim = |name: String| {
            let text = sql::write_rollup(&name, self.table, keys, &self.query.aggregates);
            let is_ours = *self.advised.borrow_mut().entry(name).or_insert_with(|| text.clone()) == text;
            is_ours.then_some(text)
        };
        free.find_map(claim).expect("rollups are finitely many")
    }
}
