//! Cuts a message of NetFlow v9 or IPFIX into its sets, and has the library read each by itself.
//!
//! Given a whole message, the library stops at a set that it cannot read, in IPFIX without a word. And where it refuses
//! a template, it goes on with the old one of that number.

use netflow_parser::variable_versions::{ipfix, v9};
use netflow_parser::{NetflowError, NetflowPacket, NetflowParser};

use super::netflow::Fields;
use crate::counters::Loss;

const MAX_TEMPLATES: usize = 32;
const MAX_FIELDS: usize = 128;
/// No datagram has more bytes, so only fields of no length can make more values.
const MAX_VALUES: usize = 1 << 16;
const V9_HEADER: usize = 20;
const IPFIX_HEADER: usize = 16;
/// Sets of templates have the numbers from 0 to the last of these.
const V9_OPTIONS: usize = 1;
const IPFIX_TEMPLATES: usize = 2;
const IPFIX_OPTIONS: usize = 3;

pub struct Message<'a> {
    header: &'a [u8],
    sets: &'a [u8],
}

pub enum Set {
    Flows(Vec<Fields>),
    Options(Vec<Fields>),
    /// The numbers of those that were taken.
    Templates(Vec<u16>),
}

/// One exporter's templates.
pub struct Reader(NetflowParser);

fn short(bytes: &[u8], at: usize) -> Option<usize> {
    Some(u16::from_be_bytes(*bytes.get(at..)?.first_chunk()?).into())
}

impl<'a> Message<'a> {
    /// Takes the first off a datagram.
    pub fn next(datagram: &mut &'a [u8]) -> Option<Self> {
        let (header, length) = match short(datagram, 0)? {
            9 => (V9_HEADER, datagram.len()),
            10 => (IPFIX_HEADER, short(datagram, 2)?),
            _ => return None,
        };
        let (header, sets) = datagram.split_off(..length)?.split_at_checked(header)?;
        Some(Self { header, sets })
    }

    fn is_v9(&self) -> bool {
        self.header.len() == V9_HEADER
    }

    fn word(&self, at: usize) -> u32 {
        u32::from_be_bytes(*self.header[at..].first_chunk().expect("it is within the header"))
    }

    /// The number with which one device tells its parts apart.
    pub fn domain(&self) -> u32 {
        self.word(self.header.len() - 4)
    }

    pub fn seconds(&self) -> u32 {
        self.word(if self.is_v9() { 8 } else { 4 })
    }

    pub fn uptime_ms(&self) -> Option<u32> {
        self.is_v9().then(|| self.word(4))
    }

    fn with_only(&self, set: &[u8]) -> Vec<u8> {
        let mut bytes = [self.header, set].concat();
        let count_or_length = if self.is_v9() { 1 } else { bytes.len() as u16 };
        bytes[2..4].copy_from_slice(&count_or_length.to_be_bytes());
        bytes
    }
}

impl Reader {
    pub fn new() -> Self {
        let parser = NetflowParser::builder()
            .with_cache_size(MAX_TEMPLATES)
            .with_max_field_count(MAX_FIELDS)
            .with_max_records_per_flowset(MAX_VALUES)
            .with_max_decoded_field_values_per_message(MAX_VALUES);
        Self(parser.build().expect("no limit is 0"))
    }

    /// What cannot be cut into sets counts as one.
    pub fn sets(&mut self, message: &Message) -> Vec<Result<Set, Loss>> {
        let (mut rest, mut sets, mut values) = (message.sets, Vec::new(), 0);
        // Some exporters pad a message with zeros.
        while rest.iter().any(|&byte| byte != 0) {
            let length = short(rest, 2).filter(|&length| length >= 4 && values <= MAX_VALUES);
            let Some(set) = length.and_then(|length| rest.split_off(..length)) else {
                sets.push(Err(Loss::Malformed));
                break;
            };
            let alone = message.with_only(set);
            let read = self.read(&alone, &mut values);
            let Some(declared) = declared_templates(set) else {
                sets.push(read);
                continue;
            };
            let taken = if let Ok(Set::Templates(taken)) = read { taken } else { Vec::new() };
            let refused: Vec<_> =
                declared.into_iter().filter(|(number, _)| !taken.contains(number)).collect();
            if refused
                .iter()
                .any(|&(number, _)| self.0.has_v9_template(number) || self.0.has_ipfix_template(number))
            {
                // The library can only forget them all.
                *self = Self::new();
                _ = self.read(&alone, &mut values);
            }
            sets.extend(refused.iter().filter(|(_, fields)| *fields > 0).map(|_| Err(Loss::Malformed)));
        }
        sets
    }

