//! A listener, as a peer's file describes it.

use std::net::{IpAddr, SocketAddr};

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Listener {
    pub protocol: Protocol,
    pub listen: SocketAddr,
    pub allow: Allowed,
    /// By default the protocol's ready-made one.
    pub table: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Protocol {
    SyslogUdp,
    SyslogTcp,
    /// Version 9, and IPFIX, which is version 10.
    Netflow,
    Sflow,
}

impl Listener {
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
pub enum AllowedError {
    #[error("`allow` must name at least one sender")]
    Empty,
    #[error("{0} is neither an address nor a network such as 192.0.2.0/24")]
    Unreadable(String),
}

impl Allowed {
    pub(crate) fn contains(&self, sender: IpAddr) -> bool {
        self.0.iter().any(|network| network.contains(&sender))
    }
}

impl TryFrom<Vec<String>> for Allowed {
    type Error = AllowedError;

    fn try_from(names: Vec<String>) -> Result<Self, AllowedError> {
        if names.is_empty() {
            return Err(AllowedError::Empty);
        }
        let network = |name: String| {
            let address = name.parse::<IpAddr>().map(IpNet::from);
            address.or_else(|_| name.parse()).map_err(|_| AllowedError::Unreadable(name))
        };
        names.into_iter().map(network).collect::<Result<_, _>>().map(Self)
    }
}

impl From<Allowed> for Vec<String> {
    fn from(allowed: Allowed) -> Self {
        allowed.0.iter().map(IpNet::to_string).collect()
    }
}
