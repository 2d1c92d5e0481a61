//! Just enough of SQL's spelling to cut a script into statements, and to read the commands that concern a session.
//!
//! It copies nothing and takes one pass, so it can run on the I/O thread. It decides nothing about safety: what is not
//! a command is parsed again, in full, as one statement.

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
            let is_comment = token.starts_with("--") || token.starts_with("/*") && token.ends_with("*/");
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
        [b'-', b'-', ..] => run(2, |byte| byte != b'\n'),
        [b'/', b'*', ..] => comment_length(text),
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

/// Comments nest.
fn comment_length(text: &[u8]) -> usize {
    let (mut depth, mut at) = (1, 2);
    while depth > 0 && at < text.len() {
        (depth, at) = match text[at..] {
            [b'/', b'*', ..] => (depth + 1, at + 2),
            [b'*', b'/', ..] => (depth - 1, at + 2),
            _ => (depth, at + 1),
        };
    }
    at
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

/// The highest `n` of any `$n`.
pub fn parameter_count(statement: &str) -> usize {
    let number = |token: &str| token.strip_prefix('$')?.parse::<u16>().ok();
    Tokens { rest: statement }.filter_map(number).max().map_or(0, usize::from)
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

    proptest::proptest! {
        #[test]
        fn any_text_is_cut_between_its_characters(script in r#"[;'"$eE\\/*\-é1 \n]{0,24}"#) {
            statements(&script).for_each(|statement| assert!(!statement.trim().is_empty()));
        }
    }
}
