"""Scenarios of what must stay hidden or shut out: the wire, stolen peers, invitations, logs, other versions, and complete records."""
import contextlib
import ctypes
import functools
import itertools
import json
import re
import socket
import ssl
import struct
import subprocess
import threading
import time
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path

import judge
import tables
from audit.cluster import connect, poll
from audit.history import outcome
from formats import need
from peers import address, number
from scenarios import scenario
from workload import PATIENCE, Administrator, Client

REMOTE = "192.0.2.9"  # given to this run's own loopback device, as the address of another machine
MARK = "markedvalue"
NEWEST = 5  # A cluster takes no call from a peer whose hello lacks its active version.
HELLOS = [30, 130]  # a hello's version, and that of a restored peer's, which programs before version 4 must refuse
REQUEST, REPLIES, REFUSALS = 0, (2, 3), range(5, 9)  # kinds of frame between peers
# Two calls. The second is the one that a peer takes before its witnesses have spoken.
SURVEY, WHO_IS_REVOKED = b"catalog.survey", b"net.who_is_revoked"


def contents(files):
    for file in files:
        with contextlib.suppress(OSError):  # a running peer deletes files meanwhile
            yield file, file.read_bytes()


def greeter(n, credentials):
    """Gives a function that opens a peer's port with these credentials, or none, and says whether that peer returns its hello.

    Given a `call`, it says whether the peer answers that, with the bytes `naming`. The frames are those of crates/net/src/frame.rs.
    It tries a hello of each of the `versions`, until one succeeds.
    """
    context = ssl.create_default_context(cafile=n.cluster.home / "plan/config/authority.pem")
    if credentials:
        (file := n.cluster.home / "credentials.pem").write_text(credentials["certificate"] + credentials["key"])
        context.load_cert_chain(file)

    def greets_in(version, peer, as_peer, call, naming):
        with contextlib.suppress(OSError, struct.error), context.wrap_socket(
                connect(n.cluster.settings(peer)["listen"], 5), server_hostname=f"{peer}.shardcount.internal") as link, link.makefile("rb") as heard:
            link.sendall(b"SHRD" + bytes([version, 6, number(as_peer), 1, 0, *[NEWEST] * 3]))
            magic, length = struct.unpack("4sxB", heard.read(6))
            if not call:
                return magic == b"SHRD"
            method = functools.reduce(lambda digest, byte: (digest ^ byte) * 0x01000193 % 2 ** 32, call, 0x811C9DC5)
            argument = b"\1" * (call == WHO_IS_REVOKED)  # which asks for addresses too
            link.sendall(struct.pack("<BHII12x", REQUEST, 16 + len(argument), 1, method) + argument)
            while True:
                heard.read(length)
                kind, length, _ = struct.unpack("<BHI", heard.read(7))
                if kind in (*REPLIES, *REFUSALS):
                    return kind in REPLIES and naming in heard.read(length)
        return False

    def greets(peer, as_peer, call=None, naming=b"", versions=HELLOS):
        return any(greets_in(version, peer, as_peer, call, naming) for version in versions)

    return greets


def steal(n):
    """Stops a peer. Gives it, and a greeter with its credentials."""
    n.kill(stolen := n.voters()[1:2])
    greets, (peer,) = greeter(n, n.cluster.settings(stolen[0])["credentials"]), n.some(1)
    versions = n.run.require(judge.UNTESTED, "a hello to be returned", lambda: [it for it in range(256) if greets(peer, stolen[0], versions=[it])])
    n.expect(judge.VERSIONS, "the versions of a hello that a peer takes", versions, HELLOS)
    return stolen[0], greets


def revoke(n, peer):
    n.order(f"/v1/peers/{peer}/revoke", judge.AVAILABLE)
    n.run.gone |= {peer}
    n.run.impaired -= {peer}
    n.log("mended", peers=[peer])
    n.rest(3, 4)


