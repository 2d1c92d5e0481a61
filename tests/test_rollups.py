"""Rollups change how fast an answer comes, and nothing else."""
import json
import random
import shutil
import time
from datetime import datetime, timedelta
from pathlib import Path

import pytest

from cluster import eventually, refused
from conftest import running

START = datetime(2027, 1, 1)
TABLE = """CREATE TABLE {} (ts TIMESTAMP, region VARCHAR, port SMALLINT, bytes BIGINT, price DECIMAL(9, 2),
    rtt DOUBLE, note VARCHAR, FAMILY a (region, port), FAMILY b (bytes, price), FAMILY c (ts, rtt, note))"""
ROLLUP = """CREATE ROLLUP {0}_hourly AS SELECT date_trunc('hour', ts), region, port, sum(bytes), avg(price),
    stddev_samp(rtt), approx_quantile(rtt, 0.5) FROM {0} GROUP BY 1, 2, 3"""
WINDOW = "ts >= '2027-01-01 07:21:09.5' AND ts < '2027-01-03 15:44:00'"
SERVED = [
    "SELECT count(*), sum(bytes), count(price), avg(price) FROM {}",
    f"SELECT region, sum(bytes), var_pop(rtt), avg(rtt) FROM {{}} WHERE {WINDOW} GROUP BY 1 ORDER BY 1",
    "SELECT date_trunc('day', ts), port % 2, sum(price) FROM {} GROUP BY 1, 2 ORDER BY 1, 2",
    f"SELECT extract(hour FROM ts), count(*) FILTER (WHERE region LIKE 'n%') FROM {{}} WHERE {WINDOW} GROUP BY 1 ORDER BY 1",
    f"SELECT port, approx_quantile(rtt, 0.9) FROM {{}} WHERE {WINDOW} AND port BETWEEN 2 AND 4 GROUP BY 1 ORDER BY 1",
    "SELECT port, sum(bytes) AS total FROM {} WHERE region IS NULL GROUP BY 1 ORDER BY total DESC LIMIT 2",
]


@pytest.fixture(scope="module")
def cluster(binary, tmp_path_factory):
    with running(binary, tmp_path_factory.mktemp("rollups"), flags=["--stripe-rows", 3000]) as started:
        yield started


def append(cluster, table, number):
    """A stripe of six hours, with late rows and rows that have no time."""
    rng = random.Random(number)

    def maybe(value):
        return "" if rng.random() < 0.03 else value

    def row():
        hours = 6 * number + rng.uniform(0, 6) - (rng.uniform(0, 24) if rng.random() < 0.02 else 0)
        return ",".join(map(str, [
            maybe(START + timedelta(hours=hours)), maybe(rng.choice(["north", "south", f"new{number}"])), rng.randrange(6),
            maybe(rng.randrange(-2 ** 63, 2 ** 63)), maybe(rng.randrange(-999, 9999) / 100), maybe(rng.gauss(0, 50)), "x"]))

    return cluster.deliver(table, "\n".join(["ts,region,port,bytes,price,rtt,note", *(row() for _ in range(3000))]))["snapshot"]


def load(cluster, table, rollup_first):
    cluster.ask(TABLE.format(table))
    if rollup_first:
        cluster.ask(ROLLUP.format(table))
    snapshots = []
    for number in range(12):
        snapshots.append(append(cluster, table, number))
        await_rollups(cluster)
    if not rollup_first:
        cluster.ask(ROLLUP.format(table))
        await_rollups(cluster)
    return snapshots


def await_rollups(cluster):
    eventually(lambda: not cluster.status()["rollups"]["pending"], "the rollups")
    assert not cluster.status()["rollups"]["abandoned"]


def plan(cluster, sql, **options):
    return "\n".join(line for line, in cluster.rows(f"EXPLAIN ANALYZE {sql}", **options))


def check(cluster, sql, served=True, snapshot=None):
    raw = cluster.request("/v1/sql", json.dumps({"sql": sql, "snapshot": snapshot, "rollups": False}))
    answer = cluster.ask(sql, snapshot=snapshot)
    assert answer["rows"] == raw["rows"]
    if served is not None:
        assert ("by rollup" in plan(cluster, sql, snapshot=snapshot)) == served
    if served and snapshot is None:
        rows = answer["stats"]["rows_by_route"]
        assert rows["coded"] >= 0.95 * sum(rows.values())


