//! What keeps any expression within bounded memory, and quick to stop.
//!
//! One operation on one batch may make only so much text and take only so many steps. A batch that needs more is
//! evaluated in smaller parts, so only a single row can be [`Error::TooLarge`]. Between operations comes a
//! [`checkpoint`], which ends work that nobody waits for or that the peer has no room for.

use arrow::array::AsArray;

use crate::evaluate::Value;
use crate::{Error, Op, Result};

/// Evaluation and serialisation recurse, on threads with ordinary stacks.
pub const MAX_DEPTH: usize = 128;
/// For the result of one operation, and for all the operands that wait for theirs.
const OPERATION_BYTES: usize = 4 << 20;
/// For an expression's value on a whole batch.
const RESULT_BYTES: usize = 32 << 20;
/// For the expressions of one job, which every peer gets.
const EXPRESSION_BYTES: usize = 16 << 20;
/// A step is one byte of text read, or tried against one state of a pattern. So many take about a second at the very worst.
const OPERATION_STEPS: usize = 1 << 27;
const PATTERN_BYTES: usize = 16 << 10;
/// Compiling a letter of a pattern takes as long as so many steps.
const COMPILING_STEPS: usize = 1 << 8;

/// Fails if the work on this thread should stop, and not take `bytes` more.
pub fn checkpoint(bytes: usize) -> Result<()> {
    host::checkpoint(bytes).map_err(|stop| match stop {
        host::Stop::Cancelled => Error::Aborted,
        host::Stop::NoRoom => Error::NoRoom,
    })
}

fn at_most(amount: usize, limit: usize) -> Result<()> {
    if amount > limit { Err(Error::TooLarge) } else { Ok(()) }
}

/// Before an operation's result, or the operands so far, grow to `bytes`.
pub(super) fn check_size(bytes: usize) -> Result<()> {
    at_most(bytes, OPERATION_BYTES)
}

pub(super) fn check_result(bytes: usize) -> Result<()> {
    at_most(bytes, RESULT_BYTES)
}

/// Before a job's expressions grow to `bytes`.
pub fn check_expressions(bytes: usize) -> Result<()> {
    at_most(bytes, EXPRESSION_BYTES)
}

/// A function reads each of its operands once for each row, and `LIKE` its text once for each letter of its pattern.
pub(super) fn check_steps(op: &Op, values: &[Value], rows: usize) -> Result<()> {
    let steps = match (op, values) {
        (Op::Like { .. }, [text, pattern]) => {
            let patterns = pattern.array.as_string_opt::<i32>().ok_or(Error::Mismatch)?;
            let longest = patterns.offsets().lengths().max().unwrap_or(0);
            at_most(longest, PATTERN_BYTES)?;
            let compiling = if pattern.constant { 0 } else { pattern.text_bytes(rows) * COMPILING_STEPS };
            text.text_bytes(rows).saturating_mul(longest).saturating_add(compiling)
        }
        (Op::Call(_), _) => values.iter().map(|value| value.text_bytes(rows)).sum(),
        _ => 0,
    };
    at_most(steps, OPERATION_STEPS)
}

/// Before one search of `text`. A regular expression's cost shows only once it has been compiled.
pub(super) fn check_search(text: &str, compiled_bytes: impl FnOnce() -> usize) -> Result<()> {
    const STATE_BYTES: usize = 32;
    // Patterns are never so large that a short text could be too much.
    if text.len() > 1 << 10 {
        at_most(text.len().saturating_mul(compiled_bytes() / STATE_BYTES), OPERATION_STEPS)?;
    }
    checkpoint(0)
}
