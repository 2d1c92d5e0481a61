//! The groups and states of some of a job's rows.

use serde::{Deserialize, Serialize};

use crate::kernel::group::{Column, Union};
use crate::state::State;
use crate::{Error, Job, Keys, Kind, Result, States};

/// The default has no groups, and merges with that of any job.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Partial {
    pub(crate) keys: Keys,
    pub(crate) states: Vec<State>,
}

impl Partial {
    pub fn new(keys: Keys, states: Vec<States>) -> Self {
        Self { keys, states: states.into_iter().map(|states| states.0).collect() }
    }

    /// For a task that takes only some of the measures. Other tasks take the rest, of the same rows.
    pub fn of_some(keys: Keys, states: Vec<Option<States>>) -> Self {
        Self {
            keys,
            states: states
                .into_iter()
                .map(|states| states.map_or(State::Withheld, |states| states.0))
                .collect(),
        }
    }

    pub(crate) fn lacks(&self, measure: usize) -> bool {
        matches!(self.states.get(measure), Some(State::Withheld))
    }

    /// Gives the `wanted` measures that it lacks the states of no rows, which merge with those of the tasks that have them.
    pub(crate) fn filled(mut self, job: &Job, wanted: impl Fn(Kind) -> bool) -> Self {
        for (state, measure) in self.states.iter_mut().zip(&job.measures) {
            if matches!(state, State::Withheld) && wanted(measure.kind) {
                *state = State::new(measure, self.keys.len());
            }
        }
        self
    }

    /// Of no rows.
    pub fn empty(job: &Job) -> Self {
        let keys = Keys::new(job.keys.is_empty().into(), vec![Column::default(); job.keys.len()]);
        Self { states: job.measures.iter().map(|measure| State::new(measure, keys.len())).collect(), keys }
    }

    pub fn into_parts(self) -> (Keys, Vec<States>) {
        (self.keys, self.states.into_iter().map(States).collect())
    }

    pub fn len(&self) -> usize {
        self.keys.len()
    }

    pub fn is_empty(&self) -> bool {
        self.keys.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.keys.bytes() + self.states.iter().map(State::bytes).sum::<usize>()
    }

    pub fn merge(parts: Vec<Self>) -> Result<Self> {
        Self::merge_in(parts, |union, parts| union.expecting(parts.iter().map(Self::len)))
    }

    /// The same, but quicker for many parts that have few keys in common.
    pub(crate) fn merge_unlike(parts: Vec<Self>) -> Result<Self> {
        Self::merge_in(parts, |union, parts| {
            union.foreseeing(&Vec::from_iter(parts.iter().map(|it| &it.keys)))
        })
    }

    fn merge_in(mut parts: Vec<Self>, prepare: impl FnOnce(Union, &[Self]) -> Union) -> Result<Self> {
        parts.retain(|part| !part.is_empty());
        if parts.len() <= 1 && !parts.iter().any(|part| part.keys.repeats) {
            let mut only = parts.pop().unwrap_or_default();
            only.states.iter_mut().for_each(State::settle);
            return Ok(only);
        }
        let measures = parts[0].states.len();
        let mut union = prepare(Union::new(parts[0].keys.columns.len()), &parts);
        let numbers = parts.iter().map(|part| union.number(&part.keys)).collect::<Result<Vec<_>>>()?;
        let keys = union.finish();
        let mut by_measure = vec![Vec::new(); measures];
        for (part, numbers) in parts.into_iter().zip(&numbers) {
            if part.states.len() != measures {
                return Err(Error::Mismatch);
            }
            by_measure.iter_mut().zip(part.states).for_each(|(all, state)| all.push((state, &numbers[..])));
        }
        let states =
            by_measure.into_iter().map(|parts| State::merge(parts, keys.len())).collect::<Result<_>>()?;
        Ok(Self { keys, states })
    }

    /// Whether it has the shape of `job`.
    pub(crate) fn check(&self, job: &Job) -> Result<()> {
        let fits = self.keys.columns.len() == job.keys.len()
            && self.states.len() == job.measures.len()
            && self.states.iter().all(|state| state.fits(self.len()));
        if fits { Ok(()) } else { Err(Error::Mismatch) }
    }

    /// These groups, each key once, with the states of the measures that are `wanted`.
    pub(crate) fn take(&self, groups: &[u32], wanted: impl Fn(usize) -> bool) -> Result<Self> {
        let take = |(measure, state): (usize, &State)| {
            if wanted(measure) { state.take(groups, self.len()) } else { State::Withheld }
        };
        Self::merge(vec![Self {
            keys: self.keys.take(groups),
            states: self.states.iter().enumerate().map(take).collect(),
        }])
    }
}
