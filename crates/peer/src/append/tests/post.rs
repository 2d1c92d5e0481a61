//! Appends of many quiet writers, which travel by post.

use std::sync::atomic::AtomicUsize;

use super::*;
use crate::append::deliver::{Deliver, Mail};

const WRITERS: usize = 28;
const NAME: &str = "a switch that no postman may see";

#[derive(Default)]
struct Seen {
    mails: AtomicUsize,
    most_letters: AtomicUsize,
    in_the_clear: AtomicUsize,
}

struct Town {
    cluster: Cluster,
    seen: Arc<Seen>,
    rounds: u64,
}

impl Town {
    /// Appends until all writers use the post.
    async fn start() -> Town {
        let (cluster, seen) = (Cluster::start(WRITERS as u32).await, Arc::new(Seen::default()));
        for peer in &cluster.peers {
            let seen = seen.clone();
            peer.net().on_frame(move |frame| {
                if frame.is_reply || ![Mail::NAME, Deliver::NAME].contains(&frame.name) {
                    return;
                }
                let names = frame.payload.windows(NAME.len()).filter(|it| *it == NAME.as_bytes());
                seen.in_the_clear.fetch_add(names.count(), Relaxed);
                if frame.name == Mail::NAME {
                    seen.mails.fetch_add(1, Relaxed);
                } else {
                    let Deliver(letters) = postcard::from_bytes(frame.payload).unwrap();
                    seen.most_letters.fetch_max(letters.len(), Relaxed);
                }
            });
        }
        let mut town = Town { cluster, seen, rounds: 0 };
        town.until_all_post().await;
        town
    }

    /// Each writer appends a row. Returns how many of them asked a postman.
    async fn round(&mut self) -> usize {
        self.rounds += 1;
        self.seen.mails.store(0, Relaxed);
        let append = |at| self.cluster.append_as(format!("{NAME} {at}"), at, self.rounds, 1);
        let pace = tokio::time::sleep(Duration::from_millis(300));
        let (acks, ()) = tokio::join!(join_all((0..WRITERS).map(append)), pace);
        assert!(acks.iter().all(|ack| ack.as_ref().is_ok_and(|ack| ack.rows == 1)), "{acks:?}");
        self.seen.mails.load(Relaxed)
    }

    async fn until_all_post(&mut self) {
        // The postman's own mail is no message.
        while self.round().await < WRITERS - 1 {
            assert!(self.rounds < 200, "the post is not used");
        }
    }

    async fn assert_all_once(&self) {
        assert_eq!(self.cluster.committed_rows().await, self.rounds * WRITERS as u64);
    }
}

#[tokio::test]
async fn quiet_writers_share_messages_that_their_postman_cannot_read() {
    let mut town = Town::start().await;
    while town.seen.most_letters.load(Relaxed) < 5 {
        town.until_all_post().await;
        assert!(town.rounds < 200, "no letters travel together");
    }
    assert_eq!(town.seen.in_the_clear.load(Relaxed), 0);
    town.assert_all_once().await;
}

#[tokio::test]
async fn no_append_is_left_with_a_member_that_has_not_synced_its_letter() {
    for syncs in [Syncs::Hang, Syncs::Fail] {
        for is_postman in [false, true] {
            let mut town = Town::start().await;
            let home = town.cluster.home().await;
            let bad = home.members[(home.id.0 as usize + usize::from(!is_postman)) % layout::WIDTH];
            town.cluster.set(bad, syncs);
            let before = town.cluster.peers[0].fresh_view().await.unwrap().snapshot();
            town.round().await;
            town.round().await;
            let view = town.cluster.peers[0].fresh_view().await.unwrap();
            for stripe in view.all_stripes().filter(|stripe| stripe.last > before) {
                assert!(!view.group(stripe.group).unwrap().members.contains(&bad));
            }
            town.assert_all_once().await;
        }
    }
}
