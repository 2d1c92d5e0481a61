"""One later disk does not make `recover` delete rows that a backup brought back (1018), also if their fragments moved in the lost end."""
import shutil
from pathlib import Path

import pytest

from cluster import eventually
from installation import within
from operator_tools import outcome
from recovery.lost_end import PATIENT, ask, await_sealed, files, recover_without_logs, status, voters_now


@pytest.mark.parametrize("silent", [pytest.param(5, id="five-holders-start-late"), pytest.param(4, id="control")])
def test_the_rows_stay(start_cluster, tmp_path, silent):
    cluster, everybody = start_cluster(peers=20, flags=[*PATIENT, "--stripe-rows", 10]), range(20)
    holders = lambda: [peer for peer in everybody if files(cluster, peer, "fragments/[0-9]*")]
    ask(cluster, "CREATE TABLE t (ts TIMESTAMP, n INT)")
    cluster.deliver("t", "ts,n\n" + "2026-01-01 00:00:00,1\n" * 10)
    await_sealed(cluster)
    eventually(lambda: len(holders()) == 14, "the fragments")
    members, voters = holders(), voters_now(cluster)
    [late] = cluster.most_dispensable(1, [peer for peer in everybody if peer not in members])
    others = [peer for peer in everybody if peer != late]
    copies = {Path(cluster.peers[peer]["dir"]): tmp_path / str(peer) for peer in others}
    cluster.kill(*everybody)
    for directory, copy in copies.items():
        shutil.copytree(directory, copy)
    keepers = [peer for peer in voters if peer in members][:4]
    logs = {file: file.read_bytes() for peer in keepers for file in files(cluster, peer, "catalog/*")}
    cluster.restart(*everybody)
    # The slip that the backup is to mend.
    ask(cluster, "ALTER TABLE t SET (retention = '1 day')")
    eventually(lambda: status(cluster)["trash"], "the rows to expire")
    ask(cluster, "PURGE EXPIRED FROM t")
    eventually(lambda: not holders(), "the rows to be deleted")
    cluster.kill(*everybody)
    for directory, copy in copies.items():
        shutil.rmtree(directory)
        shutil.copytree(copy, directory)
    cluster.restart(*others)
    assert ask(cluster, "SELECT sum(n) FROM t")["rows"] == [[10]]

    # The lost end.
    for peer in members[-5:]:
        cluster.command("drain", f"p{peer}")
    cluster.kill(*others)
    for peer in members[-5:]:  # They were drained to get new disks.
        shutil.rmtree(cluster.peers[peer]["dir"])
    slow = [peer for peer in holders() if peer not in members][:silent]
    assert len(slow) == silent and len(holders()) == 14
    for peer in everybody:
        shutil.rmtree(Path(cluster.peers[peer]["dir"], "catalog"), ignore_errors=True)
    for file, content in logs.items():
        file.parent.mkdir(exist_ok=True)
        file.write_bytes(content)
    print(recover_without_logs(cluster, [], keepers + [peer for peer in everybody if peer not in keepers + slow]))
    cluster.restart(*slow)
    is_kept = within(25, lambda: outcome(cluster, "SELECT sum(n) FROM t") == [[10]])
    assert is_kept, (outcome(cluster, "SELECT sum(n) FROM t"), status(cluster)["trash"], holders())
