//! Bounds on a measure's values, in under a bit for each row.
//!
//! A row of grade `g` is worth at most `4^g` *units*, and the highest grade has no bound. So grades say what four
//! bitmaps would, of filters whose constants are not told: the unit goes only to the lead.

use std::sync::Arc;

use expr::words::{double, flip};
use expr::{Expr, ValueType};
use layout::Table;
use pack::{Packed, Skew};
use serde::{Deserialize, Serialize};

use super::tracker::UNBOUNDED;
use crate::kernel::batch::Program;
use crate::kernel::group::Hasher;
use crate::kernel::words::indices;
use crate::state::Total;
use crate::{Batch, Error, Result};

/// By grade. Rows of the last are always read, so they weigh nothing.
const WEIGHTS: [u8; 5] = [1, 4, 16, 64, 0];
const LAST_STEP: u32 = WEIGHTS.len() as u32 - 2;
/// The rows, of a thousand, that should be worth more than the unit. From 70 to 200 the bytes are much the same.
const OVER_THE_UNIT: usize = 100;
/// The bits of a unit's mantissa that are kept. With all of them it would be one row's value.
const UNIT_BITS: u32 = 3;
/// Gaps are counted up to this length, to choose their code.
const COUNTED_GAPS: usize = 256;
const MARKS_AT_ONCE: usize = 1024;

/// The grades of a task's rows, in order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Grades {
    /// The rows of grade 0 before each other row.
    gaps: Packed,
    /// The grades of those others, less 1.
    steps: Packed,
    /// The bounds are so many times the values, taken together.
    pub(super) looseness: f32,
}

/// Tells the weights of a task's rows, some at a time. Without grades, each is 1.
pub(super) struct Weigher<'g> {
    grades: Option<&'g Grades>,
    /// Some of the rows over the unit, counted from the task's first, and their steps.
    marked: Vec<u32>,
    steps: Vec<u32>,
    /// So many of those have been told, and so many have been unpacked in all.
    used: usize,
    unpacked: usize,
    /// So many rows have been told.
    rows: usize,
}

impl<'g> Weigher<'g> {
    pub fn new(grades: Option<&'g Grades>) -> Result<Self> {
        if grades.is_some_and(|grades| grades.gaps.len() != grades.steps.len()) {
            return Err(Error::Mismatch);
        }
        Ok(Self { grades, marked: Vec::new(), steps: Vec::new(), used: 0, unpacked: 0, rows: 0 })
    }

    /// Makes `weights` those of the next `rows`.
    pub fn next(&mut self, rows: usize, weights: &mut Vec<i32>) -> Result<()> {
        const BY_STEP: [i32; 4] = [WEIGHTS[1] as i32, WEIGHTS[2] as i32, WEIGHTS[3] as i32, UNBOUNDED];
        weights.clear();
        weights.resize(rows, WEIGHTS[0].into());
        let first = self.rows;
        self.rows += rows;
        while self.used < self.marked.len() || self.unpack() {
            let (marked, steps) = (&self.marked[self.used..], &self.steps[self.used..]);
            let here = marked.partition_point(|&row| (row as usize) < self.rows);
            for (&row, &step) in marked[..here].iter().zip(steps) {
                let weight = weights.get_mut((row as usize).wrapping_sub(first)).ok_or(Error::Mismatch)?;
                *weight = BY_STEP[step as usize % BY_STEP.len()];
            }
            self.used += here;
            if here < marked.len() {
                break;
            }
        }
        Ok(())
    }

    /// Says whether there were more.
    fn unpack(&mut self) -> bool {
        let Some(grades) = self.grades.filter(|grades| self.unpacked < grades.gaps.len()) else {
            return false;
        };
        let (range, mut last) = (
            self.unpacked..grades.gaps.len().min(self.unpacked + MARKS_AT_ONCE),
            self.marked.last().map_or(u32::MAX, |&row| row),
        );
        (self.used, self.unpacked) = (0, range.end);
        self.marked.clear();
        self.steps.clear();
        grades.gaps.decode_narrow(range.clone(), &mut self.marked);
        grades.steps.decode_narrow(range, &mut self.steps);
        for gap in &mut self.marked {
            last = last.wrapping_add(gap.wrapping_add(1));
            *gap = last;
        }
        true
    }
}

/// Is shown a sample of the rows, then chooses a unit, and then grades them all.
pub struct Grader {
    argument: Program,
    nulls_first: bool,
    sample: Vec<f64>,
    unit: f64,
    /// The greatest word of each grade but the last.
    limits: [i64; WEIGHTS.len() - 1],
    gaps: Vec<u32>,
    steps: Vec<u32>,
    rows: usize,
    /// The row after the last one that is over the unit.
    next: usize,
    sum: f64,
    /// Of the rows of the last grade.
    unbounded: f64,
    has_no_bound: bool,
}

impl Grader {
    /// For the sum of `argument`, in descending order.
    pub fn new(argument: &Expr, nulls_first: bool, table: &Arc<Table>) -> Result<Self> {
        if !argument.ty.fits_word() {
            return Err(Error::Mismatch);
        }
        Ok(Self {
            argument: Program::new(argument, table)?,
            nulls_first,
            sample: Vec::new(),
            unit: 0.0,
            limits: <_>::default(),
            gaps: Vec::new(),
            steps: Vec::new(),
            rows: 0,
            next: 0,
            sum: 0.0,
            unbounded: 0.0,
            has_no_bound: false,
        })
    }

