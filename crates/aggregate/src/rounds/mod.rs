//! Questions that take several rounds, because the whole state would not fit on one peer.
//!
//! The rows are cut into tasks, each of which answers an [`Ask`] from its own [`Partial`]. The cut
//! may differ from one round to the next, so every reply stands by itself: what it says is true of
//! all rows, and no round relies on what a certain task said before.

mod leaders;
mod paged;
mod pages;
mod quantile;
pub(crate) mod ranges;
mod reach;
pub(crate) mod screen;
mod settled;
mod terse;

use async_trait::async_trait;
use bytes::Bytes;
use layout::Table;
use serde::{Deserialize, Serialize};

use self::leaders::{Leaders, Standings};
pub(crate) use self::leaders::{Ranking, leaders};
pub(crate) use self::paged::Paged;
pub use self::pages::PASS_BYTES;
use self::pages::{Axis, Hashes, Source};
pub(crate) use self::pages::{Groups, Pager, at_least};
use self::quantile::Window;
pub(crate) use self::quantile::{Search, refine};
use self::ranges::Dealt;
pub use self::ranges::{Buckets, Deal, Weights};
pub(crate) use self::ranges::{Ranged, Step};
use crate::kernel::group::Union;
use crate::state::{State, Tally};
use crate::{Error, Finished, Job, Keys, Kind, Measure, Partial, Repeats, Result};

/// All that the distributed side offers.
#[async_trait]
pub trait Scatter: Send + Sync {
    /// Cuts the job's rows into tasks, takes [`Partial::answer`] of each, and merges the replies.
    ///
    /// The future may go unpolled for as long as the query runs, so it must hold nothing that other rounds wait for.
    async fn scatter(&self, job: &Job, ask: &Ask) -> Result<Reply>;

    /// Fails as [`Scatter::scatter`] would if some of the job's rows are out of reach, but reads none.
    async fn check_reach(&self, _job: &Job) -> Result<()> {
        Ok(())
    }

    /// Whether the query has failed for rows that are out of reach. Its error names all those of the jobs checked after that.
    fn has_lost_rows(&self) -> bool {
        false
    }

    /// The asker is about to take so many more bytes of memory. An error ends the query.
    fn make_room(&self, _bytes: usize) -> Result<()> {
        Ok(())
    }

    /// Runs work of the asker's that may take long.
    async fn compute(&self, _priority: host::Priority, work: host::Job) {
        work();
    }

    /// Has another peer do some of the asker's `work`, with a scatter like this one. `None` if none has done it.
    async fn delegate(&self, _work: Bytes) -> Option<Bytes> {
        None
    }

    /// Whether aggregates are to go by ranges whenever they can, or never. As a rule their size decides.
    fn goes_by_ranges(&self) -> Option<bool> {
        None
    }

    /// The rows of a look-up table, if an earlier query read the very same.
    fn cached_lookup(&self, _table: &Table) -> Option<Finished> {
        None
    }

    fn cache_lookup(&self, _table: &Table, _rows: &Finished) {}

