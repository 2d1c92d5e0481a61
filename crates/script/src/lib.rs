//! Just enough of SQL's spelling to cut a script into statements, and to read the commands that concern a session.
//!
//! The commands and the PostgreSQL port both cut with it, so that they agree with a peer on what is quoted and what is a
//! comment. A quote or a comment that is left open stays in its statement, for the peer to refuse.
//!
//! It copies nothing and takes one pass, so it can run on the I/O thread.

/// The words, numbers, quoted strings and signs of a text, without its space and comments.
#[derive(Clone)]
pub struct Tokens<'a> {
    pub rest: &'a str,
}

impl<'a> Iterator for Tokens<'a> {
    type Item = &'a str;

    fn next(&mut self) -> Option<&'a str> {
        loop {
            let text = self.rest.trim_start();
            let token;
            (token, self.rest) = text.split_at(token_length(text.as_bytes())?.min(text.len()));
            let is_comment = token.starts_with("--")
                || token.starts_with("/*") && comment_length(token.as_bytes()).is_some();
            if !is_comment {
                return Some(token);
            }
        }
    }
}

fn is_word(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || byte == b'_' || !byte.is_ascii()
}

/// What has no end runs to the end of the text.
fn token_length(text: &[u8]) -> Option<usize> {
    let run = |from: usize, test: fn(u8) -> bool| {
        from + text[from..].iter().take_while(|&&byte| test(byte)).count()
    };
    Some(match *text {
        [] => return None,
        [b'-', b'-', ..] => run(2, |byte| byte != b'\n' && byte != b'\r'),
        [b'/', b'*', ..] => comment_length(text).unwrap_or(text.len()),
        [b'\'' | b'"', ..] => quoted_length(text, false),
        [b'e' | b'E', b'\'', ..] => 1 + quoted_length(&text[1..], true),
        [b'$', b'0'..=b'9', ..] => run(1, |byte| byte.is_ascii_digit()),
        [b'$', ..] if text.get(run(1, is_word)) == Some(&b'$') => {
            let (tag, rest) = text.split_at(run(1, is_word) + 1);
            memchr::memmem::find(rest, tag).map_or(text.len(), |end| end + 2 * tag.len())
        }
        [first, ..] if is_word(first) => run(1, |byte| is_word(byte) || byte == b'$'),
        _ => 1,
    })
}

fn quoted_length(text: &[u8], has_escapes: bool) -> usize {
    let (quote, mut at) = (text[0], 1);
    while let Some(&byte) = text.get(at) {
        let is_doubled = byte == quote && text.get(at + 1) == Some(&quote);
        if byte == quote && !is_doubled {
            break;
        }
        at += if is_doubled || has_escapes && byte == b'\\' { 2 } else { 1 };
    }
    at + 1
}

/// Comments nest. `None` if it is never closed.
fn comment_length(text: &[u8]) -> Option<usize> {
    let (mut depth, mut at) = (1, 2);
    while depth > 0 && at < text.len() {
        (depth, at) = match text[at..] {
            [b'/', b'*', ..] => (depth + 1, at + 2),
            [b'*', b'/', ..] => (depth - 1, at + 2),
            _ => (depth, at + 1),
        };
    }
    (depth == 0).then_some(at)
}

/// The statements for requests, which take one each. They begin at their first token, from which an error counts lines.
pub fn trimmed_statements(script: &str) -> impl Iterator<Item = &str> {
    // Editors on Windows begin a file with a byte order mark.
    statements(script.trim_start_matches('\u{feff}')).map(|statement| {
        let mut tokens = Tokens { rest: statement };
        let first = tokens.next().unwrap_or_default();
        statement[statement.len() - tokens.rest.len() - first.len()..].trim_end()
    })
}

/// The statements that are not empty, without their semicolons. Each is a part of `script`.
pub fn statements(script: &str) -> impl Iterator<Item = &str> {
    let mut tokens = Tokens { rest: script };
    std::iter::from_fn(move || {
        let mut start = tokens.rest;
        while tokens.next()? == ";" {
            start = tokens.rest;
        }
        let after = tokens.find(|token| *token == ";").map_or(0, |end| end.len() + tokens.rest.len());
        Some(&start[..start.len() - after])
    })
}

