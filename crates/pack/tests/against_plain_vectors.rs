//! Every operation gives what the same loop over a plain vector gives, and forged bytes never cause a panic.

use proptest::collection::vec;
use proptest::prelude::*;
use shardcount_pack::{Growing, Malformed, Outline, Packed, Selection};

fn vectors() -> impl Strategy<Value = Vec<i64>> {
    let len = prop_oneof![0..20usize, 250..260usize, 1020..1030usize, 0..3500usize];
    let base = prop_oneof![Just(0), Just(i64::MIN), Just(i64::MAX), any::<i64>(), -5000..5000i64];
    let step = prop_oneof![Just(1), Just(1000), Just(1i64 << 40)];
    let noise = len.prop_flat_map(|len| vec(any::<(i64, u8)>(), len));
    let framed = (noise, base, step, 0..=64u32, 0..64u32, 0..80u8).prop_map(
        |(noise, base, step, shift, wild, rate)| {
            let value = |(bits, dice): (i64, u8)| match dice < rate {
                true => bits >> wild,
                false => base.wrapping_add_unsigned((bits as u64).checked_shr(shift).unwrap_or(0)),
            };
            noise.into_iter().map(|draw| value(draw).wrapping_mul(step)).collect()
        },
    );
    let text = (vec(0..1i64 << 56, 1..9), 0..3000usize)
        .prop_map(|(words, len)| words.into_iter().cycle().take(len).collect());
    let runs = (vec((any::<i64>(), 1..150usize), 1..60), 0..64u32).prop_map(|(runs, shift)| {
        runs.into_iter().flat_map(|(value, len)| vec![value >> shift; len]).take(3500).collect()
    });
    prop_oneof![6 => framed, 2 => runs, 1 => text, 3 => tailed(), 3 => skewed()]
}

/// Of every width up to some, on one side of a centre or on both: what tiers are for.
fn tailed() -> impl Strategy<Value = Vec<i64>> {
    (vec(any::<(i64, u8)>(), 1..3500), any::<i64>(), 0..64u32, 0..56u8, any::<bool>()).prop_map(
        |(noise, centre, far, narrowest, signed)| {
            let value = |(bits, dice): (i64, u8)| {
                (if signed { bits } else { bits & i64::MAX }) >> (narrowest + dice % (64 - narrowest))
            };
            noise.into_iter().map(|draw| value(draw).wrapping_add(centre >> far)).collect()
        },
    )
}

/// Wide values of which a few are common: what a dictionary is for.
fn skewed() -> impl Strategy<Value = Vec<i64>> {
    (vec(any::<(u32, u8)>(), 3072..3500), any::<i64>(), 0..64u32, 1..48u32, 2..24u8).prop_map(
        |(noise, centre, far, shift, widest)| {
            let rank = |(bits, dice): (u32, u8)| i64::from(bits) % (1 << (dice % widest));
            let value = |draw| rank(draw).wrapping_mul(0x2545_f491_4f6c_dd1d) >> shift;
            noise.into_iter().map(|draw| value(draw).wrapping_add(centre >> far)).collect()
        },
    )
}

/// Runs of random lengths, from lone lines to whole blocks.
fn flags() -> impl Strategy<Value = Vec<bool>> {
    let longest = || prop_oneof![Just(2usize), Just(5), Just(200), Just(3000)];
    (longest(), longest()).prop_flat_map(|(off, on)| vec((0..off, 0..on), 1..60)).prop_map(|runs| {
        let run = |&(off, on): &(usize, usize)| (0..=off + on).map(move |line| line >= off && on > 0);
        runs.iter().cycle().flat_map(run).take(3500).collect()
    })
}

fn selection(flags: &[bool]) -> Selection {
    let mut selection = Selection::none(flags.len());
    (0..flags.len()).filter(|&line| flags[line]).for_each(|line| selection.set(line));
    selection
}

fn resent<T: serde::Serialize + serde::de::DeserializeOwned>(value: &T) -> T {
    postcard::from_bytes(&postcard::to_stdvec(value).unwrap()).unwrap()
}

fn excerpt(packed: &Packed, lines: &Selection) -> Option<Packed> {
    try_excerpt(packed, lines).map(Result::unwrap)
}

fn try_excerpt(packed: &Packed, lines: &Selection) -> Option<Result<Packed, Malformed>> {
    let (outline, bytes) = (Outline::of(packed)?, packed.to_bytes());
    let read = |run, room: &mut [u8]| {
        room.copy_from_slice(&bytes[outline.bytes(run)]);
        Ok(())
    };
    Some(outline.excerpt(&outline.runs(lines), read))
}

