"""Promise 83: wrong clocks expire nothing without a hold."""
import time

from installation import Installation
from known_issues import open_bug
from trash.trash_helpers import FAKETIME, count, create, keep


@open_bug(1021, every_time=False)
def test_a_cluster_that_is_founded_a_year_ahead_keeps_todays_rows(binary, tmp_path, request):
    ahead = tmp_path / "ahead"
    ahead.write_text(f'#!/bin/sh\nLD_PRELOAD={FAKETIME[0]} FAKETIME=+365d FAKETIME_DONT_FAKE_MONOTONIC=1 NO_FAKE_STAT=1 exec {binary} "$@"\n')
    ahead.chmod(0o700)
    cluster = Installation(binary, tmp_path / "cluster", 14)
    request.addfinalizer(cluster.stop)
    cluster.binary = str(ahead)
    cluster.start()
    create(cluster, "t", 0)
    keep(cluster, "t", "90 days")
    time.sleep(10)
    assert count(cluster, "t") == 1
