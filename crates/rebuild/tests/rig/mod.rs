//! Readers with real stores, sockets and a catalog, each on its own thread so that it can be frozen.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use arrow::array::{ArrayRef, Int64Array, RecordBatch, StringArray, TimestampMicrosecondArray};
use catalog::{Catalog, Command, Commit, Outcome, Settings};
use host::Host;
use layout::*;
use net::identity::Authority;
use net::{Net, PeerId};
use pack::Selection;
use shardcount_rebuild::{Fetching, Mirroring, ReadError, Reader, Scan, SliceData};
use store::{Staged, Store};
use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;

pub struct Node {
    pub net: Net,
    pub store: Store,
    pub reader: Reader,
    pub catalog: Catalog,
    runtime: Handle,
    _alive: oneshot::Sender<()>,
}

pub struct Rig {
    /// By id. Two are not in the group.
    pub nodes: Vec<Node>,
    pub table: Arc<Table>,
    pub scan: Scan,
    /// Each note that is appended is padded to so many bytes.
    pub note_bytes: usize,
    dir: tempfile::TempDir,
}

fn own_thread() -> (Handle, oneshot::Sender<()>) {
    let runtime = Builder::new_current_thread().enable_all().build().unwrap();
    let (handle, (alive, ended)) = (runtime.handle().clone(), oneshot::channel());
    std::thread::Builder::new().spawn(move || runtime.block_on(ended)).unwrap();
    (handle, alive)
}

impl Rig {
    /// A table with these of the columns `at`, `size`, `note` and `wide`, each in a family of its own.
    pub async fn start(columns: &[&str]) -> Rig {
        Rig::with_mirrors(columns, 0).await
    }

    pub async fn with_mirrors(columns: &[&str], copies: usize) -> Rig {
        const PEERS: u32 = 16;
        let (dir, authority) = (tempfile::tempdir().unwrap(), Authority::generate().unwrap());
        let mut parts = Vec::new();
        for id in (0..PEERS).map(PeerId) {
            let (host, (runtime, alive)) = (Host::real(dir.path().join(id.to_string())), own_thread());
            let credentials = Some(authority.issue(id).unwrap());
            let config = net::Config { id, listen: "127.0.0.1:0".into(), advertise: None, credentials };
            let net = runtime.spawn(Net::start(config, host.clone())).await.unwrap().unwrap();
            net.run_as(format::Program { newest: format::V5, oldest: format::V3, release: [0; 3] }, None);
            parts.push((host, net, runtime, alive));
        }
        let seeds: Vec<_> = parts.iter().map(|part| (part.1.me(), part.1.address().to_owned())).collect();
        let mut nodes: Vec<Node> = Vec::new();
        for (host, net, runtime, _alive) in parts {
            seeds.iter().for_each(|(peer, address)| net.learn(*peer, address));
            let settings = Settings { expected_peers: PEERS, stripe_rows: u64::MAX, ..Settings::default() };
            let config = catalog::Config {
                last_term_of_copy: None,
                vote_turn: Duration::ZERO,
                domain: net.me().to_string(),
                cell: None,
                zone: None,
                seeds: seeds.clone(),
                founding: catalog::Founding::AtOnce,
                settings,
            };
            let catalog =
                runtime.spawn(Catalog::start(config, host.clone(), net.clone())).await.unwrap().unwrap();
            let store = runtime.spawn(Store::open(host.clone())).await.unwrap().unwrap();
            let reader = Reader::start(
                host,
                net.clone(),
                catalog.clone(),
                store.clone(),
                Mirroring { copies, days: 35, mib_s: 100 },
            );
            nodes.push(Node { net, store, reader, catalog, runtime, _alive });
        }
        let catalog = &nodes[0].catalog;
        catalog.watch().wait_for(|view| view.groups().len() > 0).await.unwrap();

        let ty = |name| match name {
            "at" => Type::Timestamp,
            "note" => Type::Varchar,
            _ => Type::BigInt,
        };
        let families = columns.iter().map(|name| vec![name.to_string()]).collect();
        let columns = columns.iter().map(|&name| (name.to_owned(), ty(name), true)).collect();
        let schema = Box::new(Schema::new(columns, Some(families), Vec::new()).unwrap());
        let (snapshot, _) = catalog.propose(Command::CreateTable { name: "t".into(), schema }).await.unwrap();
        let view = catalog.view_at(snapshot, None).await.unwrap();
        let (table, group) = (view.table("t").unwrap().clone(), view.groups().next().unwrap());
        let scan = Scan {
            table: table.id,
            group: group.id,
            members: group.members,
            stripes: Vec::new(),
            snapshot,
            altered: table.schema.altered(),
        };
        Rig { nodes, table, scan, note_bytes: 0, dir }
    }

