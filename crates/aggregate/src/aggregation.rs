//! An aggregate query as SQL sees it.

use std::fmt;

use arrow::array::ArrayRef;
use arrow::datatypes::i256;
use expr::words::canonical;
use expr::{Expr, ValueType};
use layout::TableId;

use crate::state::frequent::MOST_WANTED;
use crate::{Error, Result, Statistic};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Aggregation {
    pub table: TableId,
    /// The conjuncts of the `WHERE`.
    pub filter: Vec<Expr>,
    pub keys: Vec<Expr>,
    pub aggregates: Vec<Aggregate>,
    pub wanted: Wanted,
}

/// Which of the groups are needed, so that the root can drop the others as they arrive. Its expressions read the keys
/// and then the aggregates, as columns from 0.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Wanted {
    pub having: Option<Expr>,
    /// Further columns, only to sort by.
    pub formulas: Vec<Expr>,
    /// Among the groups that pass `having`.
    pub top: Option<Top>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Aggregate {
    pub function: Function,
    /// Only `count(*)` has none. Two are an [`Op::Pair`](crate::Op::Pair).
    pub argument: Option<Expr>,
    pub filter: Option<Expr>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Function {
    Count,
    CountDistinct,
    Sum,
    Avg,
    Min,
    Max,
    VarPop,
    VarSamp,
    StddevPop,
    StddevSamp,
    QuantileDisc(Fraction),
    ApproxQuantile(Fraction),
    ApproxCountDistinct,
    /// So many of the heaviest values, as JSON: `[{"value": "web", "weight": 120}, ...]`.
    ApproxTopK(u32),
    PercentileCont(Percentile),
    /// The most frequent value. Of several, the first in this order.
    Mode {
        descending: bool,
    },
    BitAnd,
    BitOr,
    /// `string_agg(DISTINCT ...)` of strings and a constant separator, in this order.
    StringAgg {
        descending: bool,
    },
    /// Of doubles `y` and `x`.
    Regression(Statistic),
    /// A value from the row where a second is least or greatest. Of rows that tie, the one whose value is so too.
    Pick(Pick),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Pick {
    pub greatest: bool,
    /// Whether rows with no value are left out, as by `arg_max` but not by `last`.
    pub needs_value: bool,
    /// The same for the second. Where such rows count, they sort last.
    pub needs_order: bool,
}

/// How far through the values a continuous percentile lies. It is a double, and rounds as in PostgreSQL.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Percentile {
    bits: u64,
    descending: bool,
}

impl Percentile {
    pub const MEDIAN: Self = Self { bits: 0.5f64.to_bits(), descending: false };

    pub fn new(fraction: f64, descending: bool) -> Result<Self> {
        match (0.0..=1.0).contains(&fraction) {
            true => Ok(Self { bits: fraction.to_bits(), descending }),
            false => Err(Error::Invalid("a percentile must be from 0 to 1".into())),
        }
    }

    fn place(self, count: u64) -> f64 {
        f64::from_bits(self.bits) * (count - 1) as f64
    }

    /// The ranks, from 1 for the least, of the two values that it lies between. They may be the same.
    pub fn neighbours(self, count: u64) -> Option<[u64; 2]> {
        let rank = |place: f64| if self.descending { count - place as u64 } else { place as u64 + 1 };
        (count > 0).then(|| [self.place(count).floor(), self.place(count).ceil()].map(rank))
    }

    /// Given the values of its [neighbours](Self::neighbours).
    pub fn interpolate(self, count: u64, [before, after]: [f64; 2]) -> f64 {
        let share = self.place(count).fract();
        canonical(if share == 0.0 { before } else { before + (after - before) * share })
    }
}

impl fmt::Display for Percentile {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}{}", f64::from_bits(self.bits), if self.descending { " from the top" } else { "" })
    }
}

/// An exact decimal from 0 to 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Fraction {
    digits: u128,
    scale: u8,
    /// It came from a double whose last digits are a rounding's, as those of `5 / 6.0` are.
    is_rounded: bool,
}

/// Only the first `limit` groups in this order are needed. Of those that tie, the least keys come first.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Top {
    pub order: Vec<Sort>,
    pub limit: usize,
    /// Also keep the groups that tie with the last, because the caller sorts by more than `order`.
    pub with_ties: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Sort {
    /// Counts the keys, then the aggregates, then [`Wanted::formulas`].
    pub column: usize,
    pub descending: bool,
    pub nulls_first: bool,
}

/// The keys, then the aggregates.
#[derive(Clone, Debug)]
pub struct Finished {
    pub rows: usize,
    pub columns: Vec<ArrayRef>,
    pub bounds: Vec<Option<Bound>>,
}

/// Each value is within `error` of the truth, with probability at least `confidence`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Bound {
    pub kind: BoundKind,
    pub error: f64,
    pub confidence: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BoundKind {
    Relative,
    Absolute,
}

impl Fraction {
    /// `digits / 10^scale`.
    pub fn new(digits: i128, scale: u8) -> Result<Self> {
        match (u128::try_from(digits), 10u128.checked_pow(scale.into())) {
            (Ok(digits), Some(one)) if digits <= one => Ok(Self { digits, scale, is_rounded: false }),
            _ => Err(Error::Invalid("a quantile must be a constant from 0 to 1".into())),
        }
    }

