"""Larchmont's queries, and others on a table of every type, give DuckDB's answers: now, at old snapshots, and with
4 of the 14 peers out."""
import random
import re
from datetime import datetime, timedelta
from decimal import Decimal
from pathlib import Path

import pytest

from conftest import running
from fuzzer.expressions import literal
from reference import Reference

EXAMPLES = Path(__file__).parent.parent / "examples/larchmont"
MIX = dict(re.findall(r"^-- (\w+) \d+ \w+\n(.*?);", (EXAMPLES / "queries.sql").read_text(), re.M | re.S))
MONDAY, DAYS = datetime(2026, 12, 28), 8
REGIONS, APPS = [f"region-{n}" for n in range(12)], ["web", "video", "dns", "gaming", "voip"]
CODES = ["CRC_ERROR", "LINK_FLAP", "LOW_RX_POWER"]

READINGS = ["ts TIMESTAMP NOT NULL", "meter INT NOT NULL", "phase SMALLINT NOT NULL", "town VARCHAR", "joules BIGINT NOT NULL",
            "dips INT", "price DECIMAL(12, 2)", "volts DOUBLE", "live BOOLEAN", "counter BIGINT NOT NULL", "billed DATE"]
SPAN = "ts >= :from AND ts <= :to"
SHAPES = {
    "count": "SELECT count(*) FROM readings",
    "sums_past_64_bits": f"SELECT sum(joules), sum(counter), sum(price), count(dips) FROM readings WHERE {SPAN}",
    "moments": f"SELECT avg(joules), sum(volts), var_pop(dips), stddev_samp(joules) FROM readings WHERE {SPAN}",
    "extremes": "SELECT min(ts), max(ts), max(town), min(price), max(counter), min(billed), count(DISTINCT meter) FROM readings",
    "by_text": f"SELECT town, count(*), sum(joules), avg(volts) FROM readings WHERE {SPAN} GROUP BY town",
    "by_hour": f"SELECT date_trunc('hour', ts), count(*), sum(dips) FROM readings WHERE {SPAN} GROUP BY date_trunc('hour', ts)",
    "across_families": "SELECT count(*), sum(joules) FROM readings WHERE joules > dips * 1000 AND volts < phase",
    "three_valued": """SELECT (dips - 10) / 4, count(*), sum(price) FILTER (WHERE coalesce(dips, 0) > phase) FROM readings
                       WHERE town LIKE 's%th' OR NOT live GROUP BY (dips - 10) / 4""",
    "histogram": "SELECT width_bucket(joules, 0, 65536, 16), count(*) FROM readings GROUP BY 1",
    "having": "SELECT meter, count(*) FROM readings GROUP BY meter HAVING count(*) >= 9",
    "top_k": "SELECT meter, sum(joules) AS total FROM readings GROUP BY meter ORDER BY total DESC, meter LIMIT 10",
    "quantiles": f"SELECT quantile_disc(joules, 0.5), quantile_disc(volts, 0.9921875) FROM readings WHERE {SPAN}",
    "approx_quantiles": "SELECT town, approx_quantile(joules, 0.97), approx_quantile(price, 0.25) FROM readings GROUP BY 1",
    "approx_distinct": "SELECT phase, approx_count_distinct(counter) FROM readings GROUP BY 1",
    "joined": """WITH x AS (SELECT count(*) AS n FROM readings), y AS (SELECT sum(bytes) AS b FROM traffic)
                 SELECT n, b FROM x CROSS JOIN y""",
    "above_the_mean": "SELECT count(*) FROM readings WHERE joules > (SELECT avg(joules) FROM readings)",
    "faulty_switches": """SELECT region, sum(drops) FROM traffic
                          WHERE switch_id IN (SELECT switch_id FROM errors GROUP BY 1 HAVING count(*) > 5) GROUP BY 1""",
    "share": "SELECT app, 100.0 * sum(bytes) / sum(sum(bytes)) OVER () FROM traffic GROUP BY 1",
}
QUERIES = MIX | SHAPES


def skewed(rng, count):
    return int(count * rng.random() ** 3)


def maybe(rng, value):
    return None if rng.random() < 0.1 else value


def traffic(rng, ts):
    subscriber, far, protocol = skewed(rng, 4000), skewed(rng, 9000), rng.choice(["tcp", "tcp", "udp", "icmp"])
    switch, size = subscriber // 20, 40 + int(rng.lognormvariate(9, 3))
    near = f"100.64.{subscriber >> 8}.{subscriber & 255}" if subscriber % 5 else f"2001:db8::{subscriber + 1:x}"
    return (ts, switch, REGIONS[switch % 12], 1 + subscriber % 48, 100 + switch % 7, subscriber, near, rng.randrange(65536),
            f"198.18.{far >> 8}.{far & 255}", rng.choice([443, 443, 53, 80]), far // 9, protocol, APPS[skewed(rng, 5)],
            rng.choice(["up", "down"]), size, 1 + size // 900 + rng.randrange(1000), skewed(rng, 3), rng.randrange(70_000),
            int(rng.lognormvariate(10, 1)) if protocol == "tcp" else None)


