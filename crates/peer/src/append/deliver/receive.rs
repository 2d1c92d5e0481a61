//! A member's part in an append: to sync its piece, and perhaps its receipt.
//!
//! It needs no view for that, so one that is behind delays nothing. The exceptions are a peer that has just started or
//! lacks a part of an open stripe (see `upkeep::intake`), one that stores several slots (see [`super::slots`]), and one that must note
//! a new definition (see `salvage::notes`).

use bytes::Bytes;
use futures::future::join_all;
use net::{PeerId, Request};
use serde::{Deserialize, Serialize};
use store::{Parcel, Staged, StoreError};

use crate::Peer;
use crate::append::Producer;
use crate::salvage::Notice;

#[derive(Serialize, Deserialize)]
pub(in crate::append) struct Piece {
    pub staged: Staged<Parcel>,
    pub producer: Producer,
}

#[derive(Serialize, Deserialize)]
pub(in crate::append) struct Put(pub Vec<Piece>);

impl Request for Put {
    /// One for each piece.
    type Reply = Vec<Answer>;
    const NAME: &'static str = "peer.put_pieces";

    fn shared(&self) -> Vec<Bytes> {
        bytes_of(&self.0)
    }
}

/// The same from version 5, if receipts travel too.
#[derive(Serialize, Deserialize)]
pub(in crate::append) struct PutWithReceipts(pub Vec<Piece>, pub Vec<Notice>);

impl Request for PutWithReceipts {
    /// One for each piece, and then one for each receipt.
    type Reply = Vec<Answer>;
    const NAME: &'static str = "peer.put_pieces_and_receipts";

    fn shared(&self) -> Vec<Bytes> {
        bytes_of(&self.0)
    }
}

fn bytes_of(pieces: &[Piece]) -> Vec<Bytes> {
    pieces.iter().map(|piece| piece.staged.piece.bytes().clone()).collect()
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(in crate::append) enum Answer {
    Synced,
    Failed,
    /// Not stored, since the producer has committed this sequence or a later one.
    Repeated,
    Full,
}

impl Peer {
    pub(crate) fn serve_pieces(&self) {
        let peer = self.clone();
        self.0.net.serve(move |_, request| peer.clone().await_turn(request));
        let peer = self.clone();
        let sent_by = |writer, pieces: Vec<Piece>| pieces.into_iter().map(|piece| (writer, piece)).collect();
        self.0.net.serve(move |writer, Put(pieces)| peer.take_all(sent_by(writer, pieces), Vec::new()));
        let peer = self.clone();
        self.0.net.serve(move |writer, PutWithReceipts(pieces, notices)| {
            peer.take_all(sent_by(writer, pieces), notices)
        });
        self.serve_confirming();
        self.serve_post();
        self.serve_disowning();
    }

    /// Each piece comes with its writer. The pieces' answers come first.
    pub(super) fn take_all(
        &self,
        pieces: Vec<(PeerId, Piece)>,
        notices: Vec<Notice>,
    ) -> impl Future<Output = Vec<Answer>> + use<> {
        // In a task of its own: a write cannot be called back, and must count as arriving until it has ended.
        let peer = self.clone();
        let taking = tokio::spawn(async move {
            let (mut answers, are_kept) =
                futures::future::join(peer.take(pieces), peer.keep_notices(notices)).await;
            answers.extend(are_kept.into_iter().map(|it| if it { Answer::Synced } else { Answer::Failed }));
            answers
        });
        async { taking.await.unwrap_or_default() }
    }

    async fn take(&self, pieces: Vec<(PeerId, Piece)>) -> Vec<Answer> {
        let notes = join_all(Vec::from_iter(
            pieces.iter().map(|(writer, it)| self.note_definition(&it.staged, *writer)),
        ));
        let pieces = Vec::from_iter(pieces.into_iter().map(|(_, piece)| piece));
        let turns = pieces.iter().filter_map(|piece| self.0.writer.turns.take(piece.staged.append));
        let _turns: Vec<_> = turns.collect();
        let places = Vec::from_iter(pieces.iter().map(|piece| (piece.staged.group, piece.staged.table)));
        let clear =
            async |piece: &Piece| match self.can_use_piece(piece.staged.group, piece.staged.table).await {
                true => self.make_way_for_piece(piece).await,
                false => Err(Answer::Failed),
            };
        let arrivals = join_all(pieces.iter().map(clear)).await;
        let cleared = pieces.into_iter().zip(&arrivals).filter(|(_, arrival)| arrival.is_ok());
        let put = self.0.store.put_all(cleared.map(|(piece, _)| piece.staged).collect());
        let (stored, noted) = futures::future::join(put, notes).await;
        let stored = match stored {
            Ok(()) if noted.contains(&false) => Answer::Failed,
            Ok(()) => Answer::Synced,
            Err(error) => {
                tracing::warn!(%error, "cannot store pieces");
                if error == StoreError::Full { Answer::Full } else { Answer::Failed }
            }
        };
        // It may be the writing that has shown earlier pieces to be gone.
        let confirm = async |(answer, (group, table))| match answer {
            Answer::Synced if !self.can_use_piece(group, table).await => Answer::Failed,
            answer => answer,
        };
        let answers = arrivals.into_iter().map(|arrival| arrival.err().unwrap_or(stored));
        join_all(answers.zip(places).map(confirm)).await
    }
}
