"""An operator's command that is needless, or is given a second time, does no harm."""
import subprocess

from cluster import PATIENCE, eventually, program, refused
from installation import install  # noqa: F401


def test_a_refused_recovery_does_not_bring_a_removed_peer_back(install):
    cluster = install(15)
    cluster.command("remove", "p14")
    assert "nothing to recover" in refused(cluster.request, "/v1/catalog/recover", "{}", peer=14).message
    # All who wait are admitted together.
    cluster.add_machine()
    assert cluster.status(peer=15)["peers"]["total"] == 15


def test_remove_can_be_run_again_but_not_for_an_id_that_never_was(install):
    cluster = install(15)
    assert "no longer in the cluster" in cluster.command("remove", "p14")
    cluster.kill(14)
    assert "removed already" in cluster.command("remove", "p14")
    assert "there is no peer p99" in cluster.command("remove", "p99", ok=False)
    assert "there is no peer p99" in refused(cluster.request, "/v1/peers/p99/remove", "").message


def test_join_is_refused_while_its_peers_run_and_once_their_files_are_gone(install, tmp_path):
    cluster = install(14)
    invite = [cluster.binary, "invite", "--dir", cluster.directory, "--machine", f"{cluster.subnet}.99"]
    join = [cluster.binary, "join", subprocess.check_output(invite, text=True).strip(), "--dir", tmp_path]
    again = lambda: subprocess.run(join, capture_output=True, text=True, timeout=PATIENCE)
    with program(*join):
        eventually((description := tmp_path / "cluster.json").exists, "the newcomer")
        before = description.read_text()
        assert "running already" in again().stderr
        assert description.read_text() == before
    (tmp_path / "config/p14.json").rename(tmp_path / "peer.json")
    assert "no peer left to run" in again().stderr
