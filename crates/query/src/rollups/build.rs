//! Extending, merging, trimming and mending a cell's chain of one rollup.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use aggregate::{Ask, Job, Reply};
use catalog::{Build, BuildId, Command, Group, Rechain, Rollup, Run, SheetSize, StripeRef, View};
use code::{DATA, PARITY};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use host::Priority;
use layout::{Slot, StripeId, Summary, Table};
use net::{Health, Request};
use rollup::{Cells, Definition, MOST_LINES, Names, Sheet};
use tokio::time::{Instant, timeout};

use super::cover::{NO_TIME, codeword, decode, position};
use super::store::Leaf;
use super::trim::Trim;
use super::{Merge, Put, Read};
use crate::error::{Failure, unable};
use crate::plan::Span;
use crate::protocol::{Aim, Origin, Round};
use crate::quorum::{Quorum, first_ten};
use crate::relay::{Relay, Wanted};
use crate::{Node, Options, memory};

/// A new build may have so many rows even if each is a cell by itself. That bounds the builder's memory.
const BUILD_ROWS: u64 = 2_000_000;
/// It may have up to this many, if the last build shows that they will make no more than [`NEW_LINES`].
const MOST_BUILD_ROWS: u64 = 16_000_000;
const NEW_LINES: u64 = 80_000;
/// Those sizes are for this budget, of which a builder needs so much for all else. With less, builds shrink in step.
const USUAL_BUDGET: usize = 192 << 20;
const OTHER_USES: usize = 32 << 20;
/// Making sheets of a reply takes so many times its bytes.
const ENCODING_COPIES: usize = 3;
/// Each bucket is a line at least, so stripes that may have more between them are not built together.
const BUILD_BUCKETS: u64 = 250_000;
/// The most lines in a merged build, which bounds a member's.
const MERGED_LINES: u64 = 250_000;
/// The most lines that go into a merge. Late rows make builds overlap, so these can be many more than come out.
const MERGING_LINES: u64 = 4 * MERGED_LINES;
/// The most stripes in a new build, however small they are.
const BUILD_STRIPES: usize = 4096;
/// The stripes behind one that the rollup cannot hold are often like it. So they are tried singly, up to so many in one step.
const MOST_UNFIT: usize = 32;
/// Builds are merged this many at a time, or more.
const MERGED_BUILDS: usize = 4;
/// A member that has stalled for this long, or is this far behind the tenth, is left to mend its sheets later.
const GRACE: Duration = Duration::from_millis(200);

pub(super) struct Chain<'a> {
    pub node: &'a Node,
    pub view: &'a View,
    /// The home that keeps it.
    pub group: &'a Group,
    pub rollup: &'a Rollup,
}