    /// What `make` makes of a look-up table's rows, or has made of the very same rows under this name.
    async fn maps_of_lookup(
        &self,
        _table: &Table,
        _name: Vec<u8>,
        make: futures::future::BoxFuture<'_, Result<Vec<expr::Map>>>,
    ) -> Result<Vec<expr::Map>> {
        make.await
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Ask {
    /// The whole partial result.
    All,
    Part(Part),
}

/// A question whose reply is small, whatever the data.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Part {
    question: Question,
    page: usize,
    /// The hashes of the keys that this and the next questions can be about.
    pass: Hashes,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Question {
    /// The states that are [`Kind::is_light`].
    Page(Groups),
    Frequencies {
        measure: usize,
        groups: Groups,
        values: Hashes,
    },
    /// In order of their groups' hashes.
    Histograms {
        measure: usize,
        windows: Vec<Window>,
    },
    Leaders(Leaders),
    Ranged(Ranged),
}

impl From<Question> for Ask {
    fn from(question: Question) -> Self {
        Self::Part(Part { question, page: 0, pass: Hashes::ALL })
    }
}

impl Ask {
    /// Whether no other round can follow, so that a task need keep nothing.
    pub fn is_last(&self) -> bool {
        matches!(self, Self::All)
    }

    /// Whether it asks for the top groups, which suggests that there are many.
    pub fn is_for_leaders(&self) -> bool {
        matches!(self, Self::Part(Part { question: Question::Leaders(_), .. }))
    }

    /// The same question, for a partial result at the peer that merges the replies. It may answer more fully, which
    /// can spare every other task a second round.
    pub fn locally(&self) -> Self {
        let mut ask = self.clone();
        if let Self::Part(Part { question: Question::Leaders(leaders), .. }) = &mut ask {
            leaders.is_local = true;
        }
        ask
    }

    /// If it is for the top groups, most keys will never be looked at. A task may then give a key several numbers, and
    /// leave it to the answer to join them. So it may if its groups might go by ranges, which are merged in any case.
    pub fn lets_keys_repeat(&self, job: &Job) -> Repeats {
        let is_small = |measure: &Measure| {
            matches!(State::new(measure, 0), State::Counts(_) | State::Totals(_) | State::Least(_))
        };
        match () {
            () if self.is_last() || !job.measures.iter().all(is_small) => Repeats::Never,
            () if self.is_for_leaders() => Repeats::Rare,
            () if self.dealt_by().is_some() => Repeats::OfPastTimes,
            () => Repeats::Never,
        }
    }

    /// Questions of the same pass can be put to the same [`Partial::for_pass`].
    pub fn pass(&self) -> impl Serialize + use<> {
        self.hashes()
    }

    pub fn is_of_a_later_pass(&self) -> bool {
        self.hashes() != Hashes::ALL
    }

    fn hashes(&self) -> Hashes {
        if let Self::Part(part) = self { part.pass } else { Hashes::ALL }
    }

    /// Counts the pages of a long answer from 0. Several are in flight at once, and merging is most of
    /// their cost, so they are best merged on different peers.
    pub fn page(&self) -> usize {
        if let Self::Part(part) = self { part.page } else { 0 }
    }
}

/// The default is the reply of no tasks.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Reply {
    partial: Partial,
    /// The last hash that it covers, if it was asked for a page.
    cut: Option<(Axis, u64)>,
    source: Source,
    standings: Option<Standings>,
    dealt: Option<Dealt>,
}

impl Kind {
    /// Whether a group's state stays small however many rows it has.
    pub fn is_light(self) -> bool {
        !matches!(self, Self::Frequencies | Self::Distinct | Self::Ranks)
    }
}

impl Partial {
    /// Only the groups that the pass of `ask` needs.
    pub fn for_pass(self, ask: &Ask) -> Result<Self> {
        let groups = Groups::within(ask.hashes()).select(&self.keys);
        self.take(&groups.into_iter().map(|(group, _)| group).collect::<Vec<_>>(), |_| true)
    }

    pub fn answer(&self, job: &Job, ask: &Ask) -> Result<Reply> {
        if self.is_empty() {
            return Ok(Reply::default());
        }
        self.check(job)?;
        let &Ask::Part(Part { ref question, page, .. }) = ask else {
            return Ok(Self::merge(vec![self.clone()])?.filled(job, |_| true).into());
        };
        let reply = match question {
            Question::Page(groups) => pages::of_groups(self, job, groups, page)?,
            Question::Leaders(leaders) => leaders.answer(self, job)?,
            Question::Ranged(ranged) => return ranged.answer(self, job),
            Question::Frequencies { measure, .. } | Question::Histograms { measure, .. }
                if self.lacks(*measure) =>
            {
                return Ok(Reply::default());
            }
            Question::Frequencies { measure, groups, values } => {
                return pages::of_values(self, *measure, groups, *values, page);
            }
            Question::Histograms { measure, windows } => {
                return Ok(quantile::histograms(self, *measure, windows)?.into());
            }
        };
        Ok(Reply { partial: reply.partial.filled(job, Kind::is_light), ..reply })
    }

