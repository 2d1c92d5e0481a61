//! The calls that a seat answers.

use std::sync::Arc;

use super::alarm::CheckCommit;
use super::outlived::{HasOutlived, WentBack};
use super::rejoin::Barrier;
use super::restored::IsBeingRestored;
use super::survey::{Seated, Survey, SurveyWith};
use super::{Owner, Seat};
use crate::StateMachine;
use crate::marks::Exchange;
use crate::raft::replica::for_raft;
use crate::raft::transport::{Append, Canvass, Elect, HandOver, Install};

pub(super) fn all<S: StateMachine>(seat: &Arc<Seat<S>>, owner: &Arc<impl Owner<S>>) {
    surveys(seat);
    raft(seat);
    let (link, both) = (&seat.link, (seat.clone(), owner.clone()));
    link.serve(seat, Seat::answer_fetch);
    link.serve(seat, Seat::answer_fence);
    link.serve(seat, |seat, _, Seated| async move { seat.voter().map(drop) });
    link.serve(seat, |seat, _, it: Exchange| async move { seat.exchange(it) });
    link.serve(&both, |(seat, owner), _, Barrier| async move { seat.commit_barrier(&*owner).await });
    link.serve(&both, |(seat, owner), _, check: CheckCommit| async move {
        seat.answer_check(&*owner, check).await
    });
    link.serve(&both, |(seat, owner), from, HasOutlived(index)| async move {
        seat.answer_has_outlived(&*owner, from, index).await
    });
    link.serve(link, |link, _, WentBack(lost)| async move {
        link.shunned().filter(|it| it.is_same(&lost)).and(link.roster())
    });
}

/// These are answered outside any cluster.
fn surveys<S: StateMachine>(seat: &Arc<Seat<S>>) {
    let own = seat.clone();
    seat.link.net.serve(move |_, Survey| std::future::ready(own.standing()));
    let own = seat.clone();
    seat.link.net.serve(move |_, IsBeingRestored| std::future::ready(own.link.net.is_being_restored()));
    let own = seat.clone();
    seat.link.net.serve(move |from, SurveyWith { roster }| {
        let seat = own.clone();
        async move {
            seat.link.hold_back_news(from, roster).await;
            seat.standing()
        }
    });
}

fn raft<S: StateMachine>(seat: &Arc<Seat<S>>) {
    seat.link.serve(seat, |seat, _, Append(it)| async move {
        let voter = seat.voter()?;
        if voter.is_contradicted_by(&it) {
            tracing::error!(
                "the leader lacks entries that were committed here; leaving Raft to copy its log"
            );
            voter.stop.cancel();
            return None;
        }
        Some(voter.append(it).await?.map_err(Into::into))
    });
    seat.link.serve(seat, |seat, _, Canvass(it)| async move { seat.voter()?.pre_vote(it).await });
    seat.link.serve(seat, |seat, _, Elect(it)| async move { seat.voter()?.vote_once(it).await });
    seat.link.serve(seat, |seat, _, HandOver(it)| async move {
        seat.voter()?.raft.handle_transfer_leader(it).await.ok()
    });
    // The follower fetches the checkpoint, in pieces, as a returning voter does.
    seat.link.serve(seat, |seat, leader, Install(vote)| async move {
        let voter = seat.voter()?;
        let image = seat.fetch_image(leader).await.filter(|image| image.vote == vote)?;
        seat.check_commit(&voter.image(), voter.log.committed());
        // This leader may have been paused throughout a restore. Unless it can commit without this voter, it overwrites nothing.
        let own = voter.ledger();
        if image.contradicts(own.reached) || own.predates(&image.ledger()) {
            tracing::warn!("the leader's log does not continue this voter's; leaving Raft to copy it");
            voter.stop.cancel();
            return None;
        }
        voter.raft.install_full_snapshot(vote, for_raft(image.checkpoint)).await.ok()
    });
}
