//! A message's header, and the sets that follow it.

use serde::{Deserialize, Serialize};

use crate::parse::{short, word};

/// Sets of templates have these numbers.
const V9_TEMPLATES: u16 = 0;
pub const V9_OPTIONS: u16 = 1;
pub const IPFIX_TEMPLATES: u16 = 2;
pub const IPFIX_OPTIONS: u16 = 3;
/// Sets of records have their template's number, which is this at least.
pub const FIRST_TEMPLATE: u16 = 256;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Version {
    V5,
    V9,
    Ipfix,
}

pub struct Message<'a> {
    pub version: Version,
    /// The source id, with which one device tells its parts apart.
    pub domain: u32,
    pub sequence: u32,
    /// When it was sent, since 1970.
    pub seconds: u32,
    pub uptime_ms: Option<u32>,
    pub header: &'a [u8],
    pub body: &'a [u8],
}

impl<'a> Message<'a> {
    /// Takes the first off a datagram.
    pub fn next(datagram: &mut &'a [u8]) -> Option<Self> {
        // The header's length, and where its time and its sequence number are.
        let (version, [header, seconds, sequence], domain, length) = match short(datagram, 0)? {
            5 => (Version::V5, [24, 8, 16], short(datagram, 20)?.into(), datagram.len()),
            9 => (Version::V9, [20, 8, 12], word(datagram, 16)?, datagram.len()),
            10 => (Version::Ipfix, [16, 4, 8], word(datagram, 12)?, short(datagram, 2)?.into()),
            _ => return None,
        };
        let (header, body) = datagram.split_off(..length)?.split_at_checked(header)?;
        let (seconds, sequence) = (word(header, seconds)?, word(header, sequence)?);
        let uptime_ms = word(header, 4).filter(|_| version != Version::Ipfix);
        Some(Self { version, domain, sequence, seconds, uptime_ms, header, body })
    }

    /// Past its `seconds`. Only version 5 has them.
    pub fn micros(&self) -> u32 {
        word(self.header, 12)
            .filter(|&nanos| self.version == Version::V5 && nanos < 1_000_000_000)
            .unwrap_or(0)
            / 1000
    }

    /// Each set's number and content. A last `None` stands for what cannot be cut into sets.
    pub fn sets(&self) -> impl Iterator<Item = Option<(u16, &'a [u8])>> + use<'a> {
        let mut rest = self.body;
        std::iter::from_fn(move || {
            // Some exporters pad a message with zeros.
            rest.iter().any(|&byte| byte != 0).then(|| {
                let all = std::mem::take(&mut rest);
                let (set, after) = all.split_at_checked(short(all, 2)?.into())?;
                let content = set.get(4..)?;
                rest = after;
                Some((short(set, 0)?, content))
            })
        })
    }

    pub fn has_templates(&self) -> bool {
        self.sets().flatten().any(|(number, _)| number <= IPFIX_OPTIONS)
    }

    pub fn has_templates_of_flows(&self) -> bool {
        self.sets().flatten().any(|(number, _)| matches!(number, V9_TEMPLATES | IPFIX_TEMPLATES))
    }
}
