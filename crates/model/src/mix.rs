//! The benchmark's queries. Costs were measured on 14 peers of 80fad5c5, for a holder with a real week's rows.
//! Those of three heavy ones were then fitted to a real cell of version 4.

use crate::random::Random;

/// The family, the holder's ms for a week, and the bytes for each row that it is sent.
pub type Step = (usize, f64, f64);

pub struct Kind {
    pub name: &'static str,
    weight: usize,
    /// Dashboard, adhoc or heavy.
    pub class: usize,
    pub steps: &'static [Step],
    /// The family of the time, if tasks must ask about the window's edges.
    pub edges: Option<usize>,
    /// What a task costs however few rows it has, in ms: above all, its table of keys.
    pub for_a_task: f64,
    /// A lead's reply in MB.
    pub reply: f64,
    /// The MB that it takes to rebuild one family of a holder's week, at first and with a warm stash.
    pub rebuild: (f64, f64),
    pub rounds: usize,
    /// It reads only the window's edges, however long that is.
    pub has_rollup: bool,
}

#[rustfmt::skip]
#[expect(clippy::too_many_arguments, reason = "they are the columns of the table below")]
const fn kind(name: &'static str, weight: usize, class: usize, steps: &'static [Step], edges: Option<usize>, for_a_task: f64, reply: f64, rebuild: (f64, f64), rounds: usize) -> Kind {
    Kind { name, weight, class, steps, edges, for_a_task, reply, rebuild, rounds, has_rollup: class == 0 && for_a_task < 0.2 }
}

#[rustfmt::skip]
pub static KINDS: [Kind; 19] = [
    kind("totals",             8, 0, &[(0, 1.0, 0.0), (1, 1.0, 0.0), (2, 1.0, 0.0)], Some(2), 0.1, 0.001, (0.3, 0.3), 1),
    kind("bytes_by_hour",     10, 0, &[(0, 1.0, 0.0)],    Some(2), 0.1, 0.001, (0.5, 0.5), 1),
    kind("apps_in_region",     8, 0, &[(0, 1.3, 0.0)],    Some(2), 0.1, 0.001, (1.0, 1.0), 1),
    kind("busiest_switches",   6, 0, &[(0, 2.0, 0.0)],    Some(2), 0.1, 0.011, (1.5, 1.5), 2),
    kind("rtt_percentiles",    7, 0, &[(0, 1.7, 0.0)],    Some(2), 0.1, 0.005, (1.5, 1.5), 1),
    kind("duration_histogram", 6, 0, &[(2, 1.3, 0.0)],    None,    0.1, 0.001, (0.3, 0.3), 1),
    kind("errors_by_day",      7, 0, &[(0, 0.5, 0.0)],    None,    0.1, 0.001, (0.1, 0.1), 1),
    kind("worst_ports",        5, 0, &[(0, 4.0, 0.0)],    None,    0.3, 0.020, (15.0, 5.0), 2),
    kind("one_switch",         8, 1, &[(0, 7.0, 0.0)],    None,    0.25, 0.002, (26.0, 26.0), 1),
    kind("one_subscriber",     5, 1, &[(0, 8.5, 0.0)],    None,    0.25, 0.001, (26.0, 26.0), 1),
    kind("weak_optics",        3, 1, &[(2, 4.5, 0.0)],    Some(0), 0.2, 0.001, (15.0, 0.0), 1),
    kind("message_search",     3, 1, &[(1, 29.0, 0.0)],   Some(0), 0.3, 0.001, (90.0, 0.0), 1),
    kind("slow_flows",         5, 1, &[(0, 50.0, 0.0)],   Some(2), 0.6, 0.001, (357.0, 62.0), 1),
    kind("loss_to_network",    3, 1, &[(1, 23.0, 0.005), (0, 9.0, 0.01)], Some(2), 0.4, 0.004, (60.0, 15.0), 1),
    kind("top_subscribers",    5, 2, &[(0, 70.0, 0.0)],   Some(2), 3.4, 0.012, (261.0, 0.0), 2),
    kind("subscribers_by_app", 3, 2, &[(0, 70.0, 0.0)],   Some(2), 1.7, 0.160, (292.0, 0.0), 1),
    kind("exact_p95",          2, 2, &[(0, 36.0, 0.0)],   Some(2), 1.0, 0.005, (200.0, 40.0), 2),
    kind("top_destinations",   2, 2, &[(1, 110.0, 0.0)],  Some(2), 2.0, 0.012, (529.0, 0.0), 1),
    kind("top_networks",       4, 2, &[(0, 45.0, 0.0), (1, 105.0, 0.11), (0, 25.0, 0.45)], Some(2), 2.0, 0.012, (205.0, 0.0), 1),
];

#[derive(Clone, Copy)]
pub struct Question {
    pub at: f64,
    pub kind: usize,
    /// Of a week.
    pub span: f64,
    /// Whether it reads the open stripes, which have no mirrors.
    pub is_recent: bool,
}

/// Every hundred queries have the mix's weights, and come at random moments.
pub fn questions(seed: u64, count: usize, an_hour: f64) -> Vec<Question> {
    let (random, mut deck, mut at) = (Random::new(seed ^ 0x5eed), Vec::new(), 0.0);
    let draw = |_| {
        if deck.is_empty() {
            deck = Vec::from_iter((0..KINDS.len()).flat_map(|kind| vec![kind; KINDS[kind].weight]));
        }
        at += random.exponential(3.6e6 / an_hour);
        let span = match random.unit() {
            ..0.15 => 1.0 / 168.0,
            ..0.4 => 1.0 / 7.0,
            _ => 1.0,
        };
        let kind = deck.swap_remove(random.below(deck.len()));
        Question {
            at,
            kind,
            span: if KINDS[kind].has_rollup { 1.0 } else { span },
            is_recent: random.unit() < 0.5,
        }
    };
    (0..count).map(draw).collect()
}
