//! Which tokens' queries should give way to those of others.
//!
//! The [`Queue`](crate::Queue) lets short steps and merges go ahead of all scans, and old queries ahead of new ones. A heavy query
//! has many such steps and soon is old, so a few sessions of one client can keep everybody's dashboards waiting. A token is
//! *busy* if its heavy queries have lately had much of this peer, and another token's have had little. So with only one token none is.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

/// A token's use fades by a factor of e in this time.
const FADING: Duration = Duration::from_secs(2);
/// A tenth of a core.
const MUCH: Duration = Duration::from_millis(200);
/// Only what a query takes of a peer beyond this counts against its token. So no number of small panels makes a token busy.
const HEAVY: Duration = Duration::from_millis(10);
/// For how long a token counts as one that may ask again.
const PRESENT: Duration = Duration::from_mins(10);
/// The tokens are compared so often, which makes a job's cost independent of their number.
const REVIEW: Duration = Duration::from_millis(50);
const TAG_SHIFT: u32 = 48;

/// Stands for a client's token, in the top bits of its queries' ids. So every peer knows it with no byte more on the wire.
/// The default is for work that no client has asked for. Two tokens with one tag merely count as one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct TokenTag(pub u16);

impl TokenTag {
    pub fn query_id(self, random: u64) -> u64 {
        u64::from(self.0) << TAG_SHIFT | random >> (u64::BITS - TAG_SHIFT)
    }

    pub fn of(query: u64) -> Option<TokenTag> {
        Some(TokenTag((query >> TAG_SHIFT) as u16)).filter(|&tag| tag != TokenTag::default())
    }
}

struct Use {
    time: Duration,
    last: Instant,
}

#[derive(Default)]
pub(crate) struct Shares {
    tokens: BTreeMap<TokenTag, Use>,
    queries: BTreeMap<u64, Use>,
    reviewed: Option<Instant>,
    /// A token that has used so much is busy.
    threshold: Option<Duration>,
}

impl Shares {
    pub fn charge(&mut self, query: u64, spent: Duration, now: Instant) {
        let Some(token) = TokenTag::of(query) else { return };
        let none = || Use { time: Duration::ZERO, last: now };
        let (query, token) =
            (self.queries.entry(query).or_insert_with(none), self.tokens.entry(token).or_insert_with(none));
        *query = Use { time: query.time + spent, last: now };
        *token = Use { time: token.time + spent.min(query.time.saturating_sub(HEAVY)), last: now };
        let since = now - *self.reviewed.get_or_insert(now);
        if since >= REVIEW {
            self.review(since, now);
        }
    }

    fn review(&mut self, since: Duration, now: Instant) {
        self.queries.retain(|_, used| now - used.last < FADING);
        self.tokens.retain(|_, used| now - used.last < PRESENT);
        let left = (-since.div_duration_f64(FADING)).exp();
        self.tokens.values_mut().for_each(|used| used.time = used.time.mul_f64(left));
        let times = || self.tokens.values().map(|used| used.time);
        let much = MUCH.max(times().max().unwrap_or_default() / 2);
        (self.threshold, self.reviewed) = (times().any(|time| time < much).then_some(much), Some(now));
    }

    pub fn is_of_a_busy_token(&self, query: u64) -> bool {
        let used = || self.tokens.get(&TokenTag::of(query)?);
        self.threshold.is_some_and(|much| used().is_some_and(|used| used.time >= much))
    }

    /// Whether a client asked for it, and only other tokens are busy.
    pub fn is_beside_a_busy_token(&self, query: u64) -> bool {
        let any_is_busy =
            self.threshold.is_some_and(|much| self.tokens.values().any(|used| used.time >= much));
        any_is_busy && TokenTag::of(query).is_some() && !self.is_of_a_busy_token(query)
    }

    pub fn is_heavy(&self, query: u64) -> bool {
        self.queries.get(&query).is_some_and(|used| used.time >= HEAVY)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{epoch, ms};

    /// Each token takes so many milliseconds in every hundred, for queries of that size. Says which are busy.
    fn busy<const N: usize>(tokens: [(u64, u64); N]) -> [bool; N] {
        let (mut shares, mut last) = (Shares::default(), [0; N]);
        for tick in 0..10_000 {
            for (token, (_, size)) in
                tokens.into_iter().enumerate().filter(|(_, (share, _))| tick % 100 < *share)
            {
                last[token] = TokenTag(token as u16 + 1).query_id((tick / size) << 16);
                shares.charge(last[token], ms(1), epoch() + ms(tick));
            }
        }
        last.map(|query| shares.is_of_a_busy_token(query))
    }

    #[test]
    fn a_token_is_busy_only_through_heavy_queries_and_only_beside_a_lighter_one() {
        assert_eq!(busy([(90, 500), (2, 2)]), [true, false]);
        assert_eq!(busy([(45, 500), (45, 500), (2, 500)]), [true, true, false]);
        assert_eq!(busy([(90, 500)]), [false]);
        assert_eq!(busy([(45, 500), (45, 500)]), [false, false]);
        assert_eq!(busy([(90, 4), (2, 500)]), [false, false]);
    }
}
