//! The top groups by a count, a sum or an extreme, found without sending most keys anywhere.
//!
//! Each task names its leading groups and its *slack*: the most that any other of its groups scores,
//! and at least zero, which is what an absent group scores. For a named group it sends the *excess*
//! over that slack. Both add up, and over all rows no group can score more than slack plus excess.
//! This holds for negative values too, and for any cut into tasks. A merger may forget the least
//! excesses if it adds the greatest of those to the slack.
//!
//! The greatest maximum and the least minimum are simpler. A group's score is its best in any task,
//! so the excess is the score itself, and excesses and slacks merge by taking the greater.
//!
//! The root fetches the likeliest groups exactly, which tells it a score that the winners must
//! reach, and then every group that still might. If the slack alone reaches that score it asks once
//! more with a threshold, as TPUT does, and after that gives up. Bounds are rounded upward, so all
//! groups that tie with the last winner are fetched too, and later sort keys can decide.
//!
//! If every task has sent the states of all the groups that could win, they are [settled], and nothing is fetched.
//!
//! A task may also [screen](super::screen) its rows. What it says is then a bound, and it is asked for exact scores only
//! if bounds do not do.

use expr::words::Words;
use serde::{Deserialize, Serialize};

use super::pages::light_bytes;
use super::reach::Reach;
use super::screen::Weights;
use super::{Groups, Pager, Question, Reply, Scatter, settled, terse};
use crate::kernel::group::Numberer;
use crate::kernel::words::indices;
use crate::state::{State, Total};
use crate::{Error, Job, Kind, Partial, Result};

/// How many groups a task names: at first, for each one wanted, and in the second attempt.
const LEAST_DEPTH: usize = 1024;
const DEPTH_PER_WINNER: usize = 16;
const FULL_DEPTH: usize = 1 << 16;
/// A task that has left rows unread has a slack for those, and is to add little for its few others.
const DEPTHS_OF_READ_ROWS: usize = 4;
/// A merged reply names at most so many times as many.
const MERGED_DEPTHS: usize = 16;
const MOST_MERGED: usize = 1 << 19;
const MOST_CANDIDATES: usize = 1 << 15;
/// Where rows are screened each fetch may take a pass over them, so so many more are fetched at once.
const LIKELY_IF_SCREENED: usize = 2048;
const CANDIDATE_BYTES: usize = 32 << 20;
/// A task with no more than this sends it along, and if all do there is no second round.
const WHOLE_TASK_BYTES: usize = 32 << 10;
const WHOLE_LOCAL_BYTES: usize = 1 << 20;
const WHOLE_MERGED_BYTES: usize = 4 << 20;
const POOLS: usize = 1 << 15;
/// Joining takes about 100 bytes for each group, and asks for no room.
const JOINED_AT_ONCE: usize = 1 << 17;
/// Far more than scores lose by being doubles.
const ROUNDING: f64 = 1e-9;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Ranking {
    pub measure: usize,
    /// A count or a sum. Otherwise a maximum that descends or a minimum that ascends.
    pub adds: bool,
    pub descending: bool,
    pub nulls_first: bool,
}

impl Ranking {
    /// What a group scores in a task where it has no rows.
    fn absent(self) -> f64 {
        if self.adds { 0.0 } else { f64::NEG_INFINITY }
    }

    fn combine(self, a: f64, b: f64) -> f64 {
        if self.adds { a + b } else { a.max(b) }
    }

    fn excess(self, score: f64, slack: f64) -> f64 {
        if self.adds { score - slack } else { score }
    }

