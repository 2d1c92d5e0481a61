"""The leader of a recovery, and one more voter, are paused while a restore undoes that recovery."""
import shutil
import time
from pathlib import Path

import pytest

from cluster import eventually
from core_tools import attempt
from recovery.lost_end import recover_without_logs

ALL, ROWS = range(19), "k,v\n" + "a,1\n" * 10


@pytest.mark.parametrize("how", ["paused", "control"])
def test_requests_stall_only_for_some_seconds(start_cluster, tmp_path, capfd, how):
    cluster = start_cluster(peers=19, flags=["--grace-seconds", 900])
    directory = lambda peer: Path(cluster.peers[peer]["dir"])
    voters = lambda: [int(name[1:]) for name in eventually(cluster.status, "the status")["catalog"]["voters"]]
    cluster.ask("CREATE TABLE t (k VARCHAR, v BIGINT)")
    lost = voters()[-5:]
    cluster.kill(*ALL)
    for peer in ALL:
        shutil.copytree(directory(peer), tmp_path / str(peer))
    cluster.restart(*ALL)
    cluster.kill(*lost)
    recover_without_logs(cluster, lost, lost)
    cluster.deliver("t", ROWS)
    leader = int(eventually(lambda: cluster.status()["catalog"]["leader"], "a leader")[1:])
    late = [leader, next(peer for peer in voters() if peer != leader)]
    (cluster.freeze if how == "paused" else cluster.kill)(*late)
    cluster.kill(*(restored := cluster.healthy()))
    for peer in restored:
        shutil.rmtree(directory(peer))
        shutil.copytree(tmp_path / str(peer), directory(peer))
    cluster.restart(*restored)
    for _ in range(3):
        cluster.deliver("t", ROWS)
    cluster.thaw(*late) if how == "paused" else cluster.restart(*late, wait=False)
    began, seen = time.monotonic(), []
    while time.monotonic() < began + 40:
        seen.append((round(time.monotonic() - began, 1), attempt(cluster.rows, "SELECT count(*) FROM t", timeout_ms=1000)))
        time.sleep(0.1)
    failed, restarts = [at for at, reply in seen if isinstance(reply, str)], capfd.readouterr().err.count("starting afresh")
    if wrong := [reply for _, reply in seen if not isinstance(reply, str) and reply != [[30]]]:
        pytest.fail(f"wrong answers, which no mark excuses: {wrong}")
    assert max(failed, default=0) < 15 and restarts <= len(ALL), f"queries failed until {failed[-1:]} s, and peers started afresh {restarts} times"
