//! Moving a word's bits under a mask. Where the processor does it in one instruction, a bitmap over some rows and one
//! over all lines turn into each other 64 lines at a time.

#[cfg(all(target_arch = "x86_64", target_feature = "bmi2"))]
pub use safe_arch::{population_deposit_u64 as deposit, population_extract_u64 as extract};

#[cfg(not(all(target_arch = "x86_64", target_feature = "bmi2")))]
pub use self::portable::{deposit, extract};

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

    /// By four bits of a mask, and then by the bits to spread over them.
    static SPREAD: [[u8; 16]; 16] = {
        let (mut spread, mut cell) = ([[0; 16]; 16], 0);
        while cell < 1024 {
            let (mask, bits, place): (usize, usize, usize) = (cell / 64, cell / 4 % 16, cell % 4);
            let rank = (mask & ((1 << place) - 1)).count_ones();
            spread[mask][bits] |= ((mask >> place & bits >> rank & 1) << place) as u8;
            cell += 1;
        }
        spread
    };

    /// Spreads the low bits of `bits` over the set bits of `mask`.
    pub fn deposit(mut bits: u64, mask: u64) -> u64 {
        if mask == u64::MAX {
            return bits;
        }
        (0..64).step_by(4).fold(0, |spread, shift| {
            let places = (mask >> shift) as usize % 16;
            let four = SPREAD[places][bits as usize % 16];
            bits >>= places.count_ones();
            spread | u64::from(four) << shift
        })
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
    fn the_portable_versions_agree(bits: u64, mask: u64, full: bool) {
        let mask = if full { u64::MAX } else { mask };
        assert_eq!(portable::deposit(bits, mask), deposit(bits, mask));
        assert_eq!(portable::extract(bits, mask), extract(bits, mask));
        assert_eq!(deposit(extract(bits, mask), mask), bits & mask);
    }
}
