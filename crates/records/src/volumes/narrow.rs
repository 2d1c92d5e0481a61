//! Widening the names of the stripes that were folded before version 3, which kept one byte of their digests.
//!
//! Only the members still have the rest. Ten that agree are believed, and one that differs then rebuilds its fragment.

use std::collections::BTreeMap;

use layout::{StripeId, StripeName, TableId};

use super::{ALL_IDS, Folded};
use crate::View;
use crate::view::Holdings;

/// How many folded stripes one step looks at.
const STEP: usize = 1024;

/// Where a search for narrow names goes on.
pub type NarrowCursor = (TableId, StripeId);

impl View {
    /// The narrow names of some folded stripes, and where to go on. The last step gives those of unfolded ones.
    pub fn narrow_names(&self, from: Option<NarrowCursor>) -> (Vec<StripeName>, Option<NarrowCursor>) {
        let (folded, mut names) = (&self.holdings.folded, Vec::new());
        let mut volumes = folded.volumes.range(from.unwrap_or((TableId(0), *ALL_IDS.start()))..).peekable();
        while let Some((_, volume)) = volumes.next_if(|_| names.len() < STEP) {
            names.extend(volume.rows().map(|row| folded.stripe(row).name()));
        }
        let next = volumes.next().map(|(&key, _)| key);
        if next.is_none() {
            names.extend(
                self.holdings.stripes.iter().map(|stripe| stripe.name()).filter(StripeName::is_narrow),
            );
        }
        names.retain(StripeName::is_narrow);
        (names, next)
    }

    /// Whether the stripe has a narrow name, and this one only adds to it.
    pub(crate) fn is_widened_by(&self, name: &StripeName) -> bool {
        let is_wide = *name == StripeName { appends: 1, ..*name }.short();
        is_wide && self.stripe(name.id).is_some_and(|stripe| stripe.name() == name.by_one_byte())
    }
}

impl Holdings {
    pub(crate) fn widen(&mut self, names: &[StripeName]) {
        let mut by_table: BTreeMap<_, BTreeMap<_, _>> = BTreeMap::new();
        for name in names {
            match self.folded.get(name.id) {
                Some(stripe) => {
                    by_table.entry(stripe.table).or_default().insert(name.id, name.digest.0);
                }
                None => self.stripes.update(name.id, |stripe| stripe.digest = name.digest),
            }
        }
        by_table.into_iter().for_each(|(table, checks)| self.folded.set_checks(table, checks));
    }
}

impl Folded {
    fn set_checks(&mut self, table: TableId, mut checks: BTreeMap<StripeId, u64>) {
        while let Some(&id) = checks.keys().next() {
            let (key, volume) = self.volume_for(table, id).expect("the stripe is folded");
            let mut rows = Vec::from_iter(volume.rows());
            rows.iter_mut().for_each(|row| row.check = checks.remove(&row.id).unwrap_or(row.check));
            self.put((table, key), &rows);
        }
    }
}
