"""Look-up tables, read by themselves and joined to logs. DuckDB holds the same rows at every snapshot."""
import ipaddress
import random
from datetime import date, datetime, timedelta
from decimal import Decimal

import pytest

from cluster import eventually, refused
from conftest import running
from reference import Reference
from test_rollups import await_rollups

FLOWS = ["ts TIMESTAMP NOT NULL", "switch_id INT", "port SMALLINT NOT NULL", "app VARCHAR", "dst_ip VARCHAR", "bytes BIGINT NOT NULL",
         "rtt DOUBLE"]
LOOKUPS = {
    "switches": ["switch_id INT", "name VARCHAR NOT NULL", "site VARCHAR", "core BOOLEAN", "cost DECIMAL(6, 2)", "load DOUBLE",
                 "bought DATE", "checked TIMESTAMP"],
    "sites": ["site VARCHAR NOT NULL", "city VARCHAR"],
    "blocked": ["address VARCHAR"],
    "networks": ["cidr VARCHAR", "owner VARCHAR", "bits INT"],
    "bands": ["band VARCHAR", "lo INT", "hi BIGINT"],
    "outages": ["switch_id SMALLINT", "began TIMESTAMP", "until TIMESTAMP", "ticket INT"],
    "patterns": ["pattern VARCHAR", "weight INT"],
    "nothing": ["switch_id BIGINT", "note VARCHAR"],
}
START = datetime(2027, 1, 4)


def switch(rng, number):
    maybe = lambda value: None if rng.random() < 0.15 else value
    return (number, f"sw-{number}", maybe(f"site-{rng.randrange(7)}"), maybe(rng.random() < 0.3), maybe(Decimal(rng.randrange(9999)) / 100),
            maybe(rng.random()), maybe(date(2020, 1, 1) + timedelta(rng.randrange(999))), maybe(START + timedelta(hours=rng.randrange(6))))


def flow(rng):
    address = rng.choice([f"10.{rng.randrange(4)}.{rng.randrange(3)}.{rng.randrange(9)}", f"2001:db8:{rng.randrange(1, 4)}::1", "nonsense", None])
    return (START + timedelta(seconds=rng.randrange(6 * 3600)), rng.choice([None] + list(range(110))), rng.randrange(4),
            rng.choice(["web", "video", "dns", None]), address, rng.randrange(1500), rng.choice([None, rng.random()]))


def in_subnet(address, subnet):
    return address != "nonsense" and ipaddress.ip_address(address) in ipaddress.ip_network(subnet)


def load(cluster):
    """Switches 0 to 9 have flows and no names, 110 to 119 names and no flows, and a few have two or three names."""
    rng, both = random.Random(1), Reference(cluster)
    both.database.create_function("in_subnet", in_subnet, ["VARCHAR", "VARCHAR"], "BOOLEAN")
    both.create("flows", FLOWS)
    for table, columns in LOOKUPS.items():
        cluster.ask(f"CREATE LOOKUP TABLE {table} ({', '.join(columns)})")
        both.mirror(table, columns)
    both.append("sites", [(f"site-{number}", ["Oslo", "Bergen", None][number % 3]) for number in range(1, 90)])
    both.append("blocked", [("10.0.0.1",), ("10.0.0.1",), ("2001:db8:2::1",), ("",), (None,), (None,)])
    both.append("switches", [switch(rng, number) for number in range(10, 60)])
    both.append("flows", [flow(rng) for _ in range(4000)])
    networks = ["10.0.0.0/14", "10.1.0.0/16", "10.1.2.0/24", "10.1.2.4/30", "10.3.0.8/32", "2001:db8:1::/48", "2001:db8:2::/47", "192.0.2.0/24"]
    both.append("networks", [(cidr, f"owner-{place}", int(cidr.split("/")[1])) for place, cidr in enumerate(networks)] + [(None, "nobody", 0)])
    both.append("bands", [(f"from-{lo}", lo, lo + 10) for lo in range(-20, 1400, 10)] + [("wide", 500, 900), ("empty", 7, 3), ("open", 9, None)])
    minutes = lambda count: START + timedelta(minutes=count)
    both.append("outages", [(rng.randrange(9), minutes(at), minutes(at + rng.randrange(90)), at) for at in range(0, 300, 3)])
    both.append("patterns", [("%e%", 2), ("d%", 3), ("%o", 5), (None, 7)])
    twin = switch(rng, 22)
    both.append("switches", [switch(rng, number) for number in [None, 20, 21, 21, *range(60, 120)]] + [twin, twin])
    both.append("flows", [flow(rng) for _ in range(2000)])
    return both


