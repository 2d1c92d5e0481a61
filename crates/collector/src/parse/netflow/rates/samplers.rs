//! The rates that one stream has announced in records of options.

use serde::{Deserialize, Serialize};

use super::parts::Parts;
use super::sequences::Sequences;
use super::{OF_A_SAMPLER, forms};
use crate::parse::netflow::fields::{Field, Fields};
use crate::parse::netflow::message::FIRST_TEMPLATE;
use crate::parse::netflow::stream::Context;
use crate::parse::netflow::{LIFETIME, MINUTE, Moment};
use crate::rate::Rate;

const MAX_SAMPLERS: usize = 4096;
/// It allows for announcements that are lost.
const GAPS_UNTIL_LAPSED: u64 = 3;

#[derive(Default, Serialize, Deserialize)]
pub struct Samplers {
    pub(super) all: Vec<Sampler>,
    /// When there last was no room for one.
    pub(super) overflowed: Option<Moment>,
    #[serde(skip)]
    pub sequences: Sequences,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Sampler {
    pub scope: Scope,
    /// `None` if what was announced is no rate.
    pub rate: Option<Rate>,
    pub announced: Moment,
    /// The most minutes between two announcements, if there have been two.
    longest_gap: Option<u32>,
    #[serde(skip)]
    pub claim: Claim,
}

/// What limits a rate beyond its [`Scope`]. It is saved apart: see `crate::saved::CLAIMS`.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Claim {
    pub(super) parts: Parts,
    /// Whether a flow has named the sampler, which shows that the sampler's flows do so.
    pub(super) is_named: bool,
}

/// What the exporter said that a rate is for.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct Scope {
    pub id: Option<u64>,
    pub interface: Option<u32>,
    pub template: Option<u16>,
    pub domain: Option<u32>,
}

impl Sampler {
    /// A rate that is no longer repeated has been turned off. A rate that was announced only once holds for ever.
    pub fn lapses(&self) -> Option<Moment> {
        self.longest_gap
            .map(|gap| self.announced + LIFETIME.max(GAPS_UNTIL_LAPSED * Moment::from(gap) * MINUTE))
    }
}

impl Samplers {
    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    pub fn any_announced_at(&self, moment: Moment) -> bool {
        self.all.iter().any(|sampler| sampler.announced == moment)
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&*self.all) + self.sequences.bytes()
    }

    pub fn claims(&mut self) -> impl Iterator<Item = &mut Claim> {
        self.all.iter_mut().map(|sampler| &mut sampler.claim)
    }

    pub fn has(&self, id: u64) -> bool {
        self.all.iter().any(|it| it.scope.id == Some(id))
    }

    /// Their exporter has restarted, and may be set up otherwise.
    pub fn forget_naming(&mut self) {
        self.claims().for_each(|claim| claim.is_named = false);
    }

    /// Notes that a flow has named this sampler.
    pub fn note_named(&mut self, id: u64, context: &mut Context) {
        for sampler in self.all.iter_mut().filter(|it| it.scope.id == Some(id)) {
            *context.has_news |= !std::mem::replace(&mut sampler.claim.is_named, true);
        }
    }

    /// Takes the rate of a record of options, if it has one. `template` is the number of that record's own template.
    pub fn note(&mut self, options: &Fields, template: u16, context: &mut Context) {
        self.sequences.note_filter(options, context);
        let Some(written) = forms::read(options) else { return self.sequences.note(options, context) };
        let scope = Scope {
            id: options.number(&OF_A_SAMPLER),
            interface: options.in_interface(),
            template: options
                .number(&[Field::TemplateId])
                .filter(|&it| it >= FIRST_TEMPLATE && it != template),
            domain: options.number(&[Field::ObservationDomainId]).filter(|&it| it != 0),
        };
        let (rate, now, parts) = (written.rate(), context.now, Parts::of(options));
        if let Some(known) = self.all.iter_mut().find(|it| it.scope == scope && it.claim.parts == parts) {
            // Two rates in one message are for two things, though what tells those apart is not read.
            let rate = rate.filter(|_| known.announced < now || known.rate == rate);
            *context.has_news |= known.rate != rate;
            known.longest_gap = known.longest_gap.max(Some(((now - known.announced) / MINUTE) as u32));
            (known.rate, known.announced) = (rate, now);
            return;
        }
        self.all.retain(|sampler| sampler.lapses().is_none_or(|lapses| now <= lapses + LIFETIME));
        if context.may_grow && self.all.len() < MAX_SAMPLERS {
            self.all.reserve_exact(1);
            let claim = Claim { parts, is_named: false };
            self.all.push(Sampler { scope, rate, announced: now, longest_gap: None, claim });
            *context.has_news = true;
        } else {
            *context.has_news |= self.overflowed.replace(now).is_none();
        }
    }
}
