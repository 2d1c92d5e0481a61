//! A task for which no lead is left that may see both its keys and its measures.
//!
//! A lead knows which rows are in which group, so a blind one would complete records (invariant 1). Here the two are kept
//! apart. One member *arranges* the task: it is shown only bitmaps and group numbers, which any member may see. It has the
//! keys numbered one family at a time, joins those numbers, and shuffles the groups. The holders then send their keys and
//! states straight to the relay, in that order. The relay is shown aggregates, as ever, and is not told their rows.
//!
//! So every step needs only one family, unless a single expression names several, and any four peers may be out.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use aggregate::{Job, Keys, Partial, States};
use expr::Expr;
use futures::future::try_join_all;
use host::{Memory, Priority};
use layout::Digest;
use net::{PeerId, Request};
use pack::Packed;
use parking_lot::Mutex;

use super::lead::Lead;
use super::steps::count;
use crate::error::{Failure, unable};
use crate::plan::{KeySet, Steps, Tally};
use crate::protocol::{
    Arrange, Arranged, Classify, Content, Done, Fold, Forward, Label, Number, Numbered, Numbers, Piece,
    Portion, Rows, Task,
};
use crate::{Node, memory};

/// What it takes to number one more group.
const GROUP_BYTES: usize = 32;

/// The pieces that have come for each task that this peer is waiting for, by their numbering and place.
#[derive(Default)]
pub(crate) struct Inboxes(Mutex<BTreeMap<u64, Pieces>>);

type Pieces = BTreeMap<(u64, usize), Content>;

/// It takes pieces until it is dropped.
struct Inbox<'a>(&'a Inboxes, u64);

impl<'a> Inbox<'a> {
    fn open(node: &'a Node) -> Self {
        let id = node.host.random();
        node.inboxes.0.lock().insert(id, Pieces::new());
        Self(&node.inboxes, id)
    }

    fn close(&self) -> Pieces {
        self.0.0.lock().remove(&self.1).unwrap_or_default()
    }
}

impl Drop for Inbox<'_> {
    fn drop(&mut self) {
        self.close();
    }
}

impl Piece {
    pub async fn run(self, node: &Node, _holder: PeerId) -> <Self as Request>::Reply {
        let Piece(Label { inbox, numbering, place }, content) = self;
        let mut inboxes = node.inboxes.0.lock();
        let pieces = inboxes.get_mut(&inbox).ok_or_else(|| unable("nobody waits for a piece"))?;
        pieces.insert((numbering, place), content);
        Ok(())
    }
}

impl Lead<'_> {
    /// The relay's part.
    pub(super) async fn assemble(&self, steps: &Steps) -> Result<Partial, Failure> {
        let (me, inbox) = (self.node.net.me(), Inbox::open(self.node));
        // A relay that did a step would learn the groups' rows, so it does one only if nobody else can.
        let arrange = |portion: Portion| Arrange {
            task: Task { portion: portion.without(&[me]), spread: self.task.spread },
            job: self.job.clone(),
            inbox: inbox.1,
        };
        let mut members = self.candidates(<_>::default());
        members.retain(|&member| member != me);
        let Some(Arranged { numbering, groups }) =
            self.call_one_of(&members, <_>::default(), arrange).await?
        else {
            return Ok(Partial::default());
        };
        let mut pieces = inbox.close();
        let pieces = (0..).map_while(|place| pieces.remove(&(numbering, place)));
        put_together(self.job, steps, groups, pieces).ok_or_else(|| unable("a task's pieces do not fit"))
    }

    /// The arranging member's part.
    async fn arrange(&self, steps: &Steps, relay: PeerId, inbox: u64) -> Result<Option<Arranged>, Failure> {
        let (Node { host, .. }, rows) = (self.node, &self.select(steps).await?);
        if count(rows) == 0 {
            return Ok(None);
        }
        let keys_of =
            |set: &KeySet| Vec::from_iter(set.places.iter().map(|&place| self.job.keys[place].clone()));
        let classify = async |set: &KeySet| {
            let request = |portion| Classify { portion, rows: rows.clone(), keys: keys_of(set) };
            self.call(set.families, request).await?.filter(|numbers| fits(numbers, rows)).ok_or_else(misfit)
        };
        let by_set = try_join_all(steps.key_sets.iter().map(classify)).await?;
        // The relay is sent the numbering's name, so the shuffle has a seed of its own.
        let (numbering, seed, memory) = (host.random(), host.random(), host.memory().clone());
        let join = move || joint_numbers(&by_set, seed, &memory);
        let (numbers, groups) = host.compute(Priority::Scan(self.task.portion.origin.claim), join).await?;

        let forward =
            |place, step, keys| Forward { step, keys, relay, label: Label { inbox, numbering, place } };
        let keys = async |(place, set): (usize, &KeySet)| {
            let step = |portion| Fold {
                portion,
                rows: rows.clone(),
                numbers: numbers.clone(),
                groups,
                measures: Vec::new(),
            };
            self.call(set.families, |portion| forward(place, step(portion), keys_of(set))).await
        };
        let states = async |(place, tally): (usize, &Tally)| {
            let step = self.fold_of(tally, rows, numbers.clone(), groups).await?;
            self.call(tally.families, |portion| forward(place, step(portion), Vec::new())).await
        };
        tokio::try_join!(
            try_join_all(steps.key_sets.iter().enumerate().map(keys)),
            try_join_all((steps.key_sets.len()..).zip(&steps.tallies).map(states)),
        )?;
        Ok(Some(Arranged { numbering, groups }))
    }
}

