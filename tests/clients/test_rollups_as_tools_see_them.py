"""Grafana's buckets use rollups, SHOW CREATE TABLE writes them out, and EXPLAIN advises none that would be abandoned."""
import random
import re
import subprocess
from collections import Counter
from datetime import datetime, timedelta
from decimal import Decimal
from pathlib import Path

import pytest

from analyst import log_in
from cluster import eventually, refused
from conftest import running

COLUMNS = "(ts TIMESTAMP, spare INT, k INT, app VARCHAR, near INT, bytes BIGINT, far INT, FAMILY (ts, spare), FAMILY (k, app, near), FAMILY (bytes, far))"


@pytest.fixture(scope="module")
def cluster(binary, tmp_path_factory):
    with running(binary, tmp_path_factory.mktemp("rollups"), flags=["--stripe-rows", 2000]) as started:
        yield started


def built(cluster):
    return eventually(lambda: (rollups := cluster.status()["rollups"])["pending"] == 0 and rollups, "the rollups")


def told_as_abandoned(cluster):
    printed = subprocess.run([cluster.binary, "status", "--cluster", cluster.directory], capture_output=True, text=True).stdout
    return set(re.findall(r"rollups +(\w+) is no longer built", printed))


def explain(cluster, sql):
    return "\n".join(line for line, in cluster.rows(f"EXPLAIN {sql}"))


def test_grafanas_buckets_are_answered_by_a_rollup_whose_buckets_divide_them(cluster):
    rng = random.Random(5)
    # Times on both sides of 1970, with the first and the last microsecond of buckets among them.
    micros = [rng.randrange(-40, 40) * 300_000_000 + rng.choice([0, -1, rng.randrange(300_000_000)]) for _ in range(4000)]
    cluster.ask(f"CREATE TABLE panel {COLUMNS}")
    cluster.ask("CREATE ROLLUP panel_5 AS SELECT date_bin('5 minutes', ts), app, sum(bytes) FROM panel GROUP BY 1, 2")
    cluster.deliver("panel", "ts,app,bytes\n" + "".join(f"{datetime(1970, 1, 1) + timedelta(microseconds=at)},web,3\n" for at in micros))
    built(cluster)
    for seconds, route in [("300", "coded"), ("3600", "coded"), ("7200", "coded"), ("604800", "coded"), ("420", "two_phase"), ("0.5", "two_phase")]:
        sql = f'SELECT floor(extract(epoch from ts)/{seconds})*{seconds} AS "time", app, sum(bytes) FROM panel GROUP BY 1, 2'
        answer, width = cluster.ask(sql), int(Decimal(seconds) * 10 ** 6)
        wanted = {bucket * Decimal(seconds): 3 * rows for bucket, rows in Counter(at // width for at in micros).items()}
        assert {Decimal(str(time)): total for time, _, total in answer["rows"]} == wanted
        assert f"route: {route}" in explain(cluster, sql) and ("coded" in answer["stats"]["routes"]) == (route == "coded")


def shown(cluster, name):
    return [statement for statement, in cluster.rows(f"SHOW CREATE TABLE {name}")]


def test_what_is_shown_makes_the_same_tables_again(cluster):
    cluster.command("sql", input=(Path(__file__).parents[2] / "examples/larchmont/schema.sql").read_text())
    for statement in [
        'CREATE TABLE "Odd one" ("select" TIMESTAMP NOT NULL, a DECIMAL(9, 2), b DOUBLE, c DOUBLE, d VARCHAR, e INT, f INT, g INT, INDEX (e))',
        'ALTER TABLE "Odd one" ADD COLUMN late DATE FAMILY OF d',
        """ALTER TABLE "Odd one" SET (retention = '36 hours')""",
        """CREATE ROLLUP spread AS SELECT upper(d), stddev(a), corr(b, c), count(b) FILTER (WHERE e > 1) FROM "Odd one" GROUP BY 1""",
        "CREATE LOOKUP TABLE names (id INT NOT NULL, name VARCHAR)",
        "ALTER TABLE names ADD COLUMN site VARCHAR",
    ]:
        cluster.ask(statement)
    odd = "\n".join(shown(cluster, '"Odd one"'))
    assert odd.count("FAMILY (") >= 3 and all(part in odd for part in ["INDEX (e)", "late DATE FAMILY OF", "'36 hours'", "corr(b, c)", "var_pop(a)"]), odd
    for name in ["traffic", "errors", '"Odd one"', "names"]:
        statements = shown(cluster, name)
        assert not any("--" in statement for statement in statements), statements
        cluster.ask(f"DROP TABLE {name}")
        for statement in statements:
            cluster.ask(statement)
        assert shown(cluster, name) == statements
    cluster.ask("CREATE VIEW sites AS SELECT site FROM names")
    with log_in(cluster) as session:
        assert session.execute("SHOW CREATE VIEW public.sites", prepare=True).fetchall() == [("CREATE VIEW sites (site) AS SELECT site FROM names;",)]
    assert refused(cluster.ask, "SHOW CREATE TABLE missing").code == "unknown_table"


def test_a_rollup_is_advised_only_if_it_would_be_built(cluster):
    cluster.ask(f"CREATE TABLE wide {COLUMNS}")
    for first in [0, 60_000]:
        rows = (f"2027-01-04 09:00:00,{k},{k % 3000},{2 ** (k // 3000)},{k % 7}\n" for k in range(first, first + 60_000))
        cluster.deliver("wide", "ts,k,near,bytes,far\n" + "".join(rows))
    doomed = {
        "many_keys": ("SELECT k, sum(bytes) FROM wide GROUP BY 1", "over 100000 is abandoned"),
        "many_buckets": ("SELECT near, approx_quantile(bytes, 0.9) FROM wide GROUP BY 1", "over 100000 is abandoned"),
        "many_cells": ("SELECT near, approx_top_k(far, 2) FROM wide GROUP BY 1", "over 100000 is abandoned"),
        "failing": ("SELECT sum(bytes / far) FROM wide WHERE far <> 0", "fails on a stored row"),
    }
    for name, (sql, why) in doomed.items():
        plan = explain(cluster, sql)
        assert why in plan and "CREATE ROLLUP" not in plan, plan
        cluster.ask(f"CREATE ROLLUP {name} AS {sql.removesuffix('WHERE far <> 0')}")
    plan = explain(cluster, "SELECT near, sum(far) FROM wide GROUP BY 1")
    assert 2900 < int(re.search(r"about (\d+) so far", plan)[1]) < 3100
    cluster.ask(re.search("CREATE ROLLUP .*", plan)[0])
    assert set(built(cluster)["abandoned"]) == set(doomed)
    eventually(lambda: told_as_abandoned(cluster) == set(doomed), "`shardcount status` to name them")
