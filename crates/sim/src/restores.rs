//! What `--restores` plays: the cluster goes back to a backup, twice, while up to four peers are left out in one way or another.
//! With `--give-up`, either history may have a `recover` that gives no commit up.
//!
//! Places in the log are used again, so the rows are counted in a table of their own, and not by the [`History`](crate::history::History).

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use futures::future::{join_all, try_join_all};
use layout::{PARITY, WIDTH};
use net::{Incarnation, PeerId};
use peer::{Error, Options, Peer};

use crate::clients::run_sql;
use crate::dice::Dice;
use crate::disk::Image;
use crate::world::{Design, World, settings};

const SUM: &str = "SELECT sum(n) FROM ledger";

/// What becomes of a peer whose copy is not put back.
#[derive(Clone, Copy, Debug, PartialEq)]
enum LeftOut {
    Stopped,
    Paused,
    Emptied,
    EmptiedAndDeclared,
    /// Its copy is put back after all, but the command is not run.
    Forgotten,
    /// The command is run on the directory as it is.
    KeptAndDeclared,
    /// The same, and the peer stays off until the restored cluster needs a `recover`.
    KeptAndLate,
}

#[derive(Clone, Copy, Default)]
struct Ledger {
    /// Each row is twice the one before, so a sum tells which are there.
    rows: u32,
    sum: u64,
    /// The highest number that a snapshot has had.
    highest: u64,
}

impl World {
    pub fn of_restores(seed: u64) -> World {
        let dice = Dice::new(seed);
        let peers = dice.pick(&[14, 14, 16, 18, 30]);
        let settings = settings(&dice, peers);
        World::of(seed, dice, Design { peers, newcomers: 0, settings, clocks: None })
    }

    pub async fn play_with_restores(&self, may_recover: bool) {
        let outcome = async {
            self.found().await?;
            self.change("CREATE TABLE IF NOT EXISTS ledger (n BIGINT, m BIGINT)").await?;
            let mut ledger = Ledger::default();
            for _ in 0..2 {
                self.go_back_to_a_backup(&mut ledger, may_recover).await?;
            }
            Ok(())
        };
        let stuck = outcome.await.err();
        self.history.borrow_mut().stuck = stuck;
    }

    async fn go_back_to_a_backup(&self, ledger: &mut Ledger, may_recover: bool) -> Result<(), String> {
        self.add_rows(ledger).await?;
        self.all_are_sound().await?;
        self.peers().for_each(|peer| self.cut_power(peer));
        let (copies, kept) =
            (Vec::from_iter(self.peers().map(|it| self.site(it).disk.after_power_loss())), ledger.sum);
        // Each start takes an election, so the abandoned logs outrank the restored ones.
        for _ in 0..self.dice.roll(1..4) {
            self.restart_all(0).await;
            self.add_rows(ledger).await?;
        }
        let may_recover = may_recover && self.peers().count() >= WIDTH + PARITY;
        if may_recover && self.dice.one_in(2) {
            self.recover_without_loss().await?;
            self.add_rows(ledger).await?;
        }

        let after = Incarnation(ledger.highest + self.dice.pick(&[1, 1_000_000, 10_u64.pow(13)]));
        let left_out = self.dice.some(self.dice.roll(0..PARITY as u64 + 1), self.peers());
        let ways = [
            LeftOut::Stopped,
            LeftOut::Paused,
            LeftOut::Emptied,
            LeftOut::EmptiedAndDeclared,
            LeftOut::Forgotten,
            LeftOut::KeptAndDeclared,
            if may_recover { LeftOut::KeptAndLate } else { LeftOut::KeptAndDeclared },
        ];
        let mut late = Vec::new();
        for (peer, copy) in self.peers().zip(copies) {
            let way = left_out.contains(&peer).then(|| self.dice.pick(&ways));
            tracing::warn!(%peer, ?way, ?after, "the restore");
            match way {
                None | Some(LeftOut::Forgotten) => self.swap_disk(peer, copy),
                Some(LeftOut::Emptied | LeftOut::EmptiedAndDeclared) => self.swap_disk(peer, Image::new()),
                Some(LeftOut::Stopped | LeftOut::KeptAndDeclared | LeftOut::KeptAndLate) => self.kill(peer),
                Some(LeftOut::Paused) => self.set_pauses(peer, 1),
            }
            if matches!(
                way,
                None | Some(LeftOut::EmptiedAndDeclared | LeftOut::KeptAndDeclared | LeftOut::KeptAndLate)
            ) {
                self.declare_restore(peer, after)?;
            }
            late.extend((way == Some(LeftOut::KeptAndLate)).then_some(peer));
        }
        (ledger.sum, ledger.highest) = (kept, after.0);
        self.start_all_but(&late).await;
        if !late.is_empty() || may_recover && self.dice.one_in(2) {
            self.add_rows(ledger).await?;
            self.recover_without_loss().await?;
        }
        self.check_ledger(ledger).await?;
        self.add_rows(ledger).await?;
        self.all_are_sound().await?;
        self.restart_all(self.dice.roll(0..PARITY as u64 + 1)).await;
        self.check_ledger(ledger).await
    }

