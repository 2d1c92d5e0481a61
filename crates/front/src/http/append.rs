//! `POST /v1/tables/TABLE/rows`.

use std::panic::resume_unwind;
use std::str::FromStr;
use std::sync::{Arc, Weak};

use axum::body::Body;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Extension, Path, Query, State};
use axum::http::HeaderMap;
use axum::http::header::{CONTENT_ENCODING, CONTENT_TYPE};
use axum::response::Json;
use bytes::Bytes;
use host::Priority;
use layout::{Table, TableId};
use peer::{Ack, Admission, Envelope, Error, Generation, Note, Permit, Role, id_from_client, least_width};
use serde::Deserialize;
use serde_json::{Value, json};
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64};

use super::error::Refusal;
use super::producers::checked_name;
use super::{Bearer, Front};
use crate::FREE_BYTES;
use crate::body::csv::Quoting;
use crate::body::{self, BodyError, Compression, Epoch, Flaw, Format, Ignored, Reading, parquet};
use crate::connections::{Connection, Stage};
use crate::intake::{Room, SMALL_BODY_BYTES};

/// Text this short is read in about the time that handing it to another thread would take.
const INLINE_BYTES: usize = 32 << 10;
/// Larchmont's logs take about this much more room as CSV than as Parquet, or compressed.
const GROWTH: usize = 5;
/// A retry is read again without at most so many columns that its values do not fit.
const MOST_MISFITS: usize = 8;
/// Of a longer stream from Parquet, each part is freed once it is read.
const KEPT_BYTES: usize = 32 << 20;
const BETWEEN_TABS: &str = "text/tab-separated-values";

/// A misspelt key would make retries unsafe without a word, so it is refused.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Parameters {
    producer: Option<String>,
    sequence: Option<u64>,
    follows: Option<String>,
    generation: Option<u64>,
    note: Option<String>,
    table_id: Option<u64>,
    recovered_at: Option<u64>,
    epoch: Option<String>,
    ignore: Option<String>,
    quoting: Option<String>,
}

enum Content {
    Direct(Format),
    Compressed(Compression, Format),
    Parquet,
}

