//! An immutable compressed vector of `i64`.
//!
//! ```text
//! varint(len * 4 + format), then for
//!   format 0, zeros:   nothing
//!   format 1, blocks:  varint(step), a u32 offset for each block but the first, the blocks
//!   format 2, text:    LZ4 of seven bytes a value
//!   format 3, codes:   varint(the dictionary's length), then offsets and blocks as in format 1, the dictionary last
//! ```
//! In formats 1 and 3 a first varint of 0 is kept for later versions, and refused. So is an unknown kind of block.

use std::fmt;
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::block::{BLOCK, Block};
use crate::blocks::{Blocks, Style};
use crate::dictionary::Coder;
use crate::frame::{Shape, common_step};
use crate::text::{self, Text};
use crate::varint::{self, Cursor};
use crate::{MAX_LEN, Malformed, Selection};

const ZEROS: u64 = 0;
const BLOCKS: u64 = 1;
const TEXT: u64 = 2;
const CODES: u64 = 3;

/// A shorter vector would take more memory for its dictionary than for itself.
const FEWEST_CODED: usize = 3 * BLOCK;
/// One block in so many is tried with a dictionary and without.
const TRIAL_STRIDE: usize = 12;
/// The bits that each value is charged for the time of looking it up in a dictionary.
const LOOKUP_PENALTY: usize = 5;
/// Values that take fewer bits than this already have too little to gain.
const NARROW_BITS: usize = 8;

/// An immutable compressed vector of `i64`, cheap to clone. Two are equal if their values are.
#[derive(Clone, Default)]
pub struct Packed {
    len: usize,
    form: Form,
}

#[derive(Clone, Default)]
enum Form {
    #[default]
    Zeros,
    Blocks(Blocks),
    Text {
        bytes: Bytes,
        text: Text,
    },
}

fn header(len: usize, format: u64) -> Vec<u8> {
    let mut out = Vec::with_capacity(64);
    varint::put(&mut out, len as u64 * 4 + format);
    out
}

impl Packed {
    pub fn zeros(len: usize) -> Packed {
        assert!(len <= MAX_LEN, "a vector of {len} values is too long");
        Packed { len, form: Form::Zeros }
    }

    /// Packs quickly, for what is about to be sent or will be packed again.
    pub fn encode(values: &[i64]) -> Packed {
        Packed::in_frames(values, Shape::quickest)
    }

    /// Like [`Packed::encode`], without widening the values first.
    pub fn encode_narrow(values: &[u32]) -> Packed {
        if values.iter().all(|&value| value == 0) {
            return Packed::zeros(values.len());
        }
        Packed::assemble(Style::plain(values.len(), 1), values.len() * 2, |index, out| {
            Block::write_narrow(&values[index * BLOCK..values.len().min((index + 1) * BLOCK)], out)
        })
    }

    /// Packs tightly, for what is kept.
    pub fn compress(values: &[i64]) -> Packed {
        let framed = Packed::coded(values).unwrap_or_else(|| Packed::in_frames(values, Shape::cheapest));
        // Text is slower to read, so it is tried only on wide values, and has to win by a margin.
        if framed.byte_len() > values.len()
            && values.iter().any(|value| value >> 40 > 0)
            && let Some(text) = Text::of(values)
            && let deflated = text.deflate()
            && deflated.len() * 4 < framed.byte_len() * 3
        {
            let bytes = [header(values.len(), TEXT), deflated].concat().into();
            return Packed { len: values.len(), form: Form::Text { bytes, text } };
        }
        framed
    }

    /// With a dictionary, if a trial on a few blocks says that it pays.
    fn coded(values: &[i64]) -> Option<Packed> {
        if values.len() < FEWEST_CODED {
            return None;
        }
        let trial: Vec<i64> = values.chunks(BLOCK).step_by(TRIAL_STRIDE).flatten().copied().collect();
        let bits = |values: &[i64]| 8 * Packed::in_frames(values, Shape::cheapest).byte_len();
        let plain = bits(&trial);
        let coder = (plain > trial.len() * NARROW_BITS).then(|| Coder::of(values))??;
        let entries = bits(&coder.entries) * trial.len() / values.len();
        if bits(&coder.codes(&trial)) + entries + trial.len() * LOOKUP_PENALTY >= plain {
            return None;
        }
        let style = Style { len: values.len(), step: 1, entries: coder.entries.len() as u16 };
        Some(Packed::assemble(style, values.len(), |index, out| {
            let block = values
                .chunks(BLOCK)
                .nth(index)
                .map_or_else(|| coder.entries.clone(), |values| coder.codes(values));
            Block::write(&block, Shape::cheapest(&block), out)
        }))
    }

