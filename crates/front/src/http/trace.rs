//! `stats.trace`: which peers' replies made an answer, and which were done without.

use layout::Slot;
use net::PeerId;
use peer::CellId;
use query::{Decoding, Report};
use serde_json::{Value, json};

pub fn in_json(root: PeerId, report: &Report) -> Value {
    let leads = report.leads.iter().map(|(lead, tasks)| json!({"peer": lead.to_string(), "tasks": tasks}));
    json!({
        "root": root.to_string(),
        "rounds": report.rounds,
        "decodings": report.decodings.iter().map(|it| decoding(it, report)).collect::<Value>(),
        "more_decodings": report.more_decodings,
        "leads": leads.collect::<Value>(),
        "bypassed": report.bypassed.iter().map(PeerId::to_string).collect::<Value>(),
    })
}

fn decoding(decoding: &Decoding, report: &Report) -> Value {
    let members = report.members.get(&decoding.group);
    let reply = |(place, slot): (usize, Slot)| {
        let fate = match slot {
            _ if decoding.decoded.contains(slot) => "decoded",
            _ if decoding.checked.contains(slot) => "checked",
            _ => "ignored",
        };
        // A group that was formed while the query ran has no names here.
        let peer = members.and_then(|members| members.get(place)).map(PeerId::to_string);
        json!({"peer": peer, "fate": fate, "parity": decoding.parity.contains(slot)})
    };
    json!({
        "group": decoding.group.0,
        "cell": CellId::of_group(decoding.group).to_string(),
        "rollup": decoding.rollup,
        "stripes": decoding.stripes,
        "replies": Slot::all().enumerate().map(reply).collect::<Value>(),
    })
}
