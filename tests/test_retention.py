"""Rows expire by their time, and no answer is silently partial for it."""
import contextlib
import json
import random
from datetime import datetime, timedelta, timezone
from pathlib import Path

import pytest

from cluster import Refused, eventually, refused
from conftest import running

TABLE = """CREATE TABLE {} (ts TIMESTAMP, region VARCHAR, bytes BIGINT, note VARCHAR,
    FAMILY a (ts), FAMILY b (region, bytes), FAMILY c (note))"""
ROLLUP = "CREATE ROLLUP {0}_hourly AS SELECT date_trunc('hour', ts), region, sum(bytes) FROM {0} GROUP BY 1, 2"
BY_REGION = "SELECT region, count(*), sum(bytes) FROM {} GROUP BY 1 ORDER BY 1"
STRIPE_ROWS = 2000


@pytest.fixture(scope="module")
def cluster(binary, tmp_path_factory):
    flags = ["--stripe-rows", STRIPE_ROWS, "--expiry-seconds", 1]
    with running(binary, tmp_path_factory.mktemp("retention"), flags=flags) as started:
        yield started


def now():
    return datetime.now(timezone.utc).replace(tzinfo=None)


def parse(text):
    return datetime.fromisoformat(text.rstrip("Z"))


def invent(oldest_days, newest_days, count=STRIPE_ROWS):
    rng, today = random.Random(oldest_days), now()
    return [(today - timedelta(days=rng.uniform(newest_days, oldest_days)), f"r{rng.randrange(40)}", rng.randrange(10 ** 9))
            for _ in range(count)]


def append(cluster, table, rows):
    lines = (f"{ts or ''},{region},{size},x" for ts, region, size in rows)
    return cluster.deliver(table, "\n".join(["ts,region,bytes,note", *lines]))["snapshot"]


def by_region(rows, horizon=datetime.min):
    groups = {}
    for ts, region, size in rows:
        if ts is None or ts >= horizon:
            groups.setdefault(region, []).append(size)
    return [[region, len(sizes), sum(sizes)] for region, sizes in sorted(groups.items())]


def stored(cluster, folder):
    total = 0
    for file in (file for peer in cluster.peers for file in Path(peer["dir"], folder).glob("*")):
        with contextlib.suppress(FileNotFoundError):
            total += file.stat().st_size
    return total


def settle(cluster):
    def settled():
        status = cluster.status()
        return not status["rollups"]["pending"] and not status["stripes"]["unsealed"]

    eventually(settled, "sealing and rollups")


def expire(cluster, table, period):
    """Returns the horizon, once there is one."""
    cluster.ask(f"ALTER TABLE {table} SET (retention = '{period}')")
    return parse(eventually(lambda: cluster.request(f"/v1/tables/{table}").get("retained_from"), "a horizon"))


def await_refusal(cluster, sql, snapshot, truth):
    """Until the rows are deleted, the old answer must not change."""

    def attempt():
        try:
            assert cluster.rows(sql, snapshot=snapshot) == truth
        except Refused as error:
            return error

    return eventually(attempt, "an old snapshot to be refused")


