"""An invitation works once, even if `recover` or a restore gives up the entry that spent it (promise 65)."""
import subprocess

import pytest

from cluster import eventually, program
from operator_tools import copy_out, put_back
from recovery.lost_end import recover_without_logs, voters_now
from test_security import invite

ALL = range(14)


@pytest.mark.parametrize("by", ["recover", "restore"])
def test_an_invitation_that_was_spent_in_the_lost_end_admits_nobody(start_cluster, tmp_path, by):
    cluster = start_cluster()
    token, voters = invite(cluster, 3600), voters_now(cluster)
    with cluster.while_frozen(*ALL):
        copy_out(cluster, tmp_path / "backup", ALL)
    with program(cluster.binary, "join", token, "--dir", tmp_path / "first"):
        eventually((tmp_path / "first/config").exists, "the newcomers' files")
    cluster.kill(*ALL)
    put_back(cluster, tmp_path / "backup", ALL)
    if by == "recover":
        recover_without_logs(cluster, voters[4:], [voters[0], *set(ALL) - {voters[0]}])
    else:
        cluster.restart(*ALL)
    eventually(lambda: cluster.status()["catalog"]["complete"], "all voters")

    with program(cluster.binary, "join", token, "--dir", tmp_path / "second", stderr=subprocess.PIPE, text=True) as again:
        eventually(lambda: again.poll() is not None or (tmp_path / "second/config").exists(), "its outcome")
        assert not (tmp_path / "second/config").exists() and "used" in again.stderr.read()
