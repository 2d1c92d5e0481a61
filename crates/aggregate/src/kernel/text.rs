//! Stored strings as words that mean the same on every peer.
//!
//! Tags will not do: one peer may know a label that another still sees as opaque bytes. So a label
//! is named by its text. An IPv4 address is its own word, and an IPv6 address is named by its bytes
//! behind a mark that no UTF-8 contains. Addresses are printed only in the final answer.

use std::fmt::Write;
use std::sync::LazyLock;

use expr::words::{Words, span};
use layout::{Dictionary, TextKey, Texts};

use crate::kernel::group::{Heap, Namer};
use crate::kernel::words::indices;
use crate::{Error, Result};

const IPV6_MARK: u8 = 0xff;
/// All have the same tag.
pub(crate) const IPV6: TextKey = TextKey::Ipv6([0; 16]);

static NO_LABELS: LazyLock<Dictionary> = LazyLock::new(Dictionary::default);

/// A row as it was stored, without the search for a label that has been admitted since.
#[inline]
pub(crate) fn stored(texts: &Texts, row: usize) -> TextKey<'_> {
    texts.key(row, &NO_LABELS)
}

/// The tag of 0.0.0.0. Those of the other IPv4 addresses follow in order.
pub(crate) static FIRST_IPV4: LazyLock<i64> = LazyLock::new(|| match TextKey::of("0.0.0.0", &NO_LABELS) {
    TextKey::Tag(tag) => tag,
    _ => unreachable!("an IPv4 address is a tag"),
});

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
        namer: &mut impl Namer,
    ) -> Result<Words<'static>> {
        let (tags, known, first_ipv4) = (texts.tags(), &mut self.known, *FIRST_IPV4);
        if let Some(values) = addresses(texts, namer) {
            return Ok(Words::dense(values));
        }
        let (lo, hi) = span(tags).unwrap_or_default();
        let mut heap = Heap::default();
        for tag in known.len() as i64..=hi.min(labels.len() as i64) {
            heap.push(labels.text((tag - 1) as u32).unwrap_or_default().as_bytes());
        }
        if !heap.is_empty() {
            known.extend(namer.lasting_names(&std::mem::take(&mut heap)));
        }
        let nulls = texts.nulls().cloned();
        if lo >= 0 && hi < known.len() as i64 {
            return Ok(Words { values: tags.iter().map(|&tag| known[tag as usize]).collect(), nulls });
        }
        let mut values: Vec<i64> = tags.iter().map(|tag| tag.wrapping_sub(first_ipv4)).collect();
        let mut named = indices(tags, |tag| tag < first_ipv4);
        for &row in named.iter().filter(|&&row| tags[row as usize] >= 0) {
            values[row as usize] = *known.get(tags[row as usize] as usize).ok_or(Error::Mismatch)?;
        }
        named.retain(|&row| tags[row as usize] < 0);
        if named.iter().all(|&row| tags[row as usize] == IPV6.tag()) {
            heap = Heap::of_records(texts.heap().as_chunks().0.iter().map(marked).collect());
        } else {
            named.iter().for_each(|&row| _ = unless_label(stored(texts, row as usize), &mut heap));
        }
        named.iter().zip(namer.names(&heap)).for_each(|(&row, name)| values[row as usize] = name);
        Ok(Words { values: values.into(), nulls })
    }
}

/// The words of the usual column of addresses, in which every row that is not IPv4 is IPv6. So none is NULL.
fn addresses(texts: &Texts, namer: &mut impl Namer) -> Option<Vec<i64>> {
    if (0..*FIRST_IPV4).contains(&texts.tag_bits()) || texts.nulls().is_some() {
        return None;
    }
    let (tags, first_ipv4) = (texts.tags(), *FIRST_IPV4);
    let named = indices(tags, |tag| tag < first_ipv4);
    named.iter().all(|&row| tags[row as usize] == IPV6.tag()).then(|| {
        let mut values = Vec::from_iter(tags.iter().map(|tag| tag.wrapping_sub(first_ipv4)));
        let names = namer.names_of_records(texts.heap().as_chunks().0.iter().map(marked).collect());
        named.iter().zip(names).for_each(|(&row, name)| values[row as usize] = name);
        values
    })
}

/// The word for this text, which may name a new entry of `heap`.
pub(crate) fn word(text: &str, heap: &mut Heap) -> i64 {
    unless_label(TextKey::of(text, &NO_LABELS), heap).unwrap_or_else(|| heap.push(text.as_bytes()))
}

#[inline]
fn unless_label(key: TextKey, heap: &mut Heap) -> Option<i64> {
    match key {
        TextKey::Tag(_) => key.ipv4().map(|address| address.to_bits().into()),
        TextKey::Ipv6(octets) => Some(heap.push(&marked(&octets))),
        TextKey::Opaque(bytes) => Some(heap.push(bytes)),
    }
}

#[inline]
pub(crate) fn marked(octets: &[u8; 16]) -> [u8; 17] {
    let mut marked = [IPV6_MARK; 17];
    marked[1..].copy_from_slice(octets);
    marked
}

/// Prints a word that is its own value, or the bytes that one names.
pub(crate) fn print(word: i64, named: Option<&[u8]>, out: &mut impl Write) -> Result<()> {
    let key = match named {
        None => TextKey::Tag(*FIRST_IPV4 + i64::from(word as u32)),
        Some([IPV6_MARK, octets @ ..]) => TextKey::Ipv6(octets.try_into().map_err(|_| Error::Mismatch)?),
        Some(bytes) => TextKey::Opaque(bytes),
    };
    Ok(key.write(&NO_LABELS, out)?)
}
