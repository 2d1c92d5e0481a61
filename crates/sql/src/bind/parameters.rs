//! Finds the types that parameters need, for a client that asks before it sends their values.
//!
//! A client converts its values to the types that it is told, and cuts off the fraction of what it is told is an integer.
//! So a parameter is an integer only where PostgreSQL's would be.

use std::cell::RefCell;
use std::collections::BTreeMap;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{BinaryExpr, Expr, Operator, lit};
use expr::{ValueType, argument_type};
use itertools::Itertools;
use layout::Type;

use super::nodes::Nodes;
use super::{Binder, wrong};
use crate::syntax::parameter_place;
use crate::typing::{HUGEINT, Kind, TIMESTAMP, column_type};

/// It stands for a `NUMERIC`, which takes its digits from its value.
const NUMERIC: DataType = DataType::Decimal128(2, 1);

#[derive(Default)]
pub(crate) struct Unbound {
    /// By their places. Of two uses of one parameter, the first to be bound that calls for a type decides.
    pub types: RefCell<BTreeMap<usize, DataType>>,
    /// In the order in which PostgreSQL would come to them, which is not that of binding.
    uses: RefCell<Vec<Use>>,
    /// Those in windows' keys, which PostgreSQL comes to at the end of their `SELECT`.
    in_windows: RefCell<Vec<Use>>,
    /// The columns of a table that each fills by itself.
    filled: RefCell<BTreeMap<usize, Vec<Type>>>,
}

/// The place of a parameter, and the type that one use of it calls for.
pub(super) type Use = (usize, DataType);

impl Binder<'_> {
    pub(super) fn count_uses(&self) -> usize {
        self.unbound.map_or(0, |unbound| unbound.uses.borrow().len())
    }

    /// Takes out those that came after so many.
    pub(super) fn take_uses(&self, count: usize) -> Vec<Use> {
        self.unbound.map(|unbound| unbound.uses.borrow_mut().split_off(count)).unwrap_or_default()
    }

    /// For uses that PostgreSQL comes to later.
    pub(super) fn put_back_uses(&self, uses: Vec<Use>) {
        if let Some(unbound) = self.unbound {
            unbound.uses.borrow_mut().extend(uses);
        }
    }

    pub(super) fn move_uses_to_windows(&self, count: usize) {
        if let Some(unbound) = self.unbound {
            unbound.in_windows.borrow_mut().extend(self.take_uses(count));
        }
    }

    /// Takes those in windows' keys, and leaves `others` in their place.
    pub(super) fn swap_uses_in_windows(&self, others: Vec<Use>) -> Vec<Use> {
        self.unbound.map(|unbound| unbound.in_windows.replace(others)).unwrap_or_default()
    }
}

fn is_parameter(expr: &Expr) -> bool {
    matches!(expr, Expr::Placeholder(_))
}

impl Unbound {
    /// Notes a use, and gives the type that the parameter has.
    fn call_for(&self, place: usize, ty: &DataType) -> DataType {
        self.uses.borrow_mut().push((place, ty.clone()));
        self.types.borrow_mut().entry(place).or_insert_with(|| ty.clone()).clone()
    }

    pub(super) fn note_filled(&self, place: usize, column: Type) {
        self.filled.borrow_mut().entry(place).or_default().push(column);
    }

    /// Gives each that has no type yet that of the columns it fills, and says which did. If those differ it stays text.
    pub fn type_by_columns(&self) -> Vec<usize> {
        let (mut types, mut typed) = (self.types.borrow_mut(), Vec::new());
        for (place, columns) in self.filled.take() {
            if let (false, Ok(ty)) = (types.contains_key(&place), columns.into_iter().all_equal_value()) {
                types.insert(place, column_type(ty));
                typed.push(place);
            }
        }
        typed
    }

