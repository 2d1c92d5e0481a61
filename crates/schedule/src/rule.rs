//! When a batch is late.
//!
//! The round's own batches say what is usual, so the rule needs no figure for the speed of a peer or the cost of a query.
//! Its brakes lengthen the margin and never forbid a hedge, so that a peer which is far behind is passed over in a busy
//! cell too. journal/one-hedge.md has what each gains.

use std::time::Duration;

/// Of few batches, so many may wait for one slow peer.
const FEW: usize = 4;
/// No [round trip](crate::Outlook::round_trip) is taken to be shorter, so this much says nothing of the network.
const LEAST_ROUND_TRIP: Duration = Duration::from_millis(10);
/// To rebuild this share of some rows costs about as much as to read the rest. One open stripe among many is less.
pub(crate) const LITTLE: f64 = 0.1;

#[derive(Clone, Copy, Debug)]
pub struct Rule {
    /// If not, only a peer that is out gives a batch rivals.
    pub hedges: bool,
    /// Whether leads can hand in early, and decline. If not, a whole batch is hedged, and as late as if they had declined.
    pub can_ask_leads: bool,
    /// Whether a late batch's tasks that have not begun move to the other team.
    pub moves: bool,
    /// Most batches have ended once no more than this share is left.
    pub rest: f64,
    /// The margin after that is at least this time,
    pub least: Duration,
    /// and this share of the time so far,
    pub margin: f64,
    /// and so many times what has passed since the first quarter had ended. Batches end far apart on busy peers.
    pub scatter: f64,
    /// So many times the [shortage](crate::Outlook::shortage) is added to it before work is repeated,
    pub brake: f64,
    /// but where tasks may move, at most so many times the time so far. Full cores delay all batches, and not a few.
    pub longest_brake: f64,
    /// Nor is work repeated before the batch has had so many round trips. Those that end first may have called nobody.
    pub round_trips: f64,
    /// A hedge that needs a rebuild is put off for at least so many times its cost,
    pub for_cost: f64,
    /// and so many times the round's age,
    pub for_age: f64,
    /// and so many times the [crowding](crate::Outlook::crowding).
    pub for_crowding: f64,
}

impl Default for Rule {
    fn default() -> Rule {
        Rule {
            hedges: true,
            can_ask_leads: true,
            moves: true,
            rest: 0.2,
            least: Duration::from_millis(5),
            margin: 0.1,
            scatter: 0.5,
            brake: 8.0,
            longest_brake: 0.5,
            round_trips: 4.0,
            for_cost: 32.0,
            for_age: 2.0,
            for_crowding: 100.0,
        }
    }
}

impl Rule {
    /// Leads have kept their results, so a later round is quick, but its hedges must read the rows again. `cost` is about
    /// the most that any peer has of those.
    pub fn for_later_round(self, cost: Duration) -> Rule {
        Rule { moves: false, least: (self.least * 5).max(cost / 2), ..self }
    }

    /// How long a sound batch may need just for its calls.
    pub(crate) fn for_calls(&self, round_trip: Duration) -> Duration {
        round_trip.saturating_sub(LEAST_ROUND_TRIP).mul_f64(self.round_trips)
    }

    /// For how long a hedge is put off if it lacks this share of its rows. A rebuild moves ten times the bytes and fills the stand-ins'
    /// queues, so that their own batches are late in turn. It is a last resort, for a cell that has nothing else to do.
    pub(crate) fn price(&self, lacking: f64, cost: Duration, age: Duration, crowding: Duration) -> Duration {
        let for_crowding = crowding.mul_f64(if lacking <= LITTLE { 0.0 } else { self.for_crowding });
        cost.mul_f64(self.for_cost).max(age.mul_f64(self.for_age)).max(for_crowding).mul_f64(lacking)
    }
}

/// When the batches that a round began with have ended. Times are from its start.
#[derive(Default)]
pub(crate) struct Progress {
    batches: usize,
    quarter: Option<Duration>,
    most: Option<Duration>,
}

impl Progress {
    pub fn of(batches: usize) -> Progress {
        Progress { batches, ..Progress::default() }
    }

    pub fn note(&mut self, rule: &Rule, unfinished: usize, now: Duration) {
        let rest = ((self.batches as f64 * rule.rest) as usize).max(FEW).min(self.batches / 2);
        let has_ended = |is_so: bool| (is_so && unfinished < self.batches).then_some(now);
        self.quarter = self.quarter.or(has_ended(unfinished * 4 <= self.batches * 3));
        self.most = self.most.or(has_ended(unfinished <= rest));
    }

    pub fn have_most_ended(&self) -> bool {
        self.most.is_some()
    }

    /// When a batch that was dealt at `dealt` is late. That is unknown until most have ended.
    pub fn due(&self, rule: &Rule, dealt: Duration) -> Option<Duration> {
        let (quarter, most) = self.quarter.zip(self.most)?;
        let margin = rule.least.max(most.mul_f64(rule.margin)).max((most - quarter).mul_f64(rule.scatter));
        // What is dealt again is cut into four, as a rule.
        Some(most.max(dealt + most / 4) + margin)
    }

    /// How much longer a late batch goes without a hedge.
    pub fn brake(&self, rule: &Rule, shortage: Duration, may_move: bool) -> Duration {
        let longest = self.most.filter(|_| may_move).map(|most| most.mul_f64(rule.longest_brake));
        shortage.mul_f64(rule.brake).min(longest.unwrap_or(Duration::MAX))
    }
}
