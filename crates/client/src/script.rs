//! Cuts SQL text into statements, since a request takes only one.

/// Text that may arrive a line at a time. Semicolons in quotes and comments end nothing.
#[derive(Default)]
pub struct Script {
    pending: String,
}

impl Script {
    /// All the statements of a whole text. The last needs no semicolon.
    pub fn statements(text: &str) -> Vec<String> {
        let mut script = Script::default();
        let mut statements = script.push(text);
        statements.extend(script.finish());
        statements
    }

    /// Adds text, and returns the statements that it completes.
    pub fn push(&mut self, text: &str) -> Vec<String> {
        self.pending.push_str(text);
        let mut statements = Vec::new();
        while let (start, Some(end)) = scan(&self.pending) {
            statements.extend(start.map(|start| self.pending[start..end].trim_end().to_owned()));
            self.pending.drain(..=end);
        }
        statements
    }

    /// Whether a statement has begun and not ended.
    pub fn is_open(&self) -> bool {
        scan(&self.pending).0.is_some()
    }

    /// The statement that has begun, if any.
    pub fn finish(self) -> Option<String> {
        scan(&self.pending).0.map(|start| self.pending[start..].trim_end().to_owned())
    }
}

/// Where the first statement starts, and where its semicolon is.
fn scan(text: &str) -> (Option<usize>, Option<usize>) {
    const ENCLOSURES: [(&str, &str); 4] = [("--", "\n"), ("/*", "*/"), ("'", "'"), ("\"", "\"")];
    let (mut start, mut at) = (None, 0);
    while let Some(next) = text[at..].chars().next() {
        let rest = &text[at..];
        if next == ';' {
            return (start, Some(at));
        } else if !next.is_whitespace() && !rest.starts_with("--") && !rest.starts_with("/*") {
            start.get_or_insert(at);
        }
        at += match ENCLOSURES.iter().find(|(open, _)| rest.starts_with(open)) {
            Some((open, close)) => {
                rest[open.len()..].find(close).map_or(rest.len(), |inside| open.len() + inside + close.len())
            }
            None => next.len_utf8(),
        };
    }
    (start, None)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_bare_semicolon_ends_a_statement() {
        let text = "-- it's; first\nSELECT 'a;''é' /* ; */ FROM \"t;\";;\nSELECT 2 \n";
        assert_eq!(Script::statements(text), ["SELECT 'a;''é' /* ; */ FROM \"t;\"", "SELECT 2"]);
    }

    #[test]
    fn a_statement_may_span_lines() {
        let mut script = Script::default();
        assert!(script.push("SELECT ';\n").is_empty() && script.is_open());
        assert_eq!(script.push("'; -- done\n"), ["SELECT ';\n'"]);
        assert!(!script.is_open());
    }
}
