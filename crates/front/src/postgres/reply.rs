//! Answers and errors in PostgreSQL's terms.

use arrow::array::RecordBatch;
use bytes::{BufMut, BytesMut};
use futures::SinkExt;
use peer::{Answer, Error, LostRange};
use pgwire::api::Type;
use pgwire::api::results::Tag;
use pgwire::error::{ErrorInfo, PgWireResult};
use pgwire::messages::PgWireBackendMessage as Backend;
use pgwire::messages::data::{DataRow, FieldDescription, RowDescription};
use pgwire::messages::startup::ParameterStatus;
use sql::{BoundKind, OutputColumn};

use super::Socket;
use crate::cells::{Cell, Dialect};

pub async fn send(socket: &mut Socket, answer: Answer) -> PgWireResult<()> {
    let Answer { snapshot, output, .. } = &answer;
    let tag = match answer.command {
        Some(command) => Tag::new(command),
        None => {
            for notice in output.columns.iter().filter_map(notice_of_bound) {
                socket.feed(notice).await?;
            }
            let fields = output.columns.iter().map(describe).collect();
            socket.feed(Backend::RowDescription(RowDescription::new(fields))).await?;
            for batch in &output.batches {
                for row in 0..batch.num_rows() {
                    socket.feed(Backend::DataRow(data_row(batch, row))).await?;
                }
            }
            Tag::new("SELECT").with_rows(output.rows())
        }
    };
    socket.feed(Backend::CommandComplete(tag.into())).await?;
    let status = ParameterStatus::new("shardcount.snapshot".into(), snapshot.0.to_string());
    Ok(socket.feed(Backend::ParameterStatus(status)).await?)
}

pub fn complaint(severity: &str, sqlstate: &str, message: impl Into<String>) -> Backend {
    Backend::ErrorResponse(ErrorInfo::new(severity.into(), sqlstate.into(), message.into()).into())
}

pub fn refusal(error: &Error) -> Backend {
    let sqlstate = match error {
        Error::BadRequest(_)
        | Error::BadRows(_)
        | Error::UnknownSnapshot { .. }
        | Error::LostSnapshot(_)
        | Error::StaleSequence { .. } => "22023",
        Error::BadSql(_) => "42601",
        Error::Unsupported(_) | Error::RawRows(_) => "0A000",
        Error::Unauthorized => "28P01",
        Error::Forbidden => "42501",
        Error::UnknownTable(_) => "42P01",
        Error::TooLarge(_) | Error::TooManyProducers => "54000",
        Error::Overloaded => "53000",
        Error::RangeUnavailable(_) => "58030",
        Error::TooFewPeers | Error::NoMeetingPlace | Error::NoQuorum => "57P03",
        Error::Timeout => "57014",
    };
    // A NUL would end the message early, and the client would lose its place in the stream.
    let mut info = ErrorInfo::new("ERROR".into(), sqlstate.into(), error.to_string().replace('\0', " "));
    if let Error::RangeUnavailable(ranges) = error {
        info.detail = Some(ranges.iter().map(describe_range).collect::<Vec<_>>().join("\n"));
    }
    Backend::ErrorResponse(info.into())
}

fn describe_range(range: &LostRange) -> String {
    let text = |micros| Cell::Timestamp(micros).text(Dialect::Postgres);
    let span = range
        .time
        .map_or("without a time".into(), |(from, to)| format!("from {} to {}", text(from), text(to)));
    format!("Rows of {} {span} have {} fragments within reach.", range.table, range.reachable)
}

fn notice_of_bound(column: &OutputColumn) -> Option<Backend> {
    let bound = column.bound?;
    let error = match bound.kind {
        BoundKind::Relative => format!("{}%", (bound.error * 100.0) as f32),
        BoundKind::Absolute => bound.error.to_string(),
    };
    let message = format!(
        "{} is approximate: within {error} of the truth, at confidence {}",
        column.name, bound.confidence
    );
    Some(Backend::NoticeResponse(ErrorInfo::new("NOTICE".into(), "00000".into(), message).into()))
}

fn describe(column: &OutputColumn) -> FieldDescription {
    const VARYING: i16 = -1;
    const UNMODIFIED: i32 = -1;
    let numeric = |precision: i32, scale: i32| (Type::NUMERIC, VARYING, (precision << 16 | scale) + 4);
    let (ty, size, modifier) = match column.ty.as_str() {
        "BOOLEAN" => (Type::BOOL, 1, UNMODIFIED),
        "SMALLINT" => (Type::INT2, 2, UNMODIFIED),
        "INT" => (Type::INT4, 4, UNMODIFIED),
        "BIGINT" => (Type::INT8, 8, UNMODIFIED),
        "HUGEINT" => numeric(38, 0),
        "DOUBLE" => (Type::FLOAT8, 8, UNMODIFIED),
        "DATE" => (Type::DATE, 4, UNMODIFIED),
        "TIMESTAMP" => (Type::TIMESTAMP, 8, UNMODIFIED),
        other => decimal(other).map_or((Type::VARCHAR, VARYING, UNMODIFIED), |(p, s)| numeric(p, s)),
    };
    FieldDescription::new(column.name.clone(), 0, 0, ty.oid(), size, modifier, 0)
}

fn decimal(ty: &str) -> Option<(i32, i32)> {
    let (precision, scale) = ty.strip_prefix("DECIMAL(")?.strip_suffix(')')?.split_once(", ")?;
    Some((precision.parse().ok()?, scale.parse().ok()?))
}

fn data_row(batch: &RecordBatch, row: usize) -> DataRow {
    let (mut data, mut text) = (BytesMut::new(), String::new());
    for array in batch.columns() {
        let Some(cell) = Cell::at(array, row) else {
            data.put_i32(-1);
            continue;
        };
        text.clear();
        cell.push(Dialect::Postgres, &mut text);
        data.put_u32(text.len() as u32);
        data.put_slice(text.as_bytes());
    }
    DataRow::new(data, batch.num_columns() as i16)
}
