//! Each property is checked for all 1,001 sets of ten positions.

use proptest::prelude::*;
use shardcount_code::{DATA, DATA_BITS, Decoder, Error, MATRIX, Position, WIDTH, encode};

const LARGEST: i64 = (1 << DATA_BITS) - 1;

/// Rotated, so that the inputs are not always in order of position.
fn every_ten() -> Vec<[Position; DATA]> {
    let members = |set: usize| {
        let mut from: Vec<_> = Position::all().filter(|position| set >> position.0 & 1 == 1).collect();
        from.rotate_left(set % DATA);
        from.try_into().unwrap()
    };
    let sets: Vec<_> = (0..1usize << WIDTH).filter(|set| set.count_ones() == 10).map(members).collect();
    assert_eq!(sets.len(), 1001);
    sets
}

fn codewords(lines: &[[i64; DATA]]) -> Vec<Vec<i64>> {
    let data: [Vec<i64>; DATA] = std::array::from_fn(|slice| lines.iter().map(|line| line[slice]).collect());
    let mut parity = Default::default();
    encode(&data.each_ref().map(Vec::as_slice), &mut parity);
    data.into_iter().chain(parity).collect()
}

fn check_every_ten(lines: &[[i64; DATA]]) {
    let coded = codewords(lines);
    let sums: Vec<i128> = coded.iter().map(|lane| lane.iter().copied().map(i128::from).sum()).collect();
    for from in every_ten() {
        let decoder = Decoder::new(from);
        let replies = from.map(|position| sums[usize::from(position.0)]);
        assert_eq!(decoder.total(&replies), Ok(sums[..DATA].iter().sum()), "{from:?}");
        assert_eq!(decoder.values(&replies).unwrap(), sums[..DATA], "{from:?}");

        let inputs = from.map(|position| &coded[usize::from(position.0)][..]);
        for (target, expected) in Position::all().zip(&coded) {
            let mut rebuilt = Vec::new();
            decoder.rebuild(target, &inputs, &mut rebuilt);
            assert_eq!(&rebuilt, expected, "{target} from {from:?}");
            assert_eq!(decoder.check(&replies, target, sums[usize::from(target.0)]), Ok(()));
        }
    }
}

#[test]
fn the_widest_symbols_of_each_width_decode() {
    for bits in [1, 31, 32, 40, 46, 50, 53, 55, DATA_BITS] {
        let largest = (1 << bits) - 1;
        let aligned = MATRIX.map(|row| row.map(|weight| weight.signum() * largest));
        let opposed = aligned.map(|line| line.map(|symbol| !symbol));
        check_every_ten(&[&aligned[..], &opposed, &[[largest; DATA], [!largest; DATA], [0; DATA]]].concat());
    }
}

#[test]
fn a_surplus_symbol_exposes_any_one_wrong_input() {
    let coded = codewords(&[[3, -1, 4, 1, -5, 9, 2, -6, 5, 35]]);
    let symbol = |position: Position| i128::from(coded[usize::from(position.0)][0]);
    for from in every_ten() {
        let decoder = Decoder::new(from);
        for surplus in Position::all().filter(|position| !from.contains(position)) {
            for wrong in 0..DATA {
                let mut replies = from.map(symbol);
                replies[wrong] += 5040;
                assert_eq!(decoder.check(&replies, surplus, symbol(surplus)), Err(Error::Inconsistent));
            }
        }
    }
}

#[test]
fn sums_beyond_128_bits_are_an_error() {
    let decoder = Decoder::new(std::array::from_fn(|input| Position(input as u8 + 4)));
    assert_eq!(decoder.total(&[i128::MAX / 2; DATA]), Err(Error::Overflow));
}

#[test]
#[should_panic(expected = "too wide")]
fn a_symbol_whose_parity_could_wrap_is_refused() {
    codewords(&[[LARGEST + 1; DATA]]);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(24))]

    #[test]
    fn any_lines_decode(
        lines in prop::collection::vec(prop::array::uniform10(!LARGEST..=LARGEST), 0..20),
        narrower in 0..DATA_BITS,
    ) {
        check_every_ten(&lines.iter().map(|line| line.map(|symbol| symbol >> narrower)).collect::<Vec<_>>());
    }
}
