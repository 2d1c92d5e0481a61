//! Chores on whole peers in one process.

use std::sync::Arc;
use std::time::Duration;

use catalog::{Command, Target, View};
use layout::Slot;

use super::chore::Chore;
use super::member::Member;
use crate::append::tests::{Cluster, order_at};

#[tokio::test]
async fn a_view_that_is_older_than_a_stripe_discards_no_fragment_of_it() {
    let cluster = Cluster::start(15).await;
    let old = cluster.peers[0].fresh_view().await.unwrap();
    cluster.append(0, 1, 30).await.unwrap();
    let view = cluster.peers[0].fresh_view().await.unwrap();
    let stripe = view.all_stripes().next().unwrap();
    let members = view.group(stripe.group).unwrap().members;
    let holder = &cluster.peers[members[0].0 as usize];
    let outsider = cluster.peers.iter().find(|peer| !members.contains(&peer.id())).unwrap();
    let whole = holder.0.reader.fragment(&view, &stripe.name()).unwrap().whole().unwrap();

    // As if the slot had moved away from the outsider.
    let has_held = Command::HasHeld { stripe: stripe.id, peer: outsider.id(), slot: whole.slot };
    assert!(outsider.propose_all(vec![has_held]).await);
    // Its own upkeep passes over the stripe meanwhile. When it finds the fragment, it lets that linger.
    tokio::time::sleep(Duration::from_millis(200)).await;
    outsider.0.store.install(whole).await.unwrap();
    outsider.clone().perform(old, stripe.id, Chore::Discard).await.unwrap();
    assert!(outsider.0.store.has_any_of(stripe.id));
}

#[tokio::test]
async fn a_view_in_which_a_peer_had_another_slot_replaces_no_fragment() {
    let cluster = Cluster::start(15).await;
    cluster.append(0, 1, 30).await.unwrap();
    let id = cluster.peers[0].fresh_view().await.unwrap().all_stripes().next().unwrap().id;
    assert!(cluster.peers[0].propose_all(vec![Command::CloseStripe { stripe: id }]).await);
    let old = cluster.peers[0].fresh_view().await.unwrap();
    let stripe = old.stripe(id).unwrap();
    let [former, other] =
        [0, 1].map(|at| &cluster.peers[old.group(stripe.group).unwrap().members[at].0 as usize]);
    let whole = other.0.reader.fragment(&old, &stripe.name()).unwrap().whole().unwrap();

    order_at(other, Command::SetDraining { peer: former.id(), draining: true }).await;
    let has_left = |view: &Arc<View>| view.stripe(id).is_some_and(|it| !view.is_seated(&it, former.id()));
    drop(former.0.catalog.watch().wait_for(has_left).await.unwrap());
    // As if it had been given the next slot since, and had then restarted.
    let clearance = former.clear(&old, former.facts_of_stripe(&old, id)).unwrap();
    former.0.store.install_over(whole, Some(store::Replaceable::cleared(clearance, Slot(0)))).await.unwrap();
    assert!(former.clone().perform(old.clone(), id, Chore::Acquire).await.is_err());
    assert_eq!(former.0.store.slot_of(id), Some(Slot(1)));
}

#[tokio::test]
async fn a_fragment_that_is_installed_after_its_stripe_has_gone_is_deleted() {
    let cluster = Cluster::start(15).await;
    cluster.append(0, 1, 30).await.unwrap();
    let view = cluster.peers[0].fresh_view().await.unwrap();
    let stripe = view.all_stripes().next().unwrap();
    let holder = &cluster.peers[view.group(stripe.group).unwrap().members[0].0 as usize];
    let whole = holder.0.reader.fragment(&view, &stripe.name()).unwrap().whole().unwrap();
    let is_deleted = async || {
        let gone = async {
            while holder.0.store.has_any_of(stripe.id) {
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(30), gone).await.is_ok()
    };

    order_at(holder, Command::DropTable { table: stripe.table, cascade: false, to_trash: false }).await;
    assert!(is_deleted().await);
    // Until that chore is over, upkeep would look at the stripe again anyway.
    tokio::time::sleep(Duration::from_millis(200)).await;
    holder.0.store.install(whole).await.unwrap();
    assert!(is_deleted().await);
}

/// Otherwise a part of its log that it cannot read would stay, and with it whatever must be erased before that fragment comes.
#[tokio::test]
async fn a_peer_does_not_lack_a_fragment_that_is_only_moving_to_it() {
    let cluster = Cluster::start(15).await;
    let mut to = cluster.peers[0].fresh_view().await.unwrap().homes().next().unwrap().members;
    let outsider = cluster.peers.iter().find(|peer| !to.contains(&peer.id())).unwrap();
    // So that no detour gives it a piece.
    order_at(&cluster.peers[0], Command::SetDraining { peer: outsider.id(), draining: true }).await;
    cluster.append(0, 1, 30).await.unwrap();
    let view = cluster.peers[0].fresh_view().await.unwrap();
    let stripe = view.all_stripes().next().unwrap();
    to[0] = outsider.id();

    order_at(&cluster.peers[0], Command::SetDraining { peer: outsider.id(), draining: false }).await;
    let mut moves = stripe.moves;
    // The detector calls this needless move off at its next round, and the outsider may hear of both at once.
    let view = loop {
        let (proposer, start) =
            (cluster.peers[0].clone(), Command::Move { stripe: stripe.id, moves, to: Target::New(to) });
        tokio::spawn(async move { proposer.propose_all(vec![start]).await });
        let has_moved = |view: &Arc<View>| view.stripe(stripe.id).is_some_and(|it| it.moves > moves);
        let view = outsider.0.catalog.watch().wait_for(has_moved).await.unwrap().clone();
        let now = view.stripe(stripe.id).unwrap().clone();
        if now.moving_to.is_some_and(|group| outsider.slot_in(&view, group).is_some()) {
            break view;
        }
        moves = now.moves;
    };
    let mut member = Member::new(outsider.clone());
    member.follow().await;
    assert_eq!((outsider.chore(&view, stripe.id), member.has_all()), (Some(Chore::Acquire), true));
}

#[tokio::test]
async fn damage_to_a_stripe_that_only_a_reader_has_heard_of_leaves_a_gap() {
    let cluster = Cluster::start(14).await;
    let holder = &cluster.peers[13];
    holder.fresh_view().await.unwrap();
    let mut member = Member::new(holder.clone());
    member.follow().await;
    cluster.append(0, 1, 30).await.unwrap();
    let view = holder.fresh_view().await.unwrap();
    let stripe = view.all_stripes().next().unwrap();
    assert!(holder.holds(&stripe, holder.slot_in(&view, stripe.group).unwrap()));

    cluster.delete_log(holder.id());
    holder.0.store.notice_missing().await;
    member.review_damage().await;
    // The peer's own upkeep runs too, and may have had the stripe closed already.
    let is_closed = holder.0.catalog.view().stripe(stripe.id).unwrap().closed;
    assert!(is_closed || member.gaps().contains(&(stripe.group, stripe.table)));
}