    /// What to bind the statement with again, if PostgreSQL would take a parameter for another number or another time.
    pub fn corrected(&self) -> Option<Self> {
        let types = self.types.borrow();
        // Of two with one key, the later stays.
        let mut firsts = BTreeMap::new();
        firsts.extend(self.uses.borrow().iter().rev().cloned());
        let is_time = |ty: &DataType| matches!(ty, DataType::Date32 | DataType::Timestamp(..));
        firsts.retain(|place, first| {
            let ty = &types[place];
            first != ty && (first.is_numeric() && ty.is_numeric() || is_time(first) && is_time(ty))
        });
        (!firsts.is_empty()).then(|| Self { types: firsts.into(), ..Self::default() })
    }
}

impl Nodes<'_> {
    /// Gives each parameter among a node's operands a value of the type that its place calls for.
    pub(super) fn fill_operands(&self, node: Expr) -> Result<Expr> {
        let mut operands = Vec::new();
        node.apply_children(|operand| {
            operands.push(operand);
            Ok(TreeNodeRecursion::Continue)
        })?;
        if !operands.iter().any(|operand| is_parameter(operand)) {
            return Ok(node);
        }
        let mut wanted = self.wanted_by(&node, &operands)?.into_iter();
        Ok(node
            .map_children(|operand| {
                self.fill(operand, wanted.next().flatten().as_ref()).map(Transformed::yes)
            })?
            .data)
    }

    /// For each of its operands in turn. Where it is `None`, a parameter is text, unless another use says otherwise.
    fn wanted_by(&self, node: &Expr, operands: &[&Expr]) -> Result<Vec<Option<DataType>>> {
        let all = |ty: Option<DataType>| vec![ty; operands.len()];
        let second = |ty| vec![None, Some(ty)];
        Ok(match node {
            Expr::Cast(cast) => all(Some(cast.field.data_type().clone())),
            Expr::Not(_) => all(Some(DataType::Boolean)),
            Expr::Negative(_) => all(Some(DataType::Float64)),
            Expr::Like(_) | Expr::BinaryExpr(BinaryExpr { op: Operator::StringConcat, .. }) => {
                all(Some(DataType::Utf8))
            }
            Expr::BinaryExpr(BinaryExpr { op: Operator::Modulo, .. }) => {
                all(self.type_among(operands)?.map(|ty| if ty == DataType::Float64 { NUMERIC } else { ty }))
            }
            Expr::BinaryExpr(both) if both.op.negate().is_none() => all(self.type_among(operands)?),
            Expr::BinaryExpr(_) | Expr::InList(_) => all(self.type_beside(operands, true)?),
            Expr::Case(case) => {
                let (tests, values): (Vec<_>, Vec<_>) =
                    case.when_then_expr.iter().map(|(a, b)| (&**a, &**b)).unzip();
                let test = match case.expr.as_deref() {
                    Some(subject) => self.type_among(&[&[subject], &tests[..]].concat())?,
                    None => Some(DataType::Boolean),
                };
                let values: Vec<_> = values.into_iter().chain(case.else_expr.as_deref()).collect();
                let value = self.type_among(&values)?;
                let arms = tests.iter().flat_map(|_| [test.clone(), value.clone()]);
                case.expr.iter().map(|_| test.clone()).chain(arms).chain([value.clone()]).collect()
            }
            Expr::ScalarFunction(call) => match call.name() {
                "numeric" | "trim_scale" => all(Some(NUMERIC)),
                "power" | "log" if self.type_among(operands)? == Some(NUMERIC) => all(Some(NUMERIC)),
                "timezone" => second(ValueType::timestamptz()),
                "coalesce" | "nvl" | "nullif" | "greatest" | "least" => all(self.type_among(operands)?),
                "+" if self.type_among(operands)? == Some(TIMESTAMP) => {
                    all(Some(ValueType::Interval.arrow()))
                }
                "-" => all(self.type_among(operands)?.filter(|ty| matches!(ty, DataType::Timestamp(..)))),
                "*" if self.type_among(operands)? == Some(ValueType::Interval.arrow()) => {
                    all(Some(DataType::Float64))
                }
                "width_bucket"
                    if operands.len() == 4 && self.type_among(&operands[..3])? == Some(NUMERIC) =>
                {
                    vec![Some(NUMERIC), Some(NUMERIC), Some(NUMERIC), Some(DataType::Int32)]
                }
                name if name.starts_with(char::is_alphabetic) => {
                    let argument = |place| argument_type(name, place, operands.len()).map(|ty| ty.arrow());
                    (0..operands.len()).map(argument).collect()
                }
                _ => all(None),
            },
            // The fraction of a quantile.
            Expr::AggregateFunction(call) if call.func.name().contains("ntile") => {
                all(Some(DataType::Float64))
            }
            Expr::AggregateFunction(call) if call.func.name() == "approx_top_k" => second(DataType::Int32),
            Expr::WindowFunction(call) => match call.fun.name() {
                "ntile" => vec![Some(DataType::Int32)],
                "lag" | "lead" | "nth_value" => {
                    vec![None, Some(DataType::Int32), self.type_among(&operands[..1])?]
                }
                _ => all(None),
            },
            _ => all(None),
        })
    }

    /// The type for a parameter that is computed with these, or chosen among them.
    fn type_among(&self, values: &[&Expr]) -> Result<Option<DataType>> {
        self.type_beside(values, false)
    }

    fn type_beside(&self, values: &[&Expr], is_compared: bool) -> Result<Option<DataType>> {
        let mut known = Vec::new();
        for value in values.iter().rev().filter(|value| !is_parameter(value)) {
            let kind = Kind::of(value, self.typer.schema)?.filter(Kind::is_number);
            known.push((kind, type_for_parameter(&self.type_of(value)?, kind, is_compared)));
        }
        let rank = |(kind, ty): &(_, DataType)| {
            (*kind, !ty.is_string(), ty.primitive_width(), *ty == ValueType::timestamptz())
        };
        Ok(known.into_iter().filter(|(_, ty)| !ty.is_null()).max_by_key(rank).map(|(_, ty)| ty))
    }

    pub(super) fn fill(&self, expr: Expr, wanted: Option<&DataType>) -> Result<Expr> {
        let Expr::Placeholder(parameter) = &expr else { return Ok(expr) };
        let (Some(unbound), Some(place)) = (self.binder.unbound, parameter_place(&parameter.id)) else {
            return wrong(format!("{} has no value", parameter.id));
        };
        let ty = &match wanted.filter(|ty| !ty.is_null()) {
            Some(ty) => unbound.call_for(place, ty),
            None => unbound.types.borrow().get(&place).cloned().unwrap_or(DataType::Utf8),
        };
        // It will be sent as a NUMERIC, and the columns must be described as they will be then.
        // The type of `0.5` has no room for a 1.
        let is_fraction = matches!(*ty, DataType::Decimal128(digits, places) if digits as i8 == places);
        let ty = if *ty == HUGEINT || is_fraction { &NUMERIC } else { ty };
        Ok(lit(if ty.is_numeric() { ScalarValue::new_one(ty)? } else { ScalarValue::try_from(ty)? }))
    }
}

/// The type for a parameter beside a value of this type and kind. An `int` that is held as a `BIGINT` may be as large
/// as one, and so may what it is compared with.
pub(super) fn type_for_parameter(ty: &DataType, kind: Option<Kind>, is_compared: bool) -> DataType {
    match kind {
        Some(Kind::Int) if *ty == DataType::Int64 && !is_compared => DataType::Int32,
        None | Some(Kind::Int | Kind::Local | Kind::Utc) => ty.clone(),
        Some(Kind::BigInt) => DataType::Int64,
        Some(Kind::Double) => DataType::Float64,
        Some(_) => NUMERIC,
    }
}
