//! Until version 5 is active, no report has a note. A flow that ran then may have wraps that nothing will add.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use layout::{Table, TableId};
use peer::{Changeover, Peer};
use tokio::time::timeout;

use super::books::{Books, NO_PORT, PAGE, SLACK};
use crate::additions::Additions;
use crate::counters::{Counters, Loss};
use crate::record::{Content, Flow, Record, Time};

/// A listener's queue fills meanwhile.
const PATIENCE: Duration = Duration::from_secs(10);
const PORTS: [&str; 2] = ["src_port", "dst_port"];

/// A table's reports of running flows without notes, once a flow has needed those.
#[derive(Default)]
pub struct Unnoted(Option<(TableId, Vec<Reports>)>);

/// Those between two ports. What is not known is `None`.
struct Reports {
    ports: [Option<i64>; 2],
    latest: Option<i64>,
    /// Whether a last record has followed them. A flow without a start has only this to show that it is a later one.
    have_ended: bool,
}

impl Reports {
    async fn all_of(books: Books<'_>, ports: [Option<&str>; 2]) -> Option<Vec<Self>> {
        let ask = async |kinds| timeout(PATIENCE, books.unnoted(kinds, ports)).await.ok()?.ok();
        let (running, ends) = tokio::join!(ask("'total', 'update'"), ask("'final'"));
        let ends = BTreeMap::from_iter(ends.into_iter().flatten().map(|[end, ports @ ..]| (ports, end)));
        let of_ports = |(place, [latest, ports @ ..]): (usize, [Option<i64>; 3])| {
            // The last of a full page stands for all earlier ones.
            let ports = if place + 1 == PAGE { [None; 2] } else { ports };
            let have_ended = latest.is_some() && ends.get(&ports).is_some_and(|&end| end >= latest);
            Self { ports, latest, have_ended }
        };
        Some(running?.into_iter().enumerate().map(of_ports).collect())
    }

    fn may_be_of(&self, flow: &Flow) -> bool {
        let own = [flow.src_port, flow.dst_port].map(|port| port.map_or(NO_PORT, i64::from));
        let follows = |start: Time| self.latest.is_some_and(|latest| start.micros() - SLACK > latest);
        self.ports.iter().zip(own).all(|(port, own)| port.is_none_or(|port| port == own))
            && !flow.started.map_or(self.have_ended, follows)
    }
}

fn is_open(flow: &Flow) -> bool {
    flow.sighting.as_ref().is_some_and(|it| it.is_open) && !flow.is_counted_in_part
}

impl Unnoted {
    pub fn may_concern(batch: &[Record]) -> bool {
        batch.iter().filter_map(Record::flow).any(is_open)
    }

    /// Leaves out the final totals that may hide a wrap, if the table may have reports of their flows from before its notes'
    /// `changeover`. `started` is the listener's start.
    pub async fn leave_out_their_flows(
        &mut self,
        batch: &mut [Record],
        (peer, table, additions): (&Peer, &Arc<Table>, &Additions),
        (changeover, started): (Changeover, SystemTime),
        counters: &Counters,
    ) {
        let is_older = |flow: &Flow| is_open(flow) && !flow.began.surely_follows(changeover, started);
        let Some(books) = Books::of(peer, table) else { return };
        if changeover == Changeover::Awaited || !batch.iter().filter_map(Record::flow).any(is_older) {
            return;
        }
        if self.0.as_ref().is_none_or(|it| it.0 != table.id) {
            let ports = PORTS.map(|name| additions.columns().all(|added| added != name).then_some(name));
            self.0 = Reports::all_of(books, ports).await.map(|reports| (table.id, reports));
        }
        for Record { content, sender, .. } in batch {
            if let Content::Flow(flow) = content
                && is_older(flow)
                && self.0.as_ref().is_none_or(|(_, reports)| reports.iter().any(|it| it.may_be_of(flow)))
                && flow.leave_out_final_totals()
            {
                counters.lose_one(Loss::BeforeUpgrade, *sender);
                let reports = self.0.iter_mut().flat_map(|it| &mut it.1);
                reports.for_each(|it| it.have_ended |= it.may_be_of(flow));
            }
        }
    }
}
