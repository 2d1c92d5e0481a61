"""Scenarios of room and time: producers, long and endless queries, memory and the processor, and crowds at the ports."""
import contextlib
import itertools
import os
import re
import resource
import ssl
import struct
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import judge
import tables
from audit.cluster import connect
from audit.history import field, outcome, snapshot
from formats import CSV, need, post
from peers import address
from pgwire import Session
from scenarios import scenario
from workload import PATIENCE, Administrator, Client

MEMORY_MIB = 256


@scenario(20, "--producers-kib", 32, without=("remake",))
def producers(n):
    """Tokens make up producers until there is no room, while peers fail. None is forgotten after a blackout, and others still find room."""
    define, replies, numbers = Administrator(n.run, "definer", []).define, {}, itertools.count()
    runaway, honest = (Client(n.run, name, token=n.token("append")[1]) for name in ("runaway", "honest"))

    def send(client, table, number, sequence=1):
        return n.settle(f"/v1/tables/{table}/rows?producer={client.name}-{number}&sequence={sequence}", b"n,m\n%d,%d\n" % (number, sequence), client=client)

    def make_up(client, table):
        event = send(client, table, number := next(numbers))
        if outcome(event) == "ok":
            replies[client, table, number] = event["body"]
        else:
            n.expect(judge.PRODUCERS, "a new producer", outcome(event), "too_many_producers")
        return outcome(event) == "ok"

    def fill(client, table):
        with ThreadPoolExecutor(6) as pool:
            n.run.require(judge.PRODUCERS, "the room to run out", lambda: not any(list(pool.map(make_up, [client] * 6, [table] * 6))), 3 * PATIENCE)

    def send_all(keys, sequence):
        with ThreadPoolExecutor(16) as pool:
            return dict(zip(keys, pool.map(lambda key: send(*key, sequence)["body"], keys)))

    def retry(keys, sequence):
        n.expect(judge.PRODUCERS, "retries with another reply", [[key[2], reply] for key, reply in send_all(keys, sequence).items() if reply != replies[key]], [])

    def check(sequences):
        retry(replies, sequences)
        for table in ("one", "two", "three"):
            sql = f"SELECT n, count(*) FROM {table} GROUP BY 1 ORDER BY 1"
            got = n.run.require(judge.AVAILABLE, sql, lambda: field(n.client.send("order", "/v1/sql", {"sql": sql}), "body", "rows"))
            n.expect(judge.PRODUCERS, sql, got, sorted([number, sequences] for _, its, number in replies if its == table))

    n.rest(4, 6)
    n.append()
    for table, fault in (("one", n.kill), ("two", n.pause), ("three", n.cut_somehow)):
        define(f"CREATE TABLE IF NOT EXISTS {table} (n BIGINT, m BIGINT)")
        fault(n.voters()[:n.rng.randint(1, 4)])
        fill(runaway, table)
        n.expect(judge.PRODUCERS, "room for another token", make_up(honest, table), True)
        n.mend()
    for table in ("one", "two", "three"):
        fill(n.client, table)
    n.mend(repaired=True)
    n.wipe(n.voters()[:4])
    n.kill(n.everyone())
    n.mend(repaired=True)
    check(1)
    replies.update(send_all(replies, 2))
    check(2)
    n.expect(judge.PRODUCERS, "a new producer, with no room", make_up(honest, "one"), False)
    n.settle("/v1/tables/one/producers/forget", {"prefix": "runaway-"})
    retry([key for key in replies if key[:2] != (runaway, "one")], 2)
    n.expect(judge.PRODUCERS, "a new producer, with room again", make_up(honest, "one"), True)


def fill_heavy(n, appends, rows):
    Administrator(n.run, "definer", []).define("CREATE TABLE IF NOT EXISTS heavy (x BIGINT, y BIGINT, s VARCHAR)")
    for at in range(appends):
        body = tables.csv(["x", "y", "s"], [[x, x % 7, f"word {x}"] for x in range(at * rows, (at + 1) * rows)])
        n.expect(judge.UNTESTED, "an append", outcome(n.settle(f"/v1/tables/heavy/rows?producer=heavy&sequence={at + 1}", body)), "ok")
    return appends * rows


def costly(copies):
    return f"SELECT y, sum(length({'reverse(' * 20}repeat(s, {copies}){')' * 20})) FROM heavy GROUP BY 1 ORDER BY 1"


