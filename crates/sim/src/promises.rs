//! One checker for each promise. Each returns the first thing in a history that refutes it.

use layout::{PARITY, Snapshot};
use peer::Error;

use crate::history::{Answer, Ask, Exchange, History, Send};
use crate::table::{Grid, Shape, row_time};
use crate::world::{IDLE_STEP, Millis};
use crate::{trash, writers};

type Checker = fn(&History) -> Option<String>;

pub const PROMISES: [(&str, Checker); 31] = [
    ("durable", durable),
    ("exact", exact),
    ("bounded", bounded),
    ("fresh", fresh),
    ("monotonic", monotonic),
    ("never-partial", never_partial),
    ("refusals", refusals),
    ("atomic", atomic),
    ("safe-retries", safe_retries),
    ("old-snapshots", old_snapshots),
    ("never-early", never_early),
    ("expired-ranges", expired_ranges),
    ("comes-back", trash::comes_back),
    ("restores-exactly", trash::restores_exactly),
    ("purged-for-good", trash::purged_for_good),
    ("outlasts-late-copies", trash::outlasts_late_copies),
    ("salvaged", crate::salvage::salvaged),
    ("receipted", crate::salvage::receipted),
    ("spared", |history| history.not_spared.clone()),
    ("replaced", writers::replaced),
    ("stored", writers::stored),
    ("fenced", writers::fenced),
    ("restored", |history| history.not_restored.clone()),
    ("given-up", |history| history.answered_when_given_up.clone()),
    ("mirrored", |history| history.not_mirrored.clone()),
    ("rolled-up", |history| history.wrongly_passed_over.clone()),
    ("errors", errors),
    ("available", available),
    ("unnoticed", crate::zones::unnoticed),
    ("one-history", |history| history.fork.map(|(peer, when)| format!("{peer} started afresh at {when} ms"))),
    ("live", |history| history.stuck.clone()),
];

fn describe(query: &Exchange<Ask, Answer>) -> String {
    let Exchange { peer, time, request, .. } = query;
    format!("`{}` at {peer} in {time:?} ms", request.question.sql())
}

/// With the snapshot and the batch of each acknowledgement, and every census of the whole table.
fn refute_by_census(history: &History, wrong: impl Fn(Snapshot, usize, &Answer) -> bool) -> Option<String> {
    history.censuses().find_map(|(query, census)| {
        let (append, _) = history.acks().find(|(it, ack)| wrong(ack.snapshot, it.request.batch, census))?;
        let rows = census.rows_of(append.request.batch);
        Some(format!("{} has {rows} rows at {} of {append:?}", describe(query), census.snapshot))
    })
}

/// What was acknowledged, or shown by a query, is there in the end, and is readable while at most four peers are
/// impaired. A loss may well keep a run from its end, and then the last census that it came to counts.
fn durable(history: &History) -> Option<String> {
    let latest = history.censuses().filter(|(query, _)| query.request.snapshot.is_none());
    let latest = latest.map(|(query, census)| (query.time.start, census)).last();
    let last = history.last_census.as_ref().map(|census| (Millis::MAX, census)).or(latest);
    let lost = last.and_then(|(asked, census)| {
        let lacks = |batch| census.rows_of(batch) == 0 && history.retained(batch, census) > 0;
        let acknowledged = history.acks().find(|(it, _)| it.time.end < asked && lacks(it.request.batch));
        acknowledged.map(|(append, _)| format!("the last census lacks {append:?}")).or_else(|| {
            (0..history.batches.len()).filter(|&batch| lacks(batch)).find_map(|batch| {
                let mut earlier = history.censuses().filter(|(query, _)| query.time.end < asked);
                let (query, _) = earlier.find(|(_, it)| it.rows_of(batch) > 0)?;
                Some(format!("the last census lacks batch {batch}, which {} showed", describe(query)))
            })
        })
    });
    lost.or_else(|| {
        history.queries.iter().find_map(|query| {
            let Error::RangeUnavailable(ranges) = query.error()? else { return None };
            let impaired = history.impaired_during(&query.time);
            // An impaired peer may reach nobody. Once all is mended, lost disks are the only impairments.
            let cut_off = impaired.contains(&query.peer);
            (impaired.len() <= PARITY && !cut_off)
                .then(|| format!("{} names {ranges:?} with only {impaired:?} impaired", describe(query)))
        })
    })
}

/// Each answer with the truth. Without a last census, nobody knows when the appends in doubt were committed, or
/// whether, so the answers after the first of those are left out.
pub fn with_truths(history: &History) -> impl Iterator<Item = (&Exchange<Ask, Answer>, &Answer, Grid)> {
    let in_doubt = history
        .appends
        .iter()
        .filter(|append| !append.was_refused() && history.batches[append.request.batch].snapshot.is_none());
    let unknown = in_doubt.map(|append| append.time.start).min().filter(|_| history.last_census.is_none());
    let known = history.answers().filter(move |(query, _)| unknown.is_none_or(|from| query.time.end < from));
    known.filter_map(|(query, it)| {
        Some((query, it, query.request.question.answer(history.rows_for(query, it.snapshot)?.into_iter())))
    })
}

