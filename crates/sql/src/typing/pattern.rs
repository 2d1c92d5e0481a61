//! PostgreSQL's patterns for `to_char`, as the `strftime` ones that DataFusion's takes.

/// Longer fields come before those that they start with.
const FIELDS: [(&str, &str); 22] = [
    ("YYYY", "%Y"),
    ("IYYY", "%G"),
    ("YY", "%y"),
    ("FMMonth", "%B"),
    ("Mon", "%b"),
    ("MM", "%m"),
    ("FMDay", "%A"),
    ("Dy", "%a"),
    ("DDD", "%j"),
    ("DD", "%d"),
    ("IW", "%V"),
    ("ID", "%u"),
    ("HH24", "%H"),
    ("HH12", "%I"),
    ("HH", "%I"),
    ("MI", "%M"),
    ("SS", "%S"),
    ("MS", "%3f"),
    ("US", "%6f"),
    ("AM", "%p"),
    ("PM", "%p"),
    ("%", "%%"),
];

/// `None` if the pattern has a letter, outside quotes, that is not one of the fields above.
pub(super) fn strftime(mut pattern: &str) -> Option<String> {
    let mut translated = String::new();
    while let Some(next) = pattern.chars().next() {
        if let Some((field, code)) = FIELDS.iter().find(|(field, _)| pattern.starts_with(field)) {
            translated.push_str(code);
            pattern = &pattern[field.len()..];
        } else if next == '"' {
            let (quoted, rest) = pattern[1..].split_once('"')?;
            translated.push_str(&quoted.replace('%', "%%"));
            pattern = rest;
        } else if next.is_ascii_alphabetic() {
            return None;
        } else {
            translated.push(next);
            pattern = &pattern[next.len_utf8()..];
        }
    }
    Some(translated)
}
