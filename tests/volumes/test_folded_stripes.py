"""Stripes that the catalog has folded are read, repaired, moved, expired, brought back and recovered like any others."""
import random
import re
import shutil
from collections import Counter
from datetime import UTC, datetime, timedelta
from pathlib import Path

from cluster import eventually
from recovery.lost_end import await_search

TABLE = """CREATE TABLE t (ts TIMESTAMP, region VARCHAR, bytes BIGINT, note VARCHAR,
    FAMILY a (ts), FAMILY b (region, bytes), FAMILY c (note))"""
ROLLUP = "CREATE ROLLUP {} AS SELECT date_trunc('hour', ts), region, sum(bytes) FROM t GROUP BY 1, 2"
ROWS = 333
FLAGS = ["--loose-stripes", 0, "--stripe-rows", ROWS, "--expiry-seconds", 1, "--trash-seconds", 3600]
TODAY = datetime.now(UTC).replace(tzinfo=None, microsecond=0)


class Log:
    """Each append is a stripe, with the rows of two days."""

    def __init__(self, cluster):
        self.cluster, self.rows, self.rng = cluster, [], random.Random(1)
        cluster.ask(TABLE)

    def append(self, days):
        for day in days:
            draw = self.rng.randrange
            rows = [(TODAY - timedelta(days=day, seconds=draw(172_800)), f"r{draw(9)}", draw(10**9)) for _ in range(ROWS)]
            lines = (f"{ts},{region},{size},x" for ts, region, size in rows)
            snapshot = self.cluster.deliver("t", "\n".join(["ts,region,bytes,note", *lines]))["snapshot"]
            self.rows += [(*row, snapshot) for row in rows]

    def check(self, since=datetime.min, snapshot=None):
        for start, end in [(since, TODAY), (max(since, TODAY - timedelta(days=7.3)), TODAY - timedelta(days=2.6))]:
            sums = {}
            for ts, region, size, appended in self.rows:
                if start <= ts <= end and (snapshot is None or appended <= snapshot):
                    sums.setdefault(region, []).append(size)
            expected = [[region, len(sizes), sum(sizes)] for region, sizes in sorted(sums.items())]
            within = f"ts >= TIMESTAMP '{start}' AND ts <= TIMESTAMP '{end}'"
            for also in ["", " AND note = 'x'"]:
                sql = f"SELECT region, count(*), sum(bytes) FROM t WHERE {within}{also} GROUP BY 1 ORDER BY 1"
                assert eventually(lambda sql=sql: self.cluster.ask(sql, snapshot), "an answer")["rows"] == expected


def await_folded(cluster, stripes):
    def folded():
        status, metrics = cluster.status(), cluster.request("/metrics")
        count = int(float(re.search(r"^shardcount_folded_stripes (\S+)", metrics, re.MULTILINE)[1]))
        return count == stripes and not status["stripes"]["degraded"] and not status["rollups"]["pending"]

    eventually(folded, f"{stripes} folded stripes that are whole and rolled up")


def fragments(cluster, peer):
    return sum(file.name.isdigit() for file in Path(cluster.peers[peer]["dir"]).glob("fragments/*"))


def test_they_are_read_rolled_up_repaired_and_drained(start_cluster):
    cluster = start_cluster(peers=15, flags=FLAGS)
    log = Log(cluster)
    log.append(range(12))
    await_folded(cluster, 12)
    cluster.ask(ROLLUP.format("hourly"))
    await_folded(cluster, 12)
    assert cluster.ask("SELECT region, sum(bytes) FROM t GROUP BY 1")["stats"]["routes"] == ["coded"]
    log.check()
    log.check(snapshot=log.rows[4 * ROWS][-1])

    holders = cluster.most_dispensable(5, [peer for peer in range(15) if fragments(cluster, peer) == 12])
    cluster.kill(*holders[:4])
    log.check()
    cluster.restart(*holders[:4], empty=True)
    await_folded(cluster, 12)
    eventually(lambda: [fragments(cluster, peer) for peer in holders] == [12] * 5, "the fragments to be rebuilt")

    cluster.command("drain", f"p{holders[4]}")
    await_folded(cluster, 12)
    others = [peer for peer in range(15) if peer not in holders]
    eventually(lambda: cluster.status()["catalog"]["robust"], "13 voters")
    cluster.kill(holders[4], *cluster.most_dispensable(3, others))
    log.check()