    /// From now on a ping may take two seconds, as in a crowded cell. Otherwise a sound member that waits 20 ms for a core is
    /// passed over like a frozen one, which moves more bytes, and is one loss more than the test has made.
    pub fn be_patient(&self) {
        for node in &self.nodes {
            let net = node.net.clone();
            node.runtime.spawn(async move {
                loop {
                    net.hear_of_cell(flow::CellLag {
                        usual: Duration::from_millis(500),
                        busiest: Vec::new(),
                    });
                    tokio::time::sleep(Duration::from_secs(1)).await;
                }
            });
        }
    }

    pub fn member(&self, slot: Slot) -> &Node {
        &self.nodes[self.scan.member(slot).0 as usize]
    }

    pub fn dir_of(&self, node: &Node) -> std::path::PathBuf {
        self.dir.path().join(node.net.me().to_string())
    }

    pub fn outsiders(&self) -> impl Iterator<Item = &Node> {
        self.nodes.iter().filter(|node| self.scan.slot_of(node.net.me()).is_none())
    }

    /// The member answers nothing, not even pings, until the result is dropped.
    pub async fn freeze(&self, slot: Slot) -> mpsc::Sender<()> {
        let ((thaw, thawed), (frozen, is_frozen)) = (mpsc::channel(), oneshot::channel());
        self.member(slot).runtime.spawn(async move { (frozen.send(()), thawed.recv()) });
        is_frozen.await.unwrap();
        thaw
    }

    /// Commits a command, and has every peer and the scan catch up with it.
    pub async fn commit(&mut self, command: Command) -> Outcome {
        let (snapshot, outcome) = self.nodes[0].catalog.propose(command).await.unwrap();
        for node in &self.nodes {
            node.catalog.view_at(snapshot, None).await.unwrap();
        }
        let view = self.nodes[0].catalog.view();
        self.scan.stripes =
            view.stripes(self.table.id).filter_map(|stripe| stripe.name_at(snapshot)).collect();
        self.scan.snapshot = snapshot;
        outcome
    }

    /// Appends rows that no append before had. The members in `deaf` do not get their pieces.
    pub async fn append(&mut self, rows: u64, deaf: &[Slot]) {
        let (born, table, group) = (self.scan.snapshot, self.table.id, self.scan.group);
        let noise = || (0..rows).map(move |row| Digest(born.0).mix(row).0 as i64);
        let note = |noise: i64| match noise & 63 {
            0 => None,
            1 => Some(format!("2001:db8::{:x}", noise as u16)),
            2 => Some(format!("note {noise}")),
            _ => Some(format!("10.0.{}.{}", (noise >> 8) as u8, (noise >> 16) as u8)),
        };
        let padded = |note: String| " ".repeat(self.note_bytes.saturating_sub(note.len())) + &note;
        let array = |column: &Column| -> ArrayRef {
            match &*column.name {
                "at" => {
                    Arc::new(TimestampMicrosecondArray::from_iter_values(noise().map(|n| n % (2 * HOUR))))
                }
                "size" => Arc::new(Int64Array::from_iter_values(noise().map(|n| n & 0xf_ffff))),
                "note" => Arc::new(noise().map(|noise| note(noise).map(padded)).collect::<StringArray>()),
                _ => Arc::new(noise().map(|n| (n % 7 != 0).then_some(n)).collect::<Int64Array>()),
            }
        };
        let arrays = self.table.schema.columns().iter().map(array).collect();
        let batch = RecordBatch::try_new(self.table.schema.arrow(), arrays).unwrap();
        let (Encoded { pieces, summary }, append) = (encode(&self.table, batch).unwrap(), AppendId(born.0));
        let pieces = pieces.into_iter().filter(|piece| !deaf.contains(&piece.slot));
        let puts = pieces.map(|piece| {
            self.member(piece.slot).store.put(Staged { append, table, group, born, provenance: None, piece })
        });
        futures::future::try_join_all(puts).await.unwrap();
        let commit = Commit {
            table,
            group,
            append,
            born,
            summary,
            lookup_bytes: 0,
            outlasts: false,
            times: Vec::new(),
            no_rows_in: 0..0,
            producer: None,
            author: catalog::Author::Peer,
            digest: 0,
            request: Some(Default::default()),
        };
        assert!(matches!(self.commit(Command::Commit(commit)).await, Outcome::Committed { .. }));
    }

    /// Closes the newest stripe, and seals it wherever it is whole.
    pub async fn seal(&mut self) {
        let name = *self.scan.stripes.last().unwrap();
        self.commit(Command::CloseStripe { stripe: name.id }).await;
        for node in self.nodes.iter().filter(|node| node.reader.fragment(&node.catalog.view(), &name).is_ok())
        {
            node.store.seal(&name).await.unwrap();
        }
    }

