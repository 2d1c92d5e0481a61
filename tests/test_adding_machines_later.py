"""Machines can be added once the first peers are retired, and once peers show clients a certificate of the operator's."""
import json
import subprocess

from cluster import eventually
from installation import install  # noqa: F401
from test_host import MACHINES, Fleet


def foreign_certificate(binary, directory, address):
    """A peer's `tls`, for this address, and the authority that signed it. They are those of another cluster's plan."""
    subprocess.run([binary, "init", "--out", directory, "--data", directory / "data", "--machines", address, "--peers-per-machine", "14"],
                   check=True, capture_output=True)
    credentials = json.loads((directory / "config/p0.json").read_text())["peer"]["credentials"]
    for part in "certificate", "key":
        (directory / part).write_text(credentials[part])
    return {part: str(directory / part) for part in ("certificate", "key")}, directory / "config/authority.pem"


def test_invite_takes_the_operators_authority(install, tmp_path):
    cluster = install(14)
    tls, authority = foreign_certificate(cluster.binary, tmp_path, cluster.machines[3])
    cluster.kill(3)
    cluster.file(3).write_text(json.dumps(json.loads(cluster.file(3).read_text()) | {"tls": tls}))
    cluster.restart(3)
    cluster.add_machine(flags=["--peer", cluster.peers[3]["http"], "--authority", authority])


def test_invite_needs_no_peers_file(install):
    cluster = install(14)
    cluster.file(0).unlink()
    cluster.add_machine()
    for peer in range(1, 15):
        cluster.file(peer).unlink()
    cluster.add_machine()


def test_a_founder_admits_machines_without_p0_and_with_the_operators_certificate(binary, tmp_path):
    with Fleet(binary, tmp_path) as fleet:
        for machine in range(MACHINES):
            fleet.start(machine)
        fleet.client(range(MACHINES))
        fleet.stop(0)
        # Such a certificate often names no address of the machine's.
        tls, _ = foreign_certificate(binary, tmp_path / "foreign", "127.0.0.1")
        (tmp_path / "0/config/p0.json").unlink()
        [other] = (tmp_path / "0/config").glob("p*.json")
        other.write_text(json.dumps(json.loads(other.read_text()) | {"tls": tls}))
        fleet.start(0)
        fleet.start(MACHINES)
        assert eventually(lambda: fleet.client([MACHINES]).rows("SELECT 1"), "the newcomer's answer") == [[1]]
