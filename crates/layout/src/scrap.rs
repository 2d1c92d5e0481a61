//! A part of a stripe that may be sound where the rest of a fragment is not.

use crate::{Part, StripeName};

/// In a name's count of appends, which no stripe comes near.
const MARK: u32 = 1 << 31;

/// One lane of each column, for one append or for all. Its other lanes read as zeros.
///
/// A scrap has a name of its own, so it is asked for and rebuilt like a stripe, under the same rules of sight.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Scrap {
    pub stripe: StripeName,
    pub append: Option<u32>,
    pub part: Part,
}

impl Scrap {
    pub fn name(&self) -> StripeName {
        let append = self.append.map_or(0, |append| append + 1);
        StripeName { appends: MARK | append << 2 | self.part as u32, ..self.stripe }
    }

    /// The scrap of `stripe` that has this name, if any.
    pub fn named(name: &StripeName, stripe: StripeName) -> Option<Scrap> {
        let (append, part) = ((name.appends & !MARK) >> 2, *Part::ALL.get(name.appends as usize % 4)?);
        Some(Scrap { stripe, append: append.checked_sub(1), part }).filter(|scrap| scrap.name() == *name)
    }
}
