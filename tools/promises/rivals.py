"""Scenarios of work that overlaps: resumptions of one load, moves and losses, restarts, and clocks within a statement."""
import contextlib
import itertools
import re
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import feeds
import judge
import tables
from audit.cluster import request
from audit.history import field, outcome
from latecomers import COLUMN, CREATE, DROP, LONG, OTHER_VIEW, ROLLUP, SHORT, VIEW, race_changes, sql
from peers import CAP_MIB
from scenarios import DAY, YEAR, groups, restart_with_cap, scenario
from upkeep import is_drained
from workload import PATIENCE

NOW, READY = "15 one now()", "75 ready"


@scenario(20, "--grace-seconds", 3600)
def rival_loads(n):
    """A load is resumed up to four times at once while its file grows. Runs are paused and killed, and peers fail. Each row is stored once."""
    def start(*more):
        """Each run has its own copy of the file, as on another machine."""
        file = n.cluster.home / f"load{len(runs)}.csv"
        file.write_text("n,square,note\n" + "".join(f"{it},{it * it},x\n" for it in range(rows)))
        with open(file.with_suffix(".log"), "wb") as log:
            runs.append((rows, subprocess.Popen(
                [n.cluster.binary, "load", "loaded", file, "--batch-rows", "50", "--cluster", n.cluster.home / "plan", *more],
                stdin=subprocess.DEVNULL, stdout=log, stderr=log)))
        return runs[-1][1]

    def check(what):
        claimed = max((count for count, process in runs if process.poll() == 0), default=0)
        (total, distinct, first), = sql(n, f"SELECT count(*), count(DISTINCT n), count(*) FILTER (WHERE n < {claimed}) FROM loaded")["body"]["rows"]
        n.expect(judge.LOAD, f"rows stored twice, and rows of runs that claimed success, {what}", [total - distinct, first], [0, claimed])

    feeds.create_tables(n)
    runs, rows = [], 425
    start()
    name, = n.run.require(judge.LOAD, "the load's name", lambda: re.findall(r"`--resume (\w+)`", (n.cluster.home / "load0.log").read_text()))
    for fault in n.rounds(n.pause, n.isolate, n.drag, n.kill, at_least=8):
        fault(n.some(2))
        for _ in range(3):
            for _ in range(n.rng.randint(1, 4)):
                rows += n.rng.choice((0, 7, 25, 60))
                start("--resume", name)
                n.rest(0, n.rng.choice((0, 0, 0.5)))
            n.rest(0.1, 3)
            for _, process in runs:
                process.send_signal(n.rng.choice([signal.SIGSTOP, signal.SIGKILL] + [signal.SIGCONT] * 4))
        n.mend()
        check("in between")
        if n.rng.random() < 0.5:
            last = start("--resume", name)
            n.run.require(judge.LOAD, "a resumption to end", lambda: last.poll() is not None, 3 * PATIENCE)
    for _, process in runs:
        process.send_signal(signal.SIGCONT)
    n.run.require(judge.LOAD, "every run to end", lambda: all(process.poll() is not None for _, process in runs), 3 * PATIENCE)
    check("once all have ended")
    last = start("--resume", name)
    n.run.require(judge.LOAD, "the last resumption to succeed", lambda: last.poll() == 0, 3 * PATIENCE)
    n.log("note", runs=len(runs), succeeded=sum(process.returncode == 0 for _, process in runs), rows=rows)
    feeds.count(n, judge.LOAD, "SELECT count(*), count(DISTINCT n), sum(square) FROM loaded", [rows, rows, sum(it * it for it in range(rows))])


