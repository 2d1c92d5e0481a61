//! An administrator's steps of an upgrade, who runs which program, and ending a program that the cluster has left behind.
//!
//! `crates/format/README.md` says how to put a new message or format behind the gate.

mod spread;
#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use catalog::{Command, Outcome, Refusal, UpgradeStep, View};
use format::{Gate, Program, Unsupported, Version};
use net::PeerId;
use serde::Serialize;
use tokio::time::sleep;

use crate::{Error, Peer, Permit};

/// This binary.
pub const PROGRAM: Program = Program {
    newest: format::V5,
    oldest: format::V3,
    release: [
        number(env!("CARGO_PKG_VERSION_MAJOR")),
        number(env!("CARGO_PKG_VERSION_MINOR")),
        number(env!("CARGO_PKG_VERSION_PATCH")),
    ],
};

const ASK_AGAIN: Duration = Duration::from_millis(250);
/// In one error.
const MOST_NAMED: usize = 20;

const fn number(digits: &str) -> u16 {
    match u16::from_str_radix(digits, 10) {
        Ok(number) => number,
        Err(_) => panic!("each part of a release's name is a small number"),
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct VersionStatus {
    pub active: Version,
    pub floor: Version,
    /// The most common first.
    pub binaries: Vec<Binary>,
}

/// The peers that last started one program.
#[derive(Clone, Debug, Serialize)]
pub struct Binary {
    pub release: String,
    /// The newest that it has.
    pub version: Version,
    pub count: usize,
    /// Left out for the most common program, which all peers run that are not named.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub peers: Option<Vec<String>>,
}

impl VersionStatus {
    pub(crate) fn of(view: &View) -> VersionStatus {
        let mut users = BTreeMap::<_, Vec<PeerId>>::new();
        for peer in view.peers().filter(|peer| !view.access().is_revoked(peer.id)) {
            users.entry((peer.newest_version(), peer.program)).or_default().push(peer.id);
        }
        let mut users = Vec::from_iter(users);
        users.sort_by_key(|(_, peers)| Reverse(peers.len()));
        let binaries = users.into_iter().enumerate().map(|(rank, ((version, program), peers))| Binary {
            release: program.map_or_else(|| "f03f0682".into(), Program::release_name),
            version,
            count: peers.len(),
            peers: (rank > 0).then(|| peers.iter().map(PeerId::to_string).collect()),
        });
        let Gate { active, floor } = view.gate();
        VersionStatus { active, floor, binaries: binaries.collect() }
    }
}

/// The reply to a step.
#[derive(Clone, Debug, Serialize)]
pub struct Stepped {
    #[serde(flatten)]
    pub gate: Gate,
    /// The peers that are not known to have the step on their disks.
    pub unaware: Vec<String>,
}

impl Peer {
    /// Unlike the whole status, it calls no peer but the voters.
    pub async fn versions(&self) -> Result<VersionStatus, Error> {
        Ok(VersionStatus::of(&*self.fresh_view().await?))
    }

    /// A step may be taken again, which tells whether the peers that were unaware of it still are.
    pub async fn upgrade(&self, permit: Permit, step: UpgradeStep) -> Result<Stepped, Error> {
        let asked = self.begin_change(permit).await?;
        if let UpgradeStep::Activate { version, .. } = step
            && version >= format::V4
        {
            self.renew_changeovers(version).await?;
        }
        let (snapshot, outcome) = self.change(asked, Command::Upgrade(step)).await?;
        let view = self.0.catalog.view_at(snapshot, None).await?;
        if let Outcome::Refused(refusal) = outcome {
            return Err(Error::BadRequest(format!("nothing was changed: {}", explain(&view, step, refusal))));
        }
        let unaware = self.spread_gate(&view).await.iter().map(PeerId::to_string).collect();
        Ok(Stepped { gate: view.gate(), unaware })
    }

    /// Resolves if the cluster, or a file, turns out to be of another version. The process must end then, and say this.
    pub async fn met_another_version(&self) -> String {
        tokio::select! {
            biased;
            error = self.0.store.met_another_version() => error.to_string(),
            why = self.0.net.found_unsupported() => why.to_string(),
            why = self.is_outside_the_gate() => why.to_string(),
        }
    }

    /// A view may be from before a revert, so the voters are asked too.
    async fn is_outside_the_gate(&self) -> Unsupported {
        let (mut views, program) = (self.0.catalog.watch(), self.0.net.program());
        loop {
            _ = views.wait_for(|view| view.snapshot().0 > 0 && program.check(view.gate()).is_err()).await;
            if let Ok(Err(why)) = self.fresh_view().await.map(|view| program.check(view.gate())) {
                return why;
            }
            // A floor never falls, and the voters may have hung up because of it.
            if let Err(why @ Unsupported::BelowFloor { .. }) = program.check(self.0.catalog.view().gate()) {
                return why;
            }
            sleep(ASK_AGAIN).await;
        }
    }
}

fn explain(view: &View, step: UpgradeStep, refusal: Refusal) -> String {
    let Gate { active, floor } = view.gate();
    match step {
        UpgradeStep::Activate { version, .. } if refusal == Refusal::PeersLackVersion => {
            let lacking = Vec::from_iter(view.common().lacking_version(version));
            let name =
                |peer: &&catalog::PeerInfo| format!("{}{}", peer.id, if peer.up { "" } else { " (down)" });
            format!(
                "{} of the peers last ran a binary without version {version}, such as {}; upgrade them first, or pass over \
                 those that are down and have no vote with --without-absent",
                lacking.len(),
                Vec::from_iter(lacking.iter().take(MOST_NAMED).map(name)).join(", ")
            )
        }
        UpgradeStep::Activate { .. } => format!("version {active} is active already; use revert to go back"),
        UpgradeStep::Revert(_) => {
            format!("version {floor} is final, and the cluster can go back to no other")
        }
        UpgradeStep::Finalize(_) => format!("only the active version can be finalized, which is {active}"),
    }
}
