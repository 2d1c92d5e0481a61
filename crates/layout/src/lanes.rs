//! A piece's lanes, end to end in one string of bytes.
//!
//! A small append has some 350 lanes of a few symbols each, so whatever is done for each lane is most of its
//! cost. Here a short lane is only cut to the bytes that its widest symbol needs, and allocates nothing.
//!
//! A lane is `column u16, part u8, width u8`, then `count u8` symbols of that width. A width of 0 is followed by
//! `length u32` bytes of a [`Packed`].

use bytes::Bytes;
use pack::Packed;
use serde::{Deserialize, Serialize};

use crate::{ColumnId, Error, Lane, Part};

const MOST_PLAIN: usize = 64;

/// In order. A lane of zeros is left out. The bytes are checked only as they are read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lanes(Bytes);

pub(crate) struct LanesWriter(Vec<u8>);

impl LanesWriter {
    pub fn with_capacity(bytes: usize) -> LanesWriter {
        LanesWriter(Vec::with_capacity(bytes))
    }

    pub fn add(&mut self, lane: Lane, symbols: &[i64]) {
        if symbols.iter().all(|&symbol| symbol == 0) {
            return;
        }
        let (out, [low, high]) = (&mut self.0, lane.column.0.to_le_bytes());
        if symbols.len() > MOST_PLAIN {
            let packed = Packed::encode(symbols).to_bytes();
            // All 14 pieces of a large append would double at once, and they are most of what it takes.
            if out.capacity() - out.len() < 8 + packed.len() {
                out.reserve_exact(8 + packed.len() + out.len() / 8);
            }
            out.extend([low, high, lane.part as u8, 0]);
            out.extend(u32::try_from(packed.len()).expect("a lane is under 4 GiB").to_le_bytes());
            return out.extend_from_slice(&packed);
        }
        let magnitudes = symbols.iter().fold(0, |bits, symbol| bits | (symbol ^ (symbol >> 63)));
        let width = (64 - magnitudes.leading_zeros() as usize) / 8 + 1;
        out.extend([low, high, lane.part as u8, width as u8, symbols.len() as u8]);
        out.reserve(8 * symbols.len());
        for symbol in symbols {
            out.extend_from_slice(&symbol.to_le_bytes());
            out.truncate(out.len() - (8 - width));
        }
    }

    pub fn finish(self) -> Lanes {
        Lanes(self.0.into())
    }
}

/// The symbols of one lane.
pub enum Run<'a> {
    /// `bytes` goes on to the end of the piece, so that most symbols can be read as whole words.
    Plain {
        width: usize,
        count: usize,
        bytes: &'a [u8],
    },
    Packed(Packed),
}

impl Run<'_> {
    pub fn count(&self) -> usize {
        match self {
            Run::Plain { count, .. } => *count,
            Run::Packed(packed) => packed.len(),
        }
    }

    pub fn append_to(&self, out: &mut Vec<i64>) {
        match *self {
            Run::Plain { width, count, bytes } => out.extend((0..count).map(|place| {
                let rest = &bytes[place * width..];
                let word = rest.first_chunk().copied().unwrap_or_else(|| {
                    let mut word = [0; 8];
                    word[..rest.len()].copy_from_slice(rest);
                    word
                });
                i64::from_le_bytes(word) << (64 - 8 * width) >> (64 - 8 * width)
            })),
            Run::Packed(ref packed) => packed.decode(0..packed.len(), out),
        }
    }
}

impl Lanes {
    pub fn byte_len(&self) -> usize {
        self.0.len()
    }

    /// Ends after the first error.
    pub fn runs(&self) -> impl Iterator<Item = Result<(Lane, Run<'_>), Error>> {
        let mut rest = &self.0[..];
        std::iter::from_fn(move || {
            let next = (!rest.is_empty()).then(|| self.split_run(std::mem::take(&mut rest)))?;
            Some(next.ok_or(Error::Malformed).map(|(lane, run, after)| {
                rest = after;
                (lane, run)
            }))
        })
    }

    pub fn unpack(&self) -> Result<Vec<(Lane, Packed)>, Error> {
        let packed = |(lane, run): (Lane, Run)| {
            let mut symbols = Vec::new();
            run.append_to(&mut symbols);
            (lane, Packed::encode(&symbols))
        };
        self.runs().map(|run| run.map(packed)).collect()
    }

    fn split_run<'a>(&self, bytes: &'a [u8]) -> Option<(Lane, Run<'a>, &'a [u8])> {
        let (&[low, high, part, width], bytes) = bytes.split_first_chunk()?;
        let column = ColumnId(u16::from_le_bytes([low, high]));
        let lane = Lane { column, part: *Part::ALL.get(usize::from(part))? };
        match usize::from(width) {
            0 => {
                let (&len, bytes) = bytes.split_first_chunk()?;
                let (packed, rest) = bytes.split_at_checked(u32::from_le_bytes(len) as usize)?;
                Some((lane, Run::Packed(Packed::from_bytes(self.0.slice_ref(packed)).ok()?), rest))
            }
            width @ 1..=8 => {
                let (&count, bytes) = bytes.split_first()?;
                let count = usize::from(count);
                Some((lane, Run::Plain { width, count, bytes }, bytes.get(width * count..)?))
            }
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn symbols_at_the_edge_of_every_width_come_back_short_or_long() {
        let [lane, ..] = Lane::of(ColumnId(300));
        for edge in (0..63).flat_map(|bit| [1i64 << bit, (1 << bit) - 1, -1 << bit, (-1 << bit) - 1]) {
            for len in [2, MOST_PLAIN, MOST_PLAIN + 1] {
                let symbols: Vec<i64> = [-1, edge].into_iter().cycle().take(len).collect();
                let mut writer = LanesWriter::with_capacity(0);
                writer.add(lane, &[0; 3]);
                writer.add(lane, &symbols);
                assert_eq!(writer.finish().unpack().unwrap(), [(lane, Packed::encode(&symbols))]);
            }
        }
    }
}
