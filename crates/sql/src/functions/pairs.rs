//! Correlation, covariance and regression, from exact sums as in `moments`. So values may be far from 0 and close together.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::{DataType, Float64Type};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::function::AccumulatorArgs;
use datafusion::logical_expr::{Accumulator, AggregateUDF, Volatility, create_udaf};
use num_bigint::BigInt;
use num_traits::Zero;

use super::moments::{DOUBLE_PLACES, merge_into, ratio, state_of, whole};
use crate::SqlError;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Statistic {
    Correlation,
    PopulationCovariance,
    SampleCovariance,
    Slope,
    Intercept,
    RSquared,
}

const TOTALS: usize = 8;

/// Each takes `(y, x)`.
pub(super) fn functions() -> [Arc<AggregateUDF>; 6] {
    use Statistic::*;
    let all = [
        ("corr", Correlation),
        ("covar_pop", PopulationCovariance),
        ("covar_samp", SampleCovariance),
        ("regr_slope", Slope),
        ("regr_intercept", Intercept),
        ("regr_r2", RSquared),
    ];
    all.map(|(name, statistic)| {
        let start = move |_: AccumulatorArgs| -> Result<Box<dyn Accumulator>> {
            Ok(Box::new(Pairs { statistic, totals: Default::default() }))
        };
        let (double, state) = (DataType::Float64, vec![DataType::Binary; TOTALS]);
        let arguments = vec![double.clone(); 2];
        Arc::new(create_udaf(
            name,
            arguments,
            double.into(),
            Volatility::Immutable,
            Arc::new(start),
            state.into(),
        ))
    })
}

#[derive(Debug)]
struct Pairs {
    statistic: Statistic,
    /// How many pairs there are, how many of their xs and ys are not finite, and the sums of x, y, xx, yy and xy.
    totals: [BigInt; TOTALS],
}

impl Pairs {
    fn add_all(&mut self, values: &[ArrayRef], sign: i8) -> Result<()> {
        let [ys, xs] = [0, 1].map(|place| values[place].as_primitive::<Float64Type>());
        for (y, x) in ys.iter().zip(xs).filter_map(|(y, x)| y.zip(x)) {
            let [odd_x, odd_y] = [x, y].map(|value| u8::from(!value.is_finite()).into());
            let [x, y] = [x, y].map(|value| if value.is_finite() { whole(value) } else { BigInt::ZERO });
            let (xx, yy, xy) = (&x * &x, &y * &y, &x * &y);
            let terms = [1.into(), odd_x, odd_y, x, y, xx, yy, xy];
            self.totals.iter_mut().zip(terms).for_each(|(total, term)| *total += term * sign);
        }
        Ok(())
    }

    fn value(&self) -> Result<Option<f64>, aggregate::Error> {
        use Statistic::*;
        let [n, odd_x, odd_y, x, y, xx, yy, xy] = &self.totals;
        if *n <= u8::from(self.statistic == SampleCovariance).into() {
            return Ok(None);
        }
        // Each is n times a sum of products of deviations.
        let (sxx, syy, sxy) = (n * xx - x * x, n * yy - y * y, n * xy - x * y);
        let one = BigInt::from(1) << DOUBLE_PLACES;
        let (one_x, one_y) = (odd_x.is_zero() && sxx.is_zero(), odd_y.is_zero() && syy.is_zero());
        let value = match self.statistic {
            Slope | Intercept | RSquared | Correlation if one_x => return Ok(None),
            Correlation if one_y => return Ok(None),
            RSquared if one_y => 1.0,
            _ if !(odd_x + odd_y).is_zero() => return Ok(Some(f64::NAN)),
            PopulationCovariance => ratio(&sxy, &(n * n * &one * &one)),
            SampleCovariance => ratio(&sxy, &(n * (n - 1) * &one * &one)),
            Slope => ratio(&sxy, &sxx),
            Intercept => ratio(&(y * &sxx - x * &sxy), &(n * &sxx * &one)),
            RSquared => ratio(&(&sxy * &sxy), &(sxx * syy)),
            Correlation => ratio(&(sxy << 64u8), &((sxx * syy) << 128u8).sqrt()),
        };
        if value.is_finite() { Ok(Some(value)) } else { Err(aggregate::Error::Overflow) }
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
        Ok(ScalarValue::Float64(self.value().map_err(SqlError::from)?))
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
