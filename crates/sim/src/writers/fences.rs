//! Senders take one producer over from each other. None stops until it is refused, and each goes on from what its fence told it.

use futures::future::try_join_all;
use peer::{Envelope, Error, Fenced, Generation, Note, Peer};

use super::Line;
use crate::history::History;
use crate::table::pairs;
use crate::world::{Millis, TOKEN, World};

const LEDGER: &str = "ledger";
const PRODUCER: &str = "clerk";
const QUERY: &str = "SELECT place, count(*), max(sender) FROM ledger GROUP BY 1";
const SENDERS: u64 = 6;

#[derive(Debug)]
pub struct Sender {
    generation: u64,
    told: Fenced,
    /// Each sequence after the one that it was told, up to this, was acknowledged.
    reached: u64,
}

impl World {
    pub(super) async fn take_over(&self, until: Millis) -> Result<(), String> {
        self.change("CREATE TABLE IF NOT EXISTS ledger (place BIGINT, sender BIGINT)").await?;
        let turn = until.saturating_sub(self.now()) / SENDERS;
        let sender = async |generation| {
            self.sleep((generation - 1) * turn).await;
            let sender = self.send_as(generation, until).await?;
            tracing::info!(?sender);
            self.history.borrow_mut().writers.senders.push(sender);
            Ok::<_, String>(())
        };
        try_join_all((1..=SENDERS).map(sender)).await?;
        self.read(QUERY, None).await
    }

    async fn send_as(&self, generation: u64, until: Millis) -> Result<Sender, String> {
        let fence = |peer: Peer| async move {
            peer.fence(peer.authorize(TOKEN).await?, (LEDGER, None), PRODUCER.into(), generation).await
        };
        let told = self.insist("a fence", fence).await?.map_err(|error| format!("a fence got {error:?}"))?;
        let mut reached = told.sequence;
        while self.now() < until {
            let append = |peer: Peer| async move {
                let note = Note::new(&generation.to_string()).expect("a number is short");
                let envelope = Envelope {
                    permit: Some(peer.authorize(TOKEN).await?),
                    producer: Some((PRODUCER.into(), reached + 1)),
                    generation: Some(Generation { number: generation, note }),
                    ..Envelope::default()
                };
                let table = peer.table(LEDGER).await?;
                let row = pairs(&[[reached as i64 + 1, generation as i64]], &table);
                peer.append_admitted(&peer.admit_append(0).await?, &table, row, &envelope).await
            };
            match self.insist("a line of the ledger", append).await? {
                Ok(_) => reached += 1,
                Err(Error::StaleGeneration | Error::StaleSequence { .. }) => break,
                Err(error) => return Err(format!("a line of the ledger got {error:?}")),
            }
            self.sleep(self.dice.roll(10..1000)).await;
        }
        Ok(Sender { generation, told, reached })
    }
}

/// Each sequence is there once, with the rows of the sender that had it acknowledged. A fence tells the note of the latest
/// append, and no lower generation adds one after that.
pub fn fenced(history: &History) -> Option<String> {
    let senders = &history.writers.senders;
    let is_right = |lines: &[Line]| {
        let author = |sequence: u64| Some(lines.get((sequence as usize).checked_sub(1)?)?[2] as u64);
        lines.iter().zip(1..).all(|(line, place)| line[..2] == [place, 1])
            && senders.iter().all(|&Sender { generation, told, reached }| {
                let (next, note) = (told.sequence + 1, told.generation.note.text());
                (next..=reached).all(|sequence| author(sequence) == Some(generation))
                    && (next..).map_while(author).all(|later| later >= told.generation.number.max(generation))
                    && note.parse().ok() == author(told.sequence)
            })
    };
    let mut readings = history.writers.readings_of(QUERY);
    let wrong = readings.find(|it| !it.reply.as_ref().is_ok_and(|(_, lines)| is_right(lines)))?;
    Some(format!("{wrong:?} with {senders:?}"))
}
