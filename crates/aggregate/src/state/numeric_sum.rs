//! An exact sum of numerics. Values of each scale are added up apart, so that none need be aligned, the states add up
//! as a rollup needs them to, and the sum knows its scale: the greatest among its values.

use expr::Numeric;
use serde::{Deserialize, Serialize};

use super::{Cell, Exact};
use crate::Result;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct NumericSum {
    /// Ascending.
    pub by_scale: Vec<(u16, Exact)>,
}

impl NumericSum {
    #[inline]
    pub fn of_scale(&mut self, scale: u16) -> &mut Exact {
        let place = self.by_scale.partition_point(|(known, _)| *known < scale);
        if self.by_scale.get(place).is_none_or(|(known, _)| *known != scale) {
            self.by_scale.reserve_exact(1);
            self.by_scale.insert(place, (scale, Exact::default()));
        }
        &mut self.by_scale[place].1
    }

    #[inline]
    pub fn add_short(&mut self, digits: i128, scale: u32, squared: bool) {
        let sum = self.of_scale((scale << u8::from(squared)) as u16);
        sum.count += 1;
        if squared { sum.add_wide_square(digits) } else { sum.add_wide(digits, 0) }
    }

    pub fn add(&mut self, value: &Numeric) {
        let sum = self.of_scale(value.scale() as u16);
        sum.count += 1;
        for (place, word) in (0..).zip(value.large_at(value.scale()).iter_u64_digits()) {
            sum.add_wide(value.signum() * i128::from(word), 64 * place);
        }
    }

    pub fn carry(&mut self) {
        self.by_scale.iter_mut().for_each(|(_, sum)| sum.carry());
    }

    pub fn count(&self) -> u64 {
        self.by_scale.iter().map(|(_, sum)| sum.count).sum()
    }

    pub fn value(&self) -> Result<Numeric> {
        self.by_scale.iter().try_fold(Numeric::from(0), |total, (scale, sum)| {
            total.plus(&Numeric::of_large(sum.value().in_units(0), (*scale).into())?)
        })
    }
}

impl Cell for NumericSum {
    fn merge(&mut self, other: Self) -> Result<()> {
        other.by_scale.into_iter().try_for_each(|(scale, sum)| self.of_scale(scale).merge(sum))
    }

    fn extra_bytes(&self) -> usize {
        self.by_scale.iter().map(|part| size_of_val(part) + part.1.extra_bytes()).sum()
    }
}
