//! A producer's rows reach a peer in two slots: by a retry after its group has changed, or by a move. The disks are
//! searched for what the peers were sent.

use catalog::{Members, Outcome, Purpose};
use layout::{AppendId, GroupId};
use store::{Parcel, Staged};

use super::*;
use crate::Envelope;
use crate::append::deliver::Piece;

/// Every piece that was sent, by slot.
type Sent = Arc<Mutex<BTreeMap<Slot, Parcel>>>;

impl Cluster {
    fn record_pieces(&self) -> Sent {
        let sent = Sent::default();
        for peer in &self.peers {
            let sent = sent.clone();
            peer.net().on_frame(move |frame| {
                if frame.name == Put::NAME && !frame.is_reply {
                    let Put(pieces) = postcard::from_bytes(frame.payload).unwrap();
                    let pieces = pieces.into_iter().map(|piece| piece.staged.piece);
                    sent.lock().extend(pieces.map(|piece| (piece.slot().unwrap(), piece)));
                }
            });
        }
        sent
    }

    /// How many slots of the rows each peer has, in its log or as a fragment.
    fn slots_on_disks(&self, sent: &Sent) -> Vec<usize> {
        let of_peer = |peer: &Peer| {
            let log = std::fs::read_dir(self.dir.path().join(format!("{}/log", peer.net().me())));
            let files = log.into_iter().flatten().filter_map(|file| std::fs::read(file.ok()?.path()).ok());
            let (log, store) = (files.collect::<Vec<_>>().concat(), &peer.0.store);
            let symbols = |piece: &Parcel| postcard::to_stdvec(&piece.open().unwrap().lanes).unwrap();
            let sent = Vec::from_iter(sent.lock().iter().map(|(&slot, piece)| (slot, symbols(piece))));
            let logged =
                sent.iter().filter(|(_, symbols)| log.windows(symbols.len()).any(|it| it == symbols));
            let view = peer.0.catalog.view();
            let stored =
                view.all_stripes().filter_map(|stripe| Some(store.fragment(&stripe.name()).ok()?.slot()));
            logged.map(|&(slot, _)| slot).chain(stored).collect::<BTreeSet<_>>().len()
        };
        self.peers.iter().map(of_peer).collect()
    }

    async fn decide(&self, command: Command) -> GroupId {
        let (_, outcome) = self.peers[0].0.catalog.propose(command).await.unwrap();
        let Outcome::Group(group) = outcome else { panic!("{outcome:?}") };
        join_all(self.peers.iter().map(Peer::fresh_view)).await;
        group
    }

    async fn replace_home(&self, members: Members) {
        let home = self.home().await.id;
        let newest = self.peers[0].0.catalog.view().groups().map(|group| group.id).max();
        self.decide(Command::FormGroup { members, purpose: Purpose::Successor(home), newest }).await;
    }

    /// Thirteen members sync their pieces, and no detour is possible.
    async fn fail_to_append(&self, members: &Members) {
        let failing = || self.peers.iter().map(|it| it.net().me()).filter(|it| !members[1..].contains(it));
        failing().for_each(|peer| self.set(peer, Syncs::Fail));
        assert_eq!(self.append(0, 1, 500).await, Err(Error::TooFewPeers));
        failing().for_each(|peer| self.set(peer, Syncs::Work));
        // The catalog forgets the attempt, and that those disks were failing.
        eventually(|| {
            let view = self.peers[0].0.catalog.view();
            view.peers().all(|peer| peer.is_eligible()) && view.groups().len() == 1
        })
        .await;
    }
}

async fn eventually(condition: impl Fn() -> bool) {
    let holds = async {
        while !condition() {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), holds).await.unwrap();
}

fn rotated(mut members: Members) -> Members {
    members.rotate_left(1);
    members
}

#[tokio::test]
async fn a_retry_in_other_slots_erases_the_failed_attempt_first() {
    let cluster = Cluster::start(14).await;
    let (sent, members) = (cluster.record_pieces(), cluster.home().await.members);
    cluster.fail_to_append(&members).await;
    cluster.replace_home(rotated(members)).await;
    assert_eq!(cluster.append(1, 1, 500).await.unwrap().rows, 500);
    assert_eq!(cluster.slots_on_disks(&sent), [1; 14]);
}

