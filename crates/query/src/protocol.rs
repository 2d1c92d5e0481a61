//! Every message of a query, from the top down. Those that keep rollups are in [`crate::rollups`].
//!
//! Each names committed objects and changes nothing, so it may be sent twice.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use aggregate::{Ask, Job, Keys, Measure, States};
use catalog::CellId;
use expr::Expr;
use flow::Claim;
use layout::{Digest, GroupId, Lane, Slice, Slot, SlotSet, Snapshot, StripeId, TableId};
use net::{Ledger, PeerId, Request};
use pack::{Packed, Selection};
use rebuild::Encoded;
use serde::{Deserialize, Serialize};

use crate::Options;
use crate::error::Failure;
use crate::merge::Gathered;
use crate::plan::{Share, Test};
use crate::traffic::Traffic;

macro_rules! requests {
    ($($request:ty => $reply:ty, $name:literal;)*) => {$(
        impl Request for $request {
            type Reply = Result<$reply, Failure>;
            const NAME: &'static str = $name;
        }
    )*};
}

requests! {
    Round => Gathered, "query.round";
    Census => Vec<GroupId>, "query.census";
    Sum => Stamped<Vec<HourSums>>, "query.sum";
    Batch => Finished, "query.batch";
    NumberedBatch => Outcome, "query.numbered_batch";
    HandIn => HandedIn, "query.hand_in";
    Spent => Ledger, "query.spent";
    Trim => Done<Vec<Selection>>, "query.trim";
    Filter => Done<Vec<Selection>>, "query.filter";
    Number => Done<Numbered>, "query.number";
    Prepare => Done<()>, "query.prepare";
    Fold => Done<Vec<States>>, "query.fold";
    Arrange => Done<Option<Arranged>>, "query.arrange";
    Classify => Done<Numbers>, "query.classify";
    Forward => Done<()>, "query.forward";
    Piece => (), "query.piece";
}

/// On whose behalf work is done.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Origin {
    /// It has the query's id, which is random.
    pub claim: Claim,
    /// Counts the query's rounds from 0.
    pub round: u32,
    pub options: Options,
}

// From the root to a relay.

/// One question about all of a job's rows in one cell.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Round {
    pub origin: Origin,
    /// The relay may follow another than the root thinks.
    pub cell: CellId,
    pub snapshot: Snapshot,
    /// See [`layout::Schema::altered`]. The job may name columns that are newer than the snapshot.
    pub altered: Snapshot,
    pub job: Arc<Job>,
    pub ask: Arc<Ask>,
    /// Set if the cell has answered a round of this job, and so had enough of every stripe within reach.
    pub earlier: Option<Arc<Avoided>>,
    pub aim: Aim,
    /// Another relay was asked first, and may never say what its work moved.
    pub is_repeated: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Aim {
    Read,
    /// Nothing is to be read. The reply only names the ranges that could not be.
    Census,
    /// A census of ranges that another relay has called lost. It decides only who is asked next, so a member that is known to
    /// be alive need not have answered yet.
    SecondOpinion,
}

/// The tasks that were not done as planned, by [`Portion::key`]. That says which leads have their partial results.
pub(crate) type Avoided = BTreeMap<(StripeId, Slice, u8), Dealt>;

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Dealt {
    /// The members that it was done without.
    pub avoid: SlotSet,
    /// It is one stand-in's stripes of a planned task.
    pub is_cut: bool,
}

// From a relay to the members of a group.

/// Asks a member in which of these groups it has its fragment of every stripe.
#[derive(Serialize, Deserialize)]
pub(crate) struct Census {
    pub table: TableId,
    pub lists: Vec<Encoded<StripeList>>,
}

/// Some stripes of one group, in a byte or two each. Nothing is decoded from them, so they need not be named in full.
#[derive(Serialize, Deserialize)]
pub(crate) struct StripeList {
    pub group: GroupId,
    pub snapshot: Snapshot,
    /// Each id less the one before it, in postcard.
    gaps: Vec<u8>,
    #[serde(skip)]
    last: u64,
}

impl StripeList {
    pub fn of(group: GroupId) -> Self {
        Self { group, snapshot: Snapshot::default(), gaps: Vec::new(), last: 0 }
    }

