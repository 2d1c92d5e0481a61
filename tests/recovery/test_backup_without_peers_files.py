"""A backup of each peer's `dir` and of the authority restores, though the peers' files went with their machines (bug 3004)."""
import contextlib
import json
import shutil
import subprocess

from cluster import PATIENCE, Cluster, eventually, own_address, program
from recovery.restoring import above_all, run_restore
from test_host import MACHINES, PEERS, Fleet

TOTAL = "SELECT count(*), sum(n) FROM t"


def load(cluster):
    eventually(lambda: cluster.ask("CREATE TABLE IF NOT EXISTS t (n INT, word VARCHAR)"), "a table")
    cluster.deliver("t", "n,word\n" + "".join(f"{n},w{n}\n" for n in range(100)))


def reissue(binary, *arguments):
    return subprocess.run([binary, "reissue", *map(str, arguments)], capture_output=True, text=True, timeout=PATIENCE, check=False)


def check_restored(cluster, peers):
    eventually(lambda: cluster.status()["peers"]["up"] == peers, "all peers")
    cluster.deliver("t", "n,word\n50,later\n")
    assert eventually(lambda: cluster.rows(TOTAL), "an answer") == [[101, 5000]]


def test_five_peers_get_new_files_at_other_addresses(start_cluster, tmp_path):
    cluster, lost = start_cluster(), range(9, 14)
    load(cluster)
    after = above_all(cluster)
    cluster.kill(*range(14))
    for peer in lost:
        (cluster.directory / f"config/p{peer}.json").unlink()
    assert "shardcount reissue" in run_restore(cluster, cluster.directory / "config/p9.json", after).stderr

    places = ["--dir", cluster.directory, "--out", tmp_path / "new", "--data", cluster.directory]
    assert "share a port" in reissue(cluster.binary, *places, "p9=127.0.0.2", "p10=127.0.0.2:7402").stderr
    assert "port 0" in reissue(cluster.binary, *places, "p9=127.0.0.2:0").stderr
    assert "never given out p99." in reissue(cluster.binary, *places, "p99=127.0.0.2").stderr
    done = reissue(cluster.binary, *places, *(f"p{peer}={own_address()}" for peer in lost))
    assert (done.returncode, done.stderr) == (0, "")
    assert "exists already" in reissue(cluster.binary, *places, "p9=127.0.0.2").stderr
    for peer in lost:
        file = shutil.copy(tmp_path / f"new/p{peer}.json", cluster.directory / "config")
        cluster.peers[peer]["http"] = json.loads((cluster.directory / file).read_text())["http"]
    for peer in range(14):
        assert run_restore(cluster, cluster.directory / f"config/p{peer}.json", after).returncode == 0
    cluster.restart(*range(14), wait=False)
    check_restored(cluster, 14)


def test_under_host_all_machines_are_replaced(binary, tmp_path):
    with Fleet(binary, tmp_path / "old") as fleet:
        for machine in range(MACHINES):
            fleet.start(machine)
        old = fleet.client(range(MACHINES))
        load(old)
        after = above_all(old)
        for host in fleet.hosts.values():
            host.terminate()
    shutil.copytree(tmp_path / "old/0/config", tmp_path / "founder/config")

    cluster, machines = Cluster(binary, tmp_path), [own_address() for _ in range(MACHINES)]
    places = {peer["id"]: f"{machines[nth // PEERS]}:{7400 + 3 * (nth % PEERS)}" for nth, peer in enumerate(old.peers)}
    done = reissue(binary, "--dir", tmp_path / "founder", "--out", tmp_path / "files", *(f"{name}={at}" for name, at in places.items()))
    assert done.returncode == 0, done.stderr
    for nth, peer in enumerate(old.peers):
        home, file = tmp_path / f"new/{nth // PEERS}", json.loads((tmp_path / f"files/{peer['id']}.json").read_text())
        shutil.copytree(peer["dir"], home / peer["id"])
        # Every machine would have the same `--data`, but these share one.
        (home / "config").mkdir(exist_ok=True)
        (path := home / f"config/{peer['id']}.json").write_text(json.dumps(file | {"dir": str(home / peer["id"])}))
        assert run_restore(cluster, path, after).returncode == 0
    cluster.token, cluster.peers = old.token, [{"http": address} for address in places.values()]
    with contextlib.ExitStack() as running:
        for machine in range(MACHINES):
            running.enter_context(program(binary, "host", "--dir", tmp_path / f"new/{machine}"))
        check_restored(cluster, MACHINES * PEERS)
