//! One stream's templates, and the cutting of its sets into templates or records.
//!
//! Every byte of a set is accounted for: what is neither a record nor padding counts as a loss. A template that is refused
//! ends the old one of its number, so that no record is read by the wrong one. A template from the disk or from another
//! port may be out of date, so it reads only sets that it fits exactly.

use serde::{Deserialize, Serialize};

use super::fields::{Field, Fields};
use super::message::{FIRST_TEMPLATE, IPFIX_OPTIONS, IPFIX_TEMPLATES, Message, V9_OPTIONS};
use super::stream::Context;
use super::{LIFETIME, Moment};
use crate::additions::Element;
use crate::counters::Loss;
use crate::parse::{short, word};

/// Of templates for flows, and as much for options. That is over 500 of 50 fields, and more than one datagram can hold.
const MAX_BYTES: usize = 128 << 10;
/// The length of a field that has its own length before each value.
const VARIABLE: u16 = 65535;
/// In a specifier that is kept, this bit marks a field of the reverse direction. On the wire it marks a vendor's field.
const TOP_BIT: u16 = 1 << 15;
/// The vendor's number under which RFC 5103 puts the reverse direction of a flow.
const REVERSE_VENDOR: u32 = 29305;
/// Stands for any field whose meaning is not known.
const UNREAD: u16 = 0;
/// The number that older Cisco ASAs have for a firewall's event, and the standard one.
const OLD_EVENT: (u16, u16) = (40005, 233);
/// Version 9's scopes of an interface, a line card, a cache and a template, and the fields that stand for them in IPFIX.
const V9_SCOPES: [(u16, u16); 4] = [(2, 10), (3, 141), (4, 143), (5, 145)];

/// A field's number and its length. A vendor's field that is wanted follows three of no length, whose numbers spell its [`Element`].
pub type Specifier = (u16, u16);

pub struct Set<'a> {
    pub template: u16,
    pub is_options: bool,
    pub records: Vec<Fields<'a>>,
}

type Sets<'a> = Vec<Result<Set<'a>, Loss>>;

#[derive(Default, Serialize, Deserialize)]
pub struct Templates(Vec<Template>);

#[derive(Serialize, Deserialize)]
pub struct Template {
    pub number: u16,
    is_options: bool,
    fields: Box<[Specifier]>,
    pub first_sent: Moment,
    /// When it was last sent or used.
    used: Moment,
    /// Whether it has been sent since the listener started.
    #[serde(skip)]
    is_confirmed: bool,
}

fn take_short(bytes: &mut &[u8]) -> Option<u16> {
    short(bytes.split_off(..2)?, 0)
}

/// Sets are padded to whole words, as a rule with zeros.
fn is_padding(rest: &[u8]) -> bool {
    rest.len() < 4 || rest.iter().all(|&byte| byte == 0)
}

impl Templates {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.0.iter().map(Template::bytes).sum()
    }

    /// Their exporter may have changed them unseen.
    pub fn doubt(&mut self) {
        self.0.iter_mut().for_each(|template| template.is_confirmed = false);
    }

    pub fn of_flows(&self) -> impl Iterator<Item = &Template> {
        self.0.iter().filter(|template| !template.is_options)
    }

    /// Learns the message's templates, and cuts its other sets into records. `lenders` have the templates that serve
    /// where this stream has none of its own.
    pub fn sets<'a>(
        &mut self,
        message: &Message<'a>,
        lenders: &mut [&mut Self],
        context: &mut Context,
    ) -> Sets<'a> {
        let (mut sets, mut early, now) = (Vec::new(), Vec::new(), context.now);
        self.0.retain(|template| template.is_current(now));
        for set in message.sets() {
            match set {
                Some((kind @ ..=IPFIX_OPTIONS, body)) => self.learn(kind, body, context, &mut sets),
                Some((number @ FIRST_TEMPLATE.., body)) => match self.find(number, now) {
                    Some(template) => template.read(body, template.is_confirmed, now, &mut sets),
                    None => early.push((number, body)),
                },
                _ => sets.push(Err(Loss::Malformed)),
            }
        }
        for (number, body) in early {
            let lent = lenders.iter_mut().filter_map(|lender| lender.find(number, now));
            match (self.find(number, now), lent.max_by_key(|template| template.first_sent)) {
                (Some(own), _) => own.read(body, true, now, &mut sets),
                (None, Some(lent)) => lent.read(body, false, now, &mut sets),
                (None, None) => sets.push(Err(Loss::NoTemplate)),
            }
        }
        sets
    }

    fn find(&mut self, number: u16, now: Moment) -> Option<&mut Template> {
        self.0.iter_mut().find(|template| template.number == number && template.is_current(now))
    }

    /// Takes a set of templates, and adds a loss for each that it refuses.
    fn learn(&mut self, kind: u16, mut body: &[u8], context: &mut Context, losses: &mut Sets) {
        while !is_padding(body) {
            let number = take_short(&mut body).expect("it has four bytes");
            let fields = take_fields(kind, &mut body, context.wanted);
            // One with no fields is a withdrawal, which RFC 7011 (8.4) has a collector ignore over UDP.
            if fields.as_ref().is_some_and(Vec::is_empty) {
                continue;
            }
            if fields.is_none() {
                body = &[];
            }
            let is_options = matches!(kind, V9_OPTIONS | IPFIX_OPTIONS);
            let new = fields.and_then(|fields| Template::new(number, is_options, fields, context.now));
            losses.extend(self.replace(number, new, context).err().map(Err));
        }
    }

    fn replace(&mut self, number: u16, new: Option<Template>, context: &mut Context) -> Result<(), Loss> {
        if let Some((old, new)) = self.find(number, context.now).zip(new.as_ref())
            && (old.is_options, &old.fields) == (new.is_options, &new.fields)
        {
            (old.used, old.is_confirmed) = (context.now, true);
            return Ok(());
        }
        let old = self.0.extract_if(.., |old| old.number == number).next();
        *context.has_news |= old.is_some();
        let new = new.ok_or(Loss::Malformed)?;
        if !context.may_grow && old.is_none_or(|old| old.fields.len() < new.fields.len()) {
            return Err(Loss::TooManyExporters);
        }
        self.make_room_for(&new);
        self.0.reserve_exact(1);
        self.0.push(new);
        *context.has_news = true;
        Ok(())
    }

    /// Forgets those of its kind that were sent or used longest ago.
    fn make_room_for(&mut self, new: &Template) {
        let is_alike = |it: &Template| it.is_options == new.is_options;
        let mut bytes =
            new.bytes() + self.0.iter().filter(|it| is_alike(it)).map(Template::bytes).sum::<usize>();
        while bytes > MAX_BYTES {
            let oldest =
                (0..self.0.len()).filter(|&at| is_alike(&self.0[at])).min_by_key(|&at| self.0[at].used);
            bytes -= self.0.remove(oldest.expect("one template alone fits")).bytes();
        }
    }
}

