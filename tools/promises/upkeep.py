"""Scenarios of an operator's work among faults, of frayed networks, and of answers that must never change."""
import contextlib
import itertools
import shutil
import statistics
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import feeds
import judge
import tables
from audit.cluster import poll
from audit.history import field, outcome, snapshot
from latecomers import sql
from nemesis import both_ways
from peers import address, number
from scenarios import DAY, UNREPEATED, groups, lose_catalogs, scenario, strand
from workload import PATIENCE

AGGREGATES, JOINS, ABANDONED, ROOM = "13 exact aggregates", "41 joins", "46 abandoned rollups", "39 room is freed"
SCRUB, RESTART = "28 the scrub", "29 a short restart"


def is_drained(seats):
    return not any(seats.values())


@scenario(36)
def drains_and_deaths(n):
    """Three peers drain at once while four others, or they themselves, die. One drain is cancelled. Each drained one is wiped at once."""
    for fault in itertools.islice(n.rounds(n.kill, n.pause, n.wipe, at_least=3), 3):
        staying, *leaving = n.rng.sample(n.voters(), 2) + n.some(1, but=n.voters())
        with ThreadPoolExecutor(3) as pool:
            list(pool.map(lambda peer: n.order(f"/v1/peers/{peer}/drain", judge.DRAIN), [staying, *leaving]))
        n.rest(0, 1)
        fault(victims := n.some(3, but=[staying, *leaving]) + [n.rng.choice([staying, *leaving])])
        n.rest(0, 6)
        n.order(f"/v1/peers/{staying}/undrain", judge.DRAIN)
        n.must_serve()
        n.mend(victims)
        for peer in leaving:
            n.order(f"/v1/peers/{peer}/drain", judge.DRAIN, is_drained, seconds=120)
        n.await_repair()
        n.kill(away := n.some(4, but=leaving))  # appends now look for stand-ins, and must not take the drained
        n.append()
        n.rest(2, 4)
        n.mend(away, repaired=True)
        n.wipe(leaving)
        n.kill(n.some(4))
        n.read_everything()
        for peer in leaving:
            n.run.gone |= {peer}
        n.mend()
        for peer in leaving:
            n.order(f"/v1/peers/{peer}/remove", judge.DRAIN)
            n.run.impaired -= {peer}
            n.log("removed", peer=peer)
        n.log("mended", peers=leaving)


@scenario(19, "--grace-seconds", 3600)
def drained_and_needed(n):
    """Six of 19 peers are told to drain at once, and five may. Five others are then away, and at last the drained go with four more."""
    n.rest(4, 6)
    with ThreadPoolExecutor(6) as pool:
        codes = dict(zip(asked := n.some(6), pool.map(lambda peer: outcome(n.settle(f"/v1/peers/{peer}/drain", {})), asked)))
    n.expect(judge.DRAIN, "six drains at once", sorted(codes.values()), ["bad_request"] + ["ok"] * 5)
    drained = [peer for peer in asked if codes[peer] == "ok"]
    for peer in drained:
        n.order(f"/v1/peers/{peer}/drain", judge.DRAIN, is_drained, seconds=120)
    for fault in (n.pause, n.kill):
        fault(n.some(5, but=drained + n.quorum_and_rest()[0]))
        n.rest(8, 10)
        n.mend(repaired=True)
    n.wipe(drained)
    n.kill(n.some(4))
    n.read_everything()
    n.mend(repaired=True)
    n.append()


@scenario(15, "--grace-seconds", 3600)
def drain_after_a_death(n):
    """One of 15 peers dies, and another is drained at once. The 14 that are up must take appends: what is left of bug 243."""
    n.rest(4, 6)
    dead, leaving = n.some(2, but=n.voters()[:1])
    n.kill([dead])
    n.settle(f"/v1/peers/{leaving}/drain", {})
    n.rest(12, 14)
    try:
        n.must_serve()
    finally:
        n.order(f"/v1/peers/{leaving}/undrain", judge.DRAIN)


