//! Bytes follow capacity: a week's load, with homes that are passed by, and then peers that join or die.

use super::churn::Churn;
use super::*;
use crate::Loads;

/// As a bulk load's appends are to a stripe of 250,000.
const APPEND_ROWS: u64 = 40;
/// So many appends are chosen by the same loads, and the cell is looked after once for them.
const IN_FLIGHT: u64 = 25;

pub(super) struct Week {
    pub churn: Churn,
    /// Each append's day and stripe.
    appends: Vec<(u64, StripeId)>,
}

impl Week {
    /// `is_slow` says whether appends must do without a peer, at so many percent of the load.
    fn load(peers: u32, stripes: u64, is_slow: impl Fn(u32, u64) -> bool) -> Week {
        Week::load_into(
            Script::new(peers, peers, Settings { stripe_rows: 100, ..Settings::default() }),
            stripes,
            is_slow,
        )
    }

    pub fn load_into(script: Script, stripes: u64, is_slow: impl Fn(u32, u64) -> bool) -> Week {
        let peers = script.followed.peers().len() as u32;
        let mut week = Week { churn: Churn::of(script, 1), appends: Vec::new() };
        let appends = stripes * 100 / APPEND_ROWS;
        for first in (0..appends).step_by(IN_FLIGHT as usize) {
            let slow =
                Vec::from_iter((0..peers).filter(|&peer| is_slow(peer, 100 * first / appends)).map(PeerId));
            week.append_past(&slow, first..first + IN_FLIGHT, 7 * first / appends);
            week.churn.script.regroup(&[]);
        }
        week.rest();
        week
    }

    /// As writers do.
    fn append_past(&mut self, slow: &[PeerId], lots: std::ops::Range<u64>, day: u64) {
        let script = &mut self.churn.script;
        let (view, loads) = (script.followed.clone(), script.followed.loads(&script.state.settings));
        let is_stuck = view.writable(slow, &[]).next().is_none();
        for home in view.homes().filter(|home| is_stuck || loads.is_behind(home)) {
            if !script.followed.writable(slow, &[]).any(|group| group.home() == home.id) {
                script.run_for_group(script.followed.detour(home, slow, &[]).unwrap());
            }
        }
        for lot in lots {
            let group = loads.choose(lot, script.followed.writable(slow, &[])).unwrap().id;
            script.append(group, APPEND_ROWS, None);
            let stripe = script.followed.all_stripes().find(|it| it.last == script.state.snapshot).unwrap();
            self.appends.push((day, stripe.id));
        }
    }

    /// Seals all, and looks after the cell until that changes nothing.
    pub fn rest(&mut self) {
        for stripe in self.churn.script.followed.clone().all_stripes().filter(|it| !it.is_sealed()) {
            self.churn.script.run(Command::CloseStripe { stripe: stripe.id });
            self.churn.script.report(stripe.id, stripe.group, 0..14);
        }
        for _ in 0..1000 {
            let entries = self.churn.script.log.len();
            self.churn.settle();
            if self.churn.script.log.len() == entries {
                return;
            }
        }
        panic!("the cell does not come to rest");
    }

    fn join(&mut self, peers: std::ops::Range<u32>) {
        self.churn.script.join(peers, |peer| peer);
        self.rest();
    }

    pub fn kill(&mut self, peers: std::ops::Range<u32>) {
        for peer in peers.map(PeerId) {
            self.churn.script.run(Command::SetUp { peer, up: false });
        }
        self.rest();
    }

    fn remove(&mut self, peers: std::ops::Range<u32>) {
        peers.map(PeerId).for_each(|peer| {
            assert_eq!(self.churn.script.run(Command::Remove { peer, silent: Vec::new() }), Outcome::Done)
        });
        self.rest();
    }

