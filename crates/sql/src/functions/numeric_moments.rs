//! Sums, means and variances of aggregated integers, decimals and numerics.
//!
//! Values of each scale are added up apart, so a sum has the right scale also after a sliding window has taken some out.

use aggregate::Function;
use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::DataType;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::Accumulator;
use expr::{Error, Numeric, Numerics, ValueType, conform};
use num_bigint::BigInt;

use crate::error::to_datafusion;

#[derive(Debug)]
pub(super) struct NumericMoments {
    function: Function,
    result: DataType,
    parts: Vec<Part>,
}

/// The values of one scale.
#[derive(Debug)]
struct Part {
    count: i64,
    sum: Numeric,
    squares: Numeric,
}

/// A part's count, and the scale and digits of its two sums.
type Written = (i64, [(u32, Vec<u8>); 2]);

impl NumericMoments {
    pub fn new(function: Function, result: DataType) -> Self {
        Self { function, result, parts: Vec::new() }
    }

    /// With a negative count, it takes the part out.
    fn add(&mut self, new: Part) -> expr::Result<()> {
        let Some(part) = self.parts.iter_mut().find(|part| part.sum.scale() == new.sum.scale()) else {
            self.parts.reserve_exact(1);
            self.parts.push(new);
            return Ok(());
        };
        let combine = if new.count < 0 { Numeric::minus } else { Numeric::plus };
        (part.sum, part.squares) = (combine(&part.sum, &new.sum)?, combine(&part.squares, &new.squares)?);
        part.count += new.count;
        self.parts.retain(|part| part.count != 0);
        Ok(())
    }

    fn add_all(&mut self, values: &ArrayRef, count: i64) -> expr::Result<()> {
        let values = conform(values, ValueType::from_arrow(values.data_type())?)?;
        let (numbers, is_linear) =
            (Numerics::new(&values)?, matches!(self.function, Function::Sum | Function::Avg));
        for row in 0..values.len() {
            let Some(sum) = numbers.get(row)? else { continue };
            self.add(Part { count, squares: if is_linear { 0.into() } else { sum.times(&sum)? }, sum })?;
        }
        Ok(())
    }

    fn value(&self) -> expr::Result<Option<Numeric>> {
        let total = |of: fn(&Part) -> &Numeric| {
            self.parts.iter().try_fold(Numeric::from(0), |total, part| total.plus(of(part)))
        };
        let count = self.parts.iter().map(|part| part.count as u64).sum();
        self.function.of_sums(count, total(|part| &part.sum)?, || total(|part| &part.squares))
    }

    fn merge(&mut self, state: &[u8]) -> expr::Result<()> {
        for (count, sums) in postcard::from_bytes::<Vec<Written>>(state).map_err(|_| Error::Mismatch)? {
            let [sum, squares] =
                sums.map(|(scale, digits)| Numeric::of_large(BigInt::from_signed_bytes_le(&digits), scale));
            self.add(Part { count, sum: sum?, squares: squares? })?;
        }
        Ok(())
    }
}

impl Accumulator for NumericMoments {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.add_all(&values[0], 1).map_err(to_datafusion)
    }

    fn supports_retract_batch(&self) -> bool {
        true
    }

    fn retract_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.add_all(&values[0], -1).map_err(to_datafusion)
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let value = self.value().map_err(to_datafusion)?;
        let DataType::Decimal128(precision, scale) = self.result else {
            return ScalarValue::try_from_array(
                &Numeric::array(1, |_| Ok(value.clone())).map_err(to_datafusion)?,
                0,
            );
        };
        let digits =
            |sum: Numeric| sum.small().filter(|sum| sum.unsigned_abs() < 10u128.pow(precision.into()));
        let digits = value.map(|sum| digits(sum).ok_or_else(|| to_datafusion(Error::TooManyDigits)));
        Ok(ScalarValue::Decimal128(digits.transpose()?, precision, scale))
    }

    fn size(&self) -> usize {
        let long =
            self.parts.iter().flat_map(|part| [&part.sum, &part.squares]).filter(|sum| sum.small().is_none());
        size_of::<Self>()
            + size_of_val(&self.parts[..])
            + long.map(|sum| sum.large_at(sum.scale()).bits() as usize / 8).sum::<usize>()
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        let digits = |sum: &Numeric| (sum.scale(), sum.large_at(sum.scale()).to_signed_bytes_le());
        let parts: Vec<Written> =
            self.parts.iter().map(|part| (part.count, [&part.sum, &part.squares].map(digits))).collect();
        Ok(vec![ScalarValue::Binary(Some(
            postcard::to_extend(&parts, Vec::new()).expect("it is plain data"),
        ))])
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        states[0]
            .as_binary::<i32>()
            .iter()
            .flatten()
            .try_for_each(|state| self.merge(state))
            .map_err(to_datafusion)
    }
}
