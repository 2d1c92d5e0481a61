"""Peers that are frozen or dead cost time, never a right answer."""
import json
import random
import re

from cluster import eventually, refused

TABLE = "CREATE TABLE t (ts TIMESTAMP NOT NULL, port INT, bytes BIGINT, packets BIGINT, app VARCHAR)"
SUMS = "SELECT sum(bytes), sum(packets), sum(port) FROM t"
BY_APP = "SELECT app, count(*), sum(bytes), max(packets) FROM t WHERE port < 10 GROUP BY app ORDER BY app"


class Log:
    """Appends random rows, and knows the answers."""

    def __init__(self, cluster):
        self.cluster, self.rows, self.rng = cluster, [], random.Random(2)
        cluster.ask(TABLE)

    def append(self, count, day=1, **options):
        rng = self.rng
        rows = [(f"2027-01-{day:02} 09:{rng.randrange(60):02}:00", rng.randrange(48), rng.randrange(-2 ** 63, 2 ** 63),
                 rng.randrange(10 ** 6), rng.choice(["dns", "video", "web"])) for _ in range(count)]
        body = "ts,port,bytes,packets,app\n" + "".join(",".join(map(str, row)) + "\n" for row in rows)
        self.cluster.deliver("t", body, **options)
        self.rows += rows

    def sums(self):
        return [[sum(row[column] for row in self.rows) for column in (2, 3, 1)]]

    def check(self, **options):
        assert self.cluster.rows(SUMS, **options) == self.sums()
        groups = {app: [row for row in self.rows if row[1] < 10 and row[4] == app] for app in ("dns", "video", "web")}
        assert self.cluster.rows(BY_APP, **options) == [
            [app, len(rows), sum(row[2] for row in rows), max(row[3] for row in rows)] for app, rows in groups.items()]


def test_with_four_of_fourteen_frozen_a_sum_is_decoded_from_parity_in_constant_bytes(start_cluster):
    cluster = start_cluster()
    log, sent = Log(cluster), []
    for rows in (2_000, 198_000):
        log.append(rows)
        with cluster.while_frozen(1, 5, 9, 13):
            answer = cluster.ask(SUMS, peer=0)
            assert answer["rows"] == log.sums() and answer["stats"]["routes"] == ["coded"]
            sent.append(min(cluster.ask(SUMS, peer=0)["stats"]["network_bytes"] for _ in range(5)))
            explained = "\n".join(line for line, in cluster.rows(f"EXPLAIN ANALYZE {SUMS}"))
            assert re.search(r"decoded slots .*parity \{\d", explained), explained
            log.check()
            assert "rebuilt" in cluster.ask(BY_APP)["stats"]["routes"]
        cluster.await_whole()
    assert sent[1] < 1.5 * sent[0], f"a hundred times the rows took {sent} bytes"


def test_appends_go_on_by_detour_while_fourteen_peers_are_left(start_cluster):
    cluster = start_cluster(peers=18)
    log = Log(cluster)
    log.append(500)
    cluster.freeze(3, 16)
    cluster.kill(0, 11)
    for _ in range(14):
        log.append(100)
    log.check()

    cluster.kill(17)
    error = refused(cluster.append, "t", "ts\n2027-01-01\n", peer=1)
    assert error.status in (503, 504)
    cluster.thaw(3, 16)
    cluster.restart(0, 11, 17)
    cluster.await_whole()
    if error.code == "too_few_peers":
        assert cluster.rows("SELECT count(*) FROM t") == [[len(log.rows)]]
    log.check()


def test_five_losses_in_one_cell_name_its_range_and_leave_the_other_cells_readable(start_cluster):
    cluster = start_cluster(peers=42, flags=["--cell-size", 14, "--grace-seconds", 3600])
    cells = {}
    for peer in range(42):
        cells.setdefault(cluster.status(peer=peer)["cell"], []).append(peer)
    assert sorted(map(len, cells.values())) == [14] * 3
    log = Log(cluster)
    for day, members in enumerate(cells.values(), 1):
        log.append(1000, day, peer=members[0])
    for members in cells.values():
        log.check(peer=members[-1])

    # The catalog must keep its majority, or the queries would fail for another reason.
    voters = cluster.status()["catalog"]["voters"]
    first, second, _ = cells.values()
    victims = sorted(second, key=lambda peer: f"p{peer}" in voters)[:5]
    cluster.kill(*victims[:4])
    log.check()
    cluster.kill(victims[4])
    for sql in (SUMS, BY_APP):
        error = refused(cluster.ask, sql, peer=first[0])
        assert (error.status, error.code) == (503, "range_unavailable")
        [lost] = error.error["ranges"]
        assert (lost["table"], lost["reachable"]) == ("t", 9)
        assert "2027-01-02" < lost["from"] <= "2027-01-02T09:00:00Z" and "2027-01-02T09:59:00Z" <= lost["to"] < "2027-01-03"
    spared = [row[2] for row in log.rows if not row[0].startswith("2027-01-02")]
    parts = [cluster.rows(f"SELECT sum(bytes) FROM t WHERE {days}")[0][0] for days in ("ts < '2027-01-02'", "ts >= '2027-01-03'")]
    assert sum(parts) == sum(spared)
    eventually(lambda: cluster.status()["stripes"]["unreadable"] == 1, "status to show the loss")
    assert "1 stripes are unreadable" in cluster.command("status", ok=False)
    assert '"unreadable": 1' in cluster.command("status", "--json", ok=False)

    cluster.restart(*victims)
    cluster.await_whole()
    assert "0 unreadable" in cluster.command("status")
    log.check()


def test_without_hedges_only_the_coded_route_gets_past_frozen_holders(start_cluster):
    whole_hours = SUMS + " WHERE ts >= '2027-01-01 09:00:00' AND ts < '2027-01-01 10:00:00'"
    cluster = start_cluster()
    log = Log(cluster)
    log.append(2_000)
    first_day = log.sums()
    log.append(2_000, day=2)
    ask = lambda sql: cluster.request("/v1/sql", json.dumps({"sql": sql, "hedges": False, "timeout_ms": 3000}), peer=0)
    with cluster.while_frozen(1, 5, 9, 13):
        assert ask(SUMS)["rows"] == log.sums()
        assert ask(whole_hours)["rows"] == first_day
        assert refused(ask, BY_APP).code == "timeout"
