//! What only an operator can decide: where a peer is, that it should go, or that lost voters will not come back.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::body::Body;
use axum::extract::{Path, State};
use axum::http::HeaderMap;
use axum::response::Json;
use net::PeerId;
use peer::{Role, Rollout, Seats};
use serde::Deserialize;
use serde_json::{Value, json};

use super::access::parse;
use super::error::Refusal;
use super::{Bearer, Front, token_in};

/// Enough for 9,000 machines with the longest addresses and names of zones.
const MAX_LIST_BYTES: usize = 1 << 20;

/// `POST /v1/peers/PEER/drain`, `undrain`, `remove`, `revoke` and `revoke-unlisted`. Each may be sent again.
pub async fn change(
    State(front): State<Arc<Front>>,
    Bearer(permit): Bearer,
    Path((name, action)): Path<(String, String)>,
) -> Result<Json<Seats>, Refusal> {
    let id = peer_id(&name)?;
    Ok(Json(match action.as_str() {
        "drain" => front.peer.drain(permit, id, true).await?,
        "undrain" => front.peer.drain(permit, id, false).await?,
        "remove" => front.peer.remove(permit, id).await.map(|()| Seats::default())?,
        "revoke" | "revoke-unlisted" => {
            front.peer.revoke_peer(permit, id, action != "revoke").await.map(|()| Seats::default())?
        }
        _ => {
            return Err(Refusal::bad_request(format!(
                "cannot {action} a peer; use drain, undrain, remove or revoke"
            )));
        }
    }))
}

/// `POST /v1/zones`.
pub async fn set_zones(
    State(front): State<Arc<Front>>,
    Bearer(permit): Bearer,
    body: Body,
) -> Result<Json<Value>, Refusal> {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Zones {
        machines: BTreeMap<String, String>,
    }
    permit.require(Role::Admin)?;
    let Zones { machines } = parse(&front.intake.question(permit, body, MAX_LIST_BYTES).await?.0)?;
    Ok(Json(json!({"unknown": front.peer.set_zones(permit, machines).await?})))
}

/// `POST /v1/batches`, which changes nothing.
pub async fn plan_rollout(
    State(front): State<Arc<Front>>,
    Bearer(permit): Bearer,
    body: Body,
) -> Result<Json<Rollout>, Refusal> {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Wanted {
        #[serde(default)]
        peers: Vec<String>,
    }
    permit.require(Role::Read)?;
    let (bytes, _room) = front.intake.question(permit, body, MAX_LIST_BYTES).await?;
    Ok(Json(front.peer.plan_rollout(parse::<Wanted>(&bytes)?.peers).await?))
}

/// `POST /v1/catalog/recover`. It takes no [`Bearer`], since this peer may not know the tokens.
pub async fn recover(State(front): State<Arc<Front>>, headers: HeaderMap) -> Result<Json<Value>, Refusal> {
    let recovered = front.peer.recover(token_in(&headers)?).await?;
    // Until then a blackout would take another recovery, so the operator is not told that this one is done.
    let is_complete = front.peer.await_voters().await;
    let given_up: Vec<String> = recovered.silent.iter().map(PeerId::to_string).collect();
    Ok(Json(
        json!({"source": recovered.source.to_string(), "kept": recovered.kept_number, "given_up": given_up, "has_all_voters": is_complete}),
    ))
}

fn peer_id(name: &str) -> Result<PeerId, Refusal> {
    let number = name.strip_prefix('p').and_then(|number| number.parse().ok());
    number.map(PeerId).ok_or_else(|| Refusal::bad_request("name the peer as status does, such as p7"))
}
