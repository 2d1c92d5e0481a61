//! Which times a job's filters rule out, beyond its one range of time.
//!
//! A stripe that has only such times is not sought, so a query can leave a lost range out of the middle of a table. Whatever
//! is not understood here may be true, and rules nothing out.

use std::collections::BTreeMap;

use aggregate::Job;
use catalog::Run;
use expr::{Comparison, DAY, Expr, Literal, Node, Op, ValueType, ZoneClocks};
use layout::{ColumnId, StripeId, Summary};

use super::Wanted;
use crate::plan::Span;

/// A filter is tried on every stripe, so a larger one is passed over.
const MOST_BYTES: usize = 64 << 10;

pub(crate) struct TimeFilters<'a> {
    time: Option<ColumnId>,
    filters: Vec<&'a Expr>,
    zones: Zones<'a>,
}

/// The zones in which filters read the time, by name. Without its entry, a zone may be a day from UTC.
type Zones<'a> = BTreeMap<&'a str, Option<ZoneClocks>>;

/// What the filters were found to rule out of a round's stripes, so that none is tried again on the I/O thread.
#[derive(Default)]
pub(crate) struct RuledOut {
    /// The rows with no time, of any stripe.
    untimed: bool,
    /// The rows with a time, of these stripes. They are in order and apart.
    timed: Vec<Run>,
    /// Whether the last stripe that was tried is among those.
    is_in_a_run: bool,
}

impl RuledOut {
    pub fn by(filters: &TimeFilters) -> RuledOut {
        RuledOut { untimed: !filters.may_hold(None), ..RuledOut::default() }
    }

    /// Each of the round's stripes must be tried, in order of id.
    pub fn try_on(&mut self, stripe: &Wanted, filters: &TimeFilters) {
        let (id, time) = (stripe.name.id, stripe.summary.time);
        let is_out = !filters.filters.is_empty() && time.is_none_or(|time| !filters.may_hold(Some(time)));
        match self.timed.last_mut() {
            Some(run) if is_out && self.is_in_a_run => run.last = id,
            _ if is_out => self.timed.push(id.into()),
            _ => {}
        }
        self.is_in_a_run = is_out;
    }

    pub fn has_all_of(&self, stripe: &Wanted) -> bool {
        self.has_timed_of(stripe.name.id) && (self.untimed || !stripe.summary.untimed)
    }

    /// A stripe's span of time, and `None` for its rows with no time, unless they are ruled out.
    pub fn spans_left(&self, stripe: &Wanted) -> impl Iterator<Item = Option<Span>> + use<> {
        let Summary { time, untimed, .. } = stripe.summary;
        let timed = time.filter(|_| !self.has_timed_of(stripe.name.id));
        timed.map(Some).into_iter().chain((untimed && !self.untimed).then_some(None))
    }

    fn has_timed_of(&self, id: StripeId) -> bool {
        Run::find(&self.timed, |&run| run, id).is_some()
    }
}

/// What is known of an expression in all of some rows. False is 0, and true is 1.
#[derive(Clone, Copy, PartialEq)]
enum Known {
    Null,
    /// It is never NULL, and within these ends.
    Within(i128, i128),
    Nothing,
}

const FALSE: Known = Known::Within(0, 0);
const TRUE: Known = Known::Within(1, 1);

impl<'a> TimeFilters<'a> {
    pub fn of(job: &'a Job, time: Option<ColumnId>) -> Self {
        let may_tell = |filter: &&Expr| {
            filter.bytes() <= MOST_BYTES && time.is_some_and(|time| filter.columns().contains(&time))
        };
        let (filters, mut zones) = (Vec::from_iter(job.filters.iter().filter(may_tell)), Zones::new());
        filters.iter().for_each(|filter| read_zones(filter, &mut zones));
        Self { time, filters, zones }
    }

    /// The time that it takes to try them grows with this.
    pub fn bytes(&self) -> usize {
        self.filters.iter().map(|filter| filter.bytes()).sum()
    }

    /// For any row within a span, or else for one with no time.
    pub fn may_hold(&self, span: Option<Span>) -> bool {
        // Most spans are too far from any edge for a zone's offset to matter, and that is slow to find.
        let know = |filter| match self.know(filter, span, &Zones::new()) {
            Known::Nothing if !self.zones.is_empty() => self.know(filter, span, &self.zones),
            known => known,
        };
        self.filters.iter().all(|&filter| !matches!(know(filter), FALSE | Known::Null))
    }