def test_expiry_frees_the_disk_the_rollups_and_the_catalog_and_old_snapshots_name_what_is_gone(cluster):
    cluster.ask(TABLE.format("logs"))
    cluster.ask(ROLLUP.format("logs"))
    rows, sql = invent(5, 0), BY_REGION.format("logs")
    only_recent = append(cluster, "logs", rows)
    recent = by_region(rows)
    # Nine stripes that will go, and one across the horizon.
    for oldest, newest in [(200 - 10 * n, 190 - 10 * n) for n in range(9)] + [(100, 80)]:
        rows += (batch := invent(oldest, newest))
        before = append(cluster, "logs", batch)
    settle(cluster)
    fragments, sheets = stored(cluster, "fragments"), stored(cluster, "rollups")
    assert cluster.status()["stripes"]["total"] == 11 and "retained_from" not in cluster.ask(sql)

    horizon = expire(cluster, "logs", "90 days")
    assert timedelta(days=90) <= now() - horizon <= timedelta(days=91, minutes=5)
    assert cluster.request("/v1/tables/logs")["retention_seconds"] == 90 * 86400

    def check():
        for options in ({}, {"rollups": False}, {"route": "rebuilt"}):
            answer = cluster.request("/v1/sql", json.dumps({"sql": sql} | options))
            assert answer["rows"] == by_region(rows, parse(answer["retained_from"]["logs"]))

    check()
    error = await_refusal(cluster, sql, before, by_region(rows))
    [gone] = error.error["ranges"]
    assert (error.status, error.code, gone["table"], gone["expired"]) == (503, "range_unavailable", "logs", True)
    assert all(parse(gone["from"]) <= ts <= parse(gone["to"]) for ts, *_ in rows if ts < horizon)
    assert "expired" in cluster.command("sql", "--snapshot", before, sql, ok=False)
    # An old snapshot still answers whatever needs no expired row.
    assert cluster.rows(sql, snapshot=only_recent) == recent
    month = now() - timedelta(days=30)
    assert cluster.rows(BY_REGION.format(f"logs WHERE ts >= '{month}'"), snapshot=before) == by_region(rows, month)

    eventually(lambda: cluster.status()["stripes"]["total"] == 2, "the catalog to forget")
    eventually(lambda: stored(cluster, "fragments") < fragments / 4, "the fragments to go")
    eventually(lambda: stored(cluster, "rollups") < sheets / 2, "the rollup to shrink")
    check()
    assert "by rollup logs_hourly" in str(cluster.rows(f"EXPLAIN ANALYZE {sql}"))

    # Rows of purged times are refused, and what has been purged does not come back.
    late = invent(400, 300, 10)
    assert refused(append, cluster, "logs", late).code == "bad_rows"
    cluster.ask("ALTER TABLE logs RESET (retention)")
    assert refused(append, cluster, "logs", late).code == "bad_rows"
    check()
    assert cluster.status()["stripes"]["total"] == 2
    cluster.ask("DROP TABLE logs PURGE")