@pytest.mark.parametrize("rollup_first", [True, False])
def test_a_rollup_serves_coarser_questions_exactly(cluster, rollup_first):
    table = f"logs_{rollup_first}".lower()
    snapshots = load(cluster, table, rollup_first)
    for sql in SERVED:
        check(cluster, sql.format(table))
        for snapshot in snapshots[::3]:
            check(cluster, sql.format(table), served=None, snapshot=snapshot)
    for sql in ["SELECT min(bytes) FROM {}", "SELECT note, count(*) FROM {} GROUP BY 1", "SELECT count(*) FROM {} WHERE bytes > 0",
                "SELECT count(*) FROM {} WHERE extract(minute FROM ts) = 7"]:
        check(cluster, sql.format(table), served=False)

    before = cluster.ask("SELECT 1")["snapshot"]
    cluster.deliver(table, "ts,region,port,bytes,price,rtt,note\n2027-01-02 03:00:00,north,1,5,1,1,late")
    check(cluster, SERVED[1].format(table))
    check(cluster, SERVED[1].format(table), snapshot=before)

    cluster.ask(f"DROP ROLLUP {table}_hourly")
    check(cluster, SERVED[1].format(table), served=False)


@pytest.mark.parametrize("minutes", [1, 10])
def test_a_rollup_by_minutes_serves_short_windows_and_every_wider_bucket(cluster, minutes):
    table = f"by_{minutes}"
    cluster.ask(TABLE.format(table))
    cluster.ask(f"""CREATE ROLLUP {table}_short AS
        SELECT date_bin(INTERVAL '{minutes} minutes', ts), region, sum(bytes) FROM {table} GROUP BY 1, 2""")
    for number in range(12):
        append(cluster, table, number)
    await_rollups(cluster)
    night = "ts >= '2027-01-01 17:21:09.5' AND ts < '2027-01-02 09:44:30'"
    grouped = lambda key, window: f"SELECT {key}, count(*), sum(bytes) FROM {table} WHERE {window} GROUP BY 1 ORDER BY 1"
    for key in ["region", "extract(hour FROM ts)", "ts::DATE", "date_trunc('week', ts)"]:
        for window in ["true", WINDOW]:
            check(cluster, grouped(key, window))
    # The edges' hours are a large part of these windows, so the coded share is not checked.
    for sql, served in [(grouped("date_bin(INTERVAL '20 minutes', ts)", night), True),
                        (grouped("date_trunc('minute', ts)", night), minutes == 1),
                        (grouped("region", "ts >= '2027-01-02 07:11:09' AND ts < '2027-01-02 07:52:30'"), True)]:
        check(cluster, sql, served=None)
        assert ("by rollup" in plan(cluster, sql)) == served


def test_the_top_of_a_rollups_many_keys_takes_one_round(cluster):
    cluster.ask(TABLE.format("ports"))
    cluster.ask("CREATE ROLLUP ports_by_port AS SELECT port, sum(bytes) FROM ports GROUP BY 1")
    rows = (f"2027-01-01 {n % 3 + 1:02}:30:00,{n},{n * n % 9973}" for n in range(9000))
    cluster.deliver("ports", "\n".join(["ts,port,bytes", *rows]))
    await_rollups(cluster)
    top = "SELECT port, sum(bytes) AS total FROM ports GROUP BY 1 ORDER BY total DESC, port LIMIT 5"
    check(cluster, top)
    assert "rounds: 1," in plan(cluster, top)


def test_any_ten_members_answer_and_lost_sheets_are_mended(cluster):
    load(cluster, "frail", rollup_first=False)
    sql = SERVED[1].format("frail")
    with cluster.while_frozen(0, 3, 6, 9):
        check(cluster, sql)
        assert "parity {" in plan(cluster, sql)
    cluster.await_whole()

    def lose_sheets(*peers):
        cluster.kill(*peers)
        for peer in peers:
            shutil.rmtree(Path(cluster.peers[peer]["dir"]) / "rollups")
        cluster.restart(*peers)
        check(cluster, sql, served=None)
        cluster.await_whole()

    def served():
        return plan(cluster, sql).count("by rollup") == cluster.status()["groups"]

    def sheets(peer):
        return {path.name for path in Path(cluster.peers[peer]["dir"]).glob("rollups/*")}

    lose_sheets(10, 11, 12, 13)
    eventually(lambda: all(sheets(peer) >= sheets(0) for peer in range(10, 14)), "mending")
    with cluster.while_frozen(1, 2, 4, 5):
        check(cluster, sql)
    cluster.await_whole()

    lose_sheets(*range(6, 14))
    eventually(served, "a rollup that was lost for good to be built again")
    check(cluster, sql)


