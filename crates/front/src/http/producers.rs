//! Producers' names, fencing a producer, and freeing the room of a table's producers.

use std::sync::Arc;

use axum::body::Body;
use axum::extract::State;
use axum::response::Json;
use layout::MAX_PRODUCER_BYTES;
use peer::{Fenced, Permit, Role, id_from_client};
use serde::Deserialize;
use serde_json::json;

use super::access::{Reply, read, read_as};
use super::error::Refusal;
use super::tables::Name;
use super::{Bearer, Front};

pub fn checked_name(name: String) -> Result<String, Refusal> {
    // Bytes that are not UTF-8 have all become this one character by now, which would merge names.
    if name.contains(char::REPLACEMENT_CHARACTER) {
        Err(Refusal::bad_request("give the producer's name in UTF-8, and without U+FFFD"))
    } else if (1..=MAX_PRODUCER_BYTES).contains(&name.len()) {
        Ok(name)
    } else {
        Err(Refusal::bad_request(format!("give a producer of 1 to {MAX_PRODUCER_BYTES} bytes")))
    }
}

pub async fn fence(State(front): State<Arc<Front>>, Bearer(permit): Bearer, name: Name, body: Body) -> Reply {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Fence {
        producer: String,
        generation: u64,
        table_id: Option<u64>,
    }
    let Fence { producer, generation, table_id } = read_as(Role::Append, &front, permit, body).await?;
    let name = name.map_err(Refusal::bad_request)?;
    let Fenced { generation, sequence, snapshot } = front
        .peer
        .fence(permit, (&name, table_id.map(id_from_client)), checked_name(producer)?, generation)
        .await?;
    let number = front.peer.number_of(snapshot).await?;
    let latest = (snapshot.0 > 0)
        .then(|| json!({"sequence": sequence, "snapshot": number, "note": generation.note.text()}));
    Ok(Json(json!({"generation": generation.number, "latest": latest})))
}

pub async fn forget(
    State(front): State<Arc<Front>>,
    Bearer(permit): Bearer,
    name: Name,
    body: Body,
) -> Reply {
    permit.require(Role::Admin)?;
    forget_of(&front, permit, Some(&name.map_err(Refusal::bad_request)?), body).await
}

pub async fn forget_dropped(State(front): State<Arc<Front>>, Bearer(permit): Bearer, body: Body) -> Reply {
    forget_of(&front, permit, None, body).await
}

async fn forget_of(front: &Front, permit: Permit, table: Option<&str>, body: Body) -> Reply {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Which {
        prefix: String,
        as_of: Option<u64>,
    }
    let Which { prefix, as_of } = read(front, permit, body).await?;
    let forgotten = front.peer.forget_producers(permit, table, prefix, as_of).await?;
    Ok(Json(json!({"forgotten": forgotten})))
}
