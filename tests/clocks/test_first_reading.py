"""Promise 83: wrong clocks expire nothing without a hold."""
import time

import pytest

from cluster import eventually
from installation import Installation
from known_issues import open_bug
from trash.trash_helpers import FAKETIME, count, create, keep


@pytest.fixture
def found(binary, tmp_path, request):
    """Founds a cluster whose clocks are so far ahead. It has a row of today, and keeps 90 days."""

    def found(lead, is_init_ahead=False):
        ahead = tmp_path / "ahead"
        ahead.write_text(f'#!/bin/sh\nLD_PRELOAD={FAKETIME[0]} FAKETIME={lead} FAKETIME_DONT_FAKE_MONOTONIC=1 NO_FAKE_STAT=1 exec {binary} "$@"\n')
        ahead.chmod(0o700)
        cluster = Installation(ahead if is_init_ahead else binary, tmp_path / "cluster", 14)
        request.addfinalizer(cluster.stop)
        cluster.binary = str(ahead)
        cluster.start()
        create(cluster, "t", 0)
        keep(cluster, "t", "90 days")
        time.sleep(10)
        return cluster

    return found


@pytest.mark.parametrize("is_init_ahead", [False, pytest.param(True, marks=open_bug(1021, every_time=False))])
def test_a_cluster_that_is_founded_a_year_ahead_keeps_todays_rows(found, is_init_ahead):
    cluster = found("+365d", is_init_ahead)
    assert count(cluster, "t") == 1
    assert cluster.status()["expiry_held"] == "clocks"
    cluster.ask("RESUME EXPIRY")
    eventually(lambda: count(cluster, "t") == 0, "the confirmed time to count")


@pytest.mark.parametrize("since_init", ["+0h", "+3h"])
def test_its_hold_ends_when_the_clocks_are_put_right(found, tmp_path, since_init):
    cluster = found("+365d")
    assert cluster.status()["expiry_held"] == "clocks"
    cluster.kill(*range(14))
    (tmp_path / "ahead").write_text((tmp_path / "ahead").read_text().replace("+365d", since_init))
    cluster.restart(*range(14))
    eventually(lambda: not cluster.status().get("expiry_held"), "the hold to end")
    assert count(cluster, "t") == 1


def test_one_that_is_founded_some_hours_after_init_is_not_held(found):
    assert not found("+20h").status().get("expiry_held")
