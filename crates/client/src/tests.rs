use std::sync::atomic::{AtomicUsize, Ordering};

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;

use super::*;

const ANSWER: (u16, &str) = (200, r#"{"snapshot": 7}"#);
const OVERLOADED: (u16, &str) = (429, r#"{"error": {"code": "overloaded", "message": "later"}}"#);
const UNAVAILABLE: (u16, &str) = (
    503,
    r#"{"error": {"code": "range_unavailable", "message": "gone",
        "ranges": [{"table": "t", "from": "A", "to": "B", "reachable": 9}]}}"#,
);
const BRIEF: Policy = Policy { retry_for: Duration::from_millis(30), ..Policy::EAGER };

/// A peer that gives every request the same reply, or, as a frozen one does, none at all.
async fn peer(reply: Option<(u16, &'static str)>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        let Some((status, body)) = reply else { return std::future::pending().await };
        while let Ok((mut socket, _)) = listener.accept().await {
            let reply = format!("HTTP/1.1 {status} X\r\nconnection: close\r\n\r\n{body}");
            tokio::spawn(async move {
                let _ = socket.read(&mut [0; 4096]).await;
                let _ = socket.write_all(reply.as_bytes()).await;
                let _ = socket.shutdown().await;
                let _ = socket.read_to_end(&mut Vec::new()).await;
            });
        }
    });
    address
}

async fn ask(addresses: Vec<String>, policy: Policy) -> (Result<Answer, Failure>, Attempts) {
    Client::new(addresses, "token").with(policy).ask(&json!({ "sql": "SELECT 1" })).await
}

#[tokio::test]
async fn a_frozen_peer_is_passed_over() {
    let (answer, attempts) = ask(vec![peer(None).await, peer(Some(ANSWER)).await], Policy::EAGER).await;
    assert_eq!((answer.unwrap().snapshot, attempts.made, attempts.refused), (7, 2, 0));
}

#[tokio::test]
async fn a_refusal_is_tried_elsewhere_and_counted() {
    let busy = peer(Some(OVERLOADED)).await;
    let (answer, attempts) = ask(vec![busy, peer(Some(ANSWER)).await], Policy::RELAXED).await;
    assert_eq!((answer.unwrap().snapshot, attempts.refused), (7, 1));
}

