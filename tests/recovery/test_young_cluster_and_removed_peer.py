"""Two faults that were suspected from the code, and do not show (bug 1120)."""
import json
import select
import shutil
import socket
import time
from pathlib import Path

from cluster import PATIENCE, eventually
from installation import Installation, Tally, install  # noqa: F401


class Young(Installation):
    def start(self):
        self.lay_out()
        self.restart(*range(len(self.peers)), wait=False)
        return self


def test_a_cluster_is_recovered_from_a_blackout_just_after_its_first_append(binary, tmp_path_factory):
    with Young(binary, tmp_path_factory.mktemp("plan"), 14) as cluster:
        tally, everyone = Tally(cluster), cluster.healthy()
        tally.add()
        cluster.kill(*everyone)
        lines = (line for log in (cluster.directory / "logs").iterdir() for line in log.read_text().splitlines())
        founding = next(line for line in lines if "founding the cluster" in line)
        voters = [peer for peer in everyone if f'"{cluster.machines[peer]}:' in founding]
        for voter in voters[1:6]:
            shutil.rmtree(Path(cluster.peers[voter]["dir"], "catalog"), ignore_errors=True)
        cluster.restart(*everyone, wait=False)
        eventually(lambda: all(map(cluster.listens, everyone)), "all to listen")
        assert cluster.request("/v1/catalog/recover", "{}", peer=voters[7])["kept"]
        later = Tally(cluster, "later")
        later.add()
        later.check()


def test_nobody_goes_on_dialling_a_removed_peer(install):
    cluster = install(17, flags=["--stripe-rows", 1000])
    tally = Tally(cluster)
    tally.add(500, 5)
    cluster.command("remove", "p16")
    cluster.kill(16)
    host, port = json.loads(cluster.file(16).read_text())["peer"]["listen"].split(":")
    with socket.create_server((host, int(port))) as heir:
        removed = dialled = time.monotonic()
        while time.monotonic() < dialled + 10:
            assert dialled < removed + PATIENCE
            tally.check()
            while select.select([heir], [], [], 0.05)[0]:
                heir.accept()[0].close()
                dialled = time.monotonic()