def test_rows_with_no_time_never_expire(cluster):
    cluster.ask(TABLE.format("odd"))
    cluster.ask(ROLLUP.format("odd"))
    untimed = [(None, "r1", 5), (None, "nowhere", 7)]
    batches = [invent(50, 40) + untimed, invent(40, 30), invent(30, 20), invent(2, 0) + untimed]
    before = [append(cluster, "odd", batch) for batch in batches][-1]
    rows, sql = sum(batches, []), BY_REGION.format("odd")
    settle(cluster)
    horizon = expire(cluster, "odd", "1 week")
    await_refusal(cluster, sql, before, by_region(rows))
    eventually(lambda: cluster.status()["stripes"]["total"] == 2, "the stripes that have only times to go")
    left = [row for row in rows if row[0] is None or row[0] >= horizon]
    assert cluster.rows(sql) == by_region(left)
    sizes = sorted(size for *_, size in left)
    assert cluster.rows("SELECT count(*), count(ts), sum(bytes) FROM odd") == [[len(left), len(left) - 4, sum(sizes)]]
    assert cluster.rows("SELECT quantile_disc(bytes, 0.5) FROM odd") == [[sizes[len(sizes) // 2 - 1]]]
    top = sorted(by_region(left), key=lambda line: -line[2])[:3]
    assert cluster.rows("SELECT region, count(*), sum(bytes) FROM odd GROUP BY 1 ORDER BY 3 DESC LIMIT 3") == top
    cluster.ask("DROP TABLE odd PURGE")


def test_a_sender_with_a_wrong_clock_expires_nothing_and_keeps_only_its_own_appends(cluster):
    cluster.ask(TABLE.format("mixed"))
    cluster.ask("ALTER TABLE mixed SET (retention = '10 years')")
    future = [(datetime(2099, 1, 1), "r1", 1), (None, "r1", 2)]
    for row in future:
        append(cluster, "mixed", invent(30, 20, 10))
        append(cluster, "mixed", [row])
    assert cluster.rows("SELECT count(*) FROM mixed") == [[22]]
    assert cluster.status()["stripes"]["total"] == 2
    expire(cluster, "mixed", "1 day")
    eventually(lambda: cluster.status()["stripes"]["total"] == 1, "the other appends to go")
    assert cluster.rows(BY_REGION.format("mixed")) == by_region(future)
    cluster.ask("DROP TABLE mixed PURGE")


def test_a_rollup_outlives_more_keys_than_it_can_hold_at_once(cluster):
    cluster.ask(TABLE.format("keys"))
    cluster.ask("CREATE ROLLUP keys_daily AS SELECT date_trunc('day', ts), region, sum(bytes) FROM keys GROUP BY 1, 2")
    old, new = ([(now() - timedelta(days=age), f"{age}-{n}", n) for n in range(60_000)] for age in (50, 0))
    append(cluster, "keys", old)
    append(cluster, "keys", kept := invent(2, 1))
    settle(cluster)
    files = set(Path(cluster.peers[0]["dir"], "rollups").iterdir())
    expire(cluster, "keys", "1 week")
    eventually(lambda: not all(map(Path.exists, files)) and cluster.status()["stripes"]["total"] == 1, "a trim")
    # The trimmed rollup still has the names of the expired keys.
    assert cluster.rows("SELECT count(DISTINCT region), min(region) FROM keys") == [[len(by_region(kept)), "r0"]]
    append(cluster, "keys", new)
    settle(cluster)
    assert not cluster.status()["rollups"]["abandoned"]
    sql = "SELECT region, count(*), sum(bytes) FROM keys WHERE region LIKE 'r%' OR region LIKE '%-7' GROUP BY 1 ORDER BY 1"
    assert cluster.rows(sql) == by_region([*kept, new[7]])
    cluster.ask("DROP TABLE keys PURGE")


def test_a_table_that_is_fed_all_along_stays_its_size_while_peers_come_and_go(cluster):
    cluster.ask(TABLE.format("fed"))
    cluster.ask(ROLLUP.format("fed"))
    rows, sql = [], BY_REGION.format("fed")
    # Each round is a day: one more is appended, and the retention is shortened to the last three.
    for age in range(40, 28, -1):
        rows += (batch := invent(age, age - 1))
        append(cluster, "fed", batch)
        away = [age % 14] if age % 3 == 0 else []
        cluster.kill(*away)
        cluster.ask(f"ALTER TABLE fed SET (retention = '{age + 2} days')")

        def has_shrunk():
            answer = cluster.ask(sql)
            assert answer["rows"] == by_region(rows, parse(answer.get("retained_from", {}).get("fed", "0001-01-01")))
            return cluster.status()["stripes"]["total"] <= 4

        eventually(has_shrunk, "the oldest stripe to go")
        cluster.restart(*away, empty=age % 2 == 0)
    cluster.await_whole()
    eventually(lambda: all(len(list(Path(peer["dir"], "fragments").iterdir())) <= 4 for peer in cluster.peers),
               "every peer to delete what expired, also while it was away")
    cluster.ask("DROP TABLE fed PURGE")


def test_a_retention_that_makes_no_sense_is_refused(cluster):
    cluster.ask("CREATE TABLE timeless (a INT, b INT)")
    cluster.ask("CREATE TABLE timed (ts TIMESTAMP, b INT)")
    for sql, code in [
        ("ALTER TABLE timeless SET (retention = '1 day')", "bad_sql"),
        ("ALTER TABLE timed SET (retention = '90')", "bad_sql"),
        ("ALTER TABLE timed SET (retention = '-1 day')", "bad_sql"),
        ("ALTER TABLE timed SET (ttl = '1 day')", "bad_sql"),
        ("ALTER TABLE timed DROP COLUMN b", "unsupported"),
        ("ALTER TABLE missing SET (retention = '1 day')", "unknown_table"),
    ]:
        assert refused(cluster.ask, sql).code == code, sql
    cluster.ask("ALTER TABLE IF EXISTS missing SET (retention = '1 day')")
