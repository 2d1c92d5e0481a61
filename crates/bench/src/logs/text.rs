//! Rows as CSV and as Arrow.

use std::io::Write;
use std::net::IpAddr;
use std::sync::{Arc, LazyLock};

use arrow::datatypes::{DataType, Field, Schema, TimeUnit};
use arrow::record_batch::RecordBatch;
use chrono::DateTime;

use super::{APPS, Append, CODES, DAY, FIRMWARES, Fault, Flow, HOUR, MINUTE, Millis};
use super::{REGIONS, Rows, SEVERITIES, Table, World};

/// As in `2027-01-04 09:15:00.250`.
pub fn timestamp(at: Millis) -> String {
    let time = DateTime::from_timestamp_millis(at).expect("the logs are from this era");
    time.format("%Y-%m-%d %H:%M:%S%.3f").to_string()
}

impl Table {
    pub fn schema(self) -> Schema {
        use DataType::{Decimal128, Int16, Int32, Int64, Timestamp, Utf8};
        let required = |name, ty| Field::new(name, ty, false);
        let optional = |name, ty| Field::new(name, ty, true);
        let mut fields = vec![
            required("ts", Timestamp(TimeUnit::Microsecond, None)),
            required("switch_id", Int32),
            required("region", Utf8),
            required("port", Int16),
        ];
        fields.extend(match self {
            Table::Traffic => vec![
                required("vlan", Int16),
                required("subscriber_id", Int32),
                required("src_ip", Utf8),
                required("src_port", Int32),
                required("dst_ip", Utf8),
                required("dst_port", Int32),
                required("dst_asn", Int32),
                required("protocol", Utf8),
                required("app", Utf8),
                required("direction", Utf8),
                required("bytes", Int64),
                required("packets", Int64),
                required("drops", Int32),
                required("duration_ms", Int32),
                optional("rtt_us", Int32),
            ],
            Table::Errors => vec![
                optional("subscriber_id", Int32),
                required("severity", Utf8),
                required("code", Utf8),
                required("occurrences", Int32),
                optional("rx_power_dbm", Decimal128(5, 2)),
                required("firmware", Utf8),
                required("message", Utf8),
            ],
        });
        Schema::new(fields)
    }

    /// The first line of its CSV, with the line break.
    pub fn header(self) -> &'static str {
        static HEADERS: LazyLock<[String; 2]> = LazyLock::new(|| {
            let names = |schema: Schema| schema.fields().iter().map(|field| field.name().clone()).collect();
            Table::ALL.map(|table| names(table.schema())).map(|names: Vec<String>| names.join(",") + "\n")
        });
        &HEADERS[self as usize]
    }
}

impl World {
    /// The append as CSV, with its header line.
    pub fn csv(&self, append: &Append) -> Vec<u8> {
        let mut csv = Csv { out: append.table.header().into(), day: -1, date: String::new() };
        csv.out.reserve(append.rows as usize * 145);
        match self.rows(append) {
            Rows::Traffic(flows) => flows.iter().for_each(|flow| csv.flow(self, flow)),
            Rows::Errors(faults) => faults.iter().for_each(|fault| csv.fault(fault)),
        }
        csv.out
    }

    /// The append in Arrow, with the columns of [`Table::schema`].
    pub fn record_batch(&self, append: &Append) -> RecordBatch {
        let schema = Arc::new(append.table.schema());
        let reader = arrow::csv::ReaderBuilder::new(schema.clone()).with_header(true);
        let csv = self.csv(append);
        let batches = reader.with_batch_size(append.rows as usize + 1).build_buffered(csv.as_slice());
        let batch = batches.and_then(|mut batches| batches.next().transpose());
        batch.expect("the generator writes valid CSV").unwrap_or_else(|| RecordBatch::new_empty(schema))
    }
}

/// The text of each number of four digits, the first digit in the lowest byte.
static FOURS: [u32; 10_000] = {
    let (mut fours, mut n) = ([0; 10_000], 0);
    while n < 10_000 {
        fours[n as usize] = u32::from_le_bytes([digit(n / 1_000), digit(n / 100), digit(n / 10), digit(n)]);
        n += 1;
    }
    fours
};