pub async fn append(
    State(front): State<Arc<Front>>,
    Bearer(permit): Bearer,
    table: Result<Path<String>, PathRejection>,
    parameters: Result<Query<Parameters>, QueryRejection>,
    Extension(connection): Extension<Connection>,
    headers: HeaderMap,
    body: Body,
) -> Result<Json<Value>, Refusal> {
    permit.require(Role::Append)?;
    let parameters = parameters.map_err(Refusal::bad_request)?.0;
    let (recovered_at, generation) = (parameters.recovered_at, parameters.generation()?);
    let (epoch, ignored) =
        (parsed(&parameters.epoch)?, parsed::<Ignored>(&parameters.ignore)?.unwrap_or_default());
    let unsaid = if media_type(&headers) == BETWEEN_TABS { Quoting::UnsaidForTabs } else { Quoting::Unsaid };
    let quoting = parsed(&parameters.quoting)?.unwrap_or(unsaid);
    // The same bytes are other rows if they are read otherwise.
    let how_read = [&parameters.epoch, &parameters.ignore, &parameters.quoting]
        .into_iter()
        .flatten()
        .fold(0, |sum: u64, it| sum.wrapping_add(xxh3_64(it.as_bytes())));
    let follows = parameters.follows()?;
    let (table_id, producer) = (parameters.table_id.map(id_from_client), parameters.producer()?);
    let content = Content::of(&headers)?;
    let table = front.peer.table(&table.map_err(Refusal::bad_request)?).await?;
    // A peer that has just started knew of no revocations until it had the table.
    front.peer.confirm(permit)?;

    let growth = if matches!(content, Content::Direct(_)) { 1 } else { GROWTH };
    let (bytes, share) = front.intake.rows(permit, body, growth).await?;
    connection.enter(Stage::Working);
    if recovered_at > Some(front.peer.recovered_at()) {
        // Unless this peer is behind, a restore has undone that recovery.
        front.peer.confirm_afresh(permit).await?;
        (recovered_at <= Some(front.peer.recovered_at())).then_some(()).ok_or(Error::Recovered)?;
    }
    // What `follows` finds holds only until the next recovery.
    let last_recovery = recovered_at.or(follows.map(|_| front.peer.recovered_at()));
    if let Some(((name, _), earlier)) = producer.as_ref().zip(follows) {
        front.peer.check_kept(permit, (&table.name, table_id), name.clone(), earlier).await?;
    }
    let waiting = Arc::new(());
    let sender = Sender { table_id, waiting: Arc::downgrade(&waiting) };
    let expected = FREE_BYTES + growth * bytes.len();
    let turn = if growth == 1 { None } else { Some(front.intake.turn_to_unpack(permit).await?) };
    let may_be_wider = ignored.all_unknown && producer.is_some();
    let file = (may_be_wider && matches!(content, Content::Parquet)).then(|| bytes.clone());
    let (format, parts) = content.unpack(&front, bytes).await?;
    let length = parts.iter().map(Bytes::len).sum();
    // Only one body at a time may outgrow its share.
    let turn = turn.filter(|_| length > expected);
    let admission = front.peer.admit_append(length).await?;
    let peer = front.peer.clone();
    let appending = tokio::spawn(async move {
        let _held = (share, turn);
        let envelope = Envelope {
            permit: Some(permit),
            body: if producer.is_some() {
                Some(digest(&front, parts.clone(), length).await ^ how_read)
            } else {
                None
            },
            producer,
            generation,
            creates: None,
            last_recovery,
            is_for_unchanged_table: false,
            is_by_name: table_id.is_none(),
            ignores_unknown: ignored.all_unknown,
        };
        Append { permit, format, epoch, ignored, quoting, parts, length, file, envelope }
            .deliver(&front, admission, table, sender)
            .await
    });
    let ack = match appending.await.unwrap_or_else(|error| resume_unwind(error.into_panic())) {
        // That recovery may have kept the earlier append, which a retry will find out.
        Err(Error::Recovered) if follows.is_some() && recovered_at.is_none() => Err(Error::NoQuorum),
        outcome => outcome,
    }?;
    let mut reply = json!({"snapshot": peer.number_of_ack(ack), "rows": ack.rows});
    if ack.expired > 0 {
        reply["expired"] = ack.expired.into();
    }
    Ok(Json(reply))
}

fn media_type(headers: &HeaderMap) -> String {
    let header = headers.get(CONTENT_TYPE).and_then(|value| value.to_str().ok()).unwrap_or_default();
    header.split(';').next().unwrap_or_default().trim().to_ascii_lowercase()
}

fn parsed<T: FromStr<Err = String>>(parameter: &Option<String>) -> Result<Option<T>, Refusal> {
    parameter.as_deref().map(str::parse).transpose().map_err(Refusal::bad_request)
}

/// The catalog stores it, so the function must never change.
async fn digest(front: &Front, parts: Vec<Bytes>, length: usize) -> u64 {
    let of_all = move || {
        let mut digest = Xxh3Default::new();
        parts.iter().for_each(|part| digest.update(part));
        digest.digest()
    };
    if length <= SMALL_BODY_BYTES { of_all() } else { front.host.compute(Priority::Normal, of_all).await }
}

#[derive(Clone)]
struct Append {
    permit: Permit,
    format: Format,
    epoch: Option<Epoch>,
    ignored: Ignored,
    quoting: Quoting,
    /// See [`body::decode_within`].
    parts: Vec<Bytes>,
    /// Of them all.
    length: usize,
    /// The Parquet that they are made from, if they may be needed again.
    file: Option<Bytes>,
    envelope: Envelope,
}

/// What is known of the client that sent an append.
struct Sender {
    /// The only table that it means, if it says so.
    table_id: Option<TableId>,
    /// It is gone once the client has hung up.
    waiting: Weak<()>,
}

