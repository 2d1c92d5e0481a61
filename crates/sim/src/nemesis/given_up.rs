//! `recover` gives up a quorum of voters that are only cut off. They go on, and their clients ask.

use futures::future::{join_all, join3};
use layout::Snapshot;
use net::PeerId;
use peer::Peer;

use super::Nemesis;
use crate::clients::{PATIENCE, run_sql};
use crate::table::{NAME, Question, record_batch};
use crate::wires::Condition;

impl Nemesis<'_> {
    /// Leaves 9 to 12 voters on the smaller side of a cut, and recovers on the other. They must then say nothing of their
    /// catalog, during the cut or while it heals.
    pub async fn give_up_living_voters(&self, is_early: bool) -> Result<(), String> {
        let (world, dice) = (self.world, &self.dice);
        self.note_voters(
            &world.eventually("the voters are known", async || world.status(world.any_peer()).await).await?,
        );
        let voters = dice.some(u64::MAX, self.voters.borrow().clone());
        let (given_up, kept) = voters.split_at(dice.roll(9..13) as usize);
        let room = (world.peers().count() - 1) / 2 - given_up.len();
        let bystanders =
            dice.some(dice.roll(0..room as u64 + 1), world.peers().filter(|it| !voters.contains(it)));
        let side = [given_up, &bystanders].concat();
        let rest = Vec::from_iter(world.peers().filter(|peer| !side.contains(peer)));
        let links = side.iter().flat_map(|&one| rest.iter().flat_map(move |&it| [(one, it), (it, one)]));
        tracing::warn!(?side, "these are cut off, and given up");
        let (mut resumed, mut is_excused) = (Err(String::new()), false);
        let meanwhile = async {
            let recover = async || Some(world.recover(dice.pick(kept)).await?.resumed);
            resumed = world.eventually("`recover` succeeds", recover).await;
            match resumed {
                Ok(resumed) => self.ask_the_given_up(&side, resumed).await,
                Err(_) => is_excused = is_early && self.are_half_of_a_panel_at_most(&rest).await,
            }
        };
        self.worsen_until(links.collect(), Condition { cuts: 1, delay: 0 }, meanwhile).await;
        if !is_excused {
            self.ask_the_given_up(&side, resumed?).await;
        }
        for &peer in &side {
            let answers = async || world.execute(peer, "SELECT 1").await.then_some(());
            world.eventually(&format!("{peer} follows the new catalog"), answers).await?;
        }
        Ok(())
    }

    /// By the latest panels that any of them has stored. `recover` must then refuse.
    async fn are_half_of_a_panel_at_most(&self, peers: &[PeerId]) -> bool {
        let stored = |peer: Peer| async move { peer.catalog().stored_panels() };
        let known = join_all(peers.iter().map(|&at| self.world.request(at, PATIENCE, stored))).await;
        let Some(latest) = known.into_iter().flatten().flatten().max_by_key(|it| it.edition) else {
            return false;
        };
        tracing::warn!(?latest, "`recover` was refused");
        let mut panels = latest.next.iter().chain([&latest.sitting]);
        panels.any(|panel| 2 * panel.0.iter().filter(|it| peers.contains(&it.id)).count() <= panel.0.len())
    }

    async fn ask_the_given_up(&self, side: &[PeerId], resumed: Snapshot) {
        let world = self.world;
        let judge = |at: PeerId, what: &str, answered: Option<Snapshot>| {
            if let Some(snapshot) = answered.filter(|&it| it < resumed) {
                let how = format!("{at} answered `{what}` at {snapshot}, and {resumed} was out");
                world.history.borrow_mut().answered_when_given_up.get_or_insert(how);
            }
        };
        let run = async |at: PeerId, sql: String| {
            let reply =
                world.request(at, PATIENCE, |peer| run_sql(peer, sql.clone(), Default::default())).await;
            judge(at, &sql, reply.and_then(|it| Some(it.ok()?.snapshot)));
        };
        // It has no rows, for which this side has too few peers.
        let append = async |at: PeerId| {
            let producer = Some((at.to_string(), world.now()));
            let append = |peer: Peer| async move {
                let table = peer.table(NAME).await?;
                peer.append(&table, record_batch(&[], &table), producer).await
            };
            let reply = world.request(at, PATIENCE, append).await;
            judge(at, "an append", reply.and_then(|it| Some(it.ok()?.snapshot)));
        };
        let ask = async |at: PeerId| {
            let statements = async {
                for sql in ["SELECT 1".into(), format!("CREATE TABLE of_{at}_{} (a INT, b INT)", world.now())]
                {
                    run(at, sql).await;
                }
            };
            // A query of a table is begun, and an append may be written, before the arbiters have answered.
            join3(statements, run(at, Question::CENSUS.sql()), append(at)).await;
        };
        join_all(side.iter().copied().map(ask)).await;
    }
}