/// Whether a statement has begun, and lacks its semicolon.
pub fn is_open(script: &str) -> bool {
    Tokens { rest: script }.last().is_some_and(|last| last != ";")
}

/// Whether it surely changes nothing, and so may be sent twice.
pub fn is_query(statement: &str) -> bool {
    let first = Tokens { rest: statement }.next().unwrap_or_default();
    ["select", "with", "values", "table", "explain", "show", "("]
        .iter()
        .any(|word| word.eq_ignore_ascii_case(first))
}

/// Whether its answer is a script: the statements that would make a table or a view.
pub fn is_show_create(statement: &str) -> bool {
    let mut tokens = Tokens { rest: statement };
    ["show", "create"].iter().all(|word| tokens.next().is_some_and(|token| word.eq_ignore_ascii_case(token)))
}

/// Takes the closing `AS OF snapshot` off a statement that may have one.
pub fn split_as_of(statement: &str) -> (&str, Option<u64>) {
    let is = |token: &str, word: &str| token.eq_ignore_ascii_case(word);
    let mut tokens = Tokens { rest: statement }.filter(|&token| token != ";");
    let first = tokens.next().unwrap_or_default();
    let replaces = is(first, "create") && tokens.next().is_some_and(|second| is(second, "or"));
    if !replaces && !["drop", "purge", "resume", "alter"].iter().any(|word| is(first, word)) {
        return (statement, None);
    }
    let [start, of, number] = tokens.fold([""; 3], |[_, second, third], token| [second, third, token]);
    match number.parse() {
        Ok(snapshot) if is(start, "as") && is(of, "of") => {
            (&statement[..start.as_ptr().addr() - statement.as_ptr().addr()], Some(snapshot))
        }
        _ => (statement, None),
    }
}

/// The place, from 0, of each `$n` as it is written.
pub fn parameters(statement: &str) -> impl Iterator<Item = usize> {
    let place = |token: &str| token.strip_prefix('$')?.parse::<u16>().ok()?.checked_sub(1);
    Tokens { rest: statement }.filter_map(place).map(usize::from)
}

/// The highest `n` of any `$n`.
pub fn parameter_count(statement: &str) -> usize {
    parameters(statement).max().map_or(0, |last| last + 1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_semicolon_ends_a_statement_only_outside_quotes_and_comments() {
        let whole = r#"a ';''' ";" E'\';' $x$;$$;$x$ /* ; /* ; */ ; */ b$$ -- ;"#;
        let script = format!(";; /**/ ;{whole}\n;c;'\\';d /* ;");
        assert_eq!(statements(&script).collect::<Vec<_>>(), [&format!("{whole}\n"), "c", "'\\'", "d /* ;"]);
        assert_eq!(parameter_count("$2 '$7' a$9 -- $8"), 2);
    }

    #[test]
    fn a_comment_ends_where_it_does_for_a_peer() {
        assert_eq!(statements("-- a\rb; c").collect::<Vec<_>>(), ["-- a\rb", " c"]);
        for open in ["/* a; b", "/* /* a; */", "/*/"] {
            assert_eq!(statements(open).collect::<Vec<_>>(), [open]);
            assert!(is_open(open));
        }
    }

    #[test]
    fn a_statement_may_span_lines() {
        assert!(is_open("SELECT ';\n") && !is_open("SELECT ';\n'; -- done\n") && !is_open(" "));
    }

    #[test]
    fn only_the_first_word_makes_a_query() {
        assert!(is_query("/* DROP */ (select 1)") && !is_query("-- SELECT\nCREATE VIEW v AS SELECT 1"));
    }

    #[test]
    fn only_the_first_two_words_make_a_show_create() {
        assert!(is_show_create("Show /* it */ CREATE\nTABLE t"));
        for other in ["SHOW", "SHOW TEXTS", "SELECT 'SHOW CREATE'", "-- SHOW\nCREATE TABLE t (a INT)"] {
            assert!(!is_show_create(other), "{other}");
        }
    }

    proptest::proptest! {
        #[test]
        fn any_text_is_cut_between_its_characters(script in r#"[;'"$eE\\/*\-é1 \n]{0,24}"#) {
            statements(&script).for_each(|statement| assert!(!statement.trim().is_empty()));
        }
    }
}