    /// The fullest peer's rows of some days, against the mean of all that are up.
    fn fullest(&self, days: std::ops::Range<u64>) -> f64 {
        let (view, mut rows) = (&self.churn.script.followed, BTreeMap::<PeerId, u64>::new());
        for (_, stripe) in self.appends.iter().filter(|(day, _)| days.contains(day)) {
            let members = view.group(view.stripe(*stripe).unwrap().group).unwrap().members;
            members.into_iter().for_each(|peer| *rows.entry(peer).or_default() += 1);
        }
        let up = view.peers().filter(|peer| peer.up).count() as u64;
        (rows.values().max().unwrap() * up) as f64 / rows.values().sum::<u64>() as f64
    }

    #[track_caller]
    pub fn assert_even(&self, when: &str) {
        let view = &self.churn.script.followed;
        let (week, days) = (self.fullest(0..7), (0..7).map(|day| self.fullest(day..day + 1)));
        let (groups, copies) = (view.groups().len(), self.churn.copies);
        println!(
            "{when}: week {week:.2}, days {:.2?}, {groups} groups, {copies} copies",
            Vec::from_iter(days)
        );
        assert!(week <= 1.2, "{when}, the fullest peer has {week:.2} times the mean");
        assert_eq!(groups, view.homes().count(), "{when}, groups besides the homes are left");
    }

    fn homes(&self) -> usize {
        self.churn.homes().len()
    }
}

/// One peer for all of the load, one for its second half, and two others at any time.
pub(super) fn rough(peers: u32) -> impl Fn(u32, u64) -> bool {
    move |peer, percent| {
        peer == 3 || (peer == 20 && percent >= 50) || peer % (peers / 2) == percent as u32 / 10 + 4
    }
}

#[test]
fn a_cell_stays_even_through_a_rough_load_joins_deaths_and_replacements() {
    let mut week = Week::load(140, 4_560, rough(140));
    week.assert_even("after the load");
    assert_eq!(week.homes(), 40);
    assert!((1..7).all(|day| week.fullest(day..day + 1) <= 1.3));
    week.kill(30..34);
    week.join(200..204);
    week.remove(30..34);
    week.assert_even("after 4 have been replaced");
    week.kill(50..53);
    week.remove(50..53);
    week.assert_even("after 3 have gone for good");
    week.join(300..305);
    week.assert_even("after 5 have joined");
}

#[test]
fn two_homes_stay_even_through_a_rough_load_a_replacement_and_joins() {
    let mut week = Week::load(28, 400, |peer, percent| peer == 3 || (peer == 20 && percent >= 50));
    week.assert_even("after the load");
    assert_eq!(week.homes(), 2);
    week.kill(7..8);
    week.join(100..101);
    week.assert_even("after a replacement");
    week.join(200..214);
    week.assert_even("after 14 have joined");
}

/// Gives the stripes that two days of small appends make, and the fullest peer's share of the second day and of its last hour.
fn trickle(stints_a_day: u64) -> (usize, f64, f64) {
    /// As Larchmont's cell fills 650 stripes a day.
    const APPENDS_A_DAY: u64 = 6_480;
    const STRIPES_AGE: u64 = APPENDS_A_DAY / 48;
    let mut week = Week::load(140, 2_000, |_, _| false);
    let (script, mut opened) = (&mut week.churn.script, BTreeMap::new());
    week.appends.clear();
    for time in 0..2 * APPENDS_A_DAY {
        let loads = script.followed.loads(&script.state.settings).for_lots(1);
        let lot = time * stints_a_day / APPENDS_A_DAY;
        script.append(loads.choose(lot, script.followed.writable(&[], &[])).unwrap().id, 10, None);
        let open = Vec::from_iter(script.followed.unsealed_stripes().cloned());
        for stripe in open {
            if stripe.last == script.state.snapshot {
                week.appends.push((time * 24 / APPENDS_A_DAY, stripe.id));
            }
            if stripe.closed || time - *opened.entry(stripe.id).or_insert(time) >= STRIPES_AGE {
                script.run(Command::CloseStripe { stripe: stripe.id });
                script.report(stripe.id, stripe.group, 0..14);
            }
        }
    }
    let stripes = std::collections::BTreeSet::from_iter(week.appends.iter().map(|(_, id)| id)).len();
    let figures = (stripes, week.fullest(24..48), week.fullest(47..48));
    println!("{stints_a_day} lots a day: {figures:.2?}");
    figures
}

