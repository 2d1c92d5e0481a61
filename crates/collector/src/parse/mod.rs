//! From one message's bytes to records. No I/O, and the time is an argument. Libraries read the formats; these modules
//! bound what they may take, and choose the fields.

mod netflow;
mod sets;
mod sflow;
mod syslog;
#[cfg(test)]
mod tests;
mod totals;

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

/// An exporter looked at so many packets `of` so many.
#[derive(Clone, Copy)]
struct Rate {
    taken: u64,
    of: u64,
}

impl Rate {
    fn new(taken: u64, of: u64) -> Option<Self> {
        (1..=of).contains(&taken).then_some(Self { taken, of })
    }

    fn one_in(packets: u32) -> Self {
        Self { taken: 1, of: packets.into() }
    }

    /// What a sampled count stands for, to the nearest whole number.
    fn scale<T: TryFrom<u128>>(self, count: u64) -> Result<T, Loss> {
        let [count, taken, of] = [count, self.taken, self.of].map(u128::from);
        ((count * of + taken / 2) / taken).try_into().or(Err(Loss::Malformed))
    }
}
