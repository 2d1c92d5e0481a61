//! The connection between the leader and one other machine. It carries values in order, and between them a pulse a
//! second, by which each side knows that the other lives.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{SinkExt, StreamExt};
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::time::{MissedTickBehavior, interval, timeout};
use tokio_util::sync::CancellationToken;

use super::wire::Wire;
use super::{LEADER, Machine, pack, unpack};
use crate::progress::{Activity, Progress};

const PULSE: Duration = Duration::from_secs(1);
/// Long, because a machine whose peers are in collapse may starve us, and its part of the ledger is dear.
pub const SILENCE: Duration = Duration::from_secs(60);
const CLOSING: Duration = Duration::from_secs(5);

#[derive(Serialize, Deserialize)]
enum Frame {
    Value(Bytes),
    Pulse { activity: Activity, newest_snapshot: u64, interrupted: bool },
}

/// The queues hold a value or two, as the machines keep in step.
pub struct Link {
    outbox: UnboundedSender<Bytes>,
    inbox: UnboundedReceiver<Bytes>,
}

impl Link {
    /// Activity flows to the leader. Its interruption, or its end, interrupts the others.
    pub fn open(wire: Wire, to: Machine, progress: Arc<Progress>, interrupted: CancellationToken) -> Link {
        let ((outbox, mut outgoing), (incoming, inbox)) = (unbounded_channel(), unbounded_channel());
        tokio::spawn(async move {
            let (mut sink, mut stream) = wire.split();
            let writing = async {
                let mut pulses = interval(PULSE);
                pulses.set_missed_tick_behavior(MissedTickBehavior::Delay);
                loop {
                    let frame = tokio::select! {
                        value = outgoing.recv() => value.map(Frame::Value),
                        _ = pulses.tick() => Some(Frame::Pulse {
                            activity: if to == LEADER { progress.take() } else { Activity::default() },
                            newest_snapshot: progress.newest_snapshot(),
                            interrupted: to != LEADER && interrupted.is_cancelled(),
                        }),
                    };
                    let Some(frame) = frame else { break };
                    if sink.send(pack(&frame)).await.is_err() {
                        break;
                    }
                }
                let _ = sink.close().await;
                // What the other side has sent is still to be read.
                std::future::pending().await
            };
            let reading = async {
                while let Some(Ok(bytes)) = timeout(SILENCE, stream.next()).await.unwrap_or_else(|_| {
                    progress.say(format_args!(
                        "Machine {to} has been silent for {SILENCE:?}; going on without it"
                    ));
                    None
                }) {
                    match unpack(&bytes) {
                        Some(Frame::Value(value)) => drop(incoming.send(value)),
                        Some(Frame::Pulse { activity, newest_snapshot, interrupted: theirs }) => {
                            progress.note(|ours| ours.add(&activity));
                            progress.saw(newest_snapshot);
                            if theirs {
                                interrupted.cancel();
                            }
                        }
                        None => break,
                    }
                }
            };
            tokio::select! { () = writing => {}, () = reading => {} }
            if to == LEADER {
                interrupted.cancel();
            }
        });
        Link { outbox, inbox }
    }

    pub fn send(&self, value: Bytes) {
        // A broken link shows at the next `receive`.
        let _ = self.outbox.send(value);
    }

    /// Nothing if the other side is gone.
    pub async fn receive(&mut self) -> Option<Bytes> {
        self.inbox.recv().await
    }

    pub async fn close(self) {
        let Link { outbox, mut inbox } = self;
        drop(outbox);
        let _ = timeout(CLOSING, async { while inbox.recv().await.is_some() {} }).await;
    }
}
