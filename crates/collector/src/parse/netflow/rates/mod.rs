//! Which of an exporter's announced rates is that of a flow.
//!
//! The rate whose scope fits the flow best is taken. The rate is unknown if two fit equally well and differ, if the best
//! is out of date, or if the exporter has promised a rate and not sent it. A flow is taken as unsampled only if nothing
//! says otherwise.

mod forms;
mod parts;
mod samplers;

use std::collections::BTreeSet;

use self::samplers::Sampler;
pub use self::samplers::{Claim, Samplers};
use super::fields::{Field, Fields};
use super::stream::{Context, Stream};
use super::{LIFETIME, MINUTE, Moment};
use crate::rate::{Announced, Rate};

/// An exporter that samples has announced its rate within this time. One that has not is taken not to sample.
pub const PATIENCE: Moment = 60 * MINUTE;
/// Cisco's routers send the template for their table of samplers even if the table is empty. By default they send a table that
/// has samplers every ten minutes. A flow that names a sampler waits for that sampler's rate, however long it takes.
const PATIENCE_WITH_A_TABLE: Moment = 11 * MINUTE;
const OF_A_SAMPLER: [Field; 2] = [Field::SelectorId, Field::SamplerId];
/// What an exporter that does not sample may give as a flow's sampler.
pub const UNSAMPLED: [Option<u64>; 2] = [None, Some(0)];
const EGRESS: u8 = 1;

/// Where a rate was announced, seen from the stream of a flow. The nearest is last.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Origin {
    /// Under a source id that sends no flows, as IOS XE does.
    OnlyOptions,
    /// Under source id 0, which stands for no part in particular.
    WholeDevice,
    /// For the flow's source id, but by another stream.
    SameSource,
    Own,
}

struct Candidate<'a> {
    sampler: &'a Sampler,
    origin: Origin,
    /// The source id that announced it.
    domain: u32,
    /// False if it is out of date, or may be that of another exporter at the same address.
    is_current: bool,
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
    is_current: bool,
}

/// The rates that may bear on the flows of one stream.
pub struct Rates<'a> {
    candidates: Vec<Candidate<'a>>,
    /// The nearest stream that has sent a template for a rate, and no rate yet.
    awaited: Option<Origin>,
    /// Whether some rates were not kept, for lack of room.
    is_incomplete: bool,
    /// Whether the exporter has a table of samplers, and none of its flows says which sampler is its own.
    has_unclaimed_samplers: bool,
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

pub fn sampler_of(flow: &Fields) -> Option<u64> {
    flow.number(&OF_A_SAMPLER)
}

fn origin(stream: &Stream, other: &Stream) -> Option<Origin> {
    let has_flows = other.has_flows();
    if stream.is(other) {
        Some(Origin::Own)
    } else if stream.is_set_up_unlike(other) {
        None
    } else if stream.has_source_of(other) {
        let is_another_program =
            has_flows && other.heard > stream.began && !stream.may_take_turns_with(other);
        (!is_another_program).then_some(Origin::SameSource)
    } else if other.version != stream.version {
        None
    } else if other.domain == 0 {
        Some(Origin::WholeDevice)
    } else {
        (!has_flows).then_some(Origin::OnlyOptions)
    }
}

/// Until when a rate is awaited from a stream that has sent only its template.
fn awaited_until(stream: &Stream) -> Option<Moment> {
    let promises = stream
        .templates
        .of_options()
        .filter(|it| stream.samplers.is_empty() && it.has_any(&forms::OF_A_RATE));
    promises
        .map(|it| it.first_sent + if it.has_any(&OF_A_SAMPLER) { PATIENCE_WITH_A_TABLE } else { PATIENCE })
        .max()
}