fn exact(history: &History) -> Option<String> {
    let mut answers =
        with_truths(history).filter(|(query, ..)| query.request.question.shape != Shape::Sketches);
    let (query, Answer { snapshot, grid, routes, .. }, truth) =
        answers.find(|(_, it, truth)| it.grid != *truth)?;
    let first_beyond = |one: &Grid, other: &Grid| one.iter().find(|line| !other.contains(line)).cloned();
    let (got, wanted) = (first_beyond(grid, &truth), first_beyond(&truth, grid));
    Some(format!("{} by {routes:?} at {snapshot} has {got:?}, not {wanted:?}", describe(query)))
}

/// The count and the sum are exact, the quantile is within 1%, and the distinct count within 3%.
fn bounded(history: &History) -> Option<String> {
    let near = |got: &Option<String>, truth: &Option<String>, error: f64| {
        let number = |text: &Option<String>| text.as_ref()?.parse::<f64>().ok();
        got == truth
            || number(got).zip(number(truth)).is_some_and(|(got, it)| (got - it).abs() <= error * it.abs())
    };
    let honours = |grid: &Grid, truth: &[Option<String>]| {
        matches!(&grid[..], [got] if got[..2] == truth[..2]
            && near(&got[2], &truth[2], 0.01)
            && near(&got[3], &truth[3], 0.03))
    };
    let mut answers =
        with_truths(history).filter(|(query, ..)| query.request.question.shape == Shape::Sketches);
    let (query, answer, truth) = answers.find(|(_, answer, truth)| !honours(&answer.grid, &truth[0]))?;
    Some(format!("{} has {answer:?}, too far from {truth:?}", describe(query)))
}

/// No answer that names no snapshot is below one of these that was given out before it was asked for.
fn never_below(history: &History, given: &[(u64, Snapshot)]) -> Option<String> {
    history.answers().filter(|(query, _)| query.request.snapshot.is_none()).find_map(|(query, answer)| {
        let (when, higher) =
            given.iter().find(|(when, it)| *when < query.time.start && *it > answer.snapshot)?;
        Some(format!("{} is at {}, and {higher} was out at {when} ms", describe(query), answer.snapshot))
    })
}

fn fresh(history: &History) -> Option<String> {
    never_below(history, &Vec::from_iter(history.acks().map(|(it, ack)| (it.time.end, ack.snapshot))))
}

/// Across all clients, as the interface promises.
fn monotonic(history: &History) -> Option<String> {
    never_below(
        history,
        &Vec::from_iter(history.answers().map(|(it, answer)| (it.time.end, answer.snapshot))),
    )
}

/// No census leaves out an append, and a query that fails names some rows that were sent.
fn never_partial(history: &History) -> Option<String> {
    let left_out = |snapshot, batch, census: &Answer| {
        snapshot <= census.snapshot && census.rows_of(batch) == 0 && history.retained(batch, census) > 0
    };
    refute_by_census(history, left_out).or_else(|| {
        history.queries.iter().find_map(|query| {
            let Error::RangeUnavailable(ranges) = query.error()? else { return None };
            let sound = |range: &peer::LostRange| {
                let (Some((from, to)), window) = (range.time, &query.request.question.window) else {
                    return false;
                };
                history.batches.iter().flat_map(|batch| &batch.rows).any(|row| (from..=to).contains(&row.ts))
                    && window.as_ref().is_none_or(|window| from < window.end && window.start <= to)
                    && usize::from(range.reachable) < layout::DATA
            };
            (ranges.is_empty() || !ranges.iter().all(sound))
                .then(|| format!("{} names {ranges:?}", describe(query)))
        })
    })
}

fn refusals(history: &History) -> Option<String> {
    let census = history.last_census.as_ref()?;
    let refused = |&batch: &usize| history.attempts(batch).all(Exchange::was_refused);
    let batch = (0..history.batches.len()).filter(refused).find(|&batch| census.rows_of(batch) > 0)?;
    Some(format!("the last census has {:?}", Vec::from_iter(history.attempts(batch))))
}

fn atomic(history: &History) -> Option<String> {
    let size = |batch: usize| history.batches[batch].rows.len();
    let miscounted = history.acks().find(|(append, ack)| ack.rows != size(append.request.batch) as u64);
    miscounted.map(|(append, _)| format!("{append:?} has the wrong count")).or_else(|| {
        refute_by_census(history, |snapshot, batch, census| match census.rows_of(batch) {
            0 => false,
            rows => rows < history.retained(batch, census) || census.snapshot < snapshot,
        })
    })
}

