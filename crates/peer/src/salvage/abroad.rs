//! Bringing given-up rows back from peers of other cells.
//!
//! A peer that changed its cell in the lost end is put back by `recover`, and a group has peers of one cell only. So such a *stranger*
//! makes itself known to the searcher of the cell whose rows it has. Where that cell has under ten holders, the stranger
//! copies its slot to a peer there that has no other slot of those rows. It deletes nothing, so a copy that fails is made again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use catalog::{CellId, View};
use futures::StreamExt;
use futures::future::join_all;
use host::Priority;
use layout::{AppendId, DATA, Slot, Snapshot, StripeName};
use net::{PeerId, Request};
use serde::{Deserialize, Serialize};
use store::{BatchId, Staged, Whole};
use tokio::time::{Instant, timeout};

use super::searcher;
use super::survey::{Holders, Survey, TakeInventory};
use crate::Peer;

const LONGEST_COPY: Duration = Duration::from_secs(60);

#[derive(Serialize, Deserialize)]
struct Announce;

impl Request for Announce {
    type Reply = ();
    const NAME: &'static str = "peer.announce_strays";
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Load {
    pieces: BTreeSet<AppendId>,
    fragments: Vec<StripeName>,
}

/// Has a stranger copy these to that peer.
#[derive(Serialize, Deserialize)]
struct CopyStrays(PeerId, Snapshot, Load);

impl Request for CopyStrays {
    /// `None` unless all have arrived.
    type Reply = Option<()>;
    const NAME: &'static str = "peer.copy_strays";
}

#[derive(Serialize, Deserialize)]
enum Stray {
    Piece(Box<Staged>),
    Fragment(Box<Whole>),
}

#[derive(Serialize, Deserialize)]
struct TakeStray(Snapshot, Stray);

impl Request for TakeStray {
    type Reply = Option<()>;
    const NAME: &'static str = "peer.take_stray";
}

/// Of which no peer may get two slots.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Rows {
    Stripe(StripeName),
    Batch(Option<BatchId>),
}

/// What each stranger is to copy to each peer of the cell.
fn copies(view: &View, home: &Survey, abroad: &Survey) -> BTreeMap<(PeerId, PeerId), Load> {
    let sealed =
        home.spent.iter().flat_map(|(&name, appends)| appends.iter().map(move |it| (it.0.append, name)));
    let listed = view.unsealed_stripes().filter_map(|stripe| stripe.entries(0)).flatten();
    let (sealed, listed) = (BTreeMap::from_iter(sealed), BTreeSet::from_iter(listed.map(|it| it.append)));
    let rows_of = |append, piece: &store::FoundPiece| {
        sealed
            .get(&append)
            .map_or(Rows::Batch(piece.provenance.as_ref().map(|it| it.batch)), |&name| Rows::Stripe(name))
    };
    let mut seats = BTreeMap::<Rows, BTreeSet<(PeerId, Slot)>>::new();
    let pieces = home.pieces.iter().map(|(&append, (piece, holders))| (rows_of(append, piece), holders));
    for (rows, holders) in pieces.chain(home.fragments.iter().map(|(&name, it)| (Rows::Stripe(name), &it.1)))
    {
        seats.entry(rows).or_default().extend(holders.clone());
    }
    let usual = BTreeSet::from_iter(seats.values().flatten().copied());
    let mut hosts = |rows, here: Option<&Holders>, there: &Holders| {
        let held = BTreeSet::from_iter(here.into_iter().flat_map(Holders::values));
        let is_needed = held.len() < DATA && held.len() + there.len() >= DATA;
        let seats = seats.entry(rows).or_default();
        let host = |(&stranger, &slot): (&PeerId, &Slot)| {
            let may_have = |peer: &PeerId| seats.iter().all(|seat| seat.0 != *peer || seat.1 == slot);
            let rank = |&peer: &PeerId| {
                (seats.contains(&(peer, slot)), view.is_eligible(peer), usual.contains(&(peer, slot)))
            };
            let host = home.answered.iter().copied().filter(may_have).max_by_key(rank)?;
            seats.insert((host, slot));
            Some((stranger, host))
        };
        Vec::from_iter(there.iter().filter(|(_, slot)| is_needed && !held.contains(slot)).filter_map(host))
    };
    let mut loads = BTreeMap::<_, Load>::new();
    // A kept stripe goes to its slot's member anyway, with its tail.
    for (&name, (_, there)) in
        abroad.fragments.iter().filter(|(name, _)| view.salvages_after(name.id) == Some(0))
    {
        for way in hosts(Rows::Stripe(name), home.fragments.get(&name).map(|it| &it.1), there) {
            loads.entry(way).or_default().fragments.push(name);
        }
    }
    for (&append, (piece, there)) in &abroad.pieces {
        if !listed.contains(&append)
            && sealed.get(&append).is_none_or(|it| view.salvages_after(it.id).is_some())
        {
            for way in hosts(rows_of(append, piece), home.pieces.get(&append).map(|it| &it.1), there) {
                loads.entry(way).or_default().pieces.insert(append);
            }
        }
    }
    loads
}

