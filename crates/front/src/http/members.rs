//! `POST /v1/peers/PEER/drain`, `undrain` and `remove`. Each may be sent again.

use std::sync::Arc;

use axum::extract::{Path, State};
use axum::response::Json;
use net::PeerId;
use peer::Seats;

use super::error::Refusal;
use super::{Bearer, Front};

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
        _ => {
            return Err(Refusal::bad_request(format!(
                "cannot {action} a peer; use drain, undrain or remove"
            )));
        }
    }))
}

pub fn peer_id(name: &str) -> Result<PeerId, Refusal> {
    let number = name.strip_prefix('p').and_then(|number| number.parse().ok());
    number.map(PeerId).ok_or_else(|| Refusal::bad_request("name the peer as status does, such as p7"))
}