@contextlib.contextmanager
def tapped(words):
    """Counts the packets to and from each port, and those that have one of the words."""
    seen, over = Counter(), threading.Event()

    def tap():
        with socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(0x0800)) as wire:
            while not over.is_set():
                packet = wire.recv(1 << 17)
                port = min(struct.unpack_from("!HH", packet, 20))
                seen.update([(port, "all")] + [(port, "clear")] * any(word in packet for word in words))

    with ThreadPoolExecutor(1) as pool:
        tapping = pool.submit(tap)
        try:
            yield seen
        finally:
            over.set()
    tapping.result()


def of_next_version(content):
    """A file of the catalog, with the next version's number in its header and a sound checksum."""
    owner, content = content[:24], content[24:]
    xxh3, end = ctypes.CDLL("libxxhash.so.0").XXH3_64bits, 12 + struct.unpack_from("<I", content)[0]
    xxh3.restype, header = ctypes.c_uint64, bytes([content[12] + 1]) + content[13:end]
    return owner + content[:4] + struct.pack("<Q", xxh3(header, ctypes.c_size_t(len(header)))) + header + content[end:]


def talkative(cluster):
    cluster.environment["SHARDCOUNT_LOG"] = "info," + ",".join(f"shardcount{crate}=debug" for crate in ("", "_peer", "_front", "_query", "_catalog"))


