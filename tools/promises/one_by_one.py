"""Scenarios in which the previous release gives way to the binary under test, peer by peer and under load."""
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from forced import NEW, metric
from keepsakes import Keepsakes
from nemesis import Nemesis
from restoring import scenario
from scenarios import DAY

from audit.cluster import request
from audit.history import field, outcome

ONE_BY_ONE = "56 upgrades one by one"
SHAPES = Path(__file__).resolve().parents[2] / "crates/format/shapes"
# By the version that brought them.
FILES = {4: ["receipt*/*", "recovery/reported"], NEW: ["mirrors/*"]}
MESSAGES = {4: ["catalog.is_being_restored", "peer.tell_receipts", "peer.vouch", "peer.write_receipt", "rebuild.add_tags", "rebuild.check_labels"],
            NEW: [file.stem for file in SHAPES.glob("draft/messages/*") if not (SHAPES / "released/messages" / file.name).exists()]}


def floor(n: Nemesis) -> int:
    """The floor, which is the first binary's version until the upgrade is finalized."""
    return int(field(n.settle("/v1/upgrade", None), "body", "floor"))


def later_than(old: int, by_version: dict[int, list[str]]) -> list[str]:
    return [name for version in range(old + 1, NEW + 1) for name in by_version[version]]


def replace(n: Nemesis, peers: list[str], binary: str) -> None:
    """Each as soon as the last is ready. While one of them is off, the leader is killed too."""
    def is_ready(peer: str) -> bool:
        return bool(request(n.cluster.peers[peer]["http"], None, "/v1/ready").get("status") == 200)

    with_the_leader = n.rng.choice(peers)
    for peer in peers:
        off = sorted({peer, n.voters()[0]}) if peer == with_the_leader else [peer]
        n.kill(off)
        n.cluster.binaries[peer] = binary
        n.mend(off)
        n.each(off, ONE_BY_ONE, "to be ready", is_ready)
    wanted = sum(n.cluster.binaries.get(peer, n.cluster.binary) != n.cluster.binary for peer in n.everyone())
    n.status(lambda status: sum(it["count"] for it in status["versions"]["binaries"] if it["version"] == NEW) == wanted,
             ONE_BY_ONE, f"{wanted} peers to be listed with the new binary")


def take_step(n: Nemesis, step: str, version: int) -> None:
    """The leader is killed while the request is on its way. Then the command is run until every peer has noted the step."""
    def all_have_noted() -> bool:
        argv = [n.run.options["binary"], "upgrade", step, "--cluster", n.cluster.home / "plan"]
        done = subprocess.run(argv, capture_output=True, text=True, timeout=120, check=False)
        return done.returncode == 0 and f"Version {version} is active" in done.stdout and "not noted" not in done.stdout

    leader = n.voters()[0]
    with ThreadPoolExecutor() as pool:
        pool.submit(request, n.cluster.peers[n.some(1, but=[leader])[0]]["http"], n.cluster.token, f"/v1/upgrade/{step}",
                    f'{{"version": {version}}}', timeout=30)
        n.rest(0, 0.06)
        n.kill([leader])
    n.mend([leader])
    n.run.require(ONE_BY_ONE, f"every peer to note the step {step}", all_have_noted)


def new_messages_sent(n: Nemesis, old: int) -> list[str]:
    """While a peer with the later binary starts and the cluster serves. Some messages are sent only after a start."""
    n.kill(restarted := [min(peer for peer, binary in n.cluster.binaries.items() if binary != n.cluster.binary)])
    names = [f'peer_calls_total{{request="{name}"}}' for name in later_than(old, MESSAGES)]
    before = {name: metric(n, name) for name in names}
    n.mend(restarted)
    n.must_serve()
    return [name for name in names if metric(n, name) - before[name]]


def new_files(n: Nemesis, old: int) -> list[str]:
    return [str(file) for pattern in later_than(old, FILES) for file in n.cluster.home.glob(f"data/*/{pattern}")]