fn safe_retries(history: &History) -> Option<String> {
    let wrong = history.appends.iter().find(|append| {
        let batch = &history.batches[append.request.batch];
        let committed_later = |latest| {
            let sequence =
                batch.producer.clone().filter(|(_, own)| *own < latest).map(|(name, _)| (name, latest));
            sequence.is_some() && history.batches.iter().any(|later| later.producer == sequence)
        };
        match &append.reply {
            Some(Ok(ack)) => append.request.superseded || Some(ack.snapshot) != batch.snapshot,
            Some(Err(Error::StaleSequence { latest })) => !committed_later(*latest),
            _ => false,
        }
    });
    let twice = |_, batch: usize, census: &Answer| census.rows_of(batch) > history.batches[batch].rows.len();
    wrong.map(|append| format!("{append:?}")).or_else(|| refute_by_census(history, twice))
}

/// That an old answer never changes is part of [`exact`].
fn old_snapshots(history: &History) -> Option<String> {
    history.queries.iter().find_map(|query| {
        let asked = query.request.snapshot?;
        let moved = query.success().is_some_and(|answer| answer.snapshot != asked);
        (moved || matches!(query.error(), Some(Error::UnknownSnapshot { .. })))
            .then(|| format!("{} for {asked} got {:?}", describe(query), query.reply))
    })
}

/// Whatever the wrong clocks say, no row expires before the shortest retention that had been asked for has passed.
fn never_early(history: &History) -> Option<String> {
    history.queries.iter().find_map(|query| {
        let horizon = query.retained_from()?;
        let asked = history.retentions.iter().filter(|(when, _)| *when <= query.time.end);
        // A peer's clock is up to a step ahead of the world's.
        let latest = asked.map(|(_, period)| row_time(query.time.end + IDLE_STEP) - period).max();
        (horizon > latest.unwrap_or(i64::MIN))
            .then(|| format!("{} has lost the rows before {horizon}, and not {latest:?}", describe(query)))
    })
}

/// Only a query that names its snapshot fails for expired rows. It names a part of its window, before which it needs none.
fn expired_ranges(history: &History) -> Option<String> {
    history.queries.iter().find_map(|query| {
        let Error::Expired(range) = query.error()? else { return None };
        let window = query.request.question.window.clone().unwrap_or(i64::MIN..i64::MAX);
        let is_sound = range.time.zip(query.request.snapshot).is_some_and(|((from, to), snapshot)| {
            let needed = history.rows_for(query, snapshot).unwrap_or_default();
            from <= to
                && window.contains(&from)
                && window.contains(&to)
                && needed.iter().all(|row| from <= row.ts)
        });
        (!is_sound).then(|| format!("{} at {:?} names {range:?}", describe(query), query.request.snapshot))
    })
}

/// Whether an append was refused for a row that cannot be kept: it expired so long ago that its time may have been
/// purged, or one retention let it expire and another one keeps it.
fn is_behind_an_old_horizon(history: &History, append: &Exchange<Send, peer::Ack>) -> bool {
    let periods = || history.retentions.iter().filter(|(when, _)| *when <= append.time.end).map(|it| it.1);
    let Some(shortest) = periods().min() else { return false };
    let stay = if periods().max() > Some(shortest) { 0 } else { history.least_stay };
    let horizon = row_time((append.time.end + IDLE_STEP).saturating_sub(stay)) - shortest;
    matches!(append.error(), Some(Error::BadRows(_)))
        && history.batches[append.request.batch].rows.iter().any(|row| row.ts < horizon)
}

/// Faults never make a sound request look like the client's mistake.
fn errors(history: &History) -> Option<String> {
    let of_append = history.appends.iter().find(|append| {
        use Error::*;
        !matches!(
            append.error(),
            None | Some(NoQuorum | Overloaded | TooFewPeers | DisksFull | StaleSequence { .. })
        ) && !is_behind_an_old_horizon(history, append)
    });
    let of_query = history.queries.iter().find(|query| {
        use Error::*;
        !matches!(
            query.error(),
            None | Some(NoQuorum | Overloaded | Timeout | RangeUnavailable(_) | Expired(_))
        )
    });
    let of_query = of_query.map(|query| format!("{} got {:?}", describe(query), query.error()));
    of_append.map(|append| format!("{append:?}")).or(of_query)
}

/// A sound peer answers while at most four others are impaired, and takes appends while none is.
fn available(history: &History) -> Option<String> {
    let query = history.queries.iter().find(|query| {
        let impaired = history.impaired_during(&query.time);
        let is_answered = matches!(query.reply, Some(Ok(_) | Err(Error::Expired(_))));
        !is_answered && impaired.len() <= PARITY && !impaired.contains(&query.peer)
    });
    let append = history.appends.iter().find(|append| {
        append.error().is_some_and(|error| !matches!(error, Error::StaleSequence { .. }))
            && !is_behind_an_old_horizon(history, append)
            && history.impaired_during(&append.time).is_empty()
    });
    let query = query.map(|query| {
        let impaired = history.impaired_during(&query.time);
        format!("{} got {:?} with only {impaired:?} impaired", describe(query), query.reply)
    });
    query.or(append.map(|append| format!("{append:?} with nobody impaired")))
}
