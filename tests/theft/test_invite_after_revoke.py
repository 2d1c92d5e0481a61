"""Promise 64 (bug 1102): a command with another copy of cluster.json shows its token to no revoked peer."""
import shutil
import subprocess
import time

import pytest

from cluster import PATIENCE
from test_commands_after_revoke import thief_of


@pytest.mark.parametrize("command", [["invite", "--machine", "127.0.0.1", "--dir"], ["token", "list", "--cluster"]], ids=["invite", "control"])
def test_no_command_shows_the_token(start_cluster, tmp_path, command):
    """An administrator revokes from a laptop's copy. The founder's folder, which alone can invite the replacement, is not marked."""
    cluster = start_cluster(peers=15)
    [stolen] = cluster.most_dispensable(1)
    shutil.copy(cluster.directory / "cluster.json", tmp_path)

    def run(*argv):
        return subprocess.run([cluster.binary, *argv], capture_output=True, timeout=PATIENCE, check=False)

    with thief_of(cluster, stolen, tmp_path) as heard:
        assert run("revoke", f"p{stolen}", "--cluster", tmp_path).returncode == 0
        time.sleep(3)
        assert 0 in [run(*command, cluster.directory).returncode for _ in range(40)]
    assert [head.split(" HTTP")[0] for head in heard if cluster.token in head] == []
