//! Whole peers in one process, each on a runtime of its own so that it can be ended, and started again as another program.

use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};

use host::Host;
use tokio::runtime::{Builder, Runtime};

use super::*;
use crate::append::tests::configs;
use crate::{Config, Settings};

const ANCIENT: Program = Program { newest: Version(2), oldest: Version(2), release: [0, 1, 0] };
const OLD: Program = Program { newest: Version(3), oldest: Version(2), release: [1, 0, 0] };
const NEW: Program = Program { newest: Version(4), oldest: Version(3), release: [2, 0, 0] };
const LATER: Program = Program { newest: Version(5), oldest: Version(4), release: [3, 0, 0] };
const ACTIVATE: UpgradeStep = UpgradeStep::Activate { version: NEW.newest, without_absent: true };
const FINALIZE: UpgradeStep = UpgradeStep::Finalize(NEW.newest);
const PEERS: usize = 15;
/// Only a broken cluster takes this long.
const PATIENCE: Duration = Duration::from_secs(120);

struct Cluster {
    running: BTreeMap<usize, (Peer, Runtime)>,
    configs: Vec<Config>,
    home: tempfile::TempDir,
}

fn files_in(dir: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    let read = |path: PathBuf| match path.is_dir() {
        true => files_in(&path),
        false => [(path.clone(), fs::read(path).unwrap())].into(),
    };
    paths.flat_map(read).collect()
}

impl Cluster {
    fn of(program: Program) -> Cluster {
        let (configs, home) = (configs(PEERS as u32, Settings::default()), tempfile::tempdir().unwrap());
        let mut cluster = Cluster { running: BTreeMap::new(), configs, home };
        cluster.replace(0..PEERS, program);
        cluster
    }

    fn dir(&self, id: usize) -> PathBuf {
        self.home.path().join(id.to_string())
    }

    fn start(&mut self, id: usize, program: Program) -> std::io::Result<()> {
        self.running.remove(&id);
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        let starting = Peer::start_as(program, self.configs[id].clone(), Host::real(self.dir(id)));
        self.running.insert(id, (runtime.block_on(runtime.spawn(starting))??, runtime));
        Ok(())
    }

    /// Returns once the catalog lists them with that program.
    fn replace(&mut self, ids: Range<usize>, program: Program) {
        ids.clone().for_each(|id| self.start(id, program).unwrap());
        for id in ids {
            self.eventually(id, async |peer| {
                let listed = peer.fresh_view().await.ok()?.peer(peer.id())?.program;
                (listed == Some(program) && peer.is_ready()).then_some(())
            });
        }
    }

    fn eventually<T>(&self, id: usize, attempt: impl AsyncFn(&Peer) -> Option<T>) -> T {
        let (peer, runtime) = &self.running[&id];
        let attempts = async {
            loop {
                match attempt(peer).await {
                    Some(done) => return done,
                    None => sleep(Duration::from_millis(50)).await,
                }
            }
        };
        runtime.block_on(async { tokio::time::timeout(PATIENCE, attempts).await }).expect("it never happened")
    }

    /// As an operator does: again until it is decided, and all that run have noted it.
    fn step(&self, step: UpgradeStep) -> Result<Stepped, Error> {
        self.eventually(0, async |peer| {
            let permit = peer.authorize("root").await.ok()?;
            Some(peer.upgrade(permit, step).await).filter(|outcome| match outcome {
                Ok(stepped) => stepped.unaware.len() == PEERS - self.running.len(),
                Err(error) => matches!(error, Error::BadRequest(_)),
            })
        })
    }

    fn assert_refuses(&mut self, id: usize, program: Program, why: &str) {
        self.running.remove(&id);
        let before = files_in(&self.dir(id));
        let error = self.start(id, program).unwrap_err().to_string();
        assert!(error.contains(why), "{error}");
        assert!(files_in(&self.dir(id)) == before, "a file was changed");
    }

    /// Once other peers have told it.
    fn assert_ends(&mut self, id: usize, program: Program, why: &str) {
        self.start(id, program).unwrap();
        let last_words = self.eventually(id, async |peer| Some(peer.met_another_version().await));
        assert!(last_words.contains(why), "{last_words}");
        self.running.remove(&id);
    }

    fn assert_all_follow(&self, gate: Gate) {
        for &id in self.running.keys() {
            self.eventually(id, async |peer| (peer.net().gate() == gate).then_some(()));
        }
    }
}

