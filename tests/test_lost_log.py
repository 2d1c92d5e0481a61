"""`recover` goes back to an older log, while the peers' disks hold what came of the entries that were lost."""
import contextlib
import itertools
import re
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster import NO_DETOURS, TRANSIENT, Refused, eventually, refused

ROWS = 40
CENSUS = "SELECT batch, count(*), min(tag), max(tag) FROM t WHERE n >= 0 GROUP BY batch"


class Ledger:
    """Appends numbered batches, each with a label of its own, and remembers what was acknowledged."""

    def __init__(self, cluster):
        self.cluster, self.numbers, self.acks, self.unanswered = cluster, itertools.count(), {}, set()
        cluster.ask("CREATE TABLE t (batch INT, n INT, tag VARCHAR)")

    def append(self):
        batch = next(self.numbers)
        body = "batch,n,tag\n" + "".join(f"{batch},{n},tag {batch // 8}\n" for n in range(ROWS))
        try:
            self.acks[batch] = self.cluster.append("t", body)["snapshot"]
        except (Refused, OSError) as error:
            assert getattr(error, "code", "timeout") in TRANSIENT, error
            self.unanswered.add(batch)

    def fill(self, batches):
        wanted = len(self.acks) + batches
        while len(self.acks) < wanted:
            eventually(lambda before=len(self.acks): self.append() or len(self.acks) > before, "an acknowledgement")

    @contextlib.contextmanager
    def under_load(self):
        stop = threading.Event()

        def load():
            while not stop.wait(0.02):
                self.append()

        with ThreadPoolExecutor() as pool:
            loads = [pool.submit(load) for _ in range(4)]
            try:
                yield
            finally:
                stop.set()
        for load in loads:
            load.result()

    def forget_after(self, kept):
        """Returns the snapshots that were lost."""
        lost = [snapshot for snapshot in self.acks.values() if snapshot > kept]
        self.acks = {batch: snapshot for batch, snapshot in self.acks.items() if snapshot <= kept}
        return lost

    def check(self):
        rows = eventually(lambda: self.cluster.rows(CENSUS), "an answer")
        assert {row[0] for row in rows} - self.unanswered == set(self.acks)
        assert all(rest == [ROWS, f"tag {batch // 8}", f"tag {batch // 8}"] for batch, *rest in rows)


def voters_of(cluster):
    return [int(voter[1:]) for voter in cluster.status()["catalog"]["voters"]]


def wipe_catalogs(cluster, peers):
    for peer in peers:
        shutil.rmtree(Path(cluster.peers[peer]["dir"]) / "catalog")


def restart_without_linger(cluster, peers):
    """They then delete a fragment as soon as it has moved away, and not minutes later."""
    cluster.kill(*peers)
    for peer in peers:
        argv = cluster.peers[peer]["argv"]
        file = Path(argv[argv.index("--config") + 1])
        file.write_text(re.sub(r'"linger_ms": *\d+', '"linger_ms": 0', file.read_text()))
    cluster.restart(*peers)
    cluster.await_whole()


def recover(cluster, started):
    """Returns the snapshot that was kept."""
    eventually(lambda: all(cluster.listens(peer) for peer in started), "the voters to start")
    return eventually(lambda: cluster.request("/v1/catalog/recover", "{}", peer=started[0]), "recovery")["kept"]


def copy_logs(cluster, voters):
    logs = {}
    for peer in voters:
        with cluster.while_frozen(peer):
            logs |= {file: file.read_bytes() for file in Path(cluster.peers[peer]["dir"]).glob("catalog/*")}
    return logs


def go_back_to(cluster, voters, old_logs):
    """Recovers from the old logs of the first four voters. Returns the snapshot that was kept."""
    cluster.kill(*voters)
    wipe_catalogs(cluster, voters[4:])
    for file, content in old_logs.items():
        file.write_bytes(content)
    cluster.restart(*voters, wait=False)
    return recover(cluster, voters)


def test_rows_up_to_the_kept_snapshot_and_all_later_ones_stay_readable(start_cluster):
    cluster = start_cluster(peers=42, flags=["--stripe-rows", 4000])
    ledger, voters = Ledger(cluster), voters_of(cluster)
    with ledger.under_load():
        eventually(lambda: len(ledger.acks) > 150, "a first load")
        cluster.kill(*voters[:4])
        time.sleep(5)
        cluster.kill(*voters[4:])
    wipe_catalogs(cluster, voters[4:])
    cluster.restart(*voters, wait=False)
    lost = ledger.forget_after(recover(cluster, voters))
    assert lost, "the test must lose an end of the log"

    ledger.fill(100)
    ledger.check()
    assert refused(cluster.ask, CENSUS, snapshot=lost[0]).code == "unknown_snapshot"
    cluster.await_whole()


