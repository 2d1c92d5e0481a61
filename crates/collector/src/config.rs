//! A listener, as a peer's file describes it.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::num::NonZero;

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::rate::{Given, Rate};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Listener {
    pub protocol: Protocol,
    pub listen: SocketAddr,
    pub allow: Allowed,
    /// By default the protocol's ready-made one.
    pub table: Option<String>,
    // Both are empty by default, since only the operator knows how a router is set up. They gain no speed, but right
    // sums: set the first for an exporter that announces a wrong rate, and the second for one that announces none.
    // See journal/flows-of-real-routers.md.
    /// Used whatever the exporter announces.
    #[serde(default, skip_serializing_if = "Sampling::is_empty")]
    pub sampling: Sampling,
    /// Used for the flows for which the exporter has announced no rate that can be trusted.
    #[serde(default, skip_serializing_if = "Sampling::is_empty")]
    pub default_sampling: Sampling,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Protocol {
    SyslogUdp,
    SyslogTcp,
    /// Versions 5 and 9, and IPFIX, which is version 10.
    Netflow,
    Sflow,
}

impl Listener {
    pub(crate) fn given_rates(&self, sender: IpAddr) -> Given {
        Given { always: self.sampling.of(sender), by_default: self.default_sampling.of(sender) }
    }

    pub(crate) fn table(&self) -> &str {
        self.table.as_deref().unwrap_or(match self.protocol {
            Protocol::SyslogUdp | Protocol::SyslogTcp => "syslog",
            Protocol::Netflow | Protocol::Sflow => "flows",
        })
    }
}

impl Protocol {
    pub(crate) fn name(self) -> &'static str {
        match self {
            Self::SyslogUdp => "syslog_udp",
            Self::SyslogTcp => "syslog_tcp",
            Self::Netflow => "netflow",
            Self::Sflow => "sflow",
        }
    }
}

/// The addresses and networks that may send. There is no default, since these protocols have no other check.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(try_from = "Vec<String>", into = "Vec<String>")]
pub struct Allowed(Vec<IpNet>);

#[derive(Debug, thiserror::Error)]
pub enum SendersError {
    #[error("`allow` must name at least one sender")]
    Empty,
    #[error("{0} is neither an address nor a network such as 192.0.2.0/24")]
    Unreadable(String),
}

fn network(name: String) -> Result<IpNet, SendersError> {
    let address = name.parse::<IpAddr>().map(IpNet::from);
    address.or_else(|_| name.parse()).map_err(|_| SendersError::Unreadable(name))
}

impl Allowed {
    pub(crate) fn contains(&self, sender: IpAddr) -> bool {
        self.0.iter().any(|network| network.contains(&sender))
    }
}

impl TryFrom<Vec<String>> for Allowed {
    type Error = SendersError;

    fn try_from(names: Vec<String>) -> Result<Self, SendersError> {
        if names.is_empty() {
            return Err(SendersError::Empty);
        }
        names.into_iter().map(network).collect::<Result<_, _>>().map(Self)
    }
}

impl From<Allowed> for Vec<String> {
    fn from(allowed: Allowed) -> Self {
        allowed.0.iter().map(IpNet::to_string).collect()
    }
}

/// For addresses and networks of exporters: they look at one packet in so many.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(try_from = "ByName", into = "ByName")]
pub struct Sampling(BTreeMap<IpNet, NonZero<u32>>);

type ByName = BTreeMap<String, NonZero<u32>>;

impl Sampling {
    fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// That of the smallest network which holds the sender.
    fn of(&self, sender: IpAddr) -> Option<Rate> {
        let mut networks = std::iter::successors((!self.is_empty()).then(|| sender.into()), IpNet::supernet);
        Rate::one_in(networks.find_map(|network| self.0.get(&network))?.get())
    }
}

impl TryFrom<ByName> for Sampling {
    type Error = SendersError;

    fn try_from(rates: ByName) -> Result<Self, SendersError> {
        let rates = rates.into_iter().map(|(name, rate)| Ok((network(name)?.trunc(), rate)));
        rates.collect::<Result<_, _>>().map(Self)
    }
}

impl From<Sampling> for ByName {
    fn from(sampling: Sampling) -> Self {
        sampling.0.into_iter().map(|(network, rate)| (network.to_string(), rate)).collect()
    }
}
