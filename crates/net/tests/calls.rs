//! Calls over real sockets and TLS.

use std::sync::{Arc, Barrier};
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use host::Host;
use serde::{Deserialize, Serialize};
use shardcount_net::identity::{Authority, Credentials};
use shardcount_net::{Config, Health, Meter, Net, NetError, PeerId, Request};
use tokio::sync::{mpsc, oneshot};
use tokio::task::yield_now;
use tokio::time::{advance, sleep, timeout};

#[derive(Serialize, Deserialize)]
struct Echo(Bytes);

impl Request for Echo {
    type Reply = (PeerId, Bytes);
    const NAME: &'static str = "echo";
}

#[derive(Serialize, Deserialize)]
struct Act;

impl Request for Act {
    type Reply = ();
    const NAME: &'static str = "act";
}

const A: PeerId = PeerId(0);
const B: PeerId = PeerId(1);

async fn start(id: PeerId, listen: &str, credentials: Option<Credentials>) -> Net {
    let config = Config { id, listen: listen.into(), advertise: None, credentials };
    let net = Net::start(config, Host::real("unused")).await.unwrap();
    net.serve(|from, Echo(bytes)| async move { (from, bytes) });
    net
}

async fn member(authority: &Authority, id: PeerId) -> Net {
    start(id, "127.0.0.1:0", Some(authority.issue(id).unwrap())).await
}

async fn pair() -> (Net, Net, Authority) {
    let authority = Authority::generate().unwrap();
    let (a, b) = (member(&authority, A).await, member(&authority, B).await);
    a.learn(B, b.address());
    b.learn(A, a.address());
    (a, b, authority)
}

async fn echo(net: &Net, peer: PeerId) -> Result<PeerId, NetError> {
    Ok(net.call(peer, Echo(Bytes::new())).await?.0)
}

async fn eventually(holds: impl Fn() -> bool) {
    let wait = async {
        while !holds() {
            sleep(Duration::from_millis(5)).await;
        }
    };
    timeout(Duration::from_secs(60), wait).await.expect("it never came to hold");
}

/// A paused clock leaps ahead whenever the runtime waits for a socket. This keeps it busy, so only `advance` moves it.
async fn while_time_stands_still(test: impl Future<Output = ()>) {
    const MOST_TURNS: usize = 50_000_000;
    let spin = async {
        for _ in 0..MOST_TURNS {
            yield_now().await;
        }
    };
    tokio::select! {
        () = test => {}
        () = spin => panic!("it waits for something that never comes"),
    }
}

/// Lets a millisecond pass, in which no ping over these links is under way, however busy the machine is.
async fn tick(links: &[(&Net, PeerId)]) {
    for (net, peer) in links {
        net.answered(*peer).await;
    }
    advance(Duration::from_millis(1)).await;
}