impl Sender {
    /// Whether its rows may go to the table that has the name `now`, where this peer had `known` another. If the client
    /// no longer waits, its retry may have stored them in the old one, and they must not turn up in the new.
    fn check(&self, known: &Table, now: &Table) -> Result<(), Error> {
        let has_left = self.waiting.strong_count() == 0;
        match self.table_id {
            Some(id) if id != now.id => Err(Error::UnknownTable(now.name.clone())),
            None if now.id != known.id && has_left => Err(Error::Timeout),
            _ => Ok(()),
        }
    }
}

impl Append {
    /// The table that this peer knows may have been altered, or dropped and made anew. A small append spares itself a
    /// read of the catalog and checks only if it fails. A large one checks first, and so need not keep its body. So does
    /// one that passes over unknown names, since it would not fail for a column that has been added.
    async fn deliver(
        self,
        front: &Front,
        admission: Admission,
        known: Arc<Table>,
        sender: Sender,
    ) -> Result<Ack, Error> {
        let mut refusal = None;
        if self.length <= SMALL_BODY_BYTES
            && !self.ignored.all_unknown
            && sender.check(&known, &known).is_ok()
        {
            match self.clone().store(front, &admission, &known).await {
                Err(error @ (Error::BadRows(_) | Error::TooLarge(_) | Error::UnknownTable(_))) => {
                    refusal = Some(error)
                }
                settled => return settled,
            }
        }
        let table = front.peer.table_now(&known.name).await?;
        sender.check(&known, &table)?;
        let envelope = self.envelope.clone();
        let outcome = match refusal {
            Some(error) if table.id == known.id && table.schema == known.schema => Err(error),
            _ => self.store(front, &admission, &table).await,
        };
        match outcome {
            Err(refusal @ (Error::BadRows(_) | Error::TooLarge(_))) => {
                front.peer.first_reply(&table, &envelope).await?.ok_or(refusal)
            }
            settled => settled,
        }
    }

    async fn store(self, front: &Front, admission: &Admission, table: &Arc<Table>) -> Result<Ack, Error> {
        let Self { permit, format, epoch, ignored, quoting, mut parts, length, file, envelope } = self;
        if envelope.is_by_name {
            front.peer.check_table_was_meant(permit, table).await?;
        }
        let may_be_wider = ignored.all_unknown && envelope.producer.is_some();
        let mut reading = Reading { epoch, ignored, quoting, ..table.schema.arrow().into() };
        let (mut room, mut misfits) = (Room::for_body(&front.peer, length).await, Vec::new());
        let is_freed = parts.len() > 1 && length > KEPT_BYTES;
        while is_freed && room.bytes < usize::MAX {
            room.grow(&front.intake, &front.peer, permit).await?;
        }
        let rows = loop {
            // A short Arrow stream may take long all the same.
            let inline = format != Format::Arrow && length <= INLINE_BYTES && room.share.is_none();
            if let Some(file) = file.as_ref().filter(|_| parts.is_empty()) {
                parts = Content::Parquet.unpack(front, file.clone()).await?.1;
            }
            let given = if is_freed { std::mem::take(&mut parts) } else { parts.clone() };
            let (how, most) = (reading.clone(), room.bytes);
            let decode = move || body::decode_within(format, given, &how, most);
            match if inline { decode() } else { front.host.compute(Priority::Normal, decode).await } {
                Err(BodyError::NeedsRoom) => room.grow(&front.intake, &front.peer, permit).await?,
                Err(error) => {
                    // A first copy may have passed over the value, before its name was a column.
                    let narrower =
                        reading.before(&error).filter(|it| it.schema.fields().len() >= least_width(table));
                    misfits.push(error);
                    match narrower.filter(|_| may_be_wider && misfits.len() <= MOST_MISFITS) {
                        Some(narrower) => reading = narrower,
                        None => return Err(misfits.swap_remove(0).into()),
                    }
                }
                Ok(rows) => break rows,
            }
        };
        drop((parts, file));
        if let Some(misfit) = misfits.into_iter().next() {
            return front.peer.recall_narrower(table, rows, &envelope).await?.ok_or(misfit.into());
        }
        front.peer.append_admitted(admission, table, rows, &envelope).await
    }
}

