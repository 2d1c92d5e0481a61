//! Which of the things on a cell's disks are given-up rows, and which 14 peers can keep them. No I/O.
//!
//! Three rules make a restored table right:
//!
//! - **No acknowledged append is missed.** It had 14 synced pieces, so whatever ten peers have is taken, unless the catalog has it.
//! - **Given-up rows were committed, and come once.** They were sealed, or have a receipt. Other pieces are kept apart as uncertain,
//!   but for those from before there were receipts. Of such attempts and retries that share a batch one is taken, and none if one is
//!   committed or in a stripe. If that stripe needs silent peers, the others wait until those have answered or been removed.
//! - **No value is wrong.** Rows are taken only with a definition that decodes their edition.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use catalog::{Find, Finds, Found, Members, Remainder, View, seats};
use layout::{AppendId, DATA, Digest, Edition, Entry, PARITY, Slot, Snapshot, StripeId, Table, WIDTH};
use net::PeerId;
use store::{BatchId, Definition, FoundFragment, FoundPiece};

use super::Claims;
use super::survey::{Holders, Survey};

/// In one command, so that commits are not kept waiting. A stripe counts as `STRIPE_COST` appends, besides its entries.
const MOST_APPENDS: usize = 8192;
const STRIPE_COST: usize = 16;

struct Plan<'a> {
    view: &'a View,
    survey: &'a Survey,
    /// The best first.
    definitions: Vec<&'a Definition>,
    decoders: BTreeMap<&'a Edition, Option<&'a Arc<Table>>>,
    /// What is in some stripe that is kept or salvaged, or was in one that has been deleted.
    settled_appends: BTreeSet<AppendId>,
    settled_batches: BTreeSet<BatchId>,
    /// Of those, the ones that are not only among uncertain rows.
    committed_batches: BTreeSet<BatchId>,
    settled_stripes: BTreeSet<Digest>,
    /// The batches of the stripes that the silent peers may make readable. Such a stripe is then taken whole.
    awaited: BTreeSet<BatchId>,
    room: usize,
    finds: Finds,
}

/// The batches of loose pieces. Only those without a receipt are ever left to another cell.
#[derive(Default)]
struct Taken {
    committed: BTreeSet<BatchId>,
    others: BTreeSet<BatchId>,
}

/// All that the cell would take if it were the only one.
pub(super) fn claims(view: &View, survey: &Survey) -> Claims {
    let mut plan = with_sealed_stripes(view, survey, usize::MAX);
    // More peers than that could hide a committed append altogether. Those that are down may be so for long.
    let starting = view.peers_of(view.cell()).filter(|peer| peer.up && !survey.answered.contains(&peer.id));
    let sees_all = starting.count() <= PARITY && plan.finds.remainder.silent_peers < DATA as u64;
    let of = view.salvage().filter(|_| sees_all).map(|salvage| (view.cell(), salvage.since));
    let mut in_stripes = &plan.settled_batches | &plan.awaited;
    let mut taken = plan.take_pieces();
    in_stripes.append(&mut taken.committed);
    Claims::new(of, in_stripes, taken.others)
}

/// It leaves out the pieces of the batches that are taken `elsewhere`. Unless that `is_sure`, their rows count as unreadable.
pub(super) fn finds(view: &View, survey: &Survey, mut elsewhere: BTreeSet<BatchId>, is_sure: bool) -> Finds {
    let mut plan = with_sealed_stripes(view, survey, MOST_APPENDS);
    let rows =
        survey.pieces.iter().filter_map(|(&append, it)| Some((plan.batch_of(append)?, it.0.summary.rows)));
    let waiting = BTreeMap::from_iter(rows.filter(|(batch, _)| !is_sure && elsewhere.contains(batch)));
    plan.finds.remainder.unreadable_rows += waiting.values().sum::<u64>();
    plan.committed_batches.extend(elsewhere.iter().filter(|_| is_sure));
    plan.settled_batches.append(&mut elsewhere);
    plan.take_pieces();
    // So many may have a forgotten stripe that no other peer has. A new stripe could get its id, and they would then delete it.
    if view.phase().seeks_forgotten() && plan.finds.remainder.silent_peers >= DATA as u64 {
        plan.finds.finds.retain(|find| find.rows.kept_id().is_some());
    }
    // A cell that was founded in the lost end may be back with enough peers to read its rows, and too few for a group.
    let is_short = (DATA..WIDTH).contains(&view.peers_of(view.cell()).count());
    plan.finds.remainder.has_more |= is_short && plan.finds.remainder.unreadable_rows > 0;
    plan.finds
}

