//! The statements that are running on all peers, and what each has cost so far.
//!
//! Queries pay nothing for this: no reply carries a cost. Each peer notes its own part, and all are asked twice, through one peer of
//! each cell. First they say what they are the root of, and then what those queries have cost them.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use catalog::CellId;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use net::{PeerId, Request};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::RunningQuery;
use crate::{Error, Fingerprint, Peer, Permit};

const PATIENCE: Duration = Duration::from_secs(1);
/// The oldest are kept.
const MOST_LISTED: usize = 500;

#[derive(Debug, Serialize, Deserialize)]
pub struct Listing {
    /// The oldest first.
    pub queries: Vec<CostedQuery>,
    /// How many more are running.
    pub more: usize,
    /// The peers that did not answer.
    pub silent: Vec<String>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct CostedQuery {
    #[serde(flatten)]
    pub query: RunningQuery,
    /// On all peers together.
    pub cpu_ms: u64,
    pub network_bytes: u64,
}

#[derive(Clone, Serialize, Deserialize)]
enum Question {
    Statements { only: Option<Fingerprint> },
    Costs { queries: BTreeSet<u64> },
}

impl Request for Question {
    type Reply = Findings;
    const NAME: &'static str = "running.ask";
}

#[derive(Serialize, Deserialize)]
struct AskCell(CellId, Question);

impl Request for AskCell {
    type Reply = Findings;
    const NAME: &'static str = "running.ask_cell";
}

#[derive(Default, Serialize, Deserialize)]
struct Findings {
    /// Each with the ids of its queries.
    statements: Vec<(RunningQuery, Vec<u64>)>,
    more: usize,
    cpu_micros: BTreeMap<u64, u64>,
    bytes: BTreeMap<u64, u64>,
    answered: BTreeSet<PeerId>,
}

fn add_up(sums: &mut BTreeMap<u64, u64>, parts: impl IntoIterator<Item = (u64, u64)>) {
    for (query, part) in parts {
        let sum = sums.entry(query).or_default();
        *sum = sum.saturating_add(part);
    }
}

impl Findings {
    async fn of_all(calls: impl Iterator<Item = impl Future<Output = Option<Findings>>>) -> Findings {
        let (mut replies, mut all) = (FuturesUnordered::from_iter(calls), Findings::default());
        while let Some(reply) = replies.next().await {
            let Findings { statements, more, cpu_micros, bytes, answered } = reply.unwrap_or_default();
            all.statements.extend(statements);
            all.statements.sort_by_key(|(statement, _)| Reverse(statement.elapsed_ms));
            all.more += more + all.statements.len().saturating_sub(MOST_LISTED);
            all.statements.truncate(MOST_LISTED);
            add_up(&mut all.cpu_micros, cpu_micros);
            add_up(&mut all.bytes, bytes);
            all.answered.extend(answered);
        }
        all
    }
}

impl Peer {
    pub async fn queries_everywhere(&self, permit: Permit) -> Result<Listing, Error> {
        let only = self.confined_to(permit).await?;
        let Findings { statements, more, answered, .. } = self.ask_all(Question::Statements { only }).await;
        let queries = BTreeSet::from_iter(statements.iter().flat_map(|(_, ids)| ids).copied());
        let costs = if queries.is_empty() {
            Findings::default()
        } else {
            self.ask_all(Question::Costs { queries }).await
        };
        let with_cost = |(query, ids): (RunningQuery, Vec<u64>)| {
            let sum = |parts: &BTreeMap<u64, u64>| ids.iter().filter_map(|id| parts.get(id)).sum::<u64>();
            CostedQuery { query, cpu_ms: sum(&costs.cpu_micros) / 1000, network_bytes: sum(&costs.bytes) }
        };
        let view = self.0.catalog.view();
        let silent = view.peers().filter(|peer| !answered.contains(&peer.id)).map(|peer| peer.id.to_string());
        Ok(Listing {
            queries: statements.into_iter().map(with_cost).collect(),
            more,
            silent: silent.collect(),
        })
    }

    pub(crate) fn serve_listings(&self) {
        let (peer, relay) = (self.clone(), self.clone());
        self.0.net.serve(move |_, question: Question| std::future::ready(peer.find(question)));
        self.0.net.serve(move |_, AskCell(cell, question)| relay.clone().ask_peers_of(cell, question));
    }

    async fn ask_all(&self, question: Question) -> Findings {
        let (view, question) = (&self.0.catalog.view(), &question);
        let ask = |cell| async move {
            for relay in if cell == view.cell() { vec![self.id()] } else { self.spokesmen(view, cell) } {
                let call = self.0.net.call(relay, AskCell(cell, question.clone()));
                if let Ok(Ok(findings)) = timeout(2 * PATIENCE, call).await {
                    return Some(findings);
                }
            }
            None
        };
        Findings::of_all(Vec::from_iter(view.cells().map(ask)).into_iter()).await
    }

    async fn ask_peers_of(self, cell: CellId, question: Question) -> Findings {
        let (net, question) = (&self.0.net, &question);
        let peers = Vec::from_iter(self.0.catalog.view().peers_of(cell).map(|peer| peer.id));
        let ask = |peer| async move { timeout(PATIENCE, net.call(peer, question.clone())).await.ok()?.ok() };
        Findings::of_all(peers.into_iter().map(ask)).await
    }

    fn find(&self, question: Question) -> Findings {
        let mut own = Findings { answered: [self.id()].into(), ..Findings::default() };
        match question {
            Question::Statements { only } => own.statements = self.statements_open_to(only),
            Question::Costs { queries } => {
                let is_wanted = |(query, _): &(u64, u64)| queries.contains(query);
                let cpu = self
                    .0
                    .host
                    .cpu_by_query()
                    .into_iter()
                    .map(|(query, cpu)| (query, cpu.as_micros() as u64));
                add_up(&mut own.cpu_micros, cpu.filter(is_wanted));
                add_up(&mut own.bytes, self.0.net.bytes_by_query().into_iter().filter(is_wanted));
            }
        }
        own
    }
}