#[test]
#[should_panic = "an excerpt leaves it out"]
fn an_excerpt_makes_up_no_values() {
    let packed = Packed::encode(&(0..3000).collect::<Vec<_>>());
    excerpt(&packed, &Selection::all(1)).unwrap().sum(2000..2001);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn scans_agree(values in vectors(), flags in flags(), cuts: [usize; 5], nudge in -1..=1i64) {
        let [a, b, short] = [0, 1, 2].map(|i| cuts[i] % (values.len() + 1));
        let flags = &flags[..if short % 2 == 0 { values.len() } else { short }];
        let [lo, hi] = [3, 4].map(|i| values.get(cuts[i] % (values.len() + 1)).map_or(0, |v| v.saturating_add(nudge)));
        let narrow: Vec<u32> = values.iter().map(|&value| value as u32).collect();
        for packed in [Packed::encode_narrow(&narrow), Packed::encode(&values), Packed::compress(&values)] {
            let (mut decoded, cut) = (Vec::new(), values.len() / 3);
            packed.decode_narrow(0..cut, &mut decoded);
            packed.decode_narrow(cut..values.len(), &mut decoded);
            prop_assert_eq!(&decoded, &narrow);
        }
        prop_assert!(resent(&Packed::encode_narrow(&narrow)).to_vec().into_iter().eq(narrow.iter().map(|&v| i64::from(v))));
        for packed in [Packed::encode(&values), Packed::compress(&values)].iter().map(resent) {
            prop_assert_eq!(&packed.to_vec(), &values);
            prop_assert_eq!(packed.is_zero(), values.iter().all(|&value| value == 0));
            for range in [a.min(b)..a.max(b), a..values.len().min(a + 9)] {
                let mut out = vec![7];
                packed.decode(range.clone(), &mut out);
                prop_assert_eq!(&out[1..], &values[range.clone()]);
                prop_assert_eq!(packed.sum(range.clone()), values[range].iter().map(|&v| i128::from(v)).sum::<i128>());
            }
            let (mut out, mut buffer) = (vec![7], vec![7; 9]);
            let spelled = values[a..].iter().flat_map(|value| value.to_le_bytes().into_iter().take(7));
            prop_assert!(packed.text(a..values.len(), &mut buffer).iter().copied().eq(spelled));
            let packed = Outline::of(&packed).map_or(packed.clone(), |it| it.whole(packed.to_bytes()).unwrap());
            let packed = excerpt(&packed, &selection(flags)).filter(|_| b % 2 == 0).unwrap_or(packed);
            packed.select(&selection(flags), &mut out);
            prop_assert!(out[1..].iter().eq(values.iter().zip(flags).filter(|pair| *pair.1).map(|pair| pair.0)));
            for (lo, hi) in [(lo, hi), (lo, lo), (i64::MIN, hi), (lo, i64::MAX)] {
                let mut kept = selection(flags);
                packed.retain_between(lo, hi, &mut kept);
                let plain: Vec<_> = flags.iter().zip(&values).map(|(&on, v)| on && (lo..=hi).contains(v)).collect();
                prop_assert_eq!(kept, selection(&plain));
            }
        }
    }

    #[test]
    fn every_prefix_of_a_growing_vector_agrees(parts in vec((vectors(), 0..1500usize), 0..4), cuts: [usize; 4]) {
        let (mut growing, mut plain) = (Growing::default(), Vec::new());
        for (values, gap) in parts {
            plain.resize(plain.len() + gap * (gap % 2), 0);
            growing.extend(plain.len(), |tail| tail.extend(&values));
            plain.extend(values);
        }
        plain.resize(plain.len() + 1100, 0);
        for len in cuts.map(|cut| cut % plain.len()).into_iter().flat_map(|len| [len, len / 1024 * 1024]) {
            let prefix = resent(&growing.prefix(len));
            prop_assert_eq!(prefix.to_vec(), &plain[..len]);
            prop_assert_eq!(prefix.is_zero(), plain[..len].iter().all(|&value| value == 0));
        }
    }

    #[test]
    fn selections_agree(flags in flags(), keep in flags(), len in 0..3500usize, cuts: [usize; 2]) {
        let flags = &flags[..len];
        let mut mine = selection(flags);
        prop_assert_eq!(&resent(&mine), &mine);
        prop_assert!(mine.ones().eq((0..len).filter(|&line| flags[line])));
        let [a, b] = cuts.map(|cut| cut % (len + 1));
        let range = a.min(b)..a.max(b);
        let parts: Vec<_> = mine.parts(a + 1).collect();
        prop_assert!(parts.iter().all(|part| !part.is_empty()) && parts.iter().flat_map(|part| part.ones()).eq(mine.ones()));
        let mut widened = mine.clone();
        widened.set_range(range.clone());
        prop_assert!(widened.ones().eq((0..len).filter(|line| flags[*line] || range.contains(line))));
        widened.clear_range(range.clone());
        prop_assert!(widened.ones().eq((0..len).filter(|line| flags[*line] && !range.contains(line))));
        let kept: Vec<_> = mine.ones().zip(&keep).filter(|pair| *pair.1).map(|pair| pair.0).collect();
        let (all, keep) = (mine.clone(), selection(&keep[..mine.count()]));
        mine.narrow(keep.words());
        prop_assert_eq!(mine.among(&all), keep.words());
        prop_assert!(mine.ones().eq(kept));
    }

    #[test]
    fn forged_bytes_do_not_panic(values in vectors(), flags in flags(), damage in vec(any::<(usize, u8)>(), 1..4)) {
        let forge = |mut bytes: Vec<u8>| {
            for &(at, byte) in &damage {
                let reach = if at % 2 == 0 { bytes.len() } else { bytes.len().min(24) };
                bytes[at / 2 % reach] = byte;
            }
            bytes
        };
        if let Ok(packed) = Packed::from_bytes(forge(Packed::compress(&values).to_bytes().to_vec()).into()) {
            let len = packed.len().min(flags.len());
            packed.decode(len / 3..len, &mut Vec::new());
            packed.sum(len / 3..len);
            packed.decode(len / 2..len.min(len / 2 + 5), &mut Vec::new());
            packed.select(&selection(&flags[..len]), &mut Vec::new());
            let picked = try_excerpt(&packed, &selection(&flags[..len])).and_then(Result::ok);
            picked.inspect(|picked| picked.select(&selection(&flags[..len]), &mut Vec::new()));
            packed.retain_between(-9, 1 << 20, &mut selection(&flags[..len]));
        }
        let _ = postcard::from_bytes::<Selection>(&forge(postcard::to_stdvec(&selection(&flags)).unwrap()));
    }
}

