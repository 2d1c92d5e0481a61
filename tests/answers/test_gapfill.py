"""`time_bucket_gapfill` gives what PostgreSQL gives for a join of the groups to a series of all buckets."""
import random

import pytest

from analyst import log_in
from cluster import refused
from postgres_oracle import postgres  # noqa: F401

COLUMNS = "ts TIMESTAMP, at TIMESTAMPTZ, switch INT, app VARCHAR, bytes BIGINT"
START, FINISH = "2027-01-04 09:07:00", "2027-01-04 15:00:00"
WITHIN = f"ts >= '{START}' AND ts < '{FINISH}'"


@pytest.fixture(scope="module")
def oracle(cluster, postgres):
    draw = random.Random(59)
    times = [f"2027-01-04 {draw.randrange(7, 17):02}:{draw.randrange(60):02}:00" for _ in range(20_000)] + [""] * 20
    rows = "".join(f"{time},{time},{int(draw.paretovariate(0.3)) % 700},{draw.choice(['web', 'video', ''])},{draw.randrange(10**6)}\n" for time in times)
    cluster.ask(f"CREATE TABLE t ({COLUMNS})")
    cluster.deliver("t", "ts,at,switch,app,bytes\n" + rows)
    with postgres.connect() as session:
        session.execute(f"CREATE TABLE t ({COLUMNS})")
        with session.cursor().copy("COPY t FROM STDIN CSV") as copy:
            copy.write(rows)
        yield session


def spelled_out(minutes, keys, where):
    """The groups, and a row without values for each bucket between START and FINISH that a series lacks."""
    bucket = f"date_bin('{minutes} minutes', {{}}, TIMESTAMP '2000-01-03')".format
    listed = "".join(f"{key}, " for key in keys)
    return f"""WITH groups AS (SELECT {listed} {bucket('ts')} AS slot, sum(bytes) AS total, count(*) AS n FROM t WHERE {where} GROUP BY {listed} slot),
        slots AS (SELECT generate_series({bucket(f"TIMESTAMP '{START}'")}, TIMESTAMP '{FINISH}' - INTERVAL '1 us', '{minutes} minutes') AS slot),
        wanted AS (SELECT {listed} slots.slot FROM slots {', groups' * bool(keys)} EXCEPT SELECT {listed} slot FROM groups)
        SELECT * FROM groups UNION ALL SELECT *, NULL, NULL FROM wanted"""


@pytest.mark.parametrize("keys", [[], ["switch"], ["app", "switch"]], ids=str)
@pytest.mark.parametrize(("minutes", "bounds", "where"), [
    (5, "", WITHIN),
    (45, "", f"'{FINISH}' > ts AND ts >= '2027-01-01' AND ts >= '{START}' AND bytes < 900"),
    (60, "", f"ts BETWEEN '{START}' AND '2027-01-04 14:59:59' AND bytes < 0"),
    (20, f", '{START}', '{FINISH}'", "true"),
], ids=["dense", "sparse", "no_rows", "rows_outside"])
def test_every_series_has_every_bucket_once(cluster, oracle, keys, minutes, bounds, where):
    listed = "".join(f"{key}, " for key in keys)
    filled = f"SELECT {listed} time_bucket_gapfill('{minutes} minutes', ts{bounds}) AS slot, sum(bytes) AS total, count(*) AS n FROM t WHERE {where} GROUP BY "
    filled += ", ".join(["slot", *keys])
    with log_in(cluster) as session:
        ours = session.execute(f"{filled} ORDER BY {listed} slot").fetchall()
    assert ours == oracle.execute(f"{spelled_out(minutes, keys, where)} ORDER BY {listed} slot").fetchall()

    # By the first key, the last, and none.
    for key in {*keys, "n > 1"}:
        outer = f"""SELECT {key}, count(*), count(DISTINCT total), sum(n)::BIGINT, percentile_disc(0.95) WITHIN GROUP (ORDER BY coalesce(total, 0)::BIGINT)
                    FROM ({{}}) AS filled GROUP BY 1 ORDER BY 1"""
        wanted = list(map(list, oracle.execute(outer.format(spelled_out(minutes, keys, where)))))
        for ranges in (False, True):
            assert cluster.ask_with({"sql": outer.format(filled), "ranges": ranges})["rows"] == wanted


