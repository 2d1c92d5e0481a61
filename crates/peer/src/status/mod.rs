//! The state of the cluster, found by asking: one peer of each cell asks its cell's peers what they lack.
//!
//! The catalog cannot say, since a peer that came back with an old or empty disk looks the same there. Whatever is not
//! known to be whole now is counted as degraded, because people switch off machines on the word of "0 degraded".
//! "Unreadable" is an alarm, so slow peers get more time before that is said: see `holders`.

mod holders;
mod lacking;
mod map;
mod progress;
mod rollout;
mod stutter;
mod trash;
mod zones;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use catalog::{CellId, Condition, FailureZone, GroupOutline, Hold, PeerInfo, Stripe, View, seniority};
use futures::future::join_all;
use layout::{PARITY, SlotSet, Snapshot, WIDTH};
use net::{PeerId, Request};
use rollup::Definition;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

pub(crate) use self::lacking::Looks;
pub use self::map::Map;
use self::map::Repairs;
pub(crate) use self::progress::Backlogs;
pub use self::progress::Behind;
pub use self::rollout::Rollout;
pub(crate) use self::stutter::Ticks;
use crate::{Error, Peer};

/// How long a peer has to answer, and how long one that asks others may be silent.
const PATIENCE: Duration = Duration::from_secs(1);
const RELAY_PATIENCE: Duration = Duration::from_millis(2500);
const RELAYS_TRIED: usize = 2;

#[derive(Clone, Debug, Serialize)]
pub struct Status {
    #[serde(skip)]
    pub at: Snapshot,
    /// The number of that.
    pub snapshot: u64,
    /// The cell of the peer that was asked.
    pub cell: u32,
    pub cells: usize,
    pub groups: usize,
    pub peers: PeerCounts,
    /// Those that the operator has named.
    pub zones: Vec<zones::ZoneStatus>,
    /// Where the peers are that `peers` names.
    pub whereabouts: Vec<Whereabouts>,
    pub stripes: StripeCounts,
    pub rollups: RollupStatus,
    pub mirrors: rebuild::Coverage,
    pub listeners: progress::ListenerStatus,
    pub catalog: CatalogStatus,
    /// The tables whose retention has been neither set again nor confirmed since a recovery.
    pub retentions_held: Vec<String>,
    /// The companions of tables of flows that keep their rows longer than those tables do, or whose tables were dropped.
    pub outliving_companions: Vec<String>,
    /// Why no table's rows expire until an administrator confirms.
    pub expiry_held: Option<Hold>,
    /// How far the clocks have moved beyond the time that was seen to pass. Rows expire that much later.
    pub clock_lead_seconds: i64,
    /// The time by which rows expire, since 1970. It is this peer's own until the clocks have been read.
    pub clock_seconds: i64,
    pub trash: Vec<trash::TrashEntry>,
    /// The texts of views and rollups in the trash. `None` if no voter has told.
    pub texts: Option<crate::texts::TextStatus>,
    /// From a recovery until what it gave up is purged.
    pub salvage: Option<crate::salvage::SalvageStatus>,
    pub versions: crate::upgrade::VersionStatus,
}

#[derive(Clone, Debug, Serialize)]
pub struct RollupStatus {
    pub names: Vec<String>,
    /// Closed stripes that wait to be rolled up, counted once for each rollup.
    pub pending: usize,
    /// Those that are no longer built, and why.
    pub abandoned: BTreeMap<String, String>,
    /// Those with a key or an aggregate that an earlier version computed otherwise, and that serves no query.
    pub outdated: Vec<String>,
}

#[derive(Clone, Debug, Serialize)]
pub struct PeerCounts {
    pub total: usize,
    pub up: usize,
    /// Those that did not answer.
    pub down: Vec<String>,
    /// Those that were told to stop, and have not started again.
    pub stopped: Vec<String>,
    pub draining: Vec<String>,
    /// Those whose disks are full or failing.
    pub full: Vec<String>,
    /// Those whose fragments go to others because their disks or links stay slow.
    pub slow: Vec<String>,
    /// Those that answer, but have kept standing still in the last 20 s.
    pub stuttering: Vec<String>,
}

/// How an operator finds a peer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Whereabouts {
    pub id: String,
    /// At which other peers reach it.
    pub address: String,
    pub domain: String,
    pub zone: Option<FailureZone>,
}

