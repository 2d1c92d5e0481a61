//! Passes over ranges of hashes, so that no peer holds every key or every distinct value.
//!
//! Nobody need know the size beforehand. Whoever finds a page too large, be it a task or a merger,
//! cuts it short at some hash and says so; a merged page ends at the earliest cut; and the root goes
//! on from there. Merging is most of the work, and the first page is merged alone. So if it cannot be
//! the only one it is kept short, and the rest are sized to keep several mergers busy.
//!
//! Every page is cut from the tasks' partial results. If a peer has more of those than it can keep, it would scan its rows
//! again for each page. So the first page also says how much the fullest peer has, and if that is too much the rest of
//! the hashes are taken in a few *passes*. In each, a task scans once and keeps only the groups of that pass.

use std::iter::successors;

use futures::future::BoxFuture;
use futures::stream::{FuturesOrdered, StreamExt};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::{Ask, Part, Question, Ranged, Reply, Scatter};
use crate::kernel::group::Fingerprints;
use crate::kernel::words::indices;
use crate::state::{State, Tally};
use crate::{Error, Job, Keys, Measure, Partial, Result};

/// Roughly the most that a task puts in a page, and that a merged page holds.
const TASK_BYTES: usize = 1 << 20;
const MERGED_BYTES: usize = 12 << 20;
/// The pages in flight may take this much at the root, judging by the last one.
const FLYING_BYTES: usize = 2 * MERGED_BYTES;
const MOST_FLYING: usize = 8;
/// A first page that has to be cut is cut to one part in so many of a task's room.
const FIRST_PAGE_PARTS: usize = 8;
/// A pass should leave no peer with more partial results than this.
pub const PASS_BYTES: usize = 40 << 20;
/// Keys are copied to be hashed.
const HASHED_AT_ONCE: usize = 1 << 16;
/// A page is a fair sample of the groups. From one of so many, the guess of their number is off by 3% on average.
const SAMPLE_GROUPS: usize = 1024;
/// So there are surely this part of as many as were guessed.
const SURE_PART: f64 = 0.8;

/// Ends included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Hashes {
    first: u64,
    last: u64,
}

impl Hashes {
    pub const ALL: Self = Self { first: 0, last: u64::MAX };

    fn contains(self, hash: u64) -> bool {
        hash.wrapping_sub(self.first) <= self.last.wrapping_sub(self.first)
    }

    fn may_contain(self, fingerprint: u16) -> bool {
        (Fingerprints::of(self.first) <= fingerprint) & (fingerprint <= Fingerprints::of(self.last))
    }

    /// In ranges of at most `width + 1` hashes.
    fn split(self, width: u64) -> impl Iterator<Item = Self> {
        let from = move |first: u64| Self { first, last: self.last.min(first.saturating_add(width)) };
        successors(Some(from(self.first)), move |part| (part.last < self.last).then(|| from(part.last + 1)))
    }
}

/// How many bytes of partial results a first page was cut from.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Source {
    all: u64,
    at_one_peer: u64,
}

impl Source {
    pub fn merge(self, other: Self) -> Self {
        Self { all: self.all.saturating_add(other.all), at_one_peer: self.at_one_peer.max(other.at_one_peer) }
    }
}

/// What is hashed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Axis {
    Keys,
    Values,
}

/// Some groups, by the hashes of their keys. A collision brings along another group, complete.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Groups {
    range: Hashes,
    listed: Option<Vec<[u8; 8]>>,
    /// A task need read only the rows of those listed: see [`super::screen`].
    may_screen: bool,
}

impl Groups {
    pub const ALL: Self = Self { range: Hashes::ALL, listed: None, may_screen: false };

    pub fn listed(hashes: impl IntoIterator<Item = u64>) -> Self {
        Self::ALL.relisted(hashes)
    }

    pub(super) fn relisted(&self, hashes: impl IntoIterator<Item = u64>) -> Self {
        Self { listed: Some(hashes.into_iter().map(u64::to_le_bytes).collect()), ..*self }
    }

    pub(super) fn screening(self, may_screen: bool) -> Self {
        Self { may_screen, ..self }
    }

    /// Their hashes, if a task need read no other rows.
    pub(super) fn screened(&self) -> Option<impl Iterator<Item = u64>> {
        let listed = self.listed.as_ref().filter(|_| self.may_screen)?;
        Some(listed.iter().copied().map(u64::from_le_bytes).filter(|&hash| self.range.contains(hash)))
    }

    pub(super) fn within(range: Hashes) -> Self {
        Self { range, ..Self::ALL }
    }

    /// What part of all hashes their range has.
    pub fn share(&self) -> f64 {
        ((self.range.last - self.range.first) as f64 + 1.0) / 2f64.powi(64)
    }

