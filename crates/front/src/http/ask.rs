//! `POST /v1/sql`.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::fmt::Write;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::{Extension, State};
use axum::http::header::{CONTENT_LENGTH, CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use futures::{StreamExt, stream};
use host::{Memory, Priority};
use peer::{Answer, Error, Options, Role};
use serde::Deserialize;
use serde_json::{Value, json};
use sql::{Output, OutputColumn};
use tokio::time::{Instant, timeout_at};

use super::error::Refusal;
use super::{Bearer, Front, trace};
use crate::cells::{Cell, Dialect, bound_in_json};
use crate::connections::{Connection, Stage};
use crate::{MAX_SQL_BYTES, MAX_TIMEOUT};

const CHUNK_BYTES: usize = 1 << 20;
/// Longer answers are written out off the I/O thread.
const INLINE_CELLS: usize = 2000;

/// A misspelt `snapshot` would get another snapshot's answer without a word, so it is refused.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Question {
    sql: String,
    snapshot: Option<u64>,
    timeout_ms: Option<u64>,
    time_zone: Option<String>,
    route: Option<query::Route>,
    rollups: Option<bool>,
    hedges: Option<bool>,
    screen: Option<bool>,
    ranges: Option<bool>,
    trace: Option<bool>,
    once: Option<Once>,
}

/// A [`peer::Ticket`], with its snapshot's number.
#[derive(Clone, Copy, Deserialize)]
#[serde(deny_unknown_fields)]
struct Once {
    id: u64,
    after: u64,
}

pub async fn ask(
    State(front): State<Arc<Front>>,
    Bearer(permit): Bearer,
    Extension(connection): Extension<Connection>,
    body: Body,
) -> Result<Response, Refusal> {
    permit.require(Role::Read)?;
    let (bytes, _share) = front.intake.question(permit, body, MAX_SQL_BYTES).await?;
    connection.enter(Stage::Working);
    let question = Question::parse(&bytes).map_err(|error| {
        Refusal::bad_request(format!(r#"send a JSON object such as {{"sql": "SELECT ..."}}: {error}"#))
    })?;
    let mut options = question.options();
    if let Some(name) = &question.time_zone {
        let advice =
            || format!(r#"'{name:.60}' is not a time zone; send one such as "time_zone": "Europe/Oslo""#);
        options.session =
            sql::Session::in_zone(&name.parse().map_err(|_| Refusal::bad_request(advice()))?).into();
    }
    let deadline = Instant::now() + options.timeout;
    let refusal = |error| Refusal::of_statement(error, &question.sql);
    if let Some(number) = question.snapshot {
        options.snapshot = Some(front.peer.numbered(number, &mut options.timeout).await?);
    }
    if let Some(Once { id, after }) = question.once {
        options.once =
            Some(peer::Ticket { id, after: front.peer.numbered(after, &mut options.timeout).await? });
    }
    let answer = front.peer.sql(permit, &question.sql, options).await.map_err(refusal)?;
    let number =
        timeout_at(deadline, front.peer.number_of(answer.snapshot)).await.unwrap_or(Err(Error::Timeout))?;
    let trace = (question.trace == Some(true)).then(|| trace::in_json(front.peer.id(), &answer.stats.report));
    let memory = front.host.memory().clone();
    let chunks = if answer.output.rows() * answer.output.columns.len() <= INLINE_CELLS {
        render(answer, number, trace, &memory)
    } else {
        let rendered = front.host.compute(Priority::Urgent, move || render(answer, number, trace, &memory));
        timeout_at(deadline, rendered).await.unwrap_or(Err(Error::Timeout))
    }
    .map_err(refusal)?;
    let length = chunks.iter().map(String::len).sum::<usize>().to_string();
    let body = Body::from_stream(stream::iter(chunks).map(Ok::<_, Infallible>));
    Ok(([(CONTENT_TYPE, "application/json"), (CONTENT_LENGTH, &length)], body).into_response())
}

impl Question {
    fn options(&self) -> Options {
        let timeout = self.timeout_ms.map_or(Options::default().timeout, Duration::from_millis);
        Options {
            timeout: timeout.min(MAX_TIMEOUT),
            routing: query::Options {
                route: self.route,
                no_rollups: self.rollups == Some(false),
                no_hedges: self.hedges == Some(false),
                screen: self.screen,
                ranges: self.ranges,
                trace: self.trace == Some(true),
                ..query::Options::default()
            },
            ..Options::default()
        }
    }

    fn parse(bytes: &[u8]) -> serde_json::Result<Self> {
        // Serde alone would take an array for a struct.
        serde_json::from_value(Value::Object(serde_json::from_slice(bytes)?))
    }
}

/// In chunks, which need no room to grow. Each batch is freed as it is written, and each chunk as it is sent.
fn render(answer: Answer, number: u64, trace: Option<Value>, memory: &Memory) -> Result<Vec<String>, Error> {
    let Answer { output, stats, stored, .. } = answer;
    let horizons = stats.report.horizons.clone();
    let columns: Value = output.columns.iter().map(describe).collect();
    let mut out = format!(r#"{{"snapshot":{number},"columns":{columns},"rows":["#);
    let (mut chunks, mut bytes) = (Vec::new(), 0);
    let batches = output.batches.into_iter().map(Rc::new);
    let rows = batches.flat_map(|batch| (0..batch.num_rows()).map(move |row| (batch.clone(), row)));
    for (number, (batch, row)) in rows.enumerate() {
        out.push_str(if number == 0 { "[" } else { ",[" });
        for (position, array) in batch.columns().iter().enumerate() {
            if position > 0 {
                out.push(',');
            }
            match Cell::at(array, row) {
                Some(cell) => cell.push_json(&mut out),
                None => out.push_str("null"),
            }
        }
        out.push(']');
        if bytes + out.len() > Output::MAX_BYTES {
            return Err(Output::too_large().into());
        }
        if out.len() >= CHUNK_BYTES {
            host::checkpoint(0).map_err(|_| Error::Timeout)?;
            memory.try_room(2 * out.len()).map_err(|_| Error::Overloaded)?;
            bytes += out.len();
            out.shrink_to_fit();
            chunks.push(std::mem::take(&mut out));
        }
    }
    let mut stats = json!({
        "elapsed_ms": stats.elapsed.as_micros() as f64 / 1000.0,
        "routes": stats.routes,
        "rows_by_route": stats.rows_by_route.iter().copied().collect::<BTreeMap<_, _>>(),
        "peers_asked": stats.peers_asked,
        "network_bytes": stats.network_bytes,
    });
    if let Some(trace) = trace {
        stats["trace"] = trace;
    }
    out.push(']');
    if let Some(ack) = stored {
        out += &format!(r#","stored":{}"#, json!({"rows": ack.rows, "expired": ack.expired}));
    }
    if !horizons.is_empty() {
        let text = |(table, time)| (table, Cell::Timestamp(time).text(Dialect::Json));
        out += &format!(r#","retained_from":{}"#, Value::from_iter(horizons.into_iter().map(text)));
    }
    write!(out, r#","stats":{stats}}}"#).expect("a string takes any text");
    chunks.push(out);
    Ok(chunks)
}

fn describe(column: &OutputColumn) -> Value {
    let mut description = json!({"name": column.name, "type": column.ty});
    if column.is_local {
        description["local"] = true.into();
    }
    if let Some(bound) = column.bound {
        description["bound"] = bound_in_json(bound);
    }
    description
}
