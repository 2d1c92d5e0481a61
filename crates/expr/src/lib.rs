//! Scalar expressions, in a form of our own that is typed, small, and stable on the wire.
//!
//! DataFusion's serialised plans change between versions and need a session to come back to life.
//! An [`Expr`] needs nothing: it is evaluated as it stands. Operands have already been coerced, so
//! there are no typing rules here, and no SQL: `sql` makes these from what it has bound.

mod address;
mod arithmetic;
mod calendar;
mod cast;
mod constant;
mod decimal;
mod depends;
mod error;
mod evaluate;
pub mod functions;
mod interval;
mod like;
mod limits;
mod map;
mod numeric;
pub mod quotient;
mod rows;
mod spelling;
mod steady;
mod subnet;
mod substitute;
mod time_zone;
mod types;
mod unit;
pub mod words;
mod zone;

use layout::{ColumnId, HOUR, Table};
use serde::{Deserialize, Serialize};

pub use self::address::show_addresses;
pub use self::address::{Address, Inside};
pub use self::calendar::{lacks_zone, to_the_microsecond, without_offset};
pub use self::cast::{compact, conform, logical};
pub use self::cast::{comparable, distinguishable};
pub use self::depends::AddressBits;
pub use self::error::{Error, Result};
pub use self::evaluate::{Frame, Source, holds};
pub use self::functions::{argument_type, field_has_fraction, is_inside};
pub use self::interval::Interval;
pub use self::limits::{MAX_DEPTH, check_expressions, checkpoint};
pub use self::map::Map;
pub use self::map::{Index, KeyColumns, MapName, PrefixList, Search, Sought, push_address};
pub use self::numeric::{Numeric, Numerics};
pub use self::steady::Clock;
pub use self::subnet::Subnet;
pub use self::time_zone::TimeZone;
pub use self::types::ValueType;
pub use self::zone::{ZoneClocks, aligned_since, is_utc};

const SECOND: i64 = 1_000_000;
const MINUTE: i64 = 60 * SECOND;
pub const DAY: i64 = 24 * HOUR;

