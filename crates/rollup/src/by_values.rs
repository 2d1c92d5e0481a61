//! The other way to cut a rollup in ten: a line is one cell, and its ten slices add up to the counter.
//!
//! Members could then be shown the keys, and filter and group before they reply.

use code::{DATA, Decoder, Position};

use crate::sheet::LIMBS;
use crate::{Bucket, Cells, Sheet};

impl Cells {
    /// Cells with numbered keys and one counter.
    pub fn numbered(cells: &[(Bucket, u32, i128)]) -> Cells {
        let keys = cells.iter().map(|cell| cell.1).max().map_or(0, |most| most as usize + 1);
        let key: arrow::array::ArrayRef =
            std::sync::Arc::new(arrow::array::Int32Array::from_iter_values(0..keys as i32));
        Cells {
            names: crate::Names::default().number(&[key], keys).expect("few keys").1,
            buckets: cells.iter().map(|cell| cell.0).collect(),
            numbers: cells.iter().map(|cell| cell.1).collect(),
            counters: vec![cells.iter().map(|cell| cell.2).collect()],
        }
    }

    pub fn total(&self) -> i128 {
        self.counters[0].iter().sum()
    }

    /// Gives every slice a tenth of each counter, so that [`Cells::encode`] makes a line of each cell.
    pub fn cut_by_values(&self) -> Cells {
        let tenths =
            |&value: &i128| (0..DATA as i128).map(move |slice| (value + slice).div_euclid(DATA as i128));
        Cells {
            names: self.names.clone(),
            buckets: self.buckets.iter().flat_map(|&bucket| [bucket; DATA]).collect(),
            numbers: self
                .numbers
                .iter()
                .flat_map(|&number| (0..DATA as u32).map(move |slice| number * DATA as u32 + slice))
                .collect(),
            counters: self.counters.iter().map(|counter| counter.iter().flat_map(tenths).collect()).collect(),
        }
    }
}

/// The first counter of each line.
pub fn totals(ten: &[(Position, &Sheet); DATA]) -> Vec<i128> {
    let decoder = Decoder::new(ten.map(|(position, _)| position));
    let mut totals = vec![0; ten[0].1.lines()];
    for limb in (0..LIMBS).filter(|&limb| ten.iter().any(|(_, sheet)| !sheet.lanes[limb].is_zero())) {
        let symbols = ten.map(|(_, sheet)| sheet.lanes[limb].to_vec());
        for (line, total) in totals.iter_mut().enumerate() {
            *total +=
                decoder.total(&std::array::from_fn(|input| symbols[input][line].into())).expect("a codeword")
                    << (32 * limb);
        }
    }
    totals
}
