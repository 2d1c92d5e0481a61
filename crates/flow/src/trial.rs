//! Whether a root asks a second relay.
//!
//! A late cell may just have more to read, and a second relay would then double its work for nothing. So lateness only begins a
//! *trial*. The relay is asked for a census, which needs its view, its I/O thread and its links, and reads nothing. If that is
//! slow too, a rival is asked for one. Only a rival whose census was far quicker gets the round. In an overload all censuses
//! are slow, so none does, and a [`Standings`] budget bounds what chance adds. See journal/second-relay.md.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

/// Most cells have answered once no more than one in so many is left, or one.
const REST: usize = 5;
/// A cell is late after twice the time that most took, and this much more. A relay's census has the same head start.
const MARGIN: Duration = Duration::from_millis(40);
/// A round of one cell seldom takes longer. With nothing to compare it to, it is late then.
const USUAL_ROUND: Duration = Duration::from_millis(400);
/// The same for a round of several cells, most of which have not answered.
const USUAL_OF_SEVERAL: Duration = Duration::from_secs(1);
/// Each wait is longer by so many times the usual lag.
const LAGS: u32 = 8;
/// Once a rival's census is back, the relay's has so many times as long again.
const GRACE: u32 = 2;
/// Without budget it has this long, and so many times the rival's time.
const SURE: (Duration, u32) = (Duration::from_secs(1), 8);
/// So many answers of cells pay for one second relay.
const PRICE: usize = 16;
/// For how long a relay that has lost a trial is asked last.
const SHUNNED: Duration = Duration::from_secs(10);

/// When a round's cells have answered. Times are from its start.
#[derive(Clone, Copy, Debug)]
pub struct Field {
    cells: usize,
    left: usize,
    most: Option<Duration>,
}

impl Field {
    pub fn of(cells: usize) -> Field {
        Field { cells, left: cells, most: None }
    }

    /// Says whether the others are now late sooner.
    pub fn note_answer(&mut self, now: Duration) -> bool {
        self.left = self.left.saturating_sub(1);
        let is_news = self.most.is_none() && self.left <= (self.cells / REST).max(1);
        self.most = self.most.or(is_news.then_some(now));
        is_news
    }

    fn late_after(&self) -> Duration {
        let usual = if self.cells == 1 { USUAL_ROUND } else { USUAL_OF_SEVERAL };
        self.most.map_or(usual, |most| usual.min(most * 2 + MARGIN))
    }
}

/// The trial of one relay in one round. Times are from the round's start.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Trial<P> {
    /// It was asked at that time, or its last trial ended then.
    Trusted { since: Duration },
    /// It has been asked for a census.
    Checked { since: Duration },
    /// So have its rivals.
    Rivalled,
    /// The census of `rival` came back first.
    Behind { rival: P, since: Duration, took: Duration },
}

/// What the root does when a [`Trial`] is due.
#[derive(Debug, PartialEq)]
pub enum Move<P> {
    CheckRelay,
    CheckRivals,
    /// The rival gets the round too, and is on trial from now on.
    Ask(P),
}

impl<P: Copy> Trial<P> {
    /// When to call [`Trial::advance`], unless a census comes back first.
    pub fn due(&self, field: &Field, lag: Duration, has_budget: bool) -> Option<Duration> {
        let due = match *self {
            // The gaps between trials grow, so a long round has few.
            Trial::Trusted { since } => field.late_after().max(since * 3),
            Trial::Checked { since } => since + MARGIN,
            Trial::Rivalled => return None,
            Trial::Behind { since, took, .. } if has_budget => since + took * GRACE,
            Trial::Behind { since, took, .. } => since + SURE.0 + took * SURE.1,
        };
        Some(due + lag * LAGS)
    }

    pub fn advance(&mut self, now: Duration) -> Move<P> {
        let (next, action) = match *self {
            Trial::Trusted { .. } => (Trial::Checked { since: now }, Move::CheckRelay),
            Trial::Checked { .. } | Trial::Rivalled => (Trial::Rivalled, Move::CheckRivals),
            Trial::Behind { rival, .. } => (Trial::Trusted { since: now }, Move::Ask(rival)),
        };
        *self = next;
        action
    }

    /// The relay's census has found all that the round needs, or no rival's has.
    pub fn acquit(&mut self, now: Duration) {
        *self = Trial::Trusted { since: now };
    }