impl Whereabouts {
    fn of(peer: &PeerInfo) -> Whereabouts {
        let PeerInfo { id, address, domain, zone, .. } = peer.clone();
        Whereabouts { id: id.to_string(), address, domain, zone }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StripeCounts {
    pub total: usize,
    /// Those that could not survive four more losses. The unreadable ones are among them.
    pub degraded: usize,
    pub unreadable: usize,
    /// Those with a member that is down or draining, and no peer that may take its slot. They wait for new peers.
    pub stranded: usize,
    /// Those with two fragments in one failure domain, whose loss would count twice.
    pub crowded: usize,
    /// Those that not all 14 members have sealed yet.
    pub unsealed: usize,
    pub moving: usize,
}

#[derive(Clone, Debug, Serialize)]
pub struct CatalogStatus {
    pub leader: Option<String>,
    pub voters: Vec<String>,
    /// Whether a majority of the voters answered. If not, the rest is what this peer last knew.
    pub reachable: bool,
    /// Whether 9 of the 13 answered. If not, no query is answered and nothing can be committed: no append, no statement and no repair.
    pub writable: bool,
    /// Whether it could survive the loss of any four more failure domains. That takes 14 of them.
    pub robust: bool,
    /// Whether it is as safe as it can be: robust, or with fewer than 14 domains able to lose four more peers.
    pub complete: bool,
    /// An alarm: commits up to this snapshot were acknowledged and then lost.
    pub lost_snapshot: Option<u64>,
    /// A warning: the catalog takes so much of these voters' memory that they may pass their limit.
    pub outgrown: Vec<String>,
}

#[derive(Serialize, Deserialize)]
struct SurveyCell(CellId, Snapshot);

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Survey {
    /// Those that do not answer now, whether or not they are marked as down yet.
    pub silent: Vec<PeerId>,
    /// Those that once had a slot which an unreadable stripe lacks, and for how many stripes.
    pub sought: BTreeMap<PeerId, usize>,
    /// Those that have not said that they have all their fragments. The silent are among them.
    unsound: Vec<PeerId>,
    stuttering: Vec<PeerId>,
    outgrown: Vec<PeerId>,
    groups: Vec<GroupOutline>,
    pub stripes: StripeCounts,
    pending_rollups: usize,
    repairs: Repairs,
    trash: trash::Tally,
}

impl Request for SurveyCell {
    type Reply = Option<Survey>;
    const NAME: &'static str = "survey cell";
}

impl Peer {
    pub(crate) fn serve_status(&self) {
        self.serve_what_is_lacking();
        self.serve_progress();
        let peer = self.clone();
        self.0.net.serve(move |asker, SurveyCell(cell, snapshot)| {
            let peer = peer.clone();
            async move { Some(peer.survey(&*peer.view_soon(cell, snapshot, asker).await?).await) }
        });
    }

    /// `None` if this peer is behind, or follows another cell.
    async fn view_soon(&self, cell: CellId, snapshot: Snapshot, hint: PeerId) -> Option<Arc<View>> {
        let view = timeout(PATIENCE / 2, self.0.catalog.view_at(snapshot, Some(hint))).await.ok()?.ok();
        view.filter(|view| view.cell() == cell)
    }

    async fn survey(&self, view: &View) -> Survey {
        self.reckon(view, self.ask_holders(view).await, Self::survey_by).await.1
    }

    fn survey_by(view: &View, holders: &holders::Holders) -> Survey {
        let silent =
            view.peers_of(view.cell()).map(|peer| peer.id).filter(|&id| !holders.answered(id)).collect();
        let leaving = view.peers_of(view.cell()).filter(|peer| !peer.up || peer.draining);
        let leaving: Vec<_> = leaving.map(|peer| peer.id).collect();
        let crowded: BTreeSet<_> =
            view.groups().filter(|group| view.shares_domain(group)).map(|group| group.id).collect();
        let fragile = BTreeSet::from_iter(view.groups().filter(|it| view.is_fragile(it)).map(|it| it.id));
        let untold: BTreeMap<_, _> = view.groups().map(|group| (group.id, holders.untold(group))).collect();
        let (mut stripes, mut sought) = (StripeCounts::default(), BTreeMap::new());
        // So many stripes like this one lack the slots `now`, and have been counted as lacking those `before`.
        let mut count_losses = |stripe: &Stripe, count: usize, before: SlotSet, now: SlotSet| {
            let passes = |most| usize::from(before.len() <= most && now.len() > most) * count;
            stripes.degraded += if fragile.contains(&stripe.group) { 0 } else { passes(0) };
            stripes.unreadable += passes(PARITY);
            let is_sought = |slots: SlotSet, slot| slots.len() > PARITY && slots.contains(slot);
            for &(peer, _) in
                stripe.past.iter().filter(|&&(_, slot)| is_sought(now, slot) && !is_sought(before, slot))
            {
                *sought.entry(peer).or_default() += count;
            }
        };
        for cohort in view.cohorts() {
            count_losses(&cohort.sample(), cohort.tally.stripes, SlotSet::EMPTY, untold[&cohort.group]);
        }
        for (id, (group, slots)) in holders.lacked(view) {
            let stripe = view.stripe(id).expect("it was found in this view");
            count_losses(&stripe, 1, untold[&group], untold[&group].union(slots));
        }
        let mut is_stranded = catalog::by_placement(|stripe| {
            view.is_stranded(stripe, &leaving) && view.last_resort(stripe, &leaving, |_| true).is_none()
        });
        for cohort in view.cohorts() {
            let count = cohort.tally.stripes;
            stripes.total += count;
            stripes.stranded += usize::from(is_stranded(cohort)) * count;
            stripes.degraded += usize::from(fragile.contains(&cohort.group)) * count;
            stripes.crowded += usize::from(crowded.contains(&cohort.group)) * count;
        }
        stripes.unsealed = view.unsealed_stripes().len();
        stripes.moving = view.moving_stripes().filter(|it| !view.is_only_searched(it)).count();
        let (groups, pending_rollups) = (view.group_outlines(), view.pending_rollups());
        Survey {
            silent,
            sought,
            unsound: view
                .peers_of(view.cell())
                .map(|peer| peer.id)
                .filter(|&id| !holders.is_sound(id))
                .collect(),
            stuttering: holders.stuttering(),
            outgrown: holders.outgrown().collect(),
            groups,
            stripes,
            pending_rollups,
            repairs: Repairs::of(view, holders),
            trash: trash::Tally::of(view),
        }
    }

    /// Who may ask the peers of another cell for this one. The detector comes first, since it is connected to all the others.
    pub(crate) fn spokesmen(&self, view: &View, cell: CellId) -> Vec<PeerId> {
        let mut peers: Vec<_> = view.peers_of(cell).collect();
        peers.sort_by_cached_key(|peer| (!peer.up, self.0.net.health(peer.id), seniority(peer.id)));
        peers.iter().take(RELAYS_TRIED).map(|peer| peer.id).collect()
    }

    pub(crate) async fn survey_of(&self, view: &View, cell: CellId) -> Result<Survey, Error> {
        if cell == view.cell() {
            return Ok(self.survey(view).await);
        }
        for relay in self.spokesmen(view, cell) {
            let call = self.0.net.call(relay, SurveyCell(cell, view.snapshot()));
            tokio::select! {
                biased;
                reply = timeout(holders::LONG_PATIENCE + RELAY_PATIENCE, call) => if let Ok(Ok(Some(survey))) = reply {
                    return Ok(survey);
                },
                () = self.0.net.stays_silent(relay, RELAY_PATIENCE) => {}
            }
        }
        Ok(self.survey(&*self.0.catalog.cell_view(cell, view.snapshot()).await?).await)
    }

    /// Without the catalog it still answers, from what it last knew, and counts every stripe as degraded.
    pub async fn status(&self) -> Result<Status, Error> {
        Ok(self.survey_all().await?.0)
    }

    /// The status, and the view and the surveys of its cells that it was made from.
    async fn survey_all(&self) -> Result<(Status, Arc<View>, Vec<Survey>), Error> {
        let catalog = &self.0.catalog;
        let fresh = timeout(PATIENCE * 2, self.probably_fresh_view()).await.ok().and_then(Result::ok);
        let view = fresh.clone().unwrap_or_else(|| catalog.view());
        let surveys = join_all(view.cells().map(|cell| self.survey_of(&view, cell)));
        let lost = catalog.survey_lost_snapshot();
        let (robust, writable) =
            (timeout(PATIENCE * 2, catalog.robust()), timeout(PATIENCE * 2, catalog.writable()));
        let serving = view.peers().filter(|peer| peer.up && !peer.draining);
        let has_enough_domains = BTreeSet::from_iter(serving.map(|peer| &peer.domain)).len() >= WIDTH;
        let spare = timeout(PATIENCE * 2, catalog.has_arbiters_to_spare(has_enough_domains));
        let texts = async { timeout(PATIENCE, self.text_status(fresh.as_ref()?)).await.ok()? };
        let (surveys, (mirrors, listeners), robust, spare, writable, lost, texts) =
            tokio::join!(surveys, self.progress(&view), robust, spare, writable, lost, texts);
        let [robust, spare, writable] = [robust, spare, writable].map(|it| fresh.is_some() && it == Ok(true));
        let mut all = Survey::default();
        let surveys = surveys.into_iter().collect::<Result<Vec<_>, _>>()?;
        let up = view.peers().len().saturating_sub(surveys.iter().map(|it| it.silent.len()).sum());
        let complete = robust && spare;
        for Survey { silent, stuttering, stripes, pending_rollups, .. } in &surveys {
            all.pending_rollups += pending_rollups;
            all.silent.extend(silent);
            all.stuttering.extend(stuttering);
            all.stripes.total += stripes.total;
            all.stripes.degraded += if complete { stripes.degraded } else { stripes.total };
            all.stripes.unreadable += stripes.unreadable;
            all.stripes.stranded += stripes.stranded;
            all.stripes.crowded += stripes.crowded;
            all.stripes.unsealed += stripes.unsealed;
            all.stripes.moving += stripes.moving;
        }
        if fresh.is_none() && all.stripes.total == 0 {
            return Err(Error::NoQuorum);
        }
        let names = |wanted: fn(&PeerInfo) -> bool| {
            view.peers().filter(|peer| wanted(peer)).map(|peer| peer.id.to_string()).collect()
        };
        let troubled = BTreeSet::from_iter(all.silent.iter().chain(&all.stuttering));
        let is_named = |peer: &&PeerInfo| troubled.contains(&peer.id) || !peer.is_willing() || peer.stopping;
        let status = Status {
            at: view.snapshot(),
            snapshot: view.number_of(view.snapshot()),
            cell: view.cell().0,
            cells: view.cells().len(),
            groups: surveys.iter().map(|survey| survey.groups.len()).sum(),
            zones: zones::list(&view, &surveys, &catalog.voters()),
            whereabouts: view.peers().filter(is_named).map(Whereabouts::of).collect(),
            peers: PeerCounts {
                total: view.peers().len(),
                up,
                down: all.silent.iter().map(PeerId::to_string).collect(),
                stopped: names(|peer| peer.stopping),
                draining: names(|peer| peer.draining),
                full: names(|peer| peer.is_full()),
                slow: names(|peer| peer.condition == Condition::Slow),
                stuttering: all.stuttering.iter().map(PeerId::to_string).collect(),
            },
            stripes: all.stripes,
            mirrors,
            listeners,
            rollups: RollupStatus {
                names: view.rollups().map(|rollup| rollup.name.clone()).collect(),
                pending: all.pending_rollups,
                abandoned: view
                    .rollups()
                    .filter_map(|rollup| Some((rollup.name.clone(), rollup.abandoned.clone()?)))
                    .collect(),
                outdated: view
                    .rollups()
                    .filter(|it| {
                        Definition::from_bytes(&it.definition).is_some_and(|it| it.has_retired_parts())
                    })
                    .map(|rollup| rollup.name.clone())
                    .collect(),
            },
            retentions_held: view
                .retentions()
                .filter(|(_, retention)| retention.is_held)
                .filter_map(|(table, _)| Some(view.table_by_id(table)?.name.clone()))
                .collect(),
            outliving_companions: crate::companion::outliving(&view),
            // A jump is of no concern while nothing can expire.
            expiry_held: view.clock().hold().filter(|&hold| {
                hold == Hold::Recover || view.retentions().any(|(_, it)| it.period.is_some())
            }),
            clock_lead_seconds: view.clock().lead / 1_000_000,
            clock_seconds: view.clock().sure_time().map_or_else(
                || self.0.host.wall_clock().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs() as i64,
                |time| time / 1_000_000,
            ),
            trash: trash::list(&view, surveys.iter().map(|survey| &survey.trash)),
            texts,
            salvage: crate::salvage::SalvageStatus::of(&view),
            versions: crate::upgrade::VersionStatus::of(&view),
            catalog: CatalogStatus {
                leader: catalog.leader().map(|id| id.to_string()),
                voters: catalog.voters().iter().map(PeerId::to_string).collect(),
                reachable: fresh.is_some(),
                writable,
                robust: complete && has_enough_domains,
                complete,
                lost_snapshot: lost.or(view.alarmed_at()).map(|snapshot| view.number_of(snapshot)),
                outgrown: surveys.iter().flat_map(|it| &it.outgrown).map(PeerId::to_string).collect(),
            },
        };
        Ok((status, view, surveys))
    }
}
