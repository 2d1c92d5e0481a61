//! Writes expressions in the places of another's columns.

use crate::{Error, Expr, MAX_DEPTH, Node, Result, check_expressions, checkpoint};

impl Expr {
    /// Each of `exprs`, with `columns[n]` where it read column `n`. What becomes constant is folded.
    pub fn substitute_all(exprs: &[Self], columns: &[Self]) -> Result<Vec<Self>> {
        let mut bytes = 0;
        exprs.iter().map(|expr| expr.substitute_at(0, columns, &mut bytes)).collect()
    }

    pub fn substitute(&self, columns: &[Self]) -> Result<Self> {
        self.substitute_at(0, columns, &mut 0)
    }

    fn substitute_at(&self, depth: usize, columns: &[Self], bytes: &mut usize) -> Result<Self> {
        match &self.node {
            Node::Literal(_) => Ok(self.clone()),
            Node::Column(id) => {
                let column = columns.get(usize::from(id.0)).ok_or(Error::Mismatch)?;
                *bytes += column.bytes();
                check_expressions(*bytes).and_then(|()| checkpoint(column.bytes()))?;
                if depth + column.depth() > MAX_DEPTH { Err(Error::TooLarge) } else { Ok(column.clone()) }
            }
            Node::Apply(op, operands) => {
                let operands = operands.iter().map(|each| each.substitute_at(depth + 1, columns, bytes));
                Ok(Self::apply(self.ty, op.clone(), operands.collect::<Result<_>>()?).folded())
            }
        }
    }

    fn depth(&self) -> usize {
        1 + self.operands().iter().map(Self::depth).max().unwrap_or(0)
    }
}
