//! More scripts of `--deletions`, in which disks go back or come late.

use std::collections::BTreeMap;
use std::sync::Arc;

use layout::PARITY;
use net::PeerId;

use super::{PERIOD, STRIPE_ROWS, THREATS};
use crate::disk::Image;
use crate::nemesis::Nemesis;
use crate::table::{self, NAME};
use crate::world::{Millis, World};

/// What becomes of the peers' notes of commits.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Notes {
    Kept,
    LastHeardLost,
    /// All for whose sync no client has waited.
    UnawaitedLost,
    AllLost,
}

impl Notes {
    fn apply(self, disk: &mut Image) {
        disk.retain(|name, _| self < Notes::LastHeardLost || name != "recovery/last-heard");
        disk.retain(|name, _| self < Notes::UnawaitedLost || !name.starts_with("receipts/"));
        for (name, segment) in
            disk.iter_mut().filter(|(name, _)| self == Notes::AllLost && name.starts_with("log/"))
        {
            erase_receipts(name, Arc::<Vec<u8>>::make_mut(segment));
        }
    }
}

/// A record of the log is the marker that ends its segment's name, a head, and a version.
fn erase_receipts(name: &str, segment: &mut [u8]) {
    const VERSION_OF_RECEIPTS: u8 = 64;
    let marker = u64::from_str_radix(&name[name.len() - 16..], 16).expect("it is hexadecimal").to_be_bytes();
    for start in 0..segment.len() {
        let version = start + marker.len() + format::record::HEAD;
        if segment[start..].starts_with(&marker) && segment.get(version) == Some(&VERSION_OF_RECEIPTS) {
            segment[start..=version].fill(0);
        }
    }
}

impl World {
    pub(super) fn disks(&self) -> BTreeMap<PeerId, Image> {
        self.peers().map(|peer| (peer, self.site(peer).disk.after_power_loss())).collect()
    }

    /// The voters forget a sealed stripe and a loose append. Four remember, and start late.
    pub(super) async fn forget_commits(&self) -> Result<(), String> {
        let (before, mut rows) = (self.disks(), 0);
        for sequence in 1.. {
            let (is_last, batch) = (rows >= STRIPE_ROWS, table::invent(&self.dice, 0, 0, false));
            if is_last {
                self.await_only_files().await?;
            }
            self.fill(NAME, sequence, &batch).await?.map_err(|error| error.to_string())?;
            rows += batch.len();
            if is_last {
                break;
            }
        }
        self.mark_as_committed().await?;
        self.forget_all_since(&before, Notes::Kept, 3000).await?;
        self.change("UNDROP TABLE flows AS forgotten").await?;
        self.expect_rows("forgotten", None, rows).await.map(drop)
    }

    /// They forget a loose append, of which no member has a note. The four that remember stay away for longer than the trash lasts.
    pub(super) async fn forget_an_unnoted_commit(&self) -> Result<(), String> {
        let (before, batch) = (self.disks(), table::invent(&self.dice, 0, 0, false));
        self.fill(NAME, 1, &batch).await?.map_err(|error| error.to_string())?;
        self.mark_as_committed().await?;
        self.forget_all_since(&before, Notes::AllLost, 2 * PERIOD).await?;
        let trash = self.eventually("a status", async || self.status(self.any_running()).await).await?.trash;
        let found = trash.first().ok_or("the forgotten append is not in the trash")?;
        self.change(&format!("UNDROP TABLE flows ID {} AS forgotten", found.id)).await?;
        self.expect_rows("forgotten", None, batch.len()).await.map(drop)
    }

    /// The power fails as an append is acknowledged, and all voters forget it.
    pub(super) async fn forget_an_acknowledged_append(&self) -> Result<(), String> {
        self.append_once().await?;
        self.mark_as_committed().await?;
        let (before, batch) = (self.disks(), table::invent(&self.dice, 1, 0, false));
        self.fill(NAME, 1, &batch).await?.map_err(|error| error.to_string())?;
        self.put_logs_back(&before, Notes::UnawaitedLost, &BTreeMap::new());
        self.find_forgotten(NAME, batch.len()).await?;
        self.change("RESUME EXPIRY").await?;
        self.eventually("the alarm ends", async || self.whole().await.ok()).await.map(drop)
    }

    /// The power fails at once, and all voters forget a table with its first append.
    pub(super) async fn forget_a_new_table(&self) -> Result<(), String> {
        self.mark_as_committed().await?;
        let (before, batch) = (self.disks(), table::invent(&self.dice, 0, 0, false));
        self.change(&table::DDL[0].replace(NAME, "young")).await?;
        self.fill("young", 1, &batch).await?.map_err(|error| error.to_string())?;
        self.put_logs_back(&before, Notes::UnawaitedLost, &BTreeMap::new());
        self.find_forgotten("young", batch.len()).await
    }

    /// The power fails as members seal a stripe, and all voters forget its last append.
    pub(super) async fn forget_a_sealed_tail(&self) -> Result<(), String> {
        let mut rows = 0;
        for sequence in 1.. {
            let (before, batch) = (self.disks(), table::invent(&self.dice, 0, 0, false));
            self.fill(NAME, sequence, &batch).await?.map_err(|error| error.to_string())?;
            rows += batch.len();
            if rows >= STRIPE_ROWS {
                let sealed = || self.peers().filter(|&peer| self.has_file(peer, "fragments/")).count();
                let until = self.now() + PERIOD;
                while sealed() <= PARITY && self.now() < until {
                    self.sleep(5).await;
                }
                self.put_logs_back(&before, Notes::LastHeardLost, &BTreeMap::new());
                rows = batch.len();
                break;
            }
        }
        self.find_forgotten(NAME, rows).await
    }

