//! Replies that wait at their leads, and are merged on the way to the relay.

use std::num::NonZeroU16;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use net::Request;
use serde::{Deserialize, Serialize};

use super::{ROWS, loaded, total};
use crate::append::tests::Cluster;

/// They take the place of the real requests at a peer that is not to answer those.
#[derive(Serialize, Deserialize)]
struct Merge(Vec<(net::PeerId, u64)>);
#[derive(Serialize, Deserialize)]
struct Fetch(u64);

impl Request for Merge {
    type Reply = ();
    const NAME: &'static str = "query.merge_parked";
}

impl Request for Fetch {
    type Reply = ();
    const NAME: &'static str = "query.fetch_parked";
}

#[tokio::test]
async fn each_counts_once_whoever_fails_to_merge_or_to_hand_it_over() {
    let cluster = Cluster::start(14).await;
    let (members, merged) = (loaded(&cluster).await, Arc::new(AtomicUsize::new(0)));
    let (root, seen) = (members[13], merged.clone());
    root.net()
        .on_frame(move |it| _ = seen.fetch_add(usize::from(it.is_reply && it.name == Merge::NAME), Relaxed));
    let parking = query::Options { fetch_divisor: Some(NonZeroU16::MAX), no_rollups: true, ..<_>::default() };
    let check = async || {
        let text = "SELECT sum(b + 1) FROM logs GROUP BY a % 7";
        assert_eq!(total(root, text, parking).await, (1..=ROWS).sum::<i64>());
    };
    // On a busy machine the relay may be quicker than any merger.
    while merged.load(Relaxed) == 0 {
        check().await;
    }
    for member in &members[..5] {
        member.net().serve(|_, _: Fetch| async {});
        check().await;
    }
    members.iter().for_each(|member| member.net().serve(|_, _: Merge| std::future::pending()));
    check().await;
}