@scenario(32, prepare=talkative)
def strangers(n):
    """The wire is tapped and the ports are tried by strangers, while peers fail. No file or log may have a token, and no log a value."""
    Administrator(n.run, "definer", []).define("CREATE TABLE IF NOT EXISTS marked (n BIGINT, words VARCHAR)")
    with tapped([MARK.encode(), b"127.0.1.", n.cluster.token.encode()]) as seen:
        for fault in itertools.islice(n.rounds(n.kill, n.wipe, n.cut_somehow, at_least=3), 3):
            fault(n.some(3))
            n.settle("/v1/tables/marked/rows", tables.csv(["n", "words"], [[at, f"{MARK}{at % 50}"] for at in range(700)]))
            n.settle("/v1/tables/marked/rows", tables.csv(["n", "words"], [[MARK, MARK]]))
            for sql in ("SELECT words, count(*) FROM marked GROUP BY 1", "SELECT sum(words::INT) FROM marked",
                        "SELECT max(n) FROM marked WHERE words ~ (words || '(')"):
                n.settle("/v1/sql", {"sql": sql, "route": "rebuilt"})
            n.mend(repaired=True)
    n.expect(judge.UNTESTED, "packets between peers, and clients' words in the clear", [seen[7402, "all"] > 1000, seen[7400, "clear"] > 0], [True, True])
    n.expect(judge.TLS, "packets between peers with words in the clear", seen[7402, "clear"], 0)

    subprocess.run(["ip", "address", "add", f"{REMOTE}/32", "dev", "lo"], check=True)
    for peer in n.everyone():
        with socket.create_connection((address(peer), 7400), PATIENCE, (REMOTE, 0)) as link:
            link.sendall(f"GET /v1/status HTTP/1.1\r\nHost: peer\r\nAuthorization: Bearer {n.cluster.token}\r\n\r\n".encode())
            n.expect(judge.TLS, "a token in plain text from another machine", link.recv(12).decode(), "HTTP/1.1 400")
        for tls in (False, True):
            with contextlib.ExitStack() as stack:
                link = stack.enter_context(socket.create_connection((address(peer), 7401), PATIENCE, (REMOTE, 0)))
                if tls:
                    link.sendall(struct.pack("!ii", 8, 80877103))
                    link.recv(1)
                    link = stack.enter_context(ssl.create_default_context(cafile=n.cluster.home / "plan/config/authority.pem").wrap_socket(
                        link, server_hostname=address(peer)))
                link.sendall(struct.pack("!ii", 20, 3 << 16) + b"user\0admin\0\0")
                reply = link.recv(4096)
                n.expect(judge.TLS, f"whether a remote login gets SCRAM, or a refusal without TLS: {reply}",
                         b"SCRAM-SHA-256" in reply or not tls and reply[:1] == b"E", True)
        limits = Path(f"/proc/{n.cluster.processes[peer].pid}/limits").read_text()
        n.expect(judge.LOGS, "the limits on a core dump", re.search(r"core file size +(\S+) +(\S+)", limits).groups(), ["0", "0"])

    stolen, greets = steal(n)
    n.cluster.command("init", "--out", n.cluster.home / "other", "--data", n.cluster.home / "other",
                      "--machines", REMOTE, "--peers-per-machine", 32)
    foreigner = greeter(n, json.loads((n.cluster.home / f"other/config/{stolen}.json").read_text())["peer"]["credentials"])
    for promise, what, tries in ((judge.TLS, "no certificate", lambda peer: greeter(n, None)(peer, stolen)),
                                 (judge.TLS, "another cluster's certificate", lambda peer: foreigner(peer, stolen)),
                                 (judge.STOLEN, "another peer's id", lambda peer: greets(peer, n.some(1, but=[peer])[0]))):
        n.expect(promise, f"peers that greet one with {what}", [*filter(tries, n.healthy())], [])
    key = json.loads((n.cluster.home / "plan/config/authority.json").read_text())["key"].splitlines()[2].encode()
    files = [file for peer in n.everyone() for file in (*n.cluster.files(peer), n.cluster.file(peer))]
    n.expect(judge.STOLEN, "files with a token or the authority's key",
             [str(file) for file, content in contents(files) if key in content or re.search(rb"sc_[0-9a-f]{32}", content)], [])
    n.expect(judge.LOGS, "lines of logs with a value", [line for _, content in contents(n.cluster.home.glob("p*.log"))
                                                         for line in content.decode(errors="replace").splitlines() if MARK in line][:3], [])

    sound = dict(contents(n.cluster.directory(stolen).glob("catalog/*")))
    for file in sound:
        file.write_bytes(of_next_version(sound[file]))
    log = n.cluster.home / f"{stolen}.log"
    said_before = log.stat().st_size
    n.start([stolen])
    n.killed.add(stolen)
    poll(lambda: not n.cluster.alive(stolen), 20)
    n.expect(judge.VERSIONS, "whether a peer with another version's catalog runs, says so, and leaves it alone", [
        n.cluster.alive(stolen), b"has version" in log.read_bytes()[said_before:],
        dict(contents(sound)) == {file: of_next_version(sound[file]) for file in sound}], [False, True, True])
    n.kill([stolen])
    for file in sound:
        file.write_bytes(sound[file])
    n.mend(repaired=True)

    stolen, greets = steal(n)
    revoke(n, stolen)
    for when in ("at once", "after a blackout"):
        n.expect(judge.STOLEN, f"peers that greet a revoked one {when}", [peer for peer in n.everyone() if greets(peer, stolen)], [])
        n.kill(n.everyone())
        n.mend()


@scenario(20, prepare=talkative)
def strangers_among_few(n):
    """As `strangers`, where so many faults can use up the spares."""
    strangers(n)


