"""Clients that send slowly, read slowly or say nothing hold up nobody else, and do not fill a peer's memory."""
import contextlib
import json
import resource
import struct
import threading

import pytest

from cluster import connect, eventually
from test_memory import within_the_limit

MIB = 1 << 20
MORE_THAN_FIT = 2200
WIDE_ANSWER = "SELECT n, repeat('x', 1000) FROM notes WHERE n < 50000 GROUP BY n"


def rows(count):
    return "n,word\n" + "".join(f"{n},w{n}\n" for n in range(count))


@pytest.fixture(scope="module")
def tokens(cluster):
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (min(most, 1 << 16), most))
    cluster.ask("CREATE TABLE notes (n BIGINT, word VARCHAR)")
    cluster.deliver("notes", rows(50_000))
    create = lambda role: cluster.request("/v1/tokens", json.dumps({"name": role, "role": role}))["token"]
    return {role: create(role) for role in ("read", "append")}


def head(path, token, length):
    return (f"POST {path} HTTP/1.1\r\nHost: peer\r\nAuthorization: Bearer {token}\r\n"
            f"Content-Type: text/csv\r\nContent-Length: {length}\r\n\r\n").encode()


def login(token):
    startup = struct.pack("!I", 3 << 16) + b"user\0admin\0database\0shardcount\0\0"
    return struct.pack("!I", len(startup) + 4) + startup + message(b"p", token.encode() + b"\0")


def message(kind, body):
    return kind + struct.pack("!I", len(body) + 4) + body


@contextlib.contextmanager
def dawdling(cluster, port, count, opening, then=lambda link: link.send(b"x")):
    """So many clients of peer 0, which each send `opening`, and then do one small thing a second."""
    links, over = [], threading.Event()

    def dawdle():
        while not over.wait(1):
            for link in list(links):
                with contextlib.suppress(OSError):
                    then(link)

    thread = threading.Thread(target=dawdle)
    thread.start()
    try:
        for _ in range(count):
            link = connect(cluster.peers[0][port])
            with contextlib.suppress(OSError):
                link.settimeout(0.2)
                link.sendall(opening)
            link.setblocking(False)
            links.append(link)
        yield
    finally:
        over.set()
        thread.join()
        for link in links:
            link.close()


def assert_served(cluster):
    """Short and long questions and appends all succeed at the first attempt."""
    for padding in (0, 500_000):
        assert cluster.rows("SELECT min(n) FROM notes" + " " * padding, peer=0) == [[0]]
    for count in (10, 20_000, 200_000):
        assert cluster.append("notes", rows(count), peer=0)["rows"] == count
    with connect(cluster.peers[0]["postgres"]) as link:
        link.settimeout(20)  # Less than a stranger may take to log in.
        link.sendall(login(cluster.token) + message(b"Q", b"SELECT 'served'\0"))
        replies = b""
        while b"served" not in replies:
            replies += link.recv(4096) or pytest.fail("the peer hung up")


@pytest.mark.parametrize("role, path, count, declared, sent", [
    ("read", "/v1/sql", 40, MIB - 8192, 0),
    ("read", "/v1/sql", 40, MIB - 8192, MIB - 10_000),
    ("read", "/v1/sql", MORE_THAN_FIT, 1000, 0),
    ("append", "/v1/tables/notes/rows", 40, MIB - 10_000, 100_000),
    ("append", "/v1/tables/notes/rows", 20, 64 * MIB, 20_000),
])
def test_slow_bodies(cluster, tokens, role, path, count, declared, sent):
    with dawdling(cluster, "http", count, head(path, tokens[role], declared) + b"x" * sent):
        assert_served(cluster)


def test_slow_heads_without_a_token(cluster, tokens):
    with within_the_limit(cluster), dawdling(cluster, "http", MORE_THAN_FIT, b"GET / HTTP/1.1\r\nX: " + b"x" * 120_000):
        assert_served(cluster)


def test_idle_postgres_sessions(cluster, tokens):
    with dawdling(cluster, "postgres", MORE_THAN_FIT, login(tokens["read"]), then=lambda link: None):
        assert_served(cluster)


def test_unfinished_postgres_statements(cluster, tokens):
    opening = login(tokens["read"]) + message(b"Q", b" " * (MIB - 100))[:-1000]
    with within_the_limit(cluster), dawdling(cluster, "postgres", 400, opening):
        assert_served(cluster)


@pytest.mark.parametrize("port", ["http", "postgres"])
def test_slow_readers_do_not_keep_the_memory(cluster, tokens, port):
    question = json.dumps({"sql": WIDE_ANSWER}).encode()
    opening = {"http": head("/v1/sql", tokens["read"], len(question)) + question,
               "postgres": login(tokens["read"]) + message(b"Q", WIDE_ANSWER.encode() + b"\0")}[port]
    answered = lambda: sum(float(line.split()[-1]) for line in cluster.request("/metrics", peer=0).splitlines()
                           if "statement" in line and "_count" in line)
    with contextlib.ExitStack() as readers:
        for _ in range(4):
            before = answered()
            readers.enter_context(dawdling(cluster, port, 1, opening, then=lambda link: link.recv(400_000)))
            eventually(lambda: answered() > before, "the answer to be ready")
        assert len(eventually(lambda: cluster.rows(WIDE_ANSWER, peer=0), "room for an answer")) == 50_000
