//! What operators watch: metrics, the map of the cluster, and the statements that are running.

use std::sync::Arc;

use axum::Router;
use axum::extract::{Path, State};
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Json, Response};
use axum::routing::{get, post};
use host::Priority;
use peer::{Listing, Role};
use serde_json::{Value, json};

use super::error::Refusal;
use super::{Bearer, Front};

pub fn routes() -> Router<Arc<Front>> {
    Router::new()
        .route("/metrics", get(own_metrics))
        .route("/metrics/cluster", get(cluster_metrics))
        .route("/v1/map", get(map))
        .route("/v1/queries", get(queries))
        .route("/v1/queries/all", get(all_queries))
        .route("/v1/queries/{id}/kill", post(kill))
}

fn prometheus(text: String) -> Response {
    ([(CONTENT_TYPE, "text/plain; version=0.0.4; charset=utf-8")], text).into_response()
}

/// Some of them come from the disk and from the kernel's files.
async fn own_metrics(State(front): State<Arc<Front>>, _: Bearer) -> Response {
    let peer = front.peer.clone();
    prometheus(front.host.blocking(move || peer.metrics()).await)
}

/// Apart from a peer's own, since it calls every peer.
async fn cluster_metrics(
    State(front): State<Arc<Front>>,
    Bearer(permit): Bearer,
) -> Result<Response, Refusal> {
    let status = front.peer.status().await?;
    front.peer.confirm(permit)?;
    Ok(prometheus(status.metrics()))
}

/// A fleet's is a megabyte, so it is written out off the I/O thread.
async fn map(State(front): State<Arc<Front>>, Bearer(permit): Bearer) -> Result<Response, Refusal> {
    permit.require(Role::Read)?;
    let map = front.peer.map().await?;
    front.peer.confirm(permit)?;
    Ok(front.host.compute(Priority::Urgent, move || Json(map).into_response()).await)
}

async fn queries(State(front): State<Arc<Front>>, Bearer(permit): Bearer) -> Result<Json<Value>, Refusal> {
    let queries = front.peer.running_queries(permit).await?;
    Ok(Json(json!({"peer": front.peer.id().to_string(), "queries": queries})))
}

async fn all_queries(
    State(front): State<Arc<Front>>,
    Bearer(permit): Bearer,
) -> Result<Json<Listing>, Refusal> {
    Ok(Json(front.peer.queries_everywhere(permit).await?))
}

async fn kill(
    State(front): State<Arc<Front>>,
    Bearer(permit): Bearer,
    Path(id): Path<String>,
) -> Result<Json<Value>, Refusal> {
    Ok(Json(json!({"killed": front.peer.kill_query(permit, &id).await?})))
}
