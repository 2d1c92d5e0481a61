//! Prints addresses exactly as the standard library does, several times faster. An expression over a column of addresses
//! may print every row.

use std::net::{Ipv4Addr, Ipv6Addr};

/// For each octet: its digits and a dot, and how many bytes those are.
const OCTETS: [([u8; 4], u8); 256] = {
    let (mut all, mut octet) = ([([0; 4], 0); 256], 0);
    while octet < 256 {
        let [hundreds, tens, ones] = [octet / 100, octet / 10 % 10, octet % 10];
        let [hundreds, tens, ones] = [b'0' + hundreds as u8, b'0' + tens as u8, b'0' + ones as u8];
        all[octet] = match octet {
            0..10 => ([ones, b'.', 0, 0], 2),
            10..100 => ([tens, ones, b'.', 0], 3),
            _ => ([hundreds, tens, ones, b'.'], 4),
        };
        octet += 1;
    }
    all
};

/// The longest address, and what the copies of fixed width write beyond it.
pub(crate) const ROOM: usize = 44;

/// Returns the length.
#[inline]
pub(crate) fn ipv4(address: Ipv4Addr, text: &mut [u8]) -> usize {
    let mut len = 0;
    for octet in address.octets() {
        let (digits, count) = OCTETS[usize::from(octet)];
        text[len..len + 4].copy_from_slice(&digits);
        len += usize::from(count);
    }
    len - 1
}

/// Returns the length.
pub(crate) fn ipv6(address: Ipv6Addr, text: &mut [u8]) -> usize {
    if let Some(mapped) = address.to_ipv4_mapped() {
        text[..7].copy_from_slice(b"::ffff:");
        return 7 + ipv4(mapped, &mut text[7..]);
    }
    let segments = address.segments();
    // The first of the longest runs of zeros is left out, unless it is a lone zero.
    let mut starts = (0..8).fold(0u32, |zeros, place| zeros | u32::from(segments[place] == 0) << place);
    let mut run = 1;
    while starts & starts >> 1 != 0 {
        (starts, run) = (starts & starts >> 1, run + 1);
    }
    let first = starts.trailing_zeros() as usize;
    if run == 1 {
        return with_colons(&segments, text, 0) - 1;
    }
    let before = with_colons(&segments[..first], text, 0).max(1);
    text[before - 1..=before].fill(b':');
    let rest = &segments[first + run..];
    with_colons(rest, text, before + 1) - usize::from(!rest.is_empty())
}

/// Writes each with a colon after it, from `len` on, and returns where they end.
#[inline]
fn with_colons(segments: &[u16], text: &mut [u8], mut len: usize) -> usize {
    for &segment in segments {
        let skipped = (segment | 1).leading_zeros() / 4;
        let shown = segment << (4 * skipped);
        let digits = [12, 8, 4, 0].map(|shift| b"0123456789abcdef"[usize::from(shown >> shift & 15)]);
        text[len..len + 4].copy_from_slice(&digits);
        len += 5 - skipped as usize;
        text[len - 1] = b':';
    }
    len
}

#[cfg(test)]
#[test]
fn addresses_are_printed_as_the_standard_library_prints_them() {
    let mut text = [0; ROOM];
    for octet in 0..=255 {
        for address in [[octet; 4], [octet, 0, 99, 100], [9, 10, 255, octet]].map(Ipv4Addr::from) {
            let len = ipv4(address, &mut text);
            assert_eq!(text[..len], *address.to_string().as_bytes());
        }
    }
    for zeros in 0..256 {
        for fill in [1, 0xf, 0x10, 0xab, 0x100, 0xc0d, 0x1000, 0x9e8f, 0xffff] {
            let segments: [u16; 8] = std::array::from_fn(|place| fill * (zeros >> place & 1));
            let len = ipv6(segments.into(), &mut text);
            assert_eq!(text[..len], *Ipv6Addr::from(segments).to_string().as_bytes());
        }
    }
}