    /// Greater comes first. NaN is for what cannot be bounded: sums that are not finite, and NULL
    /// if it comes first, since nothing says whether other tasks have values for that group.
    #[inline]
    pub(super) fn score_each(self, partial: &Partial, mut visit: impl FnMut(usize, f64)) -> Result<()> {
        let null = if self.nulls_first { f64::NAN } else { f64::NEG_INFINITY };
        let sign = if self.descending { 1.0 } else { -1.0 };
        let score = |sum: f64, count: u64| if count == 0 { null } else { sign * sum };
        let of_total = |total: Total| score(total.to_double(), total.count);
        let mut visit = |(group, score)| visit(group, score);
        match partial.states.get(self.measure).ok_or(Error::Mismatch)? {
            State::Counts(counts) => {
                counts.iter().map(|&count| score(count as f64, 1)).enumerate().for_each(visit)
            }
            State::Running(sums) => sums.totals().map(of_total).enumerate().for_each(visit),
            State::Totals(totals) => totals.iter().copied().map(of_total).enumerate().for_each(visit),
            State::Least(least) => {
                least.iter().map(|word| word.map_or(null, |word| -(word as f64))).enumerate().for_each(visit)
            }
            State::Numerics(sums) => {
                for (group, sum) in sums.iter().enumerate() {
                    visit((group, score(sum.value()?.to_double().unwrap_or(f64::NAN), sum.count())));
                }
            }
            // Another task scores these rows.
            State::Withheld => {}
            State::Exact(sums) => {
                let finite = |sum: Result<f64>| sum.ok().filter(|sum| sum.is_finite()).unwrap_or(f64::NAN);
                let scores = sums.iter().map(|sum| score(finite(sum.value().divided(1.0, false)), sum.count));
                scores.enumerate().for_each(visit)
            }
            _ => return Err(Error::Mismatch),
        }
        Ok(())
    }
}

/// Asks a task for at most `depth` groups that score more than `threshold`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Leaders {
    pub ranking: Ranking,
    pub depth: usize,
    pub(super) threshold: f64,
    /// How many groups are wanted, if tasks may screen their rows.
    pub winners: Option<usize>,
    /// The reply need not cross the network before it is merged.
    pub is_local: bool,
}

/// Four bytes are enough for an upper bound.
pub(super) fn round_up(value: f64) -> f32 {
    (value as f32).next_up()
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Standings {
    /// Groups whose hashes collide share an excess, which is still a bound for each.
    #[serde(with = "terse")]
    hashes: Vec<i64>,
    #[serde(with = "crate::wire")]
    excesses: Vec<f32>,
    /// Infinite if some score has no bound.
    slack: f64,
    reach: Option<Reach>,
    /// If some task has screened its rows.
    doubts: Option<Doubts>,
    tasks: u64,
    ask: Leaders,
    /// The reply also holds every group's states.
    pub is_whole: bool,
    /// It is whole, and no group has been named or bounded yet. That is done only if it meets a reply that is not so.
    is_blank: bool,
}

/// How much of each excess, and of the slack, is only a bound on unread rows. It guides the root, and proves nothing.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Doubts {
    /// In 255ths of each.
    #[serde(with = "crate::wire::bulk")]
    shares: Vec<u8>,
    slack: f64,
}

/// The `n`th greatest, from 0.
pub(super) fn nth_greatest(scores: &[f64], n: usize) -> Option<f64> {
    // The nth of a sample is no greater, and rules out most of the rest in one quick pass.
    let floor =
        if scores.len() > 32 * n.max(64) { nth_greatest(&scores[..scores.len() / 8], n) } else { None };
    let floor = floor.unwrap_or(f64::NEG_INFINITY);
    let mut rest: Vec<f64> = scores.iter().copied().filter(|&score| score >= floor).collect();
    (n < rest.len()).then(|| *rest.select_nth_unstable_by(n, |a, b| b.total_cmp(a)).1)
}

impl Leaders {
    /// How many groups are wanted, or a few more.
    pub(super) fn limit(self) -> usize {
        self.winners.unwrap_or(self.depth / DEPTH_PER_WINNER).min(FULL_DEPTH)
    }

    pub fn answer(self, partial: &Partial, job: &Job) -> Result<Reply> {
        let most = if self.is_local { WHOLE_LOCAL_BYTES } else { WHOLE_TASK_BYTES };
        self.answer_for(partial, job, light_bytes(partial, job) <= most, |_| true)
    }

    /// Of a task that has left rows unread, with these `weights`, each worth a `unit`.
    pub fn answer_with_unread(
        self,
        partial: &Partial,
        job: &Job,
        (weights, unit): (&Weights, f64),
        is_complete: impl Fn(u64) -> bool,
    ) -> Result<Reply> {
        if partial.is_empty() {
            return self.of_unread(weights, unit);
        }
        partial.check(job)?;
        let deeper = Self { depth: self.depth.saturating_mul(DEPTHS_OF_READ_ROWS), ..self };
        let mut read = deeper.answer_for(partial, job, false, is_complete)?;
        read.standings.iter_mut().for_each(|standings| standings.ask = self);
        let partial = std::mem::take(&mut read.partial).filled(job, Kind::is_light);
        Ok(Reply { partial, ..Reply::merge(vec![read, self.of_unread(weights, unit)?])? })
    }

