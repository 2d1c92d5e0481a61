//! Pieces and receipts on their way to members, in batches.

use std::cell::LazyCell;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use catalog::View;
use flow::Batching;
use futures::future::join_all;
use layout::{Slot, SlotSet};
use net::{Net, NetError, PeerId};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, mpsc};
use tokio::time::{Instant, sleep, timeout};

use super::lags::Lags;
use super::receive::{Answer, Piece, Put, PutWithReceipts};
use super::turns::{AwaitTurn, BYTES_UNASKED};
use super::{LONGEST, TICK, UNWATCHED};
use crate::salvage::Notice;

/// For one member. Admission keeps them far fewer.
const MOST_WAITING: usize = 4096;
const NOTICE_BYTES: usize = 40;

/// What a delivery hears of one of its pieces.
pub(in crate::append) enum News {
    /// The postman has given up on these members, whom a writer may still reach by itself. With none it has declined the mail.
    HeldUp(SlotSet),
    Ended(Answer),
}

/// Where a piece's answer goes. Unless it is given another, it reports a failure when it is dropped.
pub(in crate::append) struct Reply {
    pub attempt: usize,
    pub slot: Slot,
    pub answer: Answer,
    /// One for all of a delivery's pieces, which are few.
    pub delivery: mpsc::UnboundedSender<(usize, Slot, News)>,
}

impl Drop for Reply {
    fn drop(&mut self) {
        _ = self.delivery.send((self.attempt, self.slot, News::Ended(self.answer)));
    }
}

/// A piece, in the form in which it travels.
pub(in crate::append) trait Cargo: Sized + Send + Sync + 'static {
    /// By bytes.
    const BATCHING: Batching;

    fn bytes(&self) -> usize;

    /// Gives an answer for each of `all` and then of the `notices`, whose `replies` these are, or none if they are no longer wanted.
    /// `unasked` is what is left of this peer's [`BYTES_UNASKED`] at the member.
    fn put(
        net: &Net,
        member: PeerId,
        all: Vec<Self>,
        notices: Vec<Notice>,
        replies: &[Reply],
        unasked: &Semaphore,
    ) -> impl Future<Output = Result<Vec<Answer>, NetError>> + Send;
}

impl Cargo for Piece {
    /// A piece of that size travels alone, so that small ones overtake it. A busy writer's append waits half a period
    /// on average, and the writer makes 14 calls in each.
    const BATCHING: Batching =
        Batching { size: 64 << 10, period: Duration::from_millis(40), delay: Duration::from_millis(100) };

    fn bytes(&self) -> usize {
        self.staged.piece.byte_len()
    }

    async fn put(
        net: &Net,
        member: PeerId,
        all: Vec<Self>,
        notices: Vec<Notice>,
        replies: &[Reply],
        unasked: &Semaphore,
    ) -> Result<Vec<Answer>, NetError> {
        let bytes = all.iter().map(Piece::bytes).sum();
        // One that travels alone must not use up what lets small ones go at once.
        let is_small = all.iter().all(|piece| piece.bytes() < Self::BATCHING.size);
        let credit = is_small.then(|| unasked.try_acquire_many(bytes as u32).ok()).flatten();
        if let (None, Some(first)) = (&credit, all.first()) {
            let unwanted = join_all(replies.iter().map(|reply| reply.delivery.closed()));
            tokio::select! {
                biased;
                turn = net.call(member, AwaitTurn { append: first.staged.append, bytes }) => turn?,
                // They would only keep this peer's memory, and take the turn of pieces that are needed.
                _ = unwanted => return Ok(Vec::new()),
            }
        }
        match notices.is_empty() {
            true => net.call(member, Put(all)).await,
            false => net.call(member, PutWithReceipts(all, notices)).await,
        }
    }
}

enum Item<C> {
    Piece(C),
    Notice(Notice),
}

type Waiting<C> = (Item<C>, Reply);

pub(in crate::append) struct Sender<C> {
    net: Net,
    queues: Mutex<BTreeMap<PeerId, mpsc::Sender<Waiting<C>>>>,
    lags: Arc<Mutex<Lags>>,
}

impl<C: Cargo> Sender<C> {
    pub fn new(net: Net) -> Self {
        Sender { net, queues: Mutex::default(), lags: Arc::default() }
    }

