//! The steps of an upgrade, as `docs/upgrading.md` describes them.

use std::sync::Arc;

use axum::Router;
use axum::body::Body;
use axum::extract::{Path, State};
use axum::response::Json;
use axum::routing::{get, post};
use peer::{UpgradeStep, Version};
use serde::Deserialize;
use serde_json::json;

use super::access::{Reply, read};
use super::error::Refusal;
use super::{Bearer, Front};

pub fn routes() -> Router<Arc<Front>> {
    Router::new().route("/v1/upgrade", get(versions)).route("/v1/upgrade/{step}", post(take_step))
}

async fn versions(State(front): State<Arc<Front>>, _: Bearer) -> Reply {
    Ok(Json(json!(front.peer.versions().await?)))
}

async fn take_step(
    State(front): State<Arc<Front>>,
    Bearer(permit): Bearer,
    Path(step): Path<String>,
    body: Body,
) -> Reply {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Wanted {
        version: Version,
        #[serde(default)]
        without_absent: bool,
    }
    let Wanted { version, without_absent } = read(&front, permit, body).await?;
    let step = match step.as_str() {
        "activate" => UpgradeStep::Activate { version, without_absent },
        "revert" => UpgradeStep::Revert(version),
        "finalize" => UpgradeStep::Finalize(version),
        _ => return Err(Refusal::bad_request(format!("cannot {step}; use activate, revert or finalize"))),
    };
    Ok(Json(json!(front.peer.upgrade(permit, step).await?)))
}
