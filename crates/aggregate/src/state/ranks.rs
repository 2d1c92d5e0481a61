//! The values that an exact quantile is sought among. They stay packed where they were read.

use pack::{Packed, Selection};
use serde::{Deserialize, Serialize};

use crate::{Error, Result};

/// For each batch, its rows' groups and their values.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Ranks(Vec<(Packed, Packed)>);

impl Ranks {
    pub fn add(&mut self, groups: &[i64], values: &[i64]) {
        self.0.push((Packed::encode(groups), Packed::encode(values)));
    }

    /// Each value after its group.
    pub fn pairs(&self) -> impl Iterator<Item = (i64, i64)> {
        self.0.iter().flat_map(|(groups, values)| groups.to_vec().into_iter().zip(values.to_vec()))
    }

    /// In one batch, by group and value.
    pub fn sorted(self) -> Self {
        let mut rows: Vec<(i64, i64)> = self.pairs().collect();
        rows.sort_unstable();
        let (groups, values): (Vec<_>, Vec<_>) = rows.into_iter().unzip();
        Self(vec![(Packed::encode(&groups), Packed::encode(&values))])
    }

    pub fn bytes(&self) -> usize {
        let packed = self.0.iter().map(|(groups, values)| groups.byte_len() + values.byte_len());
        size_of_val(&self.0[..]) + packed.sum::<usize>()
    }

    /// For each batch, the groups and values of the rows from `lo` to `hi`.
    pub fn between(&self, lo: i64, hi: i64) -> impl Iterator<Item = (Vec<i64>, Vec<i64>)> {
        self.0.iter().map(move |(groups, values)| {
            let (mut rows, mut found) = (Selection::all(values.len()), (Vec::new(), Vec::new()));
            values.retain_between(lo, hi, &mut rows);
            groups.select(&rows, &mut found.0);
            values.select(&rows, &mut found.1);
            found
        })
    }

    pub fn merge<'n>(parts: impl IntoIterator<Item = (Self, &'n [u32])>) -> Result<Self> {
        let mut merged = Self::default();
        for (part, numbers) in parts {
            for (groups, values) in part.0 {
                let renumber = |group: i64| numbers.get(group as usize).map(|&number| i64::from(number));
                let groups: Vec<i64> = groups
                    .to_vec()
                    .into_iter()
                    .map(renumber)
                    .collect::<Option<_>>()
                    .ok_or(Error::Mismatch)?;
                merged.0.push((Packed::encode(&groups), values));
            }
        }
        Ok(merged)
    }
}
