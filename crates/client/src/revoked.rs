//! Finds out which peers are revoked before any is shown a token. Their certificates do not say.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use rand::seq::index::sample;
use serde::Deserialize;
use tokio::time::sleep;

use crate::{Failure, MOST_PINGS};

pub const PATH: &str = "/v1/ping?revoked";
/// On one peer's word, a thief could have all the others passed over.
const WITNESSES: usize = 2;
/// One may be the thief's.
const REPLIES: usize = WITNESSES + 1;
/// Four may be frozen.
const AT_ONCE: usize = REPLIES + 4;
const PATIENCE: Duration = Duration::from_secs(1);

#[derive(Deserialize)]
struct Reply {
    /// Peers of version 2 name none.
    #[serde(default)]
    revoked: BTreeSet<String>,
}

/// The places in `ids` of the peers that are revoked. `ask` sends [`PATH`] to the peer at a place.
pub async fn among<F: Future<Output = Result<Bytes, Failure>>>(
    ids: &[String],
    ask: impl Fn(usize) -> F,
) -> BTreeSet<usize> {
    if ids.len() < REPLIES {
        return BTreeSet::new();
    }
    let asked = sample(&mut rand::rng(), ids.len(), ids.len().min(MOST_PINGS));
    let replies = stream::iter(asked).map(ask).buffer_unordered(AT_ONCE);
    let replies = replies.filter_map(|body| async move { serde_json::from_slice(&body.ok()?).ok() });
    let replies: Vec<Reply> = replies.take(REPLIES).take_until(sleep(PATIENCE)).collect().await;
    let witnesses = |id| replies.iter().filter(|reply| reply.revoked.contains(id)).count();
    (0..ids.len()).filter(|&place| witnesses(&ids[place]) >= WITNESSES).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A peer with no reply is frozen.
    async fn revoked(replies: &[Option<&'static str>]) -> Vec<usize> {
        let ids = Vec::from_iter((0..replies.len()).map(|place| format!("p{place}")));
        let ask = async |place: usize| match replies[place] {
            Some(reply) => Ok(Bytes::from(reply)),
            None => std::future::pending().await,
        };
        Vec::from_iter(among(&ids, ask).await)
    }

    #[tokio::test]
    async fn a_thief_is_named_past_four_frozen_peers_and_frames_nobody() {
        let (thief, sound) = (Some(r#"{"revoked": ["p1", "p2"]}"#), Some(r#"{"revoked": ["p0"]}"#));
        assert_eq!(revoked(&[thief, sound, sound, None, None, None, None]).await, [0]);
    }

    #[tokio::test]
    async fn silence_and_peers_of_version_2_revoke_nobody() {
        assert!(revoked(&[Some("{}"), None, None]).await.is_empty());
    }
}