    /// The census of `rival` has found all that the round needs.
    pub fn note_rival(&mut self, rival: P, took: Duration, now: Duration) {
        if matches!(self, Trial::Rivalled) {
            *self = Trial::Behind { rival, since: now, took };
        }
    }
}

/// What a root remembers of all its rounds: its budget of second relays, and the relays that have lost a trial.
pub struct Standings<P> {
    /// In answers of cells.
    debt: usize,
    beaten: BTreeMap<P, Instant>,
}

impl<P> Default for Standings<P> {
    fn default() -> Self {
        Self { debt: 0, beaten: BTreeMap::new() }
    }
}

impl<P: Ord> Standings<P> {
    pub fn note_answer(&mut self) {
        self.debt = self.debt.saturating_sub(1);
    }

    /// There is room for two second relays, and for one more in every eight cells.
    pub fn has_budget(&self, field: &Field) -> bool {
        self.debt + PRICE <= (2 + field.cells / 8) * PRICE
    }

    pub fn note_beaten(&mut self, relay: P, field: &Field, now: Instant) {
        self.debt += if self.has_budget(field) { PRICE } else { 0 };
        self.beaten.retain(|_, when| now - *when < SHUNNED);
        self.beaten.insert(relay, now);
    }

    pub fn shuns(&self, relay: &P, now: Instant) -> bool {
        self.beaten.get(relay).is_some_and(|&when| now - when < SHUNNED)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{epoch, ms};

    const BEGUN: Trial<u8> = Trial::Trusted { since: Duration::ZERO };

    fn due(trial: &Trial<u8>, field: &Field) -> Option<Duration> {
        trial.due(field, Duration::ZERO, true)
    }

    #[test]
    fn a_cell_is_late_by_the_others_or_else_by_what_is_usual() {
        assert_eq!(due(&BEGUN, &Field::of(1)), Some(ms(400)));
        assert_eq!(BEGUN.due(&Field::of(1), ms(100), true), Some(ms(1_200)), "on crowded cores");
        let mut field = Field::of(64);
        (0..51).for_each(|_| assert!(!field.note_answer(ms(90))));
        assert_eq!(due(&BEGUN, &field), Some(ms(1_000)));
        assert!(field.note_answer(ms(100)));
        assert!(!field.note_answer(ms(200)));
        assert_eq!(due(&BEGUN, &field), Some(ms(240)));
    }

    #[test]
    fn a_relay_whose_census_comes_back_keeps_its_round_and_is_checked_ever_more_seldom() {
        let (mut trial, field, mut checks) = (BEGUN, Field::of(1), Vec::new());
        while let Some(now) = due(&trial, &field).filter(|&due| due < ms(30_000)) {
            assert_eq!(trial.advance(now), Move::CheckRelay);
            trial.acquit(now);
            checks.push(now.as_millis());
        }
        assert_eq!(checks, [400, 1_200, 3_600, 10_800]);
    }

    #[test]
    fn only_a_far_quicker_rival_gets_the_round() {
        let (mut trial, field) = (BEGUN, Field::of(1));
        assert_eq!(trial.advance(ms(400)), Move::CheckRelay);
        assert_eq!(due(&trial, &field), Some(ms(440)));
        assert_eq!(trial.advance(ms(440)), Move::CheckRivals);
        assert_eq!(due(&trial, &field), None);
        trial.note_rival(7, ms(10), ms(450));
        assert_eq!(due(&trial, &field), Some(ms(470)));
        assert_eq!(trial.due(&field, Duration::ZERO, false), Some(ms(1_530)), "without budget");

        let mut caught_up = trial;
        caught_up.acquit(ms(460));
        caught_up.note_rival(8, ms(10), ms(465));
        assert_eq!(caught_up, Trial::Trusted { since: ms(460) });
        assert_eq!(trial.advance(ms(470)), Move::Ask(7));
    }

    #[test]
    fn second_relays_are_paid_for_by_answers() {
        let (mut standings, field, now) = (Standings::default(), Field::of(1), epoch());
        for relay in 0..5 {
            assert_eq!(standings.has_budget(&field), relay < 2);
            standings.note_beaten(relay, &field, now);
        }
        for _ in 0..PRICE {
            assert!(!standings.has_budget(&field));
            standings.note_answer();
        }
        assert!(standings.has_budget(&field));
        assert!(standings.shuns(&0, now + ms(9_999)));
        assert!(!standings.shuns(&0, now + ms(10_000)) && !standings.shuns(&5, now));
    }
}
