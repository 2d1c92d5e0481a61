//! Pieces on their way to members, in batches.

use std::cell::LazyCell;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use catalog::View;
use flow::Batching;
use layout::{Slot, SlotSet};
use net::{Net, NetError, PeerId};
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout};

use super::lags::Lags;
use super::receive::{Piece, Put, Receipt};
use super::turns::{AwaitTurn, LARGE_BYTES};
use super::{LONGEST, TICK, UNWATCHED};

/// For one member. Admission keeps them far fewer.
const MOST_WAITING: usize = 4096;
/// A turn that is free is given sooner.
const PROMPT_TURN: Duration = Duration::from_secs(1);

/// What a delivery hears of one of its pieces.
pub(in crate::append) enum News {
    /// It is large, and its turn did not come at once.
    Queued,
    /// The postman has given up on these members, whom a writer may still reach by itself.
    HeldUp(SlotSet),
    Ended(Receipt),
}

/// Where a piece's receipt goes. Unless it is given another, it reports a failure when it is dropped.
pub(in crate::append) struct Reply {
    pub attempt: usize,
    pub slot: Slot,
    pub receipt: Receipt,
    /// One for all of a delivery's pieces, which are few.
    pub delivery: mpsc::UnboundedSender<(usize, Slot, News)>,
}

impl Reply {
    fn tell(&self, news: News) {
        _ = self.delivery.send((self.attempt, self.slot, news));
    }
}

impl Drop for Reply {
    fn drop(&mut self) {
        self.tell(News::Ended(self.receipt));
    }
}

/// A piece, in the form in which it travels.
pub(in crate::append) trait Cargo: Sized + Send + Sync + 'static {
    /// By bytes.
    const BATCHING: Batching;

    fn bytes(&self) -> usize;

    /// Gives a receipt for each of `all`, whose `replies` these are, or none if they are no longer wanted.
    fn put(
        net: &Net,
        member: PeerId,
        all: Vec<Self>,
        replies: &[Reply],
    ) -> impl Future<Output = Result<Vec<Receipt>, NetError>> + Send;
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
        replies: &[Reply],
    ) -> Result<Vec<Receipt>, NetError> {
        // A large piece travels alone.
        if let [piece] = &all[..]
            && piece.bytes() >= LARGE_BYTES
        {
            let turn = AwaitTurn { append: piece.staged.append, bytes: piece.bytes() };
            let unwanted = async {
                if timeout(PROMPT_TURN, replies[0].delivery.closed()).await.is_err() {
                    replies[0].tell(News::Queued);
                    replies[0].delivery.closed().await;
                }
            };
            tokio::select! {
                biased;
                turn = net.call(member, turn) => turn?,
                // It would only keep this peer's memory, and take the turn of a piece that is needed.
                () = unwanted => return Ok(Vec::new()),
            }
        }
        net.call(member, Put(all)).await
    }
}

pub(in crate::append) struct Sender<C> {
    net: Net,
    queues: Mutex<BTreeMap<PeerId, mpsc::Sender<(C, Reply)>>>,
    lags: Arc<Mutex<Lags>>,
}

impl<C: Cargo> Sender<C> {
    pub fn new(net: Net) -> Self {
        Sender { net, queues: Mutex::default(), lags: Arc::default() }
    }

    pub(super) fn send(&self, member: PeerId, cargo: C, reply: Reply) {
        let mut queues = self.queues.lock();
        let queue = queues.entry(member).or_insert_with(|| {
            let ((queue, waiting), net, lags) =
                (mpsc::channel(MOST_WAITING), self.net.clone(), self.lags.clone());
            let weigh = |(cargo, _): &(C, Reply)| cargo.bytes();
            let send = move |batch| call(net.clone(), member, batch, lags.clone());
            tokio::spawn(self.net.clone().in_batches(waiting, C::BATCHING, weigh, send));
            queue
        });
        _ = queue.try_send((cargo, reply));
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
}

/// The call goes on when its appends have found another group: its answer is how a member shows that it is well again.
async fn call<C: Cargo>(net: Net, member: PeerId, batch: Vec<(C, Reply)>, lags: Arc<Mutex<Lags>>) {
    let (all, replies): (Vec<_>, Vec<_>) =
        batch.into_iter().filter(|(_, reply)| !reply.delivery.is_closed()).unzip();
    if all.is_empty() {
        return;
    }
    let sent = Instant::now();
    lags.lock().called(member, sent);
    let receipts = watched(&net, member, UNWATCHED, C::put(&net, member, all, &replies)).await;
    lags.lock().ended(member, sent, Instant::now());
    let receipts = receipts.into_iter().flatten();
    replies.into_iter().zip(receipts).for_each(|(mut reply, receipt)| reply.receipt = receipt);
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
