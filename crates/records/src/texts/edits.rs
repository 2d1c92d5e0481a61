//! A text as its difference from another.
//!
//! The size of the result decides which command is refused, so all voters must compute the same bytes in every later
//! version. No library of compression promises that.

use std::collections::BTreeMap;

/// A shorter match would save nothing.
const LEAST_MATCH: usize = 8;

/// New bytes, and then the start and the length of some of the base's.
type Edit<'a> = (&'a [u8], usize, usize);

/// The same text always gives the same bytes.
pub(super) fn difference(base: &[u8], text: &[u8]) -> Vec<u8> {
    let (blocks, _) = base.as_chunks::<LEAST_MATCH>();
    let places = blocks.iter().enumerate().rev();
    let places = BTreeMap::from_iter(places.map(|(n, block)| (u64::from_le_bytes(*block), n * LEAST_MATCH)));
    let mut edits: Vec<Edit> = Vec::new();
    let (mut done, mut done_in_base, mut at) = (0, 0, 0);
    while let Some(block) = text[at..].first_chunk() {
        let starts = [
            Some(done_in_base + at - done),
            base.len().checked_sub(text.len() - at),
            places.get(&u64::from_le_bytes(*block)).copied(),
        ];
        let length_from = |start: usize| {
            base.get(start..).unwrap_or_default().iter().zip(&text[at..]).take_while(|(a, b)| a == b).count()
        };
        match starts.into_iter().flatten().map(|start| (length_from(start), start)).max() {
            Some((length @ LEAST_MATCH.., start)) => {
                edits.push((&text[done..at], start, length));
                at += length;
                (done, done_in_base) = (at, start + length);
            }
            _ => at += 1,
        }
    }
    edits.extend((done < text.len()).then_some((&text[done..], 0, 0)));
    postcard::to_allocvec(&edits).expect("bytes and numbers can be written")
}

pub(super) fn restore(base: &[u8], difference: &[u8]) -> Vec<u8> {
    let edits: Vec<Edit> = postcard::from_bytes(difference).expect("`difference` wrote them");
    Vec::from_iter(edits.into_iter().flat_map(|(new, start, length)| [new, &base[start..][..length]]))
        .concat()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn any_text_comes_back(base in "(ab|a{9}|SELECT n|é){0,40}", text in "(ab|a{9}|SELECT n|é){0,40}") {
            let (base, text) = (base.as_bytes(), text.as_bytes());
            prop_assert_eq!(restore(base, &difference(base, text)), text);
        }
    }

    #[test]
    fn the_stored_bytes_never_change() {
        let text = b"SELECT n FROM t WHERE n > 10 ORDER BY n";
        let found = difference(b"SELECT n FROM t WHERE n > 9 ORDER BY n", text);
        assert_eq!(found, [2, 0, 0, 26, 2, b'1', b'0', 27, 11]);
    }
}