fn with_sealed_stripes<'a>(view: &'a View, survey: &'a Survey, room: usize) -> Plan<'a> {
    // The last one from before the recovery decodes all that was given up with it, so the rows stay in one table.
    let mut definitions = Vec::from_iter(&survey.definitions);
    definitions.sort_by_key(|it| (Some(it.snapshot) >= view.recovered_at(), Reverse(it.snapshot)));
    // The removal of a dead peer may be waiting for the salvage to end.
    let awaited = view.peers_of(view.cell()).filter(|peer| peer.up || !peer.draining);
    let silent = awaited.filter(|peer| !survey.answered.contains(&peer.id));
    let remainder = Remainder { silent_peers: silent.count() as u64, ..Remainder::default() };
    let mut plan = Plan {
        view,
        survey,
        definitions,
        decoders: BTreeMap::new(),
        settled_appends: BTreeSet::new(),
        settled_batches: BTreeSet::new(),
        committed_batches: BTreeSet::new(),
        settled_stripes: view.all_stripes().map(|stripe| stripe.digest).collect(),
        awaited: BTreeSet::new(),
        room,
        finds: Finds {
            cell: view.cell(),
            seen: view.snapshot(),
            tables: Vec::new(),
            finds: Vec::new(),
            remainder,
        },
    };
    plan.settle_what_is_listed();
    survey
        .fragments
        .values()
        .rev()
        .for_each(|(fragment, holders)| plan.take_sealed(fragment, holders.clone()));
    plan.await_hidden_stripes();
    plan
}

impl<'a> Plan<'a> {
    fn settle(&mut self, append: AppendId, batch: Option<BatchId>) {
        self.settled_appends.insert(append);
        self.settled_batches.extend(batch);
        self.committed_batches.extend(batch.filter(|_| !self.survey.fates.of(append).is_apart()));
    }

    fn is_settled(&self, append: AppendId, batch: Option<BatchId>) -> bool {
        let is_in = |batches: &BTreeSet<BatchId>| batch.is_some_and(|batch| batches.contains(&batch));
        self.settled_appends.contains(&append)
            || match self.survey.fates.of(append).is_committed {
                // A catalog commits a batch twice only if it has forgotten the first time.
                true => self.view.phase().seeks_forgotten() && is_in(&self.committed_batches),
                false => is_in(&self.settled_batches),
            }
    }

    fn batch_of(&self, append: AppendId) -> Option<BatchId> {
        Some(self.survey.pieces.get(&append)?.0.provenance.as_ref()?.batch)
    }