def test_they_go_to_the_trash_come_back_and_expire(start_cluster):
    cluster = start_cluster(flags=FLAGS)
    log = Log(cluster)
    cluster.ask(ROLLUP.format("hourly"))
    log.append([*range(6), *range(40, 46)])
    await_folded(cluster, 12)
    cluster.ask("DROP TABLE t")
    assert [(entry["stripes"], entry["rows"]) for entry in cluster.status()["trash"]] == [(12, 12 * ROWS)]
    cluster.ask("UNDROP TABLE t")
    log.check()

    cluster.ask("ALTER TABLE t SET (retention = '30 days')")
    eventually(lambda: cluster.rows("SELECT count(*) FROM t") == [[6 * ROWS]], "the old rows to expire")
    cluster.ask("PURGE TRASH")
    await_folded(cluster, 6)
    eventually(lambda: all(fragments(cluster, peer) == 6 for peer in range(14)), "their fragments to be deleted")
    log.check(since=TODAY - timedelta(days=20))


def keep_five_and_give_up_four(cluster):
    log = Log(cluster)
    log.append(range(5))
    await_folded(cluster, 5)
    voters, old_logs = [int(voter[1:]) for voter in cluster.status()["catalog"]["voters"]], {}
    catalog = lambda peer: Path(cluster.peers[peer]["dir"], "catalog")
    for peer in voters[:4]:
        with cluster.while_frozen(peer):
            old_logs |= {file: file.read_bytes() for file in catalog(peer).iterdir()}
    log.append(range(5, 9))
    await_folded(cluster, 9)

    cluster.kill(*voters)
    for peer in voters[4:]:
        shutil.rmtree(catalog(peer))
    for file, content in old_logs.items():
        file.write_bytes(content)
    cluster.restart(*voters, wait=False)
    eventually(lambda: all(cluster.listens(peer) for peer in voters), "the voters to start")
    eventually(lambda: cluster.request("/v1/catalog/recover", "{}", peer=voters[0]), "recovery")
    return log


def test_an_append_straight_after_recover_costs_no_given_up_row(start_cluster):
    cluster = start_cluster(flags=FLAGS)
    log = keep_five_and_give_up_four(cluster)
    given_up, log.rows = log.rows[5 * ROWS :], log.rows[: 5 * ROWS]
    log.append(range(9, 11))
    await_folded(cluster, 7)
    log.check()
    await_search(cluster)
    cluster.ask("UNDROP TABLE t AS lost")
    restored = Counter(dict(eventually(lambda: cluster.rows("SELECT bytes, count(*) FROM lost GROUP BY 1"), "an answer")))
    sizes = lambda rows: Counter(size for _, _, size, _ in rows)
    # An attempt whose outcome was left open may be restored too.
    assert restored - sizes(log.rows[5 * ROWS :]) == sizes(given_up)


def test_recover_keeps_those_before_its_cut_and_salvages_the_others(start_cluster):
    cluster = start_cluster(flags=FLAGS)
    log = keep_five_and_give_up_four(cluster)
    # The pieces of an attempt that races with the recovery may be salvaged too.
    eventually(lambda: sum(entry["rows"] for entry in cluster.status()["trash"]) == 4 * ROWS, "the first search")
    for peer in cluster.healthy():
        eventually(lambda peer=peer: cluster.status(peer=peer)["salvage"], "each peer to hear of the recovery")
    del log.rows[5 * ROWS :]
    log.append(range(9, 11))
    await_folded(cluster, 7)
    log.check()
    eventually(lambda: sum(entry["rows"] for entry in cluster.status()["trash"]) == 4 * ROWS, "the salvage")