@scenario(28)
def frayed(n):
    """The leader loses some voters, two peers lose each other, or four lose half their links. Or a tenth of all links fail, each one way."""
    for kind in n.rounds("leader and voters", "leader and the rest", "two pairs", "four halves", "a tenth", at_least=5):
        voters, how = n.voters(), n.rng.choice(("drop", "drop", "reset", "dials"))
        if kind == "leader and voters":
            n.cut(voters[:1], both_ways(voters[:1], voters[1:n.rng.randint(5, 8)]), how)
        elif kind == "leader and the rest":
            n.cut(voters[:1], both_ways(voters[:1], n.everyone(voters)), how)
        elif kind == "two pairs":
            n.cut(voters[:4], both_ways(voters[:1], voters[1:2]) + both_ways(voters[2:3], voters[3:4]), how)
        elif kind == "four halves":
            for peer in voters[:2] + n.some(2, but=voters):
                n.cut([peer], [n.rng.choice(((peer, other), (other, peer))) for other in n.rng.sample(n.everyone([peer]), 14)], how)
        else:
            n.cut(n.everyone(), [pair for pair in itertools.permutations(n.everyone(), 2) if n.rng.random() < 0.1], how)
        n.rest(6, 12)
        if kind != "a tenth":
            n.must_serve()
        n.mend()
        n.must_serve()


@scenario(22, "--grace-seconds", 3600)
def changed_under_voters(n):
    """One running voter after another has its catalog's files deleted or put back, six in all. Then all lose power."""
    for old in n.rounds(False, True, at_least=2):
        n.save_disks(voters := n.voters()[:6])
        n.rest(2, 3)
        for peer in voters:
            n.impair("changed directory", [peer], old=old)
            shutil.rmtree(catalog := n.cluster.directory(peer) / "catalog", ignore_errors=True)
            if old:
                shutil.copytree(n.cluster.home / f"{peer}.old/catalog", catalog, dirs_exist_ok=True)
            n.append()
            n.rest(2, 3)
            n.mend(repaired=True)
        n.kill(n.everyone())
        n.mend(repaired=True)
        n.read_everything()


@scenario(18, "--grace-seconds", 3600)
def moved_peers(n):
    """Fourteen peers move to other ports with their disks, two at a time. Then all lose power, and four stay away."""
    n.rest(4, 6)
    moving = n.some(14)
    for pair in zip(moving[:7], moving[7:]):
        n.kill(pair)
        for peer in pair:
            n.cluster.configure(peer, peer=n.cluster.settings(peer) | {"listen": f"{address(peer)}:{next(n.cluster.spare_ports)}"})
        n.mend(repaired=True)
    n.kill(n.everyone())
    n.mend(n.rng.sample(n.everyone(), 14))
    n.read_everything()
    n.append()


@scenario(28, "--grace-seconds", 3600, without=UNREPEATED)
def troubled_recoveries(n):
    """The peer that runs `recover` is killed, or is paused, in the middle. Run again if need be, it keeps all that four voters have."""
    for fault in n.rounds(n.kill, n.pause, at_least=2):
        with n.run.quiet():  # so that nothing is given up, whichever attempt counts
            _, keepers = n.quorum_and_rest()
            n.append()
            n.rest(2, 3)
            strand(n, keepers)
            peer, = n.some(1, but=keepers)
            n.drag([peer], sync_ms=300)
            with ThreadPoolExecutor(1) as pool:
                first = pool.submit(n.client.send, "order", "/v1/catalog/recover", {}, peer, timeout=PATIENCE)
                n.rest(0.3, 4)
                fault([peer])
                n.rest(3, 4)
                n.cluster.drag(peer)
                n.start([peer])
            n.log("note", first=outcome(first.result()), body=first.result().get("body"))

            def serves_or_recovers():
                if poll(lambda: n.client.answers("SELECT 1"), 15):
                    return True
                n.expect(judge.RECOVER, "a catalog that is down after `recover` succeeded", outcome(first.result()) == "ok", False)
                return outcome(n.client.send("order", "/v1/catalog/recover", {}, timeout=PATIENCE)) == "ok"

            n.run.require(judge.RECOVER, "a catalog", serves_or_recovers, 2 * PATIENCE)
            n.mend(repaired=True)
            n.read_everything()
        n.must_serve()


@scenario(28, "--grace-seconds", 3600, without=UNREPEATED)
def load_across_recover(n):
    """`recover` gives up appends of a running load. It may claim success only with every row stored, and resumed it stores each once."""
    feeds.create_tables(n)
    load = feeds.Load(n, rows=30_000)
    _, behind = n.quorum_and_rest()
    for peer in n.everyone():  # On quick disks the load would end within a second. This slowness excuses nothing.
        n.cluster.drag(peer, sync_ms=100)
    load.resume()
    n.run.require(judge.LOAD, "the load to begin", lambda: field(sql(n, "SELECT count(*) FROM loaded"), "body", "rows") != [[0]])
    n.save_disks(behind)
    n.append()
    n.rest(1, 2)
    n.expect(judge.UNTESTED, "the load's status before the catalog is lost", load.process.poll(), None)
    lose_catalogs(n, behind, rolled_back=True)
    for peer in n.everyone():
        n.cluster.drag(peer)
    n.run.require(judge.LOAD, "the load to end", lambda: load.process.poll() is not None, 3 * PATIENCE)
    n.log("note", status=load.process.returncode)
    if load.process.returncode == 0:
        n.expect(judge.LOAD, "the rows of a load that claimed success", field(sql(n, "SELECT count(*) FROM loaded"), "body", "rows"), [[load.rows]])
    load.finish()


