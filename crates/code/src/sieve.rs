//! Finds the lines in which a lost symbol may have a given value, from a few bits of a few other symbols.
//!
//! Parity is an integer sum, so its equations also hold modulo any prime. Modulo a small one many of their sums have
//! few terms: modulo 2, a symbol follows from three others. So a lost symbol's residue modulo 30 takes about 24 bits
//! of the others, where the symbol itself takes all the bits of nine.

use crate::{DATA, Decoder, MATRIX, PARITY, Position, WIDTH};

const PRIMES: [u32; 4] = [2, 3, 5, 7];
const PRODUCT: u32 = 210;
/// With four positions out only one equation is left, and the small primes may all divide the lost symbol's weight in it.
const LARGE_PRIME: u32 = 31;
/// About what it takes to rebuild a line that passes: nine symbols, and nine times its number.
const BITS_TO_REBUILD: u32 = 9 * 32;
/// A sieve that passes more than one line in so many is not worth its round trip.
const LEAST_NARROWING: u32 = 7;

/// What one position contributes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Term {
    pub position: Position,
    /// Its symbols are needed modulo this.
    pub modulus: Modulus,
    weight: u32,
}

/// A product of some of the small primes, or the large one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Modulus(u32);

/// The lost symbol is the weighted sum of the terms, modulo a product of small primes.
#[derive(Clone, Debug)]
pub struct Sieve {
    modulus: u32,
    terms: Vec<Term>,
}

impl Modulus {
    pub fn new(modulus: u8) -> Option<Modulus> {
        let modulus = u32::from(modulus);
        (modulus > 1 && PRODUCT.is_multiple_of(modulus) || modulus == LARGE_PRIME).then_some(Modulus(modulus))
    }

    pub fn get(self) -> u8 {
        self.0 as u8
    }

    /// Appends the residue of each symbol.
    pub fn reduce(self, symbols: &[i64], out: &mut Vec<u32>) {
        match self.0 {
            LARGE_PRIME => self.reduce_through::<LARGE_PRIME>(symbols, out),
            _ => self.reduce_through::<PRODUCT>(symbols, out),
        }
    }

    /// It works in 32 bits and divides only by a constant multiple of the modulus, so that it vectorises.
    fn reduce_through<const MULTIPLE: u32>(self, symbols: &[i64], out: &mut Vec<u32>) {
        const LIMB: u32 = 22;
        let (Modulus(modulus), mask, base) = (self, (1 << LIMB) - 1, (1 << LIMB) % MULTIPLE);
        let inverse = (1u32 << 16).div_ceil(modulus);
        out.extend(symbols.iter().map(|&symbol| {
            let (low, middle) = (symbol as u32 & mask, (symbol >> LIMB) as u32 & mask);
            // The top limb has the sign, and this makes it positive.
            let top = ((symbol >> (2 * LIMB)) as u32).wrapping_add(MULTIPLE << 15);
            let residue = (low + middle * base + top * (base * base % MULTIPLE)) % MULTIPLE;
            residue - ((residue * inverse) >> 16) * modulus
        }));
    }
}

impl Sieve {
    /// The sieve that moves the fewest bits to the position `own` in a search for so many `values` at `target`. It has no
    /// term that `is_out`. `None` if those that are left cannot narrow the search enough.
    pub fn new(
        target: Position,
        own: Position,
        is_out: impl Fn(Position) -> bool,
        values: usize,
    ) -> Option<Sieve> {
        let is_out: [bool; WIDTH] = std::array::from_fn(|at| is_out(Position(at as u8)));
        let of_prime = |prime| Some((prime, shortest_sum(prime, target, own, &is_out)?));
        let sums: Vec<_> = PRIMES.into_iter().filter_map(of_prime).collect();
        let sieve = |subset: usize| {
            let chosen = sums.iter().enumerate().filter(|(place, _)| subset >> place & 1 == 1);
            Sieve::join(&Vec::from_iter(chosen.map(|(_, sum)| *sum)), target)
        };
        let values = u32::try_from(values).ok().filter(|&values| values <= PRODUCT)?;
        let bits = |sieve: &Sieve| {
            let sent = sieve.terms.iter().filter(|term| term.position != own);
            let sent: u32 = sent.map(|term| term.modulus.0.next_power_of_two().ilog2()).sum();
            sent + BITS_TO_REBUILD * values / sieve.modulus
        };
        let large = of_ten(target, own, &is_out).map(|sum| Sieve::join(&[(LARGE_PRIME, sum)], target));
        let sieves = (1..1 << sums.len()).map(sieve).chain(large);
        sieves.filter(|sieve| sieve.modulus >= values * LEAST_NARROWING).min_by_key(bits)
    }