    fn settle_what_is_listed(&mut self) {
        let (view, survey) = (self.view, self.survey);
        // A tail's pieces stay loose once they have been copied, and the members that listed them as spent may be off.
        let copied = view.tails().flat_map(|tail| tail.entries.iter().copied());
        for entry in view.unsealed_stripes().filter_map(|stripe| stripe.entries(0)).flatten().chain(copied) {
            self.settle(entry.append, self.batch_of(entry.append));
        }
        survey.fates.listed().for_each(|append| self.settle(append, self.batch_of(append)));
        let present = survey.present_spent();
        let widely_listed = present.iter().filter(|_| present.len() < survey.spent.len());
        let widely_listed =
            BTreeSet::from_iter(widely_listed.flat_map(|it| &survey.spent[it]).map(|it| it.0.append));
        // Any other list settles only what its writer disowned, and the remains of pieces that cannot be restored anyway.
        let is_remnant = |append| {
            survey.pieces.get(&append).is_some_and(|it| it.1.len() <= PARITY)
                && !widely_listed.contains(&append)
        };
        for (name, appends) in &survey.spent {
            let is_listed = |entry: &Entry| !view.has_lost(entry.snapshot) || view.has_salvaged(name.id);
            // A forgotten stripe that no member had sealed yet left no file, so its id is free, or another stripe's.
            let is_unknown = name.id != StripeId(0)
                && !view.has_salvaged(name.id)
                && view.stripe(name.id).is_none_or(|it| !it.name().is_all_of(name));
            let remembered = view.salvages_after(name.id).or(is_unknown.then_some(0));
            let remembered = remembered.filter(|_| view.phase().seeks_forgotten());
            let appends = appends.iter().take(remembered.map_or(usize::MAX, |appends| appends as usize));
            for &(entry, batch) in appends.filter(|it| is_listed(&it.0)) {
                if present.contains(name) {
                    self.settle(entry.append, batch);
                } else if entry.snapshot == Snapshot(0) || is_remnant(entry.append) {
                    self.settle(entry.append, None);
                }
            }
        }
    }

    /// Whether the command has room for more. It may go over by one stripe.
    fn spend(&mut self, cost: usize) -> bool {
        self.finds.remainder.has_more |= self.room == 0;
        self.room = self.room.saturating_sub(cost);
        !self.finds.remainder.has_more
    }

