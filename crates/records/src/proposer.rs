//! Who may propose each command. The leader checks that before it writes one, so it is no part of what a command does.

use crate::{AccessChange, Command};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Proposer {
    /// A peer that shows an administrator's token.
    Administrator,
    /// That, or any peer if the leader finds the same grounds. Most of these hide or delete rows, or bring that nearer.
    PeerWithGrounds,
    /// What an append or the upkeep of a cell needs. None of these makes a member delete a fragment that its successor lacks.
    AnyPeer,
    /// It writes these itself, and takes them from nobody.
    Leader,
}

impl Command {
    pub fn proposer(&self) -> Proposer {
        match self {
            Command::DropTable { .. }
            | Command::Discard { .. }
            | Command::BeginTable { .. }
            | Command::HasRelation { .. }
            | Command::Undrop { .. }
            | Command::BeginDraft { .. }
            | Command::Replace { .. }
            | Command::SetRetention { .. }
            | Command::ResumeExpiry
            | Command::CreateView { .. }
            | Command::DropView { .. }
            | Command::DiscardView { .. }
            | Command::OverwriteView(_)
            | Command::RetireRollup { .. }
            | Command::CreateRollup { .. }
            | Command::DropRollup { .. }
            | Command::NoSuchRelation { .. }
            | Command::NoSuchRollup { .. }
            | Command::Vet { .. }
            | Command::ForgetProducers { .. }
            | Command::ForgetFormerProducers { .. }
            | Command::SetZones(_)
            | Command::SetDraining { .. }
            | Command::EndDrain { .. }
            | Command::Remove { .. }
            | Command::Upgrade(_)
            | Command::Access(AccessChange::Grant { .. } | AccessChange::Invite { .. }) => {
                Proposer::Administrator
            }

            Command::Expire { .. }
            | Command::DeleteExpired { .. }
            | Command::Purge { .. }
            | Command::Tick(_)
            | Command::Widen(_)
            | Command::AddColumn { .. }
            | Command::CreateTable { .. }
            | Command::Access(AccessChange::RevokePeer(_) | AccessChange::RevokeToken { .. }) => {
                Proposer::PeerWithGrounds
            }

            Command::SetPanels(_)
            | Command::Leap { .. }
            | Command::LeapPast { .. }
            | Command::LeapPastInto { .. }
            | Command::Migrate { .. }
            | Command::LimitProducers { .. } => Proposer::Leader,
            Command::Admit(peers) if !peers.is_empty() => Proposer::Leader,

            Command::Admit(_)
            | Command::Access(AccessChange::Redeem { .. })
            | Command::Redeem { .. }
            | Command::Join { .. }
            | Command::SetStopping { .. }
            | Command::SetUp { .. }
            | Command::SetFull { .. }
            | Command::SetSlow { .. }
            | Command::Commit(_)
            | Command::CommitWithExpired { .. }
            | Command::Fence { .. }
            | Command::AdmitLabels { .. }
            | Command::CloseStripe { .. }
            | Command::RaiseFloor { .. }
            | Command::Holds { .. }
            | Command::HasHeld { .. }
            | Command::Vacate { .. }
            | Command::FormGroup { .. }
            | Command::CloseGroup { .. }
            | Command::Move { .. }
            | Command::MoveMany { .. }
            | Command::HoldsMany { .. }
            | Command::Fold { .. }
            | Command::Salvage(_)
            | Command::Reserve { .. }
            | Command::NoteForgotten
            | Command::Rechain(_)
            | Command::PassOver { .. }
            | Command::AbandonRollup { .. } => Proposer::AnyPeer,
        }
    }
}
