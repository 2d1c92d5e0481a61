//! What the planner refuses while a cluster is upgraded from version 3 or 4.

use std::sync::Arc;
use std::time::UNIX_EPOCH;

use format::{Gate, V3, V4, V5};
use layout::{Labels, Schema, Table, TableId, Type};
use shardcount_sql::{Planner, Session, Tables};

struct Cluster(Gate);

impl Tables for Cluster {
    fn table(&self, name: &str) -> Option<Arc<Table>> {
        let columns = [("ts", Type::Timestamp), ("text", Type::Varchar), ("n", Type::Int)];
        let schema = Schema::new(columns.map(|(name, ty)| (name.into(), ty, true)).into(), None, Vec::new());
        let table =
            Table { id: TableId(1), name: "t".into(), schema: schema.unwrap(), labels: Labels::default() };
        (name == "t").then(|| Arc::new(table))
    }

    fn gate(&self) -> Gate {
        self.0
    }
}

#[test]
fn only_what_version_3_lacks_waits_for_the_gate() {
    let gates = [Gate::at(V3), Gate { active: V4, floor: V3 }, Gate::at(V4)];
    for (zone, text, first_gate) in [
        (
            "Europe/Oslo",
            "SELECT ts::TIMESTAMPTZ::DATE FROM t WHERE ts > now() - INTERVAL '1 day' GROUP BY 1",
            0,
        ),
        ("5.5", "SELECT current_date, now()::TEXT", 0),
        ("Europe/Oslo", "CREATE VIEW v AS SELECT max(ts) < now() AS is_past FROM t", 0),
        ("5.5", "SELECT max(ts::TIMESTAMPTZ::DATE) FROM t", 1),
        ("Europe/Oslo", "SELECT max(text::TIMESTAMPTZ) FROM t", 1),
        ("Europe/Oslo", "CREATE ROLLUP r AS SELECT text::TIMESTAMPTZ, count(*) FROM t GROUP BY 1", 2),
        ("Europe/Oslo", "CREATE VIEW v AS SELECT current_date", 2),
        ("UTC", "CREATE TABLE u (at TIMESTAMPTZ, n INT)", 2),
        ("UTC", "CREATE TABLE u AS SELECT now(), 1 AS n", 2),
        ("UTC", "ALTER TABLE t ADD COLUMN at TIMESTAMPTZ", 2),
    ] {
        let session = Session::in_zone(&zone.parse().unwrap());
        let plan = |gate| Planner::shared().plan_in(&session, text, &Cluster(gate), Some(UNIX_EPOCH));
        assert_eq!(gates.map(|gate| plan(gate).is_ok()), [0, 1, 2].map(|gate| gate >= first_gate), "{text}");
    }
}

#[test]
fn what_version_4_lacks_is_queried_at_once_and_waits_for_the_floor_in_a_view() {
    let gates = [Gate::at(V4), Gate { active: V5, floor: V4 }, Gate::at(V5)];
    for query in [
        "SELECT time_bucket_gapfill ('1 hour', ts) AS at, count(*) FROM t WHERE ts >= '2027-01-01' AND ts < '2027-01-02' GROUP BY 1",
        "SELECT count(*) FROM t WHERE text::INET <<= any /* all */ (ARRAY['10.0.0.0/8']::CIDR[])",
        "SELECT format('%s!', text) AS loud, count(*) FROM t GROUP BY 1",
        "SELECT pg_catalog.has_table_privilege('t', 'select') AS may",
        "SELECT count(*) FROM pg_depend",
    ] {
        let plans =
            |text: &str| gates.map(|gate| Planner::shared().plan(text, &Cluster(gate), UNIX_EPOCH).is_ok());
        assert_eq!(plans(query), [true; 3], "{query}");
        assert_eq!(plans(&format!("CREATE VIEW v AS {query}")), [false, false, true], "{query}");
    }
}
