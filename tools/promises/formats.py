"""Scenarios of the ways in and out: every form of body, the listeners' protocols, and real PostgreSQL drivers."""
import contextlib
import datetime
import decimal
import gzip
import http.client
import importlib
import io
import ipaddress
import itertools
import json
import os
import re
import socket
import struct
import subprocess
from concurrent.futures import ThreadPoolExecutor

import feeds
import judge
import pgwire
import tables
from audit.cluster import Stuck, request
from audit.history import field, outcome, snapshot
from peers import address
from scenarios import scenario
from workload import PATIENCE, TIMEOUT, Administrator, Client, Producer

CSV, NDJSON, ARROW, PARQUET = "text/csv", "application/x-ndjson", "application/vnd.apache.arrow.stream", "application/vnd.apache.parquet"
# The type, the codec within the body, and the Content-Encoding around it.
FORMS = [*itertools.product((CSV, NDJSON), [None], (None, "gzip", "zstd")),
         *itertools.product([ARROW], (None, "lz4", "zstd"), (None, "gzip")),
         *itertools.product([PARQUET], ("none", "snappy", "gzip", "zstd", "brotli", "lz4"), [None])]


def need(module):
    try:
        return importlib.import_module(module)
    except ImportError:
        raise Stuck(f"this Python lacks {module}: see tests/requirements.txt") from None


@contextlib.contextmanager
def also_working(n, clients):
    """More clients, for as long as the scenario lasts."""
    with ThreadPoolExecutor(len(clients)) as pool:
        working = [pool.submit(client.work) for client in clients]
        try:
            yield
        finally:
            n.run.stopping.set()
    for future in working:
        future.result()


def encode(form, columns, rows, types=None):
    """Arrow and Parquet get the `types`, where the values fit them."""
    (kind, codec, around), arrow = form, need("pyarrow")
    if kind == CSV:
        def text(value):
            return "" if value is None else '"' + value.replace('"', '""') + '"' if isinstance(value, str) else str(value)

        body = "".join(",".join(map(text, row)) + "\r\n" for row in [columns, *rows]).encode()
    elif kind == NDJSON:
        body = "".join(json.dumps({name: value for name, value in zip(columns, row) if value is not None}, default=str) + "\n"
                       for row in rows).encode()
    else:
        table = arrow.table({name: arrow.array(values, (types or {}).get(name)) for name, values in zip(columns, zip(*rows))})
        sink = io.BytesIO()
        if kind == PARQUET:
            need("pyarrow.parquet").write_table(table, sink, compression=codec, row_group_size=37)
        else:
            with arrow.ipc.new_stream(sink, table.schema, options=arrow.ipc.IpcWriteOptions(compression=codec)) as writer:
                writer.write_table(table, max_chunksize=37)
        body = sink.getvalue()
    body = gzip.compress(body) if around == "gzip" else arrow.compress(body, "zstd", asbytes=True) if around else body
    return {"Content-Type": kind} | ({"Content-Encoding": around} if around else {}), body


def post(client, kind, path, headers, body, peer=None, timeout=PATIENCE, **note):
    def perform():
        with contextlib.closing(http.client.HTTPConnection(client.run.cluster.peers[peer]["http"], timeout=timeout)) as connection:
            try:
                with contextlib.suppress(ConnectionResetError, BrokenPipeError):  # a peer may refuse a body before it has all of it
                    connection.request("POST", path, body, headers | {"Authorization": f"Bearer {client.token}"})
                response = connection.getresponse()
                return {"status": response.status, "body": json.loads(response.read()), "retry_after": response.getheader("Retry-After")}
            except (OSError, http.client.HTTPException):
                return {"failure": "unanswered"}

    peer = peer or client.hop()
    return client.record(kind, peer, perform, **note)


def deliver(n, path, headers, body):
    def attempt():
        return outcome(event := post(n.client, "order", path, headers, body)) not in judge.TRANSIENT and event

    return n.run.require(judge.AVAILABLE, f"a reply to {path}", attempt, 2 * PATIENCE)


