//! Comparing the cluster's time with this machine's before a retention is set. Clocks that were always ahead show no jump.

use std::time::UNIX_EPOCH;

use anyhow::ensure;
use client::Client;
use itertools::Itertools;
use serde_json::Value;

/// Less than the hour of a wrong time zone.
const MOST_MINUTES_AHEAD: u64 = 30;

pub async fn check_before(sql: &str, client: &Client) -> anyhow::Result<()> {
    if !sets_retention(sql) {
        return Ok(());
    }
    // Peers of version 2 do not tell, and a proxy may pass only statements.
    let status = client.status().await.unwrap_or_default();
    let Some(theirs) = status["clock_seconds"].as_u64().filter(|_| !may_bring_rows_back(sql, &status)) else {
        return Ok(());
    };
    let minutes = theirs.saturating_sub(UNIX_EPOCH.elapsed()?.as_secs()) / 60;
    ensure!(
        minutes <= MOST_MINUTES_AHEAD,
        "the cluster's clocks are {minutes} minutes ahead of this machine's, so rows could expire early. Nothing was changed. \
         Put the wrong clocks right, and run this again"
    );
    Ok(())
}

fn is(token: &str, word: &str) -> bool {
    token.trim_matches(['"', '\'']).eq_ignore_ascii_case(word)
}

/// Whether it names a table whose rows have expired already.
fn may_bring_rows_back(sql: &str, status: &Value) -> bool {
    let expired = status["trash"].as_array().into_iter().flatten().filter(|it| it["cause"] == "expired");
    expired
        .filter_map(|it| it["table"].as_str())
        .any(|table| script::Tokens { rest: sql }.any(|it| is(it, table)))
}

fn sets_retention(sql: &str) -> bool {
    script::Tokens { rest: sql }.tuple_windows().any(|(verb, open, option, sign)| {
        (is(verb, "set") || is(verb, "with")) && open == "(" && is(option, "retention") && sign == "="
    })
}
