//! Asking every peer of a cell what it has that the catalog does not list, and adding up the answers.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use catalog::{CellId, View};
use futures::{Stream, StreamExt, stream};
use layout::{AppendId, Entry, Slot, Snapshot, StripeName, TableId};
use net::{Incarnation, PeerId, Request};
use serde::{Deserialize, Serialize};
use store::{BatchId, Definition, FoundFragment, FoundPiece, Inventory};
use tokio::time::timeout;

use super::receipts::Fates;
use crate::Peer;

/// Each answer may have megabytes.
const PEERS_AT_ONCE: usize = 4;
/// A peer reads its whole log.
const LONGEST_ANSWER: Duration = Duration::from_secs(120);
/// For what must come before an inventory.
const LONGEST_WAIT: Duration = Duration::from_secs(15);
const LONGEST_SILENCE: Duration = Duration::from_secs(2);

/// By peer.
pub(super) type Holders = BTreeMap<PeerId, Slot>;

#[derive(Default)]
pub(super) struct Survey {
    pub answered: BTreeSet<PeerId>,
    pub with_pieces: BTreeSet<PeerId>,
    pub pieces: BTreeMap<AppendId, (FoundPiece, Holders)>,
    pub fragments: BTreeMap<StripeName, (FoundFragment, Holders)>,
    /// The appends of the stripes that some member has lately sealed or deleted.
    pub spent: BTreeMap<StripeName, Vec<(Entry, Option<BatchId>)>>,
    /// Who has each of those lists.
    listers: BTreeMap<StripeName, BTreeSet<PeerId>>,
    /// Whether the cluster has ever been restored.
    is_restored: bool,
    /// Of the tables that the pieces and fragments name. No two are equal.
    pub definitions: Vec<Definition>,
    pub fates: Fates,
}

impl Survey {
    pub fn add(&mut self, peer: PeerId, Inventory { pieces, fragments, spent }: Inventory) {
        self.answered.insert(peer);
        self.with_pieces.extend((!pieces.is_empty()).then_some(peer));
        for (append, piece @ FoundPiece { slot, .. }) in pieces {
            self.pieces.entry(append).or_insert((piece, Holders::new())).1.insert(peer, slot);
        }
        for fragment @ FoundFragment { slot, name, .. } in fragments {
            self.fragments.entry(name).or_insert((fragment, Holders::new())).1.insert(peer, slot);
        }
        for spent in spent {
            let name = spent.name();
            self.listers.entry(name).or_default().insert(peer);
            self.spent.insert(name, spent.appends);
        }
    }

    pub fn take_spent_of(&mut self, other: &mut Survey) {
        self.spent.append(&mut other.spent);
        for (name, peers) in std::mem::take(&mut other.listers) {
            self.listers.entry(name).or_default().extend(peers);
        }
    }

    /// The lists that are not of a history that a restore has abandoned. A list does not show that, and outlasts the restored
    /// catalog's start. So no peer's word is enough by itself.
    pub fn present_spent(&self) -> BTreeSet<StripeName> {
        let told = self.listers.iter().flat_map(|(&name, peers)| peers.iter().map(move |&peer| (peer, name)));
        match self.is_restored {
            true => catalog::believed(told, &BTreeSet::new()),
            false => self.spent.keys().copied().collect(),
        }
    }

    pub fn add_definition(&mut self, new: Definition) {
        match self.definitions.iter_mut().find(|known| known.table == new.table) {
            Some(known) => known.snapshot = known.snapshot.min(new.snapshot),
            None => self.definitions.push(new),
        }
    }

    fn tables(&self) -> BTreeSet<TableId> {
        let of_pieces =
            self.pieces.values().filter_map(|(piece, _)| Some(&*piece.provenance.as_ref()?.edition));
        let of_fragments = self.fragments.values().filter_map(|(fragment, _)| fragment.edition.as_ref());
        of_pieces.chain(of_fragments).map(|edition| edition.table).collect()
    }
}

/// It is answered by a view that has this snapshot.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct TakeInventory(pub CellId, pub Snapshot);

impl Request for TakeInventory {
    type Reply = Option<Inventory>;
    const NAME: &'static str = "peer.take_inventory";
}

#[derive(Clone, Serialize, Deserialize)]
struct TellDefinitions(BTreeSet<TableId>);

impl Request for TellDefinitions {
    type Reply = Vec<Definition>;
    const NAME: &'static str = "peer.tell_definitions";
}

pub(super) fn up_in_cell(view: &View) -> impl Iterator<Item = PeerId> {
    view.peers_of(view.cell()).filter(|peer| peer.up).map(|peer| peer.id)
}

impl Peer {
    pub(super) fn serve_inventories(&self) {
        let peer = self.clone();
        self.0.net.serve(move |from, request| peer.clone().take_inventory(from, request));
        let store = self.0.store.clone();
        self.0.net.serve(move |_, TellDefinitions(tables)| {
            let store = store.clone();
            async move {
                store.definitions().await.into_iter().filter(|it| tables.contains(&it.table.id)).collect()
            }
        });
    }

