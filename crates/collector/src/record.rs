//! What a message is parsed into, and how a batch of those becomes the rows of a table.

use std::net::IpAddr;
use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray, Int64Array, RecordBatch, StringArray, new_null_array};
use arrow::compute::{cast, filter};
use arrow::datatypes::{DataType, SchemaRef};

use crate::dating::Supplied;
use crate::own_host::OwnHost;
use crate::presumption::Presumption;
use crate::totals::Running;

/// Microseconds since 1970, in the years 1 to 9999.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Time(i64);

impl Time {
    pub fn from_micros(micros: i128) -> Option<Self> {
        (-62_135_596_800_000_000..253_402_300_800_000_000).contains(&micros).then_some(Self(micros as i64))
    }

    pub fn micros(self) -> i64 {
        self.0
    }
}

#[derive(Debug, PartialEq)]
pub struct Record {
    pub time: Time,
    pub supplied: Supplied,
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
    pub is_egress: Option<bool>,
    pub tos: Option<u8>,
    pub next_hop: Option<IpAddr>,
    /// Set if `bytes` or `packets` is counted from the flow's start. `totals` then takes off what earlier rows had.
    pub running: Option<Box<Running>>,
    /// Set if its exporter is new, and has given no sign of sampling yet.
    pub presumption: Option<Arc<Presumption>>,
}

impl Flow {
    /// The way back, without counts or flags.
    pub fn reversed(&self) -> Self {
        Self {
            in_interface: self.out_interface,
            out_interface: self.in_interface,
            protocol: self.protocol,
            src_ip: self.dst_ip,
            src_port: self.dst_port,
            src_asn: self.dst_asn,
            dst_ip: self.src_ip,
            dst_port: self.src_port,
            dst_asn: self.src_asn,
            duration_ms: self.duration_ms,
            is_egress: self.is_egress.map(|is_egress| !is_egress),
            ..Self::default()
        }
    }
}

impl Record {
    /// The memory that it takes.
    pub fn bytes(&self) -> usize {
        let beside = match &self.content {
            Content::Message(Message { host, app, pid, msgid, data, message, .. }) => {
                [host, app, pid, msgid, data]
                    .into_iter()
                    .flatten()
                    .chain([message])
                    .map(String::capacity)
                    .sum()
            }
            Content::Flow(flow) => flow.running.as_deref().map_or(0, size_of_val),
        };
        size_of::<Self>() + beside
    }

    fn text(&self, column: &str, own_host: &OwnHost) -> Option<String> {
        match (&self.content, column) {
            (Content::Message(_), "sender") | (Content::Flow(_), "exporter") => {
                Some(own_host.name_of(self.sender))
            }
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
            // Exporters write zeros where there is none.
            (Content::Flow(flow), "next_hop") => {
                flow.next_hop.filter(|it| !it.is_unspecified()).map(|it| it.to_string())
            }
            (Content::Flow(flow), "direction") => {
                Some(if flow.is_egress? { "egress" } else { "ingress" }.into())
            }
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
            (Content::Flow(flow), "tos") => flow.tos.map(i64::from),
            (Content::Flow(flow), "bytes") => flow.bytes,
            (Content::Flow(flow), "packets") => flow.packets,
            (Content::Flow(flow), "sampling") => Some(flow.sampling.into()),
            (Content::Flow(flow), "duration_ms") => flow.duration_ms.map(i64::from),
            _ => None,
        }
    }
}

/// A table may have had its own columns of these names, in other types, before listeners filled them. It must lose no flow.
const FILLED_IF_THEY_FIT: [&str; 3] = ["direction", "tos", "next_hop"];

/// It never quotes a value, since it is logged.
#[derive(Debug, thiserror::Error)]
#[error("column {0} cannot hold what the listener has for it")]
pub struct Misfit(String);

/// The rows of the records that the table can hold, and why if that is not all of them. Columns are matched by name.
/// One that the records know nothing of is NULL.
pub fn rows(records: &[Record], schema: &SchemaRef, own_host: &OwnHost) -> (RecordBatch, Option<Misfit>) {
    let (mut fits, mut misfit, mut columns) = (vec![true; records.len()], None, Vec::new());
    for field in schema.fields() {
        let (name, ty) = (field.name(), field.data_type());
        let given = values(records, name, own_host);
        let is_essential = !FILLED_IF_THEY_FIT.contains(&name.as_str());
        // What cannot be cast becomes NULL.
        let column = cast(&given, ty).ok().filter(|_| name != "ts" || matches!(ty, DataType::Timestamp(..)));
        let column = column.unwrap_or_else(|| new_null_array(ty, records.len()));
        for (row, fits) in fits.iter_mut().enumerate() {
            if column.is_null(row) && (given.is_valid(row) && is_essential || !field.is_nullable()) {
                *fits = false;
                misfit.get_or_insert_with(|| Misfit(name.clone()));
            }
        }
        columns.push(column);
    }
    let fits = BooleanArray::from(fits);
    let columns = columns.iter().map(|column| filter(column, &fits)).collect::<Result<_, _>>();
    let rows = columns.and_then(|columns| RecordBatch::try_new(schema.clone(), columns));
    (rows.expect("the rows that are left fit the schema"), misfit)
}

fn values(records: &[Record], name: &str, own_host: &OwnHost) -> ArrayRef {
    if records.iter().any(|record| record.number(name).is_some()) {
        Arc::new(records.iter().map(|record| record.number(name)).collect::<Int64Array>())
    } else {
        Arc::new(records.iter().map(|record| record.text(name, own_host)).collect::<StringArray>())
    }
}
