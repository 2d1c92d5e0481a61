//! `POST /v1/peers/PEER/drain`, `undrain` and `remove`. Each may be sent again.

use std::sync::Arc;

use axum::extract::{Path, State};
use axum::response::Json;
use peer::{PeerId, Role, Seats};

use super::error::Refusal;
use super::{Bearer, Front};

pub async fn change(
    State(front): State<Arc<Front>>,
    Bearer(role): Bearer,
    Path((name, action)): Path<(String, String)>,
) -> Result<Json<Seats>, Refusal> {
    role.require(Role::Admin)?;
    let id = name.strip_prefix('p').and_then(|number| number.parse().ok()).map(PeerId);
    let id =
        id.ok_or_else(|| Refusal::bad_request(format!("{name} is not a peer's id; give one such as p7")))?;
    Ok(Json(match action.as_str() {
        "drain" => front.peer.drain(id, true).await?,
        "undrain" => front.peer.drain(id, false).await?,
        "remove" => front.peer.remove(id).await.map(|()| Seats::default())?,
        _ => {
            return Err(Refusal::bad_request(format!("cannot {action} a peer; use drain, undrain or remove")));
        }
    }))
}