    fn know(&self, expr: &Expr, span: Option<Span>, zones: &Zones) -> Known {
        let (op, operands) = match &expr.node {
            Node::Column(column) if Some(*column) == self.time => {
                return span.map_or(Known::Null, |(lo, hi)| Known::Within(lo.into(), hi.into()));
            }
            Node::Literal(Literal::Null) => return Known::Null,
            &Node::Literal(Literal::Number(value))
                if matches!(expr.ty, ValueType::Timestamp | ValueType::Date | ValueType::Boolean) =>
            {
                return Known::Within(value, value);
            }
            Node::Apply(op, operands) => (op, &operands[..]),
            _ => return Known::Nothing,
        };
        let know = |operand| self.know(operand, span, zones);
        let are_alike = operands.iter().all(|operand| operand.ty == operands[0].ty);
        match (op, operands) {
            (Op::Or, _) => Known::any(operands.iter().map(know)),
            (Op::And, _) => Known::any(operands.iter().map(|it| know(it).negated())).negated(),
            (Op::Not, [test]) => know(test).negated(),
            (Op::IsNull, [value]) => match know(value) {
                Known::Null => TRUE,
                Known::Within(..) => FALSE,
                Known::Nothing => Known::Nothing,
            },
            (&Op::Compare(how), [left, right]) if are_alike => know(left).compared(how, know(right)),
            (Op::In, [value, list @ ..]) if are_alike => {
                let value = know(value);
                Known::any(list.iter().map(|it| value.compared(Comparison::Equal, know(it))))
            }
            (Op::Cast { .. }, [time]) if (time.ty, expr.ty) == (ValueType::Timestamp, ValueType::Date) => {
                know(time).map(|time| time.div_euclid(DAY.into()))
            }
            _ if let Some((time, drift)) = expr.drift() => match know(time) {
                Known::Within(lo, hi) => shown_during(expr, zones, lo, hi)
                    .unwrap_or(Known::Within(lo - i128::from(drift), hi + i128::from(drift))),
                other => other,
            },
            _ => Known::Nothing,
        }
    }
}

/// The zone, if it is what one's clocks show at an instant.
fn zone_of(expr: &Expr) -> Option<&str> {
    if let ("local_time", [zone, _]) = expr.as_call()? { zone.as_text() } else { None }
}

fn read_zones<'a>(expr: &'a Expr, zones: &mut Zones<'a>) {
    if let Some(name) = zone_of(expr) {
        zones.entry(name).or_insert_with(|| ZoneClocks::of(name));
    }
    expr.operands().iter().for_each(|operand| read_zones(operand, zones));
}

/// If `expr` reads the clocks of one of these `zones`, at instants from `lo` to `hi`.
fn shown_during(expr: &Expr, zones: &Zones, lo: i128, hi: i128) -> Option<Known> {
    let clocks = zones.get(zone_of(expr)?)?.as_ref()?;
    let (lo, hi) = clocks.shown_during(lo.try_into().ok()?, hi.try_into().ok()?)?;
    Some(Known::Within(lo.into(), hi.into()))
}

impl Known {
    /// The function must never fall.
    fn map(self, rising: impl Fn(i128) -> i128) -> Self {
        if let Self::Within(lo, hi) = self { Self::Within(rising(lo), rising(hi)) } else { self }
    }

    fn negated(self) -> Self {
        if let Self::Within(lo, hi) = self { Self::Within(1 - hi, 1 - lo) } else { self }
    }

    fn any(tests: impl Iterator<Item = Self>) -> Self {
        tests.fold(FALSE, |so_far, test| match (so_far, test) {
            (TRUE, _) | (_, TRUE) => TRUE,
            (FALSE, other) | (other, FALSE) => other,
            (Self::Null, Self::Null) => Self::Null,
            _ => Self::Nothing,
        })
    }

    fn compared(self, how: Comparison, other: Self) -> Self {
        let less = |left, right| match (left, right) {
            (Self::Null, _) | (_, Self::Null) => Self::Null,
            (Self::Within(_, hi), Self::Within(lo, _)) if hi < lo => TRUE,
            (Self::Within(lo, _), Self::Within(_, hi)) if lo >= hi => FALSE,
            _ => Self::Nothing,
        };
        let (less, greater) = (less(self, other), less(other, self));
        let differs = Self::any([less, greater].into_iter());
        match how {
            Comparison::Less => less,
            Comparison::AtLeast => less.negated(),
            Comparison::Greater => greater,
            Comparison::AtMost => greater.negated(),
            Comparison::NotEqual => differs,
            Comparison::Equal => differs.negated(),
            Comparison::Distinct | Comparison::NotDistinct => Self::Nothing,
        }
    }
}
