//! Casts of a stored column to `INET` or `CIDR`. An address is stored as its bits, so it is neither printed nor parsed.

use std::net::IpAddr;

use arrow::array::ArrayRef;
use expr::{Address, Expr, Node, Op, ValueType};
use layout::{ColumnId, Table, TextKey, Values};

use super::batch::STAND_INS;
use super::text::stored;
use crate::{Batch, Error, Result};

const MOST_CASTS: usize = 4;
/// After those of memos, and before those of probes.
const FIRST_OUTPUT: u16 = STAND_INS + 128;

pub(crate) struct Cast {
    /// Stands for the result in the rest of the expression.
    pub output: ColumnId,
    /// The column, the type, and whether what is no address gives NULL.
    what: (ColumnId, ValueType, bool),
}

impl Cast {
    /// Takes such casts out of `expr`.
    pub fn extract(expr: &mut Expr) -> Vec<Self> {
        let (mut casts, mut pending) = (Vec::<Self>::new(), vec![expr]);
        while let Some(next) = pending.pop() {
            if let (&Node::Apply(Op::Cast { or_null }, _), [text]) = (&next.node, next.operands())
                && let Some(column) = text.as_column().filter(|_| text.ty == ValueType::Varchar)
                && next.ty.is_address()
            {
                let what = (column, next.ty, or_null);
                let place = casts.iter().position(|cast| cast.what == what).unwrap_or(casts.len());
                if place < MOST_CASTS {
                    let output = ColumnId(FIRST_OUTPUT + place as u16);
                    casts.extend((place == casts.len()).then_some(Self { output, what }));
                    next.node = Node::Column(output);
                }
            } else if let Node::Apply(_, operands) = &mut next.node {
                pending.extend(operands);
            }
        }
        casts
    }

    pub fn addresses(&self, batch: &Batch, table: &Table) -> Result<ArrayRef> {
        let (column, ty, or_null) = self.what;
        let Values::Texts(texts) = batch.values(column)? else { return Err(Error::Mismatch) };
        let host = |address: IpAddr| Ok(Some(Address(address.into())));
        let address = |row| match stored(texts, row) {
            key if let Some(address) = key.ipv4() => host(address.into()),
            TextKey::Ipv6(octets) => host(octets.into()),
            _ if texts.nulls().is_some_and(|nulls| nulls.is_null(row)) => Ok(None),
            other => {
                let mut text = String::new();
                other.write(table.labels.of(column), &mut text)?;
                Address::read(text.trim_ascii(), ty)
                    .map(Some)
                    .or_else(|error| if or_null { Ok(None) } else { Err(error) })
            }
        };
        Address::array((0..batch.rows).map(address), ty)
    }
}
