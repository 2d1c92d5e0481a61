//! Finds out which peers may be shown a token. A revoked peer's certificate does not say so, so others must speak for each.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use rand::seq::index::sample;
use serde::Deserialize;
use tokio::time::{Instant, timeout_at};

use crate::{Failure, MOST_PINGS};

pub const PATH: &str = "/v1/ping?revoked";
/// Of fewer, none could be left to speak for another. They are asked as they are given, like addresses without ids.
pub const FEWEST_PEERS: usize = 3;
/// Four may have missed a revocation, or be stolen.
const SURE: usize = 5;
/// None speaks for itself, and four may be frozen.
const AT_ONCE: usize = SURE + 1 + 4;
/// After this, most of those who have answered decide.
const PATIENCE: Duration = Duration::from_secs(1);
const PATIENCE_FOR_TWO: Duration = Duration::from_secs(5);
const VALID: Duration = Duration::from_secs(30);
/// For so long after too few have answered, they are not asked again.
const PAUSE: Duration = Duration::from_millis(100);

#[derive(Deserialize)]
struct Reply {
    revoked: BTreeSet<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    Sound,
    Revoked,
    Doubtful,
}

/// Whom the peers that answered call revoked, by their places.
pub struct Lists {
    heard: BTreeMap<usize, BTreeSet<String>>,
    pub lapse: Instant,
}

impl Lists {
    /// `ask` sends [`PATH`] to the peer at a place in `ids`.
    pub async fn of<F: Future<Output = Result<Bytes, Failure>>>(
        ids: &[String],
        ask: impl Fn(usize) -> F,
    ) -> Lists {
        let (began, asked) = (Instant::now(), sample(&mut rand::rng(), ids.len(), ids.len().min(MOST_PINGS)));
        let ask = |place| futures::FutureExt::map(ask(place), move |body| (place, body));
        let mut replies = stream::iter(asked).map(ask).buffer_unordered(AT_ONCE);
        let mut lists = Lists { heard: BTreeMap::new(), lapse: began + VALID };
        while (0..ids.len()).any(|place| lists.voices(ids, place).iter().all(|voices| voices.len() < SURE)) {
            let patience = if lists.heard.len() < 2 { PATIENCE_FOR_TWO } else { PATIENCE };
            let Ok(Some((place, body))) = timeout_at(began + patience, replies.next()).await else { break };
            let reply = body.ok().and_then(|body| serde_json::from_slice::<Reply>(&body).ok());
            lists.heard.extend(reply.map(|reply| (place, reply.revoked)));
        }
        if lists.heard.len() < 2 {
            lists.lapse = Instant::now() + PAUSE;
        }
        lists
    }

    /// The others who speak for the peer, and those against it.
    fn voices(&self, ids: &[String], place: usize) -> [Vec<usize>; 2] {
        let others = self.heard.keys().copied().filter(|&witness| witness != place);
        others.partition(|witness| !self.heard[witness].contains(&ids[place])).into()
    }

    pub fn standing(&self, ids: &[String], place: usize) -> Standing {
        let is_revoked = |&place: &usize| {
            let [ayes, noes] = self.voices(ids, place);
            ayes.len() < SURE && noes.len() >= 2
        };
        let [ayes, noes] =
            self.voices(ids, place).map(|voices| voices.iter().filter(|it| !is_revoked(it)).count());
        if is_revoked(&place) {
            Standing::Revoked
        } else if ayes > noes && self.heard.len() >= 2 {
            Standing::Sound
        } else {
            Standing::Doubtful
        }
    }

    pub fn is_empty(&self) -> bool {
        self.heard.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FRAMING: Option<&str> = Some(r#"{"revoked": ["p1", "p2"]}"#);
    const KNOWING: Option<&str> = Some(r#"{"revoked": ["p0"]}"#);
    const UNAWARE: Option<&str> = Some(r#"{"revoked": []}"#);

    /// Of the first two. A peer with no reply is frozen.
    async fn standings(replies: &[Option<&'static str>]) -> [Standing; 2] {
        let ids = Vec::from_iter((0..replies.len()).map(|place| format!("p{place}")));
        let ask = async |place: usize| match replies[place] {
            Some(reply) => Ok(Bytes::from(reply)),
            None => std::future::pending().await,
        };
        let lists = Lists::of(&ids, ask).await;
        [0, 1].map(|place| lists.standing(&ids, place))
    }

    #[tokio::test]
    async fn a_thief_is_named_past_four_frozen_or_unaware_peers_and_frames_nobody() {
        let fewest = [FRAMING, KNOWING, KNOWING, None, None, None, None];
        assert_eq!(standings(&fewest).await, [Standing::Revoked, Standing::Sound]);
        for four in [None, UNAWARE] {
            let replies = [FRAMING, KNOWING, KNOWING, KNOWING, four, four, four, four];
            assert_eq!(standings(&replies).await, [Standing::Revoked, Standing::Sound]);
        }
    }

    #[tokio::test]
    async fn no_peer_speaks_for_itself_but_two_do_for_each_other() {
        assert_eq!(standings(&[UNAWARE, None, None]).await, [Standing::Doubtful; 2]);
        assert_eq!(standings(&[UNAWARE, UNAWARE, None]).await, [Standing::Sound; 2]);
    }
}
