//! A top-k in which most keys never get a group number.
//!
//! Each row has a *weight*, which bounds what it adds to its group's score. One pass over the keys finds the heavy ones,
//! and bounds all others in *pools* ([`tracker`]). The rows that only add to a bound are left *unread*.
//!
//! - Where the measures are [`beside`] the keys, the weights come from the values, and the same pass takes the measures.
//! - Where they are [`apart`], their holder first gives each row a *grade* ([`grades`]). Then it measures the rows of
//!   the likely winners, and the few whose values have no bound.
//!
//! Either way a group is *complete*, or scores at most what its read rows do plus the weight of the others. That is all
//! that [`leaders`](super::leaders) needs of a task. Only complete groups are ever fetched: one that is not complete takes
//! another pass, which reads just its pool ([`pools`]). So what is screened, and how, decides only the cost.

mod apart;
mod beside;
mod grades;
mod pools;
mod roster;
pub(super) mod seeds;
mod tracker;

use std::borrow::Cow;

use expr::{Expr, ValueType};
use serde::{Deserialize, Serialize};

pub use self::apart::{Chosen, Screen};
pub use self::beside::{Skimmed, Skimmer};
pub use self::grades::{Grader, Grades};
pub use self::pools::{Passes, Pooled, Pooler, Pools};
pub use self::seeds::Peek;
use super::leaders::{Leaders, Ranking};
use super::{Ask, Groups, Part, Question, Reply};
use crate::{Job, Kind, Measure, Partial, Result};

/// Which rows a task may leave unread.
pub enum Screening {
    /// Any, if it bounds what they add to the job's `measure`. Where that is a count, each adds at most 1.
    Bounding { measure: usize, nulls_first: bool, depth: Depth },
    /// Those of all other pools.
    Only(Pools),
}

/// How many groups matter.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Depth {
    /// So many are wanted.
    winners: usize,
    /// So many get a bound of their own.
    named: usize,
}

/// Their weights add up within 31 bits, and their places fit 32.
pub const MOST_SCREENED_ROWS: usize = 1 << 24;

/// Which rows a pass for some pools has left unread.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Unread {
    /// None are of these.
    complete: Pools,
    /// Only versions before 5 gave any.
    weights: Option<Weights>,
}

impl Unread {
    pub fn all_but(complete: Pools) -> Self {
        Self { complete, weights: None }
    }
}

/// What is known of the rows that a bounding pass has left unread.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Bounds {
    /// None are of the groups with these hashes, which are in order.
    #[serde(with = "crate::wire")]
    complete: Vec<i64>,
    weights: Weights,
}

/// The most that the unread rows of a key weigh, in the units of their grades.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Weights {
    #[serde(with = "crate::wire")]
    pub hashes: Vec<i64>,
    /// Beyond the slack.
    #[serde(with = "crate::wire")]
    pub excesses: Vec<u32>,
    /// For all other keys.
    pub slack: u32,
}

/// What a task has found: the groups of all its rows, or of those that it has read.
#[derive(Default)]
pub struct Scanned {
    partial: Partial,
    left: Option<Left>,
}

/// The unread rows.
enum Left {
    AllBut(Pools),
    Bounded {
        bounds: Bounds,
        /// What a unit of weight is worth.
        unit: f64,
        /// See [`Ask::bounded`]. The weights say nothing of any other ranking.
        ranking: Option<(usize, bool)>,
    },
}

impl Left {
    fn is_complete(&self, hash: u64) -> bool {
        match self {
            Self::AllBut(pools) => pools.contains(hash),
            Self::Bounded { bounds, .. } => bounds.complete.binary_search(&(hash as i64)).is_ok(),
        }
    }
}

/// What keeps a [`Scanned`] from answering.
pub enum Lack {
    Nothing,
    /// Its reply must be merged with one to this, from another pass over the rows.
    Groups(Ask),
    Everything,
}

impl Ranking {
    /// Whether tasks may screen their rows. No later round must need the others, nor may one of them hide an error.
    pub(super) fn may_screen(self, job: &Job) -> bool {
        let Some(ranked) = job.measures.get(self.measure) else { return false };
        let is_double = |argument: &Expr| argument.ty == ValueType::Double && argument.as_pair().is_none();
        let is_graded = ranked.filter.is_none()
            && (ranked.is_integer_sum() || ranked.kind == Kind::Sum && ranked.argument.iter().any(is_double));
        let is_safe = |expr: &Expr| !expr.can_fail() || is_graded && ranked.argument.as_ref() == Some(expr);
        let may_skip_rows = |measure: &Measure| {
            measure.kind.is_light()
                && measure.kind != Kind::Frequent
                && measure.argument.iter().chain(&measure.filter).all(is_safe)
        };
        self.descending && (is_graded || ranked.kind == Kind::Count) && job.measures.iter().all(may_skip_rows)
    }
}

