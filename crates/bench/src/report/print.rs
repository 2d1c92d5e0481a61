//! The report for people. Its last line is for scripts too, and starts with `p99`.

use std::collections::BTreeMap;
use std::fmt::{Display, Formatter, Result};

use indicatif::HumanCount;

use super::{Appends, FaultKind, Loading, Report, Spell, Storage, Summary, Throughput, Waits};
use crate::mix::Span;
use crate::oracle::Verdict;

const PROBLEMS_SHOWN: usize = 10;

impl Display for Report {
    fn fmt(&self, out: &mut Formatter) -> Result {
        let facts = &self.facts;
        if !self.queries.is_empty() {
            table(out, "query", &self.by_query)?;
            table(out, "routes", &self.by_routes)?;
            table(out, "class", &self.by_class)?;
            row(out, "all", &self.all)?;
        }
        writeln!(out)?;
        facts.loading.iter().try_for_each(|loading| writeln!(out, "{loading}"))?;
        facts.idle.iter().try_for_each(|idle| writeln!(out, "idle: {idle}"))?;
        if !self.queries.is_empty() {
            writeln!(out, "{}", self.throughput)?;
        }
        facts.appends.iter().try_for_each(|appends| writeln!(out, "{appends}"))?;
        writeln!(out, "timed part: {}\n  at its end {}", facts.usage, facts.storage)?;
        self.faults(out)?;
        self.repairs(out)?;
        self.problems(out)?;
        facts.mishaps.iter().take(PROBLEMS_SHOWN).try_for_each(|mishap| writeln!(out, "MISHAP: {mishap}"))?;

        let count = |of: fn(&Verdict) -> bool| self.outcomes().filter(|outcome| of(&outcome.verdict)).count();
        let unlucky = count(|verdict| *verdict == Verdict::Unlucky);
        if unlucky > 0 {
            writeln!(out, "{unlucky} answers had a value just outside a bound that is only probable")?;
        }
        let unchecked = match count(|verdict| *verdict == Verdict::Unchecked) {
            0 => String::new(),
            unchecked => format!(", {unchecked} UNCHECKED"),
        };
        let refused = match count(|verdict| *verdict == Verdict::Refused) {
            0 => String::new(),
            refused => format!(", {refused} REFUSED"),
        };
        let machines =
            if facts.machines > 1 { format!(" on {} machines", facts.machines) } else { String::new() };
        writeln!(out, "the check took {:.0} s", facts.check_seconds)?;
        let is_usual = facts.past.feed.is_none() && facts.past.span == Span::Week;
        let past = if is_usual { String::new() } else { format!(" {}", facts.past) };
        write!(
            out,
            "p99 {:.1} ms (p50 {:.1} ms) of {} queries, {} wrong, {} failed{refused}{unchecked}; {}, {} peers{machines}, {} rows{past}, seed {}",
            self.all.waits.p99,
            self.all.waits.p50,
            self.queries.len(),
            count(|verdict| matches!(verdict, Verdict::Wrong(_))),
            count(|verdict| matches!(verdict, Verdict::Failed(_))),
            self.conditions(),
            facts.peers,
            HumanCount(facts.loaded_rows),
            facts.settings.seed,
        )
    }
}

impl Report {
    fn conditions(&self) -> String {
        let settings = &self.facts.settings;
        let kinds: Vec<_> = settings.slow.iter().map(|kind| format!("{kind:?}").to_lowercase()).collect();
        let mut words =
            vec![if settings.rough { format!("rough ({})", kinds.join("+")) } else { "calm".into() }];
        let more = [("cold", settings.cold), ("starved", settings.starved), ("distant", settings.distant)];
        words.extend(more.into_iter().filter(|(_, holds)| *holds).map(|(name, _)| name.into()));
        let span = settings.longest_span();
        if span != Span::Week || self.facts.past.span != Span::Week {
            words.push(format!("spans up to a {span}"));
        }
        words.join(", ")
    }

    fn faults(&self, out: &mut Formatter) -> Result {
        let faults = &self.facts.faults;
        if faults.is_empty() {
            return Ok(());
        }
        let count = |kind| faults.iter().filter(|fault| fault.kind == kind).count();
        let (frozen, wiped) = (count(FaultKind::Frozen), count(FaultKind::KilledAndWiped));
        let deaths = count(FaultKind::Killed) + wiped;
        let (disks, links) = (count(FaultKind::SlowDisk), count(FaultKind::SlowLink));
        write!(out, "faults: {frozen} freezes, {disks} slow disks, {links} slow links, ")?;
        write!(out, "{deaths} deaths ({wiped} with the disk emptied); ")?;
        if self.facts.settings.starved {
            write!(out, "{} starved; ", count(FaultKind::Starved))?;
        }
        if let Some(first) = faults.iter().find(|fault| fault.kind == FaultKind::Lost) {
            write!(out, "{} lost with their disks at {:.0} s; ", count(FaultKind::Lost), first.at_seconds)?;
        }
        match faults.iter().filter(|fault| fault.was_leader == Some(true)).count() {
            0 if faults.iter().all(|fault| fault.was_leader.is_none()) => {
                writeln!(out, "the leader is unknown")
            }
            0 => writeln!(out, "none hit the catalog's leader"),
            hits => writeln!(out, "{hits} hit the catalog's leader"),
        }
    }