    /// By the Chinese remainder theorem.
    fn join(sums: &[(u32, [u32; WIDTH])], target: Position) -> Sieve {
        let modulus: u32 = sums.iter().map(|(prime, _)| prime).product();
        let term = |position: Position| {
            let at = usize::from(position.0);
            let fits = |weight: &u32| sums.iter().all(|(prime, weights)| weight % prime == weights[at]);
            let needed = sums.iter().filter(|(_, weights)| weights[at] != 0).map(|(prime, _)| prime);
            let (weight, modulus) = ((1..modulus).find(fits)?, Modulus(needed.product()));
            Some(Term { position, modulus, weight })
        };
        Sieve { modulus, terms: Position::all().filter(|&at| at != target).filter_map(term).collect() }
    }

    pub fn terms(&self) -> &[Term] {
        &self.terms
    }

    /// A bit for each line: whether its lost symbol has the residue of any of the `values`. `sums` are from [`Term::add`].
    pub fn passing(&self, sums: &[u32], values: &[i64]) -> Vec<u64> {
        // A multiple of the modulus, times this, wraps round to less than this.
        let limit = u32::MAX / self.modulus + 1;
        let mut words = vec![0; sums.len().div_ceil(64)];
        for value in values {
            let opposite = self.modulus - value.rem_euclid(self.modulus.into()) as u32;
            let passes = |sum: &u32| u64::from(sum.wrapping_add(opposite).wrapping_mul(limit) < limit);
            for (word, sums) in words.iter_mut().zip(sums.chunks(64)) {
                *word |= sums.iter().enumerate().fold(0, |word, (bit, sum)| word | passes(sum) << bit);
            }
        }
        words
    }
}

impl Term {
    /// Adds this position's residues to the sums of their lines, which start at zero.
    pub fn add(&self, residues: &[u32], sums: &mut [u32]) {
        for (sum, residue) in sums.iter_mut().zip(residues) {
            *sum = sum.wrapping_add(residue.wrapping_mul(self.weight));
        }
    }
}

/// Weights by which the symbol at `target` is a sum of the fewest others modulo `prime`. The one at `own` is free.
fn shortest_sum(prime: u32, target: Position, own: Position, is_out: &[bool; WIDTH]) -> Option<[u32; WIDTH]> {
    let (target, own) = (usize::from(target.0), usize::from(own.0));
    let equation = |row: usize| -> [u32; WIDTH] {
        let weight = |at| if at < DATA { MATRIX[row][at] } else { -i64::from(at - DATA == row) };
        std::array::from_fn(|at| weight(at).rem_euclid(prime.into()) as u32)
    };
    let mut sums = vec![[0; WIDTH]];
    for equation in (0..PARITY).map(equation) {
        let add = |sum: &[u32; WIDTH]| {
            std::array::from_fn(|at| {
                (sum[at] + equation[at]).min((sum[at] + equation[at]).wrapping_sub(prime))
            })
        };
        let multiples = |sum| std::iter::successors(Some(sum), |sum| Some(add(sum))).take(prime as usize);
        sums = sums.into_iter().flat_map(multiples).collect();
    }
    let is_usable = |sum: &[u32; WIDTH]| {
        sum[target] == prime - 1 && (0..WIDTH).all(|at| at == target || sum[at] == 0 || !is_out[at])
    };
    sums.into_iter()
        .filter(is_usable)
        .min_by_key(|sum| (0..WIDTH).filter(|&at| at != own && sum[at] != 0).count())
}