/// The pattern and the replacement that drop a time's digits below the microsecond.
const CUT: [&str; 2] = ["([.][0-9]{6})[0-9]+", r"\1"];

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Expr {
    pub ty: ValueType,
    pub node: Node,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Node {
    Column(ColumnId),
    Literal(Literal),
    Apply(Op, Vec<Expr>),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Literal {
    Null,
    /// As a column stores it: 0 or 1, an unscaled decimal, days, microseconds, or a double's bits.
    Number(i128),
    Text(String),
    Interval {
        months: i32,
        days: i32,
        nanos: i64,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Op {
    Compare(Comparison),
    Arithmetic(Arithmetic),
    /// Of any number of operands, from left to right.
    And,
    Or,
    Not,
    IsNull,
    Negate,
    Cast {
        or_null: bool,
    },
    /// Pairs of a condition and its result, then the result if no condition holds.
    Case,
    Coalesce,
    /// The first operand, or NULL if it equals the second.
    NullIf,
    /// The operand that is not NULL and is [`Comparison::Greater`], or `Less`, than the others.
    Extreme(Comparison),
    /// Whether the first operand equals one of the others.
    In,
    Like {
        ignore_case: bool,
    },
    Concat,
    /// Rounds a timestamp down to `origin` plus a multiple of `width`, in microseconds.
    Floor {
        width: i64,
        origin: i64,
    },
    /// The two arguments of an aggregate, which only some kinds of measure can take. It has the first's type.
    Pair,
    /// One of [`functions`].
    Call(String),
    /// A subquery's value, and how many rows it gave. More than one is an error.
    Only,
    /// The map's value for the key that the operands make, or NULL.
    Lookup(Map),
    /// All its operands as one string: see [`rows`]. If `or_null`, a NULL among them makes it NULL.
    Row {
        or_null: bool,
    },
    /// Whether a [`Op::Row`] equals one of those in the second operand, where they stand one after the other.
    InRows,
    /// Its operand, or NULL in the rows whose values make that fail.
    OrNull,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Comparison {
    Equal,
    NotEqual,
    Less,
    AtMost,
    Greater,
    AtLeast,
    Distinct,
    NotDistinct,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Arithmetic {
    Add,
    Subtract,
    Multiply,
    Divide,
    Remainder,
    BitAnd,
    BitOr,
    BitXor,
    ShiftLeft,
    ShiftRight,
}

impl Comparison {
    /// The same test with its operands swapped.
    pub fn flipped(self) -> Self {
        match self {
            Self::Less => Self::Greater,
            Self::AtMost => Self::AtLeast,
            Self::Greater => Self::Less,
            Self::AtLeast => Self::AtMost,
            symmetric => symmetric,
        }
    }
}

impl Expr {
    pub fn column(table: &Table, id: ColumnId) -> Self {
        Self { ty: table.schema.column(id).ty.into(), node: Node::Column(id) }
    }

    pub fn literal(ty: ValueType, literal: Literal) -> Self {
        Self { ty, node: Node::Literal(literal) }
    }

    pub fn apply(ty: ValueType, op: Op, operands: Vec<Self>) -> Self {
        Self { ty, node: Node::Apply(op, operands) }
    }

    pub fn pair(self, second: Self) -> Self {
        Self::apply(self.ty, Op::Pair, vec![self, second])
    }

    pub fn as_pair(&self) -> Option<(&Self, &Self)> {
        match (&self.node, self.operands()) {
            (Node::Apply(Op::Pair, _), [first, second]) => Some((first, second)),
            _ => None,
        }
    }

    pub fn cast(self, ty: ValueType) -> Self {
        match self.node {
            _ if self.ty == ty => self,
            Node::Literal(Literal::Null) => Self { ty, ..self },
            _ => self.converted(ty, false),
        }
    }

    /// A cast, even to its own type. Text that becomes a timestamp loses its digits below the microsecond, as in an append.
    pub fn converted(self, ty: ValueType, or_null: bool) -> Self {
        let is_read_as_time = (self.ty, ty) == (ValueType::Varchar, ValueType::Timestamp);
        let operand = if is_read_as_time { self.cut_at_the_microsecond() } else { self };
        Self::apply(ty, Op::Cast { or_null }, vec![operand])
    }

    /// [`Op::Cast`] rounds, and must go on doing so for the rollups that have stored its values. So the digits go before it.
    fn cut_at_the_microsecond(self) -> Self {
        let text = |text: &str| Self::literal(ValueType::Varchar, Literal::Text(text.into()));
        if let Some(constant) = self.as_text() {
            return text(&to_the_microsecond(constant));
        }
        // So it is in a rollup that has been written back as SQL.
        if self.uncut_time().is_some() {
            return self;
        }
        let operands = [self].into_iter().chain(CUT.map(text)).collect();
        Self::apply(ValueType::Varchar, Op::Call("regexp_replace".into()), operands)
    }

    /// What it [cuts](Self::cut_at_the_microsecond), if that is what it does.
    fn uncut_time(&self) -> Option<&Self> {
        match self.as_call()? {
            ("regexp_replace", [text, old, new]) if [old, new].map(Self::as_text) == CUT.map(Some) => {
                Some(text)
            }
            _ => None,
        }
    }

    pub fn negated_if(self, negated: bool) -> Self {
        if negated { Self::apply(ValueType::Boolean, Op::Not, vec![self]) } else { self }
    }

    /// The columns that it reads, in order, each once.
    pub fn columns(&self) -> Vec<ColumnId> {
        let mut columns: Vec<_> = self.operands().iter().flat_map(Self::columns).collect();
        columns.extend(self.as_column());
        columns.sort_unstable();
        columns.dedup();
        columns
    }

    /// About how much memory it takes.
    pub fn bytes(&self) -> usize {
        self.own_bytes() + self.operands().iter().map(Self::bytes).sum::<usize>()
    }

    /// Likewise, without its operands.
    pub fn own_bytes(&self) -> usize {
        size_of::<Self>() + self.as_text().map_or(0, str::len)
    }

    pub fn as_column(&self) -> Option<ColumnId> {
        if let Node::Column(id) = self.node { Some(id) } else { None }
    }

    /// False only if no row can make it fail, so that it may see rows that a filter will drop.
    pub fn can_fail(&self) -> bool {
        let Node::Apply(op, operands) = &self.node else { return false };
        let itself = match (op, &operands[..]) {
            (Op::Cast { or_null }, [from]) => {
                let is_total =
                    matches!(self.ty, ValueType::Double | ValueType::Numeric) && from.ty.scale().is_some();
                !(*or_null || is_total || from.ty.widens_to(self.ty))
            }
            (Op::OrNull, _) => return false,
            (Op::Arithmetic(_) | Op::Negate | Op::Floor { .. } | Op::Only, _) => true,
            (Op::Call(name), _) => {
                !matches!(&**name, "lower" | "upper" | "starts_with" | "trim_scale" | "<<" | "<<=")
            }
            _ => false,
        };
        itself || operands.iter().any(Self::can_fail)
    }

    /// False only if its outermost operation gives equal values for an operand of 0.0 and one of -0.0.
    pub fn may_tell_zeros_apart(&self) -> bool {
        const BLIND: &str = "abs acos asin atan cbrt ceil cos cosh degrees exp float4 floor ln log log10 log2 numeric \
            power radians round sign sin sinh sqrt tan tanh to_timestamp trunc width_bucket * /";
        let is_blind = match &self.node {
            Node::Apply(Op::Call(name), _) => BLIND.split(' ').any(|blind| blind == name),
            _ => self.ty != ValueType::Varchar,
        };
        !is_blind && self.operands().iter().any(|operand| operand.ty == ValueType::Double)
    }

    pub fn operands(&self) -> &[Self] {
        if let Node::Apply(_, operands) = &self.node { operands } else { &[] }
    }

    /// A bare `NULL`, which takes the type that its place asks for.
    pub fn is_untyped_null(&self) -> bool {
        self.ty == ValueType::Boolean && self.node == Node::Literal(Literal::Null)
    }

    pub fn as_number(&self) -> Option<i128> {
        if let Node::Literal(Literal::Number(number)) = self.node { Some(number) } else { None }
    }

    pub fn as_text(&self) -> Option<&str> {
        if let Node::Literal(Literal::Text(text)) = &self.node { Some(text) } else { None }
    }

    /// The function's name, and its arguments.
    pub fn as_call(&self) -> Option<(&str, &[Self])> {
        if let Node::Apply(Op::Call(name), operands) = &self.node { Some((name, operands)) } else { None }
    }

    fn as_interval(&self) -> Option<Interval> {
        let Node::Literal(Literal::Interval { months, days, nanos }) = self.node else { return None };
        Some(Interval { months, days, micros: nanos / 1000 })
    }

    /// What lies under any casts that change no value.
    pub fn unwidened(&self) -> &Self {
        match (&self.node, self.operands()) {
            (Node::Apply(Op::Cast { .. }, _), [from]) if from.ty.widens_to(self.ty) => from.unwidened(),
            _ => self,
        }
    }
}
