"""Seeded fuzzers for the PostgreSQL port. FUZZ_SEEDS=1000 runs more seeds. A panic in any peer fails the module."""
import base64
import contextlib
import hashlib
import hmac
import json
import os
import random
import re
import ssl
import struct

import psycopg
import pytest

from analyst import log_in
from cluster import connect, eventually
from postgres_oracle import postgres  # noqa: F401
from test_memory import within_the_limit
from test_postgres_sessions import ENDLESS

SEEDS = range(int(os.environ.get("FUZZ_SEEDS", 6)))
STATEMENTS = [
    "", ";", "SELECT count(*) FROM t", "SELECT n, sum(m) FROM t WHERE m > $1 GROUP BY n ORDER BY n LIMIT $2", "SELECT $1, $2",
    "SELECT max(ts) FROM t WHERE n = ANY($1::int[]) AND ts < $2", "SELECT approx_quantile(m, $1) FROM t", "EXPLAIN SELECT $1",
    "BEGIN ISOLATION LEVEL REPEATABLE READ", "COMMIT", "ROLLBACK", "SAVEPOINT a", "ROLLBACK TO a", "RELEASE a", "DISCARD ALL",
    "SET LOCAL shardcount.snapshot = 3", "SET application_name TO 'é', \"b\"", "SHOW ALL", "RESET statement_timeout", "DEALLOCATE a",
    "DECLARE a CURSOR FOR SELECT n FROM t GROUP BY n", "FETCH FORWARD 2 FROM a", "CLOSE a", "DROP TABLE t", "SELECT 1; SELECT é",
    "SELECT c.oid::pg_catalog.regclass, format_type(atttypid, $1), quote_ident(attname) FROM pg_class c JOIN pg_attribute ON "
    "c.oid = attrelid LEFT JOIN pg_index i ON indrelid = c.oid WHERE relname OPERATOR(pg_catalog.~) '^t' COLLATE \"C\"",
    "SELECT (parse_ident('a.\"b\"'))[2], current_setting($1), to_regtype('int4'), user FROM information_schema.columns "
    "WHERE column_name LIKE 'a/_' || '%' ESCAPE '/' AND 1 IN (SELECT min(oid) FROM pg_am GROUP BY amname)",
]
PIECES = re.compile(r"'[^']*'|\$?\w+|::|\S")
WORDS = sorted({piece for sql in STATEMENTS for piece in PIECES.findall(sql)} | {"'", '"', "/*", "--", "$$", "$0", "$65535", "\\"})
TYPES = [0, 0, 0, 16, 17, 20, 21, 23, 25, 700, 701, 705, 1007, 1009, 1082, 1083, 1114, 1184, 1186, 1231, 1700, 2 ** 32 - 1]
TEXTS = [b"1", b"0.5", b"-1", b"t", b"", b"NaN", b"1e400", b"2027-01-04", b"{1,2}", b'{"a\\",NULL', b"{{1}}", b"\xff", b"a\0b", b"'"]
EDGES = [b"\0\0", b"\0\0", b"\0\1", b"\xff\xff", b"\x7f\xff", b"\x80\0", b"\x40\0", b"\x27\x0f", b"\0\x17"]


def message(tag, body):
    return tag + struct.pack("!I", len(body) + 4) + body


STARTUP = message(b"", b"\0\3\0\0user\0admin\0\0")


def counted(items):
    return struct.pack("!H", len(items)) + b"".join(items)


class Client:
    """The protocol without a driver's manners."""

    def __init__(self, cluster, token=None, tls=False):
        self.link = connect(cluster.peers[0]["postgres"])
        if tls:
            self.link.sendall(struct.pack("!II", 8, 80877103))
            assert self.link.recv(1) == b"S"
            trust = ssl.create_default_context(cafile=cluster.directory / "config/authority.pem")
            self.link = trust.wrap_socket(self.link, server_hostname="127.0.0.1")
        self.input = self.link.makefile("rb")
        if token:
            assert self.exchange(STARTUP + message(b"p", token.encode() + b"\0"))[-1] == (b"Z", b"I")

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.input.close()
        self.link.close()

    def receive(self):
        """The next message, or None at the end."""
        with contextlib.suppress(ConnectionError):
            if head := self.input.read(5):
                body = self.input.read(struct.unpack("!I", head[1:])[0] - 4)
                assert head[:1] in b"123CDEIKNRSTZnstv"
                if head[:1] == b"E":
                    assert re.fullmatch(rb"([A-Z][^\0]*\0)+\0", body) and re.search(rb"\0C(?!XX)\w{5}\0", body), body
                return head[:1], body

    def exchange(self, sent, until=b"Z"):
        self.link.sendall(sent)
        replies = []
        while (not replies or replies[-1][0] not in until) and (reply := self.receive()):
            replies.append(reply)
        return replies

    def ask(self, sql):
        return self.exchange(message(b"Q", sql.encode() + b"\0"))