    fn answer_for(
        self,
        partial: &Partial,
        job: &Job,
        is_whole: bool,
        is_complete: impl Fn(u64) -> bool,
    ) -> Result<Reply> {
        // A measure that another task takes is sent as that of no rows, which would score as NULL.
        let is_blank = is_whole && !partial.lacks(self.ranking.measure);
        let (standings, sifted) = if is_blank { (self.blank(), None) } else { self.standings(partial, 1)? };
        let is_light = |measure: usize| job.measures[measure].kind.is_light();
        let partial = if is_whole {
            partial.take(&Vec::from_iter(0..partial.len() as u32), is_light)?
        } else {
            let bytes_each = light_bytes(partial, job) / partial.len().max(1);
            let mut hashes = self.likeliest(sifted.as_ref().unwrap_or(partial), bytes_each)?;
            hashes.retain(|&hash| is_complete(hash));
            settled::with_hashes(partial, hashes, is_light)?
        };
        Ok(Reply { standings: Some(Standings { is_whole, ..standings }), ..partial.into() })
    }

    fn blank(self) -> Standings {
        let (hashes, excesses, reach, doubts) = Default::default();
        let slack = f64::INFINITY;
        Standings {
            hashes,
            excesses,
            slack,
            reach,
            doubts,
            tasks: 1,
            ask: self,
            is_whole: true,
            is_blank: true,
        }
    }

    /// Of all the groups of so many `tasks`. If keys repeat, also the groups that were [sifted](Self::sift) out.
    fn standings(self, partial: &Partial, tasks: u64) -> Result<(Standings, Option<Partial>)> {
        let depth = self.depth.saturating_mul((tasks as usize).min(MERGED_DEPTHS));
        let (sifted, rest) = match partial.keys.repeats {
            true => self.sift(partial, depth).map(|(likely, rest)| (Some(likely), rest))?,
            false => (None, self.ranking.absent()),
        };
        let (contenders, mut podium) =
            (sifted.as_ref().unwrap_or(partial), Podium::new(Self { depth, ..self }, rest));
        if !contenders.is_empty() {
            self.ranking.score_each(contenders, |group, score| podium.offer(group, score))?;
        }
        let (named, slack) = podium.finish();
        let hashes =
            contenders.keys.take(&named.iter().map(|&(group, _)| group).collect::<Vec<_>>()).hashes();
        let standings = Standings {
            hashes: hashes.into_iter().map(|hash| hash as i64).collect(),
            excesses: named.iter().map(|&(_, score)| round_up(self.ranking.excess(score, slack))).collect(),
            slack,
            reach: self.ranking.adds.then(|| Reach::of(&partial.keys, slack, tasks)).flatten(),
            doubts: None,
            tasks,
            ask: self,
            is_whole: true,
            is_blank: false,
        };
        Ok((standings, sifted))
    }

    /// The reply for the rows that a task has left unread.
    fn of_unread(self, weights: &Weights, unit: f64) -> Result<Reply> {
        if weights.hashes.len() != weights.excesses.len() {
            return Err(Error::Mismatch);
        }
        let slack = f64::from(weights.slack) * unit;
        let standings = Standings {
            hashes: weights.hashes.clone(),
            excesses: weights.excesses.iter().map(|&weight| round_up(f64::from(weight) * unit)).collect(),
            slack,
            reach: None,
            doubts: Some(Doubts { shares: vec![u8::MAX; weights.hashes.len()], slack }),
            tasks: 0,
            ask: self,
            is_whole: false,
            is_blank: false,
        };
        Ok(Reply { standings: Some(standings), ..Reply::default() })
    }

