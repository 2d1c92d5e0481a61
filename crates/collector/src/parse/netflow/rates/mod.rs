//! Which of an exporter's announced rates is that of a flow.
//!
//! Only what has come from the flow's own address and port is looked at. The rate whose scope fits the flow best is taken.
//! There is none if two fit equally well and differ, and none is presumed: an exporter that does not sample sends the same
//! flows as one whose rate has not come yet.

mod forms;
mod parts;
mod samplers;
mod sequences;

use std::cmp::Reverse;
use std::collections::BTreeSet;

use self::forms::Written;
use self::samplers::Sampler;
pub use self::samplers::{Claim, Samplers};
pub use self::sequences::Sequences;
use super::fields::{Field, Fields};
use super::stream::{Context, Stream};
use super::{LIFETIME, MINUTE, Moment};
use crate::config::Declared;
use crate::rate::Rate;

/// A rate has replaced another once it is announced so much later.
const REPLACES_AFTER: Moment = 60 * MINUTE;
const OF_A_SAMPLER: [Field; 2] = [Field::SelectorId, Field::SamplerId];
const EGRESS: u8 = 1;

/// Where a rate was announced, seen from the stream of a flow. The nearest is last.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Origin {
    /// Under a source id that sends no flows, as IOS XE does.
    OnlyOptions,
    /// Under source id 0, which stands for no part in particular.
    WholeDevice,
    /// For the flow's source id, but under another.
    SameSource,
    Own,
}

struct Candidate<'a> {
    sampler: &'a Sampler,
    origin: Origin,
    /// The source id that announced it.
    domain: u32,
    /// Whether the flow's source id has a template of flows with a field for their sampler.
    can_be_named: bool,
}

/// How well a rate fits a flow. An earlier field outweighs all later ones.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Fit {
    is_its_sampler: bool,
    is_its_template: bool,
    is_its_interface: bool,
    its_parts: usize,
    origin: Origin,
    is_for_all_interfaces: bool,
    is_of_no_sampler: bool,
}

/// The rates that may bear on the flows of one stream.
pub struct Rates<'a> {
    candidates: Vec<Candidate<'a>>,
    /// The nearest are first.
    sequences: Vec<&'a Sequences>,
    /// Whether some rates were not kept, for lack of room.
    is_incomplete: bool,
}

/// Notes which samplers these flows of a stream name. Each is the nearest of its number.
pub fn note_named<'a>(
    flows: impl Iterator<Item = &'a Fields<'a>>,
    stream: &mut Stream,
    others: &mut [Stream],
    context: &mut Context,
) {
    for id in BTreeSet::from_iter(flows.filter_map(|flow| flow.number(&OF_A_SAMPLER)).filter(|&id| id != 0)) {
        let nearness = |other: &Stream| origin(stream, other).filter(|_| other.samplers.has(id));
        let nearest = others.iter().chain([&*stream]).filter_map(nearness).max();
        let owners = others.iter_mut().filter(|other| nearest.is_some() && nearness(other) == nearest);
        owners.for_each(|other| other.samplers.note_named(id, context));
        stream.samplers.note_named(id, context);
    }
}

fn origin(stream: &Stream, other: &Stream) -> Option<Origin> {
    if !stream.has_socket_of(other) {
        None
    } else if other.domain == stream.domain {
        Some(Origin::Own)
    } else if other.domain == 0 {
        Some(Origin::WholeDevice)
    } else {
        (!other.has_flows()).then_some(Origin::OnlyOptions)
    }
}

impl<'a> Rates<'a> {
    pub fn of(stream: &'a Stream, others: &'a [Stream], now: Moment) -> Self {
        let all = || others.iter().filter(|it| stream.has_socket_of(it)).chain([stream]);
        let (mut candidates, mut is_incomplete) = (Vec::new(), false);
        let can_be_named = stream.templates.of_flows().any(|it| it.has_any(&OF_A_SAMPLER));
        for other in all() {
            let origin = origin(stream, other);
            is_incomplete |= origin.and(other.samplers.overflowed).is_some_and(|then| now < then + LIFETIME);
            let is_as_fresh_as_its_templates = stream.is(other) && stream.sends_rates_with_templates();
            for sampler in &other.samplers.all {
                let origin = match sampler.scope.domain.filter(|&domain| domain != other.domain) {
                    Some(domain) if domain == stream.domain => Some(Origin::SameSource),
                    Some(domain) if origin != Some(Origin::Own) || all().any(|it| it.domain == domain) => {
                        None
                    }
                    _ => origin,
                };
                let is_from_before_a_restart =
                    sampler.announced < other.began || stream.has_restarted_since(sampler.announced);
                let has_lapsed = sampler.lapses().is_some_and(|at| at < now && !is_as_fresh_as_its_templates);
                if let Some(origin) = origin.filter(|_| !is_from_before_a_restart && !has_lapsed) {
                    candidates.push(Candidate { sampler, origin, domain: other.domain, can_be_named });
                }
            }
        }
        let mut near =
            Vec::from_iter(all().filter_map(|it| Some((origin(stream, it)?, &it.samplers.sequences))));
        near.sort_by_key(|&(origin, _)| Reverse(origin));
        Self { candidates, sequences: near.into_iter().map(|it| it.1).collect(), is_incomplete }
    }

