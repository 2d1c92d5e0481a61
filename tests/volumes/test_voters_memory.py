"""Promise 58: a voter keeps to its memory, however many stripes there are. Here the memory is a quarter of the default."""
import subprocess
from pathlib import Path

from cluster import eventually
from known_issues import open_bug

MEMORY_MIB, PEERS = 64, 28
STRIPES = 10_000_000  # a quarter of Larchmont's in nine years


@open_bug(1089, every_time=False)
def test_the_voters_of_a_fleet_keep_to_their_memory(start_cluster, binary):
    cluster = start_cluster(peers=PEERS, flags=["--cell-size", PEERS // 2, "--threads", 1, "--memory-mib", MEMORY_MIB])
    for table in "traffic", "errors":
        cluster.ask(f"CREATE TABLE {table} (ts TIMESTAMP NOT NULL, a INT, b INT, c INT)")
    eventually(lambda: cluster.status()["catalog"]["complete"], "all voters")
    voters = [int(name[1:]) for name in cluster.status()["catalog"]["voters"]]
    cluster.kill(*range(PEERS))
    files = [cluster.directory / f"config/p{voter}.json" for voter in voters]
    subprocess.run([Path(binary).parent / "examples/fleet", "fill", str(STRIPES), "0", *files], check=True)
    cluster.restart(*range(PEERS))
    assert max(cluster.memory_mib(voter, "RssAnon") for voter in voters) <= MEMORY_MIB
