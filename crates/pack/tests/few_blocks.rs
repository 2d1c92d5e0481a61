//! A selection that holds only some of its blocks must do all that one which holds them all does.

use std::hash::{BuildHasher, RandomState};
use std::ops::Range;

use proptest::prelude::*;
use shardcount_pack::{Outline, Packed, Ranked, Selection};

/// Runs of lines, in no order. Many begin or end with a block or a word.
fn runs() -> impl Strategy<Value = Vec<Range<usize>>> {
    let near = |step: usize| {
        (0..9000 / step, 0..3usize).prop_map(move |(at, by)| (at * step + by).saturating_sub(1))
    };
    let place = || prop_oneof![0..9000usize, near(64), near(1024)];
    let run = prop_oneof![
        4 => (place(), 1..4usize).prop_map(|(start, len)| start..start + len),
        4 => (place(), 1..40usize).prop_map(|(end, len)| end.saturating_sub(len)..end),
        1 => (place(), place()).prop_map(|(start, end)| start.min(end)..end),
    ];
    prop::collection::vec(run, 0..6)
}

/// The one that holds all, and the one that does not.
fn both(len: usize, runs: &[Range<usize>]) -> [Selection; 2] {
    [Selection::none(len), Selection::few(len)].map(|mut lines| {
        for run in runs {
            lines.words();
            lines.set_range(run.start.min(len)..run.end.min(len));
        }
        lines
    })
}

fn check(lines: &Selection, truth: impl Iterator<Item = usize>) {
    let truth = Vec::from_iter(truth);
    let plain = Selection::from_words(lines.words().to_vec(), lines.len());
    assert_eq!((Vec::from_iter(lines.ones()), lines.count()), (truth.clone(), truth.len()));
    assert_eq!(Vec::from_iter(plain.ones()), truth);
    assert!(lines.places().into_iter().map(|line| line as usize).eq(truth));
    let (hasher, bytes) = (RandomState::new(), postcard::to_stdvec(lines).unwrap());
    assert_eq!((lines, hasher.hash_one(lines)), (&plain, hasher.hash_one(&plain)));
    assert_eq!(bytes, postcard::to_stdvec(&plain).unwrap());
    assert_eq!(postcard::from_bytes::<Selection>(&bytes).unwrap(), plain);
}

fn lens() -> impl Strategy<Value = usize> {
    prop_oneof![1..9000usize, Just(8192), Just(4160)]
}

proptest! {
    #[test]
    fn alone(len in lens(), runs in runs(), (from, to) in (0..9000usize, 0..9000usize), keep: u64, rows in 1..50usize) {
        let ([all, few], range) = (both(len, &runs), from.min(to).min(len)..to.min(len));
        check(&few, all.ones());
        let ranked = Ranked::new(few.clone());
        assert!(few.ranks(0..len + 70).eq(all.ranks(0..len + 70)));
        for (line, rank) in all.ranks(0..len + 70).enumerate().step_by(7) {
            assert_eq!((few.contains(line), few.next_from(line)), (all.contains(line), all.next_from(line)));
            assert_eq!(ranked.before(line), rank);
            assert!(rank == 0 || few.last_before(line) == all.last_before(line));
        }
        let changed = |change: &dyn Fn(&mut Selection)| {
            let mut lines = few.clone();
            lines.words();
            change(&mut lines);
            lines
        };
        check(&changed(&|lines| lines.clear_range(range.clone())), all.ones().filter(|line| !range.contains(line)));
        let kept = || all.ones().enumerate().filter(|(at, _)| keep >> (at % 64) & 1 == 1).map(|(_, line)| line);
        check(&changed(&|lines| lines.narrow(&vec![keep; len / 64 + 1])), kept());
        for whole in [&all, &few] {
            let (mut shed, mut even) = (whole.clone(), whole.clone());
            shed.shed();
            check(&shed, all.ones());
            check(&whole.clone().resized(to), all.ones().filter(|&line| line < to));
            assert!(whole.parts(rows).flat_map(|part| Vec::from_iter(part.ones())).eq(all.ones()));
            let are_even = |part: &Selection| Ok::<_, ()>(shardcount_pack::bits_where(&part.places(), |line| line % 2 == 0));
            even.narrow_in_parts(rows, are_even).unwrap();
            check(&even, all.ones().filter(|line| line % 2 == 0));
        }
        let (numbers, text) = (|line: usize| line as i64 * 7 % 1000, |line: usize| ((line % 9) as i64 * 0x01_0305_0709_0b0d) ^ 0x55);
        for value in [&numbers as &dyn Fn(usize) -> i64, &text] {
            let (packed, mut values) = (Packed::compress(&Vec::from_iter((0..len).map(value))), Vec::new());
            packed.select(&few, &mut values);
            assert!(values.into_iter().eq(all.ones().map(value)));
            check(&changed(&|lines| packed.retain_between(0, 400, lines)), all.ones().filter(|&line| value(line) <= 400));
            assert!(Outline::of(&packed).is_none_or(|outline| outline.runs(&few) == outline.runs(&all)));
        }
    }

    #[test]
    fn together(len in lens(), own in runs(), other in runs(), shared in 0..4usize) {
        let other = [&other[..], &own[..shared.min(own.len())]].concat();
        let (mine, theirs) = (both(len, &own), both(len, &other));
        let (a, b) = (&mine[0], &theirs[0]);
        for (mine, theirs) in mine.iter().flat_map(|mine| theirs.iter().map(move |theirs| (mine, theirs))) {
            type Case = (fn(&mut Selection, &Selection), fn(bool, bool) -> bool);
            let cases: [Case; 3] =
                [(Selection::and, |a, b| a && b), (Selection::or, |a, b| a || b), (Selection::and_not, |a, b| a && !b)];
            for (change, truth) in cases {
                let mut lines = mine.clone();
                lines.words();
                change(&mut lines, theirs);
                check(&lines, (0..len).filter(|&line| truth(a.contains(line), b.contains(line))));
            }
            let places = Vec::from_iter(b.ones().enumerate().filter(|&(_, line)| a.contains(line)).map(|(at, _)| at));
            assert_eq!(mine.places_among(theirs), places);
            let is_run = places.len() == mine.count() && places.windows(2).all(|pair| pair[0] + 1 == pair[1]);
            let run = places.first().filter(|_| is_run).map(|&first| first..first + places.len());
            assert_eq!(mine.run_among(theirs), run);
            let mut done = 0;
            for part in theirs.parts(100) {
                assert_eq!(part.run_among(theirs), Some(done..done + part.count()));
                done += part.count();
            }
            assert!(Selection::from_words(mine.among(theirs), b.count()).ones().eq(places.iter().copied()));
            assert_eq!((mine.covers(theirs), mine.meets(theirs)), (places.len() == b.count(), !places.is_empty()));
            assert_eq!(mine == theirs, a.ones().eq(b.ones()));
        }
    }
}