def sqlstates(replies):
    return [re.search(rb"\0C(\w+)", body)[1].decode() for tag, body in replies if tag == b"E"]


@pytest.fixture(scope="module")
def reader(cluster):
    cluster.ask("CREATE TABLE t (ts TIMESTAMP, n INT, m BIGINT)")
    cluster.deliver("t", "ts,n,m\n" + "".join(f"2027-01-04 09:00:00,{n % 5},{n}\n" for n in range(77)))
    cluster.ask("CREATE TABLE many (n INT, m INT)")
    cluster.deliver("many", "n,m\n" + "".join(f"{n},0\n" for n in range(50_000)))
    return cluster.request("/v1/tokens", json.dumps({"name": "reader", "role": "read"}))["token"]


def damaged(rng, data):
    at = rng.randrange(len(data) + 1)
    return rng.choice([data[:at], data[:at] + rng.choice(EDGES) + data[at + 2:], data[:at] + rng.randbytes(3) + data[at:]])


def statement(rng):
    sql = rng.choice(rng.choice([STATEMENTS, [sql for sql in STATEMENTS if sql.startswith("SELECT")]]))
    if rng.random() < 0.3:
        pieces = PIECES.findall(sql)
        at = rng.randrange(len(pieces) + 1)
        pieces[at:at + rng.randrange(3)] = rng.choices(WORDS, k=rng.randrange(3))
        sql = " ".join(pieces)
    return sql.encode() + b"\0"


def value(rng, is_binary):
    data = b"".join(rng.choices(EDGES, k=rng.choice([1, 2, 4, 5, 6, 8, 14]))) if is_binary else rng.choice(TEXTS)
    return b"\xff" * 4 if rng.random() < 0.1 else struct.pack("!I", len(data)) + data


def extended_query(rng):
    """What a driver would send, with some messages left out, repeated or damaged. Their lengths are true."""
    name, portal, sql, is_binary = rng.choice([b"\0", b"\0", b"a\0"]), rng.choice([b"\0", b"a\0"]), statement(rng), rng.random() < 0.5
    count = max(map(int, re.findall(rb"\$(\d)\b", sql)), default=0)
    formats = lambda is_binary: counted([struct.pack("!H", is_binary)])
    types, values = rng.choices(TYPES, k=count), [value(rng, is_binary) for _ in range(count)]
    if rng.random() < 0.4:
        types, values = [0] * count, [b"\0\0\0\0011"] * count
    bodies = [(b"C", b"S" + name), (b"P", name + sql + counted([struct.pack("!I", oid) for oid in types])),
              (b"D", b"S" + name),
              (b"B", portal + name + formats(is_binary) + counted(values) + formats(rng.random() < 0.5)),
              (b"D", b"P" + portal), (b"E", portal + struct.pack("!i", rng.choice([0, 1, 2, -1]))), (b"H", b""), (b"C", b"P" + portal)]
    sent = [(tag, body) for tag, body in bodies for _ in range(rng.choices([0, 1, 2], [2, 12, 1])[0])]
    return b"".join(message(tag, damaged(rng, body) if rng.random() < 0.03 else body) for tag, body in sent) + message(b"S", b"")