def errors(rng, ts):
    switch, code = skewed(rng, 200), rng.choice(CODES)
    return (ts, switch, REGIONS[switch % 12], 1 + skewed(rng, 48), maybe(rng, rng.randrange(4000)),
            rng.choice(["info", "warning", "critical"]), code, rng.randint(1, 9999),
            Decimal(rng.randint(-3500, -1500)).scaleb(-2) if code == "LOW_RX_POWER" else None, f"4.{switch % 3}.1",
            f"{rng.choice(['link down', 'bad frames', 'optic weak'])} on port {rng.randrange(48)}")


def readings(rng, ts):
    return (ts + timedelta(microseconds=rng.randrange(1000)), skewed(rng, 9000), rng.randrange(40),
            rng.choice(["north", "north", "south", "Süd", 'a "b", c', "", None]), int(rng.lognormvariate(9, 2)),
            maybe(rng, int(rng.expovariate(0.1))), maybe(rng, Decimal(rng.randint(-5000, 20000)).scaleb(-2)),
            maybe(rng, round(rng.expovariate(0.05), 3)), maybe(rng, rng.random() < 0.9), rng.randrange(-2 ** 61, 2 ** 63),
            maybe(rng, ts.date() + timedelta(days=30)))


def load(cluster):
    """Eight days of each table, in appends large and small, 1% of the rows late."""
    reference, rng = Reference(cluster), random.Random(1)
    schema = re.sub(r"--.*", "", (EXAMPLES / "schema.sql").read_text())
    for statement in filter(str.strip, schema.split(";")):
        cluster.ask(statement)
    for table, body in re.findall(r"CREATE TABLE (\w+) \((.*?),\s*FAMILY", schema, re.S):
        reference.mirror(table, [body])
    reference.create("readings", READINGS)
    for day in range(DAYS):
        for make, sizes in [(traffic, [3000, 65, 65, 1]), (errors, [300, 7]), (readings, [1000, 13])]:
            moments = [MONDAY + timedelta(days=day - (rng.random() < 0.01), milliseconds=86_400_000 * row // sum(sizes))
                       for row in range(sum(sizes))]
            for size in sizes:
                reference.append(make.__name__, [make(rng, ts) for ts in moments[:size]])
                del moments[:size]
    return reference


@pytest.fixture(scope="module")
def reference(binary, tmp_path_factory):
    with running(binary, tmp_path_factory.mktemp("cluster"), flags=["--stripe-rows", 5000]) as cluster:
        yield load(cluster)


def check(reference, name, rng, **keys):
    start = MONDAY + timedelta(milliseconds=rng.randrange(2 * 86_400_000))
    values = {"from": start, "to": start + timedelta(hours=rng.choice([1, 24, 168, 168])), "region": rng.choice(REGIONS),
              "switch": skewed(rng, 20), "code": rng.choice(CODES), "pattern": "%weak on port 1%", "subscriber": rng.randrange(2),
              "port": 443, "rtt": 20_000, "asn": rng.randrange(2), "app": rng.choice(APPS)}
    sql = re.sub(r"(?<!:):(\w+)", lambda name: literal(values[name[1]]), QUERIES[name])
    # Groups that tie may come in any order, and so may differ at a limit. Their keys settle that.
    keys_in_order = "1, 2" if "GROUP BY 1, 2" in sql else "1"
    reference.check(re.sub(r"DESC(?=\s+LIMIT|$)", f"DESC, {keys_in_order}", sql), ordered="ORDER BY" in sql, **keys)


def check_all(reference, seed):
    rng = random.Random(seed)
    for name in QUERIES:
        check(reference, name, rng)
        check(reference, name, rng, snapshot=rng.choice(reference.snapshots))


def test_the_whole_mix_is_read():
    assert len(MIX) == (EXAMPLES / "queries.sql").read_text().count("\nSELECT") > 0


@pytest.mark.parametrize("name", QUERIES)
def test_at_the_latest_and_at_old_snapshots(reference, name):
    rng = random.Random(name)
    for _ in range(2):
        check(reference, name, rng)
        check(reference, name, rng, snapshot=rng.choice(reference.snapshots))


@pytest.mark.parametrize("frozen", [(0, 1, 2, 3), (2, 6, 9, 13)])
def test_with_four_peers_frozen(reference, frozen):
    with reference.cluster.while_frozen(*frozen):
        check_all(reference, seed=sum(frozen))


def test_with_four_peers_dead(reference):
    dead = (1, 5, 10, 11)
    reference.cluster.kill(*dead)
    try:
        check_all(reference, seed=4)
    finally:
        reference.cluster.restart(*dead)