    /// Starts all peers, and restores what turns up in the trash.
    async fn find_forgotten(&self, table: &str, rows: usize) -> Result<(), String> {
        self.peers().for_each(|peer| self.start(peer));
        let has_it =
            async || self.status(self.any_running()).await?.trash.pop().filter(|it| it.cause == "given_up");
        let found = self.eventually("the forgotten append is among the given-up rows", has_it).await?;
        self.change(&format!("UNDROP TABLE {table} ID {} AS forgotten", found.id)).await?;
        self.expect_rows("forgotten", None, rows).await.map(drop)
    }

    /// All but the `mindful` go back to their logs of `before`. Leaves them off.
    fn put_logs_back(
        &self,
        before: &BTreeMap<PeerId, Image>,
        notes: Notes,
        mindful: &BTreeMap<PeerId, Image>,
    ) {
        for (peer, mut disk) in self.disks() {
            notes.apply(&mut disk);
            if !mindful.contains_key(&peer) {
                disk.retain(|name, _| !name.starts_with("catalog/"));
                disk.extend(
                    before[&peer].clone().into_iter().filter(|(name, _)| name.starts_with("catalog/")),
                );
            }
            self.swap_disk(peer, disk);
        }
    }

    /// All but four voters go back to their logs of `before`. Ends with the search.
    async fn forget_all_since(
        &self,
        before: &BTreeMap<PeerId, Image>,
        notes: Notes,
        absence: Millis,
    ) -> Result<(), String> {
        let mindful = Nemesis::new(self).copy_four_logs().await;
        self.put_logs_back(before, notes, &mindful);
        self.peers().filter(|peer| !mindful.contains_key(peer)).for_each(|peer| self.start(peer));
        self.change("CREATE VIEW went_on AS SELECT 1 AS one").await?;
        self.sleep(absence).await;
        mindful.keys().for_each(|&peer| self.start(peer));
        self.await_salvage().await.map(drop)
    }

    /// Five holders of a given-up append start late. Either they were `drained` and the trash's period is over, or another
    /// stripe was found in time and is nearly due.
    pub(super) async fn find_rows_late(&self, drained: bool) -> Result<(), String> {
        let nemesis = Nemesis::new(self);
        self.mark_as_committed().await?;
        let logs = nemesis.copy_four_logs().await;
        self.append_once().await?;
        let mut off = self.holders("log/", &logs);
        off.truncate(PARITY + 1);
        for &peer in &off[..PARITY] {
            nemesis.impair(peer);
            self.cut_power(peer);
        }
        if !drained {
            // Loose pieces would wait for the silent peers, which may have an earlier attempt.
            self.append_up_to(2 * STRIPE_ROWS).await?;
            self.sleep(3000).await;
        }
        nemesis.go_back_to(&logs, true);
        self.give_up_all_after(&logs, &off).await?;
        self.change("RESUME EXPIRY").await?;
        for &peer in off.iter().filter(|_| drained) {
            self.within(1000, self.drain(self.any_running(), peer, true)).await;
        }
        self.sleep(if drained { 2 * PERIOD } else { PERIOD * 3 / 4 }).await;
        off.iter().for_each(|&peer| self.start(peer));
        self.sleep(PERIOD * 3 / 4).await;
        let trash = self.eventually("a status", async || self.status(self.any_running()).await).await?.trash;
        self.restore_given_up(trash.iter().map(|entry| entry.id).collect()).await
    }

    /// A backup undoes a purge, of which one disk still has a note when `recover` asks.
    pub(super) async fn recover_beside_a_later_disk(&self) -> Result<(), String> {
        let nemesis = Nemesis::new(self);
        self.change("CREATE TABLE slip AS SELECT 1 AS a, 2 AS b").await?;
        self.mark_as_committed().await?;
        let (logs, backup) = (nemesis.copy_four_logs().await, self.disks());
        let later = self.peers().find(|&peer| self.has_file(peer, "log/") && !logs.contains_key(&peer));
        self.change("DROP TABLE slip PURGE").await?;
        self.sleep(3000).await;
        backup
            .into_iter()
            .filter(|&(peer, _)| Some(peer) != later)
            .for_each(|(peer, disk)| self.swap_disk(peer, disk));
        nemesis.go_back_to(&logs, true);
        nemesis.recover_from(&logs, &[]).await.ok_or("`recover` never succeeded")?;
        self.expect_rows("slip", None, 1).await.map(drop)
    }

    /// Rows arrive behind the horizon after a purge was decided, and before it is committed.
    pub(super) async fn append_under_a_purge(&self) -> Result<(), String> {
        let [first, late] = [0, 1].map(|batch| table::invent(&self.dice, batch, 0, false));
        self.let_expire(&first).await?;
        let decided = self.expect_rows(NAME, None, 0).await?.unwrap_or_default();
        self.fill(NAME, 2, &late).await?.map_err(|error| error.to_string())?;
        self.execute(self.any_running(), &format!("{} AS OF {decided}", THREATS[0][2])).await;
        self.sleep(PERIOD / 4).await;
        self.change("ALTER TABLE flows RESET (retention)").await?;
        self.expect_rows("flows WHERE batch = 1", None, late.len()).await.map(drop)
    }
}
