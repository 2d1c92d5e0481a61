//! What a message is parsed into, and how a batch of those becomes the rows of a table.

use std::borrow::Cow;
use std::net::IpAddr;
use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray, Int64Array, RecordBatch, StringArray, new_null_array};
use arrow::compute::{cast, filter};
use arrow::datatypes::{DataType, Schema};
use layout::Table;
use serde::{Deserialize, Serialize};

use crate::additions::{Additions, Further, cast_exactly};
use crate::changeover::Began;
use crate::count::Meaning;
use crate::counters::Loss;
use crate::dating::Supplied;
use crate::own_host::OwnHost;
use crate::wraps::{Sighting, note};

/// Microseconds since 1970, in the years 1 to 9999.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Time(i64);

impl Time {
    pub fn from_micros(micros: i128) -> Option<Self> {
        (-62_135_596_800_000_000..253_402_300_800_000_000).contains(&micros).then_some(Self(micros as i64))
    }

    pub fn micros(self) -> i64 {
        self.0
    }
}

/// It is stored in the spool, so a change to it or to its parts changes that format.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Record {
    pub time: Time,
    pub supplied: Supplied,
    pub sender: IpAddr,
    pub content: Content,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub enum Content {
    Message(Message),
    Flow(Flow),
}

/// `tables/syslog.sql` explains the fields.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Message {
    pub host: Option<String>,
    pub facility: Cow<'static, str>,
    pub severity: Cow<'static, str>,
    pub app: Option<String>,
    pub pid: Option<String>,
    pub msgid: Option<String>,
    pub data: Option<String>,
    pub message: String,
}

/// `tables/flows.sql` explains the fields. Each type fits its column there, so no flow can spoil a batch.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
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
    pub started: Option<Time>,
    pub reported_bytes: Option<i64>,
    pub reported_packets: Option<i64>,
    /// Of those two.
    pub meanings: [Option<Meaning>; 2],
    pub reported_out_bytes: Option<i64>,
    pub reported_out_packets: Option<i64>,
    pub further: Further,
    /// Why something that was reported may count in no row. It is not stored, nor are the rest.
    #[serde(skip)]
    pub loss: Option<Loss>,
    /// Whether the outgoing counts may be of replies that no row counts.
    pub is_undeclared: bool,
    pub began: Began,
    pub is_counted_in_part: bool,
    /// Only with a narrow total, or a final one that may not be its flow's only one. The row has a note of it.
    pub sighting: Option<Box<Sighting>>,
}

impl Flow {
    pub fn may_need_columns(&self) -> bool {
        self.needs([true; 2]).contains(&true)
    }

    /// Which of [`REPORTED`] it needs to lose nothing. A table without `bytes` or `packets` does not want them.
    fn needs(&self, [has_bytes, has_packets]: [bool; 2]) -> [bool; 3] {
        [
            has_bytes && self.bytes.unwrap_or(0) == 0 && self.reported_bytes > Some(0),
            has_packets && self.packets.unwrap_or(0) == 0 && self.reported_packets > Some(0),
            has_bytes && self.reported_out_bytes > Some(0) && self.is_undeclared,
        ]
    }

    /// Which of its reported bytes, packets and outgoing bytes are lost unless the table gets more columns.
    pub fn homeless(&self, schema: &Schema) -> [bool; 3] {
        let (needs, lacks, unscaled) =
            (self.needs(COUNTS.map(|name| has(schema, name))), lacks(schema), self.unscaled());
        let is_unscaled =
            |at: usize| unscaled.get(at).is_some_and(Option::is_some) && !has(schema, REPORTED[at]);
        [0, 1, 2].map(|at| needs[at] && lacks[at] && !is_unscaled(at))
    }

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
            started: self.started,
            is_egress: self.is_egress.map(|is_egress| !is_egress),
            ..Self::default()
        }
    }
}