class Polyglot(Producer):
    """Each attempt at a batch has another form."""

    def attempt(self, pending, peer=None, hang_up=False):
        batch, path, body = pending
        columns, *lines = (line.split(",") for line in body.decode().splitlines())
        rows = [[int(value) if value.isdigit() else value or None for value in line] for line in lines]
        form = self.rng.choice(FORMS)
        return post(self, "append", path, *encode(form, columns, rows), peer, self.timeout, batch=batch, tables=[self.table], form=form)


# For each column: its type, values at its edges, and values that it cannot hold.
EDGES = {
    "yes": ("BOOLEAN", [True, False], ["maybe"]),
    "small": ("SMALLINT", [-2 ** 15, 2 ** 15 - 1, 0], [2 ** 15, 0.5]),
    "middle": ("INT", [-2 ** 31, 2 ** 31 - 1, -1], [-2 ** 31 - 1, "1x"]),
    "large": ("BIGINT", [-2 ** 63, 2 ** 63 - 1, 2 ** 53 + 1], [decimal.Decimal(2 ** 63), 1e19]),
    "price": ("DECIMAL(18, 4)", [decimal.Decimal(text) for text in ("-99999999999999.9999", "99999999999999.9999", "0.0001")],
              [decimal.Decimal("0.00001"), decimal.Decimal("100000000000000")]),
    "ratio": ("DOUBLE", [5e-324, 1.7976931348623157e308, -0.1, 2.2250738585072011e-308, 0.30000000000000004], ["one"]),
    "words": ("VARCHAR", ["", " ", "a,\"b\"\r\nc", "NULL", "\\N", "\0", "\ufeff\U0001f600é", "007", "::ffff:1.2.3.4", "01.2.3.4", "x" * 70_000], []),
    "day": ("DATE", [datetime.date(1, 1, 1), datetime.date(9999, 12, 31), datetime.date(1969, 12, 31)], ["2027-02-29"]),
    "moment": ("TIMESTAMP", [datetime.datetime(1, 1, 1), datetime.datetime(9999, 12, 31, 23, 59, 59, 999_999),
                             datetime.datetime(1969, 12, 31, 23, 59, 59, 999_999)], ["2027-01-04 25:00:00"]),
}


def check_values(n, stored):
    """Each value comes back as it was sent, on the usual route and rebuilt."""
    def spelt(value):
        return tables.restamp(value.isoformat()) if isinstance(value, datetime.datetime) else json.loads(json.dumps(value, default=str))

    for (at, name), keys in itertools.product(enumerate(EDGES, 1), ({}, {"route": "rebuilt"})):
        sql = f"SELECT id, {name}, count(*) FROM edges GROUP BY 1, 2 ORDER BY 1"
        got = n.run.require(judge.AVAILABLE, sql, lambda: field(n.client.send("order", "/v1/sql", {"sql": sql} | keys, timeout=32), "body", "rows"))
        got = [[key, tables.restamp(value) if name == "moment" else value, count] for key, value, count in got]
        wrong = [pair for pair in itertools.zip_longest(got, ([row[0], spelt(row[at]), 1] for row in stored)) if pair[0] != pair[1]]
        n.expect(judge.VALUES, sql, str(wrong[:3])[:400], "[]")


