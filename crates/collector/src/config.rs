//! A listener, as a peer's file describes it.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::num::NonZero;

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::additions::{Additions, Element, ReadAs};
use crate::rate::Rate;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Listener {
    pub protocol: Protocol,
    pub listen: SocketAddr,
    pub allow: Allowed,
    /// By default the protocol's ready-made one.
    pub table: Option<String>,
    /// How much of the disk its waiting records may take. With 0 they wait only in memory.
    #[serde(default = "usual_spool_mib", skip_serializing_if = "is_the_usual_spool_mib")]
    pub spool_mib: u32,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub columns: BTreeMap<String, Constant>,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub fields: BTreeMap<ElementKey, Destination>,
    // These four are empty by default, since only the operator knows how an exporter is set up. They gain no speed, but
    // right sums. Set them as docs/listeners.md says for each. See journal/flows-counted-once.md.
    /// Exporters look at one packet in so many, whatever they announce.
    #[serde(default, skip_serializing_if = "ByNetwork::is_empty")]
    pub sampling: ByNetwork<NonZero<u32>>,
    /// Used for the flows for which the exporter has announced no rate that can be trusted.
    #[serde(default, skip_serializing_if = "ByNetwork::is_empty")]
    pub default_sampling: ByNetwork<NonZero<u32>>,
    #[serde(default, skip_serializing_if = "ByNetwork::is_empty")]
    pub counts: ByNetwork<CountsAre>,
    #[serde(default, skip_serializing_if = "ByNetwork::is_empty")]
    pub outgoing_counts: ByNetwork<OutgoingAre>,
}

fn usual_spool_mib() -> u32 {
    512
}

fn is_the_usual_spool_mib(mib: &u32) -> bool {
    *mib == usual_spool_mib()
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(untagged, expecting = "a value in `columns` must be a number, a string, true or false")]
pub enum Constant {
    Truth(bool),
    Whole(i64),
    Number(f64),
    Text(String),
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct ElementKey(Element);

#[derive(Debug, thiserror::Error)]
#[error(
    "{0:?} in `fields` is not the number of an element, such as \"225\", nor a vendor's, such as \"9:12235\""
)]
pub struct NoElement(String);

impl TryFrom<String> for ElementKey {
    type Error = NoElement;

    fn try_from(text: String) -> Result<Self, NoElement> {
        Element::parse(&text).map(Self).ok_or(NoElement(text))
    }
}

impl From<ElementKey> for String {
    fn from(key: ElementKey) -> Self {
        key.0.to_string()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(
    untagged,
    expecting = "a value in `fields` must be a column's name, or have a `column`, and `as` with address, text or number"
)]
pub enum Destination {
    Column(String),
    Typed {
        column: String,
        #[serde(rename = "as")]
        read_as: ReadAs,
    },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CountsAre {
    /// What each field's standard says.
    #[default]
    Standard,
    /// No record includes what an earlier one has reported.
    Deltas,
    /// Every record counts from its flow's start.
    Totals,
}

/// What fields 23 and 24, and their totals, count.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum OutgoingAre {
    /// The flow's own packets, as they left the exporter.
    Same,
    Replies,
}

/// What the operator says of one exporter.
#[derive(Clone, Copy, Default)]
pub(crate) struct Declared {
    pub sampling: Option<Rate>,
    pub default_sampling: Option<Rate>,
    pub counts: CountsAre,
    pub outgoing: Option<OutgoingAre>,
}

impl Declared {
    pub fn rate(self, announced: Option<Rate>) -> Option<Rate> {
        self.sampling.or(announced).or(self.default_sampling)
    }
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
    pub(crate) fn declared(&self, sender: IpAddr) -> Declared {
        let rate = |rates: &ByNetwork<NonZero<u32>>| Rate::one_in(rates.of(sender)?.get());
        Declared {
            sampling: rate(&self.sampling),
            default_sampling: rate(&self.default_sampling),
            counts: self.counts.of(sender).unwrap_or_default(),
            outgoing: self.outgoing_counts.of(sender),
        }
    }

    /// The error says what is wrong with them.
    pub(crate) fn additions(&self) -> Result<Additions, String> {
        let text = |constant: &Constant| match constant {
            Constant::Truth(truth) => truth.to_string(),
            Constant::Whole(number) => number.to_string(),
            Constant::Number(number) => number.to_string(),
            Constant::Text(text) => text.clone(),
        };
        let destination = |destination| match destination {
            Destination::Column(column) => (column, None),
            Destination::Typed { column, read_as } => (column, Some(read_as)),
        };
        let additions = Additions {
            constants: self.columns.iter().map(|(column, it)| (column.clone(), text(it))).collect(),
            fields: self.fields.iter().map(|(key, it)| (key.0, destination(it.clone()))).collect(),
        };
        if !self.fields.is_empty() && self.protocol != Protocol::Netflow {
            return Err("only a listener for netflow may have `fields`".into());
        }
        let own = [peer::WRAP_KEY, peer::WRAP_CHECK, peer::WRAP_NOTE];
        if let Some(column) = additions.columns().find(|column| own.contains(&column.as_str())) {
            return Err(format!("listeners keep {column} for themselves; choose another column"));
        }
        match additions.fields.values().find(|(column, _)| self.columns.contains_key(column)) {
            Some((column, _)) => Err(format!("{column} is in both `columns` and `fields`; leave one out")),
            None => Ok(additions),
        }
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

/// A value for each of some addresses and networks of exporters.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(try_from = "BTreeMap<String, T>", into = "BTreeMap<String, T>")]
pub struct ByNetwork<T: Copy>(BTreeMap<IpNet, T>);

impl<T: Copy> Default for ByNetwork<T> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<T: Copy> ByNetwork<T> {
    fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// That of the smallest network which holds the sender.
    fn of(&self, sender: IpAddr) -> Option<T> {
        let mut networks = std::iter::successors((!self.is_empty()).then(|| sender.into()), IpNet::supernet);
        networks.find_map(|network| self.0.get(&network)).copied()
    }
}

impl<T: Copy> TryFrom<BTreeMap<String, T>> for ByNetwork<T> {
    type Error = SendersError;

    fn try_from(values: BTreeMap<String, T>) -> Result<Self, SendersError> {
        let values = values.into_iter().map(|(name, value)| Ok((network(name)?.trunc(), value)));
        values.collect::<Result<_, _>>().map(Self)
    }
}

impl<T: Copy> From<ByNetwork<T>> for BTreeMap<String, T> {
    fn from(values: ByNetwork<T>) -> Self {
        values.0.into_iter().map(|(network, value)| (network.to_string(), value)).collect()
    }
}
