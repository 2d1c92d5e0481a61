//! Moving a word's bits, or four values, under a mask. Where the processor does it in one instruction, a bitmap over some rows and one
//! over all lines turn into each other 64 lines at a time.

#[cfg(all(target_arch = "x86_64", target_feature = "bmi2"))]
pub use safe_arch::{population_deposit_u64 as deposit, population_extract_u64 as extract};

#[cfg(not(all(target_arch = "x86_64", target_feature = "bmi2")))]
pub use self::portable::{deposit, extract};

#[cfg(not(all(target_arch = "x86_64", target_feature = "avx2")))]
pub use self::portable_weave as weave;

/// Four values: the next of `set` for each set bit of the four `bits`, and the next of `clear` for each clear one.
#[cfg(all(target_arch = "x86_64", target_feature = "avx2"))]
#[inline(always)]
pub fn weave(set: [i64; 4], clear: [i64; 4], bits: usize) -> [i64; 4] {
    use safe_arch::{blend_varying_i8_m256i as blend, m256i, shuffle_av_i32_all_m256i as shuffle};

    /// For each half of each value, where it is on its own side. Those from `set` are negative too.
    const SOURCES: [[i32; 8]; 16] = {
        let (mut sources, mut cell) = ([[0; 8]; 16], 0);
        while cell < 16 * 8 {
            let (bits, place) = (cell / 8, cell % 8 / 2);
            let (is_set, below) = (bits >> place & 1 == 1, (1 << place) - 1);
            let rank = (if is_set { bits } else { !bits } & below as usize).count_ones() as i32;
            sources[bits][cell % 8] = rank * 2 + (cell % 2) as i32 - if is_set { 8 } else { 0 };
            cell += 1;
        }
        sources
    };
    let sources = m256i::from(SOURCES[bits]);
    blend(shuffle(clear.into(), sources), shuffle(set.into(), sources), sources).into()
}

#[cfg(any(test, not(all(target_arch = "x86_64", target_feature = "avx2"))))]
pub fn portable_weave(set: [i64; 4], clear: [i64; 4], bits: usize) -> [i64; 4] {
    std::array::from_fn(|place| {
        let rank = (bits & ((1 << place) - 1)).count_ones() as usize;
        std::hint::select_unpredictable(bits >> place & 1 == 1, set[rank], clear[place - rank])
    })
}

#[cfg(any(test, not(all(target_arch = "x86_64", target_feature = "bmi2"))))]
mod portable {
    /// Each set bit of `mask` by itself, with its rank among them.
    fn ranked(mut mask: u64) -> impl Iterator<Item = (u32, u64)> {
        (0..mask.count_ones()).map(move |rank| {
            let lowest = mask & mask.wrapping_neg();
            mask ^= lowest;
            (rank, lowest)
        })
    }

    /// Spreads the low bits of `bits` over the set bits of `mask`.
    pub fn deposit(bits: u64, mask: u64) -> u64 {
        match mask {
            u64::MAX => bits,
            _ => ranked(mask).fold(0, |spread, (rank, place)| spread | (place * (bits >> rank & 1))),
        }
    }

    /// Undoes [`deposit`].
    pub fn extract(bits: u64, mask: u64) -> u64 {
        match mask {
            u64::MAX => bits,
            _ => ranked(mask).fold(0, |low, (rank, place)| low | u64::from(bits & place != 0) << rank),
        }
    }
}

#[cfg(test)]
proptest::proptest! {
    #[test]
    fn the_portable_versions_agree(bits: u64, mask: u64, full: bool, set: [i64; 4], clear: [i64; 4]) {
        let mask = if full { u64::MAX } else { mask };
        assert_eq!(portable::deposit(bits, mask), deposit(bits, mask));
        assert_eq!(portable::extract(bits, mask), extract(bits, mask));
        assert_eq!(portable_weave(set, clear, bits as usize % 16), weave(set, clear, bits as usize % 16));
        assert_eq!(deposit(extract(bits, mask), mask), bits & mask);
    }
}