#[test]
fn forged_tiers_show_nothing_of_an_earlier_scan() {
    let rank = |i: i64| i * i * 7919 % 10_007 % (1 << (i % 7 * 2));
    let sound = Packed::compress(&Vec::from_iter((0..1021).map(|i| rank(i) * rank(i + 1)))).to_bytes();
    let after = |secret: i64, forged: &Packed| {
        Packed::compress(&Vec::from_iter((0..1024).map(|i| rank(i + secret) * rank(i)))).to_vec();
        forged.to_vec()
    };
    for at in 3..sound.len().min(400) {
        for flipped in [1, 0x80, 0xff] {
            let mut bytes = sound.to_vec();
            bytes[at] ^= flipped;
            if let Ok(forged) = Packed::from_bytes(bytes.into()) {
                assert!(after(1, &forged) == after(2, &forged), "byte {at}");
            }
        }
    }
}

/// Random damage seldom finds the few bytes that hold a count or a width.
#[test]
fn no_one_forged_byte_of_tiers_or_of_a_dictionary_causes_a_panic() {
    let rank = |i: i64| i * i * 7919 % 10_007 % (1 << (i % 7 * 2));
    let values: Vec<i64> = (0..3100).map(|i| rank(i) * 0x9e37_79b1 % (1 << 34)).collect();
    let bytes = Packed::compress(&values).to_bytes();
    assert_eq!(bytes[0] % 4, 3, "it has a dictionary");
    let sparse = selection(&(0..3100).map(|line| line % 250 == 9).collect::<Vec<_>>());
    for (at, flip) in (0..bytes.len()).flat_map(|at| [1, 0x10, 0x80, 0xff].map(|flip| (at, flip))) {
        let mut forged = bytes.to_vec();
        forged[at] ^= flip;
        if let Ok(packed) = Packed::from_bytes(forged.into())
            && packed.len() >= sparse.len()
        {
            packed.sum(700..2500);
            packed.select(&sparse, &mut Vec::new());
            packed.retain_between(5, 1 << 30, &mut Selection::all(sparse.len()));
        }
    }
}

#[test]
fn sizes_follow_the_content() {
    let milliseconds: Vec<i64> = (0..7).map(|i| i * 700_000 + 1000).collect();
    assert!(Packed::encode(&milliseconds).byte_len() <= 18);
    let heavy_tail: Vec<i64> = (0..25_000).map(|i| if i % 100 == 0 { i << 20 } else { i % 256 }).collect();
    assert!(Packed::compress(&heavy_tail).byte_len() < 25_000 * 9 / 8);
    let noise = |i: i64| {
        (i.wrapping_mul(0x2545_f491_4f6c_dd1d) ^ i << 40).wrapping_mul(0x6659_fd93_d6e8_feb9) >> 32
            & 0xffff_ffff
    };
    let two_widths: Vec<i64> = (0..25_000).map(|i| noise(i) >> (noise(-i) % 2 * 24)).collect();
    assert!(Packed::compress(&two_widths).byte_len() < 25_000 * 22 / 8);
    let few_wide: Vec<i64> = (0..25_000).map(|i| noise(noise(i) % 128)).collect();
    assert!(Packed::compress(&few_wide).byte_len() < 25_000 * 8 / 8);
    let sorted: Vec<i64> = (0..25_000).map(|i| i / 100 * 977).collect();
    assert!(Packed::compress(&sorted).byte_len() < 1500);
    for plain in [Selection::none(25_000), Selection::all(25_000)] {
        assert!(postcard::to_stdvec(&plain).unwrap().len() <= 9);
    }
}