/// What follows a template's number. `None` if it is cut short.
fn take_fields(kind: u16, body: &mut &[u8], wanted: &[Element]) -> Option<Vec<(Specifier, Option<Element>)>> {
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
        let element = match kind >= IPFIX_TEMPLATES && number >= TOP_BIT {
            true => Element { vendor: word(body.split_off(..4)?, 0)?, number: number & !TOP_BIT },
            false => Element { vendor: 0, number },
        };
        let is_wanted = number >= TOP_BIT && wanted.contains(&element);
        let number = if place < scopes {
            V9_SCOPES.iter().find(|&&(scope, _)| scope == number).map_or(UNREAD, |&(_, field)| field)
        } else if kind < IPFIX_TEMPLATES && number == OLD_EVENT.0 {
            OLD_EVENT.1
        } else if number < TOP_BIT || element.vendor == REVERSE_VENDOR {
            number
        } else {
            UNREAD
        };
        Some(((number, length), is_wanted.then_some(element)))
    };
    (0..count).map(field).collect()
}

impl Template {
    fn new(
        number: u16,
        is_options: bool,
        mut fields: Vec<(Specifier, Option<Element>)>,
        now: Moment,
    ) -> Option<Self> {
        // Without those of no length, a datagram has no more values than bytes.
        fields.retain(|&((_, length), _)| length > 0);
        let spell =
            |Element { vendor, number }| [((vendor >> 16) as u16, 0), (vendor as u16, 0), (number, 0)];
        let spelt =
            fields.into_iter().map(|(field, element)| element.into_iter().flat_map(spell).chain([field]));
        let fields = Vec::from_iter(spelt.flatten());
        let fields = Some(fields).filter(|fields| number >= FIRST_TEMPLATE && !fields.is_empty())?.into();
        Some(Self { number, is_options, fields, first_sent: now, used: now, is_confirmed: true })
    }

    fn bytes(&self) -> usize {
        size_of::<Self>() + size_of_val(&*self.fields)
    }

    fn is_current(&self, now: Moment) -> bool {
        now <= self.used + LIFETIME
    }

    pub fn has_any(&self, names: &[Field]) -> bool {
        self.fields
            .iter()
            .any(|&(number, length)| length > 0 && number < TOP_BIT && names.contains(&number.into()))
    }

    /// Adds a set's records, and a loss if it has none, or more than padding after them.
    fn read<'a>(&mut self, mut body: &'a [u8], is_trusted: bool, now: Moment, sets: &mut Sets<'a>) {
        // Zeros after a record are padding, also if they are as long as one.
        let padding = body.iter().rev().take_while(|&&byte| byte == 0).count();
        let mut records = Vec::new();
        while (records.is_empty() || body.len() > padding)
            && let Some(record) = take_record(&self.fields, &mut body)
        {
            records.push(record);
        }
        let fits = !records.is_empty() && is_padding(body);
        if !fits && !is_trusted {
            return sets.push(Err(Loss::NoTemplate));
        }
        self.used = now;
        sets.push(Ok(Set { template: self.number, is_options: self.is_options, records }));
        sets.extend((!fits).then_some(Err(Loss::Malformed)));
    }
}

/// Takes nothing unless the whole record is there.
pub fn take_record<'a>(layout: &[Specifier], body: &mut &'a [u8]) -> Option<Fields<'a>> {
    let (mut rest, mut fields) = (*body, Fields::default());
    let mut spelt = 0u64;
    for &(number, length) in layout {
        if length == 0 {
            spelt = spelt << 16 | u64::from(number);
            continue;
        }
        let length = match length {
            VARIABLE => match *rest.split_off_first()? {
                u8::MAX => take_short(&mut rest)?,
                length => length.into(),
            },
            length => length,
        };
        let value = rest.split_off(..usize::from(length))?;
        let element = std::mem::take(&mut spelt);
        if length > 0 {
            let of_a_vendor = Element { vendor: (element >> 16) as u32, number: element as u16 };
            fields.of_vendors.extend((element > 0).then_some((of_a_vendor, value)));
            let direction = if number < TOP_BIT { &mut fields.forward } else { &mut fields.reverse };
            direction.push(((number & !TOP_BIT).into(), value));
        }
    }
    *body = rest;
    Some(fields)
}
