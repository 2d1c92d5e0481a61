//! What a member whose disk hangs is sent without having asked for it.

use xxhash_rust::xxh3::xxh3_64;

use super::*;
use crate::append::deliver::{AwaitTurn, BYTES_UNASKED};

const WRITER: usize = 0;
const MEMBER: PeerId = PeerId(9);

#[derive(Default)]
struct Seen {
    turns: BTreeSet<layout::AppendId>,
    pieces: usize,
    bytes: usize,
    bytes_unasked: usize,
}

fn watch_member(cluster: &Cluster) -> Arc<Mutex<Seen>> {
    let seen = Arc::new(Mutex::new(Seen::default()));
    let noted = seen.clone();
    cluster.peers[MEMBER.0 as usize].net().on_frame(move |frame| {
        let seen = &mut *noted.lock();
        if frame.name == AwaitTurn::NAME && !frame.is_reply {
            seen.turns.insert(postcard::from_bytes::<AwaitTurn>(frame.payload).unwrap().append);
        } else if frame.name == Put::NAME && !frame.is_reply {
            let Put(pieces) = postcard::from_bytes(frame.payload).unwrap();
            let bytes: usize = pieces.iter().map(|it| it.staged.piece.byte_len()).sum();
            (seen.pieces, seen.bytes) = (seen.pieces + pieces.len(), seen.bytes + bytes);
            seen.bytes_unasked += if seen.turns.contains(&pieces[0].staged.append) { 0 } else { bytes };
        }
    });
    seen
}

/// Each row adds about three bytes to a piece.
async fn append_noise(cluster: &Cluster, rows: u64) -> Result<Ack, Error> {
    let column = |number: u64| -> ArrayRef {
        let noise = (0..rows).map(|row| (xxh3_64(&(4 * row + number).to_le_bytes()) >> 4) as i64);
        Arc::new(Int64Array::from_iter_values(noise))
    };
    let batch = RecordBatch::try_new(cluster.table.schema.arrow().clone(), (0..4).map(column).collect());
    cluster.peers[WRITER].append(&cluster.table, batch.unwrap(), None).await
}

#[tokio::test]
async fn a_member_that_falls_behind_gets_few_pieces_of_any_size_without_a_turn() {
    for (appends, rows) in [(100, 800), (12, 8_000), (3, 50_000)] {
        let cluster = Cluster::start(14).await;
        let seen = watch_member(&cluster);
        cluster.set(MEMBER, Syncs::Hang);
        let acks = join_all((0..appends).map(|_| append_noise(&cluster, rows)));
        let all_sent = async {
            while seen.lock().pieces < appends {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        };
        tokio::select! {
            acks = acks => panic!("the appends ended before their pieces had come: {acks:?}"),
            () = all_sent => {}
        }
        let Seen { bytes, bytes_unasked, .. } = *seen.lock();
        assert!(bytes > BYTES_UNASKED && bytes_unasked <= BYTES_UNASKED, "{bytes_unasked} of {bytes} bytes");
    }
}

#[tokio::test]
async fn small_appends_take_no_turn_while_their_member_keeps_up() {
    let cluster = Cluster::start(14).await;
    let seen = watch_member(&cluster);
    while seen.lock().bytes <= 2 * BYTES_UNASKED {
        append_noise(&cluster, 4_000).await.unwrap();
    }
    assert!(seen.lock().turns.is_empty());
}
