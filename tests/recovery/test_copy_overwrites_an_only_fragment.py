"""Bug 1465. Ten fragments are sound after `recover`, and repair must overwrite none of them."""
import json
import shutil
import subprocess
import time
from pathlib import Path

import pytest

from cluster import eventually
from core_tools import config_of
from installation import within
from operator_tools import outcome
from recovery.lost_end import LostEnd, await_sealed, files


@pytest.mark.parametrize("case", ["full", "drained", "only_late", "control_full_but_starts_last"])
def test_a_late_member_keeps_the_only_copy_of_another_slot(start_cluster, case):
    cluster = start_cluster(peers=15, flags=["--grace-seconds", 2, "--stripe-rows", 100])
    cluster.ask("CREATE TABLE t (a INT, b INT)")
    cluster.deliver("t", "a,b\n" + "".join(f"{n},{n * n}\n" for n in range(100)))
    await_sealed(cluster)
    eventually(lambda: cluster.status()["catalog"]["robust"], "all voters")
    end = LostEnd(cluster)
    member, dead, *emptied = [peer for peer in range(15) if files(cluster, peer, "fragments/[0-9]*") and peer not in end.voters[:5]][:6]
    is_repaired = lambda: (it := cluster.status())["peers"]["up"] == 14 and not it["stripes"]["degraded"] + it["stripes"]["moving"]
    # The spare takes the member's slot, and then the member takes that of a peer which dies. Nothing is degraded after either.
    cluster.kill(member)
    eventually(is_repaired, "the first repair")
    cluster.kill(dead)
    shutil.rmtree(cluster.peers[dead]["dir"])
    time.sleep(4)
    cluster.restart(member)
    eventually(is_repaired, "the second repair")

    # A blackout costs four disks, and the catalog's end.
    cluster.kill(*cluster.healthy())
    end.stopped = end.voters[1:5] + [peer for peer in range(15) if peer not in end.voters[1:5] + [dead, member]]
    for peer in emptied:
        shutil.rmtree(cluster.peers[peer]["dir"])
        Path(cluster.peers[peer]["dir"], "catalog").mkdir(parents=True)
    end.resume()
    time.sleep(10)
    if "drained" in case:  # The operator gives the member up. The command waits, since the stripe cannot be rebuilt.
        subprocess.run(["timeout", "5", cluster.binary, "drain", f"p{member}", "--cluster", cluster.directory])
    if "full" in case:
        config_of(cluster, member).write_text(json.dumps(json.loads(config_of(cluster, member).read_text()) | {"disk_mib": 64}))
    shutil.rmtree(Path(cluster.peers[member]["dir"], "catalog"))
    count = lambda: len({file.read_bytes()[24:] for peer in range(15) for it in ("fragments/[0-9]*", "displaced/*-*") for file in files(cluster, peer, it)})
    assert count() == 10
    for peer in [dead, member] if "starts_last" in case else [member, dead]:
        cluster.restart(peer)
        time.sleep(10)

    within(30, lambda: outcome(cluster, "SELECT sum(a) FROM t") == [[4950]])
    assert outcome(cluster, "SELECT sum(a) FROM t") == [[4950]], f"all disks together had 10 different fragments, and now have {count()}"