    /// One in `every` of the slice's rows of a column, as its holder has them.
    pub async fn question(&self, column: &str, slice: Slice, every: usize) -> Question {
        let column = self.table.schema.find(column).unwrap();
        let (diagonal, family) = (self.table.schema.diagonal(), self.table.schema.column(column).family);
        let holder = diagonal.holder(family, slice);
        let local = self.member(holder).reader.local(&self.scan, PeerId(0)).await.unwrap();
        let (mut rows, mut truth) = (Vec::new(), Vec::new());
        for fragment in local.fragments {
            let (directory, mut lines) = (fragment.directory().unwrap(), Selection::none(fragment.lines()));
            let all = directory.zones().take(fragment.zones()).flat_map(|zone| zone.lines_of(slice));
            all.step_by(every).for_each(|line| lines.set(line));
            let symbols = fragment.symbols(column).unwrap();
            truth.push(Values::read(&self.table, column, &symbols, &directory, &lines).unwrap());
            rows.push(lines);
        }
        let parity = diagonal.parity_slots(family);
        let seers = Slot::all().filter(|&slot| slot != holder && diagonal.sees(slot, slice).contains(family));
        Question {
            scan: self.scan.clone(),
            column,
            slice,
            holder,
            parity,
            seers: seers.collect(),
            rows,
            truth,
            avoid: SlotSet::EMPTY,
        }
    }
}

pub struct Question {
    pub scan: Scan,
    pub column: ColumnId,
    pub slice: Slice,
    pub holder: Slot,
    pub parity: [Slot; PARITY],
    /// The slots that may ask it, besides the holder.
    pub seers: Vec<Slot>,
    pub rows: Vec<Selection>,
    pub truth: Vec<Values>,
    /// The members that the asker thinks are out.
    pub avoid: SlotSet,
}

impl Question {
    pub fn fetching(&self) -> Fetching {
        Fetching { avoid: self.avoid, claim: None, most_bytes: usize::MAX, uses_mirrors: true }
    }

    /// Also says how many bytes the asker's own calls moved.
    pub async fn ask(&self, node: &Node) -> Result<(SliceData, u64), ReadError> {
        static QUERIES: AtomicU64 = AtomicU64::new(1);
        let ask = async {
            let data = node
                .reader
                .slice(&self.scan, self.slice, &[self.column], &self.rows, self.fetching())
                .await?;
            Ok((data, node.net.with_ledger(|ledger| ledger.called)))
        };
        host::Account::of_root(QUERIES.fetch_add(1, Relaxed)).scope(ask).await
    }

    /// Asks, checks the values, and says whether they were rebuilt and how many bytes moved.
    pub async fn check(&self, node: &Node) -> Result<(bool, u64), ReadError> {
        let (data, bytes) = self.ask(node).await?;
        for (stripe, (rows, truth)) in self.rows.iter().zip(&self.truth).enumerate() {
            assert_eq!(&data.values(stripe, self.column, rows)?, truth);
            let (opened, mut seen) = (data.open(stripe, self.column, rows)?, 0);
            for part in rows.parts(1) {
                let places: Vec<_> = (seen..seen + part.count()).collect();
                assert_eq!(opened.values(&part)?, truth.take(&places).unwrap());
                seen += places.len();
            }
            let Values::Words { values, .. } = truth else { continue };
            // A search in vain has the lane surveyed, which must hide nothing from those after it.
            let points = [-987_654_321].iter().chain(values.iter().step_by(values.len() / 5 + 1));
            for (lo, hi) in points.map(|&value| (value, value)).chain([(0, 1 << 19)]) {
                let (mut kept, mut expected) = (rows.clone(), rows.clone());
                data.retain_between(stripe, self.column, lo, hi, &mut kept)?;
                expected.narrow(&truth.between(lo, hi));
                assert_eq!(kept, expected);
                assert_eq!(data.values(stripe, self.column, &kept)?.len(), kept.count());
            }
        }
        Ok((data.rebuilt(), bytes))
    }
}

/// The clearance that a member gets for a stripe that is gone.
pub fn unlisted(stripe: layout::StripeId) -> recovery::Clearance<recovery::HeldStripe> {
    use recovery::{HeldStripe, Need, Phase, Standing};
    let held = HeldStripe {
        stripe,
        need: Need::Unlisted,
        is_sought: false,
        is_suspect: false,
        is_to_be_copied: false,
    };
    recovery::may_delete(held, Phase::Normal, Standing::Member).unwrap()
}