@scenario(22, without=("remake",))
def same_answers(n):
    """Ties, pages, `approx_top_k`, system tables, outer joins and further aggregates at one snapshot, through rollups, DDL and faults."""
    rng = n.rng
    rows = [[tables.stamp(time.time() - rng.uniform(0, DAY)), rng.randrange(700), rng.randrange(40), rng.randrange(1000), 1] for _ in range(9000)]
    sites = [[key, f"s{key % 7}"] for key in range(20, 60)]
    sql(n, "CREATE TABLE IF NOT EXISTS ties (ts TIMESTAMP, k INT, g INT, v BIGINT, one INT, FAMILY (ts, one), FAMILY (k, v), FAMILY (g))")
    sql(n, "CREATE LOOKUP TABLE IF NOT EXISTS sites (g INT, site VARCHAR)")
    sql(n, "CREATE OR REPLACE VIEW busy AS SELECT k, count(*) AS c FROM ties GROUP BY k")
    n.settle("/v1/tables/sites/rows?producer=p&sequence=1", tables.csv(["g", "site"], sites))
    columns, sequences = ["ts", "k", "g", "v", "one"], itertools.count(1)
    for start in range(0, len(rows), 900):
        at = snapshot(n.settle(f"/v1/tables/ties/rows?producer=p&sequence={next(sequences)}", tables.csv(columns, rows[start:start + 900])))
    keys, kinds, values = ([row[column] for row in rows] for column in (1, 2, 3))
    counts, by_group = Counter(keys), Counter(kinds)

    def ask(text, **more):
        return n.settle("/v1/sql", {"sql": text, "snapshot": at, **more})["body"]

    def rounded(table):
        return table and [[float(f"{value:.7g}") if isinstance(value, float) else value for value in row] for row in table]

    truths = {
        (AGGREGATES, "SELECT mode(k), median(v), stddev_pop(v), corr(v, k), arg_max(k, v), bit_or(v), count(DISTINCT (k, g)) FROM ties"): [[
            min(counts, key=lambda key: (-counts[key], key)), float(statistics.median(values)), statistics.pstdev(values),
            statistics.correlation(values, keys), max(zip(values, keys))[1], 1023, len(set(zip(keys, kinds)))]],
        (JOINS, "SELECT sites.g, count(v) FROM sites LEFT JOIN ties ON sites.g = ties.g GROUP BY 1 ORDER BY 1"): [[g, by_group[g]] for g, _ in sites],
        (JOINS, "SELECT count(*), count(site), count(v) FROM ties FULL JOIN sites ON sites.g = ties.g"):
            [[len(rows) + 20, sum(g >= 20 for g in kinds) + 20, len(rows)]],
        (JOINS, "SELECT count(*) FROM ties WHERE NOT EXISTS (SELECT 1 FROM sites WHERE sites.g = ties.g)"): [[sum(g < 20 for g in kinds)]],
    }
    top, page = "SELECT approx_top_k(k, 10) FROM ties", "SELECT k, count(*) FROM ties GROUP BY k ORDER BY 2 DESC LIMIT 240 OFFSET {}"
    first = {text: ask(text).get("rows") for text in (
        top, "SELECT g, approx_top_k(k, 3, v) FROM ties GROUP BY g", "SELECT k FROM ties GROUP BY k LIMIT 5", page.format(240),
        "SELECT k, row_number() OVER (ORDER BY c) FROM busy ORDER BY 1 LIMIT 50", "SELECT DISTINCT ON (c) c, k FROM busy ORDER BY c",
        "SELECT g, approx_count_distinct(k), approx_quantile(v, 0.9) FROM ties GROUP BY g", "SELECT * FROM sites LIMIT 7",
        "SELECT table_name, column_name FROM information_schema.columns WHERE table_schema = 'public'")}
    n.expect(judge.UNTESTED, "questions that were refused", [text for text, answer in first.items() if not answer], [])
    changes = ["CREATE ROLLUP IF NOT EXISTS ties_k AS SELECT date_trunc('hour', ts), k, sum(v) FROM ties GROUP BY 1, 2",
               "CREATE ROLLUP IF NOT EXISTS ties_g AS SELECT date_trunc('hour', ts), g, approx_top_k(k, 10), approx_top_k(k, 3, v), "
               "approx_quantile(v, 0.9) FROM ties GROUP BY 1, 2",
               "ALTER TABLE ties ADD COLUMN IF NOT EXISTS later INT", "ALTER TABLE sites ADD COLUMN IF NOT EXISTS later INT",
               "CREATE OR REPLACE VIEW busy AS SELECT k, count(v) + 1 AS c FROM ties GROUP BY k", "DROP VIEW IF EXISTS busy"]
    for fault, change in zip(n.rounds(n.kill, n.pause, n.wipe, n.cut_somehow, at_least=6), itertools.cycle(changes)):
        n.expect(judge.SCHEMA, change, outcome(sql(n, change)), "ok")
        n.settle(f"/v1/tables/ties/rows?producer=p&sequence={next(sequences)}", tables.csv(columns, rng.sample(rows, 300)))
        fault(n.some(rng.randint(1, 4)) if fault != n.wipe else n.some(1))
        for text, answer in first.items():
            again = ask(text, **rng.choice([{}, {}, {"route": "rebuilt"}, {"rollups": False}]))
            n.expect(judge.OLD, text, again.get("rows", again), answer)
        for (promise, text), truth in truths.items():
            n.expect(promise, text, rounded((answer := ask(text)).get("rows")) or answer, rounded(truth))
        paged = [row for offset in (0, 240, 480) for row in ask(page.format(offset)).get("rows", ())]
        n.expect(judge.OLD, "three pages", sorted(paged), sorted(map(list, counts.items())))
        n.mend(repaired=fault == n.wipe)