impl Ask {
    /// The same question for a job whose measures have been rewritten since, and so may no longer allow screening.
    pub fn for_job(&self, job: &Job) -> Cow<'_, Self> {
        match self {
            Self::Part(part @ Part { question: Question::Leaders(leaders), .. })
                if !leaders.ranking.may_screen(job) =>
            {
                let question = Question::Leaders(Leaders { winners: None, ..*leaders });
                Cow::Owned(Self::Part(Part { question, ..part.clone() }))
            }
            _ => Cow::Borrowed(self),
        }
    }

    pub fn screening(&self) -> Option<Screening> {
        let Self::Part(Part { question, .. }) = self else { return None };
        match question {
            Question::Leaders(leaders) => leaders.winners.map(|winners| Screening::Bounding {
                measure: leaders.ranking.measure,
                nulls_first: leaders.ranking.nulls_first,
                depth: Depth { winners, named: leaders.depth },
            }),
            Question::Page(groups) => groups.screened().map(|hashes| Screening::Only(Pools::of(hashes))),
            Question::Frequencies { .. } | Question::Histograms { .. } | Question::Ranged(_) => None,
        }
    }

    /// All that the weights of unread rows mean, if it lets a task give any: their measure, and whether NULL comes first.
    fn bounded(&self) -> Option<(usize, bool)> {
        match self.screening()? {
            // The depth decides only how tight the bounds are.
            Screening::Bounding { measure, nulls_first, depth: _ } => Some((measure, nulls_first)),
            Screening::Only(_) => None,
        }
    }

    /// If it is for a list of groups, the same question for some of them.
    fn narrowed(&self, keep: impl Fn(u64) -> bool) -> Option<Ask> {
        let Self::Part(part @ Part { question: Question::Page(groups), .. }) = self else { return None };
        let listed: Vec<u64> = groups.screened()?.filter(|&hash| keep(hash)).collect();
        let narrowed = |listed| Question::Page(Groups::relisted(groups, listed));
        (!listed.is_empty()).then(|| Self::Part(Part { question: narrowed(listed), ..*part }))
    }
}

impl From<Partial> for Scanned {
    fn from(partial: Partial) -> Self {
        Self { partial, left: None }
    }
}

impl Scanned {
    /// Of the rows of some pools.
    pub fn of_pools(partial: Partial, unread: Option<Unread>) -> Self {
        Self { partial, left: unread.map(|unread| Left::AllBut(unread.complete)) }
    }

    /// Of rows that were screened for `ask`, with the bounds on the others and what a unit of their weight is worth.
    pub fn bounded(partial: Partial, unread: Option<(Bounds, f64)>, ask: &Ask) -> Self {
        Self {
            partial,
            left: unread.map(|(bounds, unit)| Left::Bounded { bounds, unit, ranking: ask.bounded() }),
        }
    }

    pub fn bytes(&self) -> usize {
        let Some(Left::Bounded { bounds: Bounds { complete, weights }, .. }) = &self.left else {
            return self.partial.bytes();
        };
        let of_weights = size_of_val(&weights.hashes[..]) + size_of_val(&weights.excesses[..]);
        self.partial.bytes() + size_of_val(&complete[..]) + of_weights
    }

    /// Unless rows were left unread.
    pub(super) fn whole(&self) -> Option<&Partial> {
        self.left.is_none().then_some(&self.partial)
    }

    pub(super) fn whole_mut(&mut self) -> Option<&mut Partial> {
        self.left.is_none().then_some(&mut self.partial)
    }

    /// See [`Partial::for_pass`].
    pub fn for_pass(self, ask: &Ask) -> Result<Self> {
        Ok(Self { partial: self.partial.for_pass(ask)?, ..self })
    }

    pub fn lack(&self, ask: &Ask) -> Lack {
        match (ask.screening(), &self.left) {
            (_, None) => Lack::Nothing,
            (Some(Screening::Bounding { .. }), Some(Left::Bounded { ranking, .. }))
                if *ranking == ask.bounded() =>
            {
                Lack::Nothing
            }
            (Some(Screening::Only(_)), Some(left)) => {
                ask.narrowed(|hash| !left.is_complete(hash)).map_or(Lack::Nothing, Lack::Groups)
            }
            _ => Lack::Everything,
        }
    }

    /// Like [`Partial::answer`], but for the groups that it lacks.
    pub fn answer(&self, job: &Job, ask: &Ask) -> Result<Reply> {
        let Some(left) = &self.left else { return self.partial.answer(job, ask) };
        match (ask.screening(), ask, left) {
            (Some(Screening::Only(_)), ..) => match ask.narrowed(|hash| left.is_complete(hash)) {
                Some(ask) => self.partial.answer(job, &ask),
                None => Ok(Reply::default()),
            },
            (
                Some(_),
                Ask::Part(Part { question: Question::Leaders(leaders), .. }),
                Left::Bounded { bounds, unit, .. },
            ) => {
                let is_complete = |hash| left.is_complete(hash);
                leaders.answer_with_unread(&self.partial, job, (&bounds.weights, *unit), is_complete)
            }
            _ => Err(crate::Error::Mismatch),
        }
    }
}
