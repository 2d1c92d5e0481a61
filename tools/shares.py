#!/usr/bin/env python3
"""How even the peers' shares are after a rough load, after a replacement, and after some peers have joined.

    tools/shares.py target/release/shardcount /tmp/shares --peers 140 --rows 6M --stripe-rows 3000

Small stripes make a modest load behave like a large one. During the load one peer has a slow link, and two others at a
time are frozen for 1 to 10 s.
"""
import argparse
import json
import random
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))
from cluster import Cluster  # noqa: E402

# Longer than a cell waits before it rebalances.
QUIET_SECONDS = 20


def load_roughly(cluster, rows):
    bench = [cluster.binary, "bench", "--cluster", cluster.directory / "cluster.json", "--rows", rows, "--queries", "0"]
    load, dice = subprocess.Popen([*bench, "--seed", "1", "--settle-limit", "1"]), random.Random(1)
    cluster.drag(20, round_trip_ms=100)
    while load.poll() is None:
        with cluster.while_frozen(*dice.sample(range(len(cluster.peers)), 2)):
            time.sleep(dice.uniform(1, 10))
    cluster.drag(20)


def join(cluster, number):
    invite = [cluster.binary, "invite", "--dir", cluster.directory, "--peers", "1"]
    where = ["--machine", f"127.0.7.{number + 1}", "--first-port", cluster.peers[0]["http"].split(":")[1]]
    environment = {"SHARDCOUNT_CLUSTER": str(cluster.directory), "SHARDCOUNT_TOKEN": cluster.token}
    token = subprocess.check_output([*invite, *where], env=environment, text=True).strip()
    return subprocess.Popen([cluster.binary, "join", token, "--dir", cluster.directory / f"new{number}"])


def report(cluster, when, limit):
    """Once nothing has moved for a while."""
    began = busy = time.monotonic()
    while time.monotonic() - busy < QUIET_SECONDS and time.monotonic() - began < limit:
        status = cluster.status()
        if status["stripes"]["moving"] or status["stripes"]["degraded"]:
            busy = time.monotonic()
        time.sleep(0.3)
    dirs = [Path(cluster.peers[peer]["dir"]) for peer in cluster.healthy()]
    dirs += cluster.directory.glob("new*/p[0-9]*")
    sizes = sorted(sum(file.stat().st_size for file in dir.glob("fragments/*")) for dir in dirs)
    mean = sum(sizes) / len(sizes)
    print(f"{when}: {len(sizes)} peers, fullest {sizes[-1] / mean:.2f}, emptiest {sizes[0] / mean:.2f} of the mean; "
          f"{status['groups']} groups, {status['stripes']['total']} stripes; busy for {busy - began:.0f} s", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary")
    parser.add_argument("dir", type=Path)
    parser.add_argument("--peers", type=int, default=140)
    parser.add_argument("--rows", default="6M")
    parser.add_argument("--stripe-rows", default=3000)
    parser.add_argument("--newcomers", type=int, default=14)
    parser.add_argument("--limit", type=int, default=300, help="seconds to wait for each rest")
    args = parser.parse_args()
    cluster = Cluster(args.binary, args.dir, args.peers, ["--drag", "--stripe-rows", args.stripe_rows])
    # Copies that have moved away would be counted for minutes.
    cluster.start().stop()
    for file in args.dir.glob("config/p*.json"):
        config = json.loads(file.read_text())
        config["peer"]["settings"]["linger_ms"] = 0
        file.write_text(json.dumps(config))
    newcomers = []
    with cluster:
        try:
            load_roughly(cluster, args.rows)
            report(cluster, "loaded", args.limit)
            cluster.kill(25)
            newcomers.append(join(cluster, 0))
            report(cluster, "one replaced", args.limit)
            newcomers += [join(cluster, 1 + number) for number in range(args.newcomers)]
            report(cluster, f"{args.newcomers} joined", args.limit)
        finally:
            for newcomer in newcomers:
                newcomer.terminate()
                newcomer.wait()


if __name__ == "__main__":
    main()