@scenario(20)
def bodies(n):
    """Appends come in every format and codec, and are retried in another, while peers fail. Edge values are stored exactly, or refused."""
    arrow, columns, stored, ids = need("pyarrow"), ["id", *EDGES], [], itertools.count(1)
    types = {"price": arrow.decimal128(18, 4), "moment": arrow.timestamp("us")}
    Administrator(n.run, "definer", []).define(
        f"CREATE TABLE IF NOT EXISTS edges (id BIGINT, {', '.join(f'{name} {kind}' for name, (kind, *_) in EDGES.items())})")

    def send(form, sequence, *content):
        return deliver(n, f"/v1/tables/edges/rows?producer=edges&sequence={sequence}", *encode(form, *content))

    polyglots = [Polyglot(n.run, f"polyglot{number}", "logs", (1, 120), 0.3, reckless=number > 0) for number in range(3)]
    with also_working(n, polyglots):
        for count, fault in enumerate(n.rounds(n.kill, n.pause, n.cut_somehow, at_least=3)):
            fault(n.some(n.rng.randint(2, 4)))
            for form in FORMS[count % 3::3]:
                for name, value in n.rng.sample([(name, value) for name, (*_, unfit) in EDGES.items() for value in unfit], 5):
                    event = send(form, next(ids), ["id", name], [[0, None], [0, None], [0, value]])
                    place = {CSV: "line 4", NDJSON: "line 3"}.get(form[0], "row 3")
                    n.expect(judge.VALUES, f"{value!r} for {name} as {form}: {event['body']}",
                             [outcome(event), *(word in str(event["body"]) for word in (place, name))], ["bad_rows", True, True])
                rows = [[next(ids), *(n.rng.choice([*fit, None]) for _, fit, _ in EDGES.values())] for _ in range(40)]
                n.expect(judge.VALUES, f"rows as {form}", field(event := send(form, next(ids), columns, rows, types), "body", "rows") or event["body"], 40)
                stored += rows
            check_values(n, stored)
            n.mend()
    for polyglot in polyglots:
        n.run.require(judge.AVAILABLE, "a last acknowledgement", lambda: not polyglot.pending or polyglot.appends())

    Administrator(n.run, "definer", []).define("CREATE TABLE IF NOT EXISTS largest (n BIGINT, words VARCHAR)")
    lines = b"".join(b"%07d,%055d\n" % (number, number) for number in range(2 ** 20 - 1))
    body = b"n,words\n" + lines + b"0," + b"x" * 53 + b"\n"
    for sequence, (more, encoding) in enumerate(itertools.product((b"\n", b""), ({}, {"Content-Encoding": "gzip"})), 1):
        sent, code = gzip.compress(body + more, 1) if encoding else body + more, "too_large" if more else "ok"
        event = deliver(n, f"/v1/tables/largest/rows?producer=largest&sequence={sequence}", {"Content-Type": CSV} | encoding, sent)
        n.expect(judge.VALUES, f"a body of 64 MiB, or a byte more, with {encoding}: {event['body']}", outcome(event), code)
    n.kill(n.some(4))
    feeds.count(n, judge.VALUES, "SELECT sum(n), count(*), sum(length(words)) FROM largest",
                [(2 ** 20 - 1) * (2 ** 20 - 2), 2 ** 21, 2 * (55 * (2 ** 20 - 1) + 53)])


def flow_set(number, content):
    return struct.pack("!HH", number, len(content) + 4) + content


def flow_datagram(protocol, number, source):
    """One flow of one packet of 100 + `number` bytes, with its template. sFlow samples one packet in ten."""
    ends = ipaddress.ip_address(source).packed + bytes([198, 51, 100, 1])
    if protocol == "sflow":
        frame = bytes(12) + b"\x08\0" + struct.pack("!BBHIBBH", 0x45, 0, 82 + number, 0, 64, 17, 0) + ends + struct.pack("!4H2x", number, 53, 8, 0)
        record = struct.pack("!4I", 1, 100 + number, 4, len(frame)) + frame
        sample = struct.pack("!8I", number, 1, 10, 0, 0, 1, 2, 1) + struct.pack("!II", 1, len(record)) + record
        return struct.pack("!II4s4I", 5, 1, bytes([192, 0, 2, 1]), 0, number, 0, 1) + struct.pack("!II", 1, len(sample)) + sample
    template = struct.pack("!12H", 256, 5, 8, 4, 12, 4, 7, 2, 1, 4, 2, 2)
    sets = flow_set(0 if protocol == "netflow" else 2, template) + flow_set(256, ends + struct.pack("!HIH", number, 100 + number, 1))
    if protocol == "netflow":
        return struct.pack("!HH4I", 9, 2, 1000, 1_798_000_000, number, 1) + sets
    return struct.pack("!HH3I", 10, 16 + len(sets), 1_798_000_000, number, 1) + sets


