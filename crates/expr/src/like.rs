//! `LIKE`. Arrow makes a regular expression of any pattern with an `_`, or a `%` inside it, anew for each batch.

use arrow::array::{AsArray, BooleanArray, StringArray};
use arrow::compute::kernels::comparison;
use memchr::memmem::Finder;

use crate::Result;
use crate::evaluate::Value;

pub(super) fn like(texts: &Value, pattern: &Value) -> Result<BooleanArray> {
    let by_pieces =
        || by_pieces(texts.array.as_string_opt()?, pattern.array.as_string_opt::<i32>()?.iter().next()??);
    match pattern.constant.then(by_pieces).flatten() {
        Some(found) => Ok(found),
        None => Ok(comparison::like(texts, pattern)?),
    }
}

/// For a pattern whose every `_` is before its first `%` or after its last, and that Arrow has no quick way for.
fn by_pieces(texts: &StringArray, pattern: &str) -> Option<BooleanArray> {
    let [start, middle @ .., end] = &Vec::from_iter(pattern.split('%'))[..] else { return None };
    // In ASCII a character is a byte.
    let suits = match pattern.contains('_') {
        true => texts.value_data().is_ascii() && !middle.iter().any(|piece| piece.contains('_')),
        false => pattern.trim_matches('%').contains('%'),
    };
    (suits && !pattern.contains('\\')).then_some(())?;
    let middle = Vec::from_iter(middle.iter().filter(|piece| !piece.is_empty()).map(Finder::new));
    let fits = |text: &[u8], piece: &str| text.iter().zip(piece.bytes()).all(|(&a, b)| a == b || b == b'_');
    // The earliest place of each piece leaves the most room for the others.
    let matches = |text: &str| {
        let (first, rest) = text.as_bytes().split_at_checked(start.len())?;
        let (between, last) = rest.split_at(rest.len().checked_sub(end.len())?);
        (fits(first, start) && fits(last, end)).then_some(())?;
        middle
            .iter()
            .try_fold(between, |rest, piece| Some(&rest[piece.find(rest)? + piece.needle().len()..]))?;
        Some(())
    };
    Some(BooleanArray::from_unary(texts, |text| matches(text).is_some()))
}

#[cfg(test)]
proptest::proptest! {
    #![proptest_config(proptest::test_runner::Config::with_cases(2000))]
    #[test]
    fn pieces_match_as_in_arrow(
        pattern in "[ab%_]{0,7}|[ab%_é]{0,7}",
        mut texts in proptest::collection::vec(proptest::option::of("[ab]{0,7}|[abé\n]{0,7}"), 50),
        only_ascii: bool,
    ) {
        texts.retain(|text| !only_ascii || text.as_ref().is_none_or(|text| text.is_ascii()));
        use std::sync::Arc;
        let texts = Value { array: Arc::new(StringArray::from(texts)), constant: false };
        let pattern = Value { array: Arc::new(StringArray::from(vec![pattern])), constant: true };
        assert_eq!(like(&texts, &pattern).unwrap(), comparison::like(&texts, &pattern).unwrap());
    }
}
