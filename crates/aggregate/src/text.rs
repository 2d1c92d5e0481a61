//! Stored strings as words that mean the same on every peer.
//!
//! Tags will not do: one peer may know a label that another still sees as opaque bytes. So a label
//! is named by its text. An IPv4 address is its own word, and an IPv6 address is named by its bytes
//! behind a mark that no UTF-8 contains. Addresses are printed only in the final answer.

use std::fmt::Write;
use std::net::Ipv4Addr;
use std::sync::LazyLock;

use layout::{Dictionary, TextKey, Texts};

use crate::words::{Words, span};
use crate::{Error, Result};

const IPV6_MARK: u8 = 0xff;

static NO_LABELS: LazyLock<Dictionary> = LazyLock::new(Dictionary::default);

/// A row as it was stored, without the search for a label that has been admitted since.
#[inline]
pub(crate) fn stored(texts: &Texts, row: usize) -> TextKey<'_> {
    texts.key(row, &NO_LABELS)
}

#[derive(Default)]
pub(crate) struct Speller {
    /// By tag: the words of the empty string and of the labels met so far.
    known: Vec<i64>,
}

impl Speller {
    pub fn words(
        &mut self,
        texts: &Texts,
        labels: &Dictionary,
        name: &mut impl FnMut(&[u8]) -> i64,
    ) -> Result<Words<'static>> {
        let (tags, known) = (texts.tags(), &mut self.known);
        let (lo, hi) = span(tags).unwrap_or_default();
        for tag in known.len() as i64..=hi.min(labels.len() as i64) {
            known.push(name(labels.text((tag - 1) as u32).unwrap_or_default().as_bytes()));
        }
        let values: Vec<i64> = if lo >= 0 && hi < known.len() as i64 {
            tags.iter().map(|&tag| known[tag as usize]).collect()
        } else {
            let mut values = Vec::with_capacity(tags.len());
            for (row, &tag) in tags.iter().enumerate() {
                let label = || known.get(tag as usize).copied().ok_or(Error::Mismatch);
                values.push(unless_label(stored(texts, row), name).map_or_else(label, Ok)?);
            }
            values
        };
        Ok(Words { values: values.into(), nulls: texts.nulls().cloned() })
    }
}

/// The word that a stored row with this text would have.
pub(crate) fn word(text: &str, name: &mut impl FnMut(&[u8]) -> i64) -> i64 {
    unless_label(TextKey::of(text, &NO_LABELS), name).unwrap_or_else(|| name(text.as_bytes()))
}

#[inline]
fn unless_label(key: TextKey, name: &mut impl FnMut(&[u8]) -> i64) -> Option<i64> {
    match key {
        TextKey::Tag(_) => key.ipv4().map(|address| address.to_bits().into()),
        TextKey::Ipv6(octets) => {
            let mut marked = [IPV6_MARK; 17];
            marked[1..].copy_from_slice(&octets);
            Some(name(&marked))
        }
        TextKey::Opaque(bytes) => Some(name(bytes)),
    }
}

/// Prints a word that is its own value, or the bytes that one names.
pub(crate) fn print(word: i64, named: Option<&[u8]>, out: &mut impl Write) -> Result<()> {
    let key = match named {
        None => return write!(out, "{}", Ipv4Addr::from_bits(word as u32)).map_err(|_| Error::TooLarge),
        Some([IPV6_MARK, octets @ ..]) => TextKey::Ipv6(octets.try_into().map_err(|_| Error::Mismatch)?),
        Some(bytes) => TextKey::Opaque(bytes),
    };
    Ok(key.write(&NO_LABELS, out)?)
}
