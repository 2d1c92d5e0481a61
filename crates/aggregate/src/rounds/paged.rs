//! Which entries of a tally are being asked for, page after page. It is worked out for the first page, and kept.

use std::sync::{Arc, Mutex};

use super::Groups;
use super::pages::check_groups;
use crate::kernel::group::Fingerprints;
use crate::kernel::words::indices;
use crate::state::Tally;
use crate::{Error, Partial, Result};

/// So many hashes stay in the cache.
const AT_ONCE: usize = 2048;

/// For the groups that were asked about last. A copy begins empty.
#[derive(Debug, Default)]
pub(crate) struct Paged(Mutex<Option<(Groups, Arc<Wanted>)>>);

#[derive(Debug)]
pub(super) struct Wanted {
    pub key_hashes: Vec<u64>,
    /// Those of the groups, unless that is all.
    pub entries: Option<Vec<u32>>,
    /// Of the same entries.
    pub fingerprints: Vec<u16>,
}

impl Clone for Paged {
    fn clone(&self) -> Self {
        Self::default()
    }
}

impl Paged {
    /// It belongs to `tally`, and that to `partial`.
    pub(super) fn get(&self, partial: &Partial, tally: &Tally, groups: &Groups) -> Result<Arc<Wanted>> {
        let mut kept = self.0.lock().map_err(|_| Error::Aborted)?;
        if let Some((_, wanted)) = kept.as_ref().filter(|(known, _)| known == groups) {
            return Ok(wanted.clone());
        }
        Ok(kept.insert((groups.clone(), Arc::new(Wanted::new(partial, tally, groups)?))).1.clone())
    }
}

impl Wanted {
    fn new(partial: &Partial, tally: &Tally, groups: &Groups) -> Result<Self> {
        check_groups(tally, partial.len())?;
        let (key_hashes, mut is_wanted) = (partial.keys.hashes(), vec![false; partial.len()]);
        groups.select(&partial.keys).into_iter().for_each(|(group, _)| is_wanted[group as usize] = true);
        let entries =
            is_wanted.contains(&false).then(|| indices(&tally.groups, |group| is_wanted[group as usize]));
        let mut fingerprints = Vec::with_capacity(entries.as_ref().map_or(tally.groups.len(), Vec::len));
        let mut add = |tally: &Tally, first: usize| {
            let groups = tally.groups[first..].iter().take(AT_ONCE);
            let mut hashes = Vec::from_iter(groups.map(|&group| key_hashes[group as usize]));
            tally.values.hash_into(first, &mut hashes);
            fingerprints.extend(hashes.into_iter().map(Fingerprints::of));
        };
        match &entries {
            Some(entries) => entries.chunks(AT_ONCE).for_each(|some| add(&tally.entries(some), 0)),
            None => (0..tally.groups.len()).step_by(AT_ONCE).for_each(|first| add(tally, first)),
        }
        Ok(Self { key_hashes, entries, fingerprints })
    }
}
