//! What a run found. It prints as tables and serialises as JSON, where a wait forever is `null`.

mod health;
mod print;
mod usage;

use std::collections::BTreeMap;

use client::Stats;
use serde::{Deserialize, Serialize};

pub use health::{Health, Spell, degraded_spells};
pub use usage::{Most, Usage};

use crate::mix::Span;
use crate::oracle::Verdict;
use crate::past::Past;
use crate::run::Settings;

#[derive(Debug, Serialize)]
pub struct Report {
    #[serde(flatten)]
    facts: Facts,
    all: Summary,
    throughput: Throughput,
    by_class: BTreeMap<String, Summary>,
    by_query: BTreeMap<String, Summary>,
    /// By the set of routes that a query took.
    by_routes: BTreeMap<String, Summary>,
    /// When stripes were degraded during the timed part.
    degraded: Vec<Spell>,
    queries: Vec<Outcome>,
    /// The untimed counts of both whole tables, after the last append.
    closing_counts: Vec<Outcome>,
}

impl Report {
    pub(crate) fn new(facts: Facts, queries: Vec<Outcome>, closing_counts: Vec<Outcome>) -> Report {
        let by = |name: fn(&Outcome) -> String| {
            let mut groups: BTreeMap<String, Vec<&Outcome>> = BTreeMap::new();
            queries.iter().for_each(|outcome| groups.entry(name(outcome)).or_default().push(outcome));
            groups.into_iter().map(|(name, outcomes)| (name, Summary::of(&outcomes))).collect()
        };
        Report {
            degraded: degraded_spells(&facts.health),
            facts,
            all: Summary::of(&queries.iter().collect::<Vec<_>>()),
            throughput: Throughput::of(&queries),
            by_class: by(|outcome| outcome.class.into()),
            by_query: by(|outcome| outcome.name.into()),
            by_routes: by(|outcome| match &outcome.stats.routes[..] {
                [] => "(none)".into(),
                routes => routes.join("+"),
            }),
            queries,
            closing_counts,
        }
    }

    /// Whether all went as it was asked for, and every query was answered, and rightly.
    pub fn is_clean(&self) -> bool {
        let fine = |outcome: &Outcome| match outcome.verdict {
            Verdict::Right | Verdict::Unlucky => true,
            Verdict::Unchecked => self.facts.settings.no_check,
            Verdict::Wrong(_) | Verdict::Refused | Verdict::Failed(_) => false,
        };
        self.facts.mishaps.is_empty() && self.outcomes().all(fine)
    }

    fn outcomes(&self) -> impl Iterator<Item = &Outcome> {
        self.queries.iter().chain(&self.closing_counts)
    }
}

/// All but the queries.
#[derive(Debug, Serialize)]
pub struct Facts {
    pub settings: Settings,
    /// Differs from the settings' seed if an earlier run loaded the cluster.
    pub data_seed: u64,
    pub past: Past,
    /// Those that came.
    pub machines: usize,
    pub peers: usize,
    /// Before the timed part.
    pub loaded_rows: u64,
    pub loading: Vec<Loading>,
    pub idle: Option<Usage>,
    pub appends: Option<Appends>,
    pub faults: Vec<Fault>,
    /// During the timed part.
    pub usage: Usage,
    /// At its end, with open stripes and all.
    pub storage: Storage,
    /// About once a second during the timed part.
    pub health: Vec<Health>,
    /// The cluster's own, at the end.
    pub status: serde_json::Value,
    pub check_seconds: f64,
    /// What went otherwise than it was asked for.
    pub mishaps: Vec<String>,
}

#[derive(Debug, Serialize)]
pub struct Outcome {
    pub name: &'static str,
    pub class: &'static str,
    pub span: Span,
    pub sql: String,
    pub due_seconds: f64,
    /// For an answer, so without end if none came.
    pub wait_ms: f64,
    /// For whatever came: an answer, a refusal or an error.
    pub ended_ms: f64,
    pub attempts: u32,
    pub refused_attempts: u32,
    pub snapshot: Option<u64>,
    pub stats: Stats,
    pub rows_in_range: u64,
    pub verdict: Verdict,
}

/// How many of the timed queries were answered, and how soon the others were turned away.
#[derive(Debug, Serialize)]
pub struct Throughput {
    /// From when the first query was due until the last had ended.
    answered_a_second: f64,
    answered: Waits,
    refused: Waits,
    attempts: u64,
    refused_attempts: u64,
}

