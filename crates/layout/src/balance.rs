//! Evens out the slices' heaps. Each is padded to the longest, and its parity is as long as that.
//!
//! Rows change places only within their line, so each slice stays sorted, and parity mixes the same neighbours.
//!
//! The order depends on the rows alone, and never on which strings are labels yet. An append that is sent again must
//! put each row in the same slice, or a slot could be given another family of it (invariant 1).

use std::cmp::Reverse;
use std::net::Ipv6Addr;

use arrow::array::{Array, AsArray, RecordBatch, StringArray};
use code::DATA;

use crate::texts::may_be_ipv6;
use crate::zoning::Row;

/// A string up to this long is taken for a label or an IPv4 address, which need no heap.
const SHORT_BYTES: usize = 24;
const ADDRESS_BYTES: u16 = 16;

/// About the bytes that each row puts on each heap.
pub(crate) struct Weights(Vec<StringArray>);

impl Weights {
    pub fn of(batch: &RecordBatch) -> Weights {
        let columns = batch.columns().iter().filter_map(|column| column.as_string_opt::<i32>());
        let may_weigh = |strings: &&StringArray| {
            strings.values().contains(&b':') || strings.offsets().lengths().any(|len| len > SHORT_BYTES)
        };
        Weights(columns.filter(may_weigh).cloned().collect())
    }

    /// Reorders the rows of each line of one zone.
    pub fn balance(&self, zone: &mut [Row]) {
        if self.0.is_empty() {
            return;
        }
        let mut loads = vec![[0u64; DATA]; self.0.len()];
        let mut weights = Vec::new();
        // A short last line has the fewest choices, so it has them first.
        for line in zone.chunks_mut(DATA).rev() {
            weights.clear();
            weights.extend(line.iter().flat_map(|&row| self.of_row(row)));
            let mut rows = [(0, Row::new(0), &[][..]); DATA];
            let rows = &mut rows[..line.len()];
            for ((entry, &row), own) in rows.iter_mut().zip(&*line).zip(weights.chunks(self.0.len())) {
                *entry = (own.iter().sum::<u64>(), row, own);
            }
            rows.sort_by_key(|&(weight, ..)| Reverse(weight));
            let mut is_taken = [false; DATA];
            for &(_, row, own) in &*rows {
                // The heaviest row goes where its own heaps are shortest.
                let mut costs = is_taken.map(|taken| if taken { u64::MAX } else { 0 });
                for (weight, loads) in own.iter().copied().zip(&loads).filter(|(weight, _)| *weight > 0) {
                    costs
                        .iter_mut()
                        .zip(loads)
                        .for_each(|(cost, load)| *cost = cost.saturating_add(weight * load));
                }
                let slice = (0..line.len()).min_by_key(|&slice| costs[slice]).expect("a line has a row");
                (line[slice], is_taken[slice]) = (row, true);
                own.iter().zip(&mut loads).for_each(|(weight, loads)| loads[slice] += weight);
            }
        }
    }

    fn of_row(&self, row: Row) -> impl Iterator<Item = u64> {
        let row = row.get();
        self.0.iter().map(move |column| weight(column.is_valid(row).then(|| column.value(row))).into())
    }
}

fn weight(text: Option<&str>) -> u16 {
    match text.unwrap_or_default() {
        text if may_be_ipv6(text) && text.parse::<Ipv6Addr>().is_ok() => ADDRESS_BYTES,
        text if text.len() > SHORT_BYTES => text.len().try_into().unwrap_or(u16::MAX),
        _ => 0,
    }
}