@pytest.fixture(scope="module")
def cluster(binary, tmp_path_factory):
    with running(binary, tmp_path_factory.mktemp("lookups"), flags=["--stripe-rows", 3000]) as started:
        yield started


@pytest.fixture(scope="module")
def both(cluster):
    return load(cluster)


QUERIES = [
    # Row by row.
    "SELECT * FROM switches",
    "SELECT * FROM blocked",
    "SELECT * FROM nothing",
    "SELECT name, city FROM switches s LEFT JOIN sites USING (site) WHERE cost > 20",
    "SELECT site, count(*), sum(cost), min(name), avg(load) FROM switches GROUP BY site",
    # Over the aggregate.
    "SELECT name, total FROM (SELECT switch_id, sum(bytes) AS total FROM flows GROUP BY 1) t JOIN switches USING (switch_id)",
    "SELECT name, n FROM switches s FULL JOIN (SELECT switch_id, count(*) AS n FROM flows GROUP BY 1) t ON s.switch_id = t.switch_id",
    "SELECT switch_id, (SELECT max(name) FROM switches s WHERE s.switch_id = f.switch_id), count(*) FROM flows f GROUP BY 1",
    "SELECT name FROM switches WHERE switch_id NOT IN (SELECT switch_id FROM flows WHERE switch_id IS NOT NULL)",
    # In filters.
    "SELECT app, sum(bytes) FROM flows WHERE switch_id IN (SELECT switch_id FROM switches WHERE site = 'site-2') GROUP BY 1",
    "SELECT count(*) FROM flows WHERE dst_ip NOT IN (SELECT address FROM blocked)",
    "SELECT count(*) FROM flows WHERE switch_id = (SELECT switch_id FROM switches WHERE name = 'sw-33')",
    "SELECT app, count(*) FROM flows f WHERE EXISTS (SELECT 1 FROM switches s WHERE s.switch_id = f.switch_id AND core) GROUP BY 1",
    "SELECT dst_ip, count(*) FROM flows WHERE NOT EXISTS (SELECT * FROM networks WHERE in_subnet(dst_ip, cidr)) GROUP BY 1",
    "SELECT count(*) FILTER (WHERE EXISTS (SELECT 1 FROM patterns WHERE app LIKE pattern AND weight > port)), count(*) FROM flows",
    # Under the aggregate.
    "SELECT site, count(*), sum(bytes), count(rtt), count(cost) FROM flows JOIN switches USING (switch_id) GROUP BY site",
    "SELECT count(*), sum(bytes * cost), min(name), max(bought) FROM switches s JOIN flows f ON s.switch_id = f.switch_id WHERE core",
    "SELECT name, sum(bytes) FROM flows JOIN switches USING (switch_id) WHERE site = 'site-3' AND app = 'web' GROUP BY 1",
    "SELECT site, count(DISTINCT dst_ip), quantile_disc(bytes, 0.9), stddev_pop(rtt * load) FROM flows NATURAL JOIN switches GROUP BY 1",
    "SELECT core, approx_quantile(bytes, 0.5), approx_count_distinct(name) FROM flows JOIN switches USING (switch_id) GROUP BY 1",
    "SELECT site, bytes, count(*) AS n FROM flows JOIN switches USING (switch_id) GROUP BY 1, 2 ORDER BY n DESC, 1, 2 LIMIT 5",
    "SELECT site, app, sum(bytes) FROM flows JOIN switches USING (switch_id) GROUP BY ROLLUP (site, app) HAVING count(*) > 150",
    "SELECT DISTINCT bought, checked, load, cost FROM flows JOIN switches USING (switch_id) WHERE bytes < 20",
    "SELECT city, count(*) FROM sites x, flows f, switches s WHERE s.site = x.site AND f.switch_id = s.switch_id GROUP BY 1",
    "SELECT name, count(*) FROM flows f JOIN switches s ON f.switch_id % 50 = s.switch_id AND date_trunc('hour', ts) = checked GROUP BY 1",
    "SELECT address, count(*) FROM flows JOIN blocked ON dst_ip = address GROUP BY 1",
    "SELECT name, count(*) FROM flows JOIN switches ON bytes = ceil(cost) OR false WHERE name < 'sw-13' GROUP BY 1",
    "SELECT name, count(*) FROM flows JOIN switches ON round(rtt * 99) = floor(load * 99) GROUP BY 1",
    "SELECT count(*), max(note) FROM flows JOIN nothing USING (switch_id)",
    "SELECT kind, sum(bytes) FROM flows JOIN (VALUES ('web', 'x'), ('dns', 'y'), ('web', 'z')) AS v (app, kind) USING (app) GROUP BY 1",
    """SELECT app, sum(bytes) FROM flows JOIN (SELECT switch_id FROM flows GROUP BY 1 ORDER BY sum(bytes) DESC, 1 LIMIT 3) AS top
       USING (switch_id) GROUP BY 1""",
    """WITH named AS (SELECT coalesce(site, '?') AS site, bytes * 8 AS bits FROM flows JOIN switches USING (switch_id))
       SELECT site, sum(bits) FROM named WHERE bits > (SELECT max(bits) / 2 FROM named) GROUP BY 1""",
    """SELECT name, bit_or(bytes), median(bytes), count(DISTINCT (site, app)), string_agg(DISTINCT app, ',' ORDER BY app), covar_pop(bytes, load),
       arg_max(site, bytes) FROM switches LEFT JOIN flows USING (switch_id) WHERE switch_id > 100 GROUP BY 1""",
    # Outer joins.
    "SELECT coalesce(site, 'unknown'), count(*), count(name), sum(bytes) FROM flows LEFT JOIN switches USING (switch_id) GROUP BY 1",
    "SELECT f.switch_id, count(*) FROM flows f LEFT JOIN switches s ON f.switch_id = s.switch_id WHERE name IS NULL GROUP BY 1",
    "SELECT name, count(*) FROM flows f LEFT JOIN switches s ON f.switch_id = s.switch_id AND core AND cost * 20 > bytes AND port > 0 GROUP BY 1",
    "SELECT city, count(*) FROM flows LEFT JOIN switches USING (switch_id) LEFT JOIN sites USING (site) GROUP BY 1",
    "SELECT note, count(*) FROM flows LEFT JOIN nothing USING (switch_id) GROUP BY 1",
    """SELECT name, count(*), count(bytes), sum(bytes), count(DISTINCT app), quantile_disc(bytes, 0.5), min(dst_ip)
       FROM switches s LEFT JOIN flows f ON f.switch_id = s.switch_id AND bytes < 30 GROUP BY 1""",
    "SELECT name, count(bytes) AS n FROM switches LEFT JOIN flows USING (switch_id) GROUP BY 1 ORDER BY n, 1 LIMIT 14",
    """SELECT city, count(*), sum(one), count(*) FILTER (WHERE core) FROM (SELECT switch_id, 1 AS one FROM flows) f
       RIGHT JOIN switches USING (switch_id) JOIN sites USING (site) WHERE name <> 'sw-111' GROUP BY 1""",
    "SELECT switch_id, count(*), count(name), sum(bytes), sum(cost) FROM flows FULL JOIN switches USING (switch_id) GROUP BY 1",
    "SELECT site, count(*), sum(bytes) FROM sites LEFT JOIN (switches LEFT JOIN flows USING (switch_id)) USING (site) GROUP BY 1",
    # By ranges, subnets, or anything.
    "SELECT owner, count(*), sum(bytes) FROM flows JOIN networks ON in_subnet(dst_ip, cidr) GROUP BY 1",
    "SELECT owner, count(*) FROM flows LEFT JOIN networks ON in_subnet(dst_ip, cidr) AND bits > 14 GROUP BY 1",
    "SELECT band, count(*) FROM flows JOIN bands ON bytes >= lo AND bytes < hi GROUP BY 1",
    "SELECT band, count(*) FROM flows LEFT JOIN bands ON bytes BETWEEN lo AND hi GROUP BY 1",
    "SELECT band, count(bytes) FROM bands LEFT JOIN flows ON hi >= bytes AND lo < bytes GROUP BY 1",
    "SELECT ticket, count(*) FROM flows f JOIN outages o ON f.switch_id = o.switch_id AND ts >= began AND ts < until GROUP BY 1",
    "SELECT pattern, sum(bytes * weight) FROM flows LEFT JOIN patterns ON app LIKE pattern GROUP BY 1",
    "SELECT weight, count(*) FILTER (WHERE port < weight) FROM flows, patterns GROUP BY 1",
    # Subqueries that pick a row.
    "SELECT (SELECT port * 2 WHERE app = 'web'), count(*) FROM flows WHERE EXISTS (SELECT 1 WHERE bytes > 700) GROUP BY 1",
    """SELECT (SELECT name FROM switches s WHERE s.switch_id % 4 = port AND core AND site IN (SELECT site FROM sites WHERE city = 'Oslo')
               ORDER BY name DESC LIMIT 1), count(*) FROM flows GROUP BY 1""",
    "SELECT (SELECT name FROM switches s WHERE s.switch_id = f.switch_id), count(*) FROM flows f WHERE switch_id > 22 GROUP BY 1",
    "SELECT sum((SELECT coalesce(cost, 1) + port FROM switches s WHERE s.switch_id = f.switch_id ORDER BY cost LIMIT 1)) FROM flows f",
    "SELECT (SELECT owner FROM networks WHERE in_subnet(dst_ip, cidr) ORDER BY bits DESC LIMIT 1) AS o, count(*) FROM flows GROUP BY o",
    """SELECT owner, bits, count(*) FROM flows LEFT JOIN LATERAL
       (SELECT owner, bits FROM networks WHERE in_subnet(dst_ip, cidr) ORDER BY bits DESC LIMIT 1) n ON true GROUP BY 1, 2""",
    """SELECT owner, count(*) FROM flows JOIN LATERAL
       (SELECT owner, bits FROM networks WHERE in_subnet(dst_ip, cidr) ORDER BY bits DESC LIMIT 1) n ON bits < 40 GROUP BY 1""",
]


