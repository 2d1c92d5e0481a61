//! Takes a listener's records from its queue to its lane, a chunk at a time. It waits for neither the disk nor the cluster.

use std::sync::Arc;
use std::time::Duration;

use host::Host;
use serde::{Deserialize, Serialize};
use tokio_util::sync::CancellationToken;

use crate::counters::Counters;
use crate::dating::{clock_of, corrected, time_of};
use crate::queue::Chunks;
use crate::record::{Record, Time};
use crate::spool::{Chunk, Label, Lane, Parcel};

/// A record that is this old and not committed is written, which leaves the disk half a second of the two that a crash may lose.
pub const PATIENCE: Duration = Duration::from_millis(1500);

/// The content of a chunk.
#[derive(Default, Serialize, Deserialize)]
pub struct Heard {
    /// See [`Counters::witnessed_start`].
    pub started: Option<Time>,
    pub records: Vec<Record>,
}

impl Heard {
    /// The chunks must be of one run.
    pub fn decode(contents: Vec<Vec<u8>>) -> Self {
        let chunks = contents.into_iter().filter_map(|content| format::decode::<Self>(&content).ok());
        let merge = |mut all: Self, chunk: Self| {
            all.records.extend(chunk.records);
            Self { started: chunk.started.or(all.started), ..all }
        };
        chunks.reduce(merge).unwrap_or_default()
    }
}

/// Ends once the queue is closed and empty. `has_begun` is cancelled at the first record.
pub async fn run(
    mut chunks: Chunks,
    lane: Arc<Lane>,
    counters: Arc<Counters>,
    host: Host,
    has_begun: CancellationToken,
) {
    while let Some((first, since)) = chunks.first().await {
        has_begun.cancel();
        let (all, weight) = chunks.fill(first, since).await;
        let records = all.len() as u64;
        let (started, pace) = (*counters.witnessed_start.lock(), host.wall_clock_pace());
        let time = |record: &Record| match started.map(clock_of) {
            Some(started) => corrected(record, |elapsed| time_of(started + elapsed * pace)).micros(),
            None => record.time.micros(),
        };
        let mut label = Label { records, weight, since: all.iter().map(time).min(), ..Label::default() };
        label.note(all.iter().map(|record| record.sender));
        let mut content = format::encode(&Heard { started, records: all });
        content.shrink_to_fit();
        // A chunk of one record takes as much room as that did, for its label and its place in the lane.
        let bytes = (content.len() + size_of::<Record>()).min(weight);
        let (room, counters) = (chunks.room.clone(), counters.clone());
        room.release(weight - bytes);
        let released = Box::new(move |_| {
            counters.left_the_queue.inc_by(records);
            room.release(bytes);
        });
        lane.push(Chunk {
            since,
            records,
            bytes,
            weight,
            parcel: Arc::new(Parcel { label, content, released }),
        });
    }
}
