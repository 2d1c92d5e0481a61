//! Times both ways of cutting one group's week of a rollup in ten.
#![allow(clippy::disallowed_methods, reason = "a benchmark")]

use std::time::Instant;

use code::Position;
use shardcount_rollup::{Cells, Reading, Sheet, by_values};

fn least_micros<T>(mut work: impl FnMut() -> T) -> (T, u128) {
    let runs = (0..15).map(|_| {
        let start = Instant::now();
        (work(), start.elapsed().as_micros())
    });
    runs.min_by_key(|run| run.1).expect("it ran")
}

fn main() {
    let mut state = 0x2545_f491_4f6c_dd1d_u64;
    let mut uniform = move || {
        state = state.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        (state >> 11) as f64 / (1u64 << 53) as f64
    };
    for (keys, filled) in [(1, 1.0), (480, 1.0), (9_000, 1.0), (9_000, 0.05)] {
        let mut plain = Vec::new();
        for (hour, key) in (0..168).flat_map(|hour| (0..keys).map(move |key| (hour, key))) {
            if uniform() < filled {
                plain.push((
                    Some(hour),
                    key,
                    (1e9 * f64::from(key + 1).powf(-0.6) / (uniform() + 0.01)) as i128,
                ));
            }
        }
        let truth: i128 = plain.iter().map(|cell| cell.2).sum();
        let by_keys = Cells::numbered(&plain);
        for (cut, cells) in [("values", by_keys.cut_by_values()), ("keys", by_keys)] {
            let sheets = cells.encode().expect("small counters");
            let reading = Reading { sheet: 0, counters: None, by_time: false };
            let fold = |sheet| Sheet::fold(&[(sheet, None)], &reading).expect("small counters");
            let folded: Vec<_> = sheets.iter().map(|sheet| least_micros(|| fold(sheet))).collect();
            let ten: [_; 10] = std::array::from_fn(|reply| (Position(reply as u8 + 4), &folded[reply + 4].0));
            let (_, decoding) = match cut {
                "keys" => {
                    least_micros(|| assert_eq!(Cells::decode(&ten).expect("like sheets").total(), truth))
                }
                _ => least_micros(|| assert_eq!(by_values::totals(&ten).iter().sum::<i128>(), truth)),
            };
            println!(
                "{keys} keys, {filled} filled, by {cut}: {} bytes stored, {} us to fold on all 14, {} bytes of replies, {decoding} us to decode",
                sheets.iter().map(Sheet::byte_len).sum::<usize>(),
                folded.iter().map(|(_, micros)| micros).sum::<u128>(),
                folded.iter().map(|(sheet, _)| sheet.byte_len()).sum::<usize>(),
            );
        }
    }
}