impl Chain<'_> {
    pub fn builds(&self) -> &[Arc<Build>] {
        self.view.chain(self.rollup.id)
    }

    /// Takes one step towards a chain that covers every stripe in few builds.
    pub async fn advance(&self) -> Result<(), Failure> {
        let definition = Definition::from_bytes(&self.rollup.definition).ok_or(Failure::Unable)?;
        if let Some(trim) = Trim::due(self.view, self.rollup, definition.width) {
            return self.trim(trim).await;
        }
        let keep = merge_from(self.builds(), definition.width);
        if keep < self.builds().len() {
            let parts = keep..self.builds().len();
            let merged = self.merge(&self.builds()[keep..], None).await?;
            return self.rechain(parts, Some(merged)).await;
        }
        if let Some(change) = self.shorter_list() {
            return self.propose(Command::Rechain(change)).await;
        }
        let is_in_reach = |stripe: &StripeRef| {
            self.view.group(stripe.group).is_some_and(|group| self.view.has_ten_up(group))
        };
        let (mut most, mut passed_over, mut unfit) = (next_rows(self.builds()), BTreeSet::new(), 0);
        loop {
            let (mut rows, mut together) = (0, Summary::default());
            let fits = |stripe: &StripeRef| {
                together.merge(&stripe.summary);
                let buckets = most_buckets(&together, definition.width).min(together.rows);
                let fits = rows == 0 || together.rows <= most && buckets <= BUILD_BUCKETS;
                rows += if fits { stripe.summary.rows } else { 0 };
                fits
            };
            let waiting = self.view.unrolled(self.rollup).filter(is_in_reach);
            let waiting = waiting.filter(|stripe| !passed_over.contains(&stripe.id));
            let mut stripes = Vec::from_iter(waiting.take(BUILD_STRIPES).take_while(fits));
            stripes.reverse();
            if stripes.is_empty() {
                return if passed_over.len() == unfit { Ok(()) } else { Err(Failure::Unable) };
            }
            match self.extend(definition.clone(), &stripes).await {
                Ok(lost) if lost.is_empty() => return Ok(()),
                // One group's loss must not hold up the whole cell's chain.
                Ok(lost) => {
                    let before = passed_over.len();
                    passed_over.extend(lost);
                    if passed_over.len() == before {
                        return Err(Failure::Unable);
                    }
                }
                // The same stripes might never fit a peer with a small budget. And the rollup may be able to hold all but one.
                Err(Failure::NoMemory | Failure::Busy | Failure::Data(_)) if stripes.len() > 1 => {
                    most = rows / 2
                }
                // Its keys may be too many only with those of the rows that have expired.
                Err(Failure::Data(aggregate::Error::UnfitRollup(_)))
                    if self.builds().iter().any(|build| build.trimmed) =>
                {
                    return self.start_afresh().await;
                }
                Err(Failure::Data(why)) if self.view.gate().floor >= format::V5 => {
                    let (stripe, why) = (stripes[0].id, why.without_values());
                    tracing::info!(rollup = self.rollup.name, %stripe, %why, "a rollup passes over a stripe");
                    self.propose(Command::PassOver { rollup: self.rollup.id, stripe, why }).await?;
                    passed_over.insert(stripe);
                    (most, unfit) = (0, unfit + 1);
                    if unfit == MOST_UNFIT {
                        return Ok(());
                    }
                }
                Err(Failure::Data(why)) => {
                    let why = why.without_values();
                    tracing::info!(rollup = self.rollup.name, %why, "abandoning a rollup");
                    let abandon = Command::AbandonRollup { rollup: self.rollup.id, why };
                    return self.propose(abandon).await;
                }
                Err(failure) => return Err(failure),
            }
        }
    }

    /// A build of catalog 22 lists each of its stripes. This puts the same build in its place, with its runs joined.
    fn shorter_list(&self) -> Option<Rechain> {
        let builds = self.builds().iter().enumerate();
        builds.filter(|(_, build)| build.stripes > 1 && build.runs.len() == build.stripes).find_map(
            |(place, build)| {
                let change = self.view.rechain(
                    self.group.id,
                    self.rollup.id,
                    place..place + 1,
                    Some(Build::clone(build)),
                );
                change
                    .build
                    .as_ref()
                    .is_some_and(|joined| joined.runs.len() < build.runs.len())
                    .then_some(change)
            },
        )
    }

    /// Adds a build of `stripes`, unless it returns some of them that are lost.
    async fn extend(
        &self,
        definition: Definition,
        stripes: &[StripeRef<'_>],
    ) -> Result<Vec<StripeId>, Failure> {
        let table = self.view.table_by_id(self.rollup.table).ok_or(Failure::Dropped)?;
        let (summary, are_several) = (total(stripes.iter().map(|stripe| stripe.summary)), stripes.len() > 1);
        if are_several
            && summary.rows > within(self.node.host.memory().usage().budget, next_rows(self.builds()))
        {
            return Err(Failure::NoMemory);
        }
        let unfit = move |error| match error {
            rollup::Error::TooLong if are_several => Failure::Data(aggregate::Error::TooLarge),
            // These quote no value, so status may show them.
            rollup::Error::TooLong | rollup::Error::TooWide => {
                Failure::Data(aggregate::Error::UnfitRollup(error.to_string()))
            }
            _ => Failure::Data(aggregate::Error::Invalid(error.to_string())),
        };
        // Merely gathering so many buckets could fail for want of memory, and be tried again for ever.
        if most_buckets(&summary, definition.width).min(summary.rows) > MOST_LINES as u64 {
            let job = Arc::new(definition.counting_job(table));
            let states = match self.gather(table, &job, stripes).await? {
                Ok(reply) => reply.into_partial(&job)?.into_parts().1,
                Err(lost) => return Ok(lost),
            };
            if states.first().ok_or(Failure::Unable)?.estimate()? > MOST_LINES as u64 {
                return Err(unfit(rollup::Error::TooLong));
            }
        }
        let known = match self.builds() {
            [] => None,
            builds => {
                // The first is read in any case, as it tells how many sheets there are.
                let named =
                    builds[1..].iter().filter(|build| build.sheets.iter().any(|sheet| sheet.names > 0));
                let named: Vec<_> = builds[..1].iter().chain(named).cloned().collect();
                Some(self.read(Read::all_sheets(self.group.id, &named, Some(NO_TIME)), false).await?)
            }
        };
        let job = Arc::new(definition.job(table));
        let reply = match self.gather(table, &job, stripes).await? {
            Ok(reply) => reply,
            Err(lost) => return Ok(lost),
        };

        let room = memory::to_go_on(self.node, reply.bytes() * ENCODING_COPIES).await?;
        let encode = move || {
            let known = match known {
                Some(quorum) => decode(&quorum)?.into_iter().map(|cells| cells.names).collect(),
                None => vec![Names::default(); definition.sheets()],
            };
            let sheets = Cells::of(&definition, reply.into_partial(&job)?, &job, &known).map_err(unfit)?;
            let coded = sheets.iter().map(Cells::encode).collect::<Result<Vec<_>, _>>().map_err(unfit)?;
            Ok::<_, Failure>((
                sheets.iter().map(|cells| cells.names.count() as u32).collect::<Vec<_>>(),
                coded,
            ))
        };
        let (names, coded) = self.node.host.compute(Priority::Background, encode).await?;
        drop(room);

        let id = BuildId(self.node.host.random());
        let put = |slot: Slot| {
            let sheets = coded.iter().map(|sheet| sheet[usize::from(position(slot).0)].clone()).collect();
            Put(Leaf { build: id, slot, sheets })
        };
        let lines = self.tell_members(put).await?;
        let build = Build {
            id,
            builder: self.node.net.me(),
            runs: stripes.iter().map(|stripe| Run::from(stripe.id)).collect(),
            stripes: stripes.len(),
            summary,
            last: stripes.iter().map(|stripe| stripe.last).max().unwrap_or_default(),
            sheets: names.into_iter().zip(lines).map(|(names, lines)| SheetSize { names, lines }).collect(),
            trimmed: false,
        };
        let end = self.builds().len();
        self.rechain(end..end, Some(build)).await.map(|()| Vec::new())
    }

    /// The inner error names the stripes that are lost, or have narrow names.
    async fn gather(
        &self,
        table: &Arc<Table>,
        job: &Arc<Job>,
        stripes: &[StripeRef<'_>],
    ) -> Result<Result<Reply, Vec<StripeId>>, Failure> {
        let narrow = Vec::from_iter(stripes.iter().filter(|it| it.name().is_narrow()).map(|it| it.id));
        if !narrow.is_empty() {
            return Ok(Err(narrow));
        }
        let claim = flow::Claim {
            query: flow::TokenTag::default().query_id(self.node.host.random()),
            ..<_>::default()
        };
        let options = Options { no_rollups: true, background: true, ..Options::default() };
        let round = Round {
            origin: Origin { claim, round: 0, options },
            cell: self.view.cell(),
            snapshot: self.view.snapshot(),
            altered: table.schema.altered(),
            job: job.clone(),
            ask: Arc::new(Ask::All),
            earlier: None,
            aim: Aim::Read,
            is_repeated: false,
        };
        let wanted = stripes.iter().filter_map(|stripe| Wanted::at(stripe, round.snapshot)).collect();
        let relay = Relay::new(self.node, &round, self.view, table);
        let mut gathered = relay.scan(self.view, wanted).await?;
        if !gathered.lost.is_empty() {
            return Ok(Err(gathered.lost_stripes));
        }
        gathered.merge(self.node).await?;
        gathered.replies.pop().map(Ok).ok_or(Failure::Unable)
    }

    async fn trim(&self, Trim { parts, span, runs, stripes, summary }: Trim) -> Result<(), Failure> {
        // A merge needs ten members that have the sheets. Dropping a chain that covers nothing needs none.
        if self.builds().iter().all(|build| self.view.stripes_left(self.rollup.table, build) == 0) {
            return self.start_afresh().await;
        }
        let merged = self.merge(&self.builds()[parts.clone()], Some(span)).await?;
        self.rechain(parts, Some(Build { runs, stripes, summary, trimmed: true, ..merged })).await
    }

    /// Has the members add up `parts`, or just their buckets that start within `span`.
    async fn merge(&self, parts: &[Arc<Build>], span: Option<Span>) -> Result<Build, Failure> {
        let merge = Merge {
            parts: Read::all_sheets(self.group.id, parts, span),
            into: BuildId(self.node.host.random()),
        };
        let lines = self.tell_members(|_| merge.clone()).await?;
        let names = |sheet: usize| parts.iter().map(|part| part.sheets[sheet].names).sum();
        Ok(Build {
            id: merge.into,
            builder: self.node.net.me(),
            runs: parts.iter().flat_map(|part| part.runs.iter().copied()).collect(),
            stripes: parts.iter().map(|part| part.stripes).sum(),
            summary: total(parts.iter().map(|part| part.summary)),
            last: parts.iter().map(|part| part.last).max().unwrap_or_default(),
            sheets: (0..).zip(lines).map(|(sheet, lines)| SheetSize { names: names(sheet), lines }).collect(),
            trimmed: parts.iter().any(|part| part.trimmed),
        })
    }

    /// Rebuilds this member's sheets of a build from ten others'. It is [`Failure::Missing`] if there are not ten.
    pub async fn mend(&self, build: &Arc<Build>, slot: Slot, has_waited: bool) -> Result<(), Failure> {
        let read = Read::all_sheets(self.group.id, std::slice::from_ref(build), None);
        let quorum = self.read(read, has_waited).await?;
        let count = build.sheets.len();
        let rebuild = move || {
            let sheet = |sheet| {
                let ten = *codeword(&quorum, sheet).first_chunk().ok_or(Failure::Unable)?;
                Sheet::rebuild(&ten, position(slot)).map_err(unable)
            };
            (0..count).map(sheet).collect::<Result<_, _>>()
        };
        let sheets = self.node.host.compute(Priority::Background, rebuild).await?;
        self.node.rollups.put(Leaf { build: build.id, slot, sheets }).await
    }

    /// Starts the chain afresh if five members have lost what is asked for. Those that are down count too, once the
    /// asker `has_waited` for them, and if enough are left to keep a new chain.
    async fn read(&self, read: Read, has_waited: bool) -> Result<Quorum<Vec<Sheet>>, Failure> {
        let shortfall = match first_ten(self.node, self.group, &read).await {
            Ok(quorum) => return Ok(quorum),
            Err(shortfall) => shortfall,
        };
        let is_gone = |&(peer, slot): &(_, Slot)| {
            !self.view.is_up(peer) && shortfall.present.iter().all(|(present, _)| *present != slot)
        };
        let gone = catalog::seats(&self.group.members).filter(is_gone).count();
        let given_up = if has_waited && self.view.has_ten_up(self.group) { gone } else { 0 };
        if shortfall.lacking + given_up > PARITY {
            self.start_afresh().await?;
        }
        Err(Failure::Missing(Vec::new()))
    }

    /// Has every member that answers keep its sheets. Returns their numbers of lines if ten did.
    async fn tell_members<R>(&self, request: impl Fn(Slot) -> R) -> Result<Vec<u32>, Failure>
    where
        R: Request<Reply = Result<Vec<u32>, Failure>>,
    {
        let net = &self.node.net;
        let has_ten =
            self.group.members.iter().filter(|&&peer| net.health(peer) == Health::Up).count() >= DATA;
        let tell = |(peer, slot)| {
            let call = net.call(peer, request(slot));
            let given_up = async move {
                tokio::time::sleep(GRACE).await;
                if has_ten { net.stalled(peer).await } else { net.stays_silent(peer, GRACE).await }
            };
            async move {
                tokio::select! {
                    reply = call => reply.ok()?.ok(),
                    () = given_up => None,
                }
            }
        };
        let began = Instant::now();
        let mut calls: FuturesUnordered<_> = catalog::seats(&self.group.members).map(tell).collect();
        let mut ten: Vec<_> = calls.by_ref().filter_map(std::future::ready).take(DATA).collect().await;
        // The whole cell's chain would otherwise go at the pace of one slow member.
        _ = timeout(began.elapsed().max(GRACE), calls.count()).await;
        (ten.len() == DATA).then(|| ten.swap_remove(0)).ok_or(Failure::Unable)
    }

    async fn start_afresh(&self) -> Result<(), Failure> {
        self.rechain(0..self.builds().len(), None).await
    }

    async fn rechain(&self, replace: Range<usize>, build: Option<Build>) -> Result<(), Failure> {
        self.propose(Command::Rechain(self.view.rechain(self.group.id, self.rollup.id, replace, build))).await
    }

    /// A refusal means that another builder came first, which is as good.
    async fn propose(&self, command: Command) -> Result<(), Failure> {
        let (snapshot, _) = self.node.catalog.propose(command).await?;
        self.node.catalog.view_at(snapshot, None).await?;
        Ok(())
    }
}

fn total(summaries: impl Iterator<Item = Summary>) -> Summary {
    let merge = |mut total: Summary, more: Summary| {
        total.merge(&more);
        total
    };
    summaries.reduce(merge).expect("a build has stripes")
}

fn lines_of(build: &Build) -> u64 {
    build.sheets.iter().map(|sheet| u64::from(sheet.lines)).sum()
}

/// With one for the rows that have no time.
fn most_buckets(summary: &Summary, width: i64) -> u64 {
    summary.time.map_or(0, |(lo, hi)| hi.abs_diff(lo) / width as u64 + 2) + 1
}

/// How many rows the next build may have.
fn next_rows(chain: &[Arc<Build>]) -> u64 {
    let last = chain.last().filter(|build| lines_of(build) <= NEW_LINES);
    let rows = last.map_or(0, |build| build.summary.rows.saturating_mul(NEW_LINES) / lines_of(build).max(1));
    rows.clamp(BUILD_ROWS, MOST_BUILD_ROWS)
}

/// How many of those `rows` a builder with this `budget` of memory takes on.
fn within(budget: usize, rows: u64) -> u64 {
    let spare = |budget: usize| budget.saturating_sub(OTHER_USES) as u64;
    rows * spare(budget.min(USUAL_BUDGET)) / spare(USUAL_BUDGET)
}

/// Where the builds that should be merged begin. Each is no larger than all after it together, so a
/// chain's length, and how often a row is merged, grow with the logarithm of its rows.
fn merge_from(chain: &[Arc<Build>], width: i64) -> usize {
    let sheets = chain.iter().flat_map(|build| &build.sheets);
    let blocks: u64 = sheets.map(|sheet| u64::from(sheet.names).div_ceil(DATA as u64)).sum();
    let (mut rows, mut lines, mut together, mut from) = (0, 0, Summary::default(), chain.len());
    for (place, build) in chain.iter().enumerate().rev() {
        lines += lines_of(build);
        together.merge(&build.summary);
        let buckets = most_buckets(&together, width);
        if lines > MERGING_LINES || lines.min(buckets.saturating_mul(blocks)) > MERGED_LINES {
            break;
        }
        if build.summary.rows <= rows && chain.len() - place >= MERGED_BUILDS {
            from = place;
        }
        rows += build.summary.rows;
    }
    from
}