    pub(super) fn send(&self, member: PeerId, cargo: C, reply: Reply) {
        self.queue(member, Item::Piece(cargo), reply);
    }

    /// Whether the member has synced the receipt.
    pub(super) async fn send_notice(&self, member: PeerId, notice: Notice) -> bool {
        let (delivery, mut news) = mpsc::unbounded_channel();
        self.queue(
            member,
            Item::Notice(notice),
            Reply { attempt: 0, slot: Slot(0), answer: Answer::Failed, delivery },
        );
        matches!(news.recv().await, Some((_, _, News::Ended(Answer::Synced))))
    }

    fn queue(&self, member: PeerId, item: Item<C>, reply: Reply) {
        let mut queues = self.queues.lock();
        let queue = queues.entry(member).or_insert_with(|| {
            let ((queue, waiting), net, lags) =
                (mpsc::channel(MOST_WAITING), self.net.clone(), self.lags.clone());
            let weigh = |(item, _): &Waiting<C>| match item {
                Item::Piece(cargo) => cargo.bytes(),
                Item::Notice(_) => NOTICE_BYTES,
            };
            let unasked = Arc::new(Semaphore::new(BYTES_UNASKED));
            let send = move |batch| call(net.clone(), member, batch, lags.clone(), unasked.clone());
            tokio::spawn(self.net.clone().in_batches(waiting, C::BATCHING, weigh, send));
            queue
        });
        _ = queue.try_send((item, reply));
    }

    /// Ends the queues of peers that have left the cluster.
    pub fn keep_only(&self, is_known: impl Fn(PeerId) -> bool) {
        self.queues.lock().retain(|&member, _| is_known(member));
        self.lags.lock().keep_only(is_known);
    }

    pub(super) fn laggards(&self, view: &View) -> Vec<PeerId> {
        let crowding = self.net.usual().lag;
        let has_enough = LazyCell::new(|| view.has_machines_enough());
        self.lags.lock().laggards(Instant::now(), crowding, |peer| view.domain(peer).filter(|_| *has_enough))
    }

    pub(super) fn is_own_link_slow(&self, members: &[PeerId]) -> bool {
        let crowding = self.net.usual().lag;
        self.lags.lock().is_own_link_slow(self.net.me(), members, Instant::now(), crowding)
    }
}

/// The call goes on when its appends have found another group: its answer is how a member shows that it is well again.
async fn call<C: Cargo>(
    net: Net,
    member: PeerId,
    batch: Vec<Waiting<C>>,
    lags: Arc<Mutex<Lags>>,
    unasked: Arc<Semaphore>,
) {
    let (mut all, mut notices, mut replies, mut later) = (Vec::new(), Vec::new(), Vec::new(), Vec::new());
    for (item, reply) in batch.into_iter().filter(|(_, reply)| !reply.delivery.is_closed()) {
        match item {
            Item::Piece(cargo) => {
                all.push(cargo);
                replies.push(reply);
            }
            Item::Notice(notice) => {
                notices.push(notice);
                later.push(reply);
            }
        }
    }
    replies.append(&mut later);
    if replies.is_empty() {
        return;
    }
    // Only pieces go to all members alike, so only their calls can be compared.
    let sent = (!all.is_empty()).then(Instant::now).inspect(|&sent| lags.lock().called(member, sent));
    let answers =
        watched(&net, member, UNWATCHED, C::put(&net, member, all, notices, &replies, &unasked)).await;
    sent.inspect(|&sent| lags.lock().ended(member, sent, Instant::now()));
    let answers = answers.into_iter().flatten();
    replies.into_iter().zip(answers).for_each(|(mut reply, answer)| reply.answer = answer);
}

/// The reply of a call to `peer`, which is pinged once the call has taken longer than is `usual`. Whether a peer is
/// silent is found out only while somebody waits to know.
pub(super) async fn watched<T>(
    net: &Net,
    peer: PeerId,
    usual: Duration,
    call: impl Future<Output = Result<T, NetError>>,
) -> Option<T> {
    let watch = async {
        sleep(usual).await;
        net.stays_silent(peer, TICK).await;
        std::future::pending().await
    };
    tokio::select! {
        biased;
        answer = timeout(LONGEST, call) => answer.ok()?.ok(),
        never = watch => never,
    }
}
