//! Cuts a message of NetFlow v9 or IPFIX into its sets, and a set into templates or records.
//!
//! Every byte of a set is accounted for: what is neither a record nor padding counts as a loss. A template that is refused
//! ends the old one of its number, so that no record is read by the wrong one.

use super::netflow::Fields;
use crate::counters::Loss;

/// Of flows, and as many of options.
const MAX_TEMPLATES: usize = 32;
const MAX_FIELDS: usize = 128;
const V9_HEADER: usize = 20;
const IPFIX_HEADER: usize = 16;
/// Sets of templates have the numbers from 0 to the last of these.
const V9_OPTIONS: usize = 1;
const IPFIX_TEMPLATES: usize = 2;
const IPFIX_OPTIONS: usize = 3;
/// Sets of records have their template's number, which is this at least.
const FIRST_TEMPLATE: usize = 256;
/// The length of a field that has its own length before each value.
const VARIABLE: usize = 65535;

pub struct Message<'a> {
    header: &'a [u8],
    sets: &'a [u8],
}

pub enum Set<'a> {
    Flows(Vec<Fields<'a>>),
    Options(Vec<Fields<'a>>),
}

/// One exporter's templates, the one that was used last at the end.
#[derive(Default)]
pub struct Reader(Vec<Template>);

struct Template {
    number: usize,
    is_v9: bool,
    is_options: bool,
    /// Each one's number, if it is a standard one, and its length.
    fields: Vec<(Option<u16>, usize)>,
}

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
}

fn take_short(bytes: &mut &[u8]) -> Option<usize> {
    short(bytes.split_off(..2)?, 0)
}

/// Sets are padded to whole words, as a rule with zeros.
fn is_padding(rest: &[u8]) -> bool {
    rest.len() < 4 || rest.iter().all(|&byte| byte == 0)
}

impl Reader {
    /// What cannot be cut into sets counts as one.
    pub fn sets<'a>(&mut self, message: &Message<'a>) -> Vec<Result<Set<'a>, Loss>> {
        let (mut rest, mut sets) = (message.sets, Vec::new());
        // Some exporters pad a message with zeros.
        while rest.iter().any(|&byte| byte != 0) {
            let length = short(rest, 2).filter(|&length| length >= 4);
            let Some((head, body)) = length.and_then(|length| Some(rest.split_off(..length)?.split_at(4)))
            else {
                sets.push(Err(Loss::Malformed));
                break;
            };
            match short(head, 0).expect("it has four bytes") {
                kind @ ..=IPFIX_OPTIONS => sets.extend(self.learn(kind, body, message.is_v9()).map(Err)),
                number @ FIRST_TEMPLATE.. => sets.extend(self.read(number, body, message.is_v9())),
                _ => sets.push(Err(Loss::Malformed)),
            }
        }
        sets
    }

    /// Takes a set of templates, and gives a loss for each that it refuses.
    fn learn(&mut self, kind: usize, mut body: &[u8], is_v9: bool) -> impl Iterator<Item = Loss> + use<> {
        let (is_options, mut refused) = (matches!(kind, V9_OPTIONS | IPFIX_OPTIONS), 0);
        while !is_padding(body) {
            let number = take_short(&mut body).expect("it has four bytes");
            // Under the set's own number, IPFIX withdraws all templates of that kind.
            let is_ended =
                |old: &Template| old.number == number || (number == kind && old.is_options == is_options);
            self.0.retain(|old| old.is_v9 != is_v9 || !is_ended(old));
            let Some(fields) = take_fields(kind, &mut body) else {
                refused += 1;
                break;
            };
            // One with no fields is withdrawn.
            if fields.is_empty() {
                continue;
            }
            if number < FIRST_TEMPLATE
                || fields.len() > MAX_FIELDS
                || fields.iter().all(|&(_, length)| length == 0)
            {
                refused += 1;
                continue;
            }
            let alike: Vec<_> = (0..self.0.len()).filter(|&at| self.0[at].is_options == is_options).collect();
            if alike.len() == MAX_TEMPLATES {
                self.0.remove(alike[0]);
            }
            // Without those of no length, a datagram has no more values than bytes.
            let fields = fields.into_iter().filter(|&(_, length)| length > 0).collect();
            self.0.push(Template { number, is_v9, is_options, fields });
        }
        std::iter::repeat_n(Loss::Malformed, refused)
    }

    /// A set's records, and a loss if it has none, or more than padding after them.
    fn read<'a>(&mut self, number: usize, mut body: &'a [u8], is_v9: bool) -> Vec<Result<Set<'a>, Loss>> {
        let Some(at) = self.0.iter().position(|known| known.number == number && known.is_v9 == is_v9) else {
            return vec![Err(Loss::NoTemplate)];
        };
        self.0[at..].rotate_left(1);
        let template = self.0.last().expect("it was just found");
        let records: Vec<_> = std::iter::from_fn(|| template.take_record(&mut body)).collect();
        let loss = (records.is_empty() || !is_padding(body)).then_some(Err(Loss::Malformed));
        let set = if template.is_options { Set::Options(records) } else { Set::Flows(records) };
        [Ok(set)].into_iter().chain(loss).collect()
    }
}

/// What follows a template's number. `None` if it is cut short.
fn take_fields(kind: usize, body: &mut &[u8]) -> Option<Vec<(Option<u16>, usize)>> {
    let first = take_short(body)?;
    // Version 9 gives the bytes of its scopes and of its options, and numbers the scopes in a way of their own.
    let (scopes, count) = match kind {
        V9_OPTIONS => (first / 4, first / 4 + take_short(body)? / 4),
        IPFIX_OPTIONS if first > 0 => take_short(body).map(|_| (0, first))?,
        _ => (0, first),
    };
    let field = |place| {
        let (number, length) = (take_short(body)?, take_short(body)?);
        // In IPFIX, a vendor's field is followed by the vendor's number.
        let is_vendors = kind >= IPFIX_TEMPLATES && number >= 1 << 15;
        body.split_off(..if is_vendors { 4 } else { 0 })?;
        Some(((!is_vendors && place >= scopes).then_some(number as u16), length))
    };
    (0..count).map(field).collect()
}

impl Template {
    /// Takes nothing unless the whole record is there.
    fn take_record<'a>(&self, body: &mut &'a [u8]) -> Option<Fields<'a>> {
        let (mut rest, mut values) = (*body, Vec::new());
        for &(number, length) in &self.fields {
            let length = match length {
                VARIABLE => match *rest.split_off_first()? {
                    u8::MAX => take_short(&mut rest)?,
                    length => length.into(),
                },
                length => length,
            };
            let value = rest.split_off(..length)?;
            values.extend(number.filter(|_| length > 0).map(|number| (number.into(), value)));
        }
        *body = rest;
        Some(Fields(values))
    }
}