impl<'a> Rates<'a> {
    pub fn of(stream: &'a Stream, others: &'a [Stream], now: Moment) -> Self {
        let all = || others.iter().chain([stream]);
        let (mut candidates, mut awaited, mut is_incomplete) = (Vec::new(), None, false);
        // A source that has been waited for in vain is not waited for again on another port.
        let in_vain = all().filter(|it| awaited_until(it).is_some_and(|until| until <= now));
        let in_vain = BTreeSet::from_iter(in_vain.map(|it| it.domain));
        let has_the_field = |it: &Stream| it.templates.of_flows().any(|it| it.has_any(&OF_A_SAMPLER));
        let can_be_named = all().filter(|it| stream.has_source_of(it)).any(has_the_field);
        for other in all() {
            let origin = origin(stream, other);
            if awaited_until(other).is_some() && !in_vain.contains(&other.domain) {
                awaited = awaited.max(origin);
            }
            is_incomplete |= origin.and(other.samplers.overflowed).is_some_and(|then| now < then + LIFETIME);
            let is_as_fresh_as_its_templates = stream.is(other) && stream.sends_rates_with_templates();
            let may_be_another_exporter = stream.has_source_of(other)
                && !stream.shares_count_with(other)
                && !other.sends_only_options();
            for sampler in &other.samplers.all {
                let origin = match sampler.scope.domain.filter(|&domain| domain != other.domain) {
                    Some(domain) if domain == stream.domain => Some(Origin::SameSource),
                    Some(domain) if origin != Some(Origin::Own) || all().any(|it| it.domain == domain) => {
                        None
                    }
                    _ => origin,
                };
                let is_from_before_a_restart = sampler.announced < other.began || stream.replaces(other);
                let lapsed = sampler.lapses().filter(|&lapses| lapses < now && !is_as_fresh_as_its_templates);
                let ended = is_from_before_a_restart.then_some(other.began).or(lapsed);
                let wait = if is_from_before_a_restart { sampler.wait_after_a_restart() } else { PATIENCE };
                if ended.is_none_or(|ended| now < ended.max(stream.began) + wait) {
                    let (domain, is_current) = (other.domain, ended.is_none() && !may_be_another_exporter);
                    candidates.extend(origin.map(|origin| Candidate {
                        sampler,
                        origin,
                        domain,
                        is_current,
                        can_be_named,
                    }));
                }
            }
        }
        let has_unclaimed_samplers =
            candidates.iter().any(|it| it.sampler.scope.id.is_some()) && !all().any(has_the_field);
        Self { candidates, awaited, is_incomplete, has_unclaimed_samplers }
    }

    pub fn of_flow(&self, flow: &Fields, template: u16) -> Announced {
        let own = forms::in_flow(flow);
        if own != Announced::Nothing {
            return own;
        }
        self.announced_for(flow, sampler_of(flow), template)
    }

    fn announced_for(&self, flow: &Fields, named: Option<u64>, template: u16) -> Announced {
        let is_egress = flow.number(&[Field::FlowDirection]) == Some(EGRESS);
        let interface = if is_egress { flow.out_interface() } else { flow.in_interface() };
        let fitting =
            || self.candidates.iter().filter_map(|it| Some((it.fit(flow, named, interface, template)?, it)));
        let Some((fit, best)) = fitting().max_by_key(|&(fit, it)| (fit, it.sampler.announced)) else {
            return if self.may_be_sampled(named) { Announced::Unknown } else { Announced::Nothing };
        };
        // The flows of that sampler may not have come yet.
        let may_be_another_sampler =
            best.can_be_named && best.sampler.scope.id.unwrap_or(0) != 0 && !fit.is_its_sampler;
        let is_sure = fit.is_current
            && (!may_be_another_sampler || fit.is_its_interface)
            && (!self.is_incomplete || fit.is_its_sampler || fit.is_its_interface)
            && !fitting().any(|(as_well, other)| as_well == fit && other.contradicts(best));
        best.sampler.rate.filter(|_| is_sure).map_or(Announced::Unknown, Announced::Rate)
    }

    /// Whether a flow of the stream that says nothing of itself but its sampler would be taken as sampled, or be dropped.
    pub fn show_sampling(&self, stream: &Stream, named: Option<u64>) -> bool {
        let borrowed = (!stream.has_flows()).then_some(0);
        let mut templates = stream.templates.of_flows().map(|it| it.number).chain(borrowed);
        templates.any(|template| match self.announced_for(&Fields::default(), named, template) {
            Announced::Rate(rate) => !rate.agrees_with(Rate::UNSAMPLED),
            announced => announced != Announced::Nothing,
        })
    }

    /// Of a flow that no rate fits. Exporters that do not sample name no sampler, or sampler 0.
    fn may_be_sampled(&self, named: Option<u64>) -> bool {
        let any = |test: fn(&Candidate) -> bool| self.candidates.iter().any(test);
        // The rate of its own template, interface or line card may have been lost on the way.
        let has_rates_for_others =
            any(|Candidate { sampler: Sampler { scope, claim, .. }, origin, .. }| {
                let is_for_a_part =
                    scope.id.is_none() && (scope.interface.is_some() || !claim.parts.is_empty());
                // Under source id 0, such a rate is that of a probe on the same machine.
                scope.template.is_some() || is_for_a_part && *origin != Origin::WholeDevice
            });
        let expects_a_rate = match named {
            None => {
                self.awaited.is_some()
                    || self.has_unclaimed_samplers
                    || any(|it| it.origin > Origin::OnlyOptions && it.sampler.scope.id.is_some())
            }
            Some(0) => self.awaited > Some(Origin::OnlyOptions),
            Some(_) => true,
        };
        expects_a_rate || has_rates_for_others || self.is_incomplete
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
            is_current: self.is_current,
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
            && later.sampler.announced < self.sampler.announced + PATIENCE
            && !self.sampler.rate.zip(later.sampler.rate).is_some_and(|(this, later)| this.agrees_with(later))
    }
}