def test_months_instants_parameters_views_and_bounds(cluster, oracle):
    months = "SELECT time_bucket_gapfill('1 month', at), count(*) > 0 FROM t WHERE at >= '2026-12-31' AND at <= '2027-03-01' GROUP BY 1 ORDER BY 1"
    answer = cluster.ask(months)
    assert answer["columns"][0] == {"name": "time_bucket_gapfill", "type": "TIMESTAMPTZ"}
    assert [[month[:7], has] for month, has in answer["rows"]] == [["2026-12", None], ["2027-01", True], ["2027-02", None], ["2027-03", None]]
    cluster.ask("""CREATE VIEW lately AS SELECT time_bucket_gapfill('1 hour', ts) AS slot, coalesce(sum(bytes), 0) AS total FROM t
                   WHERE ts >= date_trunc('hour', now()) + INTERVAL '10 years' AND ts < date_trunc('hour', now()) + INTERVAL '10 years 3 hours' GROUP BY 1""")
    assert cluster.rows("SELECT total FROM lately") == [[0]] * 3
    with log_in(cluster) as session:
        session.execute("SET TIME ZONE 'Asia/Kolkata'")
        hours = "SELECT time_bucket_gapfill(%s, at), count(*) FROM t WHERE at >= %s AND at < %s GROUP BY 1 ORDER BY 1 LIMIT 2"
        rows = session.execute(hours, ["1 hour", "2027-01-04 10:00", "2027-01-05"], prepare=True).fetchall()
        assert [(f"{time:%H:%M}", count) for time, count in rows] == [("09:30", None), ("10:30", None)]
    slowest = cluster.ask(f"SELECT time_bucket_gapfill('1 hour', ts), approx_quantile(bytes, 0.99) FROM t WHERE {WITHIN} GROUP BY 1")
    assert slowest["columns"][1]["bound"]["confidence"] == 1


@pytest.mark.parametrize(("sql", "cause"), [
    ("SELECT time_bucket_gapfill('1 hour', ts), count(*) FROM t WHERE ts >= '2027-01-04' GROUP BY 1", "a start and a finish"),
    (f"SELECT time_bucket_gapfill('1 hour', ts), count(*) FROM t WHERE {WITHIN} OR bytes > 0 GROUP BY 1", "a start and a finish"),
    (f"SELECT time_bucket_gapfill('0 hours', ts), count(*) FROM t WHERE {WITHIN} GROUP BY 1", "positive width"),
    (f"SELECT time_bucket_gapfill('1 day', ts, 'Europe/Oslo'), count(*) FROM t WHERE {WITHIN} GROUP BY 1", "other than a width"),
    (f"SELECT time_bucket_gapfill('1 hour', ts)::DATE, count(*) FROM t WHERE {WITHIN} GROUP BY 1", "must be a key"),
    (f"SELECT time_bucket_gapfill('1 hour', ts), count(*) FROM t WHERE {WITHIN} GROUP BY 1 HAVING count(*) > 1", "HAVING"),
    (f"SELECT time_bucket_gapfill('1 hour', ts), app, count(*) FROM t WHERE {WITHIN} GROUP BY ROLLUP (1, 2)", "grouping sets"),
    (f"SELECT time_bucket_gapfill('1 hour', ts), time_bucket_gapfill('1 day', ts), count(*) FROM t WHERE {WITHIN} GROUP BY 1, 2", "more than one"),
    (f"SELECT time_bucket_gapfill('1 hour', ts), ts, at, switch, app, bytes FROM t WHERE {WITHIN} GROUP BY 1, 2, 3, 4, 5, 6", "raw records"),
    (f"SELECT time_bucket_gapfill('1 millisecond', ts), count(*) FROM t WHERE {WITHIN} GROUP BY 1", "million rows"),
])
def test_what_cannot_be_filled_is_refused(cluster, oracle, sql, cause):
    assert cause in refused(cluster.ask, sql).message


@pytest.mark.parametrize("busy", [3, 110], ids=["at_the_root", "by_ranges"])
def test_a_week_of_9000_switches_is_billed_within_a_peers_memory(start_cluster, busy):
    cluster = start_cluster()
    cluster.ask("CREATE TABLE traffic (ts TIMESTAMP, switch_id INT, bytes BIGINT, other INT)")
    slots = lambda switch: range(120 if switch % 100 == 0 else busy)
    rows = (f"{1_799_020_800 + 3000 * slot},{switch},{switch + slot}\n" for switch in range(9000) for slot in slots(switch))
    cluster.deliver("traffic", "ts,switch_id,bytes\n" + "".join(rows))
    bills = cluster.rows("""WITH rates AS (
        SELECT switch_id, time_bucket_gapfill('5 minutes', ts), coalesce(sum(bytes), 0) AS bytes FROM traffic
        WHERE ts >= '2027-01-04' AND ts < '2027-01-11' GROUP BY 1, 2)
        SELECT switch_id, count(*), percentile_disc(0.95) WITHIN GROUP (ORDER BY bytes) FROM rates GROUP BY 1 ORDER BY 1""", peer=0)
    # The busiest 100 of the 2,016 intervals are passed over.
    assert bills == [[switch, 2016, switch + slots(switch)[-101] if len(slots(switch)) > 100 else 0] for switch in range(9000)]
    assert max(cluster.memory_mib(peer, "VmHWM") - cluster.memory_mib(peer, "RssFile") for peer in range(14)) < 256
