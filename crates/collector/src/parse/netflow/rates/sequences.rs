//! The selection sequences that one stream has announced (RFC 5476, 6.5.1). A flow names its sequence, which lists the
//! selectors that its packets have passed, and each selector has a record of its own.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::parse::netflow::fields::{Field, Fields};
use crate::parse::netflow::stream::Context;

const MAX_SEQUENCES: usize = 4096;
/// With its place in the map.
const SEQUENCE_BYTES: usize = 64;
/// The algorithm of a selector that takes all packets or flows with some property.
const FILTERS: u16 = 5;

/// It is saved apart: see `crate::saved::SEQUENCES`.
#[derive(Default, Serialize, Deserialize)]
pub struct Sequences {
    selectors: BTreeMap<u64, Box<[u64]>>,
    /// The selectors that have no rate, since they only filter.
    filters: BTreeSet<u64>,
}

impl From<BTreeMap<u64, Box<[u64]>>> for Sequences {
    fn from(selectors: BTreeMap<u64, Box<[u64]>>) -> Self {
        Self { selectors, filters: BTreeSet::new() }
    }
}

impl Sequences {
    pub fn bytes(&self) -> usize {
        let listed: usize = self.selectors.values().map(|selectors| size_of_val(&**selectors)).sum();
        listed + (self.selectors.len() + self.filters.len()) * SEQUENCE_BYTES
    }

    /// Takes what a record of options says of a selector's kind.
    pub fn note_filter(&mut self, options: &Fields, context: &mut Context) {
        let algorithm = options.number::<u16>(&[Field::SelectorAlgorithm, Field::FlowSelectorAlgorithm]);
        let Some((id, algorithm)) = options.number(&[Field::SelectorId]).zip(algorithm) else { return };
        *context.has_news |= match algorithm {
            FILTERS => context.may_grow && self.filters.len() < MAX_SEQUENCES && self.filters.insert(id),
            _ => self.filters.remove(&id),
        };
    }

    pub fn has_filter(&self, id: u64) -> bool {
        self.filters.contains(&id)
    }

    /// Takes the sequence of a record of options, if it has one.
    pub fn note(&mut self, options: &Fields, context: &mut Context) {
        let Some(id) = options.number(&[Field::SelectionSequenceId]) else { return };
        let selectors = Box::from_iter(options.each(Field::SelectorId));
        let known = self.selectors.get(&id);
        let has_room = context.may_grow && self.selectors.len() < MAX_SEQUENCES;
        if selectors.is_empty() || known == Some(&selectors) {
            return;
        }
        if has_room || known.is_some_and(|known| known.len() >= selectors.len()) {
            self.selectors.insert(id, selectors);
        } else {
            self.selectors.remove(&id);
        }
        *context.has_news = true;
    }

    pub fn selectors_of(&self, flow: &Fields) -> Option<&[u64]> {
        self.selectors.get(&flow.number(&[Field::SelectionSequenceId])?).map(|it| &**it)
    }
}
