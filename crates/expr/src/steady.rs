//! Which operations give one value for all the times in a bucket, so that a rollup can stand in for the rows.

use layout::ColumnId;

use crate::unit::Unit;
use crate::{Comparison, DAY, Expr, Node, Op, ValueType};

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
            _ => return None,
        };
        let (read, zone) = match (&read.node, read.operands(), zone) {
            (Node::Apply(Op::Call(name), _), [zone, read], None) if name == "local_time" => {
                (read, Some(zone))
            }
            _ => (read, zone),
        };
        let clock = zone.map_or(Some(Clock::Utc), |zone| zone.as_text().map(Clock::Zone));
        clock.filter(|_| read.as_column() == Some(time) && grain % width == 0)
    }

    /// The same, with every column that it reads replaced by this one.
    pub fn reading(&self, column: ColumnId) -> Self {
        match &self.node {
            Node::Column(_) => Self { ty: self.ty, node: Node::Column(column) },
            Node::Literal(_) => self.clone(),
            Node::Apply(op, operands) => {
                Self::apply(self.ty, op.clone(), operands.iter().map(|each| each.reading(column)).collect())
            }
        }
    }
}
