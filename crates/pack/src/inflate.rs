//! Decodes an LZ4 block into a buffer with slack, so that nearly every copy has a fixed length.
//!
//! `lz4_flex` writes the blocks. Its own decoder calls `memmove` for any match of over 18 bytes, which in log messages is
//! most of them: see journal/bits-and-ranks.md.

const STEP: usize = 16;
const SLACK: usize = 2 * STEP;
const SHORTEST_MATCH: usize = 4;

/// `None` unless the block is sound and has exactly `len` bytes. One spare byte follows them.
pub fn inflate(mut block: &[u8], len: usize) -> Option<Vec<u8>> {
    let (mut text, mut filled) = (vec![0; len + SLACK], 0);
    let out = &mut text[..];
    loop {
        let token = *block.split_off_first()?;
        let literals = length(token >> 4, &mut block).filter(|&literals| literals <= len - filled)?;
        match block.first_chunk::<STEP>() {
            Some(bytes) if literals <= STEP => out[filled..][..STEP].copy_from_slice(bytes),
            _ => out[filled..][..literals].copy_from_slice(block.get(..literals)?),
        }
        (block, filled) = (block.get(literals..)?, filled + literals);
        let Some((distance, rest)) = block.split_first_chunk() else { break };
        let distance = usize::from(u16::from_le_bytes(*distance));
        block = rest;
        let end = filled + length(token & 15, &mut block)? + SHORTEST_MATCH;
        if end > len || distance.wrapping_sub(1) >= filled {
            return None;
        }
        if distance >= STEP {
            while filled < end {
                let window = &mut out[filled - distance..][..distance + SLACK];
                window.copy_within(..STEP, distance);
                window.copy_within(STEP..SLACK, distance + STEP);
                filled += SLACK;
            }
        } else if distance == 1 && end - filled <= SLACK {
            let repeated = [out[filled - 1]; SLACK];
            out[filled..][..SLACK].copy_from_slice(&repeated);
        } else {
            // What has been copied is copied again with the rest, so a long match takes few steps.
            let start = filled - distance;
            while filled < end {
                let bytes = (filled - start).min(end - filled);
                out.copy_within(start..start + bytes, filled);
                filled += bytes;
            }
        }
        filled = end;
    }
    text.truncate(len + 1);
    (filled == len && block.is_empty()).then_some(text)
}

/// Half a token, and the bytes that go on with it if it is full.
#[inline(always)]
fn length(half: u8, block: &mut &[u8]) -> Option<usize> {
    let (mut length, mut goes_on) = (usize::from(half), half == 15);
    while goes_on {
        let more = *block.split_off_first()?;
        (length, goes_on) = (length + usize::from(more), more == u8::MAX && length < 1 << 30);
    }
    Some(length)
}

#[cfg(test)]
proptest::proptest! {
    #[test]
    fn it_agrees_with_the_library_on_sound_and_damaged_blocks(
        pieces in proptest::collection::vec((proptest::collection::vec(0..4u8, 1..40), 1..20usize), 0..12),
        damage: (usize, u8),
    ) {
        let text: Vec<u8> = pieces.iter().flat_map(|(piece, times)| piece.repeat(*times)).collect();
        let (mut block, len) = (lz4_flex::block::compress(&text), text.len());
        assert_eq!(inflate(&block, len).unwrap()[..len], text);
        assert!(inflate(&block, len + 1).is_none() && (len == 0 || inflate(&block, len - 1).is_none()));
        let place = damage.0 % block.len();
        block[place] = damage.1;
        for block in [&block[..], &block[..place]] {
            let mut theirs = vec![0; len];
            let is_sound = lz4_flex::block::decompress_into(block, &mut theirs).is_ok_and(|filled| filled == len);
            assert_eq!(inflate(block, len).map(|ours| ours[..len].to_vec()), is_sound.then_some(theirs));
        }
    }
}
