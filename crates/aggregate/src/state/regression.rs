//! Correlation, covariance and regression, from exact sums. So values may be far from 0 and close together.

use expr::quotient::ratio;
use num_bigint::BigInt;
use num_traits::{ToPrimitive, Zero};

use crate::state::Dyadic;
use crate::{Error, Result};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Statistic {
    Correlation,
    PopulationCovariance,
    SampleCovariance,
    Slope,
    Intercept,
    RSquared,
    Count,
    MeanOfX,
    MeanOfY,
    /// These three are sums of products of deviations from the means.
    Sxx,
    Syy,
    Sxy,
}

impl Statistic {
    pub const ALL: [(&str, Self); 12] = [
        ("corr", Self::Correlation),
        ("covar_pop", Self::PopulationCovariance),
        ("covar_samp", Self::SampleCovariance),
        ("regr_slope", Self::Slope),
        ("regr_intercept", Self::Intercept),
        ("regr_r2", Self::RSquared),
        ("regr_count", Self::Count),
        ("regr_avgx", Self::MeanOfX),
        ("regr_avgy", Self::MeanOfY),
        ("regr_sxx", Self::Sxx),
        ("regr_syy", Self::Syy),
        ("regr_sxy", Self::Sxy),
    ];

    pub fn name(self) -> &'static str {
        Self::ALL.iter().find(|(_, statistic)| *statistic == self).expect("all are listed").0
    }
}

/// Of the pairs in which neither is NULL.
pub struct PairSums {
    pub count: BigInt,
    /// Of x and of y, in units of 2^-`places`.
    pub sums: [BigInt; 2],
    /// Of xx, yy and xy, in the square of that unit.
    pub products: [BigInt; 3],
    pub places: u32,
    /// Of the xs and of the ys that are not finite, or zero.
    pub specials: [f64; 2],
}

impl PairSums {
    pub(crate) fn new(count: u64, sums: [Dyadic; 2], products: [Dyadic; 3]) -> Self {
        let needed =
            sums.iter().map(Dyadic::places).chain(products.iter().map(|sum| sum.places().div_ceil(2)));
        let places = needed.max().unwrap_or(0);
        Self {
            count: count.into(),
            specials: [sums[0].special, sums[1].special],
            sums: sums.map(|sum| sum.in_units(places)),
            products: products.map(|sum| sum.in_units(2 * places)),
            places,
        }
    }

    pub fn value(&self, statistic: Statistic) -> Result<Option<f64>> {
        use Statistic::*;
        let Self { count: n, sums: [x, y], products: [xx, yy, xy], specials, .. } = self;
        if statistic != Count && *n <= u8::from(statistic == SampleCovariance).into() {
            return Ok(None);
        }
        // Each is n times a sum of products of deviations.
        let (sxx, syy, sxy) = (n * xx - x * x, n * yy - y * y, n * xy - x * y);
        let one = BigInt::from(1) << self.places;
        let [odd_x, odd_y] = specials.map(|special| special != 0.0);
        let (one_x, one_y) = (!odd_x && sxx.is_zero(), !odd_y && syy.is_zero());
        let value = match statistic {
            Count => return Ok(n.to_f64()),
            Slope | Intercept | RSquared | Correlation if one_x => return Ok(None),
            Correlation if one_y => return Ok(None),
            RSquared if one_y => 1.0,
            MeanOfX if odd_x => return Ok(Some(specials[0])),
            MeanOfY if odd_y => return Ok(Some(specials[1])),
            MeanOfX => ratio(x, &(n * one)),
            MeanOfY => ratio(y, &(n * one)),
            Sxx if !odd_x => ratio(&sxx, &(n * &one * &one)),
            Syy if !odd_y => ratio(&syy, &(n * &one * &one)),
            Sxx | Syy => return Ok(Some(f64::NAN)),
            _ if odd_x || odd_y => return Ok(Some(f64::NAN)),
            Sxy => ratio(&sxy, &(n * &one * &one)),
            PopulationCovariance => ratio(&sxy, &(n * n * &one * &one)),
            SampleCovariance => ratio(&sxy, &(n * (n - 1) * &one * &one)),
            Slope => ratio(&sxy, &sxx),
            Intercept => ratio(&(y * &sxx - x * &sxy), &(n * &sxx * &one)),
            RSquared => ratio(&(&sxy * &sxy), &(sxx * syy)),
            Correlation => ratio(&(sxy << 64u8), &((sxx * syy) << 128u8).sqrt()),
        };
        if value.is_finite() { Ok(Some(value)) } else { Err(Error::Overflow) }
    }
}
