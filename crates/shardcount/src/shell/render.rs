//! An answer as text.

use std::borrow::Cow;
use std::iter::{once, repeat_n};
use std::ops::Deref;

use client::Answer;
use indicatif::HumanBytes;
use serde_json::value::RawValue;

/// An answer whose numbers are kept as they were written, since a sum may have 38 digits.
pub type Exact = Answer<Box<RawValue>>;

/// No screen is wider. A longer cell sticks out, and the other rows are not padded to its length.
const MOST_PADDED: usize = 500;

/// `None` for NULL.
fn text(cell: &RawValue) -> Option<Cow<'_, str>> {
    let source = cell.get();
    match source.strip_prefix('"').and_then(|rest| rest.strip_suffix('"')) {
        Some(inside) if inside.contains('\\') => Some(serde_json::from_str(source).unwrap_or(source.into())),
        Some(inside) => Some(inside.into()),
        None => (source != "null").then_some(source.into()),
    }
}

/// Each instant as the zone's clocks show it, with its row and column.
pub fn local_times(answer: &Answer<&RawValue>, zone: &sql::TimeZone) -> Vec<((usize, usize), Box<RawValue>)> {
    let local = |(row, column): (usize, usize)| {
        let instant = front::body::text::timestamp(&text(answer.rows[row].get(column)?)?).ok()?;
        Some(((row, column), serde_json::value::to_raw_value(&zone.text_of(instant)).ok()?))
    };
    let instants = (0..answer.columns.len()).filter(|&column| answer.columns[column].ty == "TIMESTAMPTZ");
    instants
        .flat_map(|column| (0..answer.rows.len()).map(move |row| (row, column)))
        .filter_map(local)
        .collect()
}

/// Nothing for a statement that has no columns.
pub fn table(answer: &Answer<impl Deref<Target = RawValue>>) -> String {
    let names = answer.columns.iter().map(|column| printable(&column.name).into()).collect();
    let shown = |cell, is_local: bool| match text(cell) {
        Some(Cow::Borrowed(time)) if is_local => time.trim_end_matches('Z').into(),
        Some(text) if text.contains(char::is_control) => printable(&text).into(),
        text => text.unwrap_or("NULL".into()),
    };
    let rows = answer
        .rows
        .iter()
        .map(|row| row.iter().zip(&answer.columns).map(|(cell, column)| shown(cell, column.local)).collect());
    let is_number = |ty: &str| ["INT", "DOUBLE", "DECIMAL"].iter().any(|number| ty.contains(number));
    let to_the_right: Vec<bool> = answer.columns.iter().map(|column| is_number(&column.ty)).collect();
    grid(&once(names).chain(rows).collect::<Vec<_>>(), &to_the_right)
}

/// An answer of statements, as they are, so that they can be run again. Only administrators have written them.
pub fn script(answer: &Answer<impl Deref<Target = RawValue>>) -> String {
    let statements = answer.rows.iter().filter_map(|row| text(row.first()?));
    statements.map(|statement| format!("{statement}\n")).collect()
}

/// Lines up rows under the first, which holds the headings.
pub fn grid(rows: &[Vec<impl AsRef<str>>], to_the_right: &[bool]) -> String {
    let width =
        |column: usize| rows.iter().filter_map(|row| Some(row.get(column)?.as_ref().chars().count())).max();
    let widths: Vec<usize> =
        (0..to_the_right.len()).filter_map(width).map(|width| width.min(MOST_PADDED)).collect();
    let mut out = String::new();
    if widths.is_empty() {
        return out;
    }
    for (number, row) in rows.iter().enumerate() {
        out.push(' ');
        let start = out.len();
        for (column, ((cell, width), &right)) in row.iter().zip(&widths).zip(to_the_right).enumerate() {
            let padding = width.saturating_sub(cell.as_ref().chars().count());
            let (before, after) = if right { (padding, 0) } else { (0, padding) };
            out += if column == 0 { "" } else { " │ " };
            out.extend(repeat_n(' ', before));
            out += cell.as_ref();
            out.extend(repeat_n(' ', after));
        }
        out.truncate(start + out[start..].trim_end().len());
        out.push('\n');
        if number == 0 {
            out += &widths.iter().map(|width| "─".repeat(width + 2)).collect::<Vec<_>>().join("┼");
            out.push('\n');
        }
    }
    out
}

