//! What a client cannot see in an answer: what the peers are asked, and that no statement can sink the planner.
//! The answers themselves are tested on a cluster, by the scripts in the repository's tests/sql.

mod memory;

use std::sync::Arc;

use aggregate::{Between, Job, Kind};
use layout::ColumnId;
use memory::Memory;
use shardcount_sql::{Query, SqlError, Statement};

const HOUR: i64 = 3_600_000_000;
const MIDNIGHT: i64 = 1_799_020_800_000_000;

fn logs() -> Memory {
    let mut memory = Memory::default();
    memory.create("CREATE TABLE t (ts TIMESTAMP NOT NULL, n INT NOT NULL, price DECIMAL(5, 2), app VARCHAR)");
    memory
}

fn plan(text: &str) -> Result<Query, SqlError> {
    match logs().plan(text)? {
        Statement::Query(query) => Ok(query),
        other => panic!("{other:?}"),
    }
}

fn jobs(text: &str) -> Result<Vec<Job>, SqlError> {
    let memory = Arc::new(logs());
    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    runtime.block_on(plan(text)?.run(memory.clone()))?;
    Ok(std::mem::take(&mut memory.jobs.lock().unwrap()))
}

#[test]
fn comparisons_with_constants_become_ranges() {
    for (test, column, lo, hi) in [
        ("ts >= '2027-01-04' AND ts < TIMESTAMP '2027-01-04 01:00'", 0, MIDNIGHT, MIDNIGHT + HOUR - 1),
        ("ts BETWEEN now() - 2 * INTERVAL '1 hour' AND current_date", 0, MIDNIGHT - 2 * HOUR, MIDNIGHT),
        ("ts >= (SELECT DATE '2027-01-04') + INTERVAL '1 hour'", 0, MIDNIGHT + HOUR, i64::MAX),
        ("ts::DATE = '2027-01-04'", 0, MIDNIGHT, MIDNIGHT + 24 * HOUR - 1),
        ("date_trunc('hour', ts) > '2027-01-04 00:30'", 0, MIDNIGHT + HOUR, i64::MAX),
        ("n > 2.5 AND 3 * 3 >= n", 1, 3, 9),
        ("n = '7'", 1, 7, 7),
        ("price > -1 AND price < 0.015", 2, -99, 1),
    ] {
        let job = jobs(&format!("SELECT count(*) FROM t WHERE {test}")).unwrap().remove(0);
        assert_eq!(
            (job.ranges, job.filters),
            (vec![Between { column: ColumnId(column), lo, hi }], vec![]),
            "{test}"
        );
    }
}

#[test]
fn aggregates_share_measures() {
    let job = jobs("SELECT count(*), count(n), sum(n), avg(n), sum(n) / 2 FROM t").unwrap().remove(0);
    let measures: Vec<_> =
        job.measures.iter().map(|measure| (measure.kind, measure.argument.is_some())).collect();
    assert_eq!(measures, [(Kind::Count, false), (Kind::Sum, true)]);
}

#[test]
fn a_cte_that_is_read_twice_is_gathered_once() {
    let twice = "WITH s AS (SELECT sum(n) AS total FROM t) SELECT a.total, b.total FROM s AS a, s AS b";
    assert_eq!(jobs(twice).unwrap().len(), 1);
}

#[test]
fn a_limit_reaches_the_peers_only_where_it_cannot_change_the_answer() {
    for (ending, top) in [
        ("ORDER BY total DESC, app LIMIT 3 OFFSET 2", Some("top 5 by: sum(n) DESC, app")),
        ("ORDER BY round(sum(n) / 1e3, 1) DESC LIMIT 3", Some("top 3 by: sum(n) DESC")),
        ("ORDER BY total, length(app) LIMIT 3", Some("top 3 by: sum(n), length(app)")),
        ("ORDER BY total, random() LIMIT 3", Some("top 3 by: sum(n)")),
        ("ORDER BY sum(n) / 10, app LIMIT 3", Some("top 3 by: div(sum(n), 10), app")),
        ("ORDER BY sum(n) * -1 LIMIT 3", Some("top 3 by: sum(n) * -1")),
        ("ORDER BY random() LIMIT 3", None),
        ("HAVING count(*) > 1 ORDER BY total LIMIT 3", Some("top 3 by: sum(n)")),
        ("HAVING count(*) > (SELECT count(*) FROM t) / 9 ORDER BY total LIMIT 3", None),
        ("ORDER BY total OFFSET 3", None),
    ] {
        let text =
            plan(&format!("SELECT app, sum(n) AS total FROM t GROUP BY 1 {ending}")).unwrap().describe();
        assert_eq!(text.lines().map(str::trim).find(|line| line.starts_with("top")), top, "{ending}");
    }
}

