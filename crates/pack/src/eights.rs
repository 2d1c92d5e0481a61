//! Steps on several numbers at once, which the compiler does not find for itself.
//!
//! Weaving and squeezing take as many as one vector holds, so their loops go by [`STEP`]. The others take eight.

#[cfg(target_feature = "avx2")]
pub use self::avx2::{at_most, signs, squeeze, unpacker, weave};
#[cfg(not(target_feature = "avx2"))]
pub use self::portable::unpacker;
#[cfg(not(target_feature = "sse4.1"))]
pub use self::portable::{at_most, signs, squeeze, weave};
#[cfg(all(target_feature = "sse4.1", not(target_feature = "avx2")))]
pub use self::sse4::{at_most, signs, squeeze, weave};

pub const STEP: usize = if cfg!(target_feature = "avx2") { 8 } else { 4 };

pub type Step = [u32; STEP];
/// Some numbers, and a base to add to each.
pub type Side = (Step, u32);

/// The first `len` bits of a word, a step at a time.
#[inline(always)]
pub fn steps_of(word: u64, len: usize) -> impl Iterator<Item = u8> {
    (0..len / STEP).map(move |step| (word >> (step * STEP)) as u8 & u8::MAX >> (8 - STEP))
}

/// Eight numbers of up to 32 bits, end to end, and whatever follows them.
pub type Stretch = [u8; 32];

#[allow(dead_code, reason = "which of these are used depends on the processor")]
mod portable {
    use super::{STEP, Side, Step, Stretch};

    /// The next of `set` for each set bit of `bits`, and the next of `clear` for each clear one.
    pub fn weave(set: Side, clear: Side, bits: u8) -> Step {
        std::array::from_fn(|place| {
            let rank = (bits & ((1 << place) - 1)).count_ones() as usize;
            let (set, clear) = (set.0[rank].wrapping_add(set.1), clear.0[place - rank].wrapping_add(clear.1));
            std::hint::select_unpredictable(bits >> place & 1 == 1, set, clear)
        })
    }

    /// The numbers whose bits are set, and then zeros or any of the numbers.
    pub fn squeeze(numbers: Step, bits: u8) -> Step {
        let (mut kept, mut len) = ([0; STEP], 0);
        for (place, number) in numbers.into_iter().enumerate() {
            kept[len] = number;
            len += usize::from(bits >> place & 1);
        }
        kept
    }

    /// A bit for each number: whether it is at most `span` above `first`, wrapping around.
    pub fn at_most(numbers: [u32; 8], first: u32, span: u32) -> u8 {
        (0..).zip(numbers).fold(0, |bits, (bit, n)| bits | u8::from(n.wrapping_sub(first) <= span) << bit)
    }

    /// A bit for each negative flag.
    pub fn signs(flags: [i8; 32]) -> u32 {
        flags.iter().rev().fold(0, |bits, &flag| bits << 1 | u32::from(flag < 0))
    }

    /// Unpacks numbers of 1 to 32 bits.
    pub fn unpacker(width: usize) -> impl Fn(&Stretch) -> [u32; 8] {
        move |bytes| {
            std::array::from_fn(|place| {
                let word = (place * width / 8).min(bytes.len() - 8);
                let bits = u64::from_le_bytes(*bytes[word..].first_chunk().expect("it is within"));
                (bits >> (place * width - word * 8)) as u32 & u32::MAX >> (32 - width)
            })
        }
    }
}

/// For the Atoms in many switches.
#[cfg(all(target_feature = "sse4.1", not(target_feature = "avx2")))]
mod sse4 {
    use safe_arch::*;

    use super::{Side, Step};

    /// For each four bits, the shuffles of bytes that spread numbers over the set places, and that gather them from there.
    static SHUFFLES: [[[u8; 16]; 2]; 16] = {
        let (mut shuffles, mut cell) = ([[[0x80; 16]; 2]; 16], 0);
        while cell < 256 {
            let (bits, place, byte): (usize, usize, usize) = (cell / 16, cell / 4 % 4, cell % 4);
            let rank = (bits & ((1 << place) - 1)).count_ones() as usize;
            if bits >> place & 1 == 1 {
                shuffles[bits][0][place * 4 + byte] = (rank * 4 + byte) as u8;
                shuffles[bits][1][rank * 4 + byte] = (place * 4 + byte) as u8;
            }
            cell += 1;
        }
        shuffles
    };

    #[inline(always)]
    pub fn weave(set: Side, clear: Side, bits: u8) -> Step {
        let spread = |(numbers, base): Side, bits: u8| {
            let numbers = add_i32_m128i(numbers.into(), [base; 4].into());
            shuffle_av_i8z_all_m128i(numbers, SHUFFLES[usize::from(bits % 16)][0].into())
        };
        (spread(set, bits) | spread(clear, !bits)).into()
    }

    #[inline(always)]
    pub fn squeeze(numbers: Step, bits: u8) -> Step {
        shuffle_av_i8z_all_m128i(numbers.into(), SHUFFLES[usize::from(bits % 16)][1].into()).into()
    }

