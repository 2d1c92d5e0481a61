//! The shell at a terminal.

use std::time::Duration;

use client::{Client, Policy};
use rustyline::error::ReadlineError;
use rustyline::history::FileHistory;
use rustyline::{CompletionType, Config, Editor};
use tokio::runtime::Runtime;

use super::editor::{Sql, is_shell_command};
use super::render::printable_lines;
use super::{Args, execute};

const HISTORY_FILE: &str = ".shardcount_history";
const HISTORY_ENTRIES: usize = 1000;
/// Nobody should wait long for a prompt for the sake of completion.
const NAMES_TIMEOUT: Duration = Duration::from_secs(3);
const IN_DOUBT: &str =
    "stopped waiting; the statement may have taken effect or may yet, so look before you send it again";
const HELP: &str =
    "End a statement with a semicolon. Tab completes, Ctrl-R searches the history, and Ctrl-C stops.
\\d lists the tables, \\d TABLE describes one, and \\q leaves.";

pub fn run(runtime: &Runtime, client: &Client, args: &Args) -> anyhow::Result<()> {
    let config = Config::builder().completion_type(CompletionType::List).max_history_size(HISTORY_ENTRIES)?;
    let mut editor = Editor::<Sql, FileHistory>::with_config(config.build())?;
    // The shell works without a history, so a file that cannot be read or written is no error.
    let history = std::env::home_dir().map(|home| home.join(HISTORY_FILE));
    history.iter().for_each(|file| drop(editor.load_history(file)));
    let hasty = client.with(Policy { retry_for: Duration::ZERO, limit: NAMES_TIMEOUT, ..Policy::RELAXED });
    editor.set_helper(Some(runtime.block_on(Sql::of(&hasty))));
    eprintln!("{HELP}");
    loop {
        let text = match editor.readline("shardcount> ") {
            Err(ReadlineError::Interrupted) => continue,
            Err(ReadlineError::Eof) => return Ok(()),
            text => text?,
        };
        editor.add_history_entry(&text)?;
        history.iter().for_each(|file| drop(editor.append_history(file)));
        let Some(statements) = statements(text.trim()) else { return Ok(()) };
        runtime.block_on(execute_until_stopped(client, args, &statements));
        let words = text.split_whitespace().map(str::to_ascii_uppercase).collect::<Vec<_>>();
        if words.iter().any(|word| matches!(&**word, "CREATE" | "DROP" | "UNDROP" | "ALTER" | "\\D")) {
            editor.set_helper(Some(runtime.block_on(Sql::of(&hasty))));
        }
    }
}

/// What the text asks for. `None` is to leave.
fn statements(text: &str) -> Option<Vec<String>> {
    if !is_shell_command(text) {
        return Some(script::trimmed_statements(text).map(String::from).collect());
    }
    let text = text.trim_end_matches(';');
    Some(match text.split_once(' ').unwrap_or((text, "")) {
        ("\\q" | "exit" | "quit", _) => return None,
        ("\\d" | "\\dt", "") => vec![r#"SELECT relname AS "table" FROM pg_class ORDER BY 1"#.into()],
        ("\\d", table) => vec![format!(
            r#"SELECT attname AS "column", format_type(atttypid, atttypmod) AS type, NOT attnotnull AS nullable
               FROM pg_attribute WHERE attrelid = '{}'::regclass ORDER BY attnum"#,
            table.replace('\'', "''")
        )],
        _ => {
            eprintln!("{HELP}");
            Vec::new()
        }
    })
}

async fn execute_until_stopped(client: &Client, args: &Args, statements: &[String]) {
    for sql in statements {
        tokio::select! {
            biased;
            // Dropping the request closes its connection, which stops the query on every peer.
            _ = tokio::signal::ctrl_c() => return eprintln!(" {}", if script::is_query(sql) { "stopped" } else { IN_DOUBT }),
            outcome = execute(client, args, sql) => outcome.unwrap_or_else(|error| eprintln!("{}", printable_lines(&error.to_string()))),
        }
    }
}
