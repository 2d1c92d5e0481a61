//! Finds a record's counts among the fields that can hold them.
//!
//! Each field means what its standard says, unless the operator has declared something else for the exporter. No value
//! decides what a field means. A delta of 0 gives way only to another delta, and a total of 0, which has never counted, to any field.

use super::fields::{Field, Fields, whole_number};
use crate::config::{CountsAre, Declared, OutgoingAre};
use crate::count::{Count, Counts, Meaning};

/// Why a flow is gone: it fell idle, its end was seen, it was ended by force, or the exporter had no room for it.
const LAST_REASONS: [u8; 4] = [IDLE_TIMEOUT, 3, 4, 5];
pub const IDLE_TIMEOUT: u8 = 1;
/// The active timeout.
const OTHER_REASONS: [u8; 1] = [2];
/// A firewall's events after which a connection is gone: it was deleted, or denied.
const LAST_EVENTS: [u8; 2] = [2, 3];
/// It was created, raised an alert, or was updated.
const OTHER_EVENTS: [u8; 3] = [1, 4, 5];
/// Of `biflowDirection` (RFC 5103, 6.3).
const DESTINATION_BEGAN: u8 = 2;

const NO_NEWS: Count = Count::delta(0);

/// A delta and its total.
type Counter = [Field; 2];
/// Each of these has bytes, and then packets.
const INCOMING: [Counter; 2] =
    [[Field::OctetDeltaCount, Field::OctetTotalCount], [Field::PacketDeltaCount, Field::PacketTotalCount]];
const OUTGOING: [Counter; 2] = [
    [Field::PostOctetDeltaCount, Field::PostOctetTotalCount],
    [Field::PostPacketDeltaCount, Field::PostPacketTotalCount],
];
const FRAMES: [Counter; 2] = [
    [Field::Layer2octetDeltaCount, Field::Layer2octetTotalCount],
    [Field::Layer2frameDeltaCount, Field::Layer2frameTotalCount],
];
/// What a firewall saw each end of a connection send.
const INITIATOR: [Field; 2] = [Field::InitiatorOctets, Field::InitiatorPackets];
const RESPONDER: [Field; 2] = [Field::ResponderOctets, Field::ResponderPackets];

/// What a record says of one direction.
#[derive(Clone, Copy)]
pub struct Way {
    pub counts: Counts,
    /// What it says went out, unless that is of the replies.
    pub outgoing: Counts,
}

pub struct Tally {
    pub forward: Way,
    pub reverse: Way,
    /// Whether the record says that its flow has ended, or that it has not.
    pub tells_of_its_end: bool,
    /// Whether the outgoing counts may be of replies that no row counts.
    pub needs_a_declaration: bool,
}