    #[inline(always)]
    pub fn at_most([a, b, c, d, e, f, g, h]: [u32; 8], first: u32, span: u32) -> u8 {
        let bits = |numbers: Step| {
            let above = sub_i32_m128i(numbers.into(), [first; 4].into());
            let inside = cmp_eq_mask_i32_m128i(min_u32_m128i(above, [span; 4].into()), above);
            move_mask_m128(cast_to_m128_from_m128i(inside)) as u8
        };
        bits([a, b, c, d]) | bits([e, f, g, h]) << 4
    }

    #[inline(always)]
    pub fn signs(flags: [i8; 32]) -> u32 {
        let half = |half: usize| move_mask_i8_m128i(flags.as_chunks::<16>().0[half].into()) as u32;
        half(0) | half(1) << 16
    }
}

#[cfg(target_feature = "avx2")]
mod avx2 {
    use safe_arch::*;

    use super::{Side, Stretch};

    /// Where each number is on its own side, in the low three bits of a byte. Those from `set` are negative too.
    static SOURCES: [u64; 256] = {
        let (mut sources, mut cell) = ([0; 256], 0);
        while cell < 256 * 8 {
            let (bits, place) = ((cell / 8) as u64, cell % 8);
            let (side, sign) = if bits >> place & 1 == 1 { (bits, 0xf8) } else { (!bits, 0) };
            sources[cell / 8] |= ((side & ((1 << place) - 1)).count_ones() as u64 | sign) << (8 * place);
            cell += 1;
        }
        sources
    };

    #[inline(always)]
    pub fn weave(set: Side, clear: Side, bits: u8) -> [u32; 8] {
        let sources = convert_to_i32_m256i_from_lower8_i8_m128i([SOURCES[usize::from(bits)], 0].into());
        let placed = |(numbers, base): Side| {
            shuffle_av_i32_all_m256i(add_i32_m256i(numbers.into(), [base; 8].into()), sources)
        };
        blend_varying_i8_m256i(placed(clear), placed(set), sources).into()
    }

    /// The places of a byte's set bits, one in each byte.
    static SET_PLACES: [u64; 256] = {
        let (mut places, mut cell) = ([0; 256], 0);
        while cell < 256 * 8 {
            let (bits, place) = ((cell / 8) as u64, (cell % 8) as u64);
            places[cell / 8] |=
                (place * (bits >> place & 1)) << (8 * (bits & ((1 << place) - 1)).count_ones());
            cell += 1;
        }
        places
    };

    #[inline(always)]
    pub fn squeeze(numbers: [u32; 8], bits: u8) -> [u32; 8] {
        let places = convert_to_i32_m256i_from_lower8_i8_m128i([SET_PLACES[usize::from(bits)], 0].into());
        shuffle_av_i32_all_m256i(numbers.into(), places).into()
    }

    #[inline(always)]
    pub fn at_most(numbers: [u32; 8], first: u32, span: u32) -> u8 {
        let above = sub_i32_m256i(numbers.into(), [first; 8].into());
        let inside = cmp_eq_mask_i32_m256i(min_u32_m256i(above, [span; 8].into()), above);
        move_mask_m256(cast_to_m256_from_m256i(inside)) as u8
    }

    #[inline(always)]
    pub fn signs(flags: [i8; 32]) -> u32 {
        move_mask_i8_m256i(flags.into()) as u32
    }

    /// Each number lies in two neighbouring words of the first eight. One that ends in the first shifts the second away.
    #[inline(always)]
    pub fn unpacker(width: usize) -> impl Fn(&Stretch) -> [u32; 8] {
        let all = |number: usize| m256i::from([number as u32; 8]);
        let bits = mul_i32_keep_low_m256i([0, 1, 2, 3, 4, 5, 6, 7].into(), all(width));
        let (first, down) = (shr_imm_u32_m256i::<5>(bits), bits & all(31));
        let (second, up) = (add_i32_m256i(first, all(1)), sub_i32_m256i(all(32), down));
        let mask = m256i::from([u32::MAX >> (32 - width); 8]);
        move |bytes| {
            let words = m256i::from(*bytes);
            let low = shr_each_u32_m256i(shuffle_av_i32_all_m256i(words, first), down);
            let high = shl_each_u32_m256i(shuffle_av_i32_all_m256i(words, second), up);
            ((low | high) & mask).into()
        }
    }
}

#[cfg(test)]
proptest::proptest! {
    #[test]
    fn the_portable_versions_agree(set: Side, clear: Side, bits: u8, bytes: Stretch, width in 1..=32usize) {
        let (eight, bits) = (std::array::from_fn(|place| [set.0, clear.0].concat()[place]), bits >> (8 - STEP));
        assert_eq!(portable::weave(set, clear, bits), weave(set, clear, bits));
        assert_eq!(portable::signs(bytes.map(u8::cast_signed)), signs(bytes.map(u8::cast_signed)));
        let kept = ..bits.count_ones() as usize;
        assert_eq!(portable::squeeze(set.0, bits)[kept], squeeze(set.0, bits)[kept]);
        assert_eq!(portable::at_most(eight, set.1, clear.1), at_most(eight, set.1, clear.1));
        assert_eq!(portable::unpacker(width)(&bytes), unpacker(width)(&bytes));
    }
}