#[tokio::test]
async fn the_askers_own_mistake_is_final() {
    let strict = peer(Some((400, r#"{"error": {"code": "bad_sql", "message": "no"}}"#))).await;
    let (answer, _) = ask(vec![strict, peer(Some(ANSWER)).await], Policy::RELAXED).await;
    assert_eq!(answer.unwrap_err().to_string(), "bad_sql: no");
}

/// Addresses that take no connection, since nobody may listen on port 0.
fn dead_peers(count: usize) -> Vec<String> {
    vec!["127.0.0.1:0".into(); count]
}

#[tokio::test]
async fn what_the_cluster_said_is_reported_and_not_that_another_peer_is_dead() {
    let addresses = [dead_peers(9), vec![peer(Some(UNAVAILABLE)).await]].concat();
    for _ in 0..10 {
        let failure = ask(addresses.clone(), BRIEF).await.0.unwrap_err();
        assert_eq!(
            failure.to_string(),
            "range_unavailable: gone\n  t, from A to B: 9 fragments within reach"
        );
    }
}

#[tokio::test]
async fn a_frozen_peer_does_not_hold_back_what_the_others_said() {
    let (answer, _) = ask(vec![peer(None).await, peer(Some(UNAVAILABLE)).await], BRIEF).await;
    assert_eq!(answer.unwrap_err().code(), Some("range_unavailable"));
}

#[tokio::test]
async fn what_may_be_sent_only_once_passes_over_dead_peers_and_no_others() {
    let post = async |addresses| Client::new(addresses, "token").post_once("/", &json!({})).await;
    assert!(post([dead_peers(9), vec![peer(Some(ANSWER)).await]].concat()).await.is_ok());
    assert!(post(vec![peer(Some(OVERLOADED)).await, peer(Some(ANSWER)).await]).await.is_err());
}

/// Waits that grow fivefold, as a query's do, would pass the limit at the third.
#[tokio::test]
async fn a_command_passes_over_any_number_of_frozen_peers() {
    let mut addresses = futures::future::join_all([None; 8].map(peer)).await;
    addresses.push(peer(Some(ANSWER)).await);
    let policy =
        Policy { silence: Duration::from_secs(1), limit: Duration::from_secs(20), ..Policy::RELAXED };
    let (client, body) = (Client::new(addresses, "token").with(policy), json!({}));
    let (twice, once) = tokio::join!(client.post("/"), client.post_once("/", &body));
    assert!(twice.is_ok() && once.is_ok(), "{twice:?}, {once:?}");
}

#[tokio::test]
async fn once_the_reserve_is_spent_an_overloaded_cluster_gets_a_tenth_more_attempts() {
    let addresses = vec![peer(Some(OVERLOADED)).await, peer(Some(OVERLOADED)).await];
    let policy = Policy { overload: Overload::GiveUp, silence: Policy::RELAXED.limit, ..Policy::RELAXED };
    let (client, mut retries) = (Client::new(addresses, "token").with(policy), Vec::new());
    for _ in 0..2 * retry::RESERVE + 100 {
        let (answer, attempts) = client.ask::<Answer>(&json!({})).await;
        assert!(answer.unwrap_err().is_overload() && attempts.refused == attempts.made);
        retries.push(attempts.made - 1);
    }
    assert_eq!((retries[0], retries.iter().rev().take(100).sum()), (1, 10));
}

/// Peers that hang up on a request with this word in it, as if it had ended them, and how often they have.
async fn peers_that_end_at(word: &'static str) -> (Client, Arc<AtomicUsize>) {
    let (mut addresses, ended) = (Vec::new(), Arc::new(AtomicUsize::new(0)));
    for _ in 0..14 {
        let (listener, ended) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), ended.clone());
        addresses.push(listener.local_addr().unwrap().to_string());
        tokio::spawn(async move {
            while let Ok((mut socket, _)) = listener.accept().await {
                let mut request = Vec::new();
                while !request.ends_with(b"}") && socket.read_buf(&mut request).await.is_ok_and(|n| n > 0) {}
                if String::from_utf8_lossy(&request).contains(word) {
                    ended.fetch_add(1, Ordering::Relaxed);
                } else {
                    let _ = socket.write_all(format!("HTTP/1.1 200 X\r\n\r\n{}", ANSWER.1).as_bytes()).await;
                }
            }
        });
    }
    let patient = Policy { silence: Policy::RELAXED.limit, ..Policy::RELAXED };
    (Client::new(addresses, "token").with(patient), ended)
}

#[tokio::test]
async fn a_query_under_which_two_peers_have_gone_is_sent_to_no_third() {
    let (client, ended) = peers_that_end_at("deadly").await;
    assert!(matches!(client.sql("SELECT deadly").await, Err(Failure::Suspect { .. })));
    assert_eq!(ended.load(Ordering::Relaxed), 2);
}

#[tokio::test]
async fn ddl_whose_reply_is_lost_is_not_sent_again() {
    let (client, ended) = peers_that_end_at("DROP").await;
    assert!(matches!(client.sql("DROP TABLE t").await, Err(Failure::InDoubt(_))));
    assert_eq!(ended.load(Ordering::Relaxed), 1);
}

#[tokio::test]
async fn ddl_goes_to_a_peer_that_is_awake() {
    let client = Client::new(vec![peer(None).await, peer(Some(ANSWER)).await], "token").with(Policy::EAGER);
    assert_eq!(client.sql("DROP TABLE t").await.unwrap().snapshot, 7);
}
