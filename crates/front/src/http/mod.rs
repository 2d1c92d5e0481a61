//! The HTTP interface, as `docs/http.md` describes it.
//!
//! When a client goes away its request's future is dropped. That cancels a query on every peer. An
//! append that has been admitted runs in a task of its own instead, so it is never cut off halfway.

mod access;
mod append;
mod ask;
mod console;
mod error;
mod members;
mod producers;
mod replace;
mod tables;
mod trace;
mod upgrade;
mod watch;

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::{FromRequestParts, State};
use axum::http::header::{AUTHORIZATION, CONNECTION};
use axum::http::request::Parts;
use axum::http::{HeaderMap, HeaderValue, Method, Request, Uri};
use axum::middleware::Next;
use axum::response::{IntoResponse, Json, Response};
use axum::routing::{get, post};
use futures::TryFutureExt;
use host::Host;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use peer::{Error, Peer, Permit};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;

pub use self::error::Refusal;
use crate::connections::{Connection, Stage};
use crate::door::{Door, USE_TLS};
use crate::intake::Intake;
use crate::listen::Listener;

const MAX_HEAD_BYTES: usize = 128 << 10;
/// How long a connection may stay without a request.
const IDLE: Duration = Duration::from_secs(120);
const LINGER: Duration = Duration::from_secs(5);

struct Front {
    peer: Peer,
    host: Host,
    intake: Arc<Intake>,
}

/// Never returns.
pub async fn serve(listener: Listener, door: Door, peer: Peer, host: Host, intake: Arc<Intake>) {
    let front = Arc::new(Front { peer, intake, host });
    let tokenless = Router::new()
        .route("/v1/ping", get(ping))
        .route("/v1/ready", get(ready))
        .route("/v1/join", post(access::join));
    let public = tokenless.clone().fallback(async || Refusal::bad_request(USE_TLS)).with_state(front.clone());
    let private = access::routes()
        .route("/v1/tables/{table}", get(tables::describe))
        .route("/v1/tables/{table}/producers/forget", post(producers::forget))
        .route("/v1/dropped/producers/forget", post(producers::forget_dropped))
        .route("/v1/tables/{table}/producers/fence", post(producers::fence))
        .route("/v1/tables/{table}/draft", post(replace::draft))
        .route("/v1/tables/{table}/replace", post(replace::replace))
        .route("/v1/sql", post(ask::ask))
        .route("/v1/status", get(status))
        .route("/v1/peers/{peer}/{action}", post(members::change))
        .route("/v1/zones", post(members::set_zones))
        .route("/v1/batches", post(members::plan_rollout))
        .route("/v1/catalog/recover", post(members::recover))
        .merge(upgrade::routes())
        .merge(watch::routes())
        .route_layer(axum::middleware::from_fn(refuse_parameters))
        .route("/v1/tables/{table}/rows", post(append::append))
        .merge(tokenless)
        .merge(console::routes())
        .fallback(unknown)
        .method_not_allowed_fallback(unknown)
        .layer(axum::middleware::from_fn(error::contain_panic))
        .with_state(front);
    let serve =
        |stream, connection| converse(stream, connection, door.clone(), private.clone(), public.clone());
    listener.accept(serve).await;
}

async fn converse(stream: TcpStream, connection: Connection, door: Door, private: Router, public: Router) {
    let (router, mut stream) = match door.admit_http(stream, &connection).await {
        Ok(visitor) => (if visitor.private { private } else { public }, connection.watch(visitor.stream)),
        Err(error) => return tracing::debug!(%error, "an HTTP client did not get in"),
    };
    let router = TowerToHyperService::new(router);
    let service = service_fn(|mut request: Request<Incoming>| {
        connection.enter(Stage::Receiving);
        connection.keeps(0);
        request.extensions_mut().insert(connection.clone());
        request.extensions_mut().insert(Arrival(connection.arrival()));
        router.call(request).map_ok(|mut reply| {
            connection.enter(Stage::Waiting);
            connection.note_change();
            if connection.is_last_request() {
                reply.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
            }
            reply
        })
    });
    let outcome = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(IDLE)
        .max_buf_size(MAX_HEAD_BYTES)
        .serve_connection(TokioIo::new(&mut stream), service)
        .await;
    if let Err(error) = outcome {
        tracing::debug!(%error, "an HTTP connection ended badly");
    }
    // Closing with bytes unread resets the connection, and a client that is still sending a refused body
    // would never see why it was refused.
    connection.enter(Stage::Receiving);
    if stream.shutdown().await.is_ok() {
        _ = tokio::time::timeout(LINGER, tokio::io::copy(&mut stream, &mut tokio::io::sink())).await;
    }
}

/// Of a request's head. Its body may end much later.
#[derive(Clone)]
struct Arrival(tokio::time::Instant);

/// What the request's token allows. A handler that takes it is not called without a valid one.
struct Bearer(Permit);

impl FromRequestParts<Arc<Front>> for Bearer {
    type Rejection = Refusal;

    async fn from_request_parts(parts: &mut Parts, front: &Arc<Front>) -> Result<Self, Refusal> {
        let permit = front.peer.authorize(token_in(&parts.headers)?).await?;
        parts.extensions.get().into_iter().for_each(Connection::showed_token);
        let &Arrival(arrival) = parts.extensions.get().expect("`converse` has noted it");
        Ok(Self(permit.for_request_at(arrival)))
    }
}

fn token_in(headers: &HeaderMap) -> Result<&str, Error> {
    let header = headers.get(AUTHORIZATION).and_then(|value| value.to_str().ok());
    header
        .and_then(|value| value.split_once(' '))
        .and_then(|(scheme, token)| scheme.eq_ignore_ascii_case("Bearer").then_some(token.trim()))
        .ok_or(Error::Unauthorized)
}

/// A key that is put into the URL would otherwise be passed over without a word.
async fn refuse_parameters(request: axum::extract::Request, next: Next) -> Response {
    let uri = request.uri();
    if uri.query().is_none_or(str::is_empty) {
        return next.run(request).await;
    }
    let advice = format!("{} takes no parameters in its URL; give any keys in its JSON body", uri.path());
    Refusal::bad_request(advice).into_response()
}

async fn ping(State(front): State<Arc<Front>>, uri: Uri) -> Json<serde_json::Value> {
    Json(match uri.query() {
        Some("revoked") => {
            let revoked = Vec::from_iter(front.peer.revoked_peers().iter().map(ToString::to_string));
            serde_json::json!({ "revoked": revoked })
        }
        _ => serde_json::json!({}),
    })
}

async fn ready(State(front): State<Arc<Front>>) -> Result<Response, Refusal> {
    let ready = front.peer.is_ready().then(|| Json(serde_json::json!({})).into_response());
    Ok(ready.ok_or(Error::NoQuorum)?)
}

async fn status(State(front): State<Arc<Front>>, Bearer(permit): Bearer) -> Result<Response, Refusal> {
    let status = front.peer.status().await?;
    front.peer.confirm(permit)?;
    Ok(Json(status).into_response())
}

async fn unknown(method: Method, uri: Uri) -> Refusal {
    Refusal::bad_request(format!(
        "there is no {method} {}; POST to /v1/sql or /v1/tables/TABLE/rows, or GET /v1/status",
        uri.path()
    ))
}