    async fn take_inventory(
        self,
        from: PeerId,
        TakeInventory(cell, snapshot): TakeInventory,
    ) -> Option<Inventory> {
        let own = self.0.catalog.view_at(snapshot, Some(from)).await.ok()?;
        if own.cell() != cell && !crate::upkeep::cells_on_disk(&self.0.store).contains(&cell) {
            return None;
        }
        if own.cell() == cell && own.phase().seeks_forgotten() {
            // Until then the ids of this peer's forgotten stripes are free, and their appends look like loose pieces.
            let mut is_set_aside = self.0.doubt.is_set_aside.subscribe();
            drop(timeout(LONGEST_WAIT, is_set_aside.wait_for(|&it| it)).await.ok()?.ok()?);
        }
        if own.phase().is_alarmed() {
            _ = timeout(LONGEST_WAIT, self.0.writer.before_the_alarm.closed()).await;
        }
        let view = self.0.catalog.cell_view(cell, snapshot).await.ok()?;
        let (until, same) = (view.salvage()?.since, view.clone());
        // Its own cell's search lasts while it has rows that another cell lacks.
        let is_own = own.cell() == cell;
        let kept = move |stripe| {
            same.salvages_after(stripe).or((is_own && CellId::of_stripe(stripe) != cell).then_some(0))
        };
        // What a later blackout has left in doubt is not among the rows that a recovery gave up.
        let mut found = self.0.store.inventory(until, view.phase().seeks_forgotten(), kept).await;
        if own.cell() != cell {
            found.pieces.retain(|_, it| view.salvages_piece(it.group, it.born));
            found.spent.retain(|it| it.stripe.0 == 0 || CellId::of_stripe(it.stripe) == cell);
        }
        Some(found)
    }

    /// How many fragments and pieces a peer has that other cells' searches may still need.
    pub(crate) async fn unsalvaged_strays_at(&self, view: &View, peer: PeerId) -> usize {
        let (own, mut count) = (view.peer(peer).map(|it| it.cell), 0);
        for cell in view.cells().filter(|&cell| Some(cell) != own && view.is_searching(cell)) {
            let call = timeout(LONGEST_ANSWER, self.0.net.call(peer, TakeInventory(cell, view.snapshot())));
            let Ok(Ok(found)) = call.await else { return 1 };
            count += found.map_or(0, |it| it.pieces.len() + it.fragments.len());
        }
        count
    }

    /// How many fragments and pieces a peer has that the search of its cell may still need. `None` if it cannot tell.
    pub(crate) async fn unsalvaged_at(&self, view: &View, peer: PeerId) -> Option<usize> {
        let call = self.0.net.call(peer, TakeInventory(view.cell(), view.snapshot()));
        let Inventory { pieces, fragments, .. } = timeout(LONGEST_ANSWER, call).await.ok()?.ok()??;
        Some(
            fragments.iter().filter(|it| CellId::of_stripe(it.name.id) == view.cell()).count()
                + pieces.values().filter(|it| view.salvages_piece(it.group, it.born)).count(),
        )
    }

    /// Returns once the peers have reserved their forgotten stripes' ids, and disowned the attempts that the alarm has cut short.
    /// One peer's inventory depends on all the others having done so.
    pub(super) async fn await_readiness(&self, view: &View) {
        self.ask_cell(view, TakeInventory(view.cell(), view.snapshot())).count().await;
    }

    pub(super) async fn survey_disks(&self, view: &View) -> Survey {
        let mut survey =
            Survey { is_restored: self.0.net.incarnation() != Incarnation::FIRST, ..Survey::default() };
        let mut inventories = self.ask_cell(view, TakeInventory(view.cell(), view.snapshot()));
        while let Some((peer, inventory)) = inventories.next().await {
            inventory.flatten().into_iter().for_each(|inventory| survey.add(peer, inventory));
        }
        for definition in self.definitions_of(view, survey.tables()).await {
            survey.add_definition(definition);
        }
        self.mark_unmarked(view, &mut survey).await;
        survey
    }

    /// The view's, and those that peers have noted. The peer that ran `recover` is a voter, and may be of another cell.
    pub(super) async fn definitions_of(&self, view: &View, tables: BTreeSet<TableId>) -> Vec<Definition> {
        let stored = tables.iter().filter_map(|&table| view.stored_table(table).cloned());
        let mut all = Vec::from_iter(stored.map(|table| Definition { snapshot: view.snapshot(), table }));
        let strangers = self.0.strangers.borrow().clone();
        let voters = self.0.catalog.voters().into_iter().filter(|&voter| view.is_up(voter));
        let mut answers = self
            .ask_peers(up_in_cell(view).chain(voters).chain(strangers).collect(), TellDefinitions(tables));
        while let Some((_, definitions)) = answers.next().await {
            for new in definitions.into_iter().flatten() {
                let same = all.iter().find(|known| known.table == new.table).unwrap_or(&new);
                all.push(Definition { snapshot: new.snapshot, table: same.table.clone() });
            }
        }
        all
    }

    pub(super) fn ask_cell<R: Request + Clone>(
        &self,
        view: &View,
        request: R,
    ) -> impl Stream<Item = (PeerId, Option<R::Reply>)> + Unpin {
        self.ask_peers(up_in_cell(view).collect(), request)
    }

    pub(super) fn ask_peers<R: Request + Clone>(
        &self,
        peers: BTreeSet<PeerId>,
        request: R,
    ) -> impl Stream<Item = (PeerId, Option<R::Reply>)> + Unpin {
        let net = self.0.net.clone();
        let ask = move |peer| {
            let (net, request) = (net.clone(), request.clone());
            async move {
                tokio::select! {
                    biased;
                    reply = timeout(LONGEST_ANSWER, net.call(peer, request)) => (peer, reply.ok().and_then(Result::ok)),
                    () = net.stays_silent(peer, LONGEST_SILENCE) => (peer, None),
                }
            }
        };
        stream::iter(peers).map(ask).buffer_unordered(PEERS_AT_ONCE)
    }
}
