//! States as sparse counters that simply add up, which is what a coded rollup stores.
//!
//! The meaning of each component is part of the stored format.

use super::total::Total;
use super::{Cell, Exact, Frequent, NumericSum, State, States, Tally};

use crate::{Error, Kind, Measure, Result};

/// For counts and sums, component 0 is the number of values. A sketch's components are its buckets.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Counter {
    pub group: u32,
    pub component: i32,
    pub value: i128,
}

const COUNT: i32 = 0;
const TOTAL: i32 = 1;
/// For each of these a component, from 2, counts the states that have it as their special value.
const SPECIALS: [f64; 3] = [f64::INFINITY, f64::NEG_INFINITY, f64::NAN];
/// The component of an exact sum's digit of units.
const UNITS: i32 = 256;
/// A sum of numerics has so many components for each scale: a count and the digits of an exact sum.
const PER_SCALE: i32 = 512;

impl Kind {
    /// Whether its states can be written as [`Counter`]s.
    pub fn is_linear(self) -> bool {
        matches!(self, Self::Count | Self::Sum | Self::Squares | Self::LogBuckets | Self::Frequent)
    }
}

impl States {
    /// The counters that are not zero, of a measure that [`Kind::is_linear`].
    pub fn counters(&self) -> Result<Vec<Counter>> {
        let mut counters = Vec::new();
        let mut put = |group: u32, component: i32, value: i128| {
            counters.extend((value != 0).then_some(Counter { group, component, value }));
        };
        match &self.0 {
            State::Running(sums) => return Self(State::Totals(sums.totals().collect())).counters(),
            State::Counts(counts) => {
                (0..).zip(counts).for_each(|(group, &count)| put(group, COUNT, count.into()))
            }
            State::Totals(totals) => {
                for (group, total) in (0..).zip(totals) {
                    put(group, COUNT, total.count.into());
                    put(group, TOTAL, total.sum());
                }
            }
            State::Exact(sums) => {
                for (group, sum) in (0..).zip(sums) {
                    put(group, COUNT, sum.count.into());
                    for (component, special) in (TOTAL + 1..).zip(SPECIALS) {
                        let is_it = sum.special == special || (sum.special.is_nan() && special.is_nan());
                        put(group, component, is_it.into());
                    }
                    sum.digits().for_each(|(place, digit)| put(group, UNITS + place, digit));
                }
            }
            State::Numerics(sums) => {
                for (group, sum) in (0..).zip(sums) {
                    for (scale, part) in &sum.by_scale {
                        let first = PER_SCALE * i32::from(*scale);
                        put(group, first + COUNT, part.count.into());
                        part.digits().for_each(|(place, digit)| put(group, first + UNITS + place, digit));
                    }
                }
            }
            State::Tally(tally) => {
                for ((&group, &bucket), &count) in
                    tally.groups.iter().zip(&tally.values.words).zip(&tally.counts)
                {
                    put(group as u32, bucket.try_into().map_err(|_| Error::Mismatch)?, count.into());
                }
            }
            State::Frequent(sketch) => sketch.counters(put)?,
            _ => return Err(Error::Mismatch),
        }
        Ok(counters)
    }

    /// Counters of the same group and component are added.
    pub fn from_counters(
        measure: &Measure,
        groups: usize,
        counters: impl IntoIterator<Item = Counter>,
    ) -> Result<Self> {
        if measure.kind == Kind::Frequent {
            return Ok(Self(State::Frequent(Box::new(Frequent::from_counters(
                groups,
                counters.into_iter(),
            )?))));
        }
        let mut state = State::new(measure, groups);
        for Counter { group, component, value } in counters {
            let group = Some(group as usize).filter(|&group| group < groups).ok_or(Error::Mismatch)?;
            let count = || u64::try_from(value).map_err(|_| Error::Mismatch);
            match (&mut state, component) {
                _ if value == 0 => {}
                (State::Counts(counts), COUNT) => counts[group] += count()?,
                (State::Totals(totals), COUNT) => totals[group].count += count()?,
                (State::Totals(totals), TOTAL) => totals[group].merge(Total::new(value, 0))?,
                (State::Exact(sums), COUNT) => sums[group].count += count()?,
                (State::Exact(sums), 2..5) => sums[group].special += SPECIALS[component as usize - 2],
                (State::Exact(sums), _) => sums[group].add_digit(component.saturating_sub(UNITS), value)?,
                (State::Numerics(sums), 0..) => {
                    let part = sums[group]
                        .of_scale((component / PER_SCALE).try_into().map_err(|_| Error::Mismatch)?);
                    match component % PER_SCALE {
                        COUNT => part.count += count()?,
                        digit => part.add_digit(digit - UNITS, value)?,
                    }
                }
                (State::Tally(tally), _) if measure.kind == Kind::LogBuckets => {
                    tally.push(group as u32, component.into(), count()?);
                }
                _ => return Err(Error::Mismatch),
            }
        }
        match &mut state {
            State::Exact(sums) => sums.iter_mut().for_each(Exact::carry),
            State::Numerics(sums) => sums.iter_mut().for_each(NumericSum::carry),
            State::Tally(tally) => {
                let same: Vec<u32> = (0..groups as u32).collect();
                *tally = Tally::merge([(std::mem::take(tally), &same[..])])?;
            }
            _ => {}
        }
        Ok(Self(state))
    }
}
