"""`shardcount host`: the same command on several machines, which here are loopback addresses."""
import contextlib
import json
import os
import random
import secrets
import signal
import subprocess

from cluster import PATIENCE, Cluster, eventually

MACHINES, PEERS = 14, 2
TOTAL = "SELECT count(*), sum(n) FROM spread"


class Fleet(contextlib.ExitStack):
    def __init__(self, binary, directory):
        super().__init__()
        self.binary, self.directory, self.hosts = binary, directory, {}
        self.subnet = f"127.{random.randrange(100, 250)}.{random.randrange(250)}"
        self.secrets = {"SHARDCOUNT_JOIN_TOKEN": secrets.token_hex(16), "SHARDCOUNT_TOKEN": secrets.token_hex(16)}

    def start(self, machine, *flags, **secrets):
        argv = [self.binary, "host", "--dir", self.directory / str(machine), "--seed", f"{self.subnet}.1:7399",
                "--address", f"{self.subnet}.{machine + 1}", "--machines", MACHINES, "--peers", PEERS, *flags]
        self.description(machine).unlink(missing_ok=True)
        host = subprocess.Popen(list(map(str, argv)), env=os.environ | self.secrets | secrets, stderr=subprocess.PIPE, text=True)
        self.callback(host.communicate, timeout=PATIENCE)
        self.callback(host.terminate)
        self.hosts[machine] = host

    def stop(self, machine):
        self.hosts[machine].send_signal(signal.SIGTERM)
        self.hosts[machine].wait(PATIENCE)

    def description(self, machine):
        return self.directory / str(machine) / "cluster.json"

    def client(self, machines):
        eventually(lambda: all(self.description(machine).exists() for machine in machines), "every cluster.json")
        descriptions = [json.loads(self.description(machine).read_text()) for machine in machines]
        cluster = Cluster(self.binary, self.directory)
        cluster.token, cluster.peers = self.secrets["SHARDCOUNT_TOKEN"], [peer for it in descriptions for peer in it["peers"]]
        return cluster


def test_machines_found_join_and_return_with_one_token_until_it_expires(binary, tmp_path):
    with Fleet(binary, tmp_path) as fleet:
        fleet.start(20, SHARDCOUNT_JOIN_TOKEN=secrets.token_hex(16))
        for machine in reversed(range(MACHINES)):
            fleet.start(machine)
        cluster = fleet.client(range(MACHINES))
        eventually(lambda: cluster.ask("CREATE TABLE IF NOT EXISTS spread (n BIGINT, word VARCHAR)"), "the table")
        cluster.deliver("spread", "n,word\n" + "".join(f"{n},w{n}\n" for n in range(100)))
        machine_of = {peer["id"]: peer["http"].split(":")[0] for peer in cluster.peers}
        status = eventually(cluster.status, "the status")
        assert len(machine_of) == status["peers"]["total"] == MACHINES * PEERS
        assert len({machine_of[voter] for voter in status["catalog"]["voters"]}) == 13
        assert status["stripes"]["total"] and not status["stripes"]["crowded"]

        fleet.start(MACHINES)
        assert eventually(lambda: fleet.client([MACHINES]).rows(TOTAL), "a latecomer's answer") == [[100, 4950]]

        # The founder comes back with the same peers, and with another token, which lasts no time.
        brief = {"SHARDCOUNT_JOIN_TOKEN": secrets.token_hex(16)}
        fleet.stop(0)
        fleet.start(0, "--join-seconds", 0, **brief)
        founder = fleet.client([0])
        assert [peer["id"] for peer in founder.peers] == [peer["id"] for peer in cluster.peers[:PEERS]]
        assert eventually(lambda: founder.rows(TOTAL), "the founder's answer") == [[100, 4950]]
        fleet.start(21, **brief)
        assert fleet.hosts[21].wait(PATIENCE) and "expired" in fleet.hosts[21].stderr.read()

        assert fleet.hosts[20].poll() is None, "the one with a wrong token should still be asking"
        assert not any((tmp_path / machine / "config").exists() for machine in ("20", "21"))
        assert eventually(founder.status, "the status")["peers"]["total"] == (MACHINES + 1) * PEERS

    # All were given the administrator's token (bug 3060).
    token = fleet.secrets["SHARDCOUNT_TOKEN"].encode()
    keepers = {str(file.relative_to(tmp_path)) for file in tmp_path.rglob("*") if file.is_file() and token in file.read_bytes()}
    assert keepers == {"0/cluster.json", "0/config/root-token.json"}
