//! Which operations give one value for all the times in a bucket, so that a rollup or a directory can stand in for the rows.

use layout::{ColumnId, HOUR};

use crate::functions::grain_of_pattern;
use crate::unit::Unit;
use crate::{Comparison, DAY, Expr, Node, Op, ValueType, aligned_since};

/// No zone is so far from UTC.
const MOST_OFFSET: i64 = 26 * HOUR;

/// The clocks by which an operation reads the time.
pub enum Clock<'a> {
    Utc,
    /// Its buckets are those of UTC only [since some time](super::aligned_since), if ever.
    Zone(&'a str),
}

impl Expr {
    /// If its own operation reads nothing but the column `time`, and has one value in each bucket of `width` by some
    /// clock: that clock. `width` must divide a day.
    pub fn steady_by(&self, time: ColumnId, width: i64) -> Option<Clock<'_>> {
        let Node::Apply(op, operands) = &self.node else { return None };
        let of_unit = |unit: &Self| unit.as_text()?.parse().ok().map(Unit::grain);
        let (read, zone, grain) = match (op, &operands[..]) {
            (Op::Floor { width: coarse, origin }, [read]) if origin % width == 0 => (read, None, *coarse),
            (Op::Cast { .. }, [read]) if self.ty == ValueType::Date => (read, None, DAY),
            (Op::IsNull, [read]) => (read, None, width),
            (Op::Compare(Comparison::Less | Comparison::AtLeast), [read, edge]) => {
                (read, None, edge.as_number()?.try_into().ok()?)
            }
            (Op::Call(name), [unit, read, zone @ ..]) if matches!(&**name, "date_trunc" | "date_part") => {
                (read, zone.first(), of_unit(unit)?)
            }
            (Op::Call(name), [span, read, zone @ ..]) if name == "time_bucket" => {
                (read, zone.first(), span.as_interval()?.length().try_into().ok()?)
            }
            (Op::Call(name), [read, pattern]) if name == "to_char" => {
                (read, None, grain_of_pattern(pattern.as_text()?)?)
            }
            _ => return None,
        };
        // A zone's clocks would be read at other times than the rows have.
        let read = if zone.is_none() { read.unshifted(width) } else { read };
        let (read, zone) = match (&read.node, read.operands(), zone) {
            (Node::Apply(Op::Call(name), _), [zone, read], None) if name == "local_time" => {
                (read, Some(zone))
            }
            _ => (read, zone),
        };
        let clock = zone.map_or(Some(Clock::Utc), |zone| zone.as_text().map(Clock::Zone));
        clock.filter(|_| read.as_column() == Some(time) && grain % width == 0)
    }

    /// The time that it is made from by adding constants, each of which takes a bucket of `width` to another.
    fn unshifted(&self, width: i64) -> &Self {
        match (&self.node, self.operands()) {
            (Node::Apply(Op::Call(name), _), [time, span])
                if matches!(&**name, "+" | "-")
                    && span.as_interval().is_some_and(|it| it.micros % width == 0) =>
            {
                time.unshifted(width)
            }
            _ => self,
        }
    }

    /// Whether its value stays the same when the column `time` is floored to the hour. A relay and its leads each work
    /// this out and must agree, so it never changes. [`Self::by_buckets`] brings other expressions into the forms that it knows.
    pub fn needs_only_hour_of(&self, time: ColumnId) -> bool {
        let Node::Apply(op, operands) = &self.node else { return self.as_column() != Some(time) };
        let is_time = |operand: &Self| operand.as_column() == Some(time);
        let coarse = match (op, &operands[..]) {
            (Op::Floor { width, origin }, [t]) => is_time(t) && width % HOUR == 0 && origin % HOUR == 0,
            (Op::Cast { .. }, [t]) => is_time(t) && self.ty == ValueType::Date,
            (Op::IsNull, [t]) => is_time(t),
            (Op::Compare(Comparison::Less | Comparison::AtLeast), [t, edge]) => {
                is_time(t) && edge.as_number().is_some_and(|edge| edge % i128::from(HOUR) == 0)
            }
            (Op::Call(name), [unit, t]) if matches!(&**name, "date_trunc" | "date_part") => {
                is_time(t) && unit.as_text().is_some_and(|unit| unit.parse().is_ok_and(Unit::is_whole_hours))
            }
            _ => false,
        };
        coarse || operands.iter().all(|operand| operand.needs_only_hour_of(time))
    }

    /// The same value, computed from the day or the hour of the column `time`, if that is all it needs and it does not say
    /// so yet. `has_rows_before` tells whether it will meet a row that is earlier than a time.
    pub fn by_buckets(&self, time: ColumnId, has_rows_before: &dyn Fn(i64) -> bool) -> Option<Self> {
        (!self.needs_only_hour_of(time)).then(|| self.floored(time, has_rows_before))?
    }

    fn floored(&self, time: ColumnId, has_rows_before: &dyn Fn(i64) -> bool) -> Option<Self> {
        if self.needs_only_hour_of(time) {
            return Some(self.clone());
        }
        let is_steady = |&width: &i64| match self.steady_by(time, width) {
            Some(Clock::Zone(zone)) => {
                aligned_since(zone, width).is_some_and(|since| !has_rows_before(since))
            }
            clock => clock.is_some(),
        };
        if let Some(width) = [DAY, HOUR].into_iter().find(is_steady) {
            let column = Self { ty: ValueType::Timestamp, node: Node::Column(time) };
            return Some(self.reading_from(&Self::apply(
                column.ty,
                Op::Floor { width, origin: 0 },
                vec![column],
            )));
        }
        let Node::Apply(op, operands) = &self.node else { return None };
        let operands = operands.iter().map(|operand| operand.floored(time, has_rows_before));
        Some(Self::apply(self.ty, op.clone(), operands.collect::<Option<_>>()?))
    }

    /// If it is a time that is never far from one of its operands, and NULL only where that is: the operand, and how far.
    pub fn drift(&self) -> Option<(&Self, i64)> {
        let Node::Apply(op, operands) = &self.node else { return None };
        match (op, &operands[..]) {
            (&Op::Floor { width, .. }, [time]) => Some((time, width)),
            (Op::Call(name), [zone, time]) if name == "local_time" => {
                zone.as_text().map(|_| (time, MOST_OFFSET))
            }
            (Op::Call(name), [unit, time, zone]) if name == "date_trunc" && zone.as_text().is_some() => {
                let one = unit.as_text()?.parse::<Unit>().ok()?.interval()?;
                Some((
                    time,
                    (i64::from(one.months) * 31 + i64::from(one.days)) * DAY + one.micros + MOST_OFFSET,
                ))
            }
            _ => None,
        }
    }

    /// The same, with the one column that it reads, a timestamp, replaced by this one.
    pub fn reading(&self, column: ColumnId) -> Self {
        self.reading_from(&Self { ty: ValueType::Timestamp, node: Node::Column(column) })
    }

    fn reading_from(&self, time: &Self) -> Self {
        match &self.node {
            Node::Column(_) => time.clone(),
            Node::Literal(_) => self.clone(),
            Node::Apply(op, operands) => Self::apply(
                self.ty,
                op.clone(),
                operands.iter().map(|each| each.reading_from(time)).collect(),
            ),
        }
    }
}