@scenario(20)
def stolen_peer(n):
    """A peer is revoked while others are dead, paused or cut off, and others go back to old or empty disks. The thief tries them as they return."""
    n.save_disks(old := n.some(1, but=n.voters()))
    stolen, greets = steal(n)
    dead, paused, cut, empty = ([peer] for peer in n.some(4, but=old + n.voters()[:9]))
    kinds, served, over = {"dead": dead, "old": old, "empty": empty, "paused": paused, "cut off": cut}, set(), threading.Event()

    def try_until_over(kind, question):
        while not over.wait(0.05):
            if greets(kinds[kind][0], stolen, *question):
                served.add((kind, question))

    survey, witness, addresses = questions = (SURVEY,), (WHO_IS_REVOKED,), (WHO_IS_REVOKED, b"127.")
    for question in questions:
        n.run.require(judge.UNTESTED, "a call to be answered before the revocation", lambda: greets(dead[0], stolen, *question))
    n.kill(dead)
    n.pause(paused)
    n.isolate(cut)
    revoke(n, stolen)
    n.wipe(old, old=True)
    n.wipe(empty)
    n.isolate(dead + old + empty)  # so that the thief comes before the news
    with ThreadPoolExecutor(len(questions) * len(kinds)) as pool:  # all at once, from before they wake until they have caught up
        trying = [pool.submit(try_until_over, *pair) for pair in itertools.product(kinds, questions)]
        try:
            n.start(dead + paused + old + empty)
            n.each(dead + old + empty, judge.UNTESTED, "to listen", lambda peer: outcome(n.client.send("order", "/v1/ping", None, peer)) == "ok")
            n.rest(6, 6)
            n.mend()
        finally:
            over.set()
    for future in trying:
        future.result()
    serving = lambda question: [kind for kind in kinds if (kind, question) in served]
    n.expect(judge.STOLEN, "peers that missed a revocation, and answer the thief's survey", serving(survey), [])
    n.expect(judge.STOLEN, "peers that missed a revocation, and give the thief addresses", serving(addresses), [])
    n.log("note", known_bug=53, tell_the_thief_who_is_revoked=serving(witness))
    n.expect(judge.STOLEN, "peers that have caught up, and greet the thief", [peer for peer in n.everyone() if greets(peer, stolen)], [])


@scenario(20)
def invitations(n):
    """Six machines race for one invitation while the leader fails, and try it after a blackout. The last two administrators revoke each other."""
    homes = (n.cluster.home / f"joiner{count}" for count in itertools.count())
    key = json.loads((n.cluster.home / "plan/config/authority.json").read_text())["key"].splitlines()[2].encode()

    def invite(*more):
        # The address is no machine's here, so that a newcomer gets its file and never runs.
        return n.cluster.command("invite", "--dir", n.cluster.home / "plan", "--machine", REMOTE, *more).split()[-1]

    def joins(token, home):
        with contextlib.suppress(subprocess.TimeoutExpired):
            if b"has been used" in subprocess.run([n.cluster.binary, "join", token, "--dir", home], capture_output=True, timeout=PATIENCE).stderr:
                called_spent.add(token)
        files = dict(contents(home.rglob("*")))
        n.expect(judge.INVITED, "a newcomer's files with the authority's key", [str(file) for file in files if key in files[file]], [])
        return any(b"PRIVATE KEY" in content for content in files.values())

    spent, called_spent, joined, brief = [invite()], set(), Counter(), invite("--expires-in", 2)

    def is_spent(token):
        joined[token] += joins(token, next(homes))
        return token in called_spent

    n.expect(judge.INVITED, "an invitation", joins(spent[0], next(homes)), True)
    for fault in n.rounds(n.kill, n.pause, n.isolate, at_least=3):
        token, leader = invite(), n.voters()[:1]
        with ThreadPoolExecutor(6) as pool:
            racing = [pool.submit(joins, token, next(homes)) for _ in range(6)]
            n.rest(0, 0.1)
            fault(leader)
            n.rest(2, 5)
            n.mend()
        joined[token] = sum(race.result() for race in racing)
        n.run.require(judge.INVITED, "an invitation to be used, and then refused", lambda: is_spent(token))
        n.expect(judge.INVITED, f"whether at most one joined, of which {joined[token]} did", joined[token] <= 1, True)
        spent.append(token)
    n.wipe(n.voters()[:4])
    n.kill(n.everyone())
    n.mend(repaired=True)
    called_spent.clear()
    joined.clear()
    for token in (*spent, brief):  # an attempt that fails for another reason shows nothing
        n.run.require(judge.INVITED, "a spent or expired invitation to be refused", lambda: is_spent(token))
    n.expect(judge.INVITED, "spent and expired invitations that work", joined.total(), 0)

    for _ in range(5):
        with n.run.quiet():
            rivals = {name: Client(n.run, name, token=token) for name, token in (n.token("admin"), n.token("admin"))}
            (first, one), (second, other) = rivals.items()
            for name in (it["name"] for it in n.settle("/v1/tokens", None)["body"]["tokens"] if it["role"] == "admin" and it["name"] not in rivals):
                n.settle("/v1/tokens/revoke", {"name": name}, client=one)
            victims = n.rng.choice(([second, first], [first, second]))  # each other, or each itself
            with ThreadPoolExecutor(2) as pool:
                list(pool.map(lambda client, name: n.settle("/v1/tokens/revoke", {"name": name}, client=client), (one, other), victims))
            left = [client.token for client in (one, other) if outcome(n.settle("/v1/tokens", None, client=client)) == "ok"]
            n.expect(judge.LAST_ADMIN, "administrators that are left", len(left), 1)
            for client in n.run.clients:
                client.token = left[0] if left and client.token == n.cluster.token else client.token
            n.cluster.token = left[0] if left else n.cluster.token
        n.rest(1, 3)


