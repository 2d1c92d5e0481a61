"""The last step of a recovery does not confirm a jump of the clocks of which status said nothing."""
import time

import pytest

from cluster import Refused, eventually
from operator_tools import PATIENT, LostEnd, await_calm, run
from trash.trash_helpers import TimeServer, count, create, keep  # noqa: E402


@pytest.mark.parametrize("recovery", [pytest.param(True, id="after-recover"), pytest.param(False, id="control")])
def test_status_names_the_jump_or_the_rows_stay(start_cluster, tmp_path, recovery):
    cluster = start_cluster(flags=PATIENT)
    clocks = TimeServer(cluster, tmp_path)
    create(cluster, "calls", 1, 2, 3)
    keep(cluster, "calls", "90 days")
    if recovery:
        LostEnd(cluster).recover()
        await_calm(cluster)
    clocks.set("+365d")
    eventually(lambda: cluster.status()["clock_lead_seconds"] > 3600, "the jump to be noticed")

    report = cluster.command("status")
    if "clocks" not in report:
        try:
            run(cluster, "RESUME EXPIRY")  # Step 7 of docs/recovery.md. The retention is right.
        except Refused:
            pass
    time.sleep(5)

    assert count(cluster, "calls") == 3, report
