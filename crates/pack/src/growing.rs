//! A vector that is added to while it is scanned. Each block is packed once, when it fills, so that a reader of any
//! prefix pays for a copy and for one block.

use crate::Packed;
use crate::block::{BLOCK, Block};
use crate::blocks::Style;
use crate::frame::Shape;
use crate::framed::Scratch;
use crate::varint::Cursor;

#[derive(Default)]
pub struct Growing {
    /// The full blocks, end to end.
    bytes: Vec<u8>,
    ends: Vec<u32>,
    /// Fewer values than a block.
    tail: Vec<i64>,
    /// The place of the first value that is not zero.
    first_set: Option<usize>,
}

impl Growing {
    fn len(&self) -> usize {
        self.ends.len() * BLOCK + self.tail.len()
    }

    /// The memory that it takes.
    pub fn byte_len(&self) -> usize {
        self.bytes.capacity() + size_of_val(&self.ends[..]) + self.tail.capacity() * size_of::<i64>()
    }

    /// Adds zeros up to `start`, and then whatever `append` appends.
    pub fn extend(&mut self, start: usize, append: impl FnOnce(&mut Vec<i64>)) {
        let (packed, own) = (self.ends.len() * BLOCK, self.len());
        assert!(own <= start, "values are only added");
        self.tail.resize(start - packed, 0);
        append(&mut self.tail);
        let first_set = || self.tail[start - packed..].iter().position(|&value| value != 0);
        self.first_set = self.first_set.or_else(|| Some(start + first_set()?));
        if self.tail.len() >= BLOCK {
            let (blocks, rest) = self.tail.as_chunks::<BLOCK>();
            // Lanes grow side by side to megabytes, and would all double at once.
            if self.bytes.capacity() - self.bytes.len() < 2 * size_of_val(blocks) {
                self.bytes.reserve_exact(2 * size_of_val(blocks) + self.bytes.len() / 8);
            }
            for block in blocks {
                Block::write(block, Shape::quickest(block), &mut self.bytes);
                self.ends.push(self.bytes.len().try_into().expect("a lane is under 4 GiB"));
            }
            self.tail = rest.to_vec();
        }
    }

    /// The first `len` values. Those that have not been added are zeros.
    pub fn prefix(&self, len: usize) -> Packed {
        if self.first_set.is_none_or(|first| first >= len) {
            return Packed::zeros(len);
        }
        let whole = self.ends.len().min(len / BLOCK);
        let cut = self.ends[..whole].last().map_or(0, |&end| end as usize);
        let mut rest = Vec::new();
        if whole < self.ends.len() {
            let block = Block::read(&mut Cursor(&self.bytes[cut..]), BLOCK).expect("it was packed here");
            block.decode(0..len % BLOCK, |value| value, &mut Scratch::default(), &mut rest);
        } else {
            rest.extend_from_slice(&self.tail);
        }
        rest.resize(len - whole * BLOCK, 0);

        Packed::assemble(Style::plain(len, 1), cut + rest.len() * 4, |index, out| {
            match index.checked_sub(whole) {
                None => {
                    let start = self.ends[..index].last().map_or(0, |&end| end as usize);
                    out.extend_from_slice(&self.bytes[start..self.ends[index] as usize]);
                }
                Some(index) => {
                    let block = &rest[index * BLOCK..rest.len().min((index + 1) * BLOCK)];
                    Block::write(block, Shape::quickest(block), out);
                }
            }
        })
    }
}