@scenario(18, "--grace-seconds", 3600)
def freed_room(n):
    """Rows expire and a table is dropped while four peers are away. All must free the room. A rollup that fails on a row is listed."""
    def largest():
        def size(peer):
            return sum(file.stat().st_size for file in n.cluster.files(peer) if "catalog" not in file.parts)

        try:
            return max(map(size, n.everyone()))
        except FileNotFoundError:
            return largest()

    n.rest(4, 6)
    with n.run.quiet():
        before = largest()
        for table in ("expiring", "doomed"):
            sql(n, f"CREATE TABLE IF NOT EXISTS {table} (ts TIMESTAMP, n BIGINT, noise VARCHAR)")
            for sequence in range(1, 11):
                rows = [[tables.stamp(time.time() - 10 * DAY), count, n.rng.randbytes(2000).hex()] for count in range(500)]
                n.settle(f"/v1/tables/{table}/rows?producer=p&sequence={sequence}", tables.csv(["ts", "n", "noise"], rows))
        sql(n, "CREATE ROLLUP IF NOT EXISTS failing AS SELECT date_trunc('hour', ts), sum(100 / n) FROM doomed GROUP BY 1")
        n.status(lambda status: "failing" in str(status["rollups"]["abandoned"]), ABANDONED, "the rollup to be listed")
        n.expect(judge.UNTESTED, "whether they take room", (taken := largest() - before) > 1 << 20, True)
        n.kill(n.some(4))
        sql(n, f"ALTER TABLE expiring SET (retention = '2 days') AS OF {snapshot(sql(n, 'SELECT 1'))}")
        sql(n, f"DROP TABLE IF EXISTS doomed AS OF {snapshot(sql(n, 'SELECT 1'))}")
        n.run.require(judge.HORIZON, "the rows to expire", lambda: field(sql(n, "SELECT count(*) FROM expiring"), "body", "rows") == [[0]])
        n.rest(5, 6)
        n.mend()
        try:
            n.run.require(ROOM, "every peer to free the room", lambda: largest() - before < taken / 4, 3 * PATIENCE)
        finally:
            n.log("note", before=before, taken=taken, now=largest())