@pytest.mark.parametrize("seed", SEEDS)
def test_whatever_is_in_its_messages_a_session_keeps_its_place(cluster, reader, seed):
    rng, rows = random.Random(seed), 0
    with Client(cluster, reader) as client:
        for _ in range(400):
            sent = extended_query(rng) if rng.random() < 0.6 else message(b"Q", statement(rng))
            replies = client.exchange(sent)
            assert replies[-1][0] == b"Z" and len(sqlstates(replies)) <= 1, sent
            rows += any(tag == b"D" for tag, _ in replies)
            if replies[-1][1] == b"E" and rng.random() < 0.7:
                client.ask("ROLLBACK")
        assert rows > 20
        assert (b"D", b"\0\1\0\0\0\00277") in client.ask("ROLLBACK; RESET ALL; SELECT count(*) FROM t")


@pytest.mark.parametrize("seed", SEEDS)
def test_damaged_bytes_end_at_most_their_own_connection(cluster, reader, seed):
    rng = random.Random(seed)
    for _ in range(60):
        parts = [STARTUP, message(b"p", reader.encode() + b"\0"), extended_query(rng), extended_query(rng)]
        at = rng.randrange(len(parts))
        parts[at] = damaged(rng, parts[at])
        with Client(cluster) as client, contextlib.suppress(OSError):
            client.link.sendall(b"".join(parts))
            client.link.shutdown(1)
            while client.receive():
                pass
    assert cluster.rows("SELECT count(*) FROM t", peer=0) == [[77]]


def scram(client, token, first=b"n,,n=,r=abc", spoil=lambda last: last):
    """The last message as it was right and as it was sent, and whether that let the client in."""
    sign = lambda key, text: hmac.digest(key, text, "sha256")
    assert client.exchange(STARTUP, b"R") == [(b"R", b"\0\0\0\nSCRAM-SHA-256\0\0")]
    (tag, challenge), = client.exchange(message(b"p", b"SCRAM-SHA-256\0" + struct.pack("!I", len(first)) + first), b"RE")
    if tag == b"E":
        return None, None, False
    nonce, salt, iterations = (part[2:] for part in challenge[4:].split(b","))
    key = sign(hashlib.pbkdf2_hmac("sha256", token.encode(), base64.b64decode(salt), int(iterations)), b"Client Key")
    echo = b"c=biws,r=" + nonce
    mask = sign(hashlib.sha256(key).digest(), b",".join([first[3:], challenge[4:], echo]))
    last = echo + b",p=" + base64.b64encode(bytes(a ^ b for a, b in zip(key, mask)))
    sent = spoil(last)
    return last, sent, client.exchange(message(b"p", sent), b"ZE")[-1][0] == b"Z"


@pytest.mark.parametrize("seed", SEEDS)
def test_only_a_whole_and_fresh_proof_lets_a_client_in(cluster, reader, seed):
    rng = random.Random(seed)
    with Client(cluster, tls=True) as client:
        overheard, _, is_in = scram(client, reader)
        assert is_in
    for spoil in [lambda _: overheard] + [lambda last: damaged(rng, last)] * 8:
        with Client(cluster, tls=True) as client:
            right, sent, is_in = scram(client, reader, spoil=spoil)
            assert is_in == (sent == right)
        with Client(cluster, tls=True) as client:
            assert not scram(client, reader + "x", first=damaged(rng, b"n,,n=,r=abc"))[2]


@pytest.mark.parametrize("seed", SEEDS)
def test_transactions_and_settings_behave_as_postgresqls(cluster, postgres, seed):
    def outcome(session, sql):
        try:
            cursor = session.execute(sql)
            result = cursor.statusmessage, cursor.description and cursor.fetchall()
        except psycopg.Error as error:
            result = error.sqlstate
        return result, session.info.transaction_status

    rng, script = random.Random(seed), []
    forms = ["BEGIN", "BEGIN", "BEGIN ISOLATION LEVEL REPEATABLE READ", "COMMIT", "END", "ROLLBACK", "SAVEPOINT {}", "SAVEPOINT {}",
             "RELEASE {}", "ROLLBACK TO {}", "SET application_name = {}", "SET LOCAL application_name = {}", "RESET application_name",
             "RESET ALL", "SHOW application_name", "SHOW application_name", "SHOW transaction_isolation", "SELECT 1", "SELECT 1 / 0",
             "SET default_transaction_isolation = 'serializable'", "DISCARD ALL"]
    with log_in(cluster, prepare_threshold=None) as ours, postgres.connect() as theirs:
        for _ in range(1000):
            script.append(rng.choice(forms).format(rng.choice("ab")))
            assert outcome(ours, script[-1]) == outcome(theirs, script[-1]), script[-12:]