    /// Five voters go off, and the other eight have every commit. The operator starts all other peers first.
    async fn recover_without_loss(&self) -> Result<(), String> {
        let voters = async || {
            let catalog = self.status(self.any_running()).await?.catalog;
            let voters = Vec::from_iter(
                self.running().into_iter().filter(|it| catalog.voters.contains(&it.to_string())),
            );
            (catalog.complete && voters.len() == catalog::VOTERS).then_some(voters)
        };
        let away = self.dice.some(PARITY as u64 + 1, self.eventually("13 voters", voters).await?);
        tracing::warn!(?away, "a recovery");
        away.iter().for_each(|&peer| self.kill(peer));
        self.start_all_but(&away).await;
        // The arbiters may be too few, and then the voters go on by themselves.
        for _ in 0..5 {
            self.sleep(1000).await;
            if self.recover(self.any_running()).await.is_some() {
                break;
            }
        }
        self.start_all_but(&[]).await;
        Ok(())
    }

    /// The power fails in the command first.
    fn declare_restore(&self, peer: PeerId, after: Incarnation) -> Result<(), String> {
        let declare = || {
            let site = self.site(peer);
            peer::declare_restore(&site.config, Arc::new(site.disk.clone()), after)
        };
        self.site(peer).disk.cut_power_after(self.dice.roll(0..16), Arc::new(AtomicBool::new(true)));
        _ = declare();
        self.cut_power(peer);
        declare().map_err(|error| format!("`restore` failed for {peer}: {error}"))?;
        self.cut_power(peer);
        Ok(())
    }

    fn set_pauses(&self, peer: PeerId, pauses: u32) {
        self.site(peer).process.iter_mut().for_each(|process| process.pauses = pauses);
    }

    async fn start_all_but(&self, off: &[PeerId]) {
        let start = async |peer| {
            self.sleep(self.dice.scale(3000)).await;
            self.set_pauses(peer, 0);
            self.start(peer);
        };
        join_all(self.peers().filter(|peer| !off.contains(peer)).map(start)).await;
    }

    async fn restart_all(&self, emptied: u64) {
        self.peers().for_each(|peer| self.cut_power(peer));
        self.dice.some(emptied, self.peers()).into_iter().for_each(|peer| self.swap_disk(peer, Image::new()));
        self.start_all_but(&[]).await;
    }

    /// The alarm may sound, since a disk that was left out has acknowledged rows.
    async fn all_are_sound(&self) -> Result<(), String> {
        let is_sound = async || {
            let status = self.status(self.any_peer()).await?;
            let stripes = status.stripes.degraded + status.stripes.moving + status.stripes.unreadable;
            (status.peers.up == self.peers().count() && stripes == 0 && status.catalog.robust).then_some(())
        };
        self.eventually("the cluster is whole", is_sound).await
    }

    async fn add_rows(&self, ledger: &mut Ledger) -> Result<(), String> {
        for _ in 0..self.dice.roll(1..4) {
            ledger.rows += 1;
            let (sequence, n) = (ledger.rows, 1u64 << ledger.rows);
            let insert = format!("INSERT INTO ledger PRODUCER 'clerk' SEQUENCE {sequence} SELECT {n}, 0");
            let reply = self.insist(&insert, |peer| numbered_answer(peer, insert.clone())).await?;
            let (number, _) = reply.map_err(|error| format!("`{insert}` got {error:?}"))?;
            (ledger.sum, ledger.highest) = (ledger.sum + n, ledger.highest.max(number));
        }
        Ok(())
    }

    /// Every peer must come to answer, and none otherwise than with the kept rows, above the number of the restore.
    async fn check_ledger(&self, ledger: &mut Ledger) -> Result<(), String> {
        let Ledger { sum, highest, .. } = *ledger;
        let check = async |peer: PeerId| {
            let ask = async || self.request(peer, 8000, |it| numbered_answer(it, SUM.into())).await?.ok();
            let (number, found) = self.eventually(&format!("{peer} answers after the restore"), ask).await?;
            if number < highest || found != Some(sum.to_string()) {
                let how = format!("{peer} has {found:?} at {number}, and not {sum} at {highest} or later");
                self.history.borrow_mut().not_restored.get_or_insert(how);
            }
            Ok::<_, String>(number)
        };
        ledger.highest = try_join_all(self.peers().map(check)).await?.into_iter().fold(highest, u64::max);
        Ok(())
    }
}

/// The snapshot as clients know it, and the first value.
async fn numbered_answer(peer: Peer, sql: String) -> Result<(u64, Option<String>), Error> {
    let answer = run_sql(peer.clone(), sql, Options::default()).await?;
    let first = crate::table::grid(&answer.output.batches).into_iter().flatten().next().flatten();
    Ok((peer.number_of(answer.snapshot).await?, first))
}
