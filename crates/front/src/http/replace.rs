//! Replacing a look-up table: `POST /v1/tables/TABLE/draft`, and then `POST /v1/tables/TABLE/replace`.

use std::sync::Arc;

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use axum::response::Json;
use serde::Deserialize;
use serde_json::json;

use super::access::{Reply, discard, read};
use super::error::Refusal;
use super::tables::Name;
use super::{Front, LastChange, Ordered};

pub async fn draft(
    State(front): State<Arc<Front>>,
    Ordered(order): Ordered,
    Extension(last_change): Extension<LastChange>,
    name: Name,
    body: Body,
) -> Reply {
    discard(&front, order.permit, body).await?;
    let (table, id) = front.peer.begin_draft(order, &name.map_err(Refusal::bad_request)?).await?;
    last_change.note(&front.peer);
    Ok(Json(json!({"table": table, "id": id})))
}

pub async fn replace(
    State(front): State<Arc<Front>>,
    Ordered(order): Ordered,
    Extension(last_change): Extension<LastChange>,
    name: Name,
    body: Body,
) -> Reply {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct With {
        draft: u64,
        rows: Option<u64>,
    }
    let (name, With { draft, rows }) =
        (name.map_err(Refusal::bad_request)?, read(&front, order.permit, body).await?);
    let snapshot = front.peer.replace(order, &name, draft, rows).await?;
    let number = front.peer.number_of(snapshot).await?;
    last_change.note(&front.peer);
    Ok(Json(json!({"snapshot": number})))
}