#[test]
fn writers_with_one_lot_fill_their_stripes_and_spread_a_day() {
    let full = 2 * 648;
    let (stripes, day, _) = trickle(96);
    assert!(stripes < full * 5 / 4 && day < 2.0, "{stripes} stripes, and {day:.2} times the mean");
    assert!(trickle(6_480).0 > 2 * full);
}

/// Gives the stripes that a day of a cell's feed makes in so many homes, and the fullest peer's share of that day.
fn feed(homes: usize, loads: impl Fn(Loads, &View) -> Loads) -> (usize, f64) {
    /// Of 1,000 rows.
    const APPENDS_A_LOT: u64 = 1600;
    const APPENDS_WHILE_IDLE: u64 = 20;
    let script = Script::new(140, 140, Settings::default());
    let mut week = Week { churn: Churn::of(script, 1), appends: Vec::new() };
    let script = &mut week.churn.script;
    script.state.common.gate = format::Gate::at(format::V5);
    let first_counted = if homes > 10 { 192 } else { 54 };
    for time in (0..(first_counted + 96) * APPENDS_A_LOT).step_by(APPENDS_WHILE_IDLE as usize) {
        let (lot, view, idle_since) = (time / APPENDS_A_LOT, script.followed.clone(), script.state.snapshot);
        let loads = loads(view.loads(&script.state.settings), &view).for_lots(1);
        let group = loads.choose(lot, view.writable(&[], &[])).unwrap().id;
        (0..APPENDS_WHILE_IDLE).for_each(|_| _ = script.append(group, 1000, None));
        for stripe in script.followed.clone().unsealed_stripes() {
            if stripe.last == script.state.snapshot && lot >= first_counted {
                week.appends.push((0, stripe.id));
            }
            if stripe.closed || stripe.last <= idle_since {
                script.run(Command::CloseStripe { stripe: stripe.id });
                script.report(stripe.id, stripe.group, 0..14);
            }
        }
        if time % APPENDS_A_LOT == APPENDS_A_LOT / 2 {
            script.regroup(&[]);
        }
        script.log.clear();
    }
    assert_eq!(week.homes(), homes);
    let stripes = std::collections::BTreeSet::from_iter(week.appends.iter().map(|(_, id)| id)).len();
    println!("{homes} homes: {stripes} stripes, and {:.2} times the mean", week.fullest(0..1));
    (stripes, week.fullest(0..1))
}

#[test]
fn a_feed_makes_about_one_stripe_for_each_lot() {
    for homes in [10, 40] {
        feed(homes, |loads, _| loads);
        let (stripes, fullest) = feed(homes, Loads::without_open_stripes);
        assert!(stripes < 96 * 5 / 4 && fullest < 2.0);
    }
}

#[test]
fn homes_follow_the_data() {
    let homes = |stripes| Week::load(140, stripes, |_, _| false).homes();
    assert_eq!([10, 90, 400, 1_000].map(homes), [2, 5, 10, 40]);
}

#[test]
fn in_a_whole_cell_no_peer_ever_has_a_second_slot_of_anything() {
    let mut week = Week::load(140, 1_200, rough(140));
    week.kill(30..34);
    let commands = week.churn.script.log.iter().flatten().map(|proposal| &proposal.command);
    let mut slots = BTreeMap::new();
    for command in commands {
        if let Command::FormGroup { members, .. } | Command::Move { to: Target::New(members), .. } = command {
            seats(members)
                .for_each(|(peer, slot)| assert_eq!(*slots.entry(peer).or_insert(slot), slot, "{command:?}"));
        }
    }
}