impl Arrange {
    pub async fn run(self, node: &Node, relay: PeerId) -> <Self as Request>::Reply {
        let (mut lead, steps) = Lead::new(node, &self.task, &self.job, relay).await?;
        // The portion can name only members to do without, and the relay may be from outside the group.
        lead.last_resort = Some(relay);
        let (value, mut effort) = (lead.arrange(&steps, relay, self.inbox).await?, lead.effort.into_inner());
        effort.traffic.add(node.traffic());
        Ok(Done { value, effort })
    }
}

impl Classify {
    pub async fn run(self, node: &Node, asker: PeerId) -> <Self as Request>::Reply {
        let Done { value, effort } = number_here(node, asker, self.portion, self.rows, self.keys).await?;
        Ok(Done { value: value.numbers, effort })
    }
}

impl Forward {
    pub async fn run(self, node: &Node, asker: PeerId) -> <Self as Request>::Reply {
        let Forward { step, keys, relay, label } = self;
        let priority = Priority::Scan(step.portion.origin.claim);
        let (content, mut effort) = if keys.is_empty() {
            let Done { value, effort } = step.run(node, asker).await?;
            let sort = move || value.into_iter().map(States::without_row_order).collect();
            (Content::States(node.host.compute(priority, sort).await), effort)
        } else {
            let Fold { portion, rows, numbers, groups, .. } = step;
            let numbers = numbers
                .filter(|numbers| fits(numbers, &rows) && groups <= count(&rows))
                .ok_or_else(misfit)?;
            let Done { value, effort } = number_here(node, asker, portion, rows, keys).await?;
            let spread = move || keys_of_groups(&value, &numbers, groups);
            (Content::Keys(node.host.compute(priority, spread).await.ok_or_else(misfit)?), effort)
        };
        node.net.call(relay, Piece(label, content)).await??;
        effort.traffic.add(node.traffic());
        Ok(Done { value: (), effort })
    }
}

/// For this peer itself: the keys must not go to `asker`.
async fn number_here(
    node: &Node,
    asker: PeerId,
    portion: Portion,
    rows: Rows,
    keys: Vec<Expr>,
) -> Result<Done<Numbered>, Failure> {
    node.table(&portion.share.scan, asker).await?;
    let number = Number {
        portion,
        rows,
        keys,
        may_repeat: aggregate::Repeats::Never,
        measures: Vec::new(),
        for_fold: true,
    };
    number.run(node, node.net.me()).await
}

fn fits(numbers: &[Packed], rows: &Rows) -> bool {
    numbers.iter().map(Packed::len).eq(rows.iter().map(|lines| lines.count()))
}

fn misfit() -> Failure {
    unable("a step's rows and numbers differ")
}

fn unpack(numbers: &Packed) -> Vec<u32> {
    let mut unpacked = Vec::new();
    numbers.decode_narrow(0..numbers.len(), &mut unpacked);
    unpacked
}

/// Numbers the rows so that two are alike just if they are in every set of keys, and says how many groups that makes. In
/// order of first sight, a group's number would tell its row.
fn joint_numbers(
    by_set: &[Arc<Vec<Packed>>],
    seed: u64,
    memory: &Memory,
) -> Result<(Numbers, usize), Failure> {
    let Some(first) = by_set.first() else { return Ok((None, 1)) };
    let (mut joint, mut groups) = (Vec::from_iter(first.iter().map(|stripe| vec![0; stripe.len()])), 1);
    for set in by_set {
        let mut known = HashMap::new();
        for (stripe, (joint, more)) in joint.iter_mut().zip(set.iter()).enumerate() {
            for (number, more) in joint.iter_mut().zip(unpack(more)) {
                let next = known.len() as u32;
                *number = *known.entry((*number, more)).or_insert(next);
            }
            memory::to_grow(memory, known.len() * GROUP_BYTES, stripe + 1)?;
        }
        groups = known.len();
    }
    let mut shuffled = Vec::from_iter(0..groups as u32);
    shuffled.sort_by_cached_key(|&group| Digest(seed).mix(group.into()).0);
    joint.iter_mut().flatten().for_each(|number| *number = shuffled[*number as usize]);
    Ok((Some(Arc::new(joint.iter().map(|stripe| Packed::encode_narrow(stripe)).collect())), groups))
}

/// The values of some keys in each group of the `joint` numbers, from those keys' `own` numbering of the same rows.
fn keys_of_groups(own: &Numbered, joint: &[Packed], groups: usize) -> Option<Keys> {
    let mut own_numbers = vec![0; groups];
    for (joint, own) in joint.iter().zip(own.numbers.as_deref()?) {
        for (group, own) in unpack(joint).into_iter().zip(unpack(own)) {
            *own_numbers.get_mut(group as usize)? = own;
        }
    }
    Some(own.keys.take(&own_numbers))
}

fn put_together(
    job: &Job,
    steps: &Steps,
    groups: usize,
    mut pieces: impl Iterator<Item = Content>,
) -> Option<Partial> {
    let (mut keys, mut states) = (Vec::new(), Vec::from_iter(job.measures.iter().map(|_| None)));
    for set in &steps.key_sets {
        let Content::Keys(some) = pieces.next()? else { return None };
        keys.push((&set.places[..], some));
    }
    for Tally { places, .. } in &steps.tallies {
        let Content::States(some) = pieces.next()? else { return None };
        (some.len() == places.len()).then_some(())?;
        places.iter().zip(some).for_each(|(&place, taken)| states[place] = Some(taken));
    }
    Some(Partial::of_some(Keys::side_by_side(groups, keys)?, states))
}