    /// Where keys repeat, their scores are first pooled by hash, which bounds every key in a pool.
    /// Returns groups of the best pools, joined, among which are the first `depth`, and the most that any other key scores.
    fn sift(self, partial: &Partial, depth: usize) -> Result<(Partial, f64)> {
        let (ranking, fingerprints) = (self.ranking, partial.keys.fingerprints());
        let (mut pools, mut is_bounded) = (vec![ranking.absent(); POOLS], true);
        ranking.score_each(partial, |group, score| {
            let pool = &mut pools[usize::from(fingerprints[group]) % POOLS];
            *pool = ranking.combine(*pool, score.max(ranking.absent()));
            is_bounded &= !score.is_nan();
        })?;
        let mut podium = Podium::new(self, if is_bounded { ranking.absent() } else { f64::INFINITY });
        pools.iter().enumerate().for_each(|(pool, &score)| podium.offer(pool, score));
        let (_, mut rest) = podium.finish();
        let mut likely = indices(fingerprints, |fingerprint| pools[usize::from(fingerprint) % POOLS] > rest);
        let joined = |groups: &[u32]| partial.take(groups, |measure| measure == ranking.measure);
        if likely.len() <= JOINED_AT_ONCE {
            return Ok((joined(&likely)?, rest));
        }
        // Pools of many keys rule little out. All of a key's groups have one fingerprint, and so are in one part.
        let parts = likely.len().div_ceil(JOINED_AT_ONCE);
        let part_of = |&group: &u32| usize::from(fingerprints[group as usize]) % parts;
        likely.sort_by_key(part_of);
        let mut best = Partial::default();
        for part in likely.chunk_by(|a, b| part_of(a) == part_of(b)) {
            let both = Partial::merge(vec![best, joined(part)?])?;
            let mut podium = Podium::new(Self { depth, ..self }, rest);
            ranking.score_each(&both, |group, score| podium.offer(group, score))?;
            let named;
            (named, rest) = podium.finish();
            best = both.take(&Vec::from_iter(named.iter().map(|&(group, _)| group)), |_| true)?;
        }
        Ok((best, rest))
    }
}

/// Picks a task's leaders in one pass, in which most groups cost one comparison.
struct Podium {
    ask: Leaders,
    named: Vec<(u32, f64)>,
    /// The most that a group which is not named scores. Infinite if some score has no bound.
    slack: f64,
}

impl Podium {
    /// None of the keys that will not be offered scores more than `rest`.
    fn new(ask: Leaders, rest: f64) -> Self {
        Self { ask, named: Vec::new(), slack: rest }
    }

    #[inline]
    fn offer(&mut self, group: usize, score: f64) {
        if score <= self.slack {
            return;
        }
        if score > self.ask.threshold {
            self.named.push((group as u32, score));
            if self.named.len() / 2 > self.ask.depth {
                self.cut();
            }
        } else {
            self.slack = if score.is_nan() { f64::INFINITY } else { score };
        }
    }

    fn cut(&mut self) {
        if self.named.len() > self.ask.depth {
            let (_, &mut (_, next), _) =
                self.named.select_nth_unstable_by(self.ask.depth, |a, b| b.1.total_cmp(&a.1));
            self.slack = self.slack.max(next);
        }
        self.named.retain(|&(_, score)| score > self.slack);
    }

    fn finish(mut self) -> (Vec<(u32, f64)>, f64) {
        self.cut();
        (self.named, self.slack)
    }
}

impl Standings {
    pub fn bytes(&self) -> usize {
        size_of_val(&self.hashes[..])
            + size_of_val(&self.excesses[..])
            + self.reach.as_ref().map_or(0, Reach::bytes)
    }

    pub fn merge(mut parts: Vec<Self>) -> Option<Self> {
        if parts.len() <= 1 {
            return parts.pop();
        }
        let (ranking, mut numberer, mut excesses) = (parts[0].ask.ranking, Numberer::new(1), Vec::new());
        let (is_screened, mut doubts) = (parts.iter().any(|part| part.doubts.is_some()), Vec::new());
        for part in &parts {
            let mut numbers = Vec::new();
            numberer.number(&[Words::dense(&part.hashes[..])], part.hashes.len(), &mut numbers);
            excesses.resize(numberer.len(), ranking.absent());
            for (&number, &excess) in numbers.iter().zip(&part.excesses) {
                excesses[number as usize] = ranking.combine(excesses[number as usize], excess.into());
            }
            doubts.resize(if is_screened { numberer.len() } else { 0 }, 0.0);
            numbers.iter().zip(part.doubts()).for_each(|(&number, doubt)| doubts[number as usize] += doubt);
        }
        let share = |(doubt, excess): (&f64, &f64)| (255.0 * doubt / excess).round() as u8;
        Some(Self {
            doubts: is_screened.then(|| Doubts {
                shares: doubts.iter().zip(&excesses).map(share).collect(),
                slack: parts.iter().flat_map(|part| &part.doubts).map(|doubts| doubts.slack).sum(),
            }),
            hashes: numberer.finish().columns.remove(0).words,
            excesses: excesses.into_iter().map(round_up).collect(),
            slack: parts.iter().fold(ranking.absent(), |slack, part| ranking.combine(slack, part.slack)),
            reach: Reach::merge(parts.iter().map(|part| part.reach.as_ref())),
            tasks: parts.iter().map(|part| part.tasks).sum(),
            ask: parts[0].ask,
            is_whole: parts.iter().all(|part| part.is_whole),
            is_blank: parts.iter().all(|part| part.is_blank),
        })
    }