    /// Members need that `snapshot` to name the stripe.
    pub fn push(&mut self, id: StripeId, snapshot: Snapshot) {
        let gap = id.0.wrapping_sub(std::mem::replace(&mut self.last, id.0));
        postcard::to_io(&gap, &mut self.gaps).expect("a vector takes any number");
        self.snapshot = snapshot.max(self.snapshot);
    }

    pub fn ids(&self) -> impl Iterator<Item = StripeId> {
        let (mut rest, mut last) = (&self.gaps[..], 0u64);
        std::iter::from_fn(move || {
            let gap;
            (gap, rest) = postcard::take_from_bytes(rest).ok()?;
            last = last.wrapping_add(gap);
            Some(StripeId(last))
        })
    }
}

/// Asks for the sums of some lanes over the zones that the coded route takes. With none, it asks only whether the
/// member has the stripes.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Sum {
    pub share: Encoded<Share>,
    pub lanes: Vec<Lane>,
}

/// One hour's rows, as the directory counts them, and the sum of each lane's symbols.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct HourSums {
    pub hour: Option<i64>,
    pub rows: u64,
    pub lanes: Vec<i128>,
}

/// A member's reply to a question that goes to all 14, with what it was computed from.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Stamped<T> {
    pub group: GroupId,
    /// The slot of the fragments that were read, as stored with them.
    pub slot: Slot,
    pub digest: Digest,
    pub body: T,
}

/// All the tasks of a round that one peer leads, in whichever groups.
#[derive(Serialize, Deserialize)]
pub(crate) struct Batch {
    pub job: Arc<Job>,
    pub ask: Arc<Ask>,
    pub tasks: Vec<Task>,
    /// About how many replies the relay must take in at once.
    pub leads: usize,
}