impl Throughput {
    pub fn of(queries: &[Outcome]) -> Throughput {
        let waits =
            |of: fn(&&Outcome) -> bool| Waits::of(queries.iter().filter(of).map(|query| query.ended_ms));
        let answered = waits(|query| query.snapshot.is_some());
        let began = queries.iter().map(|query| query.due_seconds).fold(f64::NAN, f64::min);
        let ended =
            queries.iter().map(|query| query.due_seconds + query.ended_ms / 1e3).fold(f64::NAN, f64::max);
        Throughput {
            answered_a_second: answered.count as f64 / (ended - began),
            answered,
            refused: waits(|query| query.verdict == Verdict::Refused),
            attempts: queries.iter().map(|query| u64::from(query.attempts)).sum(),
            refused_attempts: queries.iter().map(|query| u64::from(query.refused_attempts)).sum(),
        }
    }
}

#[derive(Debug, Serialize)]
pub struct Loading {
    pub phase: &'static str,
    pub rows: u64,
    pub usage: Usage,
    /// How long sealing and rollups went on after the last acknowledgement. At least a second.
    pub settled_after_seconds: f64,
    /// Of this phase and those before. One phase's growth would mislead, as it seals the last one's stripes.
    pub storage: Storage,
}

#[derive(Debug, Serialize)]
pub struct Appends {
    pub rows: u64,
    pub seconds: f64,
    pub attempts: u64,
    pub refused: u64,
    pub waits: Waits,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Fault {
    pub at_seconds: f64,
    pub peer: String,
    pub kind: FaultKind,
    /// Unknown if the cluster's status names no leader.
    pub was_leader: Option<bool>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    Frozen,
    SlowDisk,
    SlowLink,
    Killed,
    KilledAndWiped,
    /// By `--lose`.
    Lost,
    Starved,
}

#[derive(Debug, Serialize)]
pub struct Storage {
    /// Without the mirrors.
    pub disk_bytes: u64,
    pub csv_bytes: u64,
    pub mirror_bytes: u64,
    /// As the latest status had them.
    pub mirrors_kept: u64,
    pub mirrors_wanted: u64,
}

/// In milliseconds. A percentile is a wait that occurred: the one at rank `ceil(p * count)`.
#[derive(Debug, Serialize)]
pub struct Waits {
    count: usize,
    pub p50: f64,
    p90: f64,
    pub p99: f64,
    max: f64,
    geometric_mean: f64,
}

impl Waits {
    pub fn of(waits: impl Iterator<Item = f64>) -> Waits {
        let mut waits: Vec<f64> = waits.collect();
        waits.sort_by(f64::total_cmp);
        let count = waits.len();
        let at = |percent: usize| {
            waits.get((count * percent).div_ceil(100).max(1) - 1).copied().unwrap_or(f64::NAN)
        };
        let geometric_mean = (waits.iter().map(|wait| wait.ln()).sum::<f64>() / count as f64).exp();
        Waits { count, p50: at(50), p90: at(90), p99: at(99), max: at(100), geometric_mean }
    }
}

#[derive(Debug, Serialize)]
struct Summary {
    #[serde(flatten)]
    waits: Waits,
    /// For each row in the range of its queries of a week or more.
    network_bytes_a_row: f64,
    /// Of the rows that its queries of a week or more read. Empty if the cluster does not say.
    route_shares: BTreeMap<String, f64>,
}

impl Summary {
    fn of(outcomes: &[&Outcome]) -> Summary {
        let (mut bytes, mut rows, mut route_shares) = (0, 0, BTreeMap::new());
        for outcome in outcomes.iter().filter(|outcome| outcome.span.is_long()) {
            // Only the check counts the rows in range.
            bytes += if outcome.verdict == Verdict::Unchecked { 0 } else { outcome.stats.network_bytes };
            rows += outcome.rows_in_range;
            for (route, &rows) in outcome.stats.rows_by_route.iter().filter(|(_, rows)| **rows > 0) {
                *route_shares.entry(route.clone()).or_default() += rows as f64;
            }
        }
        let routed: f64 = route_shares.values().sum();
        route_shares.values_mut().for_each(|rows| *rows /= routed);
        let waits = Waits::of(outcomes.iter().map(|outcome| outcome.wait_ms));
        Summary { waits, network_bytes_a_row: bytes as f64 / rows as f64, route_shares }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn failures_reach_the_p99_once_they_are_over_one_percent() {
        let waits =
            |failed| Waits::of((1..=200).map(|n| if n <= failed { f64::INFINITY } else { f64::from(n) }));
        assert_eq!((waits(0).p50, waits(0).p99, waits(0).max), (100.0, 198.0, 200.0));
        assert_eq!((waits(2).p99, waits(3).p99), (200.0, f64::INFINITY));
    }
}