def test_a_plain_table_gets_rollups_and_gives_up_those_with_too_many_keys(cluster):
    cluster.ask("CREATE TABLE plain (ts TIMESTAMP, level VARCHAR, trace VARCHAR, size BIGINT, ratio DOUBLE, host_id INT, client_ip VARCHAR, body_text VARCHAR)")
    rows = (f"2027-01-01 0{n % 10}:00:00,{'info' if n % 7 else 'error'},t{n},{n},0.5,1,10.0.0.1,x" for n in range(120_000))
    cluster.deliver("plain", "\n".join(["ts,level,trace,size,ratio,host_id,client_ip,body_text", *rows]))
    eventually(lambda: not cluster.status()["rollups"]["pending"], "the rollups")
    assert list(cluster.status()["rollups"]["abandoned"]) == ["plain_by_trace"]
    check(cluster, "SELECT level, sum(size) FROM plain GROUP BY 1 ORDER BY 1")
    check(cluster, "SELECT trace, sum(size) AS total FROM plain GROUP BY 1 ORDER BY total DESC LIMIT 3", served=False)
    cluster.ask("DROP TABLE plain")
    assert not [name for name in cluster.status()["rollups"]["names"] if name.startswith("plain")]


def test_a_key_of_zero_does_not_answer_for_the_text_of_negative_zero(cluster):
    cluster.ask(TABLE.format("signed"))
    cluster.ask("CREATE ROLLUP signed_by_rtt AS SELECT rtt, count(*) FROM signed GROUP BY 1")
    cluster.deliver("signed", "rtt\n" + "0.0\n-0.0\n" * 1500)
    eventually(lambda: not cluster.status()["rollups"]["pending"], "the rollup")
    check(cluster, "SELECT count(*) FROM signed WHERE rtt = 0")
    assert cluster.rows("SELECT rtt::VARCHAR, count(*) FROM signed GROUP BY 1 ORDER BY 1") == [["-0", 1500], ["0", 1500]]


@pytest.mark.parametrize("select, why", [
    ("region, bytes, note, count(*) FROM picky GROUP BY 1, 2, 3", "complete records"),
    ("max(bytes) FROM picky", "add up"),
    ("count(*) FROM picky WHERE port = 1", "WHERE"),
    ("date_trunc('second', ts), count(*) FROM picky GROUP BY 1", "'hour' or 'day'"),
    ("date_bin(INTERVAL '7 minutes', ts), count(*) FROM picky GROUP BY 1", "divide an hour"),
    ("date_trunc('minute', ts), sum(bytes), sum(price) FROM picky GROUP BY 1", "a column of every family"),
    ("date_trunc('minute', ts), region, bytes, count(*) FROM picky GROUP BY 1, 2, 3", "leave one family out"),
    ("region, count(*) FROM picky GROUP BY 1 HAVING count(*) > 1", "one SELECT"),
])
def test_a_rollup_that_cannot_be_kept_is_refused(cluster, select, why):
    cluster.ask(TABLE.format("IF NOT EXISTS picky"))
    error = refused(cluster.ask, f"CREATE ROLLUP bad AS SELECT {select}")
    assert error.code == "bad_sql" and why in error.message


def test_a_rollup_goes_on_serving_while_dead_members_are_replaced(start_cluster):
    cluster = start_cluster(peers=18, flags=["--stripe-rows", 3000, "--grace-seconds", 1])
    load(cluster, "moving", rollup_first=False)
    sql = SERVED[1].format("moving")
    cluster.kill(12, 13)

    def replaced():
        check(cluster, sql)
        return not cluster.status()["stripes"]["degraded"]

    eventually(replaced, "the dead peers' stripes to move")
    with cluster.while_frozen(14, 15, 16, 17):
        eventually(lambda: "by rollup" in plan(cluster, sql), "ten members with sheets")
        check(cluster, sql, served=None)