/// Written by hand because the load generator shares its cores with the cluster that it measures.
/// Each field brings its own comma, and the last one's becomes the line break.
struct Csv {
    out: Vec<u8>,
    /// The day of the previous row, and its text.
    day: i64,
    date: String,
}

impl Csv {
    fn flow(&mut self, world: &World, flow: &Flow) {
        self.origin(flow.ts, flow.switch, flow.region, flow.port);
        self.number(flow.vlan);
        self.number(flow.subscriber);
        self.address(world.subscriber_address(flow.subscriber));
        self.number(flow.src_port);
        self.address(world.destination_address(flow.destination));
        self.number(flow.dst_port);
        self.number(flow.dst_asn);
        self.word(flow.protocol.name());
        self.word(APPS[usize::from(flow.app)].name);
        self.word(Flow::direction(flow.up));
        self.number(flow.bytes);
        self.number(flow.packets);
        self.number(flow.drops);
        self.number(flow.duration_ms);
        self.optional(flow.rtt_us);
        self.replace_comma(b'\n');
    }

    fn fault(&mut self, fault: &Fault) {
        self.origin(fault.ts, fault.switch, fault.region, fault.port);
        self.optional(fault.subscriber);
        self.word(SEVERITIES[usize::from(fault.severity)]);
        self.word(CODES[usize::from(fault.code)].name);
        self.number(fault.occurrences);
        match fault.rx_power {
            Some(power) => self.format(format_args!("-{}.{:02}", -power / 100, -power % 100)),
            None => self.word(""),
        }
        self.word(FIRMWARES[usize::from(fault.firmware)]);
        if fault.message.contains(',') {
            self.format(format_args!("\"{}\"", fault.message));
        } else {
            self.word(&fault.message);
        }
        self.replace_comma(b'\n');
    }

    fn origin(&mut self, ts: Millis, switch: u16, region: u8, port: u8) {
        if ts / DAY != self.day {
            self.day = ts / DAY;
            self.date = timestamp(ts)[.."2027-01-04 ".len()].to_owned();
        }
        self.out.extend_from_slice(self.date.as_bytes());
        for (value, then) in
            [(ts % DAY / HOUR, b':'), (ts % HOUR / MINUTE, b':'), (ts % MINUTE / 1_000, b'.')]
        {
            self.out.extend([digit(value / 10), digit(value), then]);
        }
        self.out.extend([digit(ts / 100), digit(ts / 10), digit(ts), b',']);
        self.number(switch);
        self.word(REGIONS[usize::from(region)]);
        self.number(port);
    }

    fn address(&mut self, address: IpAddr) {
        match address {
            IpAddr::V4(address) => {
                for octet in address.octets() {
                    self.number(octet);
                    self.replace_comma(b'.');
                }
                self.replace_comma(b',');
            }
            IpAddr::V6(address) => self.format(format_args!("{address}")),
        }
    }

    fn optional(&mut self, value: Option<u32>) {
        match value {
            Some(value) => self.number(value),
            None => self.word(""),
        }
    }

    /// Copies a fixed length and then cuts it short, which takes no call and no branch.
    fn number(&mut self, value: impl TryInto<u64>) {
        let value = value.try_into().unwrap_or_else(|_| unreachable!("no column of numbers is negative"));
        if value >= 100_000_000 {
            return self.word(itoa::Buffer::new().format(value));
        }
        let digits =
            u64::from(FOURS[value as usize / 10_000]) | u64::from(FOURS[value as usize % 10_000]) << 32;
        let zeros = ((digits ^ 0x3030_3030_3030_3030).trailing_zeros() / 8).min(7);
        self.out.extend_from_slice(&(digits >> (8 * zeros)).to_le_bytes());
        self.out.truncate(self.out.len() - zeros as usize);
        self.out.push(b',');
    }

    fn word(&mut self, word: &str) {
        self.out.extend_from_slice(word.as_bytes());
        self.out.push(b',');
    }

    fn format(&mut self, field: std::fmt::Arguments) {
        write!(self.out, "{field},").expect("a Vec takes every write");
    }

    fn replace_comma(&mut self, with: u8) {
        *self.out.last_mut().expect("a field came before") = with;
    }
}

const fn digit(value: i64) -> u8 {
    b'0' + (value % 10) as u8
}