def test_a_session_keeps_only_so_much(cluster, reader):
    prepare = lambda name: message(b"P", b"%d\0SELECT 1%s\0\0\0" % (name, b" " * 500_000))
    bind = lambda name: message(b"B", b"%d\0\0\0\0\0\0\0\0" % name)
    with Client(cluster, reader) as client:
        for sent in [b"".join(map(prepare, range(12))), message(b"P", b"\0\0\0\0") + b"".join(map(bind, range(100)))]:
            assert sqlstates(client.exchange(sent + message(b"S", b""))) == ["54000"]
        assert sqlstates(client.ask("BEGIN;" + "SAVEPOINT a;" * 1000)) == ["54000"]
        assert sqlstates(client.exchange(b"Q\x7f\xff\xff\xff")) == ["54000"]


def test_sessions_that_hoard_statements_make_way(cluster, reader):
    hoard = b"".join(message(b"P", b"%d\0SELECT 1%s\0\0\0" % (name, b" " * 900_000)) for name in range(4)) + message(b"S", b"")
    with within_the_limit(cluster), contextlib.ExitStack() as clients, Client(cluster, reader) as modest:
        for _ in range(120):
            with contextlib.suppress(ConnectionError):
                clients.enter_context(Client(cluster, reader)).exchange(hoard)
        assert not sqlstates(modest.ask("SELECT count(*) FROM t"))


@pytest.mark.parametrize("meanwhile", [b"", message(b"S", b""), message(b"Q", b"FETCH c\0"), message(b"Q", ENDLESS.encode() + b"\0")],
                         ids=["nothing", "sync", "fetch", "query"])
def test_cursors_that_are_hardly_read_do_not_keep_the_memory(cluster, reader, meanwhile):
    wide, clients = "SELECT n, repeat('x', 1000) FROM many GROUP BY n", []

    def after_all_have_spoken(attempt):
        for client in clients:
            with contextlib.suppress(ConnectionError):
                client.link.sendall(meanwhile)
        return attempt()

    with contextlib.ExitStack() as stack:
        modest = stack.enter_context(Client(cluster, reader))
        modest.ask("BEGIN; DECLARE c CURSOR FOR SELECT n FROM t GROUP BY n")
        for _ in range(5):
            client = stack.enter_context(Client(cluster, reader))
            declare = lambda: not sqlstates(client.ask(f"ROLLBACK; BEGIN; SET statement_timeout = 0; DECLARE c CURSOR FOR {wide}"))
            eventually(lambda: after_all_have_spoken(declare), "room for a cursor")
            clients.append(client)
        assert len(eventually(lambda: after_all_have_spoken(lambda: cluster.rows(wide, peer=0)), "room for an answer")) == 50_000
        assert (b"C", b"FETCH 5\0") in modest.ask("FETCH ALL c")


def test_a_short_message_cannot_stand_for_a_huge_or_deep_statement(cluster, reader):
    number = struct.pack("!I4H", 8, 0, 99, 0, 399)
    array = struct.pack("!5I", 1, 0, 1700, 80_000, 1) + number * 80_000
    parse = message(b"P", b"\0SELECT 1 = ANY($1)\0" + counted([struct.pack("!I", 1231)]))
    bind = message(b"B", b"\0\0\0\1\0\1" + counted([struct.pack("!I", len(array)) + array]) + b"\0\0")
    with Client(cluster, reader) as client:
        replies = client.exchange(parse + bind + message(b"S", b""))
        assert b"parameters are longer" in replies[1][1]
        for deep in ["1" + "+1" * 5900, "'a'" + "||'a'" * 5900, "'a'" + "::text" * 2900, "1" + "::oid" * 5900]:
            for sql in [f"SELECT quote_ident({deep})", f"SELECT {deep} FROM pg_class", f"SELECT ({deep})::regclass"]:
                assert len(sqlstates(client.ask(sql))) == 1