    /// With what the operator has `declared`.
    pub fn of_flow(&self, flow: &Fields, template: u16, declared: Declared) -> Option<Rate> {
        if let Some(own) = forms::in_flow(flow).filter(|it| !matches!(it, Written::Zeros)) {
            return declared.rate(own.rate());
        }
        let named = flow.number(&OF_A_SAMPLER);
        let selectors = self.sequences.iter().find_map(|it| it.selectors_of(flow));
        let Some(selectors) = selectors.filter(|_| named.unwrap_or(0) == 0) else {
            return declared.rate(self.of_sampler(named, flow, template));
        };
        let is_announced = |&id: &u64| self.candidates.iter().any(|it| it.sampler.scope.id == Some(id));
        let others = || selectors.iter().filter(|&&id| !self.sequences.iter().any(|it| it.has_filter(id)));
        if !others().any(is_announced) {
            return declared.rate(self.of_sampler(others().chain(selectors).next().copied(), flow, template));
        }
        // One that is not announced may sample too. A default would contradict those that are.
        if !others().all(is_announced) {
            return declared.sampling;
        }
        let rates = others().map(|&id| self.of_sampler(Some(id), flow, template));
        declared.rate(rates.reduce(|first, second| first?.then(second?)).flatten())
    }

    fn of_sampler(&self, named: Option<u64>, flow: &Fields, template: u16) -> Option<Rate> {
        let is_egress = flow.number(&[Field::FlowDirection]) == Some(EGRESS);
        let interface = if is_egress { flow.out_interface() } else { flow.in_interface() };
        let fitting =
            || self.candidates.iter().filter_map(|it| Some((it.fit(flow, named, interface, template)?, it)));
        let (fit, best) = fitting().max_by_key(|&(fit, it)| (fit, it.sampler.announced))?;
        // The flows of that sampler may not have come yet.
        let may_be_another_sampler =
            best.can_be_named && best.sampler.scope.id.unwrap_or(0) != 0 && !fit.is_its_sampler;
        let is_sure = (!may_be_another_sampler || fit.is_its_interface)
            && (!self.is_incomplete || fit.is_its_sampler || fit.is_its_interface)
            && !fitting().any(|(as_well, other)| as_well == fit && other.contradicts(best));
        best.sampler.rate.filter(|_| is_sure)
    }
}

impl Candidate<'_> {
    fn fit(&self, flow: &Fields, named: Option<u64>, interface: Option<u32>, template: u16) -> Option<Fit> {
        let scope = self.sampler.scope;
        let fit = Fit {
            is_its_sampler: named.is_some() && scope.id == named,
            is_its_template: scope.template == Some(template),
            is_its_interface: interface.is_some() && scope.interface == interface,
            its_parts: self.sampler.claim.parts.named_by(flow)?,
            origin: self.origin,
            is_for_all_interfaces: scope.interface.is_none(),
            is_of_no_sampler: scope.id.is_none(),
        };
        let sampler_may_do = fit.is_of_no_sampler
            || named.unwrap_or(0) == 0
                && !self.sampler.claim.is_named
                && (self.origin > Origin::OnlyOptions || fit.is_its_interface);
        // softflowd gives its one rate the scope of an interface that its flows do not name.
        let are_two = [interface, scope.interface].iter().all(|it| it.unwrap_or(0) != 0);
        let interface_may_do = fit.is_its_interface
            || fit.is_for_all_interfaces
            || self.origin >= Origin::SameSource && !are_two;
        let template_may_do = fit.is_its_template || scope.template.is_none();
        (template_may_do && (fit.is_its_sampler || sampler_may_do && interface_may_do)).then_some(fit)
    }

    /// A rate does not contradict a later one for the same scope, nor one that has long been repeated without it.
    fn contradicts(&self, later: &Self) -> bool {
        (self.domain, self.sampler.scope, &self.sampler.claim.parts)
            != (later.domain, later.sampler.scope, &later.sampler.claim.parts)
            && later.sampler.announced < self.sampler.announced + REPLACES_AFTER
            && !self.sampler.rate.zip(later.sampler.rate).is_some_and(|(this, later)| this.agrees_with(later))
    }
}
