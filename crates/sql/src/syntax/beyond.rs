//! Constructs of PostgreSQL's that the parser cannot read. A statement that has one is unsupported, and not wrong.

use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};

/// The tokens that give each away, where `_` is any one, and its name.
const CONSTRUCTS: [(&str, &str); 31] = [
    ("EXCLUDE CURRENT ROW", "EXCLUDE in a frame"),
    ("EXCLUDE GROUP", "EXCLUDE in a frame"),
    ("EXCLUDE TIES", "EXCLUDE in a frame"),
    ("EXCLUDE NO OTHERS", "EXCLUDE in a frame"),
    ("BETWEEN SYMMETRIC", "BETWEEN SYMMETRIC"),
    ("BETWEEN ASYMMETRIC", "BETWEEN ASYMMETRIC"),
    ("USING <", "ORDER BY with USING"),
    ("USING >", "ORDER BY with USING"),
    ("USING ( _ ) AS", "an alias for USING"),
    ("GROUP BY DISTINCT", "GROUP BY DISTINCT"),
    ("GROUP BY ALL", "GROUP BY ALL"),
    ("GROUPING SETS", "this form of GROUPING SETS"),
    ("ROWS FROM (", "ROWS FROM"),
    ("( TABLE _ )", "TABLE"),
    (") OVERLAPS (", "OVERLAPS"),
    ("FOR KEY SHARE", "a FOR clause"),
    ("FOR NO KEY", "a FOR clause"),
    (". * IS", "a whole row as a value"),
    (". * ::", "a whole row as a value"),
    ("WITH RECURSIVE", "WITH RECURSIVE"),
    ("INTERVAL (", "a precision for an interval"),
    ("AT LOCAL", "AT LOCAL"),
    ("IS JSON", "IS JSON"),
    ("UESCAPE", "UESCAPE"),
    ("SIMILAR _ ESCAPE", "substring by a pattern of SIMILAR TO"),
    ("LIKE ALL (", "LIKE ALL"),
    ("ONLY OFFSET", "OFFSET after FETCH"),
    ("FOR _ FROM", "FOR before FROM"),
    ("FROM ONLY", "ONLY before a table"),
    ("JOIN ONLY", "ONLY before a table"),
    ("TRIM ( _ _ FROM _ ,", "a list after FROM in trim"),
];

pub(super) fn construct(tokens: &[TokenWithSpan]) -> Option<&'static str> {
    let tokens = tokens.iter().filter(|token| !matches!(token.token, Token::Whitespace(_)));
    let words: Vec<_> = tokens.map(|token| token.to_string().to_ascii_uppercase()).collect();
    let occurs = |pattern: &str| {
        let pattern: Vec<_> = pattern.split(' ').collect();
        let fits = |(word, wanted): (&String, &&str)| word == wanted || *wanted == "_";
        words.windows(pattern.len()).any(|run| run.iter().zip(&pattern).all(fits))
    };
    CONSTRUCTS.iter().find(|(pattern, _)| occurs(pattern)).map(|(_, name)| *name)
}
