//! What a client may learn of a table before it appends.

use std::sync::Arc;

use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use axum::response::Json;
use layout::Column;
use peer::Role;
use serde_json::{Value, json};

use super::access::Reply;
use super::error::Refusal;
use super::{Bearer, Front};
use crate::cells::{Cell, Dialect};

pub(super) type Name = Result<Path<String>, PathRejection>;

pub async fn describe(State(front): State<Arc<Front>>, Bearer(permit): Bearer, name: Name) -> Reply {
    permit.require(Role::Append).or(permit.require(Role::Read))?;
    let table = front.peer.table_now(&name.map_err(Refusal::bad_request)?).await?;
    front.peer.confirm(permit)?;
    let column = |it: &Column| json!({"name": it.name, "type": it.ty.to_string(), "nullable": it.nullable});
    let columns = Value::from_iter(table.schema.columns().iter().map(column));
    let mut description = json!({"id": front.peer.id_for_clients(&table), "columns": columns});
    description["recovered_at"] = front.peer.recovered_at().into();
    let (period, horizon) = front.peer.retention(&table);
    if let Some(period) = period {
        description["retention_seconds"] = period.as_secs().into();
    }
    if let Some(horizon) = horizon {
        description["retained_from"] = Cell::Timestamp(horizon).text(Dialect::Json).into();
    }
    let closed = front.peer.closed_times(&table);
    if let Some(time) = table.schema.time().filter(|_| !closed.is_empty()) {
        let column = &table.schema.column(time).name;
        description["closed_times"] =
            json!({"column": column, "from_micros": closed.start, "until_micros": closed.end});
    }
    Ok(Json(description))
}
