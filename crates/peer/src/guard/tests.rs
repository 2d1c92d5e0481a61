//! A peer with no vote proposes what it has no right to, past all the checks of its own ports.

use std::sync::Arc;

use catalog::{AccessChange, Invitation, Outcome, Purged, Refusal, Tick, UpgradeStep};
use format::Version;
use layout::{Family, Schema, TableId, Type};

use super::*;
use crate::append::tests::{Cluster, order_at};
use crate::fingerprint;
use crate::scram::Secret;

const FORBIDDEN: Outcome = Outcome::Refused(Refusal::Forbidden);
const DAY: Duration = Duration::from_hours(24);

impl Cluster {
    fn without_a_vote(&self) -> &Peer {
        self.peers.iter().find(|peer| !peer.0.catalog.is_seated(peer.id())).unwrap()
    }
}

/// Again while the outcome is in doubt, as any proposer does.
async fn outcome(peer: &Peer, command: Command, warrant: Option<Warrant>) -> Outcome {
    let catalog = &peer.0.catalog;
    let attempts = async {
        loop {
            let reply = match warrant {
                Some(warrant) => {
                    catalog.propose_as_of(catalog.view().snapshot(), command.clone(), warrant).await
                }
                None => catalog.propose(command.clone()).await,
            };
            if let Ok((_, outcome)) = reply {
                return outcome;
            }
        }
    };
    tokio::time::timeout(Duration::from_secs(90), attempts).await.unwrap()
}

fn grant(token: &str, role: Role) -> Command {
    let (name, verifier) = (token.into(), scram::verifier(token));
    Command::Access(AccessChange::Grant { name, role, token: fingerprint(token), verifier })
}

fn addition(table: TableId, name: &str) -> Command {
    Command::AddColumn { table, name: name.into(), ty: Type::Double, family: Family(0), has_more_room: true }
}

#[tokio::test]
async fn a_peer_may_add_only_the_reported_columns_and_the_leader_defines_them() {
    let cluster = Cluster::start(15).await;
    let columns = ["src_ip", "dst_ip", "bytes"].map(|name| (name.to_owned(), Type::BigInt, true));
    let schema = Box::new(Schema::new(columns.into(), None, Vec::new()).unwrap());
    order_at(&cluster.peers[0], Command::CreateTable { name: "flows".into(), schema }).await;
    let stolen = cluster.without_a_vote();
    let flows = async || stolen.fresh_view().await.unwrap().table("flows").unwrap().clone();
    let table = flows().await.id;
    for name in ["other", "started"] {
        assert_eq!(outcome(stolen, addition(table, name), None).await, FORBIDDEN);
    }
    outcome(stolen, addition(table, "reported_bytes"), None).await;
    let flows = flows().await;
    let [_, _, bytes, added] = flows.schema.columns() else { panic!("one column was added") };
    assert_eq!((added.ty, added.family), (Type::BigInt, bytes.family));
}

#[tokio::test]
async fn a_peer_may_create_only_a_companion_and_the_leader_defines_it() {
    let cluster = Cluster::start(15).await;
    let columns = ["src_ip", "secret", "bytes"].map(|name| (name.to_owned(), Type::BigInt, true));
    let schema = Box::new(Schema::new(columns.into(), None, Vec::new()).unwrap());
    let create = |name: &str| Command::CreateTable { name: name.into(), schema: schema.clone() };
    order_at(&cluster.peers[0], create("flows")).await;
    let stolen = cluster.without_a_vote();
    assert!(matches!(outcome(stolen, create("flows_reported"), None).await, Outcome::Table(_)));
    for name in ["other", "other_reported", "t_reported", "flows_reported_reported"] {
        assert_eq!(outcome(stolen, create(name), None).await, FORBIDDEN);
    }
    let companion = stolen.companion_of("flows").await.unwrap();
    let has = ["src_ip", "reported_bytes", "secret", "bytes", "dst_ip"]
        .map(|it| companion.schema.find(it).is_some());
    assert_eq!(has, [true, true, false, false, false]);
}

