//! Replacing a look-up table: `POST /v1/tables/TABLE/draft`, and then `POST /v1/tables/TABLE/replace`.

use std::sync::Arc;

use axum::body::Body;
use axum::extract::State;
use axum::response::Json;
use serde::Deserialize;
use serde_json::json;

use super::access::{Reply, discard, read};
use super::error::Refusal;
use super::tables::Name;
use super::{Bearer, Front};

pub async fn draft(State(front): State<Arc<Front>>, Bearer(permit): Bearer, name: Name, body: Body) -> Reply {
    discard(&front, permit, body).await?;
    let (table, id) = front.peer.begin_draft(permit, &name.map_err(Refusal::bad_request)?).await?;
    Ok(Json(json!({"table": table, "id": id})))
}

pub async fn replace(
    State(front): State<Arc<Front>>,
    Bearer(permit): Bearer,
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
        (name.map_err(Refusal::bad_request)?, read(&front, permit, body).await?);
    let snapshot = front.peer.replace(permit, &name, draft, rows).await?;
    let number = front.peer.number_of(snapshot).await?;
    Ok(Json(json!({"snapshot": number})))
}
