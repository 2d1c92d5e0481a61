//! Comparing the cluster's time with this machine's before a retention is set. Clocks that were always ahead show no jump.

use std::time::UNIX_EPOCH;

use anyhow::ensure;
use client::Client;
use itertools::Itertools;

/// Less than the hour of a wrong time zone.
const MOST_MINUTES_AHEAD: u64 = 30;

pub async fn check_before(sql: &str, client: &Client) -> anyhow::Result<()> {
    if !sets_retention(sql) {
        return Ok(());
    }
    // Peers of version 2 do not tell, and a proxy may pass only statements.
    let told = client.status().await.ok().and_then(|status| status["clock_seconds"].as_u64());
    let Some(theirs) = told else { return Ok(()) };
    let minutes = theirs.saturating_sub(UNIX_EPOCH.elapsed()?.as_secs()) / 60;
    ensure!(
        minutes <= MOST_MINUTES_AHEAD,
        "the cluster's clocks are {minutes} minutes ahead of this machine's, so rows could expire early. Nothing was changed. \
         Put the wrong clocks right, and run this again"
    );
    Ok(())
}

fn sets_retention(sql: &str) -> bool {
    let is = |token: &str, word| token.trim_matches('"').eq_ignore_ascii_case(word);
    script::Tokens { rest: sql }.tuple_windows().any(|(verb, open, option, sign)| {
        (is(verb, "set") || is(verb, "with")) && open == "(" && is(option, "retention") && sign == "="
    })
}