@scenario(40, "--grace-seconds", 3600)
def removed_arbiters(n):
    """Half of the peers are removed at once, each switched off as soon as that is granted. A blackout then takes four more."""
    def remove(peer):
        n.order(f"/v1/peers/{peer}/drain", judge.DRAIN, peer=staying[0])
        n.order(f"/v1/peers/{peer}/remove", judge.DRAIN, peer=staying[1], seconds=180)
        n.log("removed", peer=peer)
        n.run.gone |= {peer}
        n.cluster.kill([peer])

    n.rest(4, 6)
    members = {peer for group in groups(n, tables.TOTALS, rollups=False) for peer in group}
    leaving = sorted(n.everyone(), key=lambda peer: (peer in members, n.rng.random()))[:20]
    staying = n.everyone(leaving)
    with ThreadPoolExecutor(20) as pool:
        list(pool.map(remove, leaving))
    n.must_serve()
    n.await_repair()
    n.kill(n.everyone())
    n.mend(n.rng.sample(n.everyone(), 16))
    n.read_everything()
    n.append()


def machine_of(peer):
    return number(peer) if number(peer) < 14 else 14 + number(peer) % 4


def mix_machines(cluster):
    for peer in cluster.peers:
        cluster.configure(peer, peer=cluster.settings(peer) | {"domain": f"machine{machine_of(peer)}"})


@scenario(30, "--grace-seconds", 3600, prepare=mix_machines)
def large_machines(n):
    """Fourteen machines run one peer each, and four run four. The large ones are lost, at once and then in a blackout."""
    large = [peer for peer in n.everyone() if machine_of(peer) >= 14]
    for blackout in (False, True):
        n.rest(6, 8)
        n.await_repair()
        n.kill(n.everyone() if blackout else [])
        n.wipe(large)
        n.mend(n.everyone(large))
        n.read_everything()
        n.must_serve()
        n.mend(repaired=True)


def stored_files(n, peer):
    found = {}
    for file in (file for file in n.cluster.files(peer) if "catalog" not in file.parts):
        with contextlib.suppress(FileNotFoundError):  # a running peer deletes files meanwhile
            found[file] = ((stat := file.stat()).st_ino, stat.st_size)
    return found


def logged_records(files):
    """Each record of a log follows the marker that is in its segment's name. Any bytes before the first count as one too."""
    found = set()
    for file in (file for file in files if file.parent.name == "log"):
        with contextlib.suppress(FileNotFoundError):
            found |= {record.rstrip(b"\0") for record in file.read_bytes().split(bytes.fromhex(file.name.partition("-")[2]))}
    return found - {b""}


def copied_files(n, peer, before, logged, is_restarted):
    """A peer may move its own records from one segment of its log to another, and its receipts, which hold no rows, out of it.

    It may probe its disk. Only one that has restarted may fetch its mirrors again.
    """
    def is_excused(file):
        return (file.parent.name == "receipts" or file.name == "probe" or file.parent.name == "mirrors" and is_restarted
                or file.parent.name == "log" and logged_records([file]) <= logged)

    return [str(file) for file, it in stored_files(n, peer).items() if it[1] > 200 and before.get(file) != it and not is_excused(file)]


@scenario(20, "--grace-seconds", 3600, "--scrub-seconds", 10, without=("remake", "retention", "rollup"))
def unread_rot(n):
    """Nothing is asked. Short restarts must copy nothing. Bits flip on four peers, and after two periods of the scrub four others are lost."""
    n.rest(14, 16)
    with n.run.quiet():
        n.status(lambda status: not status["stripes"]["unsealed"] and not status["rollups"]["pending"], judge.UNTESTED, "all to be sealed")
        n.rest(8, 9)
        members = n.rng.sample(groups(n, tables.TOTALS, rollups=False)[0], 12)
        before = {peer: stored_files(n, peer) for peer in n.everyone()}
        logged = {peer: logged_records(files) for peer, files in before.items()}
        n.kill(members[8:])
        n.rest(3, 8)
        n.mend(repaired=True)
        copied = [file for peer in n.everyone() for file in copied_files(n, peer, before[peer], logged[peer], peer in members[8:])]
        n.expect(RESTART, "files that short restarts made or changed", copied[:5], [])
        n.impair("rot", members[:4])
        for file, (_, size) in (it for peer in members[:4] for it in stored_files(n, peer).items()):
            if size > 200:
                with contextlib.suppress(FileNotFoundError), open(file, "r+b") as handle:
                    handle.seek(at := n.rng.randrange(size))
                    byte, = handle.read(1)
                    handle.seek(at)
                    handle.write(bytes([byte ^ 1 << n.rng.randrange(8)]))
        n.rest(20, 21)
        n.mend(repaired=True)
        n.wipe(members[4:8])
        n.run.require(SCRUB, "every column to be readable", lambda: n.client.answers(tables.EVERY_COLUMN, "logs", timeout=20, route="rebuilt"))
        n.read_everything()
        n.mend(repaired=True)