    /// For sending. Extremes may differ only in their last digits, so they stay as they are.
    pub fn make_terse(&mut self) {
        let mut order = Vec::from_iter(0..self.hashes.len().min(self.excesses.len()));
        order.sort_by_cached_key(|&named| terse::order_of(self.hashes[named]));
        let adds = self.ask.ranking.adds;
        self.keep(&order, |excess| if adds { terse::coarse(excess) } else { excess });
        self.reach.iter_mut().for_each(Reach::coarsen);
    }

    /// Names only these of its groups, in this order.
    fn keep(&mut self, kept: &[usize], excess: impl Fn(f32) -> f32) {
        if let Some(Doubts { shares, .. }) = &mut self.doubts {
            *shares = kept.iter().filter_map(|&named| shares.get(named).copied()).collect();
        }
        (self.hashes, self.excesses) =
            kept.iter().map(|&named| (self.hashes[named], excess(self.excesses[named]))).unzip();
    }

    fn excesses(&self) -> Vec<f64> {
        self.excesses.iter().map(|&excess| excess.into()).collect()
    }

    /// The part of each excess that is in doubt. There are none if no rows were screened.
    fn doubts(&self) -> impl Iterator<Item = f64> {
        let shares = self.doubts.iter().flat_map(|doubts| &doubts.shares);
        shares.zip(&self.excesses).map(|(&share, &excess)| f64::from(share) / 255.0 * f64::from(excess))
    }

    /// The least excess of the groups to fetch first, for so many winners.
    fn least_likely(&self, limit: usize) -> f64 {
        let excesses = self.excesses();
        let beyond = |likely| nth_greatest(&excesses, likely).map_or(f64::NEG_INFINITY, f64::next_up);
        // Screened tasks may have to read their rows again for any group, so none is fetched that cannot win.
        let certain: Vec<f64> =
            excesses.iter().zip(self.doubts()).map(|(excess, doubt)| excess - doubt).collect();
        match nth_greatest(&certain, limit - 1).map(|bar| bar * 0.99 - self.slack) {
            Some(least) if least > 0.0 => least.max(beyond(2 * limit + LIKELY_IF_SCREENED)),
            _ => beyond(2 * limit + 128),
        }
    }

    /// The named groups whose excess is at least this.
    fn above(&self, least: f64) -> impl Iterator<Item = u64> {
        let named = self.hashes.iter().zip(&self.excesses);
        named.filter(move |&(_, &excess)| f64::from(excess) >= least).map(|(&hash, _)| hash as u64)
    }
}

fn is_blank(reply: &Reply) -> bool {
    reply.standings.as_ref().is_some_and(|standings| standings.is_blank)
}

/// If its groups cannot be scored, the slack stays infinite.
fn fill_in(reply: &mut Reply) {
    if let Some(blank) = reply.standings.take_if(|standings| standings.is_blank) {
        let filled = blank.ask.standings(&reply.partial, blank.tasks).map(|(filled, _)| filled);
        reply.standings = Some(filled.unwrap_or(Standings { is_blank: false, ..blank }));
    }
}

/// Replies for the same rows, of which all are blank or none.
pub(super) fn alike(replies: Vec<Reply>) -> Result<Vec<Reply>> {
    let (mut blank, mut others): (Vec<_>, Vec<_>) = replies.into_iter().partition(is_blank);
    if !blank.is_empty() && others.iter().any(|reply| reply.standings.is_some()) {
        blank = vec![Reply::merge(blank)?];
        fill_in(&mut blank[0]);
    }
    others.extend(blank);
    Ok(others)
}

