//! A `CASE` or a `coalesce` that chooses among stored strings, such as the far one of two addresses. It chooses among their
//! words, so none is printed.

use std::sync::Arc;

use arrow::array::{ArrayRef, StringArray};
use arrow::buffer::BooleanBuffer;
use expr::words::Words;
use expr::{Expr, Literal, Node, Op, ValueType};
use layout::Table;

use super::batch::Program;
use super::group::Namer;
use super::words::named_words;
use crate::{Batch, Result};

/// Each is a pass over the rows.
const MOST_ARMS: usize = 4;

pub(crate) struct Choice {
    /// Gives the place of each row's arm.
    chooser: Program,
    arms: Vec<Arm>,
}

enum Arm {
    Column(Box<Program>),
    Constant(ArrayRef),
}

impl Choice {
    pub fn new(expr: &Expr, table: &Arc<Table>) -> Option<Self> {
        let is_present =
            |text: &Expr| Expr::apply(ValueType::Boolean, Op::IsNull, vec![text.clone()]).negated_if(true);
        let (tests, results): (Vec<Expr>, Vec<&Expr>) = match (&expr.node, expr.operands()) {
            (_, operands) if expr.ty != ValueType::Varchar || operands.len() > 2 * MOST_ARMS => return None,
            (Node::Apply(Op::Case, _), [arms @ .., otherwise]) => (
                arms.iter().step_by(2).cloned().collect(),
                arms.iter().skip(1).step_by(2).chain([otherwise]).collect(),
            ),
            (Node::Apply(Op::Coalesce, all), [firsts @ .., _]) => {
                (firsts.iter().map(is_present).collect(), all.iter().collect())
            }
            _ => return None,
        };
        let arm = |result: &&Expr| match result.node {
            _ if result.ty != ValueType::Varchar => None,
            Node::Column(_) => Some(Arm::Column(Box::new(Program::plain(result, table)))),
            Node::Literal(_) => Some(Arm::Constant(Arc::new(StringArray::from(vec![result.as_text()])))),
            Node::Apply(..) => None,
        };
        let arms: Vec<Arm> = results.iter().map(arm).collect::<Option<_>>()?;
        (arms.len() == tests.len() + 1 && arms.iter().any(|arm| matches!(arm, Arm::Column(_))))
            .then_some(())?;
        let place = |place: usize| Expr::literal(ValueType::Int, Literal::Number(place as i128));
        let operands = tests.into_iter().enumerate().flat_map(|(arm, test)| [test, place(arm)]);
        let chooser =
            Expr::apply(ValueType::Int, Op::Case, operands.chain([place(arms.len() - 1)]).collect());
        Some(Self { chooser: Program::new(&chooser, table).ok()?, arms })
    }

    /// See [`Program::words`].
    pub fn words(&mut self, batch: &Batch, namer: &mut impl Namer) -> Result<Words<'static>> {
        let places = Words::of_array(&self.chooser.evaluate(batch)?.decode()?)?.values;
        let (mut values, mut valid) = (vec![0; batch.rows], BooleanBuffer::new_set(batch.rows));
        for (place, arm) in (0..).zip(&mut self.arms).filter(|(place, _)| places.contains(place)) {
            let words = match arm {
                Arm::Column(program) => program.words(batch, namer)?,
                Arm::Constant(text) => {
                    named_words(text, ValueType::Varchar, namer)?.take(&vec![0; batch.rows])
                }
            };
            for ((value, &word), &chosen) in values.iter_mut().zip(&*words.values).zip(&*places) {
                *value = std::hint::select_unpredictable(chosen == place, word, *value);
            }
            if let Some(nulls) = &words.nulls {
                valid &=
                    &(nulls.inner() | &BooleanBuffer::collect_bool(batch.rows, |row| places[row] != place));
            }
        }
        Ok(Words {
            values: values.into(),
            nulls: (valid.count_set_bits() < batch.rows).then(|| valid.into()),
        })
    }
}