    fn in_frames(values: &[i64], choose: fn(&[i64]) -> Shape) -> Packed {
        let zeros = Packed::zeros(values.len());
        if values.iter().all(|&value| value == 0) {
            return zeros;
        }
        let (step, mut divided) = (common_step(values), Vec::new());
        Packed::assemble(Style::plain(values.len(), step), values.len(), |index, out| {
            let mut block = &values[index * BLOCK..values.len().min((index + 1) * BLOCK)];
            if step > 1 {
                divided.clear();
                divided.extend(block.iter().map(|value| value / i64::from(step)));
                block = &divided;
            }
            Block::write(block, choose(block), out);
        })
    }

    /// `write` appends each block in turn. `room` is a guess at their bytes.
    pub(crate) fn assemble(style: Style, room: usize, mut write: impl FnMut(usize, &mut Vec<u8>)) -> Packed {
        let (format, first) =
            if style.entries > 0 { (CODES, style.entries.into()) } else { (BLOCKS, style.step) };
        let mut out = header(style.len, format);
        varint::put(&mut out, first.into());
        let table = out.len();
        let first = table + 4 * (style.blocks() - 1);
        out.reserve(first - table + room);
        out.resize(first, 0);
        for index in 0..style.blocks() {
            if index > 0 {
                let offset = out.len() as u32;
                out[table + 4 * (index - 1)..][..4].copy_from_slice(&offset.to_le_bytes());
            }
            write(index, &mut out);
        }
        let blocks = Blocks::new(out.into_boxed_slice().into(), style, (table as u32, first as u32), 0..0);
        Packed::of_blocks(blocks.expect("it was packed here"))
    }

    pub(crate) fn of_blocks(blocks: Blocks) -> Packed {
        Packed { len: blocks.style.len, form: Form::Blocks(blocks) }
    }

    pub(crate) fn blocks(&self) -> Option<&Blocks> {
        if let Form::Blocks(blocks) = &self.form { Some(blocks) } else { None }
    }

    /// Checks the structure of what [`Packed::to_bytes`] gave, without copying it.
    pub fn from_bytes(bytes: Bytes) -> Result<Packed, Malformed> {
        let mut cursor = Cursor(&bytes);
        let head = cursor.at_most(MAX_LEN * 4 + 3)?;
        let len = head / 4;
        let form = match head as u64 % 4 {
            ZEROS => Form::Zeros,
            format @ (BLOCKS | CODES) if len > 0 => {
                let style = match (format, cursor.at_most(u32::MAX as usize)?) {
                    (BLOCKS, step @ 1..) => Style::plain(len, step as u32),
                    (CODES, entries @ 1..=BLOCK) => Style { len, step: 1, entries: entries as u16 },
                    _ => return Err(Malformed),
                };
                let table = (bytes.len() - cursor.0.len()) as u32;
                let first = table + cursor.take(4 * (style.blocks() - 1))?.len() as u32;
                Form::Blocks(Blocks::new(bytes, style, (table, first), 0..len.div_ceil(BLOCK))?)
            }
            TEXT => Form::Text { text: Text::inflate(cursor.0, len)?, bytes },
            _ => return Err(Malformed),
        };
        Ok(Packed { len, form })
    }

    pub fn to_bytes(&self) -> Bytes {
        self.stored().cloned().unwrap_or_else(|| header(self.len, ZEROS).into())
    }

    fn stored(&self) -> Option<&Bytes> {
        assert!(self.blocks().is_none_or(|blocks| !blocks.is_excerpt), "an excerpt is only for scanning");
        self.bytes()
    }