/// The other slot's piece cannot be erased while the unreadable one is needed, which is until its stripe is repaired.
#[tokio::test]
async fn a_bad_sector_beside_a_dropped_piece_of_another_slot_is_repaired() {
    let cluster = Cluster::start(14).await;
    let (sent, home) = (cluster.record_pieces(), cluster.home().await);
    cluster.append(0, 1, 500).await.unwrap();
    let holder = &cluster.peers[home.members[0].0 as usize];
    let view = holder.fresh_view().await.unwrap();
    let (stripe, piece) = (view.all_stripes().next().unwrap(), sent.lock().values().last().unwrap().clone());
    let staged = Staged {
        append: AppendId(1),
        table: stripe.table,
        group: home.id,
        born: view.snapshot(),
        provenance: None,
        piece,
    };
    let put = Put(vec![Piece { staged, producer: None }]);
    cluster.peers[home.members[1].0 as usize].net().call(holder.id(), put).await.unwrap();
    assert!(holder.holds(&stripe, Slot(0)) && holder.0.store.slots().len() == 2);

    cluster.set(holder.id(), Syncs::BadSector);
    _ = holder.0.store.verify(stripe.id).await;
    assert_eq!(holder.0.store.usage().damaged, 1);
    eventually(|| holder.holds(&stripe, Slot(0))).await;
    eventually(|| cluster.slots_on_disks(&sent) == [1; 14]).await;
}

#[tokio::test]
async fn a_retry_of_committed_rows_in_other_slots_is_answered_and_not_stored() {
    let cluster = Cluster::start(14).await;
    let sent = cluster.record_pieces();
    let first = cluster.append(0, 1, 500).await.unwrap();
    cluster.replace_home(rotated(cluster.home().await.members)).await;
    assert_eq!(cluster.append(1, 1, 500).await, Ok(first));
    assert_eq!(cluster.slots_on_disks(&sent), [1; 14]);
}

#[tokio::test]
async fn a_fragment_waits_for_a_failed_attempt_at_its_rows_to_be_erased() {
    let (cluster, sent, home, spare) = loop {
        let cluster = Cluster::start(15).await;
        let (sent, home) = (cluster.record_pieces(), cluster.home().await);
        let spare = (0..15).map(PeerId).find(|peer| !home.members.contains(peer)).unwrap();
        // Not at a member, whose own piece would not be recorded.
        cluster.append(spare.0 as usize, 1, 500).await.unwrap();
        // On a busy machine a late member brings a detour about, which gives the spare peer a slot too soon.
        if cluster.peers[spare.0 as usize].fresh_view().await.unwrap().groups().len() == 1 {
            break (cluster, sent, home, spare);
        }
    };
    let members = home.members;

    // Another try of the client's had reached only the spare peer, in slot 5 of another home.
    let with_spare = |slot| std::array::from_fn(|place| if place == slot { spare } else { members[place] });
    let other = Command::FormGroup { members: with_spare(5), purpose: Purpose::Home, newest: Some(home.id) };
    let group = cluster.decide(other).await;
    let (born, piece) = (cluster.peers[0].0.catalog.view().snapshot(), sent.lock()[&Slot(5)].clone());
    let staged =
        Staged { append: AppendId(1), table: cluster.table.id, group, born, provenance: None, piece };
    let put = Put(vec![Piece { staged, producer: None }]);
    cluster.peers[members[0].0 as usize].net().call(spare, put).await.unwrap();
    assert_eq!(cluster.slots_on_disks(&sent), [1; 15]);

    cluster.replace_home(with_spare(0)).await;
    let taker = &cluster.peers[spare.0 as usize];
    let stripe = taker.0.catalog.view().all_stripes().next().unwrap().id;
    eventually(|| taker.0.store.is_sealed(stripe)).await;
    assert_eq!(cluster.slots_on_disks(&sent), [1; 15]);
}

#[tokio::test]
async fn rows_for_an_unchanged_table_are_refused_once_producers_are_forgotten() {
    let cluster = Cluster::start(14).await;
    let (peer, table) = (&cluster.peers[0], &cluster.table);
    let append = async |table: &Arc<Table>, sequence| {
        let column: ArrayRef = Arc::new(Int64Array::from(vec![7]));
        let rows = RecordBatch::try_new(table.schema.arrow().clone(), vec![column; 4]).unwrap();
        let producer = Some(("switch".into(), sequence));
        let envelope = Envelope { producer, is_for_unchanged_table: true, ..Envelope::default() };
        peer.append_in(table, rows, &envelope).await.map(|ack| ack.rows)
    };
    assert_eq!(append(table, 1).await, Ok(1));
    // An order spares the producers that its peer has not seen commit.
    peer.fresh_view().await.unwrap();
    order_at(peer, Command::ForgetProducers { table: table.id, prefix: String::new() }).await;
    let view = peer.fresh_view().await.unwrap();
    assert_eq!(append(table, 2).await, Err(Error::Overtaken));
    assert_eq!(append(view.table_by_id(table.id).unwrap(), 1).await, Ok(1));
    assert_eq!(cluster.committed_rows().await, 2);
}
