//! The rows of a batch that may change an extreme which is kept as bytes. Making those bytes is what costs.

use expr::words::Words;
use expr::{AddressBits, checkpoint};
use layout::Values;

use crate::Result;
use crate::kernel::sightings::{Seen, Sightings};

/// At this size the sightings begin afresh.
const MOST_BYTES: usize = 1 << 20;

#[derive(Default)]
pub(super) struct Hopefuls {
    /// For each group, the least word that a row was ordered by, or its complement.
    bars: Vec<i64>,
    sightings: Option<Sightings>,
}

impl Hopefuls {
    pub fn bytes(&self) -> usize {
        size_of_val(&self.bars[..])
    }

    /// Those that are first in their groups so far, by `order`. NULL is the greatest.
    pub fn by_order(
        &mut self,
        order: &Words,
        numbers: Option<&[u32]>,
        groups: usize,
        greatest: bool,
    ) -> Vec<usize> {
        self.bars.resize(groups.max(1), i64::MAX);
        let word = |row| order.get(row).unwrap_or(i64::MAX) ^ -i64::from(greatest);
        let (rows, group) = (0..order.values.len(), |row: usize| numbers.map_or(0, |it| it[row] as usize));
        let mut reaches_bar = |&row: &usize| {
            let (bar, word) = (&mut self.bars[group(row)], word(row));
            let reaches = word <= *bar;
            if reaches {
                *bar = word;
            }
            reaches
        };
        let mut hopefuls = Vec::from_iter(rows.filter(&mut reaches_bar));
        hopefuls.retain(reaches_bar);
        hopefuls
    }

    /// Those whose strings their groups have not had lately.
    pub fn among_texts(&mut self, texts: &Values, numbers: Option<&[u32]>) -> Result<Vec<usize>> {
        let mut sightings = self.sightings.take().unwrap_or_else(|| Sightings::new(2));
        let groups =
            numbers.map_or_else(|| vec![0; texts.len()], |it| it.iter().map(|&group| group.into()).collect());
        let before = sightings.bytes();
        let columns = [Words::dense(groups), sightings.words(texts, Seen::Texts(AddressBits::ALL))?];
        let (_, fresh) = sightings.number(&columns, texts.len());
        let has_room = checkpoint(sightings.bytes().saturating_sub(before)).is_ok();
        self.sightings = (has_room && sightings.bytes() < MOST_BYTES).then_some(sightings);
        Ok(fresh)
    }
}
