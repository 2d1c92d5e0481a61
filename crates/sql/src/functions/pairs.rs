//! The exact sums behind correlation, covariance and regression, of aggregated results. They are kept as in `moments`.

use aggregate::{PairSums, Statistic};
use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::Float64Type;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::Accumulator;
use num_bigint::BigInt;
use num_traits::Zero;

use super::moments::{DOUBLE_PLACES, merge_into, state_of, whole};
use crate::SqlError;

pub(super) const TOTALS: usize = 10;

#[derive(Debug)]
pub(super) struct Pairs {
    statistic: Statistic,
    /// How many pairs there are; the sums of x, y, xx, yy and xy; and for x and for y, how many are infinite upward and
    /// how many downward. A NaN counts as one of each.
    totals: [BigInt; TOTALS],
}

impl Pairs {
    pub fn new(statistic: Statistic) -> Self {
        Self { statistic, totals: Default::default() }
    }

    fn add_all(&mut self, values: &[ArrayRef], sign: i8) -> Result<()> {
        let [ys, xs] = [0, 1].map(|place| values[place].as_primitive::<Float64Type>());
        for (y, x) in ys.iter().zip(xs).filter_map(|(y, x)| y.zip(x)) {
            let [x_up, x_down, y_up, y_down] =
                [x, -x, y, -y].map(|it| (it.is_nan() || it == f64::INFINITY).into());
            let [x, y] = [x, y].map(|value| if value.is_finite() { whole(value) } else { BigInt::ZERO });
            let (xx, yy, xy) = (&x * &x, &y * &y, &x * &y);
            let terms = [1.into(), x, y, xx, yy, xy, x_up, x_down, y_up, y_down];
            self.totals.iter_mut().zip(terms).for_each(|(total, term)| *total += term * sign);
        }
        Ok(())
    }

    fn sums(&self) -> PairSums {
        let [count, x, y, xx, yy, xy, infinities @ ..] = self.totals.clone();
        let [x_up, x_down, y_up, y_down] =
            infinities.map(|count| if count.is_zero() { 0.0 } else { f64::INFINITY });
        let specials = [x_up - x_down, y_up - y_down];
        PairSums { count, sums: [x, y], products: [xx, yy, xy], places: DOUBLE_PLACES as u32, specials }
    }
}

impl Accumulator for Pairs {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.add_all(values, 1)
    }

    fn supports_retract_batch(&self) -> bool {
        true
    }

    fn retract_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.add_all(values, -1)
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let value = self.sums().value(self.statistic).map_err(SqlError::from)?;
        Ok(match self.statistic {
            Statistic::Count => ScalarValue::Int64(value.map(|count| count as i64)),
            // Arithmetic can give a NaN with its sign set, which would sort first.
            _ => ScalarValue::Float64(value.map(|value| if value.is_nan() { f64::NAN } else { value })),
        })
    }

    fn size(&self) -> usize {
        size_of::<Self>() + self.totals.iter().map(|total| total.bits() as usize / 8).sum::<usize>()
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        Ok(state_of(&self.totals))
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        merge_into(&mut self.totals, states);
        Ok(())
    }
}