    /// A page of these groups as two, unless all its keys have one hash.
    pub fn halves(&self, page: &Partial) -> Result<Option<[(Partial, Self); 2]>> {
        let hashes = page.keys.hashes();
        let Some((&first, &last)) = hashes.iter().minmax().into_option().filter(|(a, b)| a < b) else {
            return Ok(None);
        };
        let middle = first.midpoint(last);
        let half = |range: Hashes| {
            let half = page.take(&indices(&hashes, |hash| range.contains(hash)), |_| true)?;
            Ok::<_, Error>((half, Self { range, ..self.clone() }))
        };
        Ok(Some([half(Hashes { first, last: middle })?, half(Hashes { first: middle + 1, last })?]))
    }

    /// Which of `keys` these are, each with its hash.
    pub(super) fn select(&self, keys: &Keys) -> Vec<(u32, u64)> {
        self.select_among(keys, |_| {})
    }

    /// `narrow` may first drop some of the groups that the fingerprints of a range let through.
    fn select_among(&self, keys: &Keys, narrow: impl FnOnce(&mut Vec<u32>)) -> Vec<(u32, u64)> {
        let mut listed: Vec<u64> = self.listed.iter().flatten().copied().map(u64::from_le_bytes).collect();
        listed.sort_unstable();
        let mut likely = if self.listed.is_some() && keys.len() > listed.len() {
            let mut sieve = [0u64; 1 << 10];
            let bit = |fingerprint: u16| (usize::from(fingerprint / 64), 1 << (fingerprint % 64));
            listed.iter().map(|&hash| bit(Fingerprints::of(hash))).for_each(|(word, bit)| sieve[word] |= bit);
            indices(keys.fingerprints(), |fingerprint| sieve[bit(fingerprint).0] & bit(fingerprint).1 != 0)
        } else {
            indices(keys.fingerprints(), |fingerprint| self.range.may_contain(fingerprint))
        };
        if self.listed.is_none() {
            narrow(&mut likely);
        }
        let is_wanted = |hash: u64| {
            self.range.contains(hash) && (self.listed.is_none() || listed.binary_search(&hash).is_ok())
        };
        let mut chosen = Vec::new();
        for some in likely.chunks(HASHED_AT_ONCE) {
            let hashes = keys.take(some).hashes();
            chosen.extend(some.iter().copied().zip(hashes).filter(|&(_, hash)| is_wanted(hash)));
        }
        chosen
    }
}

/// How many groups there surely are, if so many were `seen` in this `share` of the hashes.
pub(crate) fn at_least(seen: usize, share: f64) -> usize {
    if seen < SAMPLE_GROUPS { seen } else { seen.max((seen as f64 / share * SURE_PART) as usize) }
}

/// How many distinct keys there surely are.
pub(super) fn distinct_at_least(keys: &Keys) -> usize {
    if !keys.repeats {
        return keys.len();
    }
    let sample = Groups::within(Hashes { first: 0, last: u64::MAX / 128 });
    at_least(
        sample.select(keys).into_iter().map(|(_, hash)| hash).sorted_unstable().dedup().count(),
        sample.share(),
    )
}

/// Drops the chosen rows with the greatest hashes until the rest fit, and lowers `last` to match.
fn shorten(mut chosen: Vec<(u32, u64)>, last: &mut u64, bytes_each: usize, room: usize) -> Vec<u32> {
    let most = (room / bytes_each.max(1)).max(1);
    if chosen.len() > most {
        let mut theirs: Vec<u64> = chosen.iter().map(|&(_, hash)| hash).collect();
        *last = *theirs.select_nth_unstable(most - 1).1;
        chosen.retain(|&(_, hash)| hash <= *last);
    }
    chosen.into_iter().map(|(row, _)| row).collect()
}

/// Drops those of the `likely` rows that are surely beyond the end of the `page`th reply, before any is copied. Lowers `last`
/// to match, and gives the page's room.
fn foreshorten(
    (likely, fingerprints): (&mut Vec<u32>, &[u16]),
    last: &mut u64,
    bytes_each: usize,
    page: usize,
) -> usize {
    let room = room(page, likely.len() * bytes_each, TASK_BYTES);
    let most = (room / bytes_each.max(1)).max(1);
    if most < likely.len() {
        let mut theirs = Vec::from_iter(likely.iter().map(|&row| fingerprints[row as usize]));
        let greatest = *theirs.select_nth_unstable(most).1;
        likely.retain(|&row| fingerprints[row as usize] <= greatest);
        *last = Fingerprints::last_hash(greatest).min(*last);
    }
    room
}

/// The room for `bytes` in a reply to the `page`th question, which may have `most`.
fn room(page: usize, bytes: usize, most: usize) -> usize {
    if page == 0 && bytes > most { most / FIRST_PAGE_PARTS } else { most }
}

