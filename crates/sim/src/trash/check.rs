//! The checkers of the trash's promises. Each returns the first thing in a table's life that refutes its promise.

use peer::Error;

use super::{Kind, Life, Sight, Slip};
use crate::history::History;
use crate::table::row_time;
use crate::world::{IDLE_STEP, Millis};

/// For so long the catalog may not have heard that the clocks went back.
const LAG: Millis = 15_000;

/// With the slips that were over by then.
fn refute(history: &History, is_wrong: impl Fn(&Life, &[Slip], &Sight) -> bool) -> Option<String> {
    history.lives.iter().find_map(|life| {
        let over =
            |sight: &Sight| &life.slips[..life.slips.partition_point(|slip| slip.time.end <= sight.time)];
        let sight = life.sights.iter().find(|sight| is_wrong(life, over(sight), sight))?;
        Some(format!("{} had {sight:?} with {:?}", life.table, life.slips))
    })
}

/// Once a slip is taken back, no row is missing that was neither purged nor left in the trash for its whole period.
/// Neither clocks nor full disks excuse anything.
pub fn comes_back(history: &History) -> Option<String> {
    refute(history, |life, over, sight| {
        let may_have_cost = |slip: &&Slip| {
            slip.purged.is_some() || slip.time.end - slip.time.start + IDLE_STEP >= life.period
        };
        let last_costly = |kind| over.iter().filter(may_have_cost).rfind(|slip| slip.kind == kind);
        let is_calm =
            sight.snapshot.is_none() && !life.slips.iter().any(|slip| slip.time.contains(&sight.time));
        is_calm
            && match &sight.reply {
                Ok(answer) => {
                    let kept_from =
                        last_costly(Kind::ShortRetention).map_or(i64::MIN, |slip| row_time(slip.time.end));
                    life.rows.iter().any(|row| (kept_from..answer.horizon).contains(&row.ts))
                }
                Err(Error::UnknownTable(_)) => last_costly(Kind::Drop).is_none(),
                Err(_) => true,
            }
    })
}

/// Every answer has all the rows from its horizon on, and an old snapshot has those that it first had.
pub fn restores_exactly(history: &History) -> Option<String> {
    refute(history, |life, _, sight| {
        let Ok(answer) = &sight.reply else { return false };
        let answers = life.sights.iter().filter_map(|sight| sight.reply.as_ref().ok());
        let first = answers.into_iter().find(|first| first.snapshot == answer.snapshot).unwrap_or(answer);
        answer.grid != sight.question.answer(life.rows.iter().filter(|row| row.ts >= first.horizon))
    })
}

/// What was purged is not seen again. Clocks that go back may have restored it just before the purge.
pub fn purged_for_good(history: &History) -> Option<String> {
    refute(history, |_, over, sight| {
        let is_sure = |slip: &&Slip| {
            let has_jumped = history
                .wrong_clocks
                .iter()
                .any(|wrong| wrong.start <= slip.time.end && slip.time.start <= wrong.end + LAG);
            slip.kind == Kind::Drop || !has_jumped
        };
        let purged = over.iter().filter(is_sure).filter_map(|slip| slip.purged).max();
        sight.snapshot.is_none() && sight.reply.as_ref().is_ok_and(|answer| Some(answer.horizon) < purged)
    })
}
