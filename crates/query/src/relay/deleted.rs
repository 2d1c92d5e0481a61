//! The stripes that have been deleted while a round runs.
//!
//! Finding one folded stripe takes microseconds, and a round's tasks name each of thousands ten times. So this follows what has
//! changed in the view instead.

use std::collections::BTreeSet;

use catalog::View;
use layout::{StripeId, StripeName};

pub(super) struct Deleted {
    /// The last that was looked at.
    view: View,
    stripes: BTreeSet<StripeId>,
}

impl Deleted {
    pub fn since(view: &View) -> Self {
        Deleted { view: view.clone(), stripes: BTreeSet::new() }
    }

    /// Whether `view` has deleted any of `stripes`. An older one, or one of another cell, adds nothing.
    pub fn any_of(&mut self, view: &View, stripes: &[StripeName]) -> bool {
        if view.cell() == self.view.cell() && view.snapshot() > self.view.snapshot() {
            let changed = view.stripes_changed_since(&self.view).into_iter();
            self.stripes.extend(changed.filter(|&id| view.stripe(id).is_none()));
            self.view = view.clone();
        }
        !self.stripes.is_empty() && stripes.iter().any(|name| self.stripes.contains(&name.id))
    }
}
