"""Scenarios of whole machines and whole sides: losses of power, machines with several peers, and `recover` beside voters that live."""
import fcntl
import os
import signal
import struct
import subprocess
import time
from pathlib import Path

import judge
import tables
from audit.cluster import Stuck, poll
from audit.history import field, outcome
from nemesis import both_ways
from peers import number
from scenarios import UNREPEATED, remove_for_good, scenario
from workload import PATIENCE, Producer

EXT4_IOC_SHUTDOWN, NO_LOG_FLUSH = 0x8004587D, 2
MACHINES = 18


def mount(cluster, peer):
    """Nothing reaches this disk in a run's time unless it is synced. Another run may be offered the same loop device."""
    command = ["mount", "-o", "loop,data=writeback,noauto_da_alloc,commit=600", f"/dev/shm/{peer}.ext4", cluster.directory(peer)]
    if not poll(lambda: subprocess.run(command, capture_output=True).returncode == 0, 20):
        raise Stuck("no loop device could be had")


def give_disks(cluster):
    for peer in cluster.peers:
        cluster.directory(peer).mkdir(parents=True)
        with open(image := Path(f"/dev/shm/{peer}.ext4"), "wb") as file:
            file.truncate(512 << 20)
        subprocess.run(["mkfs.ext4", "-q", "-b", "4096", "-m", "0", image], check=True)
        mount(cluster, peer)


