//! How much of a column's value an expression depends on. Rows that agree in that much give the same result, or all fail.

use std::sync::Arc;

use arrow::array::StringArray;
use layout::{ColumnId, HOUR};

use crate::words::Words;
use crate::{Clock, Expr, Frame, MINUTE, Node, Op, SECOND, Source, ValueType};

/// Some bits of the strings that are addresses in their printed form. The family is always known.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AddressBits {
    pub ipv4: u32,
    pub ipv6: u128,
}

impl AddressBits {
    const NONE: Self = Self { ipv4: 0, ipv6: 0 };
    pub const ALL: Self = Self { ipv4: u32::MAX, ipv6: u128::MAX };

    fn union(self, other: Self) -> Self {
        Self { ipv4: self.ipv4 | other.ipv4, ipv6: self.ipv6 | other.ipv6 }
    }
}

/// Whether it has a character that no IPv4 address is printed with, in either case.
fn is_in_no_ipv4(text: &str) -> bool {
    text.bytes().any(|byte| !byte.is_ascii_digit() && byte != b'.')
}

/// The octets that a pattern of `LIKE` can reach, if it is a start or an end, or matches no address. An `_` may be a dot.
fn octets_of_pattern(pattern: &str) -> Option<u32> {
    if !pattern.contains('\\') && is_in_no_ipv4(&pattern.replace(['%', '_'], "")) {
        return Some(0);
    }
    let (start, end) = (pattern.strip_suffix('%'), pattern.strip_prefix('%'));
    let plain = start.xor(end).filter(|plain| !plain.contains(['%', '\\']))?;
    let inner = if start.is_some() { plain.strip_suffix('.') } else { plain.strip_prefix('.') };
    let bits = 8 * inner.unwrap_or(plain).split(['.', '_']).take(4).count() as u32;
    Some(!if start.is_some() { u32::MAX.unbounded_shr(bits) } else { u32::MAX.unbounded_shl(bits) })
}

impl Expr {
    /// The bits of the addresses in a `VARCHAR` column that it may depend on.
    pub fn address_bits(&self, column: ColumnId) -> AddressBits {
        let is_cast = |address: &Self| match (&address.node, address.operands()) {
            (Node::Apply(Op::Cast { .. }, _), [text]) => {
                address.ty.is_address() && text.as_column() == Some(column)
            }
            _ => false,
        };
        let prefix = |address: &Self| match address.as_call()? {
            ("set_masklen", [whole, length]) if is_cast(whole) => {
                Some(length.as_prefix_of(column).unwrap_or(AddressBits::ALL))
            }
            _ => None,
        };
        let own = match (self.as_call(), &self.node) {
            (_, &Node::Column(id)) if id == column => Some(AddressBits::ALL),
            (Some(("family" | "masklen", [address])), _) if is_cast(address) => Some(AddressBits::NONE),
            (Some(("network" | "broadcast", [address])), _) => prefix(address),
            (Some(("set_masklen", _)), _) if self.ty == ValueType::Cidr => prefix(self),
            (_, Node::Apply(Op::Cast { .. }, from)) if self.ty == ValueType::Cidr => {
                from.first().and_then(prefix)
            }
            (Some(("split_part", [text, dot, place])), _)
                if text.as_column() == Some(column)
                    && dot.as_text() == Some(".")
                    && let Some(place @ 1..=4) = place.as_number() =>
            {
                Some(AddressBits { ipv4: 0xff << (8 * (4 - place)), ..AddressBits::ALL })
            }
            (Some(("starts_with", [text, start])), _)
                if text.as_column() == Some(column) && start.as_text().is_some_and(is_in_no_ipv4) =>
            {
                Some(AddressBits { ipv4: 0, ..AddressBits::ALL })
            }
            (_, Node::Apply(Op::Like { .. }, operands))
                if let [text, pattern] = &operands[..]
                    && text.as_column() == Some(column) =>
            {
                pattern
                    .as_text()
                    .and_then(octets_of_pattern)
                    .map(|ipv4| AddressBits { ipv4, ..AddressBits::ALL })
            }
            _ => None,
        };
        let of_operands = self.operands().iter().map(|operand| operand.address_bits(column));
        own.unwrap_or_else(|| of_operands.fold(AddressBits::NONE, AddressBits::union))
    }

    /// The leading bits that it counts, if only the family of the address in `column` decides how many.
    fn as_prefix_of(&self, column: ColumnId) -> Option<AddressBits> {
        (self.address_bits(column) == AddressBits::NONE).then_some(())?;
        let one_of_each = Source::Plain(Arc::new(StringArray::from(vec!["0.0.0.0", "::"])));
        // It fails if it reads another column.
        let lengths = Frame::new(2, vec![(column, one_of_each)]).evaluate(self).ok()?.decode().ok()?;
        let lengths = Words::of_array(&lengths).ok()?;
        let length = |row| lengths.get(row).and_then(|length| length.try_into().ok()).unwrap_or(u32::MAX);
        Some(AddressBits {
            ipv4: !u32::MAX.unbounded_shr(length(0)),
            ipv6: !u128::MAX.unbounded_shr(length(1)),
        })
    }

    /// The longest of an hour, a minute and a second within which it has one value for all the times in `column`.
    pub fn time_grain(&self, column: ColumnId) -> Option<i64> {
        [HOUR, MINUTE, SECOND].into_iter().find(|&width| self.is_steady(column, width))
    }

    fn is_steady(&self, time: ColumnId, width: i64) -> bool {
        match self.steady_by(time, width) {
            Some(Clock::Utc) => true,
            // Clocks have been odd seconds from UTC, but never a fraction of one.
            Some(Clock::Zone(_)) if width == SECOND => true,
            _ => self.as_column() != Some(time) && self.operands().iter().all(|it| it.is_steady(time, width)),
        }
    }
}
