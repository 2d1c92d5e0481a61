//! Strings as integer tags, and bytes on a heap for those that need more.
//!
//! | tag | string |
//! | --- | --- |
//! | below -1 | `-1 - tag` opaque bytes on the heap |
//! | -1 | an IPv6 address, 16 bytes on the heap |
//! | 0 | the empty string; also NULL and padding |
//! | 1 and up | label `tag - 1` |
//! | 65,536 and up | the IPv4 address `tag - 65536` |
//!
//! An address is coded as one only if it prints back exactly the same.

use std::fmt::Write;
use std::net::{Ipv4Addr, Ipv6Addr};
use std::ops::Range;
use std::sync::OnceLock;

use arrow::array::{Array, NullBufferBuilder, StringArray};
use arrow::buffer::{Buffer, NullBuffer, OffsetBuffer};

use crate::{Dictionary, Error, print};

pub(crate) const IPV6: i64 = -1;
pub(crate) const FIRST_IPV4: i64 = 1 << 16;

/// A string in its cheapest form. Under one dictionary, strings are equal just when their keys are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum TextKey<'a> {
    /// The empty string, a label or an IPv4 address. Never negative.
    Tag(i64),
    Ipv6([u8; 16]),
    Opaque(&'a [u8]),
}

impl<'a> TextKey<'a> {
    pub fn of(text: &'a str, labels: &Dictionary) -> TextKey<'a> {
        if text.is_empty() {
            TextKey::Tag(0)
        } else if let Some(address) = ipv4(text) {
            TextKey::Tag(FIRST_IPV4 + i64::from(address))
        } else if let Some(id) = labels.id(text) {
            TextKey::Tag(i64::from(id) + 1)
        } else {
            ipv6(text).map_or(TextKey::Opaque(text.as_bytes()), TextKey::Ipv6)
        }
    }

    /// Appends the string to `out`.
    pub fn write(self, labels: &Dictionary, out: &mut impl Write) -> Result<(), Error> {
        let written = match self {
            TextKey::Tag(0) => Ok(()),
            TextKey::Tag(tag @ 1..FIRST_IPV4) => {
                out.write_str(labels.text(tag as u32 - 1).ok_or(Error::UnknownLabel)?)
            }
            TextKey::Tag(_) | TextKey::Ipv6(_) => {
                let mut text = [0; print::ROOM];
                let len = self.print_address(&mut text)?;
                out.write_str(str::from_utf8(&text[..len]).expect("an address is ASCII"))
            }
            TextKey::Opaque(bytes) => out.write_str(str::from_utf8(bytes).map_err(|_| Error::Malformed)?),
        };
        written.map_err(|_| Error::TooLarge)
    }

    /// Returns the length.
    #[inline]
    fn print_address(self, text: &mut [u8]) -> Result<usize, Error> {
        match self {
            TextKey::Ipv6(octets) => Ok(print::ipv6(octets.into(), text)),
            _ => Ok(print::ipv4(self.ipv4().ok_or(Error::Malformed)?, text)),
        }
    }

    pub fn ipv4(self) -> Option<Ipv4Addr> {
        let TextKey::Tag(tag) = self else { return None };
        u32::try_from(tag.checked_sub(FIRST_IPV4)?).ok().map(Ipv4Addr::from)
    }

    /// Strings on the heap share theirs with all of the same length.
    #[inline]
    pub fn tag(self) -> i64 {
        match self {
            TextKey::Tag(tag) => tag,
            TextKey::Ipv6(_) => IPV6,
            TextKey::Opaque(bytes) => -1 - bytes.len() as i64,
        }
    }

    pub(crate) fn heap(&self) -> &[u8] {
        match self {
            TextKey::Tag(_) => &[],
            TextKey::Ipv6(octets) => octets,
            TextKey::Opaque(bytes) => bytes,
        }
    }
}

/// How many bytes of the heap a tag owns.
#[inline]
pub(crate) fn heap_len(tag: i64) -> usize {
    // No branch: addresses of both kinds come in no order.
    std::hint::select_unpredictable(tag == IPV6, 16, (-1 - tag).max(0) as usize)
}

/// The standard parser takes only the printed form: it refuses leading zeros.
fn ipv4(text: &str) -> Option<u32> {
    if !text.starts_with(|first: char| first.is_ascii_digit())
        || !text.bytes().take(4).any(|byte| byte == b'.')
    {
        return None;
    }
    text.parse::<Ipv4Addr>().ok().map(u32::from)
}

pub(crate) fn may_be_ipv6(text: &str) -> bool {
    text.len() <= 45 && text.bytes().take(5).any(|byte| byte == b':')
}

fn ipv6(text: &str) -> Option<[u8; 16]> {
    if !may_be_ipv6(text) || text.bytes().filter(|&byte| byte == b':').count() < 2 {
        return None;
    }
    let address: Ipv6Addr = text.parse().ok()?;
    let mut printed = [0; print::ROOM];
    let len = print::ipv6(address, &mut printed);
    (printed[..len] == *text.as_bytes()).then(|| address.octets())
}

/// Some rows of a `VARCHAR` column.
#[derive(Clone, Debug, Default)]
pub struct Texts {
    tags: Vec<i64>,
    nulls: Option<NullBuffer>,
    heap: Vec<u8>,
    /// Those that any tag has.
    bits: i64,
    /// Where each row's bytes start, once that has been asked. Empty when the heap is.
    starts: OnceLock<Vec<u32>>,
}

impl PartialEq for Texts {
    fn eq(&self, other: &Texts) -> bool {
        (&self.tags, &self.nulls, &self.heap) == (&other.tags, &other.nulls, &other.heap)
    }
}

impl Texts {
    /// `heap` holds the bytes of just these rows, in order.
    pub(crate) fn new(tags: Vec<i64>, nulls: Option<NullBuffer>, heap: Vec<u8>) -> Result<Texts, Error> {
        u32::try_from(heap.len()).map_err(|_| Error::TooLarge)?;
        let (bits, mut bytes) = (tags.iter().fold(0, |bits, tag| bits | tag), 0u64);
        if bits < 0 {
            // Lengths of 32 bits cannot make the sum wrap.
            let (lengths, addresses) = tags.iter().fold((0, 0), |(lengths, addresses), &tag| {
                let length = (!tag & tag >> 63) as u64;
                bytes = bytes.wrapping_add(length);
                (lengths | length, addresses + u64::from(tag == IPV6))
            });
            bytes = if lengths >> 32 == 0 { bytes + 16 * addresses } else { u64::MAX };
        }
        let is_sound = bytes == heap.len() as u64;
        is_sound.then(|| Texts { tags, nulls, heap, bits, starts: OnceLock::new() }).ok_or(Error::Malformed)
    }