# `view_after` follows only the statements that say VIEW in capitals.
OVER, BESIDE = ("create or replace view {t}_w AS SELECT %s" % it for it in ("c FROM {t}_v", "count(*) AS c FROM {t}"))
FAR_MISSES = {
    "a drop, and a view of its view": ([CREATE, VIEW], DROP, [OVER]),
    "a drop, and the drop of a view of its view": ([CREATE, VIEW, OVER], DROP, ["drop view IF EXISTS {t}_w"]),
    "a drop, and a view that no longer reads it": ([CREATE, BESIDE], DROP, ["create or replace view {t}_w AS SELECT 1 AS c"]),
    "a drop, and a view that no longer reads its view": ([CREATE, VIEW, OVER], DROP, ["create or replace view {t}_w AS SELECT 1 AS c"]),
    "a drop, and its view's text again": ([CREATE, VIEW], DROP, [VIEW]),
    "a drop, and its retention again": ([CREATE, LONG], DROP, [LONG]),
    "a drop, and a reset of no retention": ([CREATE], DROP, ["ALTER TABLE {t} RESET (retention)"]),
    "a drop, and a rollup that came and went": ([CREATE], DROP, [ROLLUP, "DROP ROLLUP IF EXISTS {t}_r"]),
    "a drop that a view stops, and the drop of that view": ([CREATE, VIEW], "DROP TABLE {t}", ["DROP VIEW IF EXISTS {t}_v"]),
    "a drop of nothing, and a CREATE": ([], DROP, [CREATE]),
    "a retention of nothing, and a CREATE": ([], SHORT, [CREATE]),
    "a column of nothing, and a CREATE": ([], COLUMN, [CREATE]),
    "a view's drop, and a view of it": ([CREATE, VIEW], "DROP VIEW {t}_v CASCADE", [OVER]),
    "a view's drop, and the drop of a view of it": ([CREATE, VIEW, OVER], "DROP VIEW {t}_v", ["drop view IF EXISTS {t}_w"]),
    "a view, and the next table": ([CREATE, VIEW], OTHER_VIEW, [DROP, CREATE]),
    "a first view, and the next table": ([CREATE], VIEW, [DROP, CREATE]),
}


@scenario(22, "--grace-seconds", 3600)
def late_far_misses(n):
    """As `late-near-misses`, where the later change is of a view of a view, or makes what the first did not find."""
    n.rest(4, 6)
    for way in ("on its way", "paused"):
        race_changes(n, way, FAR_MISSES, True)


@scenario(26, "--grace-seconds", 3600)
def losses_during_moves(n):
    """A member is drained. Four others lose their disks in the middle of its moves, or with it at the moment when it is called free."""
    for moment in itertools.islice(n.rounds("free", "middle", at_least=2), 2):
        n.await_repair()
        leaving, *others = n.rng.sample(groups(n, tables.TOTALS, rollups=False)[0], 5)
        if moment == "middle":
            n.order(f"/v1/peers/{leaving}/drain", judge.DRAIN)
            n.rest(1, 3)
            n.wipe(others)
            n.read_everything()
            n.mend(repaired=True)
        n.order(f"/v1/peers/{leaving}/drain", judge.DRAIN, is_drained, seconds=120)
        n.wipe([leaving, *others])
        n.read_everything()
        n.mend(repaired=True)
        n.append()


@scenario(16, "--grace-seconds", 3600)
def rolling_restarts(n):
    """With three voters dead or none, all other peers restart one at a time, each as soon as the last is ready. The catalog must commit while each is off."""
    def is_ready(peer):
        return request(n.cluster.peers[peer]["http"], None, "/v1/ready").get("status") == 200

    n.rest(4, 6)
    for dead in (0, 3):
        n.await_repair()
        voters = n.voters()
        n.kill(voters[1:1 + dead])
        for peer in n.rng.sample(n.healthy(), len(n.healthy())):
            n.kill([peer])
            sql(n, "DROP TABLE IF EXISTS nothing")
            n.start([peer])
            n.run.require(READY, f"{peer} to be ready", lambda: is_ready(peer))
            n.run.impaired -= {peer}
            n.log("mended", peers=[peer])
        n.must_serve(appends=not dead)
        n.mend(repaired=True)


