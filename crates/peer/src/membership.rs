//! Taking a peer out of the cluster, or putting it into a zone. The operator only marks it; its cell's failure detector and members do the moving.

use std::collections::BTreeMap;
use std::net::IpAddr;

use catalog::{Command, FailureZone, Outcome, Recovered, Refusal, View};
use futures::future::try_join_all;
use net::PeerId;
use serde::{Deserialize, Serialize};

use crate::access::Asked;
use crate::status::{StripeCounts, Survey};
use crate::{Error, Peer, Permit};

/// What a peer still has a seat in. Once that is nothing, it can be switched off at no cost.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seats {
    pub groups: usize,
    /// With no group left, those of which it may still have a fragment that no other peer has.
    pub stripes: usize,
    /// In the catalog, or as one of its arbiters.
    pub votes: bool,
    /// It has no seat, but appends need it, since its cell has no 14 others for them.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub needed: bool,
}

fn unknown(peer: PeerId) -> Error {
    Error::BadRequest(format!("there is no peer {peer}; check the id"))
}

/// Finds peers by what an operator calls them: an id, an IP address, or a failure domain.
pub(crate) struct Directory(BTreeMap<String, Vec<PeerId>>);

impl Directory {
    pub fn of(view: &View) -> Directory {
        let mut names = BTreeMap::<String, Vec<PeerId>>::new();
        for peer in view.peers() {
            let ip = peer.ip().map(|ip| ip.to_string()).filter(|ip| *ip != peer.domain);
            ip.into_iter()
                .chain([peer.domain.clone()])
                .for_each(|name| names.entry(name).or_default().push(peer.id));
        }
        names.extend(view.peers().map(|peer| (peer.id.to_string(), vec![peer.id])));
        Directory(names)
    }

    pub fn find(&self, name: &str) -> Option<&[PeerId]> {
        let spelling = name.parse().map_or_else(|_| name.to_owned(), |ip: IpAddr| ip.to_string());
        self.0.get(&spelling).map(Vec::as_slice)
    }
}

impl Peer {
    /// Puts machines into zones, all at once. Returns the names that no peer has, since an inventory may list more.
    pub async fn set_zones(
        &self,
        permit: Permit,
        machines: BTreeMap<String, String>,
    ) -> Result<Vec<String>, Error> {
        let asked = self.begin_change(permit).await?;
        let (directory, mut unknown) = (Directory::of(&self.0.catalog.view()), Vec::new());
        let mut zones = BTreeMap::<FailureZone, Vec<PeerId>>::new();
        for (machine, zone) in machines {
            let zone =
                zone.parse().map_err(|why| Error::BadRequest(format!("nothing was changed: {why}")))?;
            match directory.find(&machine) {
                Some(peers) => zones.entry(zone).or_default().extend(peers),
                None => unknown.push(machine),
            }
        }
        if zones.is_empty() {
            return Err(Error::BadRequest(
                "the cluster has none of these machines; check the addresses".into(),
            ));
        }
        self.change(asked, Command::SetZones(zones.into_iter().collect())).await?;
        Ok(unknown)
    }

    /// Starts or stops moving a peer's fragments to others. Call it again to see how far it has got.
    pub async fn drain(&self, permit: Permit, peer: PeerId, draining: bool) -> Result<Seats, Error> {
        let asked = self.begin_change(permit).await?;
        let view = self.0.catalog.view();
        let info = view.peer(peer).ok_or_else(|| unknown(peer))?;
        let mut since = view.snapshot();
        if info.draining != draining {
            let outcome;
            (since, outcome) = self.change(asked, Command::SetDraining { peer, draining }).await?;
            if outcome == Outcome::Refused(Refusal::TooFewPeers) {
                return Err(Error::BadRequest(format!(
                    "{peer}'s cell would have under 14 peers; add one first"
                )));
            } else if let Outcome::Refused(_) = outcome {
                return Err(Error::BadRequest(format!(
                    "{peer} has been revoked or removed, and takes no fragments again"
                )));
            }
        }
        // Until it was marked, it could be given seats.
        let cell = self.0.catalog.cell_view(info.cell, since).await?;
        let groups: Vec<_> =
            cell.groups().filter(|group| group.members.contains(&peer)).map(|group| group.id).collect();
        let stripes =
            groups.iter().flat_map(|&group| cell.cohorts_in(group)).map(|it| it.tally.stripes).sum();
        let votes = self.0.catalog.is_seated(peer)
            || draining && groups.is_empty() && self.0.catalog.is_leaving_the_panel(peer, since).await?;
        let mut seats = Seats { groups: groups.len(), stripes, votes, needed: false };
        // The operator acts on this answer, so the opposite order, if one is still on its way, must not undo it.
        if info.draining == draining && (!draining || seats == Seats::default()) {
            self.change(asked, Command::SetDraining { peer, draining }).await?;
        }
        if draining && seats == Seats::default() {
            let silent;
            (seats.stripes, silent) = self.kept_and_silent(&cell, peer).await?;
            if seats.stripes == 0 {
                self.have_masks_handed_on(peer, cell.snapshot(), &silent).await;
            }
            seats.needed = seats.stripes == 0 && !self.end_drain(asked, &cell, peer, silent).await?;
        }
        Ok(seats)
    }

    /// Returns whether the peer may be switched off. Only the catalog's record of that keeps appends away from it.
    async fn end_drain(
        &self,
        asked: Asked,
        cell: &View,
        peer: PeerId,
        silent: Vec<PeerId>,
    ) -> Result<bool, Error> {
        if cell.is_needed(peer, &silent) {
            return Ok(false);
        }
        let (_, outcome) = self.change(asked, Command::EndDrain { peer, silent }).await?;
        Ok(outcome == Outcome::Done)
    }

