//! Until version 5 is active, no report has a note. A flow that ran then may have wraps that nothing will add.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use layout::{Table, TableId};
use peer::{Changeover, Peer};
use tokio::time::timeout;

use super::books::{Books, PAGE, SLACK};
use crate::additions::Additions;
use crate::counters::{Counters, Loss};
use crate::record::{Content, Flow, Record};

/// A listener's queue fills meanwhile.
const PATIENCE: Duration = Duration::from_secs(10);

const PORTS: [&str; 2] = ["src_port", "dst_port"];

/// A table's answer to [`Books::unnoted`], once a flow has needed that.
#[derive(Default)]
pub struct Unnoted(Option<(TableId, Vec<[Option<i64>; 3]>)>);

fn may_be_of(flow: &Flow, &[latest, source, destination]: &[Option<i64>; 3]) -> bool {
    let fits = |port: Option<i64>, own: Option<u16>| port.is_none() || port == own.map(i64::from);
    fits(source, flow.src_port)
        && fits(destination, flow.dst_port)
        && flow.started.zip(latest).is_none_or(|(start, latest)| start.micros() - SLACK <= latest)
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
            let answer = timeout(PATIENCE, books.unnoted(ports)).await.ok().and_then(Result::ok);
            self.0 = answer.map(|mut reports| {
                // The last of a full page stands for all earlier ones.
                reports.get_mut(PAGE - 1).into_iter().for_each(|[_, ports @ ..]| *ports = [None; 2]);
                (table.id, reports)
            });
        }
        for Record { content, sender, .. } in batch {
            if let Content::Flow(flow) = content
                && is_older(flow)
                && self.0.as_ref().is_none_or(|(_, reports)| reports.iter().any(|it| may_be_of(flow, it)))
                && flow.leave_out_final_totals()
            {
                counters.lose_one(Loss::BeforeUpgrade, *sender);
            }
        }
    }
}