def test_stripes_that_were_sealed_and_moved_in_the_lost_end_come_back_and_can_be_repaired(start_cluster):
    cluster = start_cluster(peers=20, flags=["--stripe-rows", 30 * ROWS])
    ledger, voters = Ledger(cluster), voters_of(cluster)
    leaving = [peer for peer in range(20) if peer not in voters][:6]
    restart_without_linger(cluster, leaving)
    ledger.fill(80)
    old_logs = copy_logs(cluster, voters[:4])

    ledger.fill(80)
    for peer in leaving:
        cluster.request(f"/v1/peers/p{peer}/drain", "")
    fragments = lambda: [file for peer in leaving for file in Path(cluster.peers[peer]["dir"]).glob("fragments/*")]
    eventually(lambda: cluster.request(f"/v1/peers/p{leaving[-1]}/drain", "")["stripes"] == 0, "a drained peer")
    eventually(lambda: not fragments(), "the drained peers to delete their fragments")
    assert sorted(voters_of(cluster)) == sorted(voters)
    assert ledger.forget_after(go_back_to(cluster, voters, old_logs))

    ledger.fill(40)
    cluster.await_whole()
    ledger.check()
    cluster.kill(0, 5, 10, 15)
    cluster.restart(0, 5, 10, 15, empty=True)
    cluster.await_whole()
    cluster.kill(1, 6, 11, 16)
    ledger.check()


def erasures(cluster):
    """How often a peer has been told to erase a slot, as the last resort of repair does before it gives another."""
    metrics = eventually(lambda: "".join(cluster.request("/metrics", peer=peer) for peer in cluster.healthy()), "every peer's metrics")
    return sum(map(int, re.findall(r'calls_total\{request="erase former slots"\} (\d+)', metrics)))


def heartbeats(cluster, peers):
    metrics = "".join(cluster.request("/metrics", peer=peer) for peer in peers)
    return sum(map(int, re.findall(r'calls_total\{request="peer.heartbeat"\} (\d+)', metrics)))


def test_a_peer_that_took_a_slot_in_the_lost_end_gets_no_other_but_as_a_last_resort(start_cluster):
    cluster = start_cluster(peers=15, flags=["--stripe-rows", 5 * ROWS, "--grace-seconds", 3600])
    ledger, voters = Ledger(cluster), voters_of(cluster)
    spare, first, second = cluster.most_dispensable(3)
    assert not {spare, first} & set(voters)
    order = lambda action, peer: eventually(lambda: cluster.request(f"/v1/peers/p{peer}/{action}", ""), "an order")
    folder = lambda peer: Path(cluster.peers[peer]["dir"], "fragments")
    held_by = lambda peer: {file.name: file.read_bytes() for file in folder(peer).glob("[0-9]*") if file.name in stripes}

    # A detour would give the spare peer a slot by right.
    eventually(lambda: not any(order("drain", spare).values()), "a cell of just 14")
    ledger.fill(40)
    eventually(lambda: not cluster.status()["stripes"]["unsealed"], "all members to seal all stripes")
    order("undrain", spare)
    stripes = {file.name for file in folder(first).glob("[0-9]*")}
    assert stripes and not held_by(spare)
    old_logs = copy_logs(cluster, voters[:4])

    eventually(lambda: order("drain", first)["stripes"] == 0, "a drained peer")
    taken = held_by(spare)
    assert taken.keys() == stripes
    # The spare peer is to learn of its slots from its disk.
    cluster.kill(*range(15))
    wipe_catalogs(cluster, voters[4:])
    for file, content in old_logs.items():
        file.write_bytes(content)
    cluster.restart(*set(range(15)) - {spare}, wait=False)
    recover(cluster, voters)
    # The failure detector orders the erasures, and its calls to itself are not counted. So another must have that duty first.
    eventually(lambda: heartbeats(cluster, cluster.healthy()), "a failure detector")
    cluster.restart(spare)
    cluster.await_whole()

    assert not erasures(cluster)
    eventually(lambda: order("drain", second)["stripes"] == 0, "the second drain")
    assert erasures(cluster), "the only spare peer has had another slot"
    assert held_by(spare).keys() == stripes and not set(taken.values()) & set(held_by(spare).values())
    assert held_by(first).keys() == stripes


def test_nor_does_one_whose_fragment_had_moved_on_again(start_cluster):
    cluster = start_cluster(peers=16, flags=["--stripe-rows", 5 * ROWS, *NO_DETOURS])
    ledger, voters = Ledger(cluster), voters_of(cluster)
    passing, spare, first, second = cluster.most_dispensable(4)
    restart_without_linger(cluster, [passing])
    order = lambda action, peer: eventually(lambda: cluster.request(f"/v1/peers/p{peer}/{action}", ""), "an order")
    drain = lambda peer: eventually(lambda: not any(order("drain", peer).values()), "a drained peer")
    stripes_at = lambda peer: {file.name for file in Path(cluster.peers[peer]["dir"]).glob("fragments/[0-9]*")}
    drain(passing), drain(spare)
    ledger.fill(40)
    kept = eventually(lambda: stripes_at(first), "a sealed stripe")
    old_logs = copy_logs(cluster, voters[:4])

    order("undrain", passing), drain(first)
    assert kept <= stripes_at(passing)
    order("undrain", spare), drain(passing)
    eventually(lambda: not stripes_at(passing), "its fragments to be deleted")
    go_back_to(cluster, voters, old_logs)

    order("undrain", passing)
    assert not erasures(cluster)
    eventually(lambda: order("drain", second)["stripes"] == 0, "the second drain")
    assert kept <= stripes_at(passing) and erasures(cluster)