    fn value_of(&self) -> impl Fn(i64) -> f64 + use<> {
        let are_doubles = self.argument.ty() == ValueType::Double;
        move |word| if are_doubles { double(flip(word)) } else { word as f64 }
    }

    pub fn sample(&mut self, batch: &Batch) -> Result<()> {
        let (words, value) = (self.argument.words(batch, &mut Hasher)?, self.value_of());
        self.has_no_bound |= self.nulls_first && words.nulls.is_some();
        self.sample.extend((0..batch.rows).map(|row| words.get(row).map_or(0.0, &value)));
        Ok(())
    }

    /// Says whether grading is worth it. It is not if values cancel, since bounds would then be far above the sums.
    pub fn choose_unit(&mut self) -> bool {
        let mut sample = std::mem::take(&mut self.sample);
        let sum_where = |keep: fn(&&f64) -> bool| sample.iter().filter(keep).sum::<f64>();
        let do_cancel = -4.0 * sum_where(|value| **value < 0.0) > sum_where(|value| **value > 0.0);
        if sample.is_empty() || do_cancel || self.has_no_bound {
            return false;
        }
        let mut under = |per_mille: usize| {
            let place = sample.len() * per_mille / 1000;
            *sample.select_nth_unstable_by(place, |a, b| b.total_cmp(a)).1
        };
        // Values with no tail are best all of one grade.
        let (usual, top) = (under(OVER_THE_UNIT), under(1));
        let unit = if top <= 2.0 * usual { top } else { usual };
        let dropped = (1u64 << (f64::MANTISSA_DIGITS - 1 - UNIT_BITS)) - 1;
        self.unit = if unit > 0.0 { f64::from_bits((unit.to_bits() + dropped) & !dropped) } else { 0.0 };
        // An integer is under a bound just if it is under the bound's whole part.
        let are_doubles = self.argument.ty() == ValueType::Double;
        let word = |bound: f64| if are_doubles { flip(bound.to_bits() as i64) } else { bound as i64 };
        self.limits = std::array::from_fn(|grade| word(self.unit * f64::from(WEIGHTS[grade])));
        self.unit < f64::from(f32::MAX)
    }

    pub fn grade(&mut self, batch: &Batch) -> Result<()> {
        let (words, value) = (self.argument.words(batch, &mut Hasher)?, self.value_of());
        // A group with nothing but NULLs would win. Otherwise a NULL may have any grade.
        self.has_no_bound |= self.nulls_first && words.nulls.is_some();
        let ([unit, limits @ ..], words) = (self.limits, &words.values[..]);
        let marked = indices(words, |word| word > unit);
        let (over, first): (Vec<i64>, _) =
            (marked.iter().map(|&place| words[place as usize]).collect(), self.steps.len());
        self.steps.extend(
            over.iter().map(|&word| limits.iter().map(|&limit| u32::from(word > limit)).sum::<u32>()),
        );
        let unbounded = indices(&self.steps[first..], |step| step == LAST_STEP);
        self.unbounded += unbounded.iter().map(|&place| value(over[place as usize])).sum::<f64>();
        if let (Some(&first), Some(&last)) = (marked.first(), marked.last()) {
            self.gaps.push((self.rows + first as usize - self.next) as u32);
            self.gaps.extend(marked[1..].iter().zip(&marked).map(|(place, before)| place - before - 1));
            self.next = self.rows + last as usize + 1;
        }
        self.rows += words.len();
        self.sum += match self.argument.ty() {
            ValueType::Double => words.iter().copied().map(value).sum(),
            _ => Total::of(words).to_double(),
        };
        Ok(())
    }

    /// The grades and their unit, unless the rows must all be read.
    pub fn finish(self) -> Option<(Grades, f64)> {
        let (mut of_gaps, mut of_steps) = ([0; COUNTED_GAPS], [0; WEIGHTS.len() - 1]);
        self.gaps.iter().step_by(7).for_each(|&gap| of_gaps[(gap as usize).min(COUNTED_GAPS - 1)] += 1);
        for (step, rows) in (0..).zip(&mut of_steps) {
            *rows = self.steps.iter().map(|&its| u32::from(its == step)).sum();
        }
        let weigh = |(&rows, &weight): (&u32, &u8)| f64::from(rows) * f64::from(weight);
        let weight =
            (self.rows - self.gaps.len()) as f64 + of_steps.iter().zip(&WEIGHTS[1..]).map(weigh).sum::<f64>();
        let longest = of_gaps.iter().rposition(|&count| count > 0).unwrap_or(0);
        let grades = Grades {
            gaps: Skew::of(&of_gaps[..=longest]).pack(&self.gaps),
            steps: Skew::of(&of_steps).pack(&self.steps),
            looseness: ((weight * self.unit + self.unbounded) / self.sum) as f32,
        };
        (!self.has_no_bound).then_some((grades, self.unit))
    }
}
