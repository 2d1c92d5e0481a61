//! Vectors on the wire, bit-packed.

use pack::Packed;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// No reply comes near this, and a few packed bytes can claim any length.
const LONGEST: usize = 1 << 24;

/// What travels as `N` vectors of words.
pub(crate) trait Record<const N: usize> {
    fn split(&self) -> [i64; N];
    fn join(words: [i64; N]) -> Self;
}

macro_rules! integer_records {
    ($($ty:ty),*) => {$(
        impl Record<1> for $ty {
            #[inline]
            fn split(&self) -> [i64; 1] {
                [*self as i64]
            }

            #[inline]
            fn join([word]: [i64; 1]) -> Self {
                word as Self
            }
        }
    )*};
}

integer_records!(i64, u64, u32);

impl Record<2> for Option<i64> {
    #[inline]
    fn split(&self) -> [i64; 2] {
        [self.unwrap_or(0), self.is_none().into()]
    }

    #[inline]
    fn join([word, missing]: [i64; 2]) -> Self {
        (missing == 0).then_some(word)
    }
}

pub(crate) fn serialize<const N: usize, S: Serializer>(
    records: &[impl Record<N>],
    to: S,
) -> Result<S::Ok, S::Error> {
    let field =
        |i: usize| Packed::encode(&records.iter().map(|record| record.split()[i]).collect::<Vec<_>>());
    (0..N).map(field).collect::<Vec<_>>().serialize(to)
}

pub(crate) fn deserialize<'de, const N: usize, T: Record<N>, D: Deserializer<'de>>(
    from: D,
) -> Result<Vec<T>, D::Error> {
    let fields = <[Packed; N]>::try_from(Vec::deserialize(from)?).ok();
    let fields = fields
        .filter(|fields| fields.iter().all(|field| field.len() == fields[0].len() && field.len() <= LONGEST))
        .ok_or_else(|| D::Error::custom("packed vectors of the wrong shape"))?
        .map(|field| field.to_vec());
    Ok((0..fields[0].len()).map(|row| T::join(std::array::from_fn(|i| fields[i][row]))).collect())
}

/// Bytes in one piece; serde's default takes them one at a time.
pub(crate) mod bulk {
    use serde::{Deserialize, Deserializer, Serializer};

    pub fn serialize<S: Serializer>(bytes: &[u8], to: S) -> Result<S::Ok, S::Error> {
        to.serialize_bytes(bytes)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<u8>, D::Error> {
        bytes::Bytes::deserialize(from).map(Vec::from)
    }
}

/// Counts or sets of bits. Most are often a single bit, which then takes 6 bits and not 64.
pub(crate) mod counts {
    use super::*;

    const OTHER: u64 = 64;

    #[derive(Serialize, Deserialize)]
    struct Split(#[serde(with = "super")] Vec<u64>, #[serde(with = "super")] Vec<u64>);

    pub fn serialize<S: Serializer>(counts: &[u64], to: S) -> Result<S::Ok, S::Error> {
        let code = |count: &u64| if count.is_power_of_two() { count.trailing_zeros().into() } else { OTHER };
        let others = counts.iter().copied().filter(|count| !count.is_power_of_two());
        Split(counts.iter().map(code).collect(), others.collect()).serialize(to)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<u64>, D::Error> {
        let Split(mut counts, others) = Split::deserialize(from)?;
        let mut others = others.into_iter();
        for count in &mut counts {
            let decoded = if *count < OTHER { Some(1 << *count) } else { others.next() };
            *count = decoded.ok_or_else(|| D::Error::custom("too few counts"))?;
        }
        Ok(counts)
    }
}