    /// A double means its shortest decimal digits: 0.1, not the binary fraction just above it.
    pub fn of_double(double: f64) -> Result<Self> {
        let text = double.to_string();
        let places = text.split_once('.').map_or(0, |(_, places)| places.len());
        let digits = text.replace('.', "").parse().unwrap_or(-1);
        let scale = u8::try_from(places).ok().filter(|&scale| scale <= 38).ok_or(Error::TooManyDigits)?;
        let exact = Self::new(digits, scale)?;
        Ok(Self { is_rounded: digits >= 10i128.pow(f64::DIGITS), ..exact })
    }

    /// `max(1, ceil(self * count))`, unless there are no values.
    pub fn rank(self, count: u64) -> Option<u64> {
        // The product of doubles rounds those digits away again, as it does in PostgreSQL.
        if self.is_rounded && count > 0 {
            let double: f64 = self.to_string().parse().expect("it is written as a number");
            return Some(((double * count as f64).ceil() as u64).clamp(1, count));
        }
        let (product, one) =
            (i256::from_parts(self.digits, 0) * i256::from_i128(count.into()), 10i128.pow(self.scale.into()));
        let rank = (product + i256::from_i128(one - 1)) / i256::from_i128(one);
        (count > 0).then_some((rank.as_i128() as u64).max(1))
    }
}

impl fmt::Display for Fraction {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (one, places) = (10u128.pow(self.scale.into()), usize::from(self.scale));
        write!(f, "{}.{:0places$}", self.digits / one, self.digits % one)
    }
}

impl Function {
    /// The type of the result, or why the argument will not do.
    pub fn ty(self, argument: Option<ValueType>) -> Result<ValueType> {
        use ValueType::{BigInt, Decimal, Double};
        let refusal = |what: &dyn std::fmt::Display| Error::Unsupported(format!("{} of {what}", self.name()));
        match (self, argument) {
            (Self::Count, _) | (Self::CountDistinct | Self::ApproxCountDistinct, Some(_)) => Ok(BigInt),
            (_, None) => Err(refusal(&"*")),
            (Self::ApproxTopK(1..=MOST_WANTED), _) => Ok(ValueType::Varchar),
            (Self::ApproxTopK(_), _) => {
                Err(Error::Invalid(format!("approx_top_k needs a constant k from 1 to {MOST_WANTED}")))
            }
            (Self::Min | Self::Max | Self::QuantileDisc(_) | Self::Mode { .. } | Self::Pick(_), Some(ty)) => {
                Ok(ty)
            }
            (Self::BitAnd | Self::BitOr, Some(ty)) if ty.is_integer() => Ok(ty),
            (Self::StringAgg { .. }, Some(ty @ ValueType::Varchar)) => Ok(ty),
            (Self::BitAnd | Self::BitOr | Self::StringAgg { .. }, Some(ty)) => Err(refusal(&ty)),
            (Self::Regression(Statistic::Count), _) => Ok(BigInt),
            (_, Some(ty)) => match ty.scale() {
                Some(scale) if self == Self::Sum => Ok(Decimal { precision: 38, scale }),
                _ if ty == Double => Ok(Double),
                _ if !ty.is_exact() => Err(refusal(&ty)),
                _ if self.is_moment() => Ok(ValueType::Numeric),
                _ => Ok(Double),
            },
        }
    }

    /// Whether it is made of a sum, and perhaps a sum of squares.
    pub fn is_moment(self) -> bool {
        matches!(
            self,
            Self::Sum | Self::Avg | Self::VarPop | Self::VarSamp | Self::StddevPop | Self::StddevSamp
        )
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::Count | Self::CountDistinct => "count",
            Self::Sum => "sum",
            Self::Avg => "avg",
            Self::Min => "min",
            Self::Max => "max",
            Self::VarPop => "var_pop",
            Self::VarSamp => "var_samp",
            Self::StddevPop => "stddev_pop",
            Self::StddevSamp => "stddev_samp",
            Self::QuantileDisc(_) => "quantile_disc",
            Self::ApproxQuantile(_) => "approx_quantile",
            Self::ApproxCountDistinct => "approx_count_distinct",
            Self::ApproxTopK(_) => "approx_top_k",
            Self::PercentileCont(_) => "percentile_cont",
            Self::Mode { .. } => "mode",
            Self::BitAnd => "bit_and",
            Self::BitOr => "bit_or",
            Self::StringAgg { .. } => "string_agg",
            Self::Regression(statistic) => statistic.name(),
            Self::Pick(Pick { greatest, needs_value: true, .. }) => {
                ["arg_min", "arg_max"][usize::from(greatest)]
            }
            Self::Pick(Pick { greatest, .. }) => ["first", "last"][usize::from(greatest)],
        }
    }
}

impl Aggregate {
    pub fn ty(&self) -> Result<ValueType> {
        self.function.ty(self.argument.as_ref().map(|argument| argument.ty))
    }
}