@pytest.mark.parametrize("sql", QUERIES)
def test_the_answer_is_duckdbs_now_and_at_an_old_snapshot(both, sql):
    both.check(sql)
    both.check(sql, snapshot=both.snapshots[3])


@pytest.mark.parametrize("sql", [
    "SELECT site, sum(bytes), count(*) FROM flows JOIN switches USING (switch_id) WHERE core GROUP BY 1",
    "SELECT city, date_trunc('hour', ts), sum(bytes) FROM flows LEFT JOIN switches USING (switch_id) LEFT JOIN sites USING (site) GROUP BY 1, 2",
    "SELECT name, count(bytes), sum(bytes) FROM switches LEFT JOIN flows USING (switch_id) GROUP BY 1",
    "SELECT sum(bytes) FROM flows f WHERE EXISTS (SELECT 1 FROM switches s WHERE s.switch_id = f.switch_id AND core)",
    "SELECT sum(bytes) FROM flows WHERE switch_id IN (SELECT switch_id FROM switches WHERE core)",
])
def test_a_rollup_by_the_join_key_serves_a_join(both, sql):
    both.cluster.ask("CREATE ROLLUP IF NOT EXISTS by_switch AS SELECT switch_id, sum(bytes) FROM flows GROUP BY 1")
    await_rollups(both.cluster)
    rows = both.check(sql)["stats"]["rows_by_route"]
    # The first append closed a stripe, and the second is still open.
    assert rows["coded"] >= 4000
    assert "coded" not in both.check(sql, rollups=False)["stats"]["routes"]


