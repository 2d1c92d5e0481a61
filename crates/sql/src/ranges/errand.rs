//! One range of a region, for another peer to finish.
//!
//! DataFusion's plans do not travel, so that peer is sent the statement, and plans it at the same snapshot. It goes on only
//! if it finds a region with the root's digest.

use std::sync::Arc;
use std::time::SystemTime;

use aggregate::{Buckets, Scatter};
use arrow::array::RecordBatch;
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::StreamWriter;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::collect::bytes_of;
use super::{Region, Source, Split};
use crate::above::Gathered;
use crate::gather::Gather;
use crate::lookup::read_lookup;
use crate::{Planner, Query, Session, SqlError, Tables};

/// A longer statement may take longer to plan than a range does to finish.
const MOST_WRITTEN_BYTES: usize = 32 << 10;
/// Many results may reach the root at once, and none has asked it for room.
const MOST_RESULT_BYTES: usize = 2 << 20;

/// All that a statement was planned from, except the tables.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Written {
    text: String,
    session: Session,
    now: SystemTime,
}

impl Written {
    pub fn new(text: &str, session: &Session, now: Option<SystemTime>) -> Option<Arc<Self>> {
        // What was planned without the time does not read it.
        let now = now.unwrap_or(SystemTime::UNIX_EPOCH);
        let bytes = postcard::experimental::serialized_size(&(text, session, now)).ok()?;
        (bytes <= MOST_WRITTEN_BYTES)
            .then(|| Arc::new(Self { text: text.into(), session: session.clone(), now }))
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Errand {
    pub(super) written: Arc<Written>,
    pub(super) digest: u64,
    pub(super) range: Buckets,
    pub(super) weight: u64,
}

impl Region {
    /// Whether another peer could finish a range without first repeating some of the root's work. It `reads` these.
    pub fn suits_errands(&self, reads: &[Arc<Gather>]) -> bool {
        reads.iter().all(|gather| match self.way.by(gather) {
            Some(_) => gather.parts.subqueries().is_empty(),
            None => gather.table.schema.is_lookup(),
        })
    }
}

impl Errand {
    /// `None` if nobody has run it. The inner one is for a result that is too long to send.
    pub(super) async fn send(&self, scatter: &dyn Scatter) -> Option<Option<Vec<RecordBatch>>> {
        let reply = scatter.delegate(postcard::to_stdvec(self).ok()?.into()).await?;
        match postcard::from_bytes::<Option<&[u8]>>(&reply).ok()? {
            None => Some(None),
            Some([]) => Some(Some(Vec::new())),
            Some(stream) => StreamReader::try_new(stream, None).and_then(Iterator::collect).ok().map(Some),
        }
    }

    /// From what a root gave to [`Scatter::delegate`].
    pub fn read(work: &[u8]) -> Option<Self> {
        postcard::from_bytes(work).ok()
    }

    pub fn plan(&self, tables: &dyn Tables) -> Result<Query, SqlError> {
        let Written { text, session, now } = &*self.written;
        Planner::shared().plan_in(session, text, tables, Some(*now))?.into_query().ok_or(SqlError::Aborted)
    }

    /// What [`Scatter::delegate`] is to return. `query` is what [`Errand::plan`] gave.
    pub async fn run(self, query: Query, scatter: Arc<dyn Scatter>) -> Option<Bytes> {
        for region in query.regions() {
            if let Some(split) = open(region, &*scatter).await.filter(|split| split.digest == self.digest) {
                return write(&split.finish(self.range, self.weight).await.ok()?);
            }
        }
        None
    }
}

async fn open<'a>(region: &'a Region, scatter: &'a dyn Scatter) -> Option<Split<'a>> {
    let (mut sources, mut whole) = (Vec::new(), Gathered::new());
    for gather in region.gathers().filter(|reads| region.suits_errands(reads))? {
        if gather.table.schema.is_lookup() {
            whole.insert(gather.number, Ok(read_lookup(&gather.table, scatter).await.ok()?));
        }
    }
    for gather in &region.way.gathers {
        sources.push(Source {
            gather: gather.clone(),
            aggregation: gather.lower(&gather.parts).ok()?,
            joined: None,
        });
    }
    Split::new(region, sources, whole, scatter).await.ok()
}

fn write(batches: &[RecordBatch]) -> Option<Bytes> {
    let stream = match batches {
        _ if bytes_of(batches).ok()? > MOST_RESULT_BYTES => None,
        [] => Some(Bytes::new()),
        [first, ..] => {
            let mut writer = StreamWriter::try_new(Vec::new(), first.schema_ref()).ok()?;
            batches.iter().try_for_each(|batch| writer.write(batch)).ok()?;
            Some(writer.into_inner().ok()?.into())
        }
    };
    postcard::to_stdvec(&stream).ok().map(Bytes::from)
}