impl Record {
    pub fn flow(&self) -> Option<&Flow> {
        if let Content::Flow(flow) = &self.content { Some(flow) } else { None }
    }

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
            Content::Flow(flow) => {
                let further = flow.further.iter().map(|it| size_of_val(it) + it.1.len());
                flow.sighting.as_deref().map_or(0, size_of_val) + further.sum::<usize>()
            }
        };
        size_of::<Self>() + beside
    }

    pub fn text(&self, column: &str, own_host: &OwnHost) -> Option<String> {
        match (&self.content, column) {
            (Content::Message(_), "sender") | (Content::Flow(_), "exporter") => {
                Some(own_host.name_of(self.sender))
            }
            (Content::Message(message), "host") => message.host.clone(),
            (Content::Message(message), "facility") => Some(message.facility.to_string()),
            (Content::Message(message), "severity") => Some(message.severity.to_string()),
            (Content::Message(message), "app") => message.app.clone(),
            (Content::Message(message), "pid") => message.pid.clone(),
            (Content::Message(message), "msgid") => message.msgid.clone(),
            (Content::Message(message), "data") => message.data.clone(),
            (Content::Message(message), "message") => Some(message.message.clone()),
            (Content::Flow(flow), "src_ip") => flow.src_ip.map(|address| address.to_string()),
            (Content::Flow(flow), "dst_ip") => flow.dst_ip.map(|address| address.to_string()),
            (Content::Flow(flow), "reported_as") => flow.reported_as().map(|it| it.name().into()),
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

    pub fn number(&self, column: &str) -> Option<i64> {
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
            (Content::Flow(flow), "reported_bytes") => flow.reported_bytes,
            (Content::Flow(flow), "reported_packets") => flow.reported_packets,
            (Content::Flow(flow), "reported_out_bytes") => flow.reported_out_bytes,
            (Content::Flow(flow), "reported_out_packets") => flow.reported_out_packets,
            (Content::Flow(flow), "started") => flow.started.map(Time::micros),
            (Content::Flow(flow), "sampling") => Some(flow.sampling.into()),
            (Content::Flow(flow), "duration_ms") => flow.duration_ms.map(i64::from),
            _ => None,
        }
    }
}

/// A table may have had its own columns of these names, in other types, before listeners filled them. It must lose no flow.
const FILLED_IF_THEY_FIT: [&str; 9] = [
    "direction",
    "tos",
    "next_hop",
    "started",
    "reported_bytes",
    "reported_packets",
    "reported_as",
    "reported_out_bytes",
    "reported_out_packets",
];
const COUNTS: [&str; 2] = ["bytes", "packets"];
const REPORTED: [&str; 3] = ["reported_bytes", "reported_packets", "reported_out_bytes"];
const TIMES: [&str; 2] = ["ts", "started"];

/// It never quotes a value, since it is logged.
#[derive(Debug, thiserror::Error)]
#[error("column {0} cannot hold what the listener has for it")]
pub struct Misfit(String);

pub struct Rows {
    /// Of the records that the table can hold.
    pub rows: RecordBatch,
    /// Why, if that is not all of them.
    pub misfit: Option<Misfit>,
    /// One of the added columns that the table lacks, or that could not hold a value.
    pub unfilled: Option<String>,
    /// How many of those rows lack something that their flow's record said, and that their counts do not show.
    pub unkept: usize,
}

fn has(schema: &Schema, column: &str) -> bool {
    schema.column_with_name(column).is_some()
}

/// Which of [`REPORTED`] the table cannot keep.
fn lacks(schema: &Schema) -> [bool; 3] {
    // Columns are added one by one, so another listener may be halfway. A count says little without its meaning.
    REPORTED.map(|name| !has(schema, name) || !has(schema, "reported_as"))
}

