//! The values that an exact quantile is sought among. They stay packed where they were read.

use pack::Packed;
use serde::{Deserialize, Serialize};

use crate::{Error, Result};

/// For each batch, its rows' groups and their values.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Ranks(Vec<(Packed, Packed)>);

impl Ranks {
    pub fn add(&mut self, groups: &[u32], values: &[i64]) {
        let groups: Vec<i64> = groups.iter().map(|&group| group.into()).collect();
        self.0.push((Packed::encode(&groups), Packed::encode(values)));
    }

    pub fn bytes(&self) -> usize {
        let packed = self.0.iter().map(|(groups, values)| groups.byte_len() + values.byte_len());
        size_of_val(&self.0[..]) + packed.sum::<usize>()
    }

    pub fn batches(&self) -> impl Iterator<Item = (Vec<i64>, Vec<i64>)> {
        self.0.iter().map(|(groups, values)| (groups.to_vec(), values.to_vec()))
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
