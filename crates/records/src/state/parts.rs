//! A state in parts of a few megabytes, so that a voter can store or send it one at a time.

use std::sync::Arc;

use layout::TableId;
use serde::{Deserialize, Serialize};

use super::State;
use super::former_producers::{Highest, Names};
use super::producers::Producer;
use crate::texts::{Page, PageId};
use crate::view::Holdings;
use crate::{CellId, Note, Pieces};

const PRODUCERS_IN_A_PART: usize = 4096;

#[derive(Serialize, Deserialize)]
pub struct Part(Contents);

#[derive(Serialize, Deserialize)]
enum Contents {
    Cell(CellId, Box<Holdings>),
    Producers(TableId, Vec<(Arc<str>, Producer)>),
    /// Only a floor of 4 or more has any.
    FormerProducers(Vec<(Names, Highest)>),
    /// Only a floor of 5 or more has these.
    Texts(Vec<(PageId, Arc<Page>)>),
    ProducersWithPieces(TableId, Vec<(Arc<str>, Producer, Option<Pieces>)>),
    FormerProducersWithNotes(Vec<(Names, Highest, Note)>),
}

impl Contents {
    fn of_producers(table: TableId, producers: Vec<(Arc<str>, Producer)>) -> Contents {
        if producers.iter().all(|(_, producer)| producer.pieces.is_none()) {
            return Contents::Producers(table, producers);
        }
        let with_pieces = |(name, producer @ Producer { pieces, .. })| (name, producer, pieces);
        Contents::ProducersWithPieces(table, producers.into_iter().map(with_pieces).collect())
    }

    fn of_former_producers(former: Vec<(Names, Highest)>) -> Contents {
        if former.iter().all(|(_, highest)| highest.note == Note::default()) {
            return Contents::FormerProducers(former);
        }
        Contents::FormerProducersWithNotes(
            former.into_iter().map(|(names, it)| (names, it, it.note)).collect(),
        )
    }
}

fn in_parts<T>(mut records: impl Iterator<Item = T>) -> impl Iterator<Item = Vec<T>> {
    let next = move || Vec::from_iter(records.by_ref().take(PRODUCERS_IN_A_PART));
    std::iter::repeat_with(next).take_while(|part| !part.is_empty())
}

impl State {
    /// The state without what grows with use, and that in parts. It is of no use until all have been put back.
    pub fn split(mut self) -> (State, impl Iterator<Item = Part> + Send) {
        let cells = std::mem::take(&mut self.holdings).into_iter();
        let cells = cells.map(|(cell, holdings)| Contents::Cell(cell, Box::new(holdings)));
        let producers = self.producers.take_names().into_iter().flat_map(|(table, producers)| {
            in_parts(producers.into_iter()).map(move |part| Contents::of_producers(table, part))
        });
        let former = in_parts(std::mem::take(&mut self.former_producers).into_notes());
        let texts = std::mem::take(&mut self.texts).into_parts().map(Contents::Texts);
        (self, cells.chain(producers).chain(former.map(Contents::of_former_producers)).chain(texts).map(Part))
    }

    /// It shares memory with a state that is `like` this, as far as their records are the same.
    pub fn put_back(&mut self, Part(contents): Part, like: Option<&State>) {
        match contents {
            Contents::Cell(cell, mut holdings) => {
                holdings.folded.share_pasts();
                if let Some(like) = like.and_then(|like| like.holdings.get(&cell)) {
                    holdings.folded.share_with(&like.folded);
                }
                self.holdings.insert(cell, *holdings);
            }
            Contents::Producers(table, producers) => {
                self.producers.put_names(table, producers, like.map(|like| &like.producers));
            }
            Contents::Texts(pages) => self.texts.put_back(pages, like.map(|like| &like.texts)),
            Contents::ProducersWithPieces(table, producers) => {
                let whole = |(name, producer, pieces)| (name, Producer { pieces, ..producer });
                self.put_back(
                    Part(Contents::Producers(table, producers.into_iter().map(whole).collect())),
                    like,
                );
            }
            Contents::FormerProducers(notes) => {
                notes.into_iter().for_each(|(names, note)| self.former_producers.add(names, note));
            }
            Contents::FormerProducersWithNotes(former) => {
                for (names, highest, note) in former {
                    self.former_producers.add(names, highest.with_note(note));
                }
            }
        }
    }
}