    /// For a message of one set. Adds the values that it had to `values`.
    fn read(&mut self, message: &[u8], values: &mut usize) -> Result<Set, Loss> {
        let mut result = self.0.parse_bytes(message);
        if matches!(result.error, Some(NetflowError::DecodedOutputLimitExceeded { .. })) {
            *values += MAX_VALUES + 1;
        }
        let set = match result.packets.pop() {
            Some(NetflowPacket::V9(mut packet)) => packet.flowsets.pop().map(|set| Set::v9(set.body)),
            Some(NetflowPacket::IPFix(mut packet)) => packet.flowsets.pop().map(|set| Set::ipfix(set.body)),
            _ => None,
        };
        let set = set.unwrap_or(Err(Loss::Malformed))?;
        if let Set::Flows(records) | Set::Options(records) = &set {
            *values += records.iter().map(Fields::count).sum::<usize>();
            records.first().ok_or(Loss::Malformed)?;
        }
        Ok(set)
    }
}

impl Set {
    fn v9(body: v9::FlowSetBody) -> Result<Set, Loss> {
        use v9::FlowSetBody as Body;
        Ok(match body {
            Body::Data(data) => Set::Flows(data.fields.into_iter().map(Fields::v9).collect()),
            Body::OptionsData(data) => Set::Options(
                data.fields.into_iter().map(|record| Fields::v9(record.options_fields)).collect(),
            ),
            Body::Template(all) => Set::Templates(all.templates.iter().map(|it| it.template_id).collect()),
            Body::OptionsTemplate(all) => {
                Set::Templates(all.templates.iter().map(|it| it.template_id).collect())
            }
            Body::NoTemplate(_) => return Err(Loss::NoTemplate),
            _ => return Err(Loss::Malformed),
        })
    }

    fn ipfix(body: ipfix::FlowSetBody) -> Result<Set, Loss> {
        use ipfix::FlowSetBody as Body;
        Ok(match body {
            Body::Data(data) => Set::Flows(data.fields.into_iter().map(Fields::ipfix).collect()),
            Body::OptionsData(data) => Set::Options(data.fields.into_iter().map(Fields::ipfix).collect()),
            Body::V9Data(data) => return Set::v9(v9::FlowSetBody::Data(data)),
            Body::V9OptionsData(data) => return Set::v9(v9::FlowSetBody::OptionsData(data)),
            Body::Template(one) => Set::Templates(vec![one.template_id]),
            Body::OptionsTemplate(one) => Set::Templates(vec![one.template_id]),
            Body::V9Template(one) => Set::Templates(vec![one.template_id]),
            Body::V9OptionsTemplate(one) => Set::Templates(vec![one.template_id]),
            Body::Templates(all) => Set::Templates(all.iter().map(|it| it.template_id).collect()),
            Body::OptionsTemplates(all) => Set::Templates(all.iter().map(|it| it.template_id).collect()),
            Body::V9Templates(all) => Set::Templates(all.iter().map(|it| it.template_id).collect()),
            Body::V9OptionsTemplates(all) => Set::Templates(all.iter().map(|it| it.template_id).collect()),
            Body::NoTemplate(_) => return Err(Loss::NoTemplate),
            _ => return Err(Loss::Malformed),
        })
    }
}

/// If it is a set of templates, each one's number and how many fields it has. One with none is withdrawn.
fn declared_templates(set: &[u8]) -> Option<Vec<(u16, usize)>> {
    let kind = short(set, 0).filter(|&kind| kind <= IPFIX_OPTIONS)?;
    let (mut at, mut templates) = (4, Vec::new());
    while let (Some(number), Some(count)) = (short(set, at), short(set, at + 2)) {
        let (header, fields) = match kind {
            V9_OPTIONS => (6, (count + short(set, at + 4).unwrap_or(0)) / 4),
            IPFIX_OPTIONS if count > 0 => (6, count),
            _ => (4, count),
        };
        at += header;
        for _ in 0..fields.min(set.len()) {
            // In IPFIX, a vendor's field is followed by the vendor's number.
            let is_vendors = kind >= IPFIX_TEMPLATES && short(set, at).is_some_and(|field| field >= 1 << 15);
            at += if is_vendors { 8 } else { 4 };
        }
        templates.push((number as u16, fields));
    }
    Some(templates)
}
