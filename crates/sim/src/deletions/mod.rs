//! What `--deletions` plays: for each guard on deletion, a script in which only that guard saves some rows.
//!
//! Chance hardly brings these about. The seed chooses the script, and the dice its rows, peers and timing.

mod late;
mod leavers;

use std::collections::BTreeMap;

use layout::{PARITY, Snapshot, WIDTH};
use net::PeerId;
use peer::{Error, Options, Peer, Settings};

use crate::clients::{order_at, run_sql};
use crate::clocks::Clocks;
use crate::dice::Dice;
use crate::disk::Image;
use crate::history::Answer;
use crate::nemesis::Nemesis;
use crate::table::{self, NAME, PACE};
use crate::world::{Design, Millis, World, settings};

/// Of the trash.
const PERIOD: Millis = 20_000;
const STRIPE_ROWS: usize = 600;
/// With five off there are still enough for a group.
const PEERS: u32 = 20;
/// Seeds go through the scripts in rounds of so many.
const ROUND: u64 = 60;
/// Where those of [`leavers`] begin in a round. They need five more peers.
const LEAVERS: u64 = 50;
/// Each would delete a stripe whose file also has given-up rows.
const THREATS: [&[&str]; 3] = [
    &["ALTER TABLE flows SET (retention = '1 minute')", "RESUME EXPIRY", "PURGE EXPIRED FROM flows"],
    &["DROP TABLE flows PURGE"],
    &["PURGE TRASH"],
];

impl World {
    pub fn of_deletions(seed: u64) -> World {
        let dice = Dice::new(seed);
        let (peers, newcomers) = if seed % ROUND < LEAVERS { (PEERS, 0) } else { (PEERS + 5, WIDTH as u32) };
        let (trash_ms, expiry_delay_ms, grace_ms, stripe_age_ms) = (PERIOD, 0, 600_000, 600_000);
        let mut settings =
            Settings { trash_ms, expiry_delay_ms, grace_ms, stripe_age_ms, ..settings(&dice, peers) };
        settings.catalog.stripe_rows = STRIPE_ROWS as u64;
        settings.catalog.cell_size = peers;
        let clocks = Some(Clocks::draw(&dice, peers, PACE));
        World::of(seed, dice, Design { peers, newcomers, settings, clocks })
    }

    pub async fn play_deletion(&self, seed: u64) {
        let outcome = async {
            self.found().await?;
            self.whole().await?;
            match seed as usize % 10 {
                script if seed % ROUND >= LEAVERS => match script % 4 {
                    3 => self.move_during_a_search(seed / ROUND % 3 == 1).await,
                    2 => self.remove_unlisted_holders().await,
                    shape => self.drain_during_a_search(shape == 0).await,
                },
                script if seed % ROUND >= 40 => match script % 5 {
                    0 if script == 5 => self.forget_an_unnoted_commit().await,
                    0 => self.forget_commits().await,
                    1 => self.find_rows_late(true).await,
                    2 => self.find_rows_late(false).await,
                    3 if script == 8 => match seed / ROUND % 3 {
                        0 => self.forget_an_acknowledged_append().await,
                        1 => self.forget_a_new_table().await,
                        _ => self.forget_a_sealed_tail().await,
                    },
                    3 => self.recover_beside_a_later_disk().await,
                    _ => self.append_under_a_purge().await,
                },
                script @ 0..6 => {
                    self.threaten_a_tail(THREATS[script / 2], script % 2 == 0, seed % 40 >= 20).await
                }
                6 => self.append_late(PERIOD * 3 / 4).await,
                7 => self.append_late(PERIOD * 2).await,
                8 => self.fill_disks_after_a_drop().await,
                _ => self.drop_a_replaced_table().await,
            }
        };
        let stuck = outcome.await.err();
        self.history.borrow_mut().stuck = stuck;
    }

    /// The threat comes before the tail `is_found`, or else after it was restored and before its members have copied it.
    async fn threaten_a_tail(
        &self,
        threat: &[&str],
        is_found: bool,
        awaits_report: bool,
    ) -> Result<(), String> {
        let nemesis = Nemesis::new(self);
        self.append_once().await?;
        self.mark_as_committed().await?;
        let logs = nemesis.copy_four_logs().await;
        self.seal_a_stripe().await?;
        let members = self.holders("fragments/", &logs);
        let off = self.dice.some(if is_found { 0 } else { PARITY as u64 + 1 }, members);
        nemesis.go_back_to(&logs, true);
        self.cramp_disks(is_found);
        self.give_up_all_after(&logs, &off).await?;
        let mut tables = if is_found { self.await_salvage().await? } else { Vec::new() };
        for id in &tables {
            self.change(&format!("UNDROP TABLE {NAME} ID {id} AS given_up_{id}")).await?;
        }
        if awaits_report {
            self.sleep(self.dice.roll(6000..10_000)).await;
        }
        for statement in threat {
            self.change(statement).await?;
            self.sleep(self.dice.roll(8000..12_000)).await;
        }
        self.cramp_disks(false);
        if !is_found {
            off.iter().for_each(|&peer| self.start(peer));
            tables = self.await_salvage().await?;
        }
        self.restore_given_up(tables).await
    }

