//! A rollup's definition at version 1, which commit f03f0682 wrote into the catalog. Never change these types.
//!
//! The names of functions in [`Op::Call`] are part of the format too.

use serde::{Deserialize, Serialize};

pub const VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
pub struct Definition {
    pub width: i64,
    pub keys: Vec<Expr>,
    pub measures: Vec<Measure>,
}

#[derive(Serialize, Deserialize)]
pub struct Measure {
    pub kind: Kind,
    pub argument: Option<Expr>,
    pub filter: Option<Expr>,
}

#[derive(Serialize, Deserialize)]
pub enum Kind {
    Count,
    Sum,
    Squares,
    Min,
    Max,
    LogBuckets,
    HyperLogLog,
    Frequencies,
    Ranks,
    Frequent,
    Distinct,
}

#[derive(Serialize, Deserialize)]
pub struct Expr {
    pub ty: ValueType,
    pub node: Node,
}

#[derive(Serialize, Deserialize)]
pub enum ValueType {
    Boolean,
    SmallInt,
    Int,
    BigInt,
    Decimal { precision: u8, scale: u8 },
    Double,
    Varchar,
    Date,
    Timestamp,
    Time,
    Interval,
    Inet,
    Cidr,
}

#[derive(Serialize, Deserialize)]
pub enum Node {
    Column(u16),
    Literal(Literal),
    Apply(Op, Vec<Expr>),
}

#[derive(Serialize, Deserialize)]
pub enum Literal {
    Null,
    Number(i128),
    Text(String),
    Interval { months: i32, days: i32, nanos: i64 },
}

#[derive(Serialize, Deserialize)]
pub enum Op {
    Compare(Comparison),
    Arithmetic(Arithmetic),
    And,
    Or,
    Not,
    IsNull,
    Negate,
    Cast { or_null: bool },
    Case,
    Coalesce,
    NullIf,
    Extreme(Comparison),
    In,
    Like { ignore_case: bool },
    Concat,
    Floor { width: i64, origin: i64 },
    Pair,
    Call(String),
    Only,
    Lookup(Vec<u8>),
    Row { or_null: bool },
    InRows,
    OrNull,
}

#[derive(Serialize, Deserialize)]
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

#[derive(Serialize, Deserialize)]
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