/// Of the entries of a tally whose groups have been checked.
fn value_hashes(tally: &Tally, key_hashes: &[u64]) -> Vec<u64> {
    let mut hashes = Vec::from_iter(tally.groups.iter().map(|&group| key_hashes[group as usize]));
    tally.values.hash_into(0, &mut hashes);
    hashes
}

pub(super) fn check_groups(tally: &Tally, groups: usize) -> Result<()> {
    if tally.groups.iter().all(|&group| (group as usize) < groups) { Ok(()) } else { Err(Error::Mismatch) }
}

pub(super) fn light_bytes(partial: &Partial, job: &Job) -> usize {
    let light = partial.states.iter().zip(&job.measures).filter(|(_, measure)| measure.kind.is_light());
    let bytes = |(state, measure): (&State, &Measure)| match state {
        State::Withheld => partial.len() * measure.group_bytes(),
        state => state.bytes(),
    };
    partial.keys.bytes() + light.map(bytes).sum::<usize>()
}

pub(super) fn of_groups(partial: &Partial, job: &Job, groups: &Groups, page: usize) -> Result<Reply> {
    let (bytes_each, mut last) = (light_bytes(partial, job) / partial.len(), groups.range.last);
    let mut foreseen = None;
    let chosen = groups.select_among(&partial.keys, |likely| {
        foreseen = Some(foreshorten((likely, partial.keys.fingerprints()), &mut last, bytes_each, page));
    });
    let room = foreseen.unwrap_or_else(|| room(page, chosen.len() * bytes_each, TASK_BYTES));
    let chosen = shorten(chosen, &mut last, bytes_each, room);
    let groups = partial.take(&chosen, |measure| job.measures[measure].kind.is_light())?;
    let source = Source { all: if page == 0 { partial.bytes() as u64 } else { 0 }, at_one_peer: 0 };
    Ok(Reply { cut: Some((Axis::Keys, last)), source, ..groups.into() })
}

pub(super) fn of_values(
    partial: &Partial,
    measure: usize,
    groups: &Groups,
    values: Hashes,
    page: usize,
) -> Result<Reply> {
    let (tally, mut last) = (partial.tally(measure)?, values.last);
    let wanted = tally.paged.get(partial, tally, groups)?;
    let mut likely = indices(&wanted.fingerprints, |fingerprint| values.may_contain(fingerprint));
    let bytes_each = tally.bytes() / tally.groups.len().max(1);
    let room = foreshorten((&mut likely, &wanted.fingerprints), &mut last, bytes_each, page);
    if let Some(entries) = &wanted.entries {
        likely.iter_mut().for_each(|place| *place = entries[*place as usize]);
    }
    let likely = tally.entries(&likely);
    let hashes = value_hashes(&likely, &wanted.key_hashes);
    let chosen: Vec<_> = (0..).zip(hashes).filter(|&(_, hash)| values.contains(hash)).collect();
    let chosen = shorten(chosen, &mut last, bytes_each, room);
    Ok(Reply { cut: Some((Axis::Values, last)), ..partial.only(likely.entries(&chosen)).into() })
}

/// Drops what lies beyond a merged page's cut, which not every task has counted, and cuts it again
/// if it is too large.
pub(super) fn trim(reply: &mut Reply) -> Result<()> {
    cut_to(reply, MERGED_BYTES)
}

/// So many pages that arrive together take about as much as two merged ones.
pub(super) fn share(reply: &mut Reply, among: usize, page: usize) -> Result<()> {
    reply.source.at_one_peer = reply.source.all;
    let most = (2 * MERGED_BYTES / among.max(1)).max(TASK_BYTES / 2);
    cut_to(reply, room(page, reply.partial.bytes(), most))
}

fn cut_to(reply: &mut Reply, room: usize) -> Result<()> {
    let (Some((axis, last)), partial) = (&mut reply.cut, &reply.partial) else { return Ok(()) };
    let bytes = partial.bytes();
    if partial.is_empty() || (*last == u64::MAX && bytes <= room) {
        return Ok(());
    }
    let hashes = match axis {
        Axis::Keys => partial.keys.hashes(),
        Axis::Values => {
            let tally = partial.tally(0)?;
            check_groups(tally, partial.len())?;
            value_hashes(tally, &partial.keys.hashes())
        }
    };
    let counted = (0..).zip(hashes.iter().copied()).filter(|&(_, hash)| hash <= *last).collect();
    let chosen = shorten(counted, last, bytes / hashes.len().max(1), room);
    if chosen.len() < hashes.len() {
        reply.partial = match axis {
            Axis::Keys => partial.take(&chosen, |_| true)?,
            Axis::Values => partial.only(partial.tally(0)?.entries(&chosen)),
        };
    }
    Ok(())
}

