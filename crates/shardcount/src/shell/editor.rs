//! What the line editor needs to know of SQL: when a statement is whole, and which words may come next.

use std::collections::{BTreeMap, BTreeSet};

use client::Client;
use rustyline::completion::Completer;
use rustyline::validate::{ValidationContext, ValidationResult, Validator};
use rustyline::{Context, Helper};

const KEYWORDS: &str = "ANALYZE AND BETWEEN CASE CREATE DESC DISTINCT DROP ELSE END EXPLAIN FILTER FROM GROUP HAVING \
    INTERVAL JOIN LIKE LIMIT NOT NULL ORDER OVER PARTITION ROLLUP SELECT TABLE THEN TIMESTAMP UNION WHEN WHERE WITH";
const FUNCTIONS: &str = "approx_count_distinct approx_quantile avg coalesce count date_bin date_trunc extract in_subnet \
    max min now quantile_disc round stddev_pop stddev_samp sum var_pop var_samp width_bucket";

#[derive(Default)]
pub struct Sql {
    /// The columns of each table, in quotes where they need them.
    tables: BTreeMap<String, Vec<String>>,
}

impl Sql {
    /// Without the names of tables, if they cannot be had now.
    pub async fn of(client: &Client) -> Self {
        let sql = "SELECT quote_ident(table_name), quote_ident(column_name) FROM information_schema.columns";
        let mut known = Self::default();
        for row in client.sql(sql).await.map(|answer| answer.rows).unwrap_or_default() {
            if let [Some(table), Some(column)] = row.iter().map(|name| name.as_str()).collect::<Vec<_>>()[..]
            {
                known.tables.entry(table.into()).or_default().push(column.into());
            }
        }
        known
    }

    /// The columns of the tables that the statement names, or of all if it names none yet.
    fn columns(&self, statement: &str) -> impl Iterator<Item = &String> {
        let is_named =
            |table: &String| statement.split(is_boundary).any(|word| word.eq_ignore_ascii_case(table));
        let names_none = !self.tables.keys().any(is_named);
        self.tables
            .iter()
            .filter(move |(table, _)| names_none || is_named(table))
            .flat_map(|(_, columns)| columns)
    }
}

fn is_boundary(character: char) -> bool {
    !character.is_alphanumeric() && !matches!(character, '_' | '"')
}

/// Such as `\q`, which needs no semicolon.
pub fn is_shell_command(text: &str) -> bool {
    text.starts_with('\\') || matches!(text, "exit" | "quit")
}

impl Completer for Sql {
    type Candidate = String;

    fn complete(
        &self,
        statement: &str,
        cursor: usize,
        _: &Context,
    ) -> rustyline::Result<(usize, Vec<String>)> {
        let before = statement[..cursor].trim_end_matches(|character| !is_boundary(character));
        let begun = &statement[before.len()..cursor];
        let last_word = before.split_whitespace().next_back().unwrap_or_default().to_ascii_uppercase();
        let mut words: BTreeSet<String> = self.tables.keys().cloned().collect();
        if !matches!(&*last_word, "FROM" | "JOIN" | "TABLE" | "\\D") {
            let is_lower = begun.chars().any(char::is_lowercase);
            let keywords = if is_lower { KEYWORDS.to_ascii_lowercase() } else { KEYWORDS.into() };
            words.extend(keywords.split(' ').chain(FUNCTIONS.split(' ')).map(String::from));
            words.extend(self.columns(statement).cloned());
        }
        // A name is anyone's choice, and must not get to steer a terminal.
        words.retain(|word| word.starts_with(begun) && !word.contains(char::is_control));
        Ok((before.len(), words.into_iter().collect()))
    }
}

/// Enter starts a new line until the semicolon, so a statement is edited and recalled whole.
impl Validator for Sql {
    fn validate(&self, context: &mut ValidationContext) -> rustyline::Result<ValidationResult> {
        let is_whole = !script::is_open(context.input()) || is_shell_command(context.input().trim());
        Ok(if is_whole { ValidationResult::Valid(None) } else { ValidationResult::Incomplete })
    }
}

impl rustyline::hint::Hinter for Sql {
    type Hint = String;
}

impl rustyline::highlight::Highlighter for Sql {}

impl Helper for Sql {}
