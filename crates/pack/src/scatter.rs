//! Packs a vector that is zero but for some lines, in time that follows those lines.

use crate::block::{BLOCK, BLOCK_WORDS, Block};
use crate::blocks::Style;
use crate::frame::{Frame, Shape};
use crate::framed::{Framed, MOST_MARKS, Marks};
use crate::selection::{count_ones, ones};
use crate::{Packed, Selection, varint};

impl Packed {
    /// Undoes [`Packed::select`], with zeros in the other lines.
    ///
    /// # Panics
    /// Unless there is one value for each selected line.
    pub fn scatter(lines: &Selection, mut values: &[i64]) -> Packed {
        assert_eq!(lines.count(), values.len(), "each selected line has a value");
        if values.iter().all(|&value| value == 0) {
            return Packed::zeros(lines.len());
        }
        let (mut places, mut filled) = (Vec::new(), Vec::new());
        Packed::assemble(Style::plain(lines.len(), 1), 4 * values.len(), |index, out| {
            let words = lines.words().chunks(BLOCK_WORDS).nth(index).expect("the block has lines");
            let own = values.split_off(..count_ones(words)).expect("they were counted");
            if own.len() > MOST_MARKS {
                filled.clear();
                filled.resize(BLOCK.min(lines.len() - index * BLOCK), 0);
                ones(words).zip(own).for_each(|(place, &value)| filled[place] = value);
                return Block::write(&filled, Shape::quickest(&filled), out);
            }
            // A frame that holds only zero, and the values as its exceptions.
            places.clear();
            places.extend(ones(words).map(|place| place as u32));
            Framed::write(&[], Frame::default(), out);
            varint::put(out, places.len() as u64 * 2);
            Marks::write(&places, own, out);
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn scattered_values_scan_like_the_plain_vector() {
        for (len, every) in [(1, 1), (700, 3), (5000, 1), (5000, 4), (5000, 5), (5000, 1500)] {
            let value = |line: usize| [0, -7, 1 << 40, i64::MIN, line as i64][line / every % 5];
            let plain = Vec::from_iter((0..len).map(|line| if line % every == 0 { value(line) } else { 0 }));
            let mut lines = Selection::none(len);
            (0..len).step_by(every).for_each(|line| lines.set(line));
            let scattered = Packed::scatter(&lines, &Vec::from_iter(lines.ones().map(value)));
            let scattered = Packed::from_bytes(scattered.to_bytes()).unwrap();
            assert_eq!(scattered.to_vec(), plain);
            assert_eq!(scattered.sum(0..len), plain.iter().copied().map(i128::from).sum());
            for (lo, hi) in [(0, 0), (-7, 0), (1, i64::MAX)] {
                let mut kept = Selection::all(len);
                scattered.retain_between(lo, hi, &mut kept);
                assert!(kept.ones().eq((0..len).filter(|&line| (lo..=hi).contains(&plain[line]))));
            }
        }
    }
}