/// Asks for one page after another. Each group, or each distinct value of a group, is in just one.
pub(crate) struct Pager<'a> {
    scatter: &'a dyn Scatter,
    job: &'a Job,
    groups: &'a Groups,
    /// The measure whose values are paged, or `None` for the groups themselves.
    measure: Option<usize>,
    unasked: Vec<Hashes>,
    /// To be asked in place of the first page.
    pub opening: Option<Ranged>,
    /// A task has answered that with no page, so the page is not to be used.
    pub was_dealt: bool,
    /// See [`Source`].
    most_at_one_peer: u64,
    /// A guess at the widest range that will not be cut.
    width: u64,
    asked: usize,
    last_bytes: usize,
    flying: FuturesOrdered<BoxFuture<'a, (Hashes, Result<Reply>)>>,
}

impl<'a> Pager<'a> {
    pub fn new(scatter: &'a dyn Scatter, job: &'a Job, groups: &'a Groups, measure: Option<usize>) -> Self {
        let unasked = vec![if measure.is_some() { Hashes::ALL } else { groups.range }];
        Self {
            scatter,
            job,
            groups,
            measure,
            unasked,
            opening: None,
            was_dealt: false,
            most_at_one_peer: 0,
            width: u64::MAX,
            asked: 0,
            last_bytes: 0,
            flying: FuturesOrdered::new(),
        }
    }

    /// The next page, and if it is one of groups, which.
    pub async fn next(&mut self) -> Result<Option<(Partial, Groups)>> {
        while self.flying.len() < (FLYING_BYTES / self.last_bytes.max(1)).clamp(1, MOST_FLYING)
            && let Some(rest) = self.unasked.pop()
        {
            let range = Hashes { last: rest.last.min(rest.first.saturating_add(self.width)), ..rest };
            self.postpone(rest, range.last);
            let question = match self.measure {
                None if let Some(opening) = self.opening.take() => Question::Ranged(opening),
                None => Question::Page(Groups { range, ..self.groups.clone() }),
                Some(measure) => {
                    Question::Frequencies { measure, groups: self.groups.clone(), values: range }
                }
            };
            let pass = if self.measure.is_none() { self.groups.range } else { Hashes::ALL };
            let (scatter, job, ask) =
                (self.scatter, self.job, Ask::Part(Part { question, page: self.asked, pass }));
            self.asked += 1;
            self.flying.push_back(Box::pin(async move { (range, scatter.scatter(job, &ask).await) }));
        }
        let Some((asked, reply)) = self.flying.next().await else { return Ok(None) };
        let reply = reply?;
        self.was_dealt |= reply.dealt.is_some();
        (self.last_bytes, self.most_at_one_peer) = (reply.bytes(), reply.source.at_one_peer);
        let range = Hashes { last: reply.cut.map_or(asked.last, |(_, last)| last), ..asked };
        if !asked.contains(range.last) {
            return Err(Error::Mismatch);
        }
        self.postpone(asked, range.last);
        let covered = range.last - range.first;
        self.width = if range.last < asked.last && self.asked == 1 {
            // As wide as lets the most pages fly, but not so wide that tasks must cut them.
            let for_all =
                (asked.last - range.last) as f64 / (MOST_FLYING as f64 - 0.5) / (covered as f64 + 1.0);
            let for_root = (FLYING_BYTES / MOST_FLYING) as f64 / self.last_bytes as f64;
            let times = for_all.min(for_root).clamp(0.875, FIRST_PAGE_PARTS as f64 * 0.875);
            self.last_bytes = (self.last_bytes as f64 * times) as usize;
            (covered as f64 * times) as u64
        } else if range.last < asked.last {
            covered / 8 * 7
        } else {
            self.width.saturating_add(self.width / 64 + 1)
        };
        Ok(Some((reply.partial, Groups { range, ..self.groups.clone() })))
    }

    /// If the first page has shown that this pass is too much for some peer, gives up the rest of the groups, and names smaller passes.
    pub fn later_passes(&mut self) -> Vec<Groups> {
        let passes = self.most_at_one_peer.div_ceil(PASS_BYTES as u64);
        // Other states are asked about in rounds of their own, which need the whole partial result.
        let is_light = self.job.measures.iter().all(|measure| measure.kind.is_light());
        if passes <= 1 || self.asked > 1 || !is_light {
            return Vec::new();
        }
        let width = (self.groups.range.last - self.groups.range.first) / passes;
        self.unasked.drain(..).flat_map(|rest| rest.split(width)).map(Groups::within).collect()
    }

    fn postpone(&mut self, range: Hashes, after: u64) {
        if after < range.last {
            self.unasked.push(Hashes { first: after + 1, ..range });
        }
    }
}