/// An error's message and, if it names a place in the statement, that line with a mark under the place.
pub fn error(message: &str, statement: &str) -> String {
    let Some((message, place)) = sql::place_of_error(message, statement) else { return message.into() };
    let shown = statement.replace(['\t', '\r'], " ");
    let before: String = shown.chars().take(place).collect();
    let number = before.matches('\n').count();
    let (label, line) = (format!("LINE {}: ", number + 1), shown.lines().nth(number).unwrap_or_default());
    let indent = label.len() + console::measure_text_width(before.rsplit('\n').next().unwrap_or_default());
    format!("{message}\n{label}{line}\n{}^", " ".repeat(indent))
}

/// Logs hold what strangers sent, which must not get to steer a terminal.
pub fn printable(text: &str) -> String {
    text.chars().map(|c| if c.is_control() { c.escape_default().to_string() } else { c.into() }).collect()
}

pub fn printable_lines(text: &str) -> String {
    text.split('\n').map(printable).collect::<Vec<_>>().join("\n")
}

/// As appends are read: NULL is an empty field, and an empty string is quoted.
pub fn csv(answer: &Answer<impl Deref<Target = RawValue>>) -> String {
    let mut out = String::new();
    if !answer.columns.is_empty() {
        push_record(&mut out, answer.columns.iter().map(|column| Some(column.name.as_str().into())));
        answer.rows.iter().for_each(|row| push_record(&mut out, row.iter().map(|cell| text(cell))));
    }
    out
}

fn push_record<'a>(out: &mut String, fields: impl Iterator<Item = Option<Cow<'a, str>>>) {
    for (column, field) in fields.enumerate() {
        if column > 0 {
            out.push(',');
        }
        match field {
            Some(text)
                if text.is_empty()
                    || text.bytes().any(|byte| matches!(byte, b',' | b'"' | b'\n' | b'\r')) =>
            {
                out.extend(["\"", &text.replace('"', "\"\""), "\""]);
            }
            text => out.extend(text),
        }
    }
    out.push('\n');
}

/// The snapshot, how the answer came about, the bound of each approximate column, and which rows have expired.
pub fn footer<Cell>(answer: &Answer<Cell>) -> String {
    let (stats, count) =
        (&answer.stats, |rows| if rows == 1 { "1 row".into() } else { format!("{rows} rows") });
    let what = match answer.stored {
        Some(it) if it.expired > 0 => {
            format!("Stored {}, of which {} had expired,", count(it.rows), it.expired)
        }
        Some(it) => format!("Stored {}", count(it.rows)),
        None if answer.columns.is_empty() => "Done".into(),
        None => count(answer.rows.len() as u64),
    };
    let mut footer = format!("{what} at snapshot {}, in {:.1} ms", answer.snapshot, stats.elapsed_ms);
    if !stats.routes.is_empty() {
        let (routes, moved) = (stats.routes.join(" + "), HumanBytes(stats.network_bytes));
        footer += &format!(" ({routes}; {} peers, {moved} moved)", stats.peers_asked);
    }
    for column in &answer.columns {
        let Some(bound) = &column.bound else { continue };
        footer += &match bound.kind.as_str() {
            "relative" => format!("\n{} is within {:.2}%", column.name, bound.error * 100.0),
            _ => format!("\n{} is within {}", column.name, bound.error),
        };
        if bound.confidence < 1.0 {
            footer += &format!(", with probability {}", bound.confidence);
        }
    }
    for (table, time) in &answer.retained_from {
        footer += &format!("\nRows of {table} are retained from {time}; earlier ones have expired");
    }
    printable_lines(&footer)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn values_survive_rendering() {
        let reply = r#"{"snapshot": 3, "columns": [{"name": "k", "type": "VARCHAR"}, {"name": "n", "type": "HUGEINT"}],
            "rows": [["a,\"b\"", 99999999999999999999999], ["", null], ["\u001b", 1]]}"#;
        let answer: Exact = serde_json::from_str(reply).unwrap();
        assert_eq!(csv(&answer), "k,n\n\"a,\"\"b\"\"\",99999999999999999999999\n\"\",\n\x1b,1\n");
        let lines = [
            " k      │                       n",
            "────────┼─────────────────────────",
            " a,\"b\"  │ 99999999999999999999999",
            "        │                    NULL",
            " \\u{1b} │                       1",
        ];
        assert_eq!(table(&answer).lines().collect::<Vec<_>>(), lines);
    }
}