    fn decoder(&mut self, edition: Option<&'a Edition>) -> Option<&'a Arc<Table>> {
        let (edition, mut tables) = (edition?, self.definitions.iter().map(|definition| &definition.table));
        *self
            .decoders
            .entry(edition)
            .or_insert_with(|| tables.find(|it| it.id == edition.table && it.decodes(edition)))
    }

    fn place_of(&mut self, definition: &Arc<Table>) -> usize {
        let tables = &mut self.finds.tables;
        tables.iter().position(|known| Arc::ptr_eq(known, definition)).unwrap_or_else(|| {
            tables.push(definition.clone());
            tables.len() - 1
        })
    }

    fn take_sealed(&mut self, fragment: &'a FoundFragment, mut holders: Holders) {
        let (&FoundFragment { name, summary, .. }, view, survey) = (fragment, self.view, self.survey);
        let Some(kept) = view.salvages_after(name.id) else { return };
        let appends = survey.spent.get(&name).and_then(|all| all.get(kept as usize..)).unwrap_or_default();
        // Its pieces may have been taken while the members that had sealed it were off. And if a recovery gives up a
        // salvage, a tail is found both in its stripe and in its copy.
        let is_taken =
            !appends.is_empty() && appends.iter().all(|&(entry, batch)| self.is_settled(entry.append, batch));
        let has_its_id = |find: &Find| find.rows.kept_id() == Some(name.id);
        // A search that missed the few who have sealed it may have left some of its batches to another cell.
        let lacks_file = |peer: &&PeerId| !holders.contains_key(peer);
        let entries = Vec::from_iter(appends.iter().map(|&(entry, _)| entry));
        let of_pieces = self.holders_of_all(&entries);
        let goes_by_pieces = view.cells().len() > 1 && of_pieces.keys().filter(lacks_file).count() >= DATA;
        if is_taken || goes_by_pieces || self.finds.finds.iter().any(has_its_id) {
            return;
        }
        if !self.settled_stripes.contains(&name.digest) {
            let Some(definition) = self.decoder(fragment.edition.as_ref()) else {
                self.finds.remainder.undecodable_rows += summary.rows;
                return appends.iter().for_each(|&(entry, batch)| self.settle(entry.append, batch));
            };
            holders.extend(of_pieces);
            let former = view.stripe(name.id).map(|stripe| view.holders(&stripe)).unwrap_or_default();
            let Some((members, past)) = self.group_for(&holders, former) else {
                if holders.len() < DATA && holders.len() + self.finds.remainder.silent_peers as usize >= DATA
                {
                    self.awaited.extend(appends.iter().filter_map(|&(_, batch)| batch));
                }
                return self.finds.remainder.unreadable_rows += summary.rows;
            };
            if !self.spend(STRIPE_COST + entries.len()) {
                return;
            }
            let rows = if kept > 0 {
                Found::Tail { name, summary, entries }
            } else if survey.fates.is_stripe_apart(name.id, &entries) {
                Found::UncertainStripe { name, summary, entries }
            } else {
                Found::Stripe { name, summary, entries }
            };
            let table = self.place_of(definition);
            self.finds.finds.push(Find { table, members, past, rows });
            self.settled_stripes.insert(name.digest);
        }
        appends.iter().for_each(|&(entry, batch)| self.settle(entry.append, batch));
    }

    /// The peers that have a piece of each entry.
    fn holders_of_all(&self, entries: &[Entry]) -> Holders {
        let holders = |entry: &Entry| self.survey.pieces.get(&entry.append).map(|(_, holders)| holders);
        let mut common = entries.first().and_then(holders).cloned().unwrap_or_default();
        common.retain(|peer, _| {
            entries.iter().all(|entry| holders(entry).is_some_and(|it| it.contains_key(peer)))
        });
        common
    }

    /// Whether all 14 may have had the piece. Not if it is missing from a disk that has other pieces from before the recovery.
    fn may_be_acknowledged(&self, piece: &FoundPiece, holders: &Holders) -> bool {
        let may_have_had =
            |peer: &PeerId| holders.contains_key(peer) || !self.survey.with_pieces.contains(peer);
        self.view.group(piece.group).is_none_or(|group| group.members.iter().all(may_have_had))
    }

    /// Silent members may have sealed a piece of which too few are left. Their stripe could then be taken only whole.
    fn await_hidden_stripes(&mut self) {
        let silent = self.finds.remainder.silent_peers as usize;
        for (&append, (piece, holders)) in self.survey.pieces.iter().filter(|_| silent > PARITY) {
            if let Some(batch) = self.batch_of(append)
                && (DATA.saturating_sub(silent)..DATA).contains(&holders.len())
                && !self.is_settled(append, Some(batch))
                && self.view.salvages_piece(piece.group, piece.born)
                && self.may_be_acknowledged(piece, holders)
                && self.awaited.insert(batch)
            {
                self.finds.remainder.unreadable_rows += piece.summary.rows;
            }
        }
    }

    /// Version 2 gave one batch to an append and to the same rows under the same sequence after `forget-producers`.
    /// No piece says which version wrote it, so this holds for all from before there were receipts.
    fn only_looks_like_a_retry(&self, append: AppendId, piece: &FoundPiece) -> bool {
        self.survey.fates.began_after(piece.born)
            && !self.survey.fates.of(append).is_committed
            && !self.settled_appends.contains(&append)
            && self.batch_of(append).is_some_and(|batch| self.committed_batches.contains(&batch))
    }

    fn take_pieces(&mut self) -> Taken {
        let (mut taken, fates) = (Taken::default(), &self.survey.fates);
        let mut pieces = Vec::from_iter(&self.survey.pieces);
        pieces.retain(|(_, (piece, holders))| {
            holders.len() >= DATA || self.may_be_acknowledged(piece, holders)
        });
        pieces.sort_by_key(|&(&append, (piece, holders))| {
            (holders.len() < DATA, !fates.of(append).is_committed, Reverse(holders.len()), piece.born)
        });
        // Only those with the same holders share a stripe, since a member that lacks one piece cannot use the others.
        let (mut groups, mut stripes) = (BTreeMap::new(), BTreeMap::<_, Vec<_>>::new());
        let mut is_waiting = false;
        for (&append, (piece, holders)) in pieces {
            let batch = self.batch_of(append);
            let is_awaited = batch.is_some_and(|batch| self.awaited.contains(&batch));
            // Too little is left of it, and another attempt has its rows.
            let is_replaced =
                holders.len() < DATA && batch.is_some_and(|it| self.settled_batches.contains(&it));
            let is_lookalike = self.only_looks_like_a_retry(append, piece);
            if is_awaited
                || is_replaced
                || self.is_settled(append, batch) && !is_lookalike
                || !self.view.salvages_piece(piece.group, piece.born)
            {
                continue;
            }
            self.settle(append, batch);
            let Some(definition) = self.decoder(piece.provenance.as_ref().map(|it| &*it.edition)) else {
                self.finds.remainder.undecodable_rows += piece.summary.rows;
                continue;
            };
            let group = groups.entry((piece.group, holders)).or_insert_with(|| {
                let former = self.view.group(piece.group).into_iter().flat_map(|group| seats(&group.members));
                self.group_for(holders, former.collect())
            });
            let claim = if fates.of(append).is_committed { &mut taken.committed } else { &mut taken.others };
            claim.extend(batch.filter(|_| group.is_some() && !is_lookalike));
            let is_uncertain = is_lookalike || fates.is_uncertain(append, piece.born);
            match group {
                None => self.finds.remainder.unreadable_rows += piece.summary.rows,
                Some(_) if fates.is_open(append, piece.born) => {
                    is_waiting = true;
                    self.finds.remainder.unreadable_rows += piece.summary.rows;
                }
                Some(_) if !self.spend(1) => break,
                Some(group) => stripes
                    .entry((self.place_of(definition), is_uncertain, holders, group.clone()))
                    .or_default()
                    .push((append, piece.summary)),
            }
        }
        let find = |((table, is_uncertain, _, (members, past)), appends)| Find {
            table,
            members,
            past,
            rows: if is_uncertain { Found::Uncertain(appends) } else { Found::Appends(appends) },
        };
        self.finds.finds.extend(stripes.into_iter().map(find));
        // Or a purge could end the salvage between another cell's last report and this one's next.
        self.finds.remainder.has_more |= is_waiting && self.finds.remainder.silent_peers == 0;
        taken
    }

    /// Fourteen peers of which ten are `holders` and none has had another slot, and the others who have had one.
    fn group_for(
        &self,
        holders: &Holders,
        former: Vec<(PeerId, Slot)>,
    ) -> Option<(Members, Vec<(PeerId, Slot)>)> {
        let view = self.view;
        let mut held = Vec::from_iter(BTreeSet::from_iter(holders.clone().into_iter().chain(former)));
        let holding =
            |members: &Members| seats(members).filter(|(peer, slot)| holders.get(peer) == Some(slot)).count();
        let known = view.groups().filter(|group| group.fits(&[], &held));
        let known = known
            .max_by_key(|group| (holding(&group.members), group.parent.is_none()))
            .map(|group| group.members);
        let new = |with_drained: bool| {
            let is_free =
                |peer: &PeerId| view.is_eligible(*peer) && held.iter().all(|(other, _)| other != peer);
            let mut free = self.survey.answered.iter().copied().filter(is_free);
            let member = |slot| {
                let mut own = holders.iter().filter(|&(&peer, &own)| {
                    own == slot && view.peer(peer).is_some_and(|it| with_drained || !it.drained)
                });
                own.next().map(|(&peer, _)| peer).or_else(|| free.next())
            };
            Members::try_from(Slot::all().map(member).collect::<Option<Vec<_>>>()?).ok()
        };
        // The lost entries may have called a drain off.
        let is_enough = |members: &Members| holding(members) >= DATA;
        let members = [known, new(false), new(true)].into_iter().flatten().find(is_enough)?;
        held.retain(|(peer, _)| !members.contains(peer));
        Some((members, held))
    }
}
