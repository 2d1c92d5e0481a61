//! The type for a file's column of decimals, which may have more digits than a table's can.

use anyhow::{Result, ensure};
use arrow::array::{ArrayRef, AsArray};
use arrow::compute::cast;
use arrow::datatypes::DataType;

const MOST_DIGITS: usize = 18;

/// The file's own scale is kept if the values leave room for it. Otherwise the spare digits are shared between the two sides
/// of the point, since later rows have not been seen.
pub fn type_of(digits: u8, scale: i8, values: &[&ArrayRef]) -> Result<String> {
    let own_scale = usize::try_from(scale).unwrap_or(0);
    if usize::from(digits) <= MOST_DIGITS && scale >= 0 {
        return Ok(format!("DECIMAL({digits}, {scale})"));
    }
    let (mut whole, mut places) = (0, 0);
    for array in values {
        for value in cast(array, &DataType::Utf8)?.as_string::<i32>().iter().flatten() {
            let (before, after) = value.split_once('.').unwrap_or((value, ""));
            whole = whole.max(before.trim_start_matches(['-', '0']).len());
            places = places.max(after.trim_end_matches('0').len());
        }
    }
    ensure!(
        whole + places <= MOST_DIGITS,
        "its values have {whole} digits before the point and {places} after it, and a DECIMAL holds {MOST_DIGITS}; \
         round them, or create the table yourself with a DOUBLE"
    );
    let spare = MOST_DIGITS - whole - places;
    let scale =
        if whole.max(1) + own_scale <= MOST_DIGITS { own_scale } else { own_scale.min(places + spare / 2) };
    Ok(format!("DECIMAL({MOST_DIGITS}, {scale})"))
}