/// Weights by which the symbol at `target` is a sum of ten others modulo the large prime.
fn of_ten(target: Position, own: Position, is_out: &[bool; WIDTH]) -> Option<[u32; WIDTH]> {
    let mut from = Vec::from_iter(Position::all().filter(|&at| at != target && !is_out[usize::from(at.0)]));
    from.sort_by_key(|&at| at != own);
    let from = *from.first_chunk()?;
    let (recipe, prime) = (Decoder::new(from).recipe(target), i64::from(LARGE_PRIME));
    let inverse = (1..prime).find(|inverse| inverse * recipe.divisor() % prime == 1)?;
    let mut weights = [0; WIDTH];
    for (input, at) in from.into_iter().enumerate() {
        weights[usize::from(at.0)] = (recipe.weight(input) * inverse).rem_euclid(prime) as u32;
    }
    Some(weights)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{DATA_BITS, Slice, encode};

    const LINES: usize = 500;

    /// By position. The symbols have every width, and both signs.
    fn codewords() -> Vec<Vec<i64>> {
        let symbol = |number: usize| {
            let noise = (number as i64 + 1).wrapping_mul(0x2545_f491_4f6c_dd1d);
            (noise ^ noise.rotate_left(29)) >> (63 - DATA_BITS + number as u32 % DATA_BITS)
        };
        let data: [Vec<i64>; DATA] =
            std::array::from_fn(|slice| (0..LINES).map(|line| symbol(line * DATA + slice)).collect());
        let mut parity: [Vec<i64>; PARITY] = Default::default();
        encode(&data.each_ref().map(Vec::as_slice), &mut parity);
        data.into_iter().chain(parity).collect()
    }

    #[test]
    fn residues_are_right_for_every_modulus_and_the_widest_symbols() {
        let symbols = [codewords().concat(), vec![i64::MIN, i64::MAX, -1, 0]].concat();
        for modulus in (0..=u8::MAX).filter_map(Modulus::new) {
            let mut residues = Vec::new();
            modulus.reduce(&symbols, &mut residues);
            let plain = symbols.iter().map(|symbol| symbol.rem_euclid(modulus.0.into()) as u32);
            assert!(residues.into_iter().eq(plain), "modulo {modulus:?}");
        }
    }

    #[test]
    fn just_the_lines_with_a_sought_residue_pass_whoever_is_out() {
        let (symbols, mut sieved) = (codewords(), 0);
        let losses = (0..1u32 << WIDTH).filter(|out| out.count_ones() as usize <= PARITY);
        for (out, target) in losses.flat_map(|out| Slice::all().map(move |slice| (out, slice.position()))) {
            let is_out = |position: Position| out >> position.0 & 1 == 1;
            let own = Position::all().skip(DATA).find(|&parity| !is_out(parity));
            let (Some(own), true) = (own, is_out(target)) else { continue };
            let lost = &symbols[usize::from(target.0)];
            let values = &lost[7..8 + out as usize % 2];
            let Some(sieve) = Sieve::new(target, own, is_out, values.len()) else {
                assert!(out.count_ones() > 2, "only several losses may leave no sieve");
                continue;
            };
            let mut sums = vec![0; LINES];
            for term in sieve.terms() {
                assert!(!is_out(term.position));
                let mut residues = Vec::new();
                term.modulus.reduce(&symbols[usize::from(term.position.0)], &mut residues);
                term.add(&residues, &mut sums);
            }
            let passing = sieve.passing(&sums, values);
            for (line, symbol) in lost.iter().enumerate() {
                let is_like = values.iter().any(|value| (symbol - value) % i64::from(sieve.modulus) == 0);
                assert_eq!(passing[line / 64] >> (line % 64) & 1 == 1, is_like);
            }
            sieved += 1;
        }
        assert!(sieved > 3700, "only {sieved} of 3,770 losses had a sieve");
    }
}