def cut_power(n, peers):
    """The peers die, and their file systems forget whatever was not synced."""
    n.impair("power", peers)
    n.cluster.send(peers, signal.SIGSTOP)
    for peer in peers:
        directory = os.open(n.cluster.directory(peer), os.O_RDONLY)
        fcntl.ioctl(directory, EXT4_IOC_SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
        os.close(directory)
    n.kill(peers)
    for peer in peers:
        if not poll(lambda: subprocess.run(["umount", n.cluster.directory(peer)], capture_output=True).returncode == 0, 20):
            raise Stuck("a disk could not be unmounted")
        mount(n.cluster, peer)


@scenario(20, prepare=give_disks)
def power(n):
    """Power fails on real file systems: for some or all, during slow syncs, just after a crash, while starting, and with four disks lost."""
    for kind in n.rounds("some", "four disks", "slow syncs", "after a crash", "while starting", at_least=5):
        n.rest(3, 6)
        lost = n.some(4) if kind in ("four disks", "slow syncs", "while starting") else []
        if kind == "slow syncs":
            n.drag(n.everyone(), sync_ms=150)
            n.rest(2, 3)
        elif kind == "after a crash":  # what was written and never synced is then read back, and may pass for durable
            n.kill(crashed := n.some(10))
            n.start(crashed)
            n.rest(1, 6)
        cut_power(n, n.some(n.rng.randint(5, 15)) if kind == "some" else n.everyone())
        n.wipe(lost)  # in the same instant, so that each of the other ten must have its piece
        for _ in range(2 if kind == "while starting" else 0):
            n.start(n.everyone())
            n.rest(0.5, 4)
            cut_power(n, n.everyone())
        n.mend(repaired=True)
        n.read_everything()
        n.append()


def share_machines(cluster):
    for peer in cluster.peers:
        cluster.configure(peer, peer=cluster.settings(peer) | {"domain": f"machine{number(peer) % MACHINES}"})


@scenario(2 * MACHINES, "--grace-seconds", 3600, prepare=share_machines)
def machines(n):
    """Each of 18 machines runs two peers. Four are slow or away for a while, and then four others are lost with all their disks."""
    def on(chosen):
        return [peer for peer in n.everyone() if number(peer) % MACHINES in chosen]

    for fault in n.rounds(n.drag, n.pause, n.kill, at_least=3):
        chosen = n.rng.sample(range(MACHINES), 8)
        fault(on(chosen[:4]))
        n.rest(4, 12)
        n.must_serve()
        n.mend(repaired=True)
        voters = n.voters()
        n.expect(judge.MACHINES, f"the machines of {voters}", len({number(voter) % MACHINES for voter in voters}), len(voters))
        n.wipe(on(chosen[4:]))
        n.read_everything()
        n.must_serve()
        n.mend(repaired=True)


def old_side(n):
    """Enough voters for a commit and enough peers for an append, but under half of 30."""
    quorum, rest = n.quorum_and_rest()
    return quorum + n.some(14 - len(quorum), but=quorum + rest)


def try_to_recover(n, peers):
    """It may refuse, where it cannot be sure that the old voters have stopped. Returns whether it succeeded."""
    def succeeds():
        event = n.client.send("order", "/v1/catalog/recover", {}, n.rng.choice(peers), timeout=PATIENCE, recovers=True)
        replies.append((outcome(event), field(event, "body", "error", "message") or ""))
        return outcome(event) == "ok"

    replies = []
    recovered = poll(succeeds, 20, every=2)
    n.log("note", recovered=recovered, replies=sorted(set(replies)))
    n.expect(judge.RECOVER, f"whether `recover` succeeded, or said that too few peers answer: {replies[-1]}",
             recovered or any("over half of the peers" in message for _, message in replies), True)
    n.expect(judge.ERRORS, "other errors of `recover`", sorted({code for code, _ in replies} - {"ok", "bad_request", *judge.TRANSIENT}), [])
    return recovered


def serve_both_sides(n, old):
    """Whatever either side answers or acknowledges is judged like all else."""
    loyalist, until = Producer(n.run, "loyalist", "logs", (1, 9), 0, producer=None), time.monotonic() + 30
    while time.monotonic() < until:
        for side in (n.everyone(old), old):
            loyalist.appends(n.rng.choice(side))
            n.client.ask(tables.CENSUS, "logs", n.rng.choice(side), timeout=2)
            n.client.ask("SELECT 1", peer=n.rng.choice(side), timeout=2)  # which needs no stripe, and names a snapshot


def reunite(n):
    n.mend(repaired=True)
    n.must_serve()


def recover_after_departures(n, witnesses_disks):
    n.rest(6, 8)
    old, voters = old_side(n), n.voters()
    others = sorted(n.everyone(old), key=lambda peer: peer not in voters)
    early, witnesses = others[:8], others[8:]
    n.save_disks(witnesses)
    n.kill(early)
    n.status(lambda status: len(status["peers"]["down"]) >= len(early), judge.STATUS, "the peers to be missed")
    n.rest(6, 9)
    n.isolate(old)
    n.kill(witnesses)
    for peer in witnesses if witnesses_disks == "old" else ():
        n.cluster.replace_disk(peer, old=True, part="catalog")
    n.start(others)
    n.rest(7, 8)
    try_to_recover(n, others)
    serve_both_sides(n, old)
    reunite(n)


@scenario(30, "--grace-seconds", 3600, without=UNREPEATED)
def recover_after_restarts(n):
    """Eight peers go, and 14 of the rest are cut off with nine voters. The other 16 restart and are told to `recover`. Clients use both sides."""
    recover_after_departures(n, "own")


@scenario(30, "--grace-seconds", 3600, without=UNREPEATED)
def recover_after_rollbacks(n):
    """As `recover-after-restarts`, but those that saw the eight go have older catalog files."""
    recover_after_departures(n, "old")


def recover_without(n, old):
    n.isolate(old)
    n.rest(8, 9)
    n.order("/v1/catalog/recover", judge.RECOVER, recovers=True)
    n.append()


def cross_over(n, old, peers):
    """Stopped peers start on the old side of the cut."""
    n.cuts = []  # the new cut replaces the old in one step
    n.isolate(old + peers)
    n.start(peers)
    serve_both_sides(n, old + peers)
    reunite(n)


@scenario(30, "--grace-seconds", 3600, without=UNREPEATED)
def recover_and_forget(n):
    """After `recover`, four peers that took part start on old or empty disks, beside nine voters that were given up and still run."""
    n.rest(6, 8)
    old = old_side(n)
    n.save_disks(forgetful := n.some(4, but=old + n.voters()))
    recover_without(n, old)
    n.wipe(forgetful[:2], old=True)
    n.wipe(forgetful[2:])
    cross_over(n, old, forgetful)


@scenario(34, "--grace-seconds", 3600, without=UNREPEATED)
def recover_and_newcomers(n):
    """After `recover`, four peers that had been removed join the side of the nine voters that were given up, which then has over half."""
    for peer in (newcomers := n.some(4, but=n.voters())):
        remove_for_good(n, peer)
        n.cluster.replace_disk(peer, old=False)
    n.rest(6, 8)
    recover_without(n, old := old_side(n))
    n.run.gone -= set(newcomers)
    cross_over(n, old, newcomers)


@scenario(30, "--grace-seconds", 3600, without=UNREPEATED)
def recover_with_a_twin(n):
    """The cluster is cut in half. One peer of the nine voters' side is started again on the other, which is told to `recover`."""
    n.rest(6, 8)
    old = old_side(n)
    old += n.some(1, but=old + n.voters())
    n.run.gone |= {f"p{len(n.cluster.peers)}"}  # no client is sent to it
    twin, others = n.cluster.add_double(old[-1]), n.everyone(old)
    n.cut(old, both_ways(old, [*others, twin]))
    n.cluster.start([twin])
    n.rest(8, 9)
    try_to_recover(n, others)
    serve_both_sides(n, old)
    n.cluster.kill([twin])
    n.kill(old[-1:])
    reunite(n)