@scenario(32, "--grace-seconds", 2)
def long_queries(n):
    """One query lasts while eight peers or more die, one after another, and are repaired. It must end, right, at the snapshot at which it began."""
    rows, (root,), copies, seconds, deaths = fill_heavy(n, 120, 600), n.some(1), 20, 0, 0
    n.mend(repaired=True)

    def ask():
        return n.client.send("order", "/v1/sql", {"sql": costly(copies), "timeout_ms": 300_000}, root, timeout=305)

    # Machines differ, so it is made costlier until it has outlasted enough. Deaths go on, so one that began anew at each would never end.
    while deaths < 8:
        with ThreadPoolExecutor(1) as pool:
            asking, deaths, dead = pool.submit(ask), 0, []
            n.rest(1.5, 2)
            n.append()
            early = max(n.run.snapshots)
            while not asking.done() and seconds:
                n.wipe(victim := n.some(1, but=[root]))
                dead, deaths = dead + victim, deaths + 1
                n.rest(1.5, 2.5)
                if len(dead) == 4:
                    n.mend(repaired=True)
                    dead = []
        event, sums = asking.result(), [[y, copies * sum(len(f"word {x}") for x in range(y, rows, 7))] for y in range(7)]
        n.mend(repaired=True)
        n.expect(judge.LONG, f"the answer after {deaths} deaths", field(event, "body", "rows") or event.get("body"), sums)
        if outcome(event) != "ok":
            return
        n.expect(judge.LONG, f"whether its snapshot {snapshot(event)} is from before the deaths", snapshot(event) <= early, True)
        seconds = event["returned"] - event["invoked"]
        n.log("note", seconds=seconds, deaths=deaths)
        copies = int(copies * max(1.5, 25 / seconds if deaths else 10 / seconds))


def seconds_used(n, peer, threads):
    """The processor time of the threads whose names begin so."""
    used = 0
    for thread in Path(f"/proc/{n.cluster.processes[peer].pid}/task").iterdir():
        with contextlib.suppress(OSError):
            name, fields = (thread / "stat").read_text().split("(", 1)[1].rsplit(") ", 1)
            used += sum(map(int, fields.split()[11:13])) * name.startswith(threads)
    return used / os.sysconf("SC_CLK_TCK")


def computing(n):
    """The peers that use over a twentieth of a core on queries in the next second."""
    before = {peer: seconds_used(n, peer, "compute") for peer in n.everyone(n.killed)}
    time.sleep(1)
    return [peer for peer in before if seconds_used(n, peer, "compute") - before[peer] > 0.05]


@scenario(28, "--cell-size", 14)
def stopping(n):
    """An endless query is stopped in each way, also with a peer paused meanwhile. Every peer must come to rest."""
    psycopg, sql = need("psycopg"), costly(200_000)
    fill_heavy(n, 30, 600)
    for way in n.rounds("timeout", "hang up", "kill", "cancel", "leave a session", "the root dies", at_least=6):
        with n.run.quiet(), contextlib.ExitStack() as stack, ThreadPoolExecutor(1) as pool:
            n.run.require(judge.UNTESTED, "the peers to rest", lambda: not computing(n))
            root, other, sleeper = n.some(3)
            place, body = n.cluster.peers[root], {"sql": sql, "timeout_ms": 8000 if way == "timeout" else 200_000}
            if way == "cancel":
                driver = stack.enter_context(psycopg.connect(f"postgresql://admin:{n.cluster.token}@{place['postgres']}/shardcount", autocommit=True))
                asking = pool.submit(driver.execute, sql)
            elif way == "leave a session":
                session = Session(place["postgres"], n.cluster.token, 200)
                n.run.require(judge.AVAILABLE, "a session", lambda: outcome(session.ask("SELECT 1")) == "ok")
                session.send(b"Q", sql.encode() + b"\0")
            else:
                asking = pool.submit(n.client.send, "order", "/v1/sql", body, root, 8 if way == "hang up" else 205)
            n.run.require(judge.UNTESTED, "the query to keep peers busy", lambda: len(computing(n)) > 3, 7)
            if pauses := n.rng.random() < 0.5:
                n.pause([sleeper])
            if way == "kill":
                running, = n.settle("/v1/queries", None, root)["body"]["queries"]
                n.settle(f"/v1/queries/{running['id']}/kill", {}, other)
            elif way == "cancel":
                driver.cancel_safe()
            elif way == "leave a session":
                session.close()
            elif way == "the root dies":
                n.kill([root])
            if way == "cancel":
                n.expect(judge.DRIVERS, "a cancelled statement", getattr(asking.exception(), "sqlstate", None), "57014")
            elif way != "leave a session":
                n.expect(judge.STOPPED, f"the reply after {way}", outcome(asking.result()), {"timeout": "timeout", "kill": "killed"}.get(way, "unanswered"))
            n.rest(0, 4 * pauses)
            n.mend()
            n.run.require(judge.STOPPED, f"every peer to rest after {way}", lambda: not computing(n), 15)
        n.rest(1, 2)