@scenario(20)
def senders(n):
    """Syslog, NetFlow, IPFIX and sFlow come from an allowed address and from another, while the listener's peer is cut off and others fail."""
    allowed, stranger, (peer,) = "127.0.9.1", "127.0.9.2", n.some(1)
    for table in ("syslog", "flows"):
        for sql in re.sub(r"--.*", "", n.cluster.command("schema", table)).split(";")[:-1]:
            Administrator(n.run, "definer", []).define(sql)
    ports = {"syslog_udp": 5514, "syslog_tcp": 5514, "netflow": 4739, "sflow": 6343}
    n.kill([peer])
    n.cluster.configure(peer, listeners=[{"protocol": protocol, "listen": f"{address(peer)}:{port}", "allow": ["127.0.9.0/31"], "default_sampling": {allowed: 1}}
                                         for protocol, port in ports.items()])
    n.mend()
    numbers = []

    def send(source, number):
        with socket.socket(type=socket.SOCK_DGRAM) as udp:
            udp.bind((source, 40_000))
            udp.sendto(f"<13>Jan  4 09:15:00 switch old[7]: {number}".encode(), (address(peer), 5514))
            udp.sendto(f'<11>1 2027-01-04T09:15:00Z switch new 7 - [a b="c"] {number}'.encode(), (address(peer), 5514))
            for at, (protocol, port) in enumerate([("netflow", 4739), ("ipfix", 4739), ("sflow", 6343)]):
                udp.sendto(flow_datagram(protocol, number, f"10.0.0.{at}"), (address(peer), port))
        with contextlib.suppress(ConnectionError), socket.create_connection((address(peer), 5514), PATIENCE, (source, 0)) as tcp:
            tcp.sendall(f"{len(message := f'<14>1 - switch framed - - - {number}')} {message}".encode())

    for fault in n.rounds(n.isolate, n.cut_somehow, n.kill, n.pause, at_least=4):
        fault(n.some(3, but=[peer]) + [peer] * (fault in (n.isolate, n.cut_somehow)))
        for _ in range(100):
            numbers.append(len(numbers) + 1)
            send(allowed, numbers[-1])
            send(stranger, numbers[-1])
            n.rest(0.02, 0.08)
        n.mend()
    count, total = len(numbers), sum(numbers)
    for app, severity in (("old", "notice"), ("new", "err"), ("framed", "info")):
        feeds.count(n, judge.SENDERS, f"SELECT max(sender), count(*), sum(message::INT), min(severity), min(host) FROM syslog WHERE app = '{app}'",
                    [address(peer), count, total, severity, "switch"])
    for at, rate in enumerate((1, 1, 10)):
        feeds.count(n, judge.SENDERS, f"SELECT max(dst_ip), count(*), sum(src_port), sum(bytes), sum(packets) FROM flows WHERE src_ip = '10.0.0.{at}'",
                    ["198.51.100.1", count, total, rate * (100 * count + total), rate * count])
    metrics = request(n.cluster.peers[peer]["http"], n.cluster.token, "/metrics", timeout=PATIENCE)["body"]
    n.expect(judge.SENDERS, "what is counted as not allowed", sum(map(int, re.findall(r'reason="not_allowed".*\} (\d+)', metrics))), 6 * count)


