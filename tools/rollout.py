#!/usr/bin/env python3
"""Restarts all peers of a crowd in batches, or takes a zone out, under the benchmark's appends and queries.

    tools/rollout.py target/release/shardcount rollout zone-off zone-frozen      # 1,000 peers: 12 cores and 18 GB of memory
    tools/rollout.py target/release/shardcount rollout --peers 210 --seconds 100

The cluster is that of crowd.py, with the usual grace period and larger stripes, and each twelfth of its peers is a zone. Each step is one run of
`bench`, which checks every answer. It fails if a query fails, a wait is over 5 s, the step outlasts the load, or a fragment from before
the step is copied or rebuilt. Only whole stripes that move once the step has ended are let pass: the appends alone unbalance so small a
cluster within a minute, and `calm` has those moves too.
"""
import argparse
import json
import os
import select
import signal
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Callable
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "tests"))
from cluster import Cluster, eventually
from crowd import WARM_UP, Crowd

# With these stripes a cell gets no further home for 8 minutes of appends. One would set off rebalancing, which counts as copying here.
DEV_FLAGS = "--stripe-rows 33000 --scrub-seconds 86400 --grace-seconds 900 --stash-mib 1".split()
ZONES, LONGEST_MS, REBALANCE_AFTER, WIDTH = 12, 5000, 12, 14
# With its inode, since one that is rebuilt in place keeps its path.
Fragment = tuple[Path, int]


