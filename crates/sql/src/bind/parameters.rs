//! Finds the types that parameters need, for a client that asks before it sends their values.
//!
//! A client converts its values to the types that it is told, and cuts off the fraction of what it is told is an integer.
//! So a parameter is an integer only where PostgreSQL's would be.

use std::cell::RefCell;
use std::collections::BTreeMap;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, Operator, lit, out_ref_col, when};
use expr::{ValueType, argument_type};

use super::Binder;
use crate::syntax::parameter_place;
use crate::typing::{Budget, HUGEINT, Numerics, TIMESTAMP, Tracer, all_terms, hint, result_type};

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

    /// Takes those in windows' keys, and leaves `others` in their place.
    pub(super) fn swap_uses_in_windows(&self, others: Vec<Use>) -> Vec<Use> {
        self.unbound.map(|unbound| unbound.in_windows.replace(others)).unwrap_or_default()
    }
}

/// What the names in one expression stand for.
pub(super) struct Surroundings<'a> {
    pub schema: &'a DFSchema,
    pub leaves: &'a BTreeMap<String, (Expr, DataType)>,
    /// Those in each leaf that is a subquery.
    pub uses: &'a BTreeMap<String, Vec<Use>>,
    pub numerics: &'a Numerics,
    pub budget: &'a Budget,
}

impl Surroundings<'_> {
    fn tracer(&self) -> Tracer<'_> {
        Tracer { schema: self.schema, numerics: self.numerics, budget: self.budget }
    }

    /// Whether it is a `numeric` in PostgreSQL.
    fn is_numeric(&self, value: &Expr) -> Result<bool> {
        self.tracer().are_numeric([&self.traced(value)?])
    }

    fn is_seconds(&self, value: &Expr) -> Result<bool> {
        self.tracer().is_seconds(&self.traced(value)?)
    }

    /// So that the node passes for the type in which its results meet.
    fn hinted(&self, mut node: Expr) -> Result<Expr> {
        let hinted = |node| hint(node, self.schema, |result| self.result_type(result));
        if let Expr::WindowFunction(call) = &mut node
            && matches!(call.fun.name(), "lag" | "lead")
            && let [value, _, default] = &mut call.params.args[..]
        {
            *value = hinted(when(lit(true), std::mem::take(value)).otherwise(self.budget.copy(default)?)?)?;
        }
        hinted(node)
    }

    /// What a result of a `CASE` means for a parameter beside that. A decimal is left to `type_among`.
    fn result_type(&self, result: &Expr) -> Option<DataType> {
        match result_type(result, self.schema)? {
            HUGEINT if self.is_numeric(result).ok()? => None,
            HUGEINT if is_bigint(result, self) => Some(DataType::Int64),
            ty @ DataType::Decimal128(..) if ty != HUGEINT => None,
            ty => Some(ty),
        }
    }

    /// With the columns that are `numeric` under the names by which they were noted.
    fn traced(&self, value: &Expr) -> Result<Expr> {
        let traced = self.budget.copy(value)?.transform_up(|node| match node {
            Expr::Column(leaf) => Ok(Transformed::yes(match &self.leaves[&leaf.name].0 {
                Expr::Column(column) | Expr::OuterReferenceColumn(_, column) => {
                    match self.numerics.has(column) {
                        true => out_ref_col(NUMERIC, column.clone()),
                        false => Expr::Column(leaf),
                    }
                }
                other => self.budget.copy(other)?,
            })),
            other => Ok(Transformed::no(other)),
        })?;
        Ok(traced.data)
    }
}

fn is_parameter(expr: &Expr) -> bool {
    matches!(expr, Expr::Placeholder(_))
}