    fn bytes(&self) -> Option<&Bytes> {
        match &self.form {
            Form::Zeros => None,
            Form::Blocks(Blocks { bytes, .. }) | Form::Text { bytes, .. } => Some(bytes),
        }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// The packed size. Zeros take no room.
    pub fn byte_len(&self) -> usize {
        self.bytes().map_or(0, Bytes::len)
    }

    /// Whether every value is zero.
    pub fn is_zero(&self) -> bool {
        matches!(self.form, Form::Zeros)
    }

    fn check(&self, range: &Range<usize>) {
        assert!(
            range.start <= range.end && range.end <= self.len,
            "{range:?} is outside {} values",
            self.len
        );
    }

    /// Appends the values in `range`.
    pub fn decode(&self, range: Range<usize>, out: &mut Vec<i64>) {
        self.check(&range);
        out.reserve(range.len());
        match &self.form {
            Form::Zeros => out.resize(out.len() + range.len(), 0),
            Form::Blocks(blocks) => blocks.decode(range, out),
            Form::Text { text, .. } => out.extend(range.map(|index| text.word(index))),
        }
    }

    /// Appends the low 32 bits of the values in `range`. It undoes [`Packed::encode_narrow`] without widening them.
    pub fn decode_narrow(&self, range: Range<usize>, out: &mut Vec<u32>) {
        self.check(&range);
        if let Some(blocks) = self.blocks().filter(|blocks| blocks.is_plain()) {
            return blocks.decode_narrow(range, out);
        }
        let mut wide = Vec::new();
        self.decode(range, &mut wide);
        out.extend(wide.into_iter().map(|value| value as u32));
    }

    /// The low seven bytes of each value in `range`. Text is lent as it is, and the rest is put in `buffer`.
    pub fn text<'a>(&'a self, range: Range<usize>, buffer: &'a mut Vec<u8>) -> &'a [u8] {
        self.check(&range);
        if let Form::Text { text, .. } = &self.form {
            return text.bytes(range);
        }
        let mut words = Vec::new();
        self.decode(range, &mut words);
        text::spell(&words, buffer);
        buffer
    }

    pub fn to_vec(&self) -> Vec<i64> {
        let mut values = Vec::new();
        self.decode(0..self.len, &mut values);
        values
    }

    /// Appends the selected values. The selection may be shorter than the vector.
    pub fn select(&self, selection: &Selection, out: &mut Vec<i64>) {
        self.check(&(0..selection.len()));
        let count = selection.count();
        out.reserve(count);
        match &self.form {
            Form::Zeros => out.resize(out.len() + count, 0),
            Form::Blocks(blocks) => blocks.select(selection, out),
            Form::Text { text, .. } => out.extend(selection.ones().map(|line| text.word(line))),
        }
    }

    pub fn sum(&self, range: Range<usize>) -> i128 {
        self.check(&range);
        match &self.form {
            Form::Zeros => 0,
            Form::Blocks(blocks) => blocks.sum(range),
            Form::Text { text, .. } => range.map(|index| i128::from(text.word(index))).sum(),
        }
    }

    /// Deselects the lines whose values are outside `lo..=hi`. The selection may be shorter than the vector.
    pub fn retain_between(&self, lo: i64, hi: i64, selection: &mut Selection) {
        self.check(&(0..selection.len()));
        match &self.form {
            Form::Zeros if (lo..=hi).contains(&0) => {}
            Form::Zeros => selection.clear_some(|words| words.fill(0)),
            Form::Blocks(blocks) => blocks.retain_between(lo, hi, selection),
            Form::Text { text, .. } => selection.clear_in_blocks(|block, words| {
                for (first, word) in (block * BLOCK..).step_by(64).zip(words) {
                    let values = (first..self.len.min(first + 64)).map(|index| text.word(index));
                    *word &= values.rev().fold(0, |keep, v| keep << 1 | u64::from((lo..=hi).contains(&v)));
                }
            }),
        }
    }
}

impl PartialEq for Packed {
    fn eq(&self, other: &Packed) -> bool {
        self.len == other.len && (self.stored() == other.stored() || self.to_vec() == other.to_vec())
    }
}

impl Eq for Packed {}

/// Shows no values: they may be someone's records.
impl fmt::Debug for Packed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Packed({} values in {} bytes)", self.len, self.byte_len())
    }
}

impl Serialize for Packed {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.stored() {
            Some(bytes) => serializer.serialize_bytes(bytes),
            None => serializer.serialize_bytes(&header(self.len, ZEROS)),
        }
    }
}

impl<'de> Deserialize<'de> for Packed {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Packed, D::Error> {
        Packed::from_bytes(Bytes::deserialize(deserializer)?).map_err(serde::de::Error::custom)
    }
}