/// The peers of this cell that have something of another, whose search has not reported or lacks holders.
fn needed_abroad(view: &View, survey: &Survey) -> BTreeSet<PeerId> {
    let pieces = survey.pieces.values().map(|(piece, holders)| (CellId::of_group(piece.group), holders));
    let fragments = survey.fragments.iter().map(|(name, (_, holders))| (CellId::of_stripe(name.id), holders));
    let lacks =
        |cell| view.salvage().and_then(|it| it.remainder(cell)).is_none_or(|left| left.unreadable_rows > 0);
    let needy = view
        .cells()
        .filter(|&cell| cell != view.cell() && view.peers_of(cell).any(|it| it.up) && lacks(cell));
    let needy = Vec::from_iter(needy);
    pieces
        .chain(fragments)
        .filter(|(cell, _)| needy.contains(cell))
        .flat_map(|it| it.1.keys().copied())
        .collect()
}

/// Since when each stranger has kept its own cell searching, so that no purge ends the salvage before its rows are copied.
#[derive(Default)]
pub(super) struct Holds(BTreeMap<PeerId, Instant>);

impl Holds {
    /// The other cell may lack rows that were never whole, so a hold ends once the copies have had their time.
    pub fn lasts(&mut self, view: &View, survey: &Survey) -> bool {
        let needed = needed_abroad(view, survey);
        self.0.retain(|peer, _| needed.contains(peer));
        needed.into_iter().for_each(|peer| _ = self.0.entry(peer).or_insert_with(Instant::now));
        self.0.values().any(|since| since.elapsed() < LONGEST_COPY)
    }
}

impl Peer {
    pub(super) fn serve_strangers(&self) {
        let peer = self.clone();
        self.0.net.serve(move |from, Announce| {
            peer.0.strangers.send_if_modified(|known| known.insert(from));
            async {}
        });
        let peer = self.clone();
        self.0.net.serve(move |_, request| peer.clone().copy_strays(request));
        let peer = self.clone();
        self.0.net.serve(move |_, request| peer.clone().take_stray(request));
    }

    /// `view` is of another cell, of which this peer has something.
    pub(crate) async fn announce_strays(&self, view: &View) {
        if let Some(searcher) = searcher(view, view.cell()).filter(|_| view.salvage().is_some()) {
            self.0.net.within(net::timing::ANSWER, self.0.net.call(searcher, Announce)).await;
        }
    }

    /// Adds the strangers' lists of spent pieces to the survey. Says whether rows have come too, which makes it outdated.
    pub(super) async fn fetch_from_abroad(&self, view: &View, home: &mut Survey) -> bool {
        let (mut strangers, mut abroad) = (self.0.strangers.borrow().clone(), Survey::default());
        strangers.retain(|&peer| view.lists_elsewhere(peer));
        let mut inventories = self.ask_peers(strangers, TakeInventory(view.cell(), view.snapshot()));
        while let Some((peer, inventory)) = inventories.next().await {
            inventory.flatten().into_iter().for_each(|inventory| abroad.add(peer, inventory));
        }
        home.take_spent_of(&mut abroad);
        let copy = |((stranger, host), load)| {
            timeout(LONGEST_COPY, self.0.net.call(stranger, CopyStrays(host, view.snapshot(), load)))
        };
        let outcomes = join_all(copies(view, home, &abroad).into_iter().map(copy)).await;
        outcomes.iter().any(|outcome| matches!(outcome, Ok(Ok(Some(())))))
    }

    async fn copy_strays(self, CopyStrays(host, snapshot, load): CopyStrays) -> Option<()> {
        let (store, net) = (&self.0.store, &self.0.net);
        let cell = self.0.catalog.view_at(snapshot, None).await.ok()?.peer(host)?.cell;
        let view =
            self.0.catalog.cell_view(cell, snapshot).await.ok().filter(|it| it.lists_elsewhere(self.id()))?;
        for name in load.fragments {
            let fragment = store.fragment(&name).ok().filter(|_| view.salvages_after(name.id) == Some(0))?;
            let whole = self.0.host.compute(Priority::Background, move || fragment.whole()).await.ok()?;
            net.call(host, TakeStray(snapshot, Stray::Fragment(Box::new(whole)))).await.ok()??;
        }
        for read in store.readers_of_pieces(&load.pieces) {
            let piece =
                self.0.host.blocking(read).await.filter(|it| view.salvages_piece(it.group, it.born))?;
            net.call(host, TakeStray(snapshot, Stray::Piece(Box::new(piece)))).await.ok()??;
        }
        Some(())
    }

    async fn take_stray(self, TakeStray(snapshot, stray): TakeStray) -> Option<()> {
        let (view, store) = (self.0.catalog.view_at(snapshot, None).await.ok()?, &self.0.store);
        match stray {
            Stray::Piece(staged) if view.salvages_piece(staged.group, staged.born) => {
                let _arrival = self.make_way_for_fragment(staged.piece.slot, false).await.ok()?;
                store.put(*staged).await.ok()
            }
            Stray::Fragment(whole)
                if view.salvages_after(whole.manifest.name.id) == Some(0)
                    && !store.is_sealed(whole.manifest.name.id) =>
            {
                let _arrival = self.make_way_for_fragment(whole.slot, false).await.ok()?;
                store.install(*whole).await.ok()
            }
            _ => None,
        }
    }
}
