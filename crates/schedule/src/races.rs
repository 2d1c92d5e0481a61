//! Keeps the batches that are open, and decides which replies count.
//!
//! Batches form a tree. At its root is the answer, and under a batch are its rivals. Each of these *sides* holds its
//! batches' replies until the last is in. Then it has won, and the batch above it is cancelled. If that batch ends first,
//! the side is dropped whole. Fingerprints show that a side which wins has each row of what it stands for once.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::{Action, BatchId, Work};

/// Rivals that hold so many replies take their batch's place, so that the replies can be merged.
const MOST_HELD: usize = 32;

pub(crate) struct Batch<W: Work> {
    pub lead: W::Peer,
    /// By place. `None` has been counted.
    pub tasks: Vec<Option<W::Task>>,
    /// The peers that it relies on, and that were not out when it was dealt.
    pub needs: Vec<W::Peer>,
    pub origin: Origin,
    pub stage: Stage,
    /// Why it has rivals, if it has.
    pub rivalry: Option<Cause>,
    /// The causes for which it is to get no more rivals.
    pub spent: BTreeSet<Cause>,
    /// A peer that it needs has been out and has come back.
    pub has_recovered: bool,
    /// Its tasks have moved here, and its lead may yet decline them.
    pub has_moved: bool,
    /// Its lead has been asked to give up what it has not begun.
    pub is_relieved: bool,
}

/// Where a batch belongs.
#[derive(Clone, Copy)]
pub(crate) struct Origin {
    /// The batch of which it is a rival.
    pub against: Option<BatchId>,
    /// The batch that had its tasks when the round began.
    pub first: BatchId,
    pub dealt: Duration,
    /// How many more times its tasks may move.
    pub moves_left: u8,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Stage {
    /// A hedge that needs a rebuild, and is not sent before this time.
    PutOff(Duration),
    Sent,
    /// It is late, and its lead has until this time to hand in.
    Collecting(Duration),
    /// Its lead has left tasks undone.
    Retrying,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Cause {
    Late,
    Out,
}

struct Side<W: Work> {
    open: BTreeSet<BatchId>,
    held: Vec<W::Reply>,
    /// The fingerprint of what it stands for, less that of the replies so far.
    lacking: u64,
}

pub(crate) struct Races<W: Work> {
    pub batches: BTreeMap<BatchId, Batch<W>>,
    /// By the batch that they are against.
    sides: BTreeMap<Option<BatchId>, Side<W>>,
    /// How many open batches have tasks of each batch that the round began with. None is zero.
    heirs: BTreeMap<BatchId, usize>,
    pub actions: Vec<Action<W>>,
}

impl<W: Work> Races<W> {
    pub fn new() -> Self {
        Races {
            batches: BTreeMap::new(),
            sides: BTreeMap::new(),
            heirs: BTreeMap::new(),
            actions: Vec::new(),
        }
    }

    pub fn batch(&mut self, id: BatchId) -> &mut Batch<W> {
        self.batches.get_mut(&id).expect("the batch is open")
    }

    fn side(&mut self, against: Option<BatchId>) -> &mut Side<W> {
        self.sides.get_mut(&against).expect("an open batch is on a side")
    }

    pub fn begin_side(&mut self, against: Option<BatchId>, fingerprint: u64) {
        let side = Side { open: BTreeSet::new(), held: Vec::new(), lacking: fingerprint };
        assert!(self.sides.insert(against, side).is_none(), "a batch has one set of rivals at a time");
    }

    pub fn open(&mut self, id: BatchId, batch: Batch<W>) {
        self.side(batch.origin.against).open.insert(id);
        *self.heirs.entry(batch.origin.first).or_default() += 1;
        self.batches.insert(id, batch);
    }

    fn cancel(&mut self, id: BatchId) -> Origin {
        let Batch { origin, rivalry, .. } = self.batches.remove(&id).expect("the batch is open");
        assert!(rivalry.is_none(), "a batch outlives its rivals");
        match self.heirs.get_mut(&origin.first) {
            Some(heirs) if *heirs > 1 => *heirs -= 1,
            _ => drop(self.heirs.remove(&origin.first)),
        }
        self.actions.push(Action::Cancel(id));
        origin
    }

    /// How many of the batches that the round began with have tasks that are not counted.
    pub fn unfinished(&self) -> usize {
        self.heirs.len()
    }

    /// Whether the batch is there only because another is late.
    pub fn is_hedge(&self, id: BatchId) -> bool {
        let above = |id: &BatchId| self.batches[id].origin.against;
        std::iter::successors(above(&id), above).any(|id| self.batches[&id].rivalry == Some(Cause::Late))
    }

    pub fn has_rival_put_off(&self, id: BatchId) -> bool {
        let mut rivals = self.sides.get(&Some(id)).into_iter().flat_map(|side| &side.open);
        rivals.any(|rival| matches!(self.batches[rival].stage, Stage::PutOff(_)))
    }

    /// Takes replies for the side that the batch is on.
    pub fn count(&mut self, id: BatchId, replies: impl IntoIterator<Item = W::Reply>, fingerprint: u64) {
        let against = self.batches[&id].origin.against;
        let side = self.sides.get_mut(&against).expect("an open batch is on a side");
        side.lacking = side.lacking.wrapping_sub(fingerprint);
        match against {
            None => self.actions.extend(replies.into_iter().map(Action::Count)),
            Some(_) => side.held.extend(replies),
        }
    }

    /// Removes a batch whose tasks have all been counted or dealt again. If it was the last of its side, that has won.
    pub fn close(&mut self, work: &W, id: BatchId) {
        let against = self.cancel(id).against;
        self.side(against).open.remove(&id);
        self.settle(work, against);
    }

    pub fn settle(&mut self, work: &W, against: Option<BatchId>) {
        let side = self.side(against);
        let has_won = side.open.is_empty();
        assert!(!has_won || side.lacking == 0, "every task must count once");
        match against {
            None if has_won => self.actions.push(Action::Finish(Ok(()))),
            Some(beaten) if has_won || side.held.len() >= MOST_HELD => self.give_way(work, beaten),
            _ => {}
        }
    }

    /// Cancels a batch. Its rivals take its place, with the replies that they hold.
    pub fn give_way(&mut self, work: &W, id: BatchId) {
        let Side { open, held, lacking } = self.sides.remove(&Some(id)).expect("the batch has rivals");
        let batch = self.batch(id);
        let (against, whole) = (batch.origin.against, fingerprint(work, batch.tasks.iter().flatten()));
        batch.rivalry = None;
        self.count(id, held, whole.wrapping_sub(lacking));
        open.iter().for_each(|&rival| self.batch(rival).origin.against = against);
        self.side(against).open.extend(open);
        self.close(work, id);
    }

    /// Cancels the batch's rivals, if it has any, and forgets their replies.
    pub fn drop_rivals(&mut self, id: BatchId) {
        self.batch(id).rivalry = None;
        for rival in self.sides.remove(&Some(id)).into_iter().flat_map(|side| side.open) {
            self.drop_rivals(rival);
            self.cancel(rival);
        }
    }

    pub fn fail(&mut self, failure: W::Failure) {
        self.actions.extend(std::mem::take(&mut self.batches).into_keys().map(Action::Cancel));
        self.actions.push(Action::Finish(Err(failure)));
    }
}

pub(crate) fn fingerprint<'a, W: Work<Task: 'a>>(
    work: &W,
    tasks: impl IntoIterator<Item = &'a W::Task>,
) -> u64 {
    tasks.into_iter().fold(0, |sum, task| sum.wrapping_add(work.fingerprint(task)))
}