/// Both call each other at once, before either has dialled.
async fn flood() -> (Net, Net) {
    let (a, b, _) = pair().await;
    let calls = (0..200).map(|i: usize| {
        let (net, peer) = if i.is_multiple_of(2) { (a.clone(), B) } else { (b.clone(), A) };
        let bytes: Bytes = (0..i * i * 13).map(|at| (at * i % 251) as u8).collect();
        tokio::spawn(async move {
            let meter = Meter::default();
            assert!(
                net.call_metered(peer, Echo(bytes.clone()), &meter).await.unwrap()
                    == (net.me(), bytes.clone())
            );
            assert!(meter.total() > 2 * bytes.len() as u64);
        })
    });
    join_all(calls).await.into_iter().for_each(Result::unwrap);
    (a, b)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn peers_that_flood_each_other_at_once_get_their_own_replies_and_keep_one_connection() {
    let (a, b) = flood().await;
    eventually(|| a.traffic().connections == 1 && b.traffic().connections == 1).await;
    assert_eq!((a.is_down(B), b.is_down(A)), (false, false));
    // A ping that was answered during the flood may well have been slow.
    eventually(|| (a.health(B), b.health(A)) == (Health::Up, Health::Up)).await;
}

#[tokio::test(start_paused = true)]
async fn closing_the_second_connection_never_makes_a_peer_seem_unwell() {
    while_time_stands_still(async {
        let (a, b) = flood().await;
        loop {
            assert_eq!((a.health(B), b.health(A)), (Health::Up, Health::Up));
            if (a.traffic().connections, b.traffic().connections) == (1, 1) {
                break;
            }
            tick(&[(&a, B), (&b, A)]).await;
        }
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_slow_handshake_does_not_leave_a_prompt_peer_late() {
    while_time_stands_still(async {
        let (a, _b, _) = pair().await;
        a.connect(B);
        advance(Duration::from_millis(400)).await;
        assert_ne!(a.health(B), Health::Up);
        echo(&a, B).await.unwrap();
        a.answered(B).await;
        assert_eq!(a.health(B), Health::Up);
    })
    .await;
}

#[tokio::test]
async fn a_long_reply_is_counted_as_it_arrives_and_only_once() {
    const LONG: u64 = 32 << 20;
    let ((a, _b, _), meter) = (pair().await, Meter::default());
    let counted = || a.with_ledger(|ledger| ledger.called);
    let ask = async {
        let mut call = Box::pin(a.call_metered(B, Echo(vec![7; LONG as usize].into()), &meter));
        while counted() < LONG + LONG / 4 {
            assert!(futures::poll!(&mut call).is_pending());
            yield_now().await;
        }
        assert!(counted() < 2 * LONG);
        call.await.unwrap();
        assert_eq!(counted(), meter.total());
    };
    host::Account::of_root(1).scope(ask).await;
}

#[tokio::test]
async fn a_call_to_oneself_sends_nothing() {
    let (a, ..) = pair().await;
    assert_eq!(echo(&a, A).await, Ok(A));
    assert_eq!(a.traffic().bytes_sent, 0);
}

#[tokio::test]
async fn dropping_a_call_drops_its_handler() {
    let (a, b, _) = pair().await;
    let (started, mut handlers) = mpsc::unbounded_channel();
    b.serve(move |_, Act| {
        let (alive, dropped) = oneshot::channel::<()>();
        started.send(dropped).unwrap();
        async move {
            let _alive = alive;
            std::future::pending().await
        }
    });
    let dropped = tokio::select! {
        _ = a.call(B, Act) => unreachable!(),
        dropped = handlers.recv() => dropped.unwrap(),
    };
    assert!(dropped.await.is_err());
}

#[tokio::test]
async fn a_missing_or_panicking_handler_fails_only_its_call() {
    let (a, b, _) = pair().await;
    assert_eq!(a.call(B, Act).await, Err(NetError::NotServed(B)));
    b.serve(|_, Act| async { panic!("planted") });
    assert_eq!(a.call(B, Act).await, Err(NetError::Garbled(B)));
    assert_eq!(echo(&a, B).await, Ok(A));
}

#[tokio::test]
async fn a_dead_peer_is_down_and_up_again_once_restarted() {
    let (a, b, authority) = pair().await;
    let dying = b.clone();
    b.serve(move |_, Act| {
        dying.shutdown();
        std::future::pending()
    });
    assert_eq!(a.call(B, Act).await, Err(NetError::Lost(B)));
    assert_eq!(a.health(B), Health::Down);
    assert_eq!(echo(&a, B).await, Err(NetError::Unreachable(B)));
    a.stalled(B).await;

    start(B, b.address(), Some(authority.issue(B).unwrap())).await;
    eventually(|| a.health(B) == Health::Up).await;
    assert_eq!(echo(&a, B).await, Ok(A));
}

#[tokio::test]
async fn word_of_a_peers_return_ends_what_was_known_of_its_last_process() {
    let (a, b, _) = pair().await;
    echo(&a, B).await.unwrap();
    a.note_return(B);
    assert!(a.process(B).is_some(), "it is still connected");
    b.shutdown();
    eventually(|| a.is_down(B)).await;
    // A dial that is under way decides instead.
    eventually(|| {
        a.note_return(B);
        !a.is_down(B) && a.process(B).is_none()
    })
    .await;

    a.revoke(B);
    a.note_return(B);
    assert!(a.is_down(B));
}

#[tokio::test(start_paused = true)]
#[expect(clippy::disallowed_methods, reason = "the frozen peer needs a thread of its own")]
async fn a_frozen_peer_stalls_and_recovers_with_its_calls_intact() {
    let authority = Authority::generate().unwrap();
    let credentials = authority.issue(B).unwrap();
    let (thaw, (ready, address)) = (Arc::new(Barrier::new(2)), oneshot::channel());
    let (frozen, (freezes, mut froze)) = (thaw.clone(), mpsc::unbounded_channel());
    std::thread::spawn(move || {
        tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
            let b = start(B, "127.0.0.1:0", Some(credentials)).await;
            b.serve(move |_, Act| {
                freezes.send(()).unwrap();
                std::future::ready(_ = frozen.wait())
            });
            ready.send(b.address().to_owned()).unwrap();
            std::future::pending::<()>().await
        })
    });
    while_time_stands_still(async {
        let a = member(&authority, A).await;
        a.learn(B, address.await.unwrap());
        echo(&a, B).await.unwrap();

        let watch = async {
            froze.recv().await;
            let clock = async {
                loop {
                    tick(&[]).await;
                }
            };
            tokio::select! {
                biased;
                () = a.stalled(B) => assert_eq!(a.health(B), Health::Suspect),
                () = clock => {}
            }
            advance(Duration::from_secs(1)).await;
            thaw.wait();
        };
        assert_eq!(tokio::join!(a.call(B, Act), watch).0, Ok(()));
        assert!(!a.health(B).is_silent());
        // Its answer to the ping is as late as it was frozen for. The next one is asked for at once, and is prompt.
        a.answered(B).await;
        a.answered(B).await;
        assert_eq!(a.health(B), Health::Up);
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_slow_handler_is_no_stall() {
    while_time_stands_still(async {
        let (a, b, _) = pair().await;
        echo(&a, B).await.unwrap();
        b.serve(|_, Act| sleep(Duration::from_millis(300)));
        let clock = async {
            loop {
                tick(&[(&a, B)]).await;
            }
        };
        tokio::select! {
            reply = a.call(B, Act) => reply.unwrap(),
            () = a.stalled(B) => panic!("it answers pings"),
            () = clock => {}
        }
        assert!(a.calls()["ping"] > 1);
    })
    .await;
}

#[tokio::test]
async fn an_idle_connection_closes_and_nobody_is_thought_dead() {
    let (a, b, _) = pair().await;
    echo(&a, B).await.unwrap();
    tokio::time::pause();
    sleep(Duration::from_secs(610)).await;
    tokio::time::resume();
    eventually(|| a.traffic().connections + b.traffic().connections == 0).await;
    assert_eq!((a.health(B), b.health(A)), (Health::Up, Health::Up));
    assert_eq!(echo(&b, A).await, Ok(B));
}

#[tokio::test]
async fn strangers_impostors_and_revoked_peers_are_kept_out() {
    let (a, b, authority) = pair().await;
    let id = PeerId(2);
    let mut forged = Authority::generate().unwrap().issue(id).unwrap();
    forged.authority = authority.certificate.clone();
    for credentials in [None, Some(forged)] {
        let stranger = start(id, "127.0.0.1:0", credentials).await;
        stranger.learn(A, a.address());
        assert_eq!(echo(&stranger, A).await, Err(NetError::Unreachable(A)));
    }

    a.learn(id, b.address());
    assert_eq!(echo(&a, id).await, Err(NetError::Unreachable(id)));

    assert_eq!(echo(&b, A).await, Ok(B));
    a.revoke(B);
    assert_eq!(echo(&a, B).await, Err(NetError::Unreachable(B)));
    for _ in 0..3 {
        assert!(echo(&b, A).await.is_err());
        sleep(Duration::from_millis(60)).await;
    }
}
