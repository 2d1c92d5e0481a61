//! Errors as HTTP replies.

use std::fmt::Display;
use std::panic::AssertUnwindSafe;

use axum::extract::Request;
use axum::http::header::{RETRY_AFTER, WWW_AUTHENTICATE};
use axum::http::{HeaderValue, StatusCode};
use axum::middleware::Next;
use axum::response::{IntoResponse, Json, Response};
use futures::FutureExt;
use peer::{Error, LostRange};
use serde_json::{Value, json};

use crate::cells::{Cell, Dialect};

pub struct Refusal {
    error: Error,
    message: String,
}

impl Refusal {
    pub fn bad_request(advice: impl Display) -> Self {
        Error::BadRequest(advice.to_string()).into()
    }

    pub fn of_statement(error: Error, statement: &str) -> Self {
        Self { message: error.message_for(statement), error }
    }
}

impl From<Error> for Refusal {
    fn from(error: Error) -> Self {
        Self { message: error.to_string(), error }
    }
}

impl IntoResponse for Refusal {
    fn into_response(self) -> Response {
        let Self { error, message } = self;
        let mut body = json!({"code": error.code(), "message": message});
        if let Error::RangeUnavailable(ranges) = &error {
            body["ranges"] = ranges.iter().map(describe).collect();
        }
        if let Error::Expired(range) = &error {
            body["ranges"] = json!([describe(range)]);
            body["ranges"][0]["expired"] = true.into();
        }
        if let Error::StaleSequence { latest } | Error::SequenceOfDroppedTable { latest } = error {
            body["latest"] = latest.into();
        }
        if let Error::NeedsDate { latest, .. } = error {
            body["as_of"] = latest.into();
        }
        let mut response = (status(&error), Json(json!({"error": body}))).into_response();
        let headers = response.headers_mut();
        match error {
            Error::Overloaded | Error::Overtaken | Error::MayBeLate | Error::MayBeForDroppedTable => {
                headers.insert(RETRY_AFTER, HeaderValue::from(1))
            }
            Error::Unauthorized => headers.insert(WWW_AUTHENTICATE, HeaderValue::from_static("Bearer")),
            _ => None,
        };
        response
    }
}

/// A request that meets a bug is answered all the same. A hang-up would have its client take it to every peer.
pub async fn contain_panic(request: Request, next: Next) -> Response {
    AssertUnwindSafe(next.run(request)).catch_unwind().await.unwrap_or_else(|_| {
        let message =
            "this met a bug, and a change may or may not have been made; report it with the peer's log";
        let body = json!({"error": {"code": "internal", "message": message}});
        (StatusCode::INTERNAL_SERVER_ERROR, Json(body)).into_response()
    })
}

fn status(error: &Error) -> StatusCode {
    match error {
        Error::BadRequest(_)
        | Error::NeedsDate { .. }
        | Error::BadSql(_)
        | Error::Mistaken(..)
        | Error::Unsupported(_)
        | Error::RawRows(_)
        | Error::BadRows(_) => StatusCode::BAD_REQUEST,
        Error::Unauthorized => StatusCode::UNAUTHORIZED,
        Error::Forbidden | Error::ForeignProducer => StatusCode::FORBIDDEN,
        Error::UnknownTable(_)
        | Error::NotInTrash(_)
        | Error::MadeLater { .. }
        | Error::ListForgotten { .. }
        | Error::UnknownSnapshot { .. }
        | Error::LostSnapshot(_)
        | Error::LeaptOver(_)
        | Error::Recovered => StatusCode::NOT_FOUND,
        Error::StaleSequence { .. }
        | Error::SequenceOfDroppedTable { .. }
        | Error::StaleGeneration
        | Error::TooManyProducers
        | Error::Killed => StatusCode::CONFLICT,
        Error::TooLarge(_) => StatusCode::PAYLOAD_TOO_LARGE,
        Error::Overloaded | Error::Overtaken | Error::MayBeLate | Error::MayBeForDroppedTable => {
            StatusCode::TOO_MANY_REQUESTS
        }
        Error::TooFewPeers
        | Error::DisksFull
        | Error::NoMeetingPlace
        | Error::RangeUnavailable(_)
        | Error::Expired(_)
        | Error::NoQuorum => StatusCode::SERVICE_UNAVAILABLE,
        Error::Timeout | Error::SentBefore => StatusCode::GATEWAY_TIMEOUT,
    }
}

fn describe(range: &LostRange) -> Value {
    let text = |micros| Cell::Timestamp(micros).text(Dialect::Json);
    let (from, to) = range.time.map(|(from, to)| (text(from), text(to))).unzip();
    json!({"table": range.table, "from": from, "to": to, "reachable": range.reachable})
}
