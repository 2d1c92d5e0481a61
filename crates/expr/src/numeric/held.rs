//! A [`Numeric`] as a short string whose bytes order as the numbers do. So whatever sorts, groups, looks up or keeps
//! the least of strings does so for these. Equal numbers of different scales are neighbours, but differ.
//!
//! The parts are the power of ten of the first digit, the digits in pairs without the zeros at their end, and the scale.
//! All bytes are below 128, and those of a negative number are mirrored. A usual quotient takes at most 12 bytes, which an
//! Arrow view holds without a buffer. Rollups store their keys in this form.

use super::Numeric;
use super::rules::{Digits, Scaled};

use crate::{Error, Result};

const ZERO: u8 = 64;
/// These two are followed by the power. Each byte between them stands for one.
const TINY: u8 = 65;
const HUGE: u8 = 127;
const POWER_0: i32 = 96;
const LONG_POWER_0: i32 = 1 << 13;
/// It is followed by the scale. Each byte below it stands for four times as much.
const LONG_SCALE: u8 = 27;
const PAIR_00: u8 = 28;
const MIRROR: u8 = 127;

impl Numeric {
    pub(super) fn hold(&self, out: &mut Vec<u8>) {
        let (start, long) = (out.len(), |mark, number: i32| [mark, (number >> 7) as u8, number as u8 & 127]);
        self.0.digits.with_figures(|figures| {
            let Some(last) = figures.iter().rposition(|&figure| figure != 0) else { return out.push(ZERO) };
            let power = figures.len() as i32 - 1 - self.scale() as i32;
            match (POWER_0 + power).clamp(TINY.into(), HUGE.into()) as u8 {
                mark @ (TINY | HUGE) => out.extend(long(mark, LONG_POWER_0 + power)),
                short => out.push(short),
            }
            out.extend(
                figures[..=last].chunks(2).map(|pair| PAIR_00 + 10 * pair[0] + pair.get(1).unwrap_or(&0)),
            );
        });
        match u8::try_from(self.scale() / 4) {
            Ok(short @ ..LONG_SCALE) if self.scale().is_multiple_of(4) => out.push(short),
            _ => out.extend(long(LONG_SCALE, self.scale() as i32)),
        }
        if self.signum() < 0 {
            out[start..].iter_mut().for_each(|byte| *byte ^= MIRROR);
        }
    }

    pub(super) fn from_held(held: &[u8]) -> Result<Self> {
        Self::checked(Some(read(held).ok_or(Error::Mismatch)?))
    }
}

pub(super) fn read<D: Digits>(held: &[u8]) -> Option<Scaled<D>> {
    let is_negative = *held.first()? < ZERO;
    let mirror = if is_negative { MIRROR } else { 0 };
    let byte = |place: usize| Some(held.get(place)? ^ mirror);
    let long = |place: usize| Some(i32::from(byte(place + 1)?) << 7 | i32::from(byte(place + 2)?));
    let (power, start) = match byte(0)? {
        TINY | HUGE => (long(0)? - LONG_POWER_0, 3),
        short => (i32::from(short) - POWER_0, 1),
    };
    let end = start + held[start..].iter().position(|byte| byte ^ mirror < PAIR_00)?;
    let scale = if byte(end)? == LONG_SCALE { long(end)? } else { 4 * i32::from(byte(end)?) };
    // Nine pairs fit a word.
    let size = held[start..end].chunks(9).try_fold(D::from(0), |size, pairs| {
        let word = pairs.iter().fold(0, |word, pair| word * 100 + u64::from((pair ^ mirror) - PAIR_00));
        size.with_zeros(2 * pairs.len() as u32)?.plus(&i128::from(word).into())
    })?;
    let size = match power + 1 + scale - 2 * (end - start) as i32 {
        zeros @ 0.. => size.with_zeros(zeros as u32),
        _ => size.over(&10.into()),
    }?;
    Some(Scaled { digits: if is_negative { D::from(0).minus(&size)? } else { size }, scale: scale as u32 })
}

#[cfg(test)]
mod tests {
    use super::*;

    const NUMBER: &str = r"-?[0-9]{1,3}[019]{0,44}\.[019]{0,9}(e-?[0-9]{1,2})?";

    proptest::proptest! {
        #[test]
        fn an_integer_is_written_as_rust_writes_it(bits: i128, shift in 0..128, zeros in 0..39u32) {
            for digits in [bits >> shift, 10i128.pow(zeros), 1 - 10i128.pow(zeros), i128::MIN >> shift] {
                assert_eq!(Numeric::new(digits, 0).to_string(), digits.to_string());
            }
        }

        #[test]
        fn the_bytes_keep_a_number_and_its_order(a in NUMBER, b in NUMBER) {
            let held = |number: &Numeric| {
                let mut bytes = Vec::new();
                number.hold(&mut bytes);
                assert!(bytes.is_ascii());
                assert_eq!(Numeric::from_held(&bytes).unwrap().to_string(), number.to_string());
                bytes
            };
            let [a, b] = [a, b].map(|text| text.parse::<Numeric>().unwrap());
            for b in [a.plus(&b).unwrap(), b.minus(&b).unwrap(), b] {
                assert!(a.compare(&b).is_eq() || held(&a).cmp(&held(&b)) == a.compare(&b));
                assert_eq!(held(&a.clone().trimmed()).cmp(&held(&b.clone().trimmed())), a.compare(&b));
            }
        }
    }
}