#[test]
fn stored_shapes_of_messages_are_those_that_peers_serve() {
    let cluster = Cluster::of(PROGRAM);
    let served =
        BTreeMap::from_iter(cluster.running.values().flat_map(|(peer, _)| peer.net().served_shapes()));
    served.iter().for_each(|(name, shape)| format::shape::check_message(name, shape));
    for name in format::shape::released_messages() {
        assert!(served.contains_key(&*name), "released programs send `{name}`, which no peer serves");
    }
}

#[test]
fn programs_are_replaced_and_put_back_until_the_upgrade_is_final() {
    let mut cluster = Cluster::of(OLD);
    cluster.replace(0..4, NEW);
    let refusal = cluster.step(ACTIVATE).unwrap_err().to_string();
    assert!(refusal.contains("11 of the peers") && refusal.contains("p4"), "{refusal}");
    cluster.replace(0..4, OLD);

    let (bystander, absent) = (PEERS - 2, PEERS - 1);
    [0..4, 4..8, 8..12, 12..absent].into_iter().for_each(|ids| cluster.replace(ids, NEW));
    cluster.running.remove(&absent);
    let activated = Gate { active: NEW.newest, floor: OLD.newest };
    let is_out = |peer: &Peer, id| !peer.0.catalog.view().is_up(id) && !peer.0.catalog.is_seated(id);
    cluster.eventually(0, async |peer| is_out(peer, PeerId(absent as u32)).then_some(()));
    assert_eq!(cluster.step(ACTIVATE).unwrap().unaware, ["p14"]);
    cluster.assert_all_follow(activated);
    cluster.assert_refuses(bystander, OLD, "has activated version 4");
    cluster.assert_ends(bystander, LATER, "too new");
    cluster.replace(bystander..absent, NEW);

    cluster.step(UpgradeStep::Revert(OLD.newest)).unwrap();
    cluster.assert_all_follow(Gate::at(OLD.newest));
    cluster.replace(0..4, OLD);
    cluster.replace(0..4, NEW);
    cluster.step(ACTIVATE).unwrap();
    cluster.step(FINALIZE).unwrap();
    cluster.assert_all_follow(Gate::at(NEW.newest));
    cluster.assert_refuses(bystander, OLD, "has finalized version 4");
    cluster.replace(bystander..absent, LATER);

    // Its disk knows nothing of all that.
    cluster.assert_ends(absent, OLD, "has finalized version 4");
    cluster.replace(absent..PEERS, NEW);
    cluster.assert_all_follow(Gate::at(NEW.newest));
}

#[test]
fn a_cluster_below_the_oldest_version_is_migrated_but_never_beside_older_programs() {
    let mut cluster = Cluster::of(ANCIENT);
    [0..4, 4..8, 8..12, 12..PEERS].into_iter().for_each(|ids| cluster.replace(ids, OLD));
    cluster.assert_ends(0, NEW, "too new");
    cluster.replace(0..1, OLD);
    cluster.assert_all_follow(Gate::at(ANCIENT.newest));

    cluster.running.clear();
    cluster.replace(0..PEERS - 1, NEW);
    cluster.assert_all_follow(Gate::at(NEW.newest));
    cluster.assert_ends(PEERS - 1, OLD, "has finalized version 4");
    cluster.replace(PEERS - 1..PEERS, NEW);
}

#[test]
fn a_new_cluster_begins_at_its_founders_newest_version() {
    Cluster::of(LATER).assert_all_follow(Gate::at(LATER.newest));
}

#[test]
fn a_recovery_keeps_a_floor_that_only_the_lost_entries_had() {
    let mut cluster = Cluster::of(OLD);
    [0..4, 4..8, 8..12, 12..PEERS].into_iter().for_each(|ids| cluster.replace(ids, NEW));
    let behind = cluster.running[&0].0.0.catalog.voters().into_iter().max().unwrap().0 as usize;
    cluster.running.remove(&behind);
    cluster.step(ACTIVATE).unwrap();
    cluster.step(FINALIZE).unwrap();
    cluster.running.clear();
    for id in (0..PEERS).filter(|&id| id != behind) {
        fs::remove_dir_all(cluster.dir(id).join("catalog")).unwrap();
    }
    (0..PEERS).rev().for_each(|id| cluster.start(id, NEW).unwrap());
    cluster.eventually(behind, async |peer| peer.recover("root").await.ok());
    let view = cluster.eventually(behind, async |peer| peer.fresh_view().await.ok());
    assert!(view.recovered_at().is_some());
    assert_eq!(view.gate(), Gate::at(NEW.newest));
}
