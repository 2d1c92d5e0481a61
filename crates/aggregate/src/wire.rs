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