def expect_only_released_messages(n: Nemesis) -> None:
    n.expect(ONE_BY_ONE, "the new messages that are sent", new_messages_sent(n, floor(n)), [])
    n.expect(ONE_BY_ONE, "the files of a new format", new_files(n, floor(n)), [])


def expect_refusal(n: Nemesis, step: str, version: int) -> None:
    n.expect(ONE_BY_ONE, f"{step} {version}", outcome(n.settle(f"/v1/upgrade/{step}", {"version": version})), "bad_request")


def start_old_binary(n: Nemesis, peer: str, why: str) -> None:
    argv = [n.cluster.binary, "peer", "--config", n.cluster.file(peer)]
    try:
        done = subprocess.run(argv, capture_output=True, text=True, timeout=60, check=False)
        ending = why if done.returncode == 1 and why in done.stderr else done.stderr[-400:]
    except subprocess.TimeoutExpired:
        ending = "it ran on"
    n.expect(ONE_BY_ONE, f"why the old binary ends at {peer}", ending, why)


def expect_old_binary_to_change_nothing(n: Nemesis, why: str) -> None:
    n.kill([peer := n.voters()[0]])
    before = {file: file.read_bytes() for file in n.cluster.files(peer)}
    start_old_binary(n, peer, why)
    n.expect(ONE_BY_ONE, f"{peer}'s files are as they were", {file: file.read_bytes() for file in n.cluster.files(peer)} == before, True)
    n.mend([peer])


@scenario(20, "--grace-seconds", 60, previous=True)
def one_by_one(n: Nemesis) -> None:
    """Half of the peers get the later binary and go back, and then all get it. Activate, revert, back, activate, finalize. The leader dies at each step."""
    old, new, before = n.cluster.binary, n.run.options["binary"], floor(n)
    n.rest(4, 6)
    n.quorum_and_rest()
    n.save_disks(copied := n.voters()[1:2])
    half = n.some(len(n.everyone()) // 2)
    replace(n, half, new)
    expect_refusal(n, "activate", NEW)
    expect_only_released_messages(n)
    replace(n, half, old)
    n.must_serve()
    replace(n, n.some(len(n.everyone())), new)
    expect_refusal(n, "finalize", NEW)
    expect_only_released_messages(n)

    take_step(n, "activate", NEW)
    n.must_serve()
    expect_old_binary_to_change_nothing(n, f"has activated version {NEW}")
    take_step(n, "revert", before)
    replace(n, voters := n.voters()[:5], old)
    expect_only_released_messages(n)
    replace(n, voters, new)

    take_step(n, "activate", NEW)
    take_step(n, "finalize", NEW)
    n.expect(ONE_BY_ONE, "the floor", floor(n), NEW)
    n.expect(ONE_BY_ONE, "a new message is sent", bool(new_messages_sent(n, before)), True)
    n.run.require(ONE_BY_ONE, "a file of a new format to be written", lambda: bool(new_files(n, before)))
    expect_refusal(n, "revert", before)
    expect_old_binary_to_change_nothing(n, f"has finalized version {NEW}")
    for is_old_disk in (True, False):
        n.wipe(copied, old=is_old_disk)
        start_old_binary(n, copied[0], f"has finalized version {NEW}")
        n.mend(copied, repaired=True)


@scenario(36, "--cell-size", 18, "--grace-seconds", 60, previous=True)
def one_by_one_in_cells(n: Nemesis) -> None:
    """As `one-by-one`, in two cells."""
    one_by_one(n)


@scenario(20, "--trash-seconds", DAY, previous=True)
def keepsakes_one_by_one(n: Nemesis) -> None:
    """What the previous release stored, its trash included, is read after the upgrade and the loss of four disks."""
    keepsakes = Keepsakes(n, version=floor(n))
    n.quorum_and_rest()
    replace(n, n.some(len(n.everyone())), n.run.options["binary"])
    take_step(n, "activate", NEW)
    take_step(n, "finalize", NEW)
    n.mend(repaired=True)
    n.wipe(n.some(4))
    keepsakes.check()