#[test]
fn a_test_of_groups_is_made_as_they_arrive_only_where_it_cannot_change_the_answer() {
    let groups = "SELECT app, count(*) AS n FROM t GROUP BY 1";
    for (text, having) in [
        (format!("{groups} HAVING count(*) > 1"), Some("count(*) > 1")),
        (
            format!("SELECT 1 FROM ({groups} HAVING app > 'a') AS s WHERE n < 3"),
            Some("app > 'a' AND count(*) < 3"),
        ),
        (format!("{groups} HAVING count(*) > 1 AND random() < 0.5"), Some("count(*) > 1")),
        (format!("{groups} HAVING count(*) > (SELECT count(*) FROM t) AND 6 / count(*) > 1"), None),
        (format!("SELECT 1 FROM ({groups} ORDER BY 2 LIMIT 3) AS s WHERE n > 1"), None),
        (
            format!(
                "SELECT 1 FROM (SELECT n, rank() OVER (ORDER BY n) FROM ({groups}) AS s) AS r WHERE n > 1"
            ),
            None,
        ),
    ] {
        let plan = plan(&text).unwrap().describe();
        assert_eq!(plan.lines().find_map(|line| line.trim().strip_prefix("having: ")), having, "{text}");
    }
}

fn chain(first: &str, next: impl Fn(usize) -> String, length: usize) -> String {
    let ctes: String = (0..length).map(|link| format!(", c{} AS ({})", link + 1, next(link))).collect();
    format!("WITH c0 AS ({first}){ctes} SELECT sum(n) FROM c{length}")
}

fn filtered(test: String) -> String {
    format!("SELECT count(*) FROM t WHERE {test}")
}

/// Each pair of brackets is within the limit on one chain, but later steps take them all apart.
fn many_tests() -> String {
    vec![format!("({}b)", "b AND ".repeat(2_000)); 10].join(" AND ")
}

/// Without its guard, each of these overflows the stack or takes hours.
#[test]
fn hostile_statements_are_refused() {
    for text in [
        filtered("(".repeat(20_000)),
        filtered("n + ".repeat(20_000) + "1 > 0"),
        filtered("n + ".repeat(5_900) + "1 > 0"),
        filtered("position(".repeat(30) + "app"),
        filtered("abs(CASE WHEN n > 0 THEN ".repeat(18) + "n" + &" END)".repeat(18) + " > 0"),
        filtered("(".repeat(30) + "true" + &" BETWEEN (n > 0) AND (n > 1))".repeat(30)),
        vec!["SELECT 1, 2"; 20_000].join(" UNION "),
        "SELECT count(*) FROM t".to_owned() + &", t".repeat(20_000),
        chain("SELECT 1 AS n", |link| format!("SELECT n FROM c{link} UNION ALL SELECT n FROM c{link}"), 40),
        filtered("n".to_owned() + &" ISNULL".repeat(50_000) + " BETWEEN true AND true"),
        "SELECT ".to_owned() + &"(".repeat(30) + "true" + &") < ANY (SELECT true)".repeat(30),
        chain("SELECT n FROM t", |link| format!("SELECT n + n AS n FROM c{link}"), 60),
        chain("SELECT n FROM t", |link| format!("SELECT n{} AS n FROM c{link}", " + 1".repeat(30)), 60),
    ] {
        let refusal = plan(&text).map(drop);
        assert!(matches!(refusal, Err(SqlError::TooLarge(_))), "{}: {refusal:?}", &text[..80]);
    }
}

/// A test's thread has the same 2 MiB of stack as a peer's.
#[test]
fn the_largest_statements_that_are_allowed_run() {
    for text in [
        filtered((0..2_500).map(|n| format!("n = {n}")).collect::<Vec<_>>().join(" OR ")),
        filtered(format!("n IN ({}0)", "1, ".repeat(50_000))),
        filtered("n + ".repeat(60) + "1 > 0"),
        format!("SELECT 1 FROM (SELECT true AS b) AS one WHERE EXISTS (SELECT 1) AND {}", many_tests()),
        format!("SELECT 1 FROM (SELECT true AS b) AS one WHERE {} AND EXISTS (SELECT 1)", many_tests()),
        format!("SELECT count(*) FROM t JOIN (SELECT true AS b) AS one ON {}", many_tests()),
        format!(
            "SELECT count(*) FROM (SELECT b FROM t, (SELECT true AS b) AS one) AS pairs JOIN (SELECT 1) AS two ON {}",
            many_tests()
        ),
        filtered("CASE WHEN n > 0 THEN true ELSE ".repeat(30) + "false" + &" END".repeat(30)),
        filtered("n > (SELECT max(n) FROM t WHERE ".repeat(12) + "true" + &")".repeat(12)),
        vec!["SELECT count(*) FROM t"; 60].join(" UNION "),
        "SELECT count(*) FROM (SELECT 1) AS c".to_owned()
            + &(0..60).map(|n| format!(", (SELECT 1) AS c{n}")).collect::<String>(),
        format!(
            "SELECT ({}) FROM (SELECT count(*) AS k FROM t) AS a",
            chain(
                "SELECT a.k AS n",
                |link| format!("SELECT sum(n) OVER () AS n FROM c{link} WHERE n < 9 ORDER BY 1 LIMIT 3"),
                55,
            )
        ),
        chain(
            "SELECT count(*) AS n FROM t",
            |link| format!("SELECT sum(n) OVER () AS n FROM c{link} WHERE n < 9 ORDER BY 1 LIMIT 3"),
            60,
        ),
    ] {
        assert_eq!(jobs(&text).map(drop), Ok(()), "{}", &text[..80]);
    }
}