def test_explain_advises_a_rollup_by_the_join_key(both):
    sql = "EXPLAIN SELECT upper(city), sum(rtt) FROM flows f LEFT JOIN switches s ON f.port = s.switch_id LEFT JOIN sites USING (site) GROUP BY 1"
    plan = "\n".join(line for line, in both.cluster.rows(sql))
    assert "group by: upper(lookup(lookup(CAST(port AS INT))))" in plan and "Rows of the look-up table sites" in plan
    assert "AS SELECT date_trunc('hour', ts), port, sum(rtt) FROM flows GROUP BY 1, 2;" in plan


def test_a_peer_that_has_read_one_sees_each_append_and_each_old_snapshot(cluster):
    cluster.ask("CREATE LOOKUP TABLE names (name VARCHAR)")
    names = lambda **options: cluster.ask("SELECT name FROM names ORDER BY 1", peer=0, **options)
    snapshots = [names()["snapshot"]]
    for name in "abc":
        snapshots.append(cluster.deliver("names", f"name\n{name}\n", peer=1)["snapshot"])
        assert names()["rows"][-1] == [name]
    assert names()["stats"]["routes"] == [], "the root keeps the rows while they do not change"
    assert [len(names(snapshot=snapshot)["rows"]) for snapshot in snapshots + snapshots[::-1]] == [0, 1, 2, 3, 3, 2, 1, 0]
    cluster.ask("DROP TABLE names")
    cluster.ask("CREATE LOOKUP TABLE names (name VARCHAR)")
    assert names()["rows"] == []


