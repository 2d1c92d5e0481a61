use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;

use super::*;

const ANSWER: (u16, &str) = (200, r#"{"snapshot": 7}"#);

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

async fn ask(addresses: Vec<String>, patience: Patience) -> (Result<Answer, Failure>, Attempts) {
    Client::new(addresses, "token").with(patience).ask(&json!({ "sql": "SELECT 1" })).await
}

#[tokio::test]
async fn a_frozen_peer_is_passed_over() {
    let (answer, attempts) = ask(vec![peer(None).await, peer(Some(ANSWER)).await], Patience::EAGER).await;
    assert_eq!((answer.unwrap().snapshot, attempts.made, attempts.refused), (7, 2, 0));
}

#[tokio::test]
async fn a_refusal_is_tried_elsewhere_and_counted() {
    let busy = peer(Some((429, r#"{"error": {"code": "overloaded", "message": "later"}}"#))).await;
    let (answer, attempts) = ask(vec![busy, peer(Some(ANSWER)).await], Patience::RELAXED).await;
    assert_eq!((answer.unwrap().snapshot, attempts.refused), (7, 1));
}

#[tokio::test]
async fn the_askers_own_mistake_is_final() {
    let strict = peer(Some((400, r#"{"error": {"code": "bad_sql", "message": "no"}}"#))).await;
    let (answer, _) = ask(vec![strict, peer(Some(ANSWER)).await], Patience::RELAXED).await;
    assert_eq!(answer.unwrap_err().to_string(), "bad_sql: no");
}