def words_in_memory(pid):
    """The 64-bit words of a process's private pages that are in use."""
    numpy = need("numpy")
    with open(f"/proc/{pid}/pagemap", "rb", 0) as pages, open(f"/proc/{pid}/mem", "rb", 0) as memory:
        for first, end in re.findall(r"(?m)^(\w+)-(\w+) rw-p \w+ 00:00", Path(f"/proc/{pid}/maps").read_text()):
            first, end = int(first, 16), int(end, 16)
            pages.seek(first // 4096 * 8)
            present = numpy.frombuffer(pages.read((end - first) // 4096 * 8), numpy.uint64) >> 63
            for begin, stop in numpy.flatnonzero(numpy.diff(present.astype(int), prepend=0, append=0)).reshape(-1, 2).tolist():
                with contextlib.suppress(OSError):
                    memory.seek(first + begin * 4096)
                    yield numpy.frombuffer(memory.read((stop - begin) * 4096), numpy.uint64)


def words_in_file(content):
    """Every run of 48 bits, and every varint of seven bytes, plain or zigzag."""
    numpy = need("numpy")
    content = content.rstrip(b"\0") + bytes(16)
    words = numpy.ndarray(len(content) - 7, numpy.uint64, content, strides=1)
    varints = sum((words >> 8 * at & 127) << 7 * at for at in range(7))
    yield from (varints, varints >> 1, *(words >> shift & (1 << 48) - 1 for shift in range(8)))


def values_in(source, values):
    """Those of the values, which all have 48 bits, that a process or some files have."""
    numpy = need("numpy")
    found = words_in_memory(source) if isinstance(source, int) else (words for _, content in contents(source) for words in words_in_file(content))
    sieve, low = numpy.zeros(1 << 24, bool), (1 << 24) - 1
    sieve[values & low] = True
    return {word for words in found for word in words[sieve[words & low]].tolist()} & set(values.ravel().tolist())


def is_noise(content):
    """Pearson's test of its bytes, which noise fails once in a billion times."""
    counts, mean = Counter(content), len(content) / 256
    return sum((counts[byte] - mean) ** 2 / mean for byte in range(256)) < 430


@scenario(14, "--grace-seconds", 3600)
def privacy(n):
    """Every peer's disk and memory are searched for the values of known rows, through appends, retries, queries with peers out, and repair."""
    numpy, columns = need("numpy"), ["a", "b", "c", "d"]
    Administrator(n.run, "definer", []).define(
        f"CREATE TABLE IF NOT EXISTS secrets ({', '.join([f'{name} BIGINT' for name in columns] + [f'FAMILY ({name})' for name in columns])})")
    rows = [[n.rng.randrange(1 << 47, 1 << 48) for _ in columns] for _ in range(1500)]
    values, seen = numpy.array(rows, numpy.uint64), {"disk": defaultdict(set), "memory": defaultdict(set)}

    def search(place, peers):
        sources = [n.cluster.processes[peer].pid if place == "memory" else n.cluster.files(peer) for peer in peers]
        with ProcessPoolExecutor(4) as pool:  # in a thread it would wait for the clients' at every step
            for peer, found in zip(peers, pool.map(values_in, sources, itertools.repeat(values))):
                seen[place][peer] |= found

    def complete(peer):
        return sum(set(row) <= seen["disk"][peer] | seen["memory"][peer] for row in rows)

    receivers, at = n.some(2), 0
    for sequence, size in enumerate([1] * 30 + [7] * 10 + [700] * 2, 1):
        path, body = f"/v1/tables/secrets/rows?producer=secrets&sequence={sequence}", tables.csv(columns, rows[at:(at := at + size)])
        n.client.send("order", path, body, receivers[0], hang_up=True)
        n.settle(path, body, receivers[1])
        if sequence == 35:
            search("disk", n.everyone())
    search("memory", n.everyone())
    search("disk", n.everyone())
    n.expect(judge.UNTESTED, "whether the search finds each value of a one-row append on some disk",
             {value for row in rows[:30] for value in row} <= set().union(*seen["disk"].values()), True)
    n.log("note", complete_at_the_receivers=[*map(complete, receivers)])
    for peer in receivers:
        seen["memory"][peer].clear()
    n.kill(receivers)  # only they may have had whole records
    n.mend(repaired=True)

    # No group is of one row, and no expression names every family.
    questions = [f"SELECT {w} % 3, sum({x} % 1000 * ({y} % 1000)), count(*) FROM secrets WHERE {z} % 5 > 0 GROUP BY 1"
                 for w, x, y, z in itertools.permutations(columns) if x < y]
    questions += [f"SELECT count(*) FROM secrets WHERE {x} + {y} > {z}" for x, y, z in itertools.combinations(columns, 3)]
    stashes = {}
    for fault in n.rounds(n.kill, n.pause, n.wipe, n.isolate, at_least=4):
        for faulty in (False, True):
            if faulty:
                fault(n.some(n.rng.randint(2, 4)))
            for sql in questions:
                n.client.send("order", "/v1/sql", {"sql": sql, "timeout_ms": 4000, **n.rng.choice(({}, {"route": "rebuilt"}))})
            search("memory", n.healthy())
        stashes |= dict(contents(file for peer in n.everyone() for file in n.cluster.directory(peer).glob("mirrors/*")))
        n.mend(repaired=True)
        search("memory", n.everyone())
        search("disk", n.everyone())
    n.log("note", values_in_memory={peer: len(found) for peer, found in seen["memory"].items()}, stashes=len(stashes))
    n.expect(judge.UNTESTED, "whether the search finds over a family's worth of values in some memory", max(map(len, seen["memory"].values())) > len(rows), True)
    n.expect(judge.PRIVACY, "complete records, by peer", {peer: complete(peer) for peer in n.everyone() if complete(peer)}, {})

    # A small stripe's mirror is too short for the test, so each peer's are also tested end to end, without the 24 bytes that name their owner.
    joined = {folder: b"".join(content[24:] for file, content in stashes.items() if file.parent == folder) for folder in {file.parent for file in stashes}}
    stashes = {file: content for file, content in (stashes | joined).items() if len(content) > 2000}
    sealed = [content for _, content in contents(n.cluster.directory("p0").glob("fragments/*")) if len(content) > 2000]
    n.expect(judge.UNTESTED, "whether there are mirrors, and fragments that are told from noise", [bool(stashes), not all(map(is_noise, sealed))], [True, True])
    n.expect(judge.STASH, "mirrors that are not noise", [str(file) for file, content in stashes.items() if not is_noise(content)][:3], [])