class Operator:
    def __init__(self, crowd: Crowd) -> None:
        self.crowd, self.cluster, self.arguments = crowd, crowd.cluster, crowd.arguments

    def zone_of(self, peer: int) -> int:
        return peer * ZONES // len(self.cluster.peers)

    def name_zones(self) -> None:
        self.cluster.command("zones", *(f"p{peer}=zone-{self.zone_of(peer)}" for peer in self.cluster.healthy()))

    def await_rest(self) -> None:
        def is_at_rest() -> bool:
            status = self.cluster.status()
            return not status["stripes"]["degraded"] and not status["stripes"]["moving"] and all(zone["can_be_lost"] for zone in status["zones"])

        eventually(is_at_rest, "a whole cluster in which nothing moves", every=2)

    def await_even_shares(self) -> None:
        """A load leaves some rebalancing to do, which begins only after a while. It must not be counted against a restart."""
        while True:
            self.await_rest()
            before = self.fragments()
            time.sleep(REBALANCE_AFTER)
            print(f"{(copied := self.copies_since(before).total())} fragments were copied with nothing going on", flush=True)
            if not copied:
                return

    def batches(self, only: list[int]) -> list[list[int]]:
        said = self.cluster.command("batches", "--wait", "--json", *(f"p{peer}" for peer in only))
        return [[int(peer["id"][1:]) for peer in batch] for batch in json.JSONDecoder().raw_decode(said)[0]["batches"]]

    def calm(self) -> None:
        """To compare with."""
        time.sleep(self.arguments.zone_seconds)

    def rollout(self) -> None:
        left, sizes = self.cluster.healthy(), []
        while left:
            batch, *later = self.batches(left)
            self.restart(batch)
            left = [peer for peers in later for peer in peers]
            sizes.append(len(batch))
        print(f"{len(sizes)} batches of {sizes}")

    def restart(self, batch: list[int]) -> None:
        began, ends = time.monotonic(), [os.pidfd_open(self.cluster.peers[peer]["pid"]) for peer in batch]
        for peer in batch:
            self.cluster.signal(peer, signal.SIGTERM)
        self.cluster.dead |= set(batch)
        eventually(lambda: len(select.select(ends, [], [], 0)[0]) == len(ends), "the batch to stop")
        for end in ends:
            os.close(end)
        stopped = time.monotonic()
        time.sleep(self.arguments.down_seconds)
        self.start(batch)
        print(f"{len(batch)} peers stopped in {stopped - began:.1f} s, and were ready {time.monotonic() - stopped:.1f} s later", flush=True)

    def start(self, peers: list[int]) -> None:
        self.cluster.restart(*peers, wait=False)
        for peer in peers:
            eventually(lambda peer=peer: self.cluster.request("/v1/ready", peer=peer) == {}, f"p{peer} to be ready")

    def peers_beside(self, peer: int) -> list[int]:
        return [other for other in self.cluster.healthy() if self.zone_of(other) == self.zone_of(peer)]

    def zone_off(self) -> None:
        """That of the seeds, and of all the first voters."""
        self.cluster.kill(*(zone := self.peers_beside(0)))
        time.sleep(self.arguments.zone_seconds)
        self.start(zone)

    def zone_frozen(self) -> None:
        """The leader's. To the others that is as if it were cut off."""
        with self.cluster.while_frozen(*self.peers_beside(int(self.cluster.status()["catalog"]["leader"][1:]))):
            time.sleep(self.arguments.zone_seconds)

    def fragments(self) -> set[Fragment]:
        folders = filter(Path.exists, (Path(peer["dir"], "fragments") for peer in self.cluster.peers))
        return {(Path(file), file.inode()) for folder in folders for file in os.scandir(folder) if file.name[0].isdigit()}

    def copies_since(self, before: set[Fragment]) -> Counter[str]:
        """For each stripe that was whole then."""
        stripes = {name for name, count in Counter(file.name for file, _ in before).items() if count >= WIDTH}
        return Counter(file.name for file, _ in self.fragments() - before if file.name in stripes)

    def under_load(self, step: Callable[[], None], seconds: int) -> bool:
        print(f"\n== {step.__name__}", flush=True)
        self.await_even_shares()
        self.arguments.seconds, before = seconds, self.fragments()
        run = self.crowd.ask("--settle-limit", 0)
        time.sleep(2 * WARM_UP)
        began = time.monotonic()
        try:
            step()
        except BaseException:
            run.kill()
            raise
        took, during, report = time.monotonic() - began, self.copies_since(before), self.crowd.report(run)
        self.await_rest()
        copies, queries = self.copies_since(before), report["queries"]
        copied = sum(count for stripe, count in copies.items() if stripe in during or count % WIDTH)
        for name, counts in {"during the step": during, "afterwards": copies - during}.items():
            print(f"stripes with so many fragments copied {name}:", dict(Counter(counts.values())))
        failed = sum(query["verdict"] not in ("right", "unlucky") for query in queries + report["closing_counts"])
        longest = [max(query["ended_ms"] for query in queries), report["appends"]["waits"]["max"] or float("inf")]
        is_covered = took + WARM_UP < seconds
        passed = is_covered and not (failed or copied or run.returncode) and max(longest) <= LONGEST_MS
        print(f"{'PASS' if passed else 'FAIL'} {step.__name__} in {took:.0f} s{'' if is_covered else ', which outlasted the load'}: "
              f"{failed} of {len(queries)} queries failed or were wrong; the longest took {longest[0]:.0f} ms, and the longest append "
              f"{longest[1]:.0f} ms; {copied} of {len(before)} fragments were copied, and {copies.total() - copied} evened out afterwards",
              flush=True)
        return bool(passed)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary", type=lambda path: Path(path).resolve())
    parser.add_argument("steps", nargs="+", choices=["calm", "rollout", "zone-off", "zone-frozen"])
    parser.add_argument("--peers", type=int, default=1000)
    parser.add_argument("--rate", type=int, default=20_000, help="queries an hour")
    parser.add_argument("--seconds", type=int, default=240, help="of load, within which a rollout must end")
    parser.add_argument("--down-seconds", type=float, default=5, help="for which each batch stays away")
    parser.add_argument("--zone-seconds", type=int, default=20, help="for which a zone is out")
    parser.add_argument("--unnamed", action="store_true", help="name no zones, and leave the cluster to guess them")
    parser.add_argument("--seed", type=int, default=7)
    parser.add_argument("--dir", type=Path, help="keep the cluster here, so that a later run need not load")
    arguments = parser.parse_args()
    seconds = {"rollout": arguments.seconds}
    with tempfile.TemporaryDirectory() as scratch:
        directory = arguments.dir or Path(scratch)
        with Cluster(arguments.binary, directory, peers=arguments.peers, flags=DEV_FLAGS) as cluster:
            for peer in cluster.peers:
                peer["argv"][:0] = ["sh", "-c", 'exec "$@" 2>>"$0"', directory / f"logs/{peer['id']}.log"]
            operator = Operator(Crowd(cluster, arguments))
            if not arguments.unnamed:
                operator.name_zones()
            if not (directory / "bench.ledger").exists():
                operator.crowd.load()
            passed = [operator.under_load(getattr(operator, step.replace("-", "_")), seconds.get(step, arguments.zone_seconds + 20))
                      for step in arguments.steps]
    sys.exit(not all(passed))


if __name__ == "__main__":
    main()
