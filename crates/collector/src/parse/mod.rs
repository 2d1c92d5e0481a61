//! From one message's bytes to records. No I/O, and the time is an argument. Libraries read the formats where they can;
//! these modules bound what the libraries may take, and choose the fields.

mod netflow;
mod packet;
pub mod sequence;
mod sflow;
mod syslog;
#[cfg(test)]
mod tests;

use std::net::SocketAddr;
use std::time::Duration;

pub use self::netflow::{Claim, Exporters, Sequences};
pub use self::sequence::{Missed, Numbered};
use crate::Protocol;
use crate::config::Declared;
use crate::counters::Loss;
use crate::record::{Record, Time};

#[derive(Clone, Copy)]
pub struct Arrival {
    pub sender: SocketAddr,
    pub time: Time,
    /// Since the listener started, by a clock that never jumps.
    pub elapsed: Duration,
    pub declared: Declared,
}

/// A record, or why there is none in its place.
pub type Parsed = Result<Record, Loss>;

pub enum Parser {
    Syslog,
    Netflow(Exporters),
    Sflow(sflow::Agents),
}

impl Parser {
    pub fn new(protocol: Protocol) -> Self {
        match protocol {
            Protocol::SyslogUdp | Protocol::SyslogTcp => Self::Syslog,
            Protocol::Netflow => Self::Netflow(Default::default()),
            Protocol::Sflow => Self::Sflow(Default::default()),
        }
    }

    pub fn parse(&mut self, bytes: &[u8], arrival: Arrival) -> Vec<Parsed> {
        match self {
            Self::Syslog => vec![syslog::parse(bytes, arrival).ok_or(Loss::Malformed)],
            Self::Netflow(exporters) => exporters.parse(bytes, arrival),
            Self::Sflow(agents) => agents.parse(bytes, arrival),
        }
    }

    /// `None` for syslog, and for a datagram whose header cannot be read.
    pub fn numbered(&self, bytes: &[u8]) -> Option<Numbered> {
        match self {
            Self::Syslog => None,
            Self::Netflow(_) => netflow::numbered(bytes),
            Self::Sflow(_) => sflow::header(bytes).map(sflow::numbered),
        }
    }

    pub fn missed(&self) -> Missed {
        match self {
            Self::Syslog => Missed::default(),
            Self::Netflow(exporters) => exporters.missed,
            Self::Sflow(agents) => agents.missed,
        }
    }
}

fn short(bytes: &[u8], at: usize) -> Option<u16> {
    Some(u16::from_be_bytes(*bytes.get(at..)?.first_chunk()?))
}

fn word(bytes: &[u8], at: usize) -> Option<u32> {
    Some(u32::from_be_bytes(*bytes.get(at..)?.first_chunk()?))
}