impl Unbound {
    /// Notes a use, and gives the type that the parameter has.
    pub(super) fn call_for(&self, place: usize, ty: &DataType) -> DataType {
        self.uses.borrow_mut().push((place, ty.clone()));
        self.types.borrow_mut().entry(place).or_insert_with(|| ty.clone()).clone()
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

    /// Gives each parameter a value of the type that its place calls for. `whole` is that of `expr` itself.
    pub(super) fn stand_in(
        &self,
        expr: Expr,
        whole: Option<&DataType>,
        around: &Surroundings,
    ) -> Result<Expr> {
        let hinted = |node| around.hinted(node).map(Transformed::yes);
        let window_keys = |mut node| {
            let Expr::WindowFunction(call) = &mut node else { return Ok(Transformed::no(node)) };
            let (before, window) = (self.uses.borrow().len(), &mut call.params);
            for key in
                window.partition_by.iter_mut().chain(window.order_by.iter_mut().map(|key| &mut key.expr))
            {
                // A window in a window is refused later. Each level of those would double the work here.
                if !key.exists(|part| Ok(matches!(part, Expr::WindowFunction(_))))? {
                    *key = self.stand_in(std::mem::take(key), None, around)?;
                }
            }
            self.in_windows.borrow_mut().extend(self.uses.borrow_mut().drain(before..));
            Ok(Transformed::yes(node))
        };
        let filled = self.fill(expr, whole)?.transform_down_up(window_keys, |node| {
            if let Some(uses) = node.try_as_col().and_then(|leaf| around.uses.get(&leaf.name)) {
                self.uses.borrow_mut().extend_from_slice(uses);
            }
            let mut operands = Vec::new();
            node.apply_children(|operand| {
                operands.push(operand);
                Ok(TreeNodeRecursion::Continue)
            })?;
            if !operands.iter().any(|operand| is_parameter(operand)) {
                return hinted(node);
            }
            let mut wanted = self.wanted_by(&node, &operands, around)?.into_iter();
            node.map_children(|operand| {
                self.fill(operand, wanted.next().flatten().as_ref()).map(Transformed::yes)
            })?
            .transform_data(hinted)
        })?;
        Ok(filled.data)
    }

    /// For each of its operands in turn. Where it is `None`, a parameter has the type of what it is compared with.
    fn wanted_by(
        &self,
        node: &Expr,
        operands: &[&Expr],
        around: &Surroundings,
    ) -> Result<Vec<Option<DataType>>> {
        let all = |ty: Option<DataType>| vec![ty; operands.len()];
        let second = |ty| vec![None, Some(ty)];
        Ok(match node {
            Expr::Cast(cast) => all(Some(cast.field.data_type().clone())),
            Expr::Not(_) => all(Some(DataType::Boolean)),
            Expr::BinaryExpr(BinaryExpr { left, op: Operator::Divide, .. })
                if result_type(left, around.schema) == Some(HUGEINT)
                    && is_bigint(left, around)
                    && !around.is_numeric(left)? =>
            {
                second(DataType::Int64)
            }
            Expr::BinaryExpr(BinaryExpr { op: Operator::Modulo, .. }) => all(self
                .type_among(operands, around)?
                .map(|ty| if ty == DataType::Float64 { NUMERIC } else { ty })),
            Expr::BinaryExpr(_) | Expr::Between(_) | Expr::InList(_) => {
                // DataFusion gave the parameter its type before a `CASE` had its hint.
                let compared = operands.iter().find(|operand| !is_parameter(operand));
                let other = || match compared? {
                    case @ Expr::Case(_) => case.get_type(around.schema).ok().filter(|ty| !ty.is_null()),
                    value => timestamp_type(value, around),
                };
                all(self.type_among(operands, around)?.filter(DataType::is_numeric).or_else(other))
            }
            Expr::Case(case) => {
                let (tests, values): (Vec<_>, Vec<_>) =
                    case.when_then_expr.iter().map(|(a, b)| (&**a, &**b)).unzip();
                let test = match case.expr.as_deref() {
                    Some(subject) => self.type_among(&[&[subject], &tests[..]].concat(), around)?,
                    None => Some(DataType::Boolean),
                };
                let values: Vec<_> = values.into_iter().chain(case.else_expr.as_deref()).collect();
                let value = self.type_among(&values, around)?;
                let arms = tests.iter().flat_map(|_| [test.clone(), value.clone()]);
                case.expr.iter().map(|_| test.clone()).chain(arms).chain([value.clone()]).collect()
            }
            Expr::ScalarFunction(call) => match call.name() {
                "numeric" => all(Some(NUMERIC)),
                "timezone" => second(ValueType::timestamptz()),
                "coalesce" | "nvl" | "nullif" | "greatest" | "least" => {
                    all(self.type_among(operands, around)?)
                }
                "+" if self.type_among(operands, around)? == Some(TIMESTAMP) => {
                    all(Some(ValueType::Interval.arrow()))
                }
                "-" => {
                    all(self.type_among(operands, around)?.filter(|ty| matches!(ty, DataType::Timestamp(..))))
                }
                "*" if self.type_among(operands, around)? == Some(ValueType::Interval.arrow()) => {
                    all(Some(DataType::Float64))
                }
                "width_bucket" if operands.len() == 4 && are_decimals(&operands[..3], around)? => {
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
                    vec![None, Some(DataType::Int32), self.type_among(&operands[..1], around)?]
                }
                _ => all(None),
            },
            _ => all(None),
        })
    }

    /// The type for a parameter beside these.
    fn type_among(&self, values: &[&Expr], around: &Surroundings) -> Result<Option<DataType>> {
        let mut found = None;
        for value in values.iter().filter(|value| !is_parameter(value)) {
            let Some(ty) = value.get_type(around.schema).ok().filter(|ty| !ty.is_null()) else { continue };
            if ty == DataType::Date32 {
                return Ok(values.iter().find_map(|value| timestamp_type(value, around)).or(Some(ty)));
            }
            if !ty.is_integer() && !around.is_seconds(value)? {
                return Ok(Some(ty));
            }
            // Not a NUMERIC, as which a client would send 0.1 with all the 55 digits of its double.
            if around.is_numeric(value)? {
                return Ok(Some(DataType::Float64));
            }
            found = found.into_iter().chain([ty]).max_by_key(DataType::primitive_width);
        }
        Ok(found)
    }

    fn fill(&self, expr: Expr, wanted: Option<&DataType>) -> Result<Expr> {
        let Expr::Placeholder(parameter) = &expr else { return Ok(expr) };
        let Some(place) = parameter_place(&parameter.id) else { return Ok(expr) };
        let found = wanted.or(parameter.field.as_ref().map(|field| field.data_type()));
        let ty = &match found.filter(|ty| !ty.is_null()) {
            Some(ty) => self.call_for(place, ty),
            None => self.types.borrow().get(&place).cloned().unwrap_or(DataType::Utf8),
        };
        // It will be sent as a NUMERIC, and the columns must be described as they will be then.
        // The type of `0.5` has no room for a 1.
        let is_fraction = matches!(*ty, DataType::Decimal128(digits, places) if digits as i8 == places);
        let ty = if *ty == HUGEINT || is_fraction { &NUMERIC } else { ty };
        Ok(lit(if ty.is_numeric() { ScalarValue::new_one(ty)? } else { ScalarValue::try_from(ty)? }))
    }
}

fn timestamp_type(value: &Expr, around: &Surroundings) -> Option<DataType> {
    value.get_type(around.schema).ok().filter(|ty| matches!(ty, DataType::Timestamp(..)))
}

/// Whether one is a decimal, and none a `DOUBLE` or seconds.
fn are_decimals(values: &[&Expr], around: &Surroundings) -> Result<bool> {
    let mut has_decimal = false;
    for value in values.iter().filter(|value| !is_parameter(value)) {
        let ty = value.get_type(around.schema);
        if matches!(ty, Ok(DataType::Float64)) || around.is_seconds(value)? {
            return Ok(false);
        }
        has_decimal |= matches!(ty, Ok(DataType::Decimal128(..)));
    }
    Ok(has_decimal)
}

/// Whether it is a `bigint` or less in PostgreSQL, as a sum of `int`s is. Dividing that drops the fraction.
fn is_bigint(expr: &Expr, around: &Surroundings) -> bool {
    all_terms(expr, &|term| match term {
        Expr::AggregateFunction(call) if call.func.name() == "sum" => {
            call.params.args.iter().all(|argument| is_int(argument, around))
        }
        Expr::WindowFunction(call) if call.fun.name() == "sum" => {
            call.params.args.iter().all(|argument| is_int(argument, around))
        }
        Expr::ScalarFunction(call) if keeps_type(call.name()) => {
            call.args.iter().all(|argument| is_bigint(argument, around))
        }
        _ => term.get_type(around.schema).is_ok_and(|ty| ty.is_integer()),
    })
}

/// Whether it is an `int` or less in PostgreSQL, as a small number that is written is.
fn is_int(expr: &Expr, around: &Surroundings) -> bool {
    all_terms(expr, &|term| match term {
        Expr::Literal(ScalarValue::Int64(Some(number)), _) => i32::try_from(*number).is_ok(),
        Expr::ScalarFunction(call) if keeps_type(call.name()) => {
            call.args.iter().all(|argument| is_int(argument, around))
        }
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::BitwiseAnd | Operator::BitwiseOr, right }) => {
            is_int(left, around) && is_int(right, around)
        }
        _ => matches!(term.get_type(around.schema), Ok(DataType::Int16 | DataType::Int32)),
    })
}

/// Whether the function has the type in which its arguments meet.
fn keeps_type(name: &str) -> bool {
    matches!(name, "coalesce" | "nvl" | "nullif" | "greatest" | "least" | "abs")
}
