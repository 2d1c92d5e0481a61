//! How records are stored, and how those of earlier versions are read.
//!
//! There is one rule. A failed checksum is damage, which the cluster repairs. A record with a sound checksum is what some
//! version of this program wrote, so if it does not decode, the peer stops and changes no file: see [`Undecodable`].
//! Taking such a record for damage would delete it on every peer at once, and no code repairs that.
//!
//! - [`record`] is the framing: a length, a checksum and a payload.
//! - [`files`] reads and replaces the catalog's files, which are lists of records.
//! - A [`Kind`] gives one kind of payload its version, and names the conversion from earlier versions.
//! - [`v22`], [`store2`] and [`rollup1`] hold the frozen types of released versions. They name no live or third-party
//!   type, and never change.
//! - [`carry`] moves a frozen value into the live types by the names of its fields.
//! - [`shape`] lets tests notice any change of a stored type.
//! - A [`Gate`] says which formats may be written, and which messages sent, while programs of two releases run.
//!
//! This crate knows no live type. Its README says how to change one.

pub mod files;
pub mod record;
pub mod rollup1;
pub mod shape;
pub mod store2;
pub mod v22;
mod version;

use std::any::type_name;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub use crate::version::{Gate, Program, Unsupported, V3, V4, V5, Version};

/// Why a record with a sound checksum cannot be used.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Undecodable {
    #[error("it has version {0} of its format, which this program does not read")]
    Version(u32),
    #[error("a record has a sound checksum but does not decode ({0})")]
    Shape(String),
}

impl Undecodable {
    fn shape(why: impl ToString) -> Undecodable {
        Undecodable::Shape(why.to_string())
    }

    /// What to tell the operator of a peer that stops for this.
    pub fn in_file(&self, path: &str) -> String {
        format!(
            "{path} was written by another version of Shardcount: {self}. The file is not damaged, so keep it, and start \
             the version that wrote it or a later one"
        )
    }
}

/// One kind of stored record, which is a `T` in this version of the program.
pub struct Kind<T> {
    pub name: &'static str,
    /// The version that is written. Once released, it keeps its shape and its meaning.
    pub version: u32,
    /// Reads a payload of any other version. It must take every version that was ever released.
    pub upgrade: fn(u32, &[u8]) -> Result<T, Undecodable>,
}

impl<T> Clone for Kind<T> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<T> Copy for Kind<T> {}

impl<T: DeserializeOwned> Kind<T> {
    /// A kind that has had no other released version.
    pub const fn first(name: &'static str, version: u32) -> Kind<T> {
        Kind { name, version, upgrade: |other, _| Err(Undecodable::Version(other)) }
    }

    pub fn decode(self, version: u32, payload: &[u8]) -> Result<T, Undecodable> {
        if version == self.version { decode(payload) } else { (self.upgrade)(version, payload) }
    }
}

/// In postcard, which is positional: a new field or another order of variants makes another format.
pub fn encode(value: &impl Serialize) -> Vec<u8> {
    encode_after(Vec::new(), value)
}

/// Appends the value to `bytes`.
pub fn encode_after(bytes: Vec<u8>, value: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(value, bytes).expect("a stored type can be encoded")
}

/// Bytes that are left over are an error: they are fields that `T` lacks.
pub fn decode<'a, T: Deserialize<'a>>(payload: &'a [u8]) -> Result<T, Undecodable> {
    match postcard::take_from_bytes(payload).map_err(Undecodable::shape)? {
        (value, []) => Ok(value),
        (_, rest) => Err(Undecodable::Shape(format!("{} bytes are left over", rest.len()))),
    }
}

/// Converts a value into another type that has the same names for its fields and variants, in any order.
///
/// `New` may have more variants, and more fields if they are options or have `#[serde(default)]`. It may have no fewer:
/// a field that would be dropped is an error. For any other change, build the new value by hand and carry its parts.
pub fn carry<Old: Serialize + DeserializeOwned, New: Serialize + DeserializeOwned>(
    old: Old,
) -> Result<New, Undecodable> {
    fn by_name<T: DeserializeOwned>(value: impl Serialize) -> Result<T, Undecodable> {
        let named = rmp_serde::to_vec_named(&value).map_err(Undecodable::shape)?;
        drop(value);
        rmp_serde::from_slice(&named).map_err(Undecodable::shape)
    }
    let (before, new) = (encode(&old), by_name(old)?);
    // Serde passes over the fields that it does not know, so only the way back shows that nothing was lost.
    match by_name::<Old>(&new) {
        Ok(back) if encode(&back) == before => Ok(new),
        _ => Err(Undecodable::Shape(format!("a part of {} would be lost", type_name::<Old>()))),
    }
}

/// Converts a value into another type that is encoded as the same bytes, whatever its fields are called.
pub fn recast<New: DeserializeOwned>(old: impl Serialize) -> Result<New, Undecodable> {
    decode(&encode(&old))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum Old {
        Drop { table: u64, at: i128 },
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum New {
        Purge,
        Drop {
            #[serde(default)]
            keeps: bool,
            at: i128,
            table: u64,
        },
    }

    #[test]
    fn a_value_is_carried_by_its_names_and_loses_no_field() {
        let new = New::Drop { keeps: false, at: i128::MIN, table: u64::MAX };
        assert_eq!(carry(Old::Drop { table: u64::MAX, at: i128::MIN }), Ok(new));
        let kept = New::Drop { keeps: true, at: 0, table: 0 };
        assert!(carry::<_, Old>(kept).is_err_and(|why| why.to_string().contains("would be lost")));
        assert!(carry::<_, Old>(New::Purge).is_err());
    }

    #[test]
    fn a_payload_of_another_version_or_length_is_refused() {
        let kind = Kind::<(u8, u8)>::first("pair", 4);
        assert_eq!(kind.decode(4, &[1, 2]), Ok((1, 2)));
        assert_eq!(kind.decode(5, &[1, 2]), Err(Undecodable::Version(5)));
        assert!(kind.decode(4, &[1]).is_err() && kind.decode(4, &[1, 2, 3]).is_err());
    }
}