/// A batch that its lead can be asked about. It is sent from version 5 on.
#[derive(Serialize, Deserialize)]
pub(crate) struct NumberedBatch {
    /// Random.
    pub number: u64,
    /// It is not worth a rebuild yet.
    pub may_decline: bool,
    /// It is a hedge, which lets other queries go first.
    pub is_repeated: bool,
    /// A large reply may wait at the lead: see [`crate::member::Ticket`].
    pub may_park: bool,
    pub batch: Batch,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Outcome {
    /// With the [shortage](schedule::Outlook::shortage) at the lead meanwhile.
    Finished(Box<Finished>, Duration),
    /// The lead has no copy of so many hundredths of the stripes.
    Declined { lacking: u8 },
    /// Like `Finished`, but the replies and their report wait at the lead.
    Parked(Box<Finished>, Duration),
}

/// Asks the lead of a [`NumberedBatch`] for the tasks that it has finished. The batch's own reply lists those as undone.
#[derive(Serialize, Deserialize)]
pub(crate) struct HandIn {
    pub number: u64,
    /// The lead is also to give up the large tasks that it has not begun. Those are undone too.
    pub gives_up: bool,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct HandedIn {
    pub gathered: Gathered,
    /// By their places in the batch.
    pub done: BTreeSet<usize>,
    pub given_up: BTreeSet<usize>,
}

/// Peers before version 5 tell others of their stragglers. Nothing is done about it.
#[derive(Serialize, Deserialize)]
pub(crate) struct Doubts(Vec<PeerId>);

impl Request for Doubts {
    type Reply = ();
    const NAME: &'static str = "query.doubts";
}

impl Doubts {
    pub async fn run(self, _: &crate::Node, _relay: PeerId) {}
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Task {
    pub portion: Portion,
    /// See [`crate::plan::candidates`].
    pub spread: usize,
}

/// One slice of a share.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Portion {
    pub origin: Origin,
    pub share: Encoded<Share>,
    pub slice: Slice,
    /// See [`crate::plan::Needs::hourly`].
    pub hourly: bool,
    /// Which of [`crate::plan::Steps::of_parts`].
    pub part: u8,
    /// The members to do without.
    pub avoid: SlotSet,
    pub size: Size,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Size {
    Small,
    /// It is thought to have more rows than a small step.
    Large,
    /// Its rows have proved slow to work on, so not even a few of them are a small step.
    Costly,
}

/// Each task of a batch is either in the merged reply or among the undone, never both (invariant 6).
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Finished {
    pub gathered: Gathered,
    /// By their places in the batch.
    pub undone: Vec<(usize, Failure)>,
    pub traffic: Traffic,
}

/// Asks a peer what it knows of the round's traffic, when the replies have not told of it all.
#[derive(Serialize, Deserialize)]
pub(crate) struct Spent;

// From a lead to the holder of another family, or its stand-in.

/// The selected lines of each stripe of a share. A selection of none may have any length.
pub(crate) type Rows = Arc<Vec<Selection>>;

/// Finds the rows at the window's edges whose times put them outside the share.
#[derive(Serialize, Deserialize)]
pub(crate) struct Trim {
    pub portion: Portion,
    /// Answer with all of the portion's other rows instead.
    pub invert: bool,
}

/// Narrows `rows`, or all of the portion's, to those that pass a test.
#[derive(Serialize, Deserialize)]
pub(crate) struct Filter {
    pub portion: Portion,
    pub rows: Option<Rows>,
    pub test: Test,
}

/// Numbers the groups of `rows`, and takes `measures` in the same pass.
#[derive(Serialize, Deserialize)]
pub(crate) struct Number {
    pub portion: Portion,
    pub rows: Rows,
    pub keys: Vec<Expr>,
    /// See [`Ask::lets_keys_repeat`].
    pub may_repeat: aggregate::Repeats,
    pub measures: Vec<Measure>,
    /// Whether a [`Fold`] will follow, which needs each row's number.
    pub for_fold: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Numbered {
    pub keys: Keys,
    pub numbers: Numbers,
    pub states: Vec<States>,
}

/// By stripe, one for each selected row. `None` if there are no keys.
pub(crate) type Numbers = Option<Arc<Vec<Packed>>>;

/// Has a stand-in rebuild the columns of a later step, while the lead is still at the earlier ones.
#[derive(Serialize, Deserialize)]
pub(crate) struct Prepare {
    pub portion: Portion,
    pub rows: Rows,
    pub expressions: Vec<Expr>,
}

/// Aggregates `rows` under their group numbers.
#[derive(Serialize, Deserialize)]
pub(crate) struct Fold {
    pub portion: Portion,
    pub rows: Rows,
    pub numbers: Numbers,
    pub groups: usize,
    pub measures: Vec<Measure>,
}

// For a task that no lead is left for: see `member::apart`.

/// Has a member see to a task's steps, whose keys and states go straight to the relay that asks.
#[derive(Serialize, Deserialize)]
pub(crate) struct Arrange {
    pub task: Task,
    pub job: Arc<Job>,
    pub inbox: u64,
}

/// The relay has been sent a piece for each set of the task's keys, and then one for each of its tallies.
#[derive(Serialize, Deserialize)]
pub(crate) struct Arranged {
    pub numbering: u64,
    pub groups: usize,
}

/// Like [`Number`], but the keys are not sent back.
#[derive(Serialize, Deserialize)]
pub(crate) struct Classify {
    pub portion: Portion,
    pub rows: Rows,
    pub keys: Vec<Expr>,
}

/// Does a step under the given group numbers, and sends the result to a relay.
#[derive(Serialize, Deserialize)]
pub(crate) struct Forward {
    pub step: Fold,
    /// If there are any, the result is their values in each group, and not the step's states.
    pub keys: Vec<Expr>,
    pub relay: PeerId,
    pub label: Label,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Label {
    pub inbox: u64,
    /// Random. Each attempt at a task shuffles its groups anew, so only pieces of one numbering fit together.
    pub numbering: u64,
    pub place: usize,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Piece(pub Label, pub Content);

#[derive(Serialize, Deserialize)]
pub(crate) enum Content {
    Keys(Keys),
    States(Vec<States>),
}

/// A step's result, and what it cost.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Done<T> {
    pub value: T,
    pub effort: Effort,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Effort {
    /// The rows that the directories could not rule out. Only a task's first step counts them.
    pub rows: u64,
    pub traffic: Traffic,
    pub rebuilt: bool,
}

impl Effort {
    pub fn add(&mut self, other: Effort) {
        self.rows += other.rows;
        self.traffic.add(other.traffic);
        self.rebuilt |= other.rebuilt;
    }
}