    /// A partial of nothing but `tally`, whose groups are ours, with only the keys that it needs.
    fn only(&self, mut tally: Tally) -> Self {
        let (mut used, mut places) = (Vec::new(), vec![None; self.len()]);
        for group in &mut tally.groups {
            *group = *places[*group as usize].get_or_insert_with(|| {
                used.push(*group as u32);
                used.len() as i64 - 1
            });
        }
        Self { keys: self.keys.take(&used), states: vec![State::Tally(tally)] }
    }

    pub(crate) fn tally(&self, measure: usize) -> Result<&Tally> {
        if let Some(State::Tally(tally)) = self.states.get(measure) {
            Ok(tally)
        } else {
            Err(Error::Mismatch)
        }
    }
}

impl From<Partial> for Reply {
    fn from(partial: Partial) -> Self {
        Self { partial, ..Self::default() }
    }
}

impl Reply {
    /// Replies may be merged in any order and grouping.
    pub fn merge(mut replies: Vec<Self>) -> Result<Self> {
        let dealt = replies.iter_mut().filter_map(|reply| reply.dealt.take()).reduce(Dealt::merge);
        let replies = leaders::alike(replies)?;
        let cut = replies.iter().filter_map(|reply| reply.cut).min();
        let source = replies.iter().map(|reply| reply.source).fold(Source::default(), Source::merge);
        let (mut partials, standings): (Vec<_>, Vec<_>) =
            replies.into_iter().map(|reply| (reply.partial, reply.standings)).unzip();
        let are_whole = Vec::from_iter(standings.iter().map(|it| it.as_ref().is_none_or(|it| it.is_whole)));
        if are_whole.contains(&false) {
            partials = settled::in_common(partials.into_iter().zip(are_whole).collect())?;
        }
        let standings = Standings::merge(standings.into_iter().flatten().collect());
        let mut merged = Self { partial: Partial::merge(partials)?, cut, source, standings, dealt };
        pages::trim(&mut merged)?;
        leaders::trim(&mut merged);
        Ok(merged)
    }

    /// Makes a lead's reply to `ask` fit to be one of so many that a relay merges.
    pub fn share(&mut self, ask: &Ask, among: usize) -> Result<()> {
        leaders::share(self, among);
        pages::share(self, among, ask.page())
    }

    /// Makes a reply that was merged from leads' fit to be sent on. It forgets nothing.
    pub fn pack(&mut self) {
        self.standings.iter_mut().for_each(Standings::make_terse);
    }

    /// Makes a cell's reply fit to be one of so many that the root merges.
    pub fn thin(&mut self, among: usize) {
        leaders::thin(self, among);
    }

    /// Whether it is a page, and not the one with the greatest hashes.
    pub fn ends_early(&self) -> bool {
        self.cut.is_some_and(|(_, last)| last < u64::MAX)
    }

    pub fn bytes(&self) -> usize {
        self.partial.bytes()
            + self.standings.as_ref().map_or(0, Standings::bytes)
            + self.dealt.as_ref().map_or(0, Dealt::bytes)
    }

    /// The answer to [`Ask::All`].
    pub fn into_partial(self, job: &Job) -> Result<Partial> {
        let partial = if self.partial.is_empty() { Partial::empty(job) } else { self.partial };
        partial.check(job).map(|()| partial)
    }
}

/// Finds the groups of later replies among those of a page.
pub(crate) struct Locator {
    union: Union,
    len: usize,
}

impl Locator {
    pub fn new(keys: &Keys) -> Result<Self> {
        let mut union = Union::new(keys.columns.len());
        union.number(keys)?;
        Ok(Self { union, len: keys.len() })
    }

    /// The reply's tally, by the page's group numbers. Groups that came along only because their
    /// hash is that of a wanted one are dropped.
    pub fn tally(&mut self, reply: Partial) -> Result<Tally> {
        if reply.is_empty() {
            return Ok(Tally::default());
        }
        let numbers = self.union.number(&reply.keys)?;
        let Some(State::Tally(mut tally)) = reply.states.into_iter().next() else {
            return Err(Error::Mismatch);
        };
        tally.renumber(&numbers)?;
        if self.union.len() > self.len {
            tally = tally.take(&(0..self.len as u32).collect::<Vec<_>>(), self.union.len());
        }
        Ok(tally)
    }
}
