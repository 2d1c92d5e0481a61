//! Pieces on their way to members, in batches.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use flow::Batching;
use layout::Slot;
use net::{Net, PeerId};
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout};

use super::lags::Lags;
use super::receive::{Piece, Put, Receipt};
use super::turns::{AwaitTurn, LARGE_BYTES};
use super::{LONGEST, TICK, UNWATCHED};

/// By bytes. A piece of that size travels alone, so that small ones overtake it. A busy writer's append waits half
/// a period on average, and the writer makes 14 calls in each.
const PIECES: Batching =
    Batching { size: 64 << 10, period: Duration::from_millis(40), delay: Duration::from_millis(100) };
/// For one member. Admission keeps them far fewer.
const MOST_WAITING: usize = 4096;
/// A turn that is free is given sooner.
const PROMPT_TURN: Duration = Duration::from_secs(1);

/// What a delivery hears of one of its pieces.
pub(super) enum News {
    /// It is large, and its turn did not come at once.
    Queued,
    Ended(Receipt),
}

/// Where a piece's receipt goes. Unless it is given another, it reports a failure when it is dropped.
pub(super) struct Reply {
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

type Waiting = (Piece, Reply);

pub(in crate::append) struct Sender {
    net: Net,
    queues: Mutex<BTreeMap<PeerId, mpsc::Sender<Waiting>>>,
    lags: Arc<Mutex<Lags>>,
}

impl Sender {
    pub fn new(net: Net) -> Sender {
        Sender { net, queues: Mutex::default(), lags: Arc::default() }
    }

    pub(super) fn send(&self, member: PeerId, piece: Piece, reply: Reply) {
        let mut queues = self.queues.lock();
        let queue = queues.entry(member).or_insert_with(|| {
            let ((queue, waiting), net, lags) =
                (mpsc::channel(MOST_WAITING), self.net.clone(), self.lags.clone());
            let weigh = |(piece, _): &Waiting| piece.staged.piece.byte_len();
            let send = move |batch| call(net.clone(), member, batch, lags.clone());
            tokio::spawn(self.net.clone().in_batches(waiting, PIECES, weigh, send));
            queue
        });
        _ = queue.try_send((piece, reply));
    }

    /// Ends the queues of peers that have left the cluster.
    pub fn keep_only(&self, is_known: impl Fn(PeerId) -> bool) {
        self.queues.lock().retain(|&member, _| is_known(member));
        self.lags.lock().keep_only(is_known);
    }

    pub(super) fn laggards(&self) -> Vec<PeerId> {
        self.lags.lock().laggards(Instant::now())
    }
}

/// The call goes on when its appends have found another group: its answer is how a member shows that it is well again.
async fn call(net: Net, member: PeerId, batch: Vec<Waiting>, lags: Arc<Mutex<Lags>>) {
    let (pieces, replies): (Vec<_>, Vec<_>) =
        batch.into_iter().filter(|(_, reply)| !reply.delivery.is_closed()).unzip();
    if pieces.is_empty() {
        return;
    }
    let sent = Instant::now();
    lags.lock().called(member, sent);
    // Whether a peer is silent is found out only while somebody waits to know.
    let watch = async {
        sleep(UNWATCHED).await;
        net.stays_silent(member, TICK).await;
        std::future::pending().await
    };
    let put = async {
        // A large piece travels alone.
        if let [Piece { staged, .. }] = &pieces[..]
            && staged.piece.byte_len() >= LARGE_BYTES
        {
            let turn = AwaitTurn { append: staged.append, bytes: staged.piece.byte_len() };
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
        net.call(member, Put(pieces)).await
    };
    let answer = tokio::select! {
        biased;
        answer = timeout(LONGEST, put) => answer,
        never = watch => never,
    };
    lags.lock().ended(member, sent, Instant::now());
    if let Ok(Ok(receipts)) = answer {
        replies.into_iter().zip(receipts).for_each(|(mut reply, receipt)| reply.receipt = receipt);
    }
}