    #[inline]
    fn starts(&self) -> &[u32] {
        self.starts.get_or_init(|| {
            let (tags, mut end) = (if self.heap.is_empty() { &[] } else { &self.tags[..] }, 0);
            let start = |&tag: &i64| {
                let start = end;
                end += heap_len(tag) as u32;
                start
            };
            tags.iter().map(start).collect()
        })
    }

    /// The rows as an append would code them.
    pub fn from_strings<'a>(
        strings: impl IntoIterator<Item = Option<&'a str>>,
        labels: &Dictionary,
    ) -> Result<Texts, Error> {
        let (mut tags, mut valid, mut heap) = (Vec::new(), Vec::new(), Vec::new());
        for text in strings {
            let key = TextKey::of(text.unwrap_or_default(), labels);
            tags.push(key.tag());
            valid.push(text.is_some());
            heap.extend_from_slice(key.heap());
        }
        Texts::new(tags, valid.contains(&false).then(|| valid.into()), heap)
    }

    pub fn len(&self) -> usize {
        self.tags.len()
    }

    pub fn is_empty(&self) -> bool {
        self.tags.is_empty()
    }

    /// A tag that is not negative is its row's [`TextKey::Tag`]. A NULL row's is 0.
    pub fn tags(&self) -> &[i64] {
        &self.tags
    }

    pub fn nulls(&self) -> Option<&NullBuffer> {
        self.nulls.as_ref()
    }

    /// The bits that any tag has.
    pub fn tag_bits(&self) -> i64 {
        self.bits
    }

    /// Whether no tag is negative, so that the tags alone tell the rows apart.
    pub fn is_all_tags(&self) -> bool {
        self.heap.is_empty()
    }

    /// The bytes of the rows whose tags are negative, in order.
    pub fn heap(&self) -> &[u8] {
        &self.heap
    }

    /// The rows on the heap that are not addresses, and in which `find` finds something. It is given the bytes of many
    /// rows at once, so it must find the first of matches that all have one length.
    pub fn search(&self, find: impl Fn(&[u8]) -> Option<Range<usize>>, mut found: impl FnMut(usize)) {
        let (mut from, mut row, starts) = (0, 0, self.starts());
        let end_of = |row: usize| starts.get(row + 1).map_or(self.heap.len(), |&next| next as usize);
        while let Some(hit) = find(&self.heap[from..]).filter(|hit| !hit.is_empty()) {
            while end_of(row) <= from + hit.start {
                row += 1;
            }
            // If this match runs on into the next row, so would any later one.
            if from + hit.end <= end_of(row) && self.tags[row] != IPV6 {
                found(row);
            }
            from = end_of(row);
        }
    }

