//! A selection on the wire: the gaps between its lines, the gaps between the edges of its runs, or its plain bits,
//! whichever is likely to be shortest. An empty or a full one takes about five bytes.

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::places::places;
use crate::selection::count_ones;
use crate::varint::{self, Cursor};
use crate::{MAX_LEN, Malformed, Selection};

const BITS: u8 = 0;
const LINES: u8 = 1;
const EDGES: u8 = 2;
/// A gap takes a byte, and is slower than plain bits to write and to read. So gaps must be fewer than one in so many lines.
const LINES_TO_A_GAP: usize = 12;
/// With more bytes of gaps than one in so many lines, few blocks would be left out.
const LINES_TO_A_BYTE: usize = 256;

/// The form, and its marks. They depend only on the lines, since both ends of a call take a digest of its bytes.
fn marks(selection: &Selection) -> Option<(u8, Vec<u32>)> {
    if selection.listed.is_some() && selection.count() * LINES_TO_A_GAP < selection.len() {
        let (lines, end) = (selection.places(), selection.len().next_multiple_of(64));
        let runs = lines.chunk_by(|line, next| line + 1 == *next);
        let edges =
            runs.flat_map(|run| [run[0], run[run.len() - 1] + 1]).filter(|&edge| (edge as usize) < end);
        let edges = Vec::from_iter(edges);
        return Some(if edges.len() < lines.len() { (EDGES, edges) } else { (LINES, lines) });
    }
    let words = selection.words();
    // A set bit wherever a line differs from the one before it.
    let mut edges = Vec::from_iter(words.iter().map(|word| word ^ word << 1));
    edges.iter_mut().skip(1).zip(words).for_each(|(edges, before)| *edges ^= before >> 63);
    let count = count_ones(&edges).min(selection.count());
    let (form, marks) = if count < selection.count() { (EDGES, &edges[..]) } else { (LINES, words) };
    (count * LINES_TO_A_GAP < selection.len()).then(|| (form, places(marks)))
}

fn encode(selection: &Selection) -> Vec<u8> {
    let mut out = Vec::new();
    varint::put(&mut out, selection.len() as u64);
    let Some((form, marks)) = marks(selection) else {
        let words = selection.words();
        out.push(BITS);
        out.extend_from_slice(Vec::from_iter(words.iter().map(|word| word.to_le_bytes())).as_flattened());
        out.truncate(out.len() - (words.len() * 8 - selection.len().div_ceil(8)));
        return out;
    };
    out.push(form);
    let gaps = marks.iter().skip(1).zip(&marks).map(|(mark, previous)| mark - previous);
    out.reserve(marks.len() * 2);
    marks.first().into_iter().for_each(|&first| varint::put(&mut out, first.into()));
    gaps.for_each(|gap| varint::put(&mut out, gap.into()));
    out
}

fn decode(bytes: &[u8]) -> Result<Selection, Malformed> {
    let mut cursor = Cursor(bytes);
    let len = cursor.at_most(MAX_LEN)?;
    let form = cursor.byte()?;
    if form == BITS {
        let (whole, rest) = cursor.take(len.div_ceil(8))?.as_chunks();
        let last = rest.iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte));
        let words = whole.iter().map(|word| u64::from_le_bytes(*word)).chain([last]);
        return Ok(Selection::from_words(words.collect(), len));
    }
    let mut selection =
        if cursor.0.len() * LINES_TO_A_BYTE < len { Selection::few(len) } else { Selection::none(len) };
    let mut mark = 0;
    while !cursor.0.is_empty() {
        mark += cursor.at_most(len - mark)?;
        match form {
            LINES if mark < len => selection.set(mark),
            EDGES => {
                let run = if cursor.0.is_empty() { len - mark } else { cursor.at_most(len - mark)? };
                selection.set_range(mark..mark + run);
                mark += run;
            }
            _ => return Err(Malformed),
        }
    }
    Ok(selection)
}

impl Serialize for Selection {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&encode(self))
    }
}

impl<'de> Deserialize<'de> for Selection {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Selection, D::Error> {
        decode(&Bytes::deserialize(deserializer)?).map_err(serde::de::Error::custom)
    }
}
