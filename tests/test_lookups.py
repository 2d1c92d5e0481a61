"""Look-up tables, read by themselves and joined to logs. DuckDB holds the same rows at every snapshot."""
import random
from datetime import date, datetime, timedelta
from decimal import Decimal

import pytest

from cluster import eventually, refused
from reference import Reference

FLOWS = ["ts TIMESTAMP NOT NULL", "switch_id INT", "port SMALLINT NOT NULL", "app VARCHAR", "dst_ip VARCHAR", "bytes BIGINT NOT NULL",
         "rtt DOUBLE"]
LOOKUPS = {
    "switches": ["switch_id INT", "name VARCHAR NOT NULL", "site VARCHAR", "core BOOLEAN", "cost DECIMAL(6, 2)", "load DOUBLE",
                 "bought DATE", "checked TIMESTAMP"],
    "sites": ["site VARCHAR NOT NULL", "city VARCHAR"],
    "blocked": ["address VARCHAR"],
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


def load(cluster):
    """Switches 0 to 9 have flows and no names, 110 to 119 names and no flows, and a few have two or three names."""
    rng, both = random.Random(1), Reference(cluster)
    both.create("flows", FLOWS)
    for table, columns in LOOKUPS.items():
        cluster.ask(f"CREATE LOOKUP TABLE {table} ({', '.join(columns)})")
        both.mirror(table, columns)
    both.append("sites", [(f"site-{number}", ["Oslo", "Bergen", None][number % 3]) for number in range(1, 90)])
    both.append("blocked", [("10.0.0.1",), ("10.0.0.1",), ("2001:db8:2::1",), ("",), (None,), (None,)])
    both.append("switches", [switch(rng, number) for number in range(10, 60)])
    both.append("flows", [flow(rng) for _ in range(4000)])
    twin = switch(rng, 22)
    both.append("switches", [switch(rng, number) for number in [None, 20, 21, 21, *range(60, 120)]] + [twin, twin])
    both.append("flows", [flow(rng) for _ in range(2000)])
    return both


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
]


@pytest.mark.parametrize("sql", QUERIES)
def test_the_answer_is_duckdbs_now_and_at_an_old_snapshot(both, sql):
    both.check(sql)
    both.check(sql, snapshot=both.snapshots[3])


def test_a_peer_that_has_read_one_sees_each_append_and_each_old_snapshot(cluster):
    cluster.ask("CREATE LOOKUP TABLE names (name VARCHAR)")
    names = lambda **options: cluster.ask("SELECT name FROM names ORDER BY 1", peer=0, **options)
    snapshots = [names()["snapshot"]]
    for name in "abc":
        snapshots.append(cluster.deliver("names", f"name\n{name}\n", peer=1)["snapshot"])
        assert names()["rows"][-1] == [name]
    assert names()["stats"]["network_bytes"] == 0, "the root keeps the rows while they do not change"
    assert [len(names(snapshot=snapshot)["rows"]) for snapshot in snapshots + snapshots[::-1]] == [0, 1, 2, 3, 3, 2, 1, 0]
    cluster.ask("DROP TABLE names")
    cluster.ask("CREATE LOOKUP TABLE names (name VARCHAR)")
    assert names()["rows"] == []


def test_one_holds_16_mib_and_no_more(cluster):
    cluster.ask("CREATE LOOKUP TABLE notes (id INT, note VARCHAR)")
    # Each row counts 4 bytes, and 59 and one more.
    rows = lambda ids: "id,note\n" + "".join(f"{id},{id:059}\n" for id in ids)
    most = (16 << 20) // 64
    cluster.deliver("notes", rows(range(most - 1)))
    assert refused(cluster.append, "notes", rows([-1, -2])).code == "too_large"
    last = cluster.append("notes", rows([most]), producer="p", sequence=1)
    assert cluster.append("notes", rows([most]), producer="p", sequence=1) == last
    assert refused(cluster.append, "notes", "id,note\n,\n").code == "too_large"
    assert cluster.rows("SELECT count(*), min(id), count(DISTINCT note) FROM notes") == [[most, 0, most]]
    cluster.ask("DROP TABLE notes")


@pytest.mark.parametrize("sql, code", [
    ("SELECT * FROM flows JOIN switches USING (switch_id)", "raw_rows"),
    ("SELECT name FROM switches s, flows f WHERE s.switch_id = f.switch_id", "raw_rows"),
    ("SELECT name, (SELECT bytes FROM flows LIMIT 1) FROM switches", "raw_rows"),
    ("SELECT address FROM blocked UNION ALL SELECT dst_ip FROM flows", "raw_rows"),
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