/// Keeps a merged reply small.
pub(super) fn trim(reply: &mut Reply) {
    let Some(Standings { ask, .. }) = reply.standings else { return };
    keep_whole_within(reply, WHOLE_MERGED_BYTES);
    cut_down(reply, ask.depth.saturating_mul(MERGED_DEPTHS).min(MOST_MERGED));
}

/// What is forgotten adds to the slack. So little is, unless the slacks of the others may well apply to other groups.
pub(super) fn thin(reply: &mut Reply, among: usize) {
    let share = |all: usize| all / among.max(1);
    // Cells differ in size.
    keep_whole_within(reply, 2 * share(WHOLE_MERGED_BYTES));
    let Some(Standings { ask, ref reach, .. }) = reply.standings else { return };
    let named = reach.as_ref().map(|_| share(ask.depth.saturating_mul(MERGED_DEPTHS)).max(ask.depth / 4));
    cut_down(reply, named.unwrap_or(MOST_MERGED));
    reply.standings.iter_mut().filter(|_| among > 1).for_each(Standings::make_terse);
}

/// A lead's tasks have few leaders in common, or all. Either way little is forgotten, next to their slacks.
pub(super) fn share(reply: &mut Reply, among: usize) {
    let Some(Standings { ask, .. }) = reply.standings else { return };
    let named = (ask.depth.saturating_mul(MERGED_DEPTHS) / among.max(1)).max(ask.depth.saturating_mul(2));
    keep_whole_within(reply, (WHOLE_MERGED_BYTES / among.max(1)).max(2 * WHOLE_TASK_BYTES));
    cut_down(reply, named.min(MOST_MERGED));
    reply.standings.iter_mut().for_each(Standings::make_terse);
}

fn keep_whole_within(reply: &mut Reply, bytes: usize) {
    let Some(Standings { ask, .. }) = reply.standings else { return };
    if reply.partial.bytes() > bytes {
        fill_in(reply);
        let all = &reply.partial;
        let likeliest = ask.likeliest(all, all.bytes() / all.len().max(1));
        reply.partial = likeliest.and_then(|it| settled::with_hashes(all, it, |_| true)).unwrap_or_default();
        reply.standings.iter_mut().for_each(|standings| standings.is_whole = false);
    }
}

fn cut_down(reply: &mut Reply, named: usize) {
    let Some(standings) = &mut reply.standings else { return };
    let (excesses, ranking) = (standings.excesses(), standings.ask.ranking);
    if let Some(forgotten) = nth_greatest(&excesses, named) {
        let kept = indices(&excesses, |excess| excess > forgotten).into_iter().map(|named| named as usize);
        standings.keep(&Vec::from_iter(kept), |excess| round_up(ranking.excess(excess.into(), forgotten)));
        standings.slack = ranking.combine(standings.slack, forgotten);
        standings.reach.iter_mut().for_each(|reach| reach.add(forgotten));
    }
}

/// The groups that have been fetched exactly.
struct Candidates<'a> {
    scatter: &'a dyn Scatter,
    job: &'a Job,
    may_screen: bool,
    asked: hashbrown::HashSet<u64>,
    partial: Partial,
}

