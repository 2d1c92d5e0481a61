//! An owner who has made a table again, while copies of its earlier requests are still on their way. None has a date.

use peer::{Envelope, Error, Options, Peer};

use super::LONG;
use crate::clients::{PATIENCE, run_sql};
use crate::history::{Answer, History};
use crate::table::{self, DDL, Grid, NAME, Question, Row, Shape};
use crate::world::{Millis, World};

const TOTALS: Question = Question { shape: Shape::Totals, window: None };
/// A copy that waits at a paused peer may drop the table once more after it has been brought back.
const MOST_RESTORATIONS: usize = 3;

/// What became of the second table of a name.
#[derive(Debug)]
pub struct Remade {
    table: String,
    /// Each late request, and whether it was obeyed.
    late: Vec<(String, bool)>,
    /// Whether a copy of an append to the first table was acknowledged.
    took_late_rows: bool,
    /// Whether the trash lacked the text of a view that was dropped without a date.
    lost_text: bool,
    wanted: Grid,
    /// Once the trash's period had passed, and all was taken back.
    found: Result<Grid, Error>,
}

/// After any late drops and retentions and the trash's period, the table comes back with just its own rows.
/// The text of its view is still in the trash.
pub fn outlasts_late_copies(history: &History) -> Option<String> {
    let wrong = |it: &&Remade| it.took_late_rows || it.lost_text || it.found.as_ref() != Ok(&it.wanted);
    let Remade { table, late, wanted, found, lost_text, .. } = history.remade.iter().find(wrong)?;
    Some(format!("{table} had {found:?} and not {wanted:?} after {late:?}; lost a text: {lost_text}"))
}

async fn append_by_name(peer: Peer, name: String, sequence: u64, rows: Vec<Row>) -> Result<peer::Ack, Error> {
    let table = peer.table_now(&name).await?;
    let envelope =
        Envelope { producer: Some(("first".into(), sequence)), is_by_name: true, ..Envelope::default() };
    let rows = table::record_batch(&rows, &table);
    peer.append_admitted(&peer.admit_append(0).await?, &table, rows, &envelope).await
}

impl World {
    pub(super) async fn remake_tables(&self, period: Millis, until: Millis) -> Result<(), String> {
        for number in (0..).take_while(|_| self.now() < until) {
            let remade = self.remake(format!("remade_{number}"), period).await?;
            self.history.borrow_mut().remade.push(remade);
        }
        Ok(())
    }

    async fn remake(&self, name: String, period: Millis) -> Result<Remade, String> {
        let invent =
            || table::invent(&self.dice, 0, self.now().saturating_sub(self.dice.roll(0..12_000)), false);
        let failed = |error| format!("an append to {name} got {error:?}");
        let (create, first, rows) = (DDL[0].replace(NAME, &name), [invent(), invent()], invent());
        let append = |place: usize| {
            let (name, rows) = (&name, &first[place]);
            move |peer| append_by_name(peer, name.clone(), place as u64 + 1, rows.clone())
        };
        self.change(&create).await?;
        for place in 0..first.len() {
            self.insist("an append", append(place)).await?.map_err(failed)?;
        }
        self.change(&format!("DROP TABLE IF EXISTS {name} {}", self.dice.pick(&["", "PURGE"]))).await?;
        self.change(&create).await?;
        if self.dice.one_in(2) {
            self.change(&format!("ALTER TABLE {name} {}", self.dice.pick(&[LONG, "RESET (retention)"])))
                .await?;
        }
        self.fill(&name, 1, &rows).await?.map_err(failed)?;
        let describe = |peer: Peer| {
            let name = name.clone();
            async move { peer.table_now(&name).await }
        };
        let id = self.insist("a table's id", describe).await?.map_err(failed)?.id.0;

        self.change(&format!("CREATE OR REPLACE VIEW {name}_view AS SELECT count(*) FROM {name}")).await?;
        let drop = format!("DROP VIEW IF EXISTS {name}_view");
        let dropped = self.insist(&drop, |peer| run_sql(peer, drop.clone(), Options::default())).await?;
        dropped.map_err(|error| format!("{drop} got {error:?}"))?;

        let (mut late, mut took_late_rows) = (Vec::new(), false);
        // The retention comes first, since no row of a dropped table expires.
        for sql in [format!("ALTER TABLE {name} SET (retention = '1 minute')"), format!("DROP TABLE {name}")]
        {
            for _ in 0..self.dice.roll(1..3) {
                late.push((sql.clone(), self.execute(self.any_peer(), &sql).await));
                let place = self.dice.roll(0..first.len() as u64) as usize;
                let is_stored =
                    matches!(self.request(self.any_peer(), PATIENCE, append(place)).await, Some(Ok(_)));
                late.push((format!("append {place}"), is_stored));
                took_late_rows |= is_stored;
            }
            self.sleep(2 * period + self.dice.roll(0..3000)).await;
        }

        let show = format!("SHOW TEXTS OF {name}_view");
        let texts = self.insist(&show, |peer| run_sql(peer, show.clone(), Options::default())).await?;
        let lost_text = !texts.is_ok_and(|answer| answer.output.rows() == 1);
        let (wanted, mut found) = (TOTALS.answer(rows.iter()), Ok(Grid::new()));
        for _ in 0..MOST_RESTORATIONS {
            self.change(&format!("UNDROP TABLE {name} ID {id}")).await?;
            self.change(&format!("ALTER TABLE {name} RESET (retention)")).await?;
            let sql = TOTALS.sql().replace(NAME, &name);
            let reply = self.insist(&sql, |peer| run_sql(peer, sql.clone(), Options::default())).await?;
            found = reply.map(|answer| Answer::of(answer, &name).grid);
            if found.is_ok() {
                break;
            }
        }
        self.change(&format!("DROP TABLE IF EXISTS {name}")).await?;
        self.change(&format!("PURGE TABLE {name} ID {id}")).await?;
        Ok(Remade { table: name, late, took_late_rows, lost_text, wanted, found })
    }
}
