//! The framing of every stored record: `length u32, checksum u64, payload`.
//!
//! A version is always part of some payload, and so under a checksum: a flipped bit is damage, and never another format.

use xxhash_rust::xxh3::xxh3_64;

/// The bytes before the payload.
pub const HEAD: usize = 12;

/// Appends a record to `bytes`. `append_payload` gets them, and gives them back with the payload at their end.
pub fn push(mut bytes: Vec<u8>, append_payload: impl FnOnce(Vec<u8>) -> Vec<u8>) -> Vec<u8> {
    let start = bytes.len();
    bytes.extend([0; HEAD]);
    let mut bytes = append_payload(bytes);
    let (head, payload) = bytes[start..].split_at_mut(HEAD);
    head[..4].copy_from_slice(&u32::try_from(payload.len()).expect("a record is under 4 GiB").to_le_bytes());
    head[4..].copy_from_slice(&xxh3_64(payload).to_le_bytes());
    bytes
}

/// The length of the payload, by the first bytes of its record. Nothing has checked it yet.
pub fn claimed_len(start: [u8; 4]) -> usize {
    u32::from_le_bytes(start) as usize
}

/// The payload of the record at the start of `bytes`, and the bytes after it. `None` if it is torn or damaged.
pub fn split(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    let (length, rest) = bytes.split_first_chunk()?;
    let (checksum, rest) = rest.split_first_chunk()?;
    let (payload, rest) = rest.split_at_checked(claimed_len(*length))?;
    (xxh3_64(payload) == u64::from_le_bytes(*checksum)).then_some((payload, rest))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_cut_and_every_flipped_bit_is_damage() {
        let record = push(Vec::new(), |bytes| crate::encode_after(bytes, &"rows"));
        assert_eq!(split(&[&record[..], b"next"].concat()), Some((&b"\x04rows"[..], &b"next"[..])));
        for bit in 0..record.len() * 8 {
            let mut flipped = record.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            assert_eq!((split(&flipped), split(&record[..bit / 8])), (None, None), "at bit {bit}");
        }
    }
}
