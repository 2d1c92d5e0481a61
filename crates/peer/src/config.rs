//! What a peer is told when it starts. It is kept outside the peer's directory, which may be lost.

use net::PeerId;
use net::identity::Credentials;
use serde::{Deserialize, Serialize};

#[derive(Clone, Serialize, Deserialize)]
pub struct Config {
    pub id: PeerId,
    /// A random number that all of a cluster's peers share. With `id`, it says whose each stored file is.
    pub cluster: u64,
    /// For other peers.
    pub listen: String,
    /// Where other peers reach this one, if not where it listens.
    pub advertise: Option<String>,
    /// As in [`catalog::Config`]: the first founds the cluster.
    pub seeds: Vec<(PeerId, String)>,
    /// Whoever starts the peer decides this anew each time.
    #[serde(skip)]
    pub founding: catalog::Founding,
    /// Peers that may fail together have the same domain.
    pub domain: String,
    /// Its machine's site or region. It counts only while the catalog has none for this peer.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub zone: Option<catalog::FailureZone>,
    /// `None` turns TLS between peers off, which is for simulations.
    pub credentials: Option<Credentials>,
    /// Of the token that the cluster was founded with.
    pub root_token: catalog::Fingerprint,
    pub root_verifier: catalog::Verifier,
    #[serde(default)]
    pub settings: Settings,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(default)]
pub struct Settings {
    pub catalog: catalog::Settings,
    /// How long a peer may be away before its fragments are rebuilt on others.
    pub grace_ms: u64,
    /// The same while most of its zone is away too. It is never less than `grace_ms`, which alone counts in a file without this key.
    #[serde(default)]
    pub zone_grace_ms: u64,
    /// How long its disk or link may be far slower than its fellows' before its fragments are moved to others.
    pub slow_ms: u64,
    /// For about how long a peer is a voter before another takes its turn, in a cluster of 26 or more. 0 is for ever.
    pub vote_turn_ms: u64,
    /// For so long an append waits for a member that is silent or slow, unless the catalog lists it as down. Then a stall
    /// cannot change which stripes the rows make. It is 0 because every such stall would hold up appends: raise it only in
    /// tests that depend on those stripes. See journal/steady-tests.md.
    pub append_patience_ms: u64,
    /// A stripe is closed at this age, however small.
    pub stripe_age_ms: u64,
    /// A cell's older sealed stripes are folded, which saves the catalog all but 15 of their 360 bytes each.
    pub loose_stripes: u32,
    /// Every fragment is read and checked once in this time.
    pub scrub_ms: u64,
    /// A fragment that has moved away is kept until no query has read it for this long.
    pub linger_ms: u64,
    /// Rows that were dropped or have expired can be brought back for this long.
    pub trash_ms: u64,
    /// Expired rows are kept at least this long, even on full disks, so that the queries which are reading them can finish.
    pub expiry_delay_ms: u64,
    /// How fast a peer takes in mirrors, and fragments unless two or more of their members are down. Rebuilding one moves ten
    /// times its size.
    pub repair_mib_s: u32,
    /// How many mirrors each slice of a recent stripe has: none, one or two.
    // A second spares the rebuilding when a holder and its first mirror are both out, which in a large cell with three or
    // four absent peers is common. It is off because it doubles the mirrors' disk and filling. Turn it on where the slowest
    // queries matter more than those. See journal/mirrors.md.
    pub mirrors: u8,
    /// For how many days of a table's latest rows.
    pub mirror_days: u32,
    /// It bounded the stash, which mirrors have replaced. Whoever had turned that off with 0 gets no mirrors either.
    pub stash_mib: u32,
    /// From so many appends a second in one group, small ones share their messages by way of a postman. With fewer, few
    /// would find company there.
    pub post_from_appends_s: u32,
    /// When `init` ran, in seconds since 1970 by its own machine's clock. The first reading of the peers' clocks is held against it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub planned_at: Option<u64>,
}

impl Settings {
    pub(crate) fn mirroring(&self) -> rebuild::Mirroring {
        let copies =
            if self.stash_mib == 0 { 0 } else { usize::from(self.mirrors).min(layout::MOST_MIRRORS) };
        rebuild::Mirroring { copies, days: self.mirror_days, mib_s: self.repair_mib_s }
    }
}

impl Default for Settings {
    fn default() -> Self {
        const MINUTE: u64 = 60_000;
        Self {
            catalog: catalog::Settings::default(),
            grace_ms: 15 * MINUTE,
            zone_grace_ms: 4 * 60 * MINUTE,
            slow_ms: 5 * MINUTE,
            vote_turn_ms: 24 * 60 * MINUTE,
            append_patience_ms: 0,
            stripe_age_ms: 30 * MINUTE,
            loose_stripes: 256,
            scrub_ms: 24 * 60 * MINUTE,
            linger_ms: 5 * MINUTE,
            trash_ms: 24 * 60 * MINUTE,
            expiry_delay_ms: MINUTE / 2,
            repair_mib_s: 8,
            mirrors: 1,
            mirror_days: 35,
            stash_mib: 1024,
            post_from_appends_s: 15,
            planned_at: None,
        }
    }
}