    /// What decides whether a peer may go, and the catalog cannot tell.
    ///
    /// First, of how many stripes it keeps a fragment. After a `recover` it may have the only copy, though it has no
    /// seat. If it does not answer, those count that are unreadable and lack a slot that it may have had.
    /// Second, who does not answer in its cell. The catalog learns of a death only after some seconds.
    async fn kept_and_silent(&self, view: &View, peer: PeerId) -> Result<(usize, Vec<PeerId>), Error> {
        let Some(info) = view.peer(peer) else { return Ok((0, Vec::new())) };
        let own = self.0.catalog.view();
        let (kept, survey) = tokio::join!(self.stripes_kept_by(peer), self.survey_of(&own, info.cell));
        let Survey { silent, sought, stripes, .. } = survey?;
        // One that does not answer must be free to go, since that is how a search ends without it.
        if kept.is_some() && view.is_searching(info.cell) {
            let cell = self.0.catalog.cell_view(info.cell, view.snapshot()).await?;
            if let given_up @ 1.. = self.unsalvaged_at(&cell, peer).await.unwrap_or(1) {
                return Ok((given_up, silent));
            }
        }
        if kept.is_some()
            && let given_up @ 1.. = self.unsalvaged_strays_at(view, peer).await
        {
            return Ok((given_up, silent));
        }
        if kept.is_some()
            && let doubtful @ 1.. = self.doubtful_at(peer).await.unwrap_or(1)
        {
            return Ok((doubtful, silent));
        }
        // After a recovery the catalog does not know all that the peer has had, nor in which cells.
        let anywhere = async |count: fn(&StripeCounts) -> usize| match count(&stripes) {
            0 if own.recovered_at().is_some() => {
                let others = own.cells().filter(|&cell| cell != info.cell);
                let surveys = try_join_all(others.map(|cell| self.survey_of(&own, cell))).await?;
                Ok::<_, Error>(surveys.iter().map(|survey| count(&survey.stripes)).sum())
            }
            here => Ok(here),
        };
        let kept = match kept {
            Some(0) => 0,
            // A peer whose disk hangs hands nothing over. It need not while the members have everything.
            Some(kept) => kept.min(anywhere(|stripes| stripes.degraded).await?),
            // Nothing is ever taken from a revoked peer.
            None if view.access().is_revoked(peer) => 0,
            None if own.recovered_at().is_some() => anywhere(|stripes| stripes.unreadable).await?,
            None => sought.get(&peer).copied().unwrap_or(0),
        };
        Ok((kept, silent))
    }

    /// The rule of [`Self::kept_and_silent`], for a peer that has no cell.
    async fn may_need_unlisted(&self, view: &View, peer: PeerId) -> Result<bool, Error> {
        Ok(match self.stripes_kept_by_unlisted(view, peer).await {
            Some(0) => false,
            Some(_) => view.salvage().is_some() || self.status().await?.stripes.degraded > 0,
            None if view.access().is_revoked(peer) || view.recovered_at().is_none() => false,
            None => self.status().await?.stripes.unreadable > 0,
        })
    }

    /// Restarts the catalog on this peer, giving up the voters that do not answer and what only they knew.
    pub async fn recover(&self, token: &str) -> Result<Recovered, Error> {
        let operator = self.authorize_recovery(token).await?;
        // Once it has claimed the cluster the old voters serve no more, so it must go on if its client hangs up.
        let peer = self.clone();
        let recovery = tokio::spawn(async move {
            let recovered = peer.0.catalog.recover(operator).await?;
            peer.note_kept_definitions(&recovered).await;
            Ok(recovered)
        });
        Ok(recovery.await.unwrap_or(Err(catalog::RecoverError::DidNotStart))?)
    }

    /// See [`catalog::Catalog::await_voters`].
    pub async fn await_voters(&self) -> bool {
        self.0.catalog.await_voters().await
    }

    /// Forgets a peer that has been drained.
    pub async fn remove(&self, permit: Permit, peer: PeerId) -> Result<(), Error> {
        let asked = self.begin_change(permit).await?;
        let still_holds = || Error::BadRequest(format!("{peer} still holds fragments; drain it first"));
        let view = self.0.catalog.view();
        // The id of a peer that has been removed is below that.
        if view.peer(peer).is_none() && peer.0 >= view.access().next_peer() {
            return Err(unknown(peer));
        }
        // A recovery may have given up its joining, and the moves that left it with the only copy of a fragment.
        if view.peer(peer).is_none() && self.may_need_unlisted(&view, peer).await? {
            return Err(Error::BadRequest(format!(
                "{peer} is not listed, but may hold fragments that are needed; restart it, and then remove it"
            )));
        }
        let (kept, silent) = self.kept_and_silent(&view, peer).await?;
        if kept > 0 {
            return Err(still_holds());
        }
        self.have_masks_handed_on(peer, view.snapshot(), &silent).await;
        let (removed, outcome) = self.change(asked, Command::Remove { peer, silent }).await?;
        match outcome {
            Outcome::Refused(Refusal::StillVotes) => {
                Err(Error::BadRequest(format!("{peer} still has a vote in the catalog; drain it first")))
            }
            Outcome::Refused(Refusal::TooFewPeers) => Err(Error::BadRequest(format!(
                "{peer}'s cell would have under 14 peers for appends; add one first"
            ))),
            Outcome::Refused(_) => Err(still_holds()),
            // It may be switched off as soon as this is answered.
            _ if self.0.catalog.is_leaving_the_panel(peer, removed).await? => Err(Error::NoQuorum),
            _ => Ok(()),
        }
    }
}
