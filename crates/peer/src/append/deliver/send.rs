//! Pieces on their way to members, in batches.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use flow::Batching;
use net::{Net, PeerId};
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, timeout};

use super::LONGEST;
use super::receive::{Piece, Put, Receipt};

/// By bytes. A piece of that size travels alone, so that small ones overtake it.
const PIECES: Batching =
    Batching { size: 64 << 10, gap: Duration::from_millis(20), delay: Duration::from_millis(100) };
/// For one member. Admission keeps them far fewer.
const MOST_WAITING: usize = 4096;

type Waiting = (Piece, oneshot::Sender<Receipt>);

/// When each call that a member has yet to answer was made, the oldest first.
type Unanswered = Mutex<Vec<Instant>>;

type Member = (mpsc::Sender<Waiting>, Arc<Unanswered>);

pub(in crate::append) struct Sender {
    net: Net,
    members: Mutex<BTreeMap<PeerId, Member>>,
}

impl Sender {
    pub fn new(net: Net) -> Sender {
        Sender { net, members: Mutex::default() }
    }

    pub(super) fn send(&self, member: PeerId, piece: Piece) -> impl Future<Output = Receipt> + use<> {
        let (reply, receipt) = oneshot::channel();
        let mut members = self.members.lock();
        let (queue, _) = members.entry(member).or_insert_with(|| {
            let ((queue, waiting), unanswered) = (mpsc::channel(MOST_WAITING), Arc::<Unanswered>::default());
            let (net, calls) = (self.net.clone(), unanswered.clone());
            let weigh = |(piece, _): &Waiting| piece.staged.piece.byte_len();
            let send = move |batch| call(net.clone(), member, batch, calls.clone());
            tokio::spawn(net::in_batches(waiting, PIECES, weigh, send));
            (queue, unanswered)
        });
        _ = queue.try_send((piece, reply));
        async { receipt.await.unwrap_or(Receipt::Failed) }
    }

    /// Ends the queues of peers that have left the cluster.
    pub fn keep_only(&self, is_known: impl Fn(PeerId) -> bool) {
        self.members.lock().retain(|&member, _| is_known(member));
    }

    /// The members that have owed an answer for longer than `limit`.
    pub(super) fn overdue(&self, limit: Duration) -> Vec<PeerId> {
        let members = self.members.lock();
        let is_overdue = |calls: &Unanswered| calls.lock().first().is_some_and(|sent| sent.elapsed() > limit);
        members.iter().filter(|(_, (_, calls))| is_overdue(calls)).map(|(&member, _)| member).collect()
    }
}

/// The call goes on when its appends have found another group: its answer is how a member shows that it is well again.
async fn call(net: Net, member: PeerId, batch: Vec<Waiting>, unanswered: Arc<Unanswered>) {
    let (pieces, replies): (Vec<_>, Vec<_>) =
        batch.into_iter().filter(|(_, reply)| !reply.is_closed()).unzip();
    if pieces.is_empty() {
        return;
    }
    let sent = Instant::now();
    unanswered.lock().push(sent);
    if let Ok(Ok(receipts)) = timeout(LONGEST, net.call(member, Put(pieces))).await {
        replies.into_iter().zip(receipts).for_each(|(reply, receipt)| _ = reply.send(receipt));
    }
    let mut unanswered = unanswered.lock();
    let place = unanswered.partition_point(|&other| other < sent);
    unanswered.remove(place);
}