@scenario(18, "--grace-seconds", 3600, clocks=True)
def one_now(n):
    """Eight clocks are days or years off. Filters, keys, subqueries, views and joins of one statement must all use one `now()`."""
    times = [int(time.time()) // DAY * DAY + days * DAY + 1 for days in range(-800, 800, 5)]
    for text in ("CREATE TABLE IF NOT EXISTS days (ts TIMESTAMP, n BIGINT, other TIMESTAMP, FAMILY a (ts), FAMILY b (n), FAMILY c (other))",
                 "CREATE LOOKUP TABLE IF NOT EXISTS marks (ts TIMESTAMP, n BIGINT, other TIMESTAMP)",
                 "CREATE OR REPLACE VIEW past AS SELECT n, now() AS moment FROM days WHERE ts < now()"):
        sql(n, text)
    for table in ("days", "marks"):
        n.settle(f"/v1/tables/{table}/rows?producer=p&sequence=1",
                 tables.csv(["ts", "n", "other"], [[tables.stamp(it), count, tables.stamp(it)] for count, it in enumerate(times)]))
    counts = ["count(*) FROM days WHERE ts < now()", "count(*) FILTER (WHERE other < current_timestamp) FROM days", "count(*) FROM past",
              "sum(CASE WHEN other < now() THEN 1 ELSE 0 END) FROM days", "count(*) FROM marks WHERE ts < localtimestamp",
              "count(*) FROM days JOIN marks ON days.n = marks.n AND marks.ts < now()", "count(*) FROM days WHERE other::DATE <= current_date",
              "c FROM (SELECT other < now() AS was, count(*) AS c FROM days GROUP BY 1) AS sides WHERE was"]
    text = "SELECT now(), (SELECT max(moment) FROM past), (SELECT min(now()) FROM days), " + ", ".join(f"(SELECT {it})" for it in counts)
    wrong, seen = n.some(8), set()
    for fault in n.rounds(n.kill, n.pause, at_least=4):
        for peer in wrong:
            n.set_clocks([peer], n.rng.choice((-YEAR, -40 * DAY, 40 * DAY, YEAR)))
        n.rest(1.2, 1.5)
        fault(n.some(2, but=wrong))
        for peer in n.some(10):
            reply = n.settle("/v1/sql", {"sql": text, **n.rng.choice([{}, {"route": "rebuilt"}, {"rollups": False}])}, peer)["body"]
            now, *rest = reply["rows"][0] if "rows" in reply else [None, reply]
            before = sum(tables.stamp(it) < tables.restamp(now) for it in times) if now else None
            n.expect(NOW, f"{text}, at {peer}", rest, [now, now] + [before] * len(counts))
            seen.add(before)
        n.mend()
    n.set_clocks(wrong, 0)
    n.expect(judge.UNTESTED, "whether the peers' clocks differed", len(seen) > 1, True)


@scenario(16, "--grace-seconds", 3600)
def filled_to_the_cap(n):
    """Large appends fill every disk, while rows are sealed, rolled up and repaired. No peer's files may exceed its cap, and a drop makes room."""
    def measure():
        while not done.wait(0.2):
            for peer in n.everyone():
                with contextlib.suppress(FileNotFoundError):
                    largest[0] = max(largest[0], sum(file.stat().st_size for file in n.cluster.files(peer)))

    def append(producer):
        for sequence in range(1, 40):
            body = tables.csv(["ts", "n", "noise"], [[tables.stamp(time.time()), 1, n.rng.randbytes(2000).hex()] for _ in range(1000)])
            code = outcome(n.client.send("order", f"/v1/tables/filler/rows?producer={producer}&sequence={sequence}", body, timeout=PATIENCE))
            codes.append(code)
            if codes.count("too_few_peers") > 12:
                return

    n.rest(4, 6)
    done, largest, codes = threading.Event(), [0], []
    sql(n, "CREATE TABLE IF NOT EXISTS filler (ts TIMESTAMP, n BIGINT, noise VARCHAR)")
    restart_with_cap(n, n.everyone(), 70 << 10)
    n.mend()
    with ThreadPoolExecutor(5) as pool:
        pool.submit(measure)
        try:
            list(pool.map(append, "abcd"))
            n.status(lambda status: len(status["peers"]["full"]) > 2, judge.CAPS, "peers to be listed as full")
            n.kill(n.some(4))
            stored, = field(sql(n, "SELECT sum(n) FROM filler WHERE length(noise) = 4000"), "body", "rows")[0]
            doubtful = sum(code not in ("ok", "too_few_peers", "overloaded") for code in codes)
            n.expect(judge.CAPS, f"whether {stored} rows fit the replies {codes}", 0 <= stored // 1000 - codes.count("ok") <= doubtful, True)
            n.read_everything()
            n.mend()
            sql(n, "DROP TABLE IF EXISTS filler PURGE")
            n.append()
        finally:
            done.set()
            restart_with_cap(n, n.everyone(), None)
    n.log("note", appends=codes.count("ok"), largest_mib=largest[0] >> 20)
    n.expect(judge.CAPS, f"whether {largest[0]} bytes keep to the cap", largest[0] <= CAP_MIB << 20, True)