def test_a_rollup_that_needs_dead_members_is_built_afresh_but_only_after_their_grace(start_cluster):
    """No peer can take their slots, and one of the ten that are left has lost its sheets."""
    grace = 15
    cluster = start_cluster(peers=14, flags=["--stripe-rows", 3000, "--grace-seconds", grace])
    cluster.ask(TABLE.format("bereft"))
    append(cluster, "bereft", 0)
    cluster.ask(ROLLUP.format("bereft"))
    await_rollups(cluster)
    sheets = [Path(peer["dir"]) / "rollups" for peer in cluster.peers]
    eventually(lambda: all(any(folder.glob("*")) for folder in sheets), "every member to have its sheets")
    cluster.await_whole()
    voters = cluster.status()["catalog"]["voters"]
    bereft, *others = sorted(range(14), key=lambda peer: f"p{peer}" in voters)

    began = time.monotonic()
    cluster.kill(bereft, *others[:4])
    shutil.rmtree(sheets[bereft])
    cluster.restart(bereft)
    sql = SERVED[0].format("bereft")
    eventually(lambda: "by rollup" in plan(cluster, sql), "the ten to serve the rollup")
    assert time.monotonic() - began > grace
    check(cluster, sql, served=None)


def test_one_group_keeps_a_rollup_for_its_cell_and_hides_no_loss_of_another(start_cluster):
    cluster = start_cluster(peers=28, flags=["--stripe-rows", 3000, "--grace-seconds", 3600, "--mirrors", 0])  # mirrors could mend the loss
    load(cluster, "wide", rollup_first=True)
    for number in range(12, 24):
        append(cluster, "wide", number)

    # The second group is formed in the background, and a quick load is over by then.
    def has_spread():
        append(cluster, "wide", 24)
        return all(any(Path(peer["dir"]).glob("fragments/*")) for peer in cluster.peers)

    eventually(has_spread, "both groups to hold stripes")
    cluster.await_whole()
    await_rollups(cluster)
    everything = SERVED[0].format("wide")
    check(cluster, everything)
    assert plan(cluster, everything).count("by rollup") == 1

    voters = cluster.status()["catalog"]["voters"]
    keepers = [peer for peer in range(28) if any(Path(cluster.peers[peer]["dir"]).glob("rollups/*"))]
    assert len(keepers) == 14
    victims = sorted(set(range(28)) - set(keepers), key=lambda peer: f"p{peer}" in voters)[:5]
    cluster.kill(*victims[:4])
    check(cluster, everything)
    cluster.kill(victims[4])
    error = refused(cluster.ask, everything, peer=keepers[0])
    assert error.code == "range_unavailable" and {lost["reachable"] for lost in error.error["ranges"]} == {9}

    # The stripes that are left are rolled up all the same.
    unreadable = eventually(lambda: cluster.status()["stripes"]["unreadable"], "status to show the loss")
    cluster.ask("CREATE ROLLUP wide_by_note AS SELECT note, count(*) FROM wide GROUP BY 1")
    eventually(lambda: cluster.status()["rollups"]["pending"] == unreadable, "the other stripes to be rolled up")

    # Members that answer but hold nothing do not count.
    cluster.restart(*victims, empty=True)
    eventually(lambda: cluster.status()["peers"]["up"] == 28, "the emptied peers to be back")
    assert refused(cluster.ask, everything, peer=keepers[0]).code == "range_unavailable"


def test_stripes_of_the_same_times_as_lost_ones_are_rolled_up(start_cluster):
    """The peers with the emptied disks are up, so only a scan shows which stripes are lost."""
    cluster = start_cluster(peers=28, flags=["--stripe-rows", 3000, "--grace-seconds", 3600, "--mirrors", 0])  # mirrors could mend the loss
    cluster.ask(TABLE.format("alike"))

    def has_spread():
        append(cluster, "alike", 0)
        return all(any(Path(peer["dir"]).glob("fragments/*")) for peer in cluster.peers)

    eventually(has_spread, "both groups to hold stripes")
    cluster.await_whole()
    voters = cluster.status()["catalog"]["voters"]
    stripe = next(Path(cluster.peers[0]["dir"]).glob("fragments/[0-9]*")).name
    members = [peer for peer in range(28) if Path(cluster.peers[peer]["dir"], "fragments", stripe).exists()]
    victims = sorted(members, key=lambda peer: f"p{peer}" in voters)[:5]
    cluster.kill(*victims)
    cluster.restart(*victims, empty=True)

    cluster.ask(ROLLUP.format("alike"))

    def only_the_lost_are_pending():
        status = cluster.status()
        return 0 < status["rollups"]["pending"] == status["stripes"]["unreadable"] < status["stripes"]["total"]

    eventually(only_the_lost_are_pending, "the other stripes to be rolled up")