    async fn append_up_to(&self, rows: usize) -> Result<(), String> {
        let acknowledged = || self.history.borrow().acks().map(|(_, ack)| ack.rows as usize).sum::<usize>();
        while acknowledged() < rows {
            self.append_once().await?;
        }
        Ok(())
    }

    async fn seal_a_stripe(&self) -> Result<(), String> {
        self.append_up_to(STRIPE_ROWS).await?;
        self.await_only_files().await
    }

    async fn await_only_files(&self) -> Result<(), String> {
        let only_files = async || self.peers().all(|peer| !self.has_file(peer, "log/")).then_some(());
        self.eventually("the sealed pieces are gone", only_files).await
    }

    /// Those who have such a file, and none of the logs.
    fn holders(&self, prefix: &str, logs: &BTreeMap<PeerId, Image>) -> Vec<PeerId> {
        self.peers().filter(|peer| self.has_file(*peer, prefix) && !logs.contains_key(peer)).collect()
    }

    async fn give_up_all_after(&self, logs: &BTreeMap<PeerId, Image>, off: &[PeerId]) -> Result<(), String> {
        let lost = Nemesis::new(self).recover_from(logs, off).await.ok_or("`recover` never succeeded")?;
        self.history.borrow_mut().lose(lost);
        Ok(())
    }

    /// A voter notes that an entry is committed only with later ones.
    async fn mark_as_committed(&self) -> Result<(), String> {
        for mark in 0..3 {
            self.change(&format!("CREATE VIEW mark_{mark} AS SELECT 1 AS one")).await?;
            self.sleep(500).await;
        }
        Ok(())
    }

    fn has_file(&self, peer: PeerId, prefix: &str) -> bool {
        self.site(peer).disk.sizes().keys().any(|name| name.starts_with(prefix))
    }

    async fn let_expire(&self, rows: &[table::Row]) -> Result<(), String> {
        self.fill(NAME, 1, rows).await?.map_err(|error| error.to_string())?;
        self.change(THREATS[0][0]).await?;
        let has_expired = async || self.status(self.any_peer()).await.filter(|it| !it.trash.is_empty());
        self.eventually("the rows have expired", has_expired).await.map(drop)
    }

    fn cramp_disks(&self, is_cramped: bool) {
        self.peers().for_each(|peer| self.site(peer).disk.set_cramped(is_cramped));
    }

    /// The same rows come again `after` they have expired. If they are acknowledged, they get a whole period too.
    async fn append_late(&self, after: Millis) -> Result<(), String> {
        let [first, late] = [0, 1].map(|batch| table::invent(&self.dice, batch, 0, false));
        self.let_expire(&first).await?;
        self.sleep(after).await;
        if let Err(Error::BadRows(_)) = self.fill(NAME, 2, &late).await? {
            return Ok(());
        }
        self.sleep(PERIOD * 3 / 4).await;
        self.change("ALTER TABLE flows RESET (retention)").await?;
        self.expect_rows("flows WHERE batch = 1", None, late.len()).await.map(drop)
    }

    async fn fill_disks_after_a_drop(&self) -> Result<(), String> {
        self.change("CREATE TABLE slip AS SELECT 1 AS a, 2 AS b").await?;
        self.change("DROP TABLE slip").await?;
        self.cramp_disks(true);
        self.sleep(PERIOD * 3 / 4).await;
        self.change("UNDROP TABLE slip").await?;
        self.expect_rows("slip", None, 1).await.map(drop)
    }

    async fn drop_a_replaced_table(&self) -> Result<(), String> {
        self.change("CREATE LOOKUP TABLE sites AS SELECT 1 AS a, 2 AS b").await?;
        let before = self.expect_rows("sites", None, 1).await?;
        let replace = |peer: Peer| async move {
            let (_, draft) = peer.begin_draft(order_at(&peer).await?, "sites").await?;
            peer.replace(order_at(&peer).await?, "sites", draft, Some(0)).await
        };
        self.insist("a replacement", replace).await?.map_err(|error| error.to_string())?;
        self.sleep(2 * PERIOD).await;
        self.change("DROP TABLE sites").await?;
        self.sleep(PERIOD / 4).await;
        self.change("UNDROP TABLE sites").await?;
        self.expect_rows("sites", before, 1).await.map(drop)
    }

    /// Gives the answer's snapshot.
    async fn expect_rows(
        &self,
        of: &str,
        snapshot: Option<Snapshot>,
        rows: usize,
    ) -> Result<Option<Snapshot>, String> {
        let sql = format!("SELECT count(*) FROM {of}");
        let ask = |peer| run_sql(peer, sql.clone(), Options { snapshot, ..Options::default() });
        let reply = self.insist(&sql, ask).await?.map(|answer| Answer::of(answer, ""));
        if !reply.as_ref().is_ok_and(|answer| answer.grid == [[Some(rows.to_string())]]) {
            self.history.borrow_mut().not_spared = Some(format!("`{sql}` got {reply:?}, not {rows}"));
        }
        Ok(reply.ok().map(|answer| answer.snapshot))
    }
}