#[tokio::test]
async fn only_an_administrators_own_token_carries_an_administrators_command() {
    let cluster = Cluster::start(15).await;
    for (token, role) in [("analyst", Role::Read), ("shipper", Role::Append), ("former", Role::Admin)] {
        order_at(&cluster.peers[0], grant(token, role)).await;
    }
    order_at(&cluster.peers[0], Command::Access(AccessChange::RevokeToken { name: "former".into() })).await;
    let stolen = cluster.without_a_vote();
    let before = stolen.fresh_view().await.unwrap();
    let (table, peer, config) = (before.table("t").unwrap().id, PeerId(1), &stolen.0.config);
    let invitation = Invitation { expires: u64::MAX, sealed: "".into() };
    let commands = [
        grant("thief", Role::Admin),
        Command::Access(AccessChange::RevokeToken { name: "analyst".into() }),
        Command::Access(AccessChange::RevokePeer(peer)),
        Command::Access(AccessChange::Invite { ticket: fingerprint(""), invitation, now: 0, peers: 99..100 }),
        Command::DropTable { table, cascade: true, to_trash: false },
        Command::SetRetention { table, period: Some(DAY), restores: true },
        Command::Purge { what: Purged::All, seen: before.snapshot() },
        Command::ForgetProducers { table, prefix: String::new() },
        Command::SetDraining { peer, draining: true },
        addition(table, "reported_bytes"),
        Command::Upgrade(UpgradeStep::Finalize(Version(2))),
        Command::Admit(vec![(PeerId(99), CellId(0))]),
        Command::SetPanels(Arc::default()),
    ];
    let seen_at_its_ports =
        ["analyst", "shipper", "former", "thief"].map(|token| Secret::of(token).warrant());
    let in_its_file = [config.root_token.0, config.root_verifier.stored_key, config.root_verifier.server_key];
    for warrant in seen_at_its_ports.into_iter().chain(in_its_file.map(Warrant)).map(Some).chain([None]) {
        for command in &commands {
            assert_eq!(outcome(stolen, command.clone(), warrant).await, FORBIDDEN, "{command:?}");
        }
    }
    let after = stolen.fresh_view().await.unwrap();
    assert!(after.access().has_tokens_of(before.access()) && after.table("t").is_some());

    let warrant = Secret::of("root").warrant();
    assert_eq!(outcome(stolen, grant("wanted", Role::Read), Some(warrant)).await, Outcome::Done);
}

#[tokio::test]
async fn a_peer_cannot_expire_or_purge_rows_before_their_time() {
    let cluster = Cluster::start(15).await;
    cluster.append(0, 1, 30).await.unwrap();
    let stolen = cluster.without_a_vote();
    let view = async || stolen.fresh_view().await.unwrap();
    let (table, now) = (view().await.table("t").unwrap().id, stolen.testify().time);
    order_at(&cluster.peers[0], Command::SetRetention { table, period: Some(DAY), restores: true }).await;

    let (seen, due) = (Some(view().await.snapshot()), due_horizon(DAY, now));
    let expire = |horizon, seen| outcome(stolen, Command::Expire { table, period: DAY, horizon, seen }, None);
    assert_eq!(expire(now, seen).await, FORBIDDEN);
    assert_eq!(expire(due, None).await, FORBIDDEN);
    assert_eq!(expire(due, seen).await, Outcome::Done);
    let delete = Command::DeleteExpired { table, floor: due, stripes: Vec::new(), seen };
    assert_eq!(outcome(stolen, delete, None).await, FORBIDDEN);

    order_at(&cluster.peers[0], Command::DropTable { table, cascade: false, to_trash: true }).await;
    for _ in 0..5 {
        let catalog::Clock { ticked, keeper, time, .. } = *view().await.clock();
        let tick = Tick { after: ticked, cell: keeper, passed: DAY, time, jump: 0, most_lead: u64::MAX };
        outcome(stolen, Command::Tick(tick), None).await;
    }
    for peer in (0..15).map(PeerId) {
        outcome(stolen, Command::SetFull { peer, full: true }, None).await;
    }
    let purge = Command::Purge { what: Purged::Table(table), seen: view().await.snapshot() };
    assert_eq!(outcome(stolen, purge, None).await, FORBIDDEN);
    assert!(view().await.trashed(table).unwrap().age < DAY / 24);
}

#[tokio::test]
async fn a_warrant_reaches_only_voters_though_the_cell_has_feeders() {
    let mut settings = crate::Settings::default();
    settings.catalog.cell_size = 15;
    let cluster = Cluster::with_settings(30, settings).await;
    let (Warrant(key), reached) = (Secret::of("root").warrant(), Arc::new(Mutex::new(BTreeSet::new())));
    for peer in &cluster.peers {
        let (id, reached) = (peer.id(), reached.clone());
        peer.net().on_frame(move |it| {
            reached.lock().extend(it.payload.windows(32).any(|it| it == key).then_some(id))
        });
    }
    let ordinary = cluster.peers.iter().find(|peer| !peer.is_on_duty()).unwrap();
    assert_eq!(outcome(ordinary, grant("wanted", Role::Read), Some(Warrant(key))).await, Outcome::Done);
    let reached = reached.lock().clone();
    assert!(
        !reached.is_empty() && reached.iter().all(|&peer| ordinary.0.catalog.is_seated(peer)),
        "{reached:?}"
    );
}

#[test]
fn ticks_get_all_the_time_that_passes_and_hardly_more() {
    let (start, second) = (Instant::now(), Duration::from_secs(1));
    let granted = |claimed| {
        let mut credit = Credit(MOST_CREDIT, start);
        (1..=2880).map(|tick| credit.take(claimed, start + 30 * tick * second)).sum::<Duration>()
    };
    assert_eq!(granted(30 * second), DAY);
    assert!(granted(DAY) <= DAY + MOST_CREDIT);
}