impl Tally {
    /// `back` has the record's fields of the way back.
    pub fn of(fields: &Fields, back: &Fields, declared: Declared) -> Self {
        let code = |name| fields.number(&[name]).filter(|&code: &u8| code != 0);
        // A code that no standard has says nothing.
        let is_last = |name, last: &[u8], others: &[u8]| {
            code(name).filter(|it| last.contains(it) || others.contains(it)).map(|it| last.contains(&it))
        };
        let has_ended = is_last(Field::FirewallEvent, &LAST_EVENTS, &OTHER_EVENTS)
            .or_else(|| is_last(Field::FlowEndReason, &LAST_REASONS, &OTHER_REASONS));
        let is_gone = code(Field::FirewallEvent).map(|_| has_ended == Some(true));
        let total = if has_ended == Some(true) { Meaning::Final } else { Meaning::Total };
        let read = |fields: &Fields, counters: [Counter; 2]| {
            counters.map(|counter| count(fields, counter, declared.counts, total))
        };
        let way = |fields: &Fields, outgoing: Counts| Way {
            counts: either(either(read(fields, INCOMING), outgoing), read(fields, FRAMES)),
            outgoing,
        };
        let (outgoing, none) = (read(fields, OUTGOING), [None; 2]);
        let are_replies = declared.outgoing == Some(OutgoingAre::Replies);
        let mut forward = way(fields, if are_replies { none } else { outgoing });
        let mut reverse = way(back, read(back, OUTGOING));
        reverse.counts = either(reverse.counts, if are_replies { outgoing } else { none });
        let differs =
            |(out, own): (Count, Count)| out.meaning == own.meaning && ![0, own.value].contains(&out.value);
        let needs_a_declaration =
            declared.outgoing.is_none() && outgoing[0].zip(forward.counts[0]).is_some_and(differs);

        let meaning = match (declared.counts, is_gone) {
            (CountsAre::Deltas, _) | (CountsAre::Standard, None) => Meaning::Delta,
            (CountsAre::Standard, Some(false)) => Meaning::Update,
            (CountsAre::Totals, _) | (CountsAre::Standard, Some(true)) => total,
        };
        let mut ends = [INITIATOR, RESPONDER].map(|end| end.map(|name| first_of(fields, &[name], meaning)));
        if code(Field::BiflowDirection) == Some(DESTINATION_BEGAN) {
            ends.reverse();
        }
        // A record with plain counts is of one direction, and the other direction has a record of its own.
        if forward.counts[0].is_none_or(|bytes| bytes.value == 0) {
            let is_idle = forward.counts[0] == Some(NO_NEWS) && meaning != Meaning::Delta;
            reverse.counts =
                either(reverse.counts, if is_idle { or_idle([Some(NO_NEWS); 2], ends[1]) } else { ends[1] });
        }
        forward.counts = either(forward.counts, ends[0]);

        let totals = |fields: &Fields, counters: [Counter; 2]| {
            counters.map(|[_, name]| first_of(fields, &[name], total))
        };
        let (own, replies) =
            if are_replies { (none, totals(fields, OUTGOING)) } else { (totals(fields, OUTGOING), none) };
        forward.counts = [totals(fields, INCOMING), own, totals(fields, FRAMES), ends[0]]
            .into_iter()
            .fold(forward.counts, or_idle);
        reverse.counts = [totals(back, INCOMING), totals(back, OUTGOING), totals(back, FRAMES), replies]
            .into_iter()
            .fold(reverse.counts, or_idle);
        Self { forward, reverse, tells_of_its_end: has_ended.is_some(), needs_a_declaration }
    }
}

/// The value that [`Fields::number`] takes.
fn first_of(fields: &Fields, names: &[Field], meaning: Meaning) -> Option<Count> {
    let value = fields.number(names)?;
    if meaning == Meaning::Delta {
        return Some(Count::delta(value));
    }
    let mut values = names.iter().filter_map(|&name| fields.bytes(name));
    let field = values.find(|bytes| whole_number(bytes) == Some(value))?;
    Some(Count { value, meaning, bits: 8 * field.len() as u8 })
}

/// A delta of 0 beside a total is that of an idle flow.
fn count(fields: &Fields, [delta, total]: Counter, are: CountsAre, of_a_total: Meaning) -> Option<Count> {
    let of = |names: &[Field], meaning| first_of(fields, names, meaning);
    match are {
        CountsAre::Standard => of(&[delta], Meaning::Delta).or_else(|| of(&[total], of_a_total)),
        CountsAre::Deltas => of(&[delta, total], Meaning::Delta),
        CountsAre::Totals => of(&[total, delta], of_a_total),
    }
}

fn either(first: Counts, second: Counts) -> Counts {
    [0, 1].map(|unit| match (first[unit], second[unit]) {
        (Some(Count { value: 0, meaning, .. }), Some(other))
            if other.meaning == meaning || other.value > 0 && meaning != Meaning::Delta =>
        {
            Some(other)
        }
        (first, second) => first.or(second),
    })
}

/// Keeps what a record says beside a delta of 0.
fn or_idle(counts: Counts, others: Counts) -> Counts {
    [0, 1].map(|unit| match (counts[unit], others[unit]) {
        (Some(NO_NEWS), Some(other @ Count { value: 1.., .. })) => {
            Some(Count { meaning: Meaning::Idle, ..other })
        }
        (count, _) => count,
    })
}