    fn repairs(&self, out: &mut Formatter) -> Result {
        let longest = self.degraded.iter().max_by(|a, b| a.seconds().total_cmp(&b.seconds()));
        let Some(Spell { from_seconds, to_seconds, repaired, most_degraded, most_unreadable }) = longest
        else {
            return Ok(());
        };
        let end = if *repaired { "repaired" } else { "not yet repaired" };
        write!(
            out,
            "spells with degraded stripes: {}; the longest from {from_seconds:.0} s, ",
            self.degraded.len()
        )?;
        writeln!(out, "{end} at {to_seconds:.0} s; at worst {most_degraded}, {most_unreadable} unreadable")
    }

    fn problems(&self, out: &mut Formatter) -> Result {
        let problems = self.outcomes().filter_map(|outcome| match (&outcome.verdict, outcome.snapshot) {
            (Verdict::Wrong(why), Some(snapshot)) => {
                Some((format!("WRONG at snapshot {snapshot}"), why, outcome))
            }
            (Verdict::Failed(why), _) => Some(("FAILED".to_owned(), why, outcome)),
            _ => None,
        });
        for (what, why, outcome) in problems.take(PROBLEMS_SHOWN) {
            writeln!(out, "{what}: {}: {why}\n  {}", outcome.name, outcome.sql.replace('\n', " "))?;
        }
        Ok(())
    }
}

fn table(out: &mut Formatter, title: &str, summaries: &BTreeMap<String, Summary>) -> Result {
    write!(out, "\n{title:<24}")?;
    for heading in ["count", "p50 ms", "p90 ms", "p99 ms", "max ms", "geomean", "net B/row"] {
        write!(out, "{heading:>10}")?;
    }
    writeln!(out, "  rows by route")?;
    summaries.iter().try_for_each(|(name, summary)| row(out, name, summary))
}

fn row(out: &mut Formatter, name: &str, summary: &Summary) -> Result {
    let Waits { count, p50, p90, p99, max, geometric_mean } = summary.waits;
    write!(out, "{name:<24}{count:>10}")?;
    [p50, p90, p99, max, geometric_mean].iter().try_for_each(|wait| write!(out, "{wait:>10.1}"))?;
    match summary.network_bytes_a_row {
        bytes if bytes.is_finite() => write!(out, "{bytes:>10.3}")?,
        _ => write!(out, "{:>10}", "-")?,
    }
    for (route, share) in &summary.route_shares {
        write!(out, "  {route} {:.1}%", share * 100.0)?;
    }
    writeln!(out)
}

impl Display for Loading {
    fn fmt(&self, out: &mut Formatter) -> Result {
        let Loading { phase, rows, usage, settled_after_seconds, storage } = self;
        let rate = *rows as f64 / usage.seconds;
        let cores = usage.cores.max(1);
        let (rows, each, rate) =
            (HumanCount(*rows), HumanCount(rate as u64 / cores as u64), HumanCount(rate as u64));
        writeln!(
            out,
            "{phase}: {rows} rows, {rate} a second, {each} for each of {cores} cores; so far {storage}"
        )?;
        write!(out, "  {usage}\n  at rest {settled_after_seconds:.0} s later")
    }
}

impl Display for Appends {
    fn fmt(&self, out: &mut Formatter) -> Result {
        let count = self.waits.count;
        let (count, rate) = (HumanCount(count as u64), HumanCount((self.rows as f64 / self.seconds) as u64));
        let (attempts, refused) =
            (HumanCount(self.attempts), 100.0 * self.refused as f64 / self.attempts as f64);
        writeln!(
            out,
            "appends meanwhile: {count}, {rate} rows a second; {refused:.3}% of {attempts} attempts refused"
        )?;
        write!(out, "  acknowledged in {}", self.waits)
    }
}

impl Display for Throughput {
    fn fmt(&self, out: &mut Formatter) -> Result {
        let Throughput { answered_a_second, answered, refused, attempts, refused_attempts } = self;
        write!(out, "queries: {} answered, {answered_a_second:.2} a second; ", answered.count)?;
        let share = 100.0 * *refused_attempts as f64 / *attempts as f64;
        write!(out, "{} refused as overloaded; {share:.3}% of {attempts} attempts refused", refused.count)?;
        let kinds = [("answered", answered), ("refused", refused)];
        let mut seen = kinds.into_iter().filter(|(_, waits)| waits.count > 0);
        seen.try_for_each(|(kind, waits)| write!(out, "\n  {kind} in {waits}"))
    }
}

impl Display for Waits {
    fn fmt(&self, out: &mut Formatter) -> Result {
        let Waits { p50, p99, max, .. } = self;
        write!(out, "{p50:.1} ms at the median, {p99:.1} at the 99th percentile, {max:.1} at worst")
    }
}

impl Display for Storage {
    fn fmt(&self, out: &mut Formatter) -> Result {
        let &Storage { disk_bytes, csv_bytes, mirror_bytes, mirrors_kept, mirrors_wanted } = self;
        write!(out, "{:.3} disk bytes a CSV byte", disk_bytes as f64 / csv_bytes as f64)?;
        if mirrors_wanted > 0 {
            let more = mirror_bytes as f64 / csv_bytes as f64;
            write!(out, " and {more:.3} for {mirrors_kept} of {mirrors_wanted} mirrors")?;
        }
        Ok(())
    }
}