impl Candidates<'_> {
    /// A score that all winners reach.
    fn bar(&self, ranking: Ranking, limit: usize) -> Result<f64> {
        let mut scores = Vec::new();
        if !self.partial.is_empty() {
            ranking.score_each(&self.partial, |_, score| scores.push(score))?;
        }
        let bar = nth_greatest(&scores, limit - 1).unwrap_or(ranking.absent());
        Ok(bar - bar.abs() * ROUNDING)
    }

    /// Says whether there was room.
    async fn fetch(&mut self, hashes: impl Iterator<Item = u64>) -> Result<bool> {
        let new: Vec<u64> = hashes.filter(|&hash| self.asked.insert(hash)).collect();
        if new.is_empty() || self.asked.len() > MOST_CANDIDATES {
            return Ok(new.is_empty());
        }
        let groups = Groups::listed(new).screening(self.may_screen);
        let mut pager = Pager::new(self.scatter, self.job, &groups, None);
        while let Some((page, _)) = pager.next().await? {
            self.partial = Partial::merge(vec![std::mem::take(&mut self.partial), page])?;
            if self.partial.bytes() > CANDIDATE_BYTES {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

/// Some groups, with their light states, that include the first `limit` and all that tie with
/// them. `None` if the scores are too flat for that.
pub(crate) async fn leaders(
    scatter: &dyn Scatter,
    job: &Job,
    ranking: Ranking,
    limit: usize,
) -> Result<Option<Partial>> {
    if !(1..=MOST_CANDIDATES / 4).contains(&limit) {
        return Ok(None);
    }
    let may_screen = ranking.may_screen(job);
    let mut candidates =
        Candidates { scatter, job, may_screen, asked: <_>::default(), partial: <_>::default() };
    let depth = (limit * DEPTH_PER_WINNER).clamp(LEAST_DEPTH, FULL_DEPTH);
    let winners = may_screen.then_some(limit);
    let mut ask = Leaders { ranking, depth, threshold: ranking.absent(), winners, is_local: false };
    loop {
        let reply = scatter.scatter(job, &Question::Leaders(ask).into()).await?;
        let Some(standings) = reply.standings.filter(|standings| !standings.is_whole) else {
            return Ok(Some(reply.partial));
        };
        let unread = standings.doubts.as_ref().map(|doubts| doubts.slack);
        if standings.slack == f64::INFINITY {
            return Ok(None);
        }
        let slack = standings.reach.iter().map(Reach::slack).fold(standings.slack, f64::min);
        if candidates.asked.is_empty() && !reply.partial.is_empty() {
            reply.partial.check(job)?;
            candidates.asked.extend(reply.partial.keys.hashes());
            candidates.partial = reply.partial;
            let bar = candidates.bar(ranking, limit)?;
            let is_settled = |hash| candidates.asked.contains(&hash);
            if slack < bar && standings.above(ranking.excess(bar, slack)).all(is_settled) {
                return Ok(Some(candidates.partial));
            }
        }
        if !candidates.fetch(standings.above(standings.least_likely(limit))).await? {
            return Ok(None);
        }
        if candidates.partial.is_empty() {
            if unread.is_none() {
                return Ok(None);
            }
            ask.winners = None;
            continue;
        }
        let bar = candidates.bar(ranking, limit)?;
        let rivals = || standings.above(ranking.excess(bar, slack));
        if slack < bar && (unread.is_none() || rivals().count() < MOST_CANDIDATES / 2) {
            let had_room = candidates.fetch(rivals()).await?;
            return Ok(had_room.then_some(candidates.partial));
        }
        if ask.depth == FULL_DEPTH && unread.is_none() || bar <= 0.0 || !ranking.adds {
            return Ok(None);
        }
        // Bounds get a second attempt if the unread rows leave room for it.
        let unread = unread.filter(|&unread| ask.depth < FULL_DEPTH && slack >= bar && unread < bar * 0.75);
        // Half of that room is left for mergers' slack, and for a finer cut into tasks.
        let threshold = (bar - unread.unwrap_or(0.0)) / 2.0 / standings.tasks.max(1) as f64;
        ask = Leaders { depth: FULL_DEPTH, threshold, winners: unread.and(winners), ..ask };
    }
}

#[cfg(test)]
#[test]
fn groups_that_are_joined_in_parts_have_the_leaders_and_the_slack_of_all_joined_at_once() {
    use crate::kernel::group::{Column, Keys};

    let groups = 3 * JOINED_AT_ONCE;
    let words = Vec::from_iter((0..groups as i64).map(|group| group % 250_000));
    let mut keys = Keys::new(groups, vec![Column { words, ..Column::default() }]);
    keys.repeats = true;
    let counts = (0..groups as u64).map(|group| group * 7919 % 1_000_003).collect();
    let partial = Partial { keys, states: vec![State::Counts(counts)] };
    let joined = Partial::merge(vec![partial.clone()]).unwrap();
    for threshold in [0.0, 1_700_000.0] {
        let ranking = Ranking { measure: 0, adds: true, descending: true, nulls_first: false };
        let ask = Leaders { ranking, depth: FULL_DEPTH, threshold, winners: None, is_local: false };
        let [sifted, plain] = [&partial, &joined].map(|partial| {
            let Standings { hashes, excesses, slack, .. } = ask.standings(partial, 1).unwrap().0;
            (std::collections::BTreeMap::from_iter(hashes.into_iter().zip(excesses)), slack)
        });
        assert!(!plain.0.is_empty() && sifted == plain);
    }
}
