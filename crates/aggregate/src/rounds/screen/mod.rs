//! A top-k in which most rows never get a group number, for keys and a measure that are on different peers.
//!
//! 1. The measure's holder gives each row a *grade*, which bounds its value. Most rows have the lowest ([`grades`]).
//! 2. The keys' holder adds up those bounds in *pools*, by a hash of the key. It lets through all rows of the heaviest
//!    pools, and the few rows whose values have no bound ([`pools`]).
//! 3. Those rows are numbered and measured as usual. The groups of the heaviest pools are then complete. Any other scores
//!    at most what its rows here do, plus the bounds of those that were left *unread*.
//!
//! That is all that [`leaders`](super::leaders) needs of a task. Only complete groups are ever fetched: one that is not
//! complete takes another pass, which lets through just its pool. So what is screened, and how, decides only the cost.

mod grades;
mod pools;
pub(super) mod seeds;

use std::borrow::Cow;

use expr::{Expr, ValueType};
use serde::{Deserialize, Serialize};

pub use self::grades::{Grader, Grades};
pub use self::pools::{Passes, Pooled, Pools, Screen};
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

/// Which rows a [`Screen`] has left unread.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Unread {
    /// None are of these.
    complete: Pools,
    weights: Option<Weights>,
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

/// What a task has found: the groups of all its rows, or of those that a [`Screen`] let through.
#[derive(Default)]
pub struct Scanned {
    partial: Partial,
    /// With what a unit of weight is worth.
    unread: Option<(Unread, f64)>,
    /// See [`Ask::bounded`]. The weights say nothing of any other ranking.
    bounded: Option<(usize, bool)>,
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
        Self { partial, unread: None, bounded: None }
    }
}

impl Scanned {
    /// Of rows that were screened for `ask`. `unit` is what a [`Grader`] said, or 1 for a count.
    pub fn new(partial: Partial, unread: Option<Unread>, unit: f64, ask: &Ask) -> Self {
        Self { partial, unread: unread.map(|unread| (unread, unit)), bounded: ask.bounded() }
    }

    pub fn bytes(&self) -> usize {
        let of_weights = |it: &Weights| size_of_val(&it.hashes[..]) + size_of_val(&it.excesses[..]);
        self.partial.bytes()
            + self.unread.iter().flat_map(|(it, _)| &it.weights).map(of_weights).sum::<usize>()
    }

    /// Unless rows were left unread.
    pub(super) fn whole(&self) -> Option<&Partial> {
        self.unread.is_none().then_some(&self.partial)
    }

    pub(super) fn whole_mut(&mut self) -> Option<&mut Partial> {
        self.unread.is_none().then_some(&mut self.partial)
    }

    /// See [`Partial::for_pass`].
    pub fn for_pass(self, ask: &Ask) -> Result<Self> {
        Ok(Self { partial: self.partial.for_pass(ask)?, ..self })
    }

    pub fn lack(&self, ask: &Ask) -> Lack {
        let Some((Unread { complete, weights }, _)) = &self.unread else { return Lack::Nothing };
        match ask.screening() {
            Some(Screening::Bounding { .. }) if weights.is_some() && self.bounded == ask.bounded() => {
                Lack::Nothing
            }
            Some(Screening::Only(_)) => {
                ask.narrowed(|hash| !complete.contains(hash)).map_or(Lack::Nothing, Lack::Groups)
            }
            _ => Lack::Everything,
        }
    }

    /// Like [`Partial::answer`], but for the groups that it lacks.
    pub fn answer(&self, job: &Job, ask: &Ask) -> Result<Reply> {
        let Some((Unread { complete, weights }, unit)) = &self.unread else {
            return self.partial.answer(job, ask);
        };
        match (ask.screening(), ask, weights) {
            (Some(Screening::Only(_)), ..) => match ask.narrowed(|hash| complete.contains(hash)) {
                Some(ask) => self.partial.answer(job, &ask),
                None => Ok(Reply::default()),
            },
            (Some(_), Ask::Part(Part { question: Question::Leaders(leaders), .. }), Some(weights)) => {
                Reply::merge(vec![self.partial.answer(job, ask)?, leaders.of_unread(weights, *unit)?])
            }
            _ => Err(crate::Error::Mismatch),
        }
    }
}
