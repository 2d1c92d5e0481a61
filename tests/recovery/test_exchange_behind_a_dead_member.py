"""Promise 52: rows up to the kept snapshot stay readable. Ten fragments are sound, and four of them misplaced by last resorts in the lost end."""
import shutil
import time
from pathlib import Path

import pytest

from cluster import eventually
from installation import within
from operator_tools import outcome
from recovery.lost_end import LostEnd, await_sealed, files


@pytest.mark.parametrize("late", [pytest.param(75, id="late"), pytest.param(0, id="control")])
def test_an_exchange_of_slots_destroys_no_only_copy(start_cluster, late):
    cluster = start_cluster(peers=15, flags=["--grace-seconds", 2, "--stripe-rows", 100])
    cluster.ask("CREATE TABLE t (a INT, b INT)")
    cluster.deliver("t", "a,b\n" + "".join(f"{n},{n * n}\n" for n in range(100)))
    await_sealed(cluster)
    eventually(lambda: cluster.status()["catalog"]["robust"], "all voters")
    end = LostEnd(cluster)
    members = [peer for peer in range(15) if files(cluster, peer, "fragments/?") and peer not in end.voters[:5]]
    chain, emptied = members[:4], members[4:8]
    # One after another is away for longer than the grace, and is replaced by the one before it. The last does not return.
    for before, peer in zip([None, *chain], chain):
        cluster.kill(peer)
        if before is not None:
            time.sleep(4)
            cluster.restart(before)
        eventually(lambda: (it := cluster.status())["peers"]["up"] == 14 and not it["stripes"]["degraded"] + it["stripes"]["moving"], "the repair")
    end.stop(blackout=True) if chain[-1] not in end.voters else cluster.kill(*cluster.healthy())
    end.stopped = end.voters[1:5] + [peer for peer in range(15) if peer not in end.voters[1:5] and (peer != chain[-1] or not late)]
    for peer in [*emptied, chain[-1]]:
        shutil.rmtree(cluster.peers[peer]["dir"])
        Path(cluster.peers[peer]["dir"], "catalog").mkdir(parents=True)
    for peer in cluster.peers:
        file = Path(peer["argv"][peer["argv"].index("--config") + 1])
        assert (old := '"grace_ms": 2000') in file.read_text()
        file.write_text(file.read_text().replace(old, '"grace_ms": 900000'))

    end.resume()
    if late:
        time.sleep(late)
        cluster.restart(chain[-1])

    within(25, lambda: outcome(cluster, "SELECT sum(a) FROM t") == [[4950]])
    assert outcome(cluster, "SELECT sum(a) FROM t") == [[4950]]
