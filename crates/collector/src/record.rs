//! What a message is parsed into, and how a batch of those becomes the rows of a table.

use std::net::IpAddr;
use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch, StringArray};
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::{DataType, Field, SchemaRef};
use arrow::error::ArrowError;

/// Microseconds since 1970, in the years 1 to 9999.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Time(i64);

impl Time {
    pub fn from_micros(micros: i128) -> Option<Self> {
        (-62_135_596_800_000_000..253_402_300_800_000_000).contains(&micros).then_some(Self(micros as i64))
    }
}

#[derive(Debug, PartialEq)]
pub struct Record {
    pub time: Time,
    pub sender: IpAddr,
    pub content: Content,
}

#[derive(Debug, PartialEq)]
pub enum Content {
    Message(Message),
    Flow(Flow),
}

/// `tables/syslog.sql` explains the fields.
#[derive(Debug, Default, PartialEq)]
pub struct Message {
    pub host: Option<String>,
    pub facility: &'static str,
    pub severity: &'static str,
    pub app: Option<String>,
    pub pid: Option<String>,
    pub msgid: Option<String>,
    pub data: Option<String>,
    pub message: String,
}

/// `tables/flows.sql` explains the fields. Each type fits its column there, so no flow can spoil a batch.
#[derive(Debug, Default, PartialEq)]
pub struct Flow {
    pub in_interface: Option<u32>,
    pub out_interface: Option<u32>,
    pub vlan: Option<u16>,
    pub protocol: Option<u8>,
    pub src_ip: Option<IpAddr>,
    pub src_port: Option<u16>,
    pub src_asn: Option<u32>,
    pub dst_ip: Option<IpAddr>,
    pub dst_port: Option<u16>,
    pub dst_asn: Option<u32>,
    pub tcp_flags: Option<u16>,
    pub bytes: Option<i64>,
    pub packets: Option<i64>,
    pub sampling: u32,
    pub duration_ms: Option<u32>,
}

impl Record {
    /// The memory that it takes.
    pub fn bytes(&self) -> usize {
        let Content::Message(Message { host, app, pid, msgid, data, message, .. }) = &self.content else {
            return size_of::<Self>();
        };
        let optional = [host, app, pid, msgid, data].into_iter().flatten();
        size_of::<Self>() + optional.chain([message]).map(String::capacity).sum::<usize>()
    }

    fn text(&self, column: &str) -> Option<String> {
        match (&self.content, column) {
            (Content::Message(_), "sender") | (Content::Flow(_), "exporter") => Some(self.sender.to_string()),
            (Content::Message(message), "host") => message.host.clone(),
            (Content::Message(message), "facility") => Some(message.facility.into()),
            (Content::Message(message), "severity") => Some(message.severity.into()),
            (Content::Message(message), "app") => message.app.clone(),
            (Content::Message(message), "pid") => message.pid.clone(),
            (Content::Message(message), "msgid") => message.msgid.clone(),
            (Content::Message(message), "data") => message.data.clone(),
            (Content::Message(message), "message") => Some(message.message.clone()),
            (Content::Flow(flow), "src_ip") => flow.src_ip.map(|address| address.to_string()),
            (Content::Flow(flow), "dst_ip") => flow.dst_ip.map(|address| address.to_string()),
            _ => None,
        }
    }

    fn number(&self, column: &str) -> Option<i64> {
        match (&self.content, column) {
            (_, "ts") => Some(self.time.0),
            (Content::Flow(flow), "in_interface") => flow.in_interface.map(i64::from),
            (Content::Flow(flow), "out_interface") => flow.out_interface.map(i64::from),
            (Content::Flow(flow), "vlan") => flow.vlan.map(i64::from),
            (Content::Flow(flow), "protocol") => flow.protocol.map(i64::from),
            (Content::Flow(flow), "src_port") => flow.src_port.map(i64::from),
            (Content::Flow(flow), "src_asn") => flow.src_asn.map(i64::from),
            (Content::Flow(flow), "dst_port") => flow.dst_port.map(i64::from),
            (Content::Flow(flow), "dst_asn") => flow.dst_asn.map(i64::from),
            (Content::Flow(flow), "tcp_flags") => flow.tcp_flags.map(i64::from),
            (Content::Flow(flow), "bytes") => flow.bytes,
            (Content::Flow(flow), "packets") => flow.packets,
            (Content::Flow(flow), "sampling") => Some(flow.sampling.into()),
            (Content::Flow(flow), "duration_ms") => flow.duration_ms.map(i64::from),
            _ => None,
        }
    }
}

/// It never quotes a value, since it is logged.
#[derive(Debug, thiserror::Error)]
pub enum Misfit {
    #[error("the type of column {0} cannot hold what the listener has for it")]
    Type(String),
    #[error(transparent)]
    Null(ArrowError),
}

/// Columns are matched by name. One that the records know nothing of is NULL.
pub fn rows(records: &[Record], schema: &SchemaRef) -> Result<RecordBatch, Misfit> {
    let columns = schema.fields().iter().map(|field| column(records, field)).collect::<Result<_, _>>()?;
    RecordBatch::try_new(schema.clone(), columns).map_err(Misfit::Null)
}

fn column(records: &[Record], field: &Field) -> Result<ArrayRef, Misfit> {
    let (name, ty) = (field.name(), field.data_type());
    let values: ArrayRef = if records.iter().any(|record| record.number(name).is_some()) {
        Arc::new(records.iter().map(|record| record.number(name)).collect::<Int64Array>())
    } else {
        Arc::new(records.iter().map(|record| record.text(name)).collect::<StringArray>())
    };
    let is_time = matches!(ty, DataType::Timestamp(..));
    let strict = CastOptions { safe: false, ..Default::default() };
    let column = cast_with_options(&values, ty, &strict).ok().filter(|_| name != "ts" || is_time);
    column.ok_or_else(|| Misfit::Type(name.clone()))
}