impl From<BodyError> for Error {
    fn from(error: BodyError) -> Self {
        match error {
            BodyError::TooLarge
            | BodyError::UnpacksTooLarge
            | BodyError::Value { flaw: Flaw::TooLong, .. } => Self::TooLarge(error.to_string()),
            _ => Self::BadRows(error.to_string()),
        }
    }
}

impl Parameters {
    fn producer(self) -> Result<Option<(String, u64)>, Refusal> {
        match (self.producer, self.sequence) {
            (None, None) if self.follows.is_some() => Err(Refusal::bad_request("follows needs a producer")),
            (None, None) => Ok(None),
            (Some(name), Some(sequence)) => Ok(Some((checked_name(name)?, sequence))),
            _ => Err(Refusal::bad_request("give both a producer and a sequence, or neither")),
        }
    }

    /// The generation and the sequence that its producer must have reached.
    fn follows(&self) -> Result<Option<(u64, Option<u64>)>, Refusal> {
        let Some(follows) = self.follows.as_deref() else { return Ok(None) };
        match (follows.parse(), self.generation) {
            (Ok(sequence), _) => Ok(Some((0, Some(sequence)))),
            (_, Some(generation)) if follows == "fence" => Ok(Some((generation, None))),
            _ => Err(Refusal::bad_request("follows takes a sequence, or with a generation the word fence")),
        }
    }

    fn generation(&self) -> Result<Option<Generation>, Refusal> {
        if self.generation.is_none() && self.note.is_none() {
            return Ok(None);
        }
        let (Some(_), Some(number)) = (&self.producer, self.generation) else {
            return Err(Refusal::bad_request("a note needs a generation, and a generation needs a producer"));
        };
        let too_long =
            || Refusal::bad_request(format!("give a note of up to {} bytes, without NUL", Note::MOST_BYTES));
        Ok(Some(Generation {
            number,
            note: Note::new(self.note.as_deref().unwrap_or_default()).ok_or_else(too_long)?,
        }))
    }
}

impl Content {
    async fn unpack(self, front: &Front, bytes: Bytes) -> Result<(Format, Vec<Bytes>), Error> {
        Ok(match self {
            Self::Direct(format) => (format, vec![bytes]),
            Self::Compressed(compression, format) => (
                format,
                vec![front.host.compute(Priority::Normal, move || compression.unpack(&bytes)).await?],
            ),
            Self::Parquet => {
                let stream = parquet::to_arrow(bytes).await.map_err(|error| {
                    tracing::warn!(%error, "cannot run the Parquet reader");
                    Error::Overloaded
                })?;
                (Format::Arrow, stream?)
            }
        })
    }

    fn of(headers: &HeaderMap) -> Result<Self, Refusal> {
        let encoding = headers.get(CONTENT_ENCODING).map(|value| value.as_bytes().to_ascii_lowercase());
        match (encoding.as_deref(), Self::by_type(headers)?) {
            (None | Some(b"identity"), content) => Ok(content),
            (Some(b"gzip"), Self::Direct(format)) => Ok(Self::Compressed(Compression::Gzip, format)),
            (Some(b"zstd"), Self::Direct(format)) => Ok(Self::Compressed(Compression::Zstd, format)),
            _ => {
                Err(Refusal::bad_request("the Content-Encoding may be gzip or zstd, and Parquet takes none"))
            }
        }
    }

    fn by_type(headers: &HeaderMap) -> Result<Self, Refusal> {
        match media_type(headers).as_str() {
            "text/csv" | BETWEEN_TABS => Ok(Self::Direct(Format::Csv)),
            "application/x-ndjson" | "application/json" => Ok(Self::Direct(Format::Ndjson)),
            "application/vnd.apache.arrow.stream" => Ok(Self::Direct(Format::Arrow)),
            "application/vnd.apache.parquet" => Ok(Self::Parquet),
            _ => Err(Refusal::bad_request(
                "set Content-Type to text/csv, application/x-ndjson, application/json, \
                 application/vnd.apache.arrow.stream or application/vnd.apache.parquet",
            )),
        }
    }
}