@contextlib.contextmanager
def within_memory(n, what):
    peaks, over = {}, threading.Event()

    def watch():
        while not over.wait(0.02):
            for peer, process in list(n.cluster.processes.items()):
                with contextlib.suppress(OSError, TypeError):
                    mib = int(re.search(r"RssAnon:\s*(\d+)", Path(f"/proc/{process.pid}/status").read_text())[1]) >> 10
                    peaks[peer] = max(peaks.get(peer, 0), mib)

    with ThreadPoolExecutor(1) as pool:
        pool.submit(watch)
        try:
            yield
        finally:
            over.set()
    n.log("note", what=what, most_mib=max(peaks.values()))
    n.expect(judge.GUEST, f"peers over {MEMORY_MIB} MiB during {what}", {peer: mib for peer, mib in peaks.items() if mib > MEMORY_MIB}, {})


@scenario(16, "--stripe-rows", 100_000)
def floods(n):
    """Many large queries and appends come at once, also with a peer dead. Each is right or refused, and peers keep to their memory and CPU."""
    rows, capped, stored, sequences = fill_heavy(n, 10, 100_000), n.some(2), [], itertools.count(1)
    Administrator(n.run, "definer", []).define("CREATE TABLE IF NOT EXISTS flood (n BIGINT, words VARCHAR)")
    n.kill(capped)
    for peer in capped:
        n.cluster.configure(peer, cpu_percent=25)
    n.mend(repaired=True)
    questions = {
        "SELECT count(DISTINCT s) FROM heavy": [[rows]],
        "SELECT count(*), sum(n) FROM (SELECT s, count(*) AS n FROM heavy GROUP BY 1) AS words": [[rows, rows]],
        "SELECT x, sum(y) FROM heavy GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 2": [[6, 6], [13, 6]],
        "SELECT quantile_disc(x, 0.5) FROM heavy": [[rows // 2 - 1]],
        "SELECT count(DISTINCT rpad(s, 300)) FROM heavy": [[rows]],
    }

    def refused(event):
        if outcome(event) not in ("ok", "too_large", *judge.TRANSIENT) or outcome(event) == "overloaded" and not event["retry_after"]:
            n.expect(judge.STOPPED, "a reply under overload", [event["body"], event.get("retry_after")], "a refusal that is listed for it")
        return outcome(event) != "ok"

    def ask(sql, peer):
        if not refused(event := n.client.send("order", "/v1/sql", {"sql": sql, "timeout_ms": 20_000}, peer, 25)):
            n.expect(judge.EXACT, sql, event["body"]["rows"], questions[sql])

    def append(sequence, peer):
        body = b"n,words\n" + b"".join(b"%d,%s\n" % (sequence, word.hex().encode()) for word in map(os.urandom, [100] * 40_000))
        event = post(n.client, "order", "/v1/tables/flood/rows", {"Content-Type": CSV}, body, peer)
        stored.append((sequence, {40_000} if not refused(event) else {0} if outcome(event) in ("overloaded", "too_few_peers") else {0, 40_000}))

    for kind in n.rounds("at one peer", "at all", "with one dead", at_least=3):
        if kind == "with one dead":
            n.kill(n.some(1, but=capped))
        peers, began = n.some(1 if kind == "at one peer" else 12), time.monotonic()
        before = {peer: [seconds_used(n, peer, threads) for threads in ("", "io")] for peer in capped}
        with within_memory(n, f"a flood {kind}"), ThreadPoolExecutor(40) as pool:
            jobs = [pool.submit(ask, sql, n.rng.choice(peers)) for sql in [*questions] * 3]
            jobs += [pool.submit(append, next(sequences), n.rng.choice(peers)) for _ in range(20)]
            n.rest(10, 11)
        for job in jobs:
            job.result()
        for peer, (whole, io) in before.items():  # It may have saved up a second's share, and the thread for I/O never pauses.
            used, allowed = seconds_used(n, peer, "") - whole, max(0.25 * (time.monotonic() - began + 1), seconds_used(n, peer, "io") - io) + 1
            n.expect(judge.GUEST, f"whether {peer}'s {used:.1f} s of CPU are within {allowed:.1f}", used <= allowed, True)
        n.mend(repaired=True)
        n.must_serve()
    sql = "SELECT n, count(*) FROM flood GROUP BY 1"
    counts = dict(n.run.require(judge.AVAILABLE, sql, lambda: field(n.client.send("order", "/v1/sql", {"sql": sql}, timeout=32), "body", "rows")))
    n.expect(judge.STOPPED, "appends with other rows than their replies allow", [it for it, allowed in stored if counts.get(it, 0) not in allowed], [])


@scenario(18)
def crowds(n):
    """Thousands of idle, slow and lying clients hold the three ports of the leader and another peer. Both serve on, within their memory."""
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    head = f"POST /v1/tables/logs/rows HTTP/1.1\r\nHost: peer\r\nAuthorization: Bearer {n.cluster.token}\r\nContent-Type: text/csv\r\n".encode()
    # Most of a TLS hello of 65,000 bytes, in records of 16,000.
    hello = b"".join(b"\x16\x03\x01\x3e\x80" + start.ljust(16_000, b"\0") for start in (b"\x01\0\xfd\xe8", b"", b"", b""))
    long_head = b"GET /v1/ping HTTP/1.1\r\nX: " + b"x" * 120_000
    trusting = ssl.create_default_context(cafile=n.cluster.home / "plan/config/authority.pem")
    kinds = {  # the port, the number of connections, and all that each sends
        "idle": [("http", 2200, b""), ("postgres", 2200, b""), ("listen", 400, b"")],
        "long heads": [("http", 2200, long_head), ("postgres", 300, struct.pack("!i", 2 ** 31 - 1) + bytes(100_000)),
                       ("listen", 400, b"\x16\x03\x01\x40\0\x01\xff\xff\xff" + bytes(9000))],
        "long handshakes": [("http", 2200, hello), ("postgres", 2200, hello), ("listen", 400, hello)],
        "under TLS": [("http", 2100, long_head[:16_000]), ("postgres", 2100, struct.pack("!i", 4000) + bytes(3000))],
        "slow bodies": [("http", 700, head + b"Content-Length: %d\r\n\r\n" % size + b"0" * 9000) for size in (20_000, 1 << 20, 64 << 20)],
    }
    for kind in n.rounds(*kinds, at_least=5):
        victims = n.voters()[:1]
        victims += n.some(1, but=victims)
        with within_memory(n, kind), contextlib.ExitStack() as stack:
            for peer, (port, count, sent) in itertools.product(victims, kinds[kind]):
                place = (n.cluster.peers[peer] | n.cluster.settings(peer))[port]
                for _ in range(count):
                    with contextlib.suppress(OSError):
                        link = stack.enter_context(connect(place, 0.05))
                        if port == "postgres" and kind in ("long handshakes", "under TLS"):
                            link.sendall(struct.pack("!ii", 8, 80877103))
                            link.recv(1)
                        if kind == "under TLS":
                            link.settimeout(2)
                            link = stack.enter_context(trusting.wrap_socket(link, server_hostname=address(peer)))
                        link.sendall(sent)
            n.log("fault", action=f"crowd ({kind})", peers=[], at=victims)
            n.kill(n.some(2, but=victims))  # so that peers need new connections too
            n.mend()
            bulky = tables.csv(["batch", "region"], [["many", "r" * 100]] * 20_000)
            for peer in victims:
                n.run.require(judge.SOCKETS, f"{peer} to answer", lambda: n.client.answers(tables.BY_REGION, "logs", peer), 20)
                n.run.require(judge.SOCKETS, f"{peer} to take an append", lambda: n.producer.appends(peer), 20)
                n.run.require(judge.SOCKETS, f"{peer} to read a body of 2 MB", lambda: outcome(
                    n.client.send("order", "/v1/tables/logs/rows", bulky, peer, 30)) == "bad_rows")
                n.run.require(judge.SOCKETS, f"{peer} to open a session", lambda: outcome(stack.enter_context(contextlib.closing(
                    Session(n.cluster.peers[peer]["postgres"], n.cluster.token, 4))).ask("SELECT count(*) FROM logs")) == "ok", 20)
