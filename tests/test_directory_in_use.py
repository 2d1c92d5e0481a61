"""A second process is started on the directory of a peer that runs, at other addresses."""
import json
from pathlib import Path

import pytest

from cluster import eventually, own_address, program
from installation import Tally


@pytest.mark.parametrize("second", [0, 1], ids=["same_id", "another_id"])
def test_it_is_refused_and_the_peer_keeps_its_files(start_cluster, tmp_path, second):
    cluster, address, log = start_cluster(), own_address(), tmp_path / "log"
    tally, directory, argv = Tally(cluster), cluster.peers[0]["dir"], cluster.peers[second]["argv"]
    tally.add()
    file = json.loads(Path(argv[argv.index("--config") + 1]).read_text())
    file |= {"http": f"{address}:8000", "postgres": f"{address}:8001", "dir": directory}
    file["peer"]["listen"] = f"{address}:8002"
    (tmp_path / "peer.json").write_text(json.dumps(file))
    with log.open("w") as output, program(cluster.binary, "peer", "--config", tmp_path / "peer.json", stderr=output) as process:
        eventually(lambda: process.poll() is not None or " started " in log.read_text(), "it to start or end")
        assert not Path(directory, "set-aside").exists()
        assert process.poll() == 1 and "another process is using" in log.read_text(), log.read_text()
    tally.add(peer=0)
    tally.check(peer=0)