class Driver(Client):
    """Asks through psycopg: with parameters, prepared or not, in text or in binary, and by cursors."""

    def step(self):
        psycopg, peer, self.notices = need("psycopg"), self.hop(), []
        host, port = self.run.cluster.peers[peer]["postgres"].split(":")
        with contextlib.suppress(psycopg.OperationalError), psycopg.connect(
                host=host, port=port, user="admin", dbname="shardcount", password=self.token, connect_timeout=TIMEOUT, autocommit=True,
                options=f"-c statement_timeout={TIMEOUT * 1000}", sslmode=self.rng.choice(("disable", "require"))) as connection:
            connection.add_notice_handler(lambda notice: self.notices.append(notice.message_primary))
            for template in self.rng.choices(self.rng.sample(tables.QUERIES, 3), k=8):  # so that prepared statements are used again
                sql, note = self.question(template)
                event = self.record("query", peer, lambda: self.perform(connection, sql), sent={"sql": sql}, postgres=True, **note)
                if outcome(event) == "ok" and "near" in sql and not any("near is approximate: within 1%" in text for text in self.notices):
                    self.run.history.log("count", promise=judge.DRIVERS, sql=f"the notices of {sql}", got=self.notices, truth="its bound")
                if outcome(event) != "ok" or self.run.stopping.wait(self.rng.uniform(0, 0.2)):
                    break
        return 0.2

    def fetch(self, connection, sql):
        """The columns' names and types, and the rows."""
        name, time = self.rng.choice(("", "", "rows")), r"'(\d{4}-[^']*)'"
        text, parameters = re.sub(time, "%s", sql.replace("%", "%%")), [*map(datetime.datetime.fromisoformat, re.findall(time, sql))]
        with connection.transaction() if name else contextlib.nullcontext(), connection.cursor(name, binary=self.rng.random() < 0.5) as cursor:
            cursor.execute(text, parameters, **({} if name else {"prepare": self.rng.random() < 0.5}))
            rows = [row for rows in iter(lambda: cursor.fetchmany(97), []) for row in rows]
            return [(it.name, it.type_code) for it in cursor.description], rows

    def perform(self, connection, sql):
        def plain(value):
            return int(value) if isinstance(value, decimal.Decimal) else value.isoformat() if isinstance(value, datetime.datetime) else value

        self.notices = []
        try:
            columns, rows = self.fetch(connection, sql)
        except need("psycopg").Error as error:
            if not error.sqlstate:
                return {"failure": "unanswered"}
            return {"status": 0, "body": {"error": {"code": pgwire.CODES.get(error.sqlstate, error.sqlstate), "message": str(error), "sqlstate": error.sqlstate}}}
        return {"status": 200, "body": {
            "columns": [{"name": name, "type": "TIMESTAMP" if oid == pgwire.TIMESTAMP else ""} for name, oid in columns],
            "rows": [[*map(plain, row)] for row in rows], "snapshot": int(connection.info.parameter_status("shardcount.snapshot")),
            "retained_from": dict(re.findall(r"rows of (\w+) are retained from ([^;]+)", ";".join(self.notices)))}}


@scenario(20)
def drivers(n):
    """psycopg's extended queries, binary values and cursors are judged like all answers, while peers fail. psql and pandas agree with HTTP."""
    pandas, alchemy = need("pandas"), need("sqlalchemy")
    sql = "SELECT port % 7 AS p, count(*) AS n, sum(bytes) AS b FROM logs GROUP BY 1 ORDER BY 1"
    with also_working(n, [Driver(n.run, f"driver{number}", reckless=number > 1) for number in range(4)]):
        for fault in n.rounds(n.kill, n.pause, n.cut_somehow, n.drag):
            fault(n.some(n.rng.randint(1, 4)))
            n.rest(3, 8)
            n.must_serve()
            answer = n.run.require(judge.AVAILABLE, "an answer", lambda: outcome(event := n.settle("/v1/sql", {"sql": sql})) == "ok" and event)
            pin, place = f"-c shardcount.snapshot={snapshot(answer)}", f"admin:{n.cluster.token}@{n.cluster.peers[n.some(1)[0]]['postgres']}/shardcount"

            def by_psql():
                done = subprocess.run(["psql", "-XAtc", sql, f"postgresql://{place}"], env=os.environ | {"PGOPTIONS": pin}, capture_output=True, text=True)
                return [[*map(int, line.split("|"))] for line in done.stdout.splitlines()]

            def by_pandas():
                engine = alchemy.create_engine(f"postgresql+psycopg://{place}", connect_args={"options": pin}, poolclass=alchemy.NullPool)
                with contextlib.suppress(alchemy.exc.DBAPIError, pandas.errors.DatabaseError):
                    return [[*map(int, row)] for row in pandas.read_sql(alchemy.text(sql), engine, coerce_float=False).values]

            for tool in (by_psql, by_pandas):
                n.expect(judge.DRIVERS, f"{sql} {tool.__name__}", n.run.require(judge.DRIVERS, f"an answer {tool.__name__}", tool), answer["body"]["rows"])
            n.mend()
