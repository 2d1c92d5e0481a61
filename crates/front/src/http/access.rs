//! Tokens and invitations, as `docs/security.md` describes them.

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::extract::State;
use axum::response::Json;
use axum::routing::{get, post};
use peer::{Fingerprint, Permit, Role};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use super::error::Refusal;
use super::{Bearer, Front};

const MAX_BODY_BYTES: usize = 512 << 10;
/// Anyone may ask to join, so such requests get little memory and time.
const MAX_JOIN_BYTES: usize = 256;
const JOIN_LIMIT: Duration = Duration::from_secs(5);

pub type Reply = Result<Json<Value>, Refusal>;

pub fn routes() -> Router<Arc<Front>> {
    Router::new()
        .route("/v1/tokens", get(tokens).post(create_token))
        .route("/v1/tokens/revoke", post(revoke_token))
        .route("/v1/invitations", get(next_peer).post(invite))
}

pub fn parse<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Refusal> {
    serde_json::from_slice(bytes).map_err(|error| Refusal::bad_request(format!("mend the body: {error}")))
}

pub async fn read<T: DeserializeOwned>(front: &Front, permit: Permit, body: Body) -> Result<T, Refusal> {
    read_as(Role::Admin, front, permit, body).await
}

pub async fn read_as<T: DeserializeOwned>(
    role: Role,
    front: &Front,
    permit: Permit,
    body: Body,
) -> Result<T, Refusal> {
    permit.require(role)?;
    parse(&front.intake.question(permit, body, MAX_BODY_BYTES).await?.0)
}

/// A reply that comes before the end of the body would close the connection.
pub async fn discard(front: &Front, permit: Permit, body: Body) -> Result<(), Refusal> {
    permit.require(Role::Admin)?;
    front.intake.question(permit, body, MAX_BODY_BYTES).await.map(drop)
}

async fn tokens(State(front): State<Arc<Front>>, Bearer(permit): Bearer) -> Reply {
    let tokens =
        front.peer.tokens(permit).await?.into_iter().map(|(name, role)| json!({"name": name, "role": role}));
    Ok(Json(json!({"tokens": tokens.collect::<Value>()})))
}

async fn create_token(State(front): State<Arc<Front>>, Bearer(permit): Bearer, body: Body) -> Reply {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Wanted {
        name: String,
        role: Role,
    }
    let Wanted { name, role } = read(&front, permit, body).await?;
    Ok(Json(json!({"token": front.peer.create_token(permit, name, role).await?})))
}

async fn revoke_token(State(front): State<Arc<Front>>, Bearer(permit): Bearer, body: Body) -> Reply {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Named {
        name: String,
    }
    front.peer.revoke_token(permit, read::<Named>(&front, permit, body).await?.name).await?;
    Ok(Json(json!({})))
}

async fn next_peer(State(front): State<Arc<Front>>, Bearer(permit): Bearer) -> Reply {
    Ok(Json(json!({"next_peer": front.peer.next_peer(permit).await?})))
}

async fn invite(State(front): State<Arc<Front>>, Bearer(permit): Bearer, body: Body) -> Reply {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Offer {
        ticket: Fingerprint,
        sealed: String,
        seconds: u64,
        first_peer: u32,
        next_peer: u32,
    }
    let Offer { ticket, sealed, seconds, first_peer, next_peer } = read(&front, permit, body).await?;
    front.peer.invite(permit, ticket, &sealed, Duration::from_secs(seconds), first_peer..next_peer).await?;
    Ok(Json(json!({})))
}

/// Needs neither a token nor TLS: the reply is sealed under a key that never travels.
pub async fn join(State(front): State<Arc<Front>>, body: Body) -> Reply {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Claim {
        ticket: String,
    }
    let bytes = tokio::time::timeout(JOIN_LIMIT, axum::body::to_bytes(body, MAX_JOIN_BYTES)).await;
    let Ok(Ok(bytes)) = bytes else { return Err(Refusal::bad_request("send only a ticket")) };
    Ok(Json(json!({"sealed": front.peer.redeem(&parse::<Claim>(&bytes)?.ticket).await?})))
}
