//! What only an operator can decide: that a peer should go, or that lost voters will not come back.

use std::sync::Arc;

use axum::extract::{Path, State};
use axum::http::HeaderMap;
use axum::response::Json;
use net::PeerId;
use peer::Seats;
use serde_json::{Value, json};

use super::error::Refusal;
use super::{Front, Ordered, token_in};

/// `POST /v1/peers/PEER/drain`, `undrain`, `remove`, `revoke` and `revoke-unlisted`. Each may be sent again.
pub async fn change(
    State(front): State<Arc<Front>>,
    Ordered(order): Ordered,
    Path((name, action)): Path<(String, String)>,
) -> Result<Json<Seats>, Refusal> {
    let id = peer_id(&name)?;
    Ok(Json(match action.as_str() {
        "drain" => front.peer.drain(order, id, true).await?,
        "undrain" => front.peer.drain(order, id, false).await?,
        "remove" => front.peer.remove(order, id).await.map(|()| Seats::default())?,
        "revoke" | "revoke-unlisted" => {
            front.peer.revoke_peer(order, id, action != "revoke").await.map(|()| Seats::default())?
        }
        _ => {
            return Err(Refusal::bad_request(format!(
                "cannot {action} a peer; use drain, undrain, remove or revoke"
            )));
        }
    }))
}

/// `POST /v1/catalog/recover`. It takes no [`Bearer`], since this peer may not know the tokens.
pub async fn recover(State(front): State<Arc<Front>>, headers: HeaderMap) -> Result<Json<Value>, Refusal> {
    let recovered = front.peer.recover(token_in(&headers)?).await?;
    let given_up: Vec<String> = recovered.silent.iter().map(PeerId::to_string).collect();
    Ok(Json(json!({"source": recovered.source.to_string(), "kept": recovered.kept.0, "given_up": given_up})))
}

fn peer_id(name: &str) -> Result<PeerId, Refusal> {
    let number = name.strip_prefix('p').and_then(|number| number.parse().ok());
    number.map(PeerId).ok_or_else(|| Refusal::bad_request("name the peer as status does, such as p7"))
}
