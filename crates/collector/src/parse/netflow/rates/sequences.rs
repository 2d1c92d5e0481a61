//! The selection sequences that one stream has announced (RFC 5476, 6.5.1). A flow names its sequence, which lists the
//! selectors that its packets have passed, and each selector has a record of its own.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::parse::netflow::fields::{Field, Fields};
use crate::parse::netflow::stream::Context;

const MAX_SEQUENCES: usize = 4096;
/// With its place in the map.
const SEQUENCE_BYTES: usize = 64;

/// It is saved apart: see `crate::saved::SEQUENCES`.
#[derive(Default, Serialize, Deserialize)]
pub struct Sequences(BTreeMap<u64, Box<[u64]>>);

impl Sequences {
    pub fn bytes(&self) -> usize {
        self.0.values().map(|selectors| SEQUENCE_BYTES + size_of_val(&**selectors)).sum()
    }

    /// Takes the sequence of a record of options, if it has one.
    pub fn note(&mut self, options: &Fields, context: &mut Context) {
        let Some(id) = options.number(&[Field::SelectionSequenceId]) else { return };
        let selectors = Box::from_iter(options.each(Field::SelectorId));
        let known = self.0.get(&id);
        let has_room = context.may_grow && self.0.len() < MAX_SEQUENCES;
        if selectors.is_empty() || known == Some(&selectors) {
            return;
        }
        if has_room || known.is_some_and(|known| known.len() >= selectors.len()) {
            self.0.insert(id, selectors);
        } else {
            self.0.remove(&id);
        }
        *context.has_news = true;
    }

    pub fn selectors_of(&self, flow: &Fields) -> Option<&[u64]> {
        self.0.get(&flow.number(&[Field::SelectionSequenceId])?).map(|it| &**it)
    }
}