/// Whether a record has said something that only a column which the table lacks could keep.
pub fn need_more_columns(records: &[Record], schema: &Schema) -> bool {
    let (lacks, counts) = (lacks(schema), COUNTS.map(|name| has(schema, name)));
    let mut needs =
        records.iter().filter_map(Record::flow).flat_map(|flow| flow.needs(counts).into_iter().zip(lacks));
    needs.any(|(needs, lacks)| needs && lacks)
}

/// Columns are matched by name. One that the records know nothing of is NULL.
pub fn rows(records: &[Record], table: &Table, own_host: &OwnHost, additions: &Additions) -> Rows {
    let schema = &table.schema.arrow();
    let mut unfilled = additions.columns().find(|name| !has(schema, name)).cloned();
    let (mut fits, mut misfit, mut columns) = (vec![true; records.len()], None, Vec::new());
    for field in schema.fields() {
        let (name, ty) = (field.name(), field.data_type());
        let given = match COUNTS.iter().position(|it| it == name).filter(|&unit| !has(schema, REPORTED[unit]))
        {
            Some(unit) => {
                let count = |it: &Record| it.number(name).or_else(|| it.flow()?.unscaled()[unit]);
                Arc::new(records.iter().map(count).collect::<Int64Array>())
            }
            None => note::column(records, name, (table.id, schema), own_host, additions)
                .unwrap_or_else(|| values(records, name, own_host)),
        };
        let added = additions.values(records, name, ty);
        let (is_added, given) = (added.is_some(), added.unwrap_or(given));
        let is_essential = !is_added && !FILLED_IF_THEY_FIT.contains(&name.as_str());
        // What cannot be cast becomes NULL.
        let may_cast = !TIMES.contains(&name.as_str()) || matches!(ty, DataType::Timestamp(..));
        let column = if is_added { cast_exactly(&given, ty) } else { cast(&given, ty) };
        let column = column.ok().filter(|_| may_cast);
        let column = column.unwrap_or_else(|| new_null_array(ty, records.len()));
        if is_added && column.null_count() > given.null_count() {
            unfilled = Some(name.clone());
        }
        for (row, fits) in fits.iter_mut().enumerate() {
            if column.is_null(row) && (given.is_valid(row) && is_essential || !field.is_nullable()) {
                *fits = false;
                misfit.get_or_insert_with(|| Misfit(name.clone()));
            }
        }
        columns.push(column);
    }
    let column = |name| schema.index_of(name).ok().map(|at| &columns[at]);
    let (counts, reported) = (COUNTS.map(column), REPORTED.map(column));
    let is_unkept = |&(row, record): &(usize, &Record)| {
        let Some(flow) = record.flow() else { return false };
        let lacks = |column: Option<&ArrayRef>| column.is_none_or(|column| column.is_null(row));
        let [bytes, packets, out] = flow.needs(counts.map(|column| column.is_some()));
        let unscaled = [0, 1]
            .map(|unit| flow.unscaled()[unit].filter(|_| reported[unit].is_none() && !lacks(counts[unit])));
        let needs = [bytes && unscaled[0].is_none(), packets && unscaled[1].is_none(), out];
        fits[row] && needs.into_iter().zip(reported).any(|(needs, column)| needs && lacks(column))
    };
    let unkept = records.iter().enumerate().filter(is_unkept).count();
    let fits = BooleanArray::from(fits);
    let columns = columns.iter().map(|column| filter(column, &fits)).collect::<Result<_, _>>();
    let rows = columns.and_then(|columns| RecordBatch::try_new(schema.clone(), columns));
    Rows { rows: rows.expect("the rows that are left fit the schema"), misfit, unfilled, unkept }
}

fn values(records: &[Record], name: &str, own_host: &OwnHost) -> ArrayRef {
    if records.iter().any(|record| record.number(name).is_some()) {
        Arc::new(records.iter().map(|record| record.number(name)).collect::<Int64Array>())
    } else {
        Arc::new(records.iter().map(|record| record.text(name, own_host)).collect::<StringArray>())
    }
}
