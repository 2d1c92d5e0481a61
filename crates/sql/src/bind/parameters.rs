//! Finds the types that parameters need, for a client that asks before it sends their values. [`super::wanted`] has the type
//! that each use calls for, and here the uses of one parameter are reconciled.
//!
//! A client converts its values to the types that it is told, and cuts off the fraction of what it is told is an integer.
//! So a parameter is an integer only where PostgreSQL's would be.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{Expr, lit};
use datafusion::sql::sqlparser::ast;
use expr::ValueType;
use itertools::Itertools;
use layout::Type;

use super::nodes::Nodes;
use super::select::bare;
use super::wanted::NUMERIC;
use super::{Binder, wrong};
use crate::syntax::parameter_place;
use crate::typing::{HUGEINT, column_type};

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
    /// Those that were bound somewhere before they had a type.
    were_open: RefCell<BTreeSet<usize>>,
    /// Those whose first use to be bound adds or subtracts an interval. That makes them intervals too.
    shifted: RefCell<BTreeSet<usize>>,
    /// Whether such a use waits for the others, which may make the parameter a time.
    defers_shifts: bool,
}

/// The place of a parameter, and the type that one use of it calls for.
pub(super) type Use = (usize, DataType);

impl Binder<'_> {
    /// The place of the parameter that this is, if the statement is described.
    pub(super) fn parameter(&self, written: &ast::Expr) -> Option<usize> {
        match (bare(written), self.unbound) {
            (ast::Expr::Value(ast::ValueWithSpan { value: ast::Value::Placeholder(name), .. }), Some(_)) => {
                parameter_place(name)
            }
            _ => None,
        }
    }

    /// Gives a parameter a value of the type that its place calls for, once that is known. Beside text it stays as it is.
    pub(super) fn settle(&self, value: &mut Expr, place: usize, wanted: Option<&DataType>) -> Result<()> {
        if let (Some(unbound), Some(ty)) = (self.unbound, wanted.filter(|ty| !ty.is_string())) {
            *value = example(&unbound.call_for(place, ty))?;
        }
        Ok(())
    }

    pub(super) fn has_type(&self, place: usize) -> bool {
        self.unbound.is_some_and(|unbound| unbound.types.borrow().contains_key(&place))
    }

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

pub(super) fn is_parameter(expr: &Expr) -> bool {
    matches!(expr, Expr::Placeholder(_))
}

pub(super) fn operands_of(node: &Expr) -> Result<Vec<&Expr>> {
    let mut operands = Vec::new();
    node.apply_children(|operand| {
        operands.push(operand);
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(operands)
}

/// Any value of this type.
fn example(ty: &DataType) -> Result<Expr> {
    // It will be sent as a NUMERIC, and the columns must be described as they will be then.
    // The type of `0.5` has no room for a 1.
    let is_fraction = matches!(*ty, DataType::Decimal128(digits, places) if digits as i8 == places);
    let ty = if *ty == HUGEINT || is_fraction { &NUMERIC } else { ty };
    Ok(lit(if ty.is_numeric() { ScalarValue::new_one(ty)? } else { ScalarValue::try_from(ty)? }))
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

    /// What to bind a statement with again that has failed, if PostgreSQL may have come to another use of a parameter first.
    pub fn deferring_shifts(&self) -> Option<Self> {
        (!self.shifted.borrow().is_empty()).then(|| Self { defers_shifts: true, ..Self::default() })
    }

    /// What to bind the statement with again: if PostgreSQL would take a parameter for another number or another time, or if
    /// one was bound before it had its type.
    pub fn corrected(&self) -> Option<Self> {
        let mut types = self.types.borrow_mut();
        for place in self.shifted.take() {
            types.entry(place).or_insert(ValueType::Interval.arrow());
        }
        // Of two with one key, the later stays.
        let mut firsts = BTreeMap::new();
        firsts.extend(self.uses.borrow().iter().rev().cloned());
        let is_time = |ty: &DataType| matches!(ty, DataType::Date32 | DataType::Timestamp(..));
        firsts.retain(|place, first| {
            let ty = &types[place];
            first != ty && (first.is_numeric() && ty.is_numeric() || is_time(first) && is_time(ty))
        });
        for place in self.were_open.take() {
            if let Some(ty) = types.get(&place).filter(|ty| !ty.is_string()) {
                firsts.entry(place).or_insert_with(|| ty.clone());
            }
        }
        (!firsts.is_empty()).then(|| Self { types: firsts.into(), ..Self::default() })
    }
}

impl Nodes<'_> {
    /// Gives each parameter among a node's operands a value of the type that its place calls for.
    pub(super) fn fill_operands(&self, node: Expr) -> Result<Expr> {
        // Those that have a type already have a say in that of the others.
        let node = self.fill_chosen(node, |parameter| self.lacks_type(parameter).is_none())?;
        if let (Some(place), Some(unbound)) = (self.shifted_parameter(&node)?, self.binder.unbound) {
            unbound.shifted.borrow_mut().insert(place);
            if unbound.defers_shifts {
                unbound.were_open.borrow_mut().insert(place);
                return Ok(lit(ScalarValue::Null));
            }
        }
        self.fill_chosen(node, |_| true)
    }

    /// The place of a parameter that has no type yet.
    fn lacks_type(&self, operand: &Expr) -> Option<usize> {
        let Expr::Placeholder(parameter) = operand else { return None };
        parameter_place(&parameter.id).filter(|&place| !self.binder.has_type(place))
    }

    /// If the node is such a parameter, plus or minus an interval.
    fn shifted_parameter(&self, node: &Expr) -> Result<Option<usize>> {
        let Expr::ScalarFunction(call) = node else { return Ok(None) };
        let (("+" | "-", [parameter @ Expr::Placeholder(_), other]) | ("+", [other, parameter])) =
            (call.name(), &call.args[..])
        else {
            return Ok(None);
        };
        let Some(place) = self.lacks_type(parameter) else { return Ok(None) };
        Ok(matches!(self.type_of(other)?, DataType::Interval(_)).then_some(place))
    }

    fn fill_chosen(&self, node: Expr, is_chosen: impl Fn(&Expr) -> bool) -> Result<Expr> {
        let is_filled = |operand: &Expr| is_parameter(operand) && is_chosen(operand);
        if !operands_of(&node)?.into_iter().any(is_filled) {
            return Ok(node);
        }
        let mut wanted = self.wanted_by(&node)?.into_iter();
        let fill = |operand| match (is_filled(&operand), wanted.next().flatten()) {
            (true, ty) => self.fill(operand, ty.as_ref()).map(Transformed::yes),
            (false, _) => Ok(Transformed::no(operand)),
        };
        Ok(node.map_children(fill)?.data)
    }

    pub(super) fn fill(&self, expr: Expr, wanted: Option<&DataType>) -> Result<Expr> {
        let Expr::Placeholder(parameter) = &expr else { return Ok(expr) };
        let (Some(unbound), Some(place)) = (self.binder.unbound, parameter_place(&parameter.id)) else {
            return wrong(format!("{} has no value", parameter.id));
        };
        let ty = match wanted.filter(|ty| !ty.is_null()) {
            Some(ty) => Some(unbound.call_for(place, ty)),
            None => unbound.types.borrow().get(&place).cloned(),
        };
        if ty.is_none() {
            unbound.were_open.borrow_mut().insert(place);
        }
        example(&ty.unwrap_or(DataType::Utf8))
    }
}
