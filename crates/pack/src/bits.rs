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
    fn the_portable_versions_agree(bits: u64, mask: u64, full: bool) {
        let mask = if full { u64::MAX } else { mask };
        assert_eq!(portable::deposit(bits, mask), deposit(bits, mask));
        assert_eq!(portable::extract(bits, mask), extract(bits, mask));
        assert_eq!(deposit(extract(bits, mask), mask), bits & mask);
    }
}
