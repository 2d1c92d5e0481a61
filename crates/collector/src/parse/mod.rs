//! From one message's bytes to records. No I/O, and the time is an argument. Libraries read the formats; these modules
//! bound what they may take, and choose the fields.

mod netflow;
mod sflow;
mod syslog;
#[cfg(test)]
mod tests;

use std::net::SocketAddr;

use crate::Protocol;
use crate::counters::Loss;
use crate::record::{Record, Time};

#[derive(Clone, Copy)]
pub struct Arrival {
    pub sender: SocketAddr,
    pub time: Time,
}

/// A record, or why there is none in its place.
pub type Parsed = Result<Record, Loss>;

pub enum Parser {
    Syslog,
    Netflow(netflow::Exporters),
    Sflow,
}

impl Parser {
    pub fn new(protocol: Protocol) -> Self {
        match protocol {
            Protocol::SyslogUdp | Protocol::SyslogTcp => Self::Syslog,
            Protocol::Netflow => Self::Netflow(Default::default()),
            Protocol::Sflow => Self::Sflow,
        }
    }

    pub fn parse(&mut self, bytes: &[u8], arrival: Arrival) -> Vec<Parsed> {
        match self {
            Self::Syslog => vec![syslog::parse(bytes, arrival).ok_or(Loss::Malformed)],
            Self::Netflow(exporters) => exporters.parse(bytes, arrival),
            Self::Sflow => sflow::parse(bytes, arrival),
        }
    }
}

/// What a sampled count stands for.
fn scaled(count: u64, sampling: u32) -> Result<i64, Loss> {
    count.checked_mul(sampling.into()).and_then(|count| count.try_into().ok()).ok_or(Loss::Malformed)
}
