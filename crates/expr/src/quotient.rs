//! Quotients of exact numbers, as the nearest double.
//!
//! They are rounded only once. So a whole quotient is whole even if its operands have more digits than a double.

use num_bigint::{BigInt, Sign};
use num_traits::{ToPrimitive, Zero};

/// The divisor is not zero.
pub(crate) fn within_128_bits(a: i128, b: i128) -> Option<f64> {
    let (top, bottom) = (a.unsigned_abs(), b.unsigned_abs());
    if top == 0 || top.max(bottom) < 1 << f64::MANTISSA_DIGITS {
        return Some(a as f64 / b as f64);
    }
    // The quotient gets two bits more than a double has, or over. The last says whether anything was left.
    (bottom < 1 << 72).then(|| {
        let shift = top.leading_zeros();
        let bits = ((top << shift) / bottom) | u128::from(!(top << shift).is_multiple_of(bottom));
        bits as f64 / (1u128 << shift) as f64 * b.signum() as f64 * a.signum() as f64
    })
}

/// A quotient of two integers, either of which may be far beyond a double's range.
pub fn ratio(numerator: &BigInt, denominator: &BigInt) -> f64 {
    let shift = 80 - (numerator.bits() as i64 - denominator.bits() as i64);
    let (top, bottom) = (numerator.magnitude() << shift.max(0), denominator.magnitude() << (-shift).max(0));
    // The last bit says whether anything was left.
    let bits = (&top / &bottom).to_u128().expect("at most 81 bits") | u128::from(!(top % bottom).is_zero());
    let is_negative = numerator.sign() * denominator.sign() == Sign::Minus;
    // In two steps, since the power of two may itself be out of range.
    let half = (shift / 2) as i32;
    let size = bits as f64 * 0.5f64.powi(half) * 0.5f64.powi(shift as i32 - half);
    if is_negative { -size } else { size }
}
