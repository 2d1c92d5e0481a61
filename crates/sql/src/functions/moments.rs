//! Sums, means and variances of aggregated doubles, in integers that are as wide as they need to be.
//!
//! Nothing rounds before the end, so values may cancel, and a sliding window may take them out again.

use aggregate::Function;
use arrow::array::{ArrayRef, AsArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Float64Type};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::Accumulator;
use expr::quotient::ratio;
use num_bigint::BigInt;
use num_traits::{Float, Zero};

use crate::SqlError;

/// Every finite double is a whole multiple of 2^-1075.
pub(super) const DOUBLE_PLACES: i16 = 1075;

const COUNT: usize = 0;
const SUM: usize = 1;
const SQUARES: usize = 2;
/// These count the infinities of each sign. A NaN counts as one of each.
const ABOVE: usize = 3;
const BELOW: usize = 4;
pub(super) const TOTALS: usize = 5;

#[derive(Debug)]
pub(super) struct Moments {
    function: Function,
    totals: [BigInt; TOTALS],
}

impl Moments {
    pub fn new(function: Function) -> Self {
        Self { function, totals: Default::default() }
    }

    fn add_all(&mut self, values: &ArrayRef, sign: i8) -> Result<()> {
        for value in cast(values, &DataType::Float64)?.as_primitive::<Float64Type>().iter().flatten() {
            if value.is_finite() {
                self.add(whole(value), sign);
            } else {
                self.add(BigInt::ZERO, sign);
                self.totals[ABOVE] += sign * i8::from(value != f64::NEG_INFINITY);
                self.totals[BELOW] += sign * i8::from(value != f64::INFINITY);
            }
        }
        Ok(())
    }

    fn add(&mut self, value: BigInt, sign: i8) {
        self.totals[COUNT] += sign;
        if !matches!(self.function, Function::Sum | Function::Avg) {
            self.totals[SQUARES] += &value * &value * sign;
        }
        self.totals[SUM] += value * sign;
    }

    fn double(&self) -> Result<Option<f64>, expr::Error> {
        let [count, sum, squares, above, below] = &self.totals;
        let is_sample = matches!(self.function, Function::VarSamp | Function::StddevSamp);
        let freedom = count - u8::from(is_sample);
        if freedom <= BigInt::ZERO {
            return Ok(None);
        }
        let is_linear = matches!(self.function, Function::Sum | Function::Avg);
        match (above.is_zero(), below.is_zero()) {
            (true, true) => {}
            (false, true) if is_linear => return Ok(Some(f64::INFINITY)),
            (true, false) if is_linear => return Ok(Some(f64::NEG_INFINITY)),
            _ => return Ok(Some(f64::NAN)),
        }
        let one = BigInt::from(1) << DOUBLE_PLACES;
        let variance = || (count * squares - sum * sum, count * &freedom * &one * &one);
        let value = match self.function {
            Function::Sum => ratio(sum, &one),
            Function::Avg => ratio(sum, &(count * &one)),
            Function::VarPop | Function::VarSamp => ratio(&variance().0, &variance().1),
            _ => ratio(&((variance().0 * variance().1) << 128u8).sqrt(), &(variance().1 << 64u8)),
        };
        if value.is_finite() { Ok(Some(value)) } else { Err(expr::Error::Overflow) }
    }
}

/// A finite double, in units of 2^-[`DOUBLE_PLACES`].
pub(super) fn whole(value: f64) -> BigInt {
    let (mantissa, exponent, positive) = value.integer_decode();
    (BigInt::from(mantissa) * positive) << (exponent + DOUBLE_PLACES)
}

pub(super) fn state_of(totals: &[BigInt]) -> Vec<ScalarValue> {
    totals.iter().map(|total| ScalarValue::Binary(Some(total.to_signed_bytes_le()))).collect()
}

pub(super) fn merge_into(totals: &mut [BigInt], states: &[ArrayRef]) {
    for (total, parts) in totals.iter_mut().zip(states) {
        *total += parts.as_binary::<i32>().iter().flatten().map(BigInt::from_signed_bytes_le).sum::<BigInt>();
    }
}

impl Accumulator for Moments {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.add_all(&values[0], 1)
    }

    fn supports_retract_batch(&self) -> bool {
        true
    }

    fn retract_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.add_all(&values[0], -1)
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        Ok(ScalarValue::Float64(self.double().map_err(SqlError::from)?))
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