def test_one_holds_40_mib_and_no_more(cluster, both):
    cluster.ask("CREATE LOOKUP TABLE notes (id INT, note VARCHAR)")
    # Each row counts 4 bytes, and 59 and one more.
    rows = lambda ids: "id,note\n" + "".join(f"{id},{id:059}\n" for id in ids)
    most = (40 << 20) // 64
    for first in range(0, most, most // 4):
        cluster.deliver("notes", rows(range(first, min(first + most // 4, most - 1))))
    assert refused(cluster.append, "notes", rows([-1, -2])).code == "too_large"
    last = cluster.append("notes", rows([most]), producer="p", sequence=1)
    assert cluster.append("notes", rows([most]), producer="p", sequence=1) == last
    assert refused(cluster.append, "notes", "id\n\n").code == "too_large"
    assert cluster.rows("SELECT count(*), min(id), count(DISTINCT note) FROM notes") == [[most, 0, most]]
    joined = "SELECT right(note, 1), count(*) FROM flows JOIN notes ON id = bytes * 100 + port GROUP BY 1 ORDER BY 1"
    assert cluster.rows(joined) == cluster.rows("SELECT port::text, count(*) FROM flows GROUP BY 1 ORDER BY 1")
    cluster.ask("DROP TABLE notes")


def test_a_table_that_is_too_large_to_send_at_once_is_joined_in_parts(both):
    """Random letters do not compress. The ranges are adjacent, so that each cut between parts falls on an end."""
    rng, columns = random.Random(2), ["lo INT", "hi INT", "cidr VARCHAR", "noise VARCHAR"]
    both.cluster.ask(f"CREATE LOOKUP TABLE large ({', '.join(columns)})")
    both.mirror("large", columns)
    cidr = lambda row: f"10.{row // 27}.{row // 9 % 3}.{row % 9}/32" if row < 100 else None
    both.append("large", [(row, row + 1, cidr(row), rng.randbytes(30_000 if row < 100 else 3_000).hex()) for row in range(1400)])
    for sql in [
        "SELECT app, count(*), count(DISTINCT noise), max(noise) FROM flows JOIN large ON bytes = lo GROUP BY 1",
        "SELECT lo, count(*), min(noise) FROM flows LEFT JOIN large ON switch_id * 13 >= lo AND switch_id * 13 < hi GROUP BY 1",
        "SELECT lo, count(bytes), count(*), min(noise) FROM flows FULL JOIN large ON switch_id * 9 = lo GROUP BY 1",
        "SELECT noise, count(*) FROM flows LEFT JOIN large ON in_subnet(dst_ip, cidr) AND cidr IS NOT NULL GROUP BY 1",
    ]:
        both.check(sql)
    both.cluster.ask("DROP TABLE large")


@pytest.mark.parametrize("sql, code", [
    ("SELECT * FROM flows JOIN switches USING (switch_id)", "raw_rows"),
    ("SELECT name FROM switches s, flows f WHERE s.switch_id = f.switch_id", "raw_rows"),
    ("SELECT name, (SELECT bytes FROM flows LIMIT 1) FROM switches", "raw_rows"),
    ("SELECT address FROM blocked UNION ALL SELECT dst_ip FROM flows", "raw_rows"),
    ("SELECT (SELECT name FROM switches s WHERE s.switch_id = f.switch_id) FROM flows f", "raw_rows"),
    ("SELECT DISTINCT * FROM flows JOIN switches USING (switch_id)", "raw_rows"),
    ("SELECT DISTINCT s.switch_id, ts, port, app, dst_ip, bytes, rtt FROM flows f JOIN switches s ON f.switch_id = s.switch_id", "raw_rows"),
    ("SELECT count(*) FROM flows a JOIN switches USING (switch_id) JOIN flows b USING (switch_id)", "unsupported"),
    ("SELECT count(*) FROM flows a JOIN (SELECT * FROM flows LIMIT 5) b USING (switch_id)", "unsupported"),
    ("SELECT count(*) FROM flows, switches", "unsupported"),
    ("SELECT sum(bytes / p) FROM flows JOIN (SELECT app, approx_quantile(bytes, 0.5) AS p FROM flows GROUP BY 1) m USING (app)", "unsupported"),
    ("SELECT count((SELECT name FROM switches s WHERE s.switch_id = f.switch_id)) FROM flows f", "bad_sql"),
    ("CREATE ROLLUP named AS SELECT name, count(*) FROM flows JOIN switches USING (switch_id) GROUP BY 1", "bad_sql"),
    ("CREATE ROLLUP by_site AS SELECT site, count(*) FROM switches GROUP BY 1", "bad_sql"),
    ("CREATE ROLLUP all_sites AS SELECT * FROM sites", "bad_sql"),
    ("CREATE LOOKUP TABLE indexed (a INT, b INT, INDEX (a))", "bad_sql"),
    ("CREATE LOOKUP TABLE flows (a INT)", "bad_sql"),
])
def test_what_is_refused(both, sql, code):
    assert refused(both.cluster.ask, sql).code == code


def test_they_survive_four_lost_disks_and_a_blackout(start_cluster):
    cluster = start_cluster()
    both = load(cluster)

    def check():
        for sql in QUERIES:
            both.check(sql)
            both.check(sql, snapshot=both.snapshots[3])

    cluster.kill(0, 1, 2, 3)
    check()
    cluster.restart(0, 1, 2, 3, empty=True)
    cluster.await_whole()
    cluster.kill(*range(14))
    cluster.restart(*range(10), wait=False)
    for peer in range(10):
        eventually(lambda: cluster.ask("SELECT 1", peer=peer), "a restarted peer to answer")
    check()


def test_the_first_few_of_many_unmatched_rows(start_cluster):
    """They are grouped at the root, which has room to do that once, but not for each page that is in flight."""
    cluster = start_cluster()
    cluster.ask("CREATE LOOKUP TABLE hosts (id INT, name VARCHAR)")
    cluster.deliver("hosts", "id,name\n" + "".join(f"{n},host{n:06}\n" for n in range(400_000)))
    cluster.ask("CREATE TABLE traffic (ts TIMESTAMP, id INT, load DOUBLE, a INT)")
    cluster.deliver("traffic", "id,load\n" + "".join(f"{n},{n}.5\n" for n in range(100)))
    for aggregates in "avg(load)", "min(load), sum(load)":
        sql = f"SELECT name, {aggregates} FROM hosts LEFT JOIN traffic USING (id) GROUP BY 1 ORDER BY 2 DESC NULLS LAST, 1 DESC LIMIT 1"
        assert cluster.rows(sql)[0][:2] == ["host000099", 99.5]