    pub(crate) fn heap_of(&self, row: usize) -> &[u8] {
        self.starts().get(row).map_or(&[], |&start| &self.heap[start as usize..][..heap_len(self.tags[row])])
    }

    /// The row's canonical key: a string stored before it became a label gets the label's key.
    #[inline]
    pub fn key(&self, row: usize, labels: &Dictionary) -> TextKey<'_> {
        match self.stored(row) {
            TextKey::Opaque(bytes) if !labels.is_empty() => {
                let id = str::from_utf8(bytes).ok().and_then(|text| labels.id(text));
                id.map_or(TextKey::Opaque(bytes), |id| TextKey::Tag(i64::from(id) + 1))
            }
            key => key,
        }
    }

    #[inline]
    fn stored(&self, row: usize) -> TextKey<'_> {
        match self.tags[row] {
            tag @ 0.. => TextKey::Tag(tag),
            IPV6 => TextKey::Ipv6(self.heap_of(row).try_into().expect("the tag owns 16 bytes")),
            _ => TextKey::Opaque(self.heap_of(row)),
        }
    }

    pub fn to_arrow(&self, labels: &Dictionary) -> Result<StringArray, Error> {
        let (offsets, bytes) = self.spell(0..self.len(), labels, vec![0], Vec::new())?;
        StringArray::try_new(offsets, bytes, self.nulls.clone()).map_err(|_| Error::Malformed)
    }

    /// `known`, and after it the strings of `rows`, which are not NULL.
    pub fn to_arrow_after(
        &self,
        known: &StringArray,
        rows: &[u32],
        labels: &Dictionary,
    ) -> Result<StringArray, Error> {
        let (offsets, bytes) = (known.offsets().to_vec(), known.values().to_vec());
        let (offsets, bytes) = self.spell(rows.iter().map(|&row| row as usize), labels, offsets, bytes)?;
        let mut nulls = NullBufferBuilder::new(known.len() + rows.len());
        known.iter().for_each(|text| nulls.append(text.is_some()));
        nulls.append_n_non_nulls(rows.len());
        StringArray::try_new(offsets, bytes, nulls.finish()).map_err(|_| Error::Malformed)
    }

    /// Appends `rows` to the parts of an Arrow array, which checks them for UTF-8 all at once.
    fn spell(
        &self,
        rows: impl ExactSizeIterator<Item = usize>,
        labels: &Dictionary,
        mut offsets: Vec<i32>,
        mut bytes: Vec<u8>,
    ) -> Result<(OffsetBuffer<i32>, Buffer), Error> {
        // Arrow's offsets are 32 bits, and no tag prints longer than a label.
        if bytes.len() + self.heap.len() + rows.len() * crate::labels::MAX_LABEL_BYTES > i32::MAX as usize {
            return Err(Error::TooLarge);
        }
        offsets.reserve(rows.len());
        bytes.reserve(self.heap.len());
        // Neighbours on the heap are copied together.
        let (mut pending, mut printed) = (0..0, String::new());
        for row in rows {
            let tag = self.tags[row];
            if tag < IPV6 {
                let start = self.starts()[row] as usize;
                if start != pending.end {
                    bytes.extend_from_slice(&self.heap[std::mem::replace(&mut pending, start..start)]);
                }
                pending.end += heap_len(tag);
            } else {
                if !pending.is_empty() {
                    bytes.extend_from_slice(&self.heap[std::mem::take(&mut pending)]);
                }
                if (0..FIRST_IPV4).contains(&tag) {
                    printed.clear();
                    TextKey::Tag(tag).write(labels, &mut printed)?;
                    bytes.extend_from_slice(printed.as_bytes());
                } else {
                    let start = bytes.len();
                    bytes.extend_from_slice(&[0; print::ROOM]);
                    let len = self.stored(row).print_address(&mut bytes[start..])?;
                    bytes.truncate(start + len);
                }
            }
            offsets.push((bytes.len() + pending.len()) as i32);
        }
        bytes.extend_from_slice(&self.heap[pending]);
        Ok((OffsetBuffer::new(offsets.into()), Buffer::from_vec(bytes)))
    }
}

pub(crate) fn any_on_heap(tags: &[i64]) -> bool {
    tags.iter().fold(0, |signs, tag| signs | tag) < 0
}
