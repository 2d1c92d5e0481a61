"""Promise 83: wrong clocks expire nothing without a hold."""
import json
import subprocess
import time
from pathlib import Path

import pytest

from cluster import PATIENCE, eventually
from installation import Installation
from recovery.lost_end import status
from trash.trash_helpers import FAKETIME, TimeServer, aged, count, create, in_trash, keep


@pytest.fixture
def found(binary, tmp_path, request):
    """Founds a cluster whose clocks are so far ahead. It has a row of today, and keeps 90 days."""

    def found(lead, is_init_ahead=False, keeps=True, **settings):
        ahead = tmp_path / "ahead"
        ahead.write_text(f'#!/bin/sh\nLD_PRELOAD={FAKETIME[0]} FAKETIME={lead} FAKETIME_DONT_FAKE_MONOTONIC=1 NO_FAKE_STAT=1 exec {binary} "$@"\n')
        ahead.chmod(0o700)
        cluster = Installation(ahead if is_init_ahead else binary, tmp_path / "cluster", 14)
        request.addfinalizer(cluster.stop)
        cluster.binary = str(ahead)
        cluster.lay_out()
        for file in map(cluster.file, range(14)):
            content = json.loads(file.read_text())
            content["peer"]["settings"] |= settings
            file.write_text(json.dumps(content))
        cluster.restart(*range(14))
        eventually(lambda: cluster.status()["catalog"]["complete"], "all voters")
        create(cluster, "t", 0)
        if keeps:
            keep(cluster, "t", "90 days")
            time.sleep(10)
        return cluster

    return found


def test_a_cluster_that_is_founded_a_year_ahead_keeps_todays_rows(found):
    cluster = found("+365d")
    assert count(cluster, "t") == 1
    assert cluster.status()["expiry_held"] == "clocks"
    cluster.ask("RESUME EXPIRY")
    eventually(lambda: count(cluster, "t") == 0, "the confirmed time to count")


def test_if_init_was_as_far_ahead_the_rows_wait_in_the_trash_and_come_back_with_the_clocks(found, tmp_path):
    """Nothing tells this cluster from one that is founded next year and gets an archive."""
    cluster = found("+365d", is_init_ahead=True)
    eventually(lambda: count(cluster, "t") == 0, "the row to expire")
    assert cluster.deliver("t", aged(0))["expired"] == 1
    assert [entry["cause"] for entry in in_trash(cluster, "t")] == ["expired"]
    cluster.kill(*range(14))
    (tmp_path / "ahead").write_text((tmp_path / "ahead").read_text().replace("+365d", "+0h"))
    cluster.restart(*range(14))
    eventually(lambda: count(cluster, "t") == 2, "the rows to be back")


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


def test_those_hours_are_too_many_for_a_trash_of_one_hour(found):
    assert found("+20h", trash_ms=3_600_000).status().get("expiry_held") == "clocks"


def test_the_command_sets_no_retention_on_a_cluster_that_is_ahead_of_its_own_clock(found, binary):
    cluster = found("+365d", is_init_ahead=True, keeps=False)
    run = lambda program, sql: subprocess.run([program, "sql", "--cluster", cluster.directory, sql], capture_output=True, text=True, timeout=PATIENCE)
    alter = "ALTER TABLE t SET (retention='90 days')"
    for sql in (alter, "CREATE TABLE u WITH (RETENTION = '90 days') AS SELECT max(ts) AS ts, count(*) AS n FROM t"):
        assert "ahead of this machine's" in run(binary, sql).stderr
    assert count(cluster, "t") == 1
    assert run(binary, "ALTER TABLE t RESET (retention)").returncode == 0
    assert run(cluster.binary, alter).returncode == 0


def test_it_does_set_one_that_brings_rows_back(found, binary):
    cluster = found("+365d", is_init_ahead=True)
    eventually(lambda: count(cluster, "t") == 0, "the row to expire")
    subprocess.run([binary, "sql", "--cluster", cluster.directory, "ALTER TABLE t SET (retention = '3000 days')"], check=True, timeout=PATIENCE)
    eventually(lambda: count(cluster, "t") == 1, "the row to be back")


@pytest.mark.parametrize("days", [200, 365])
def test_a_step_back_does_not_end_a_later_hold_if_only_init_was_ahead(start_cluster, tmp_path, days):
    cluster = start_cluster()
    for file in (Path(peer["argv"][-1]) for peer in cluster.peers):
        content = json.loads(file.read_text())
        content["peer"]["settings"]["planned_at"] = int(time.time()) + 365 * 86400
        file.write_text(json.dumps(content))
    clocks, lead = TimeServer(cluster, tmp_path), lambda: status(cluster)["clock_lead_seconds"]
    create(cluster, "t", 0)
    keep(cluster, "t", "90 days")
    jump = days * 86400
    clocks.set(f"+{jump}")
    eventually(lambda: lead() > jump - 60, "the jump to be recorded")
    clocks.set(f"+{jump - 600}")
    eventually(lambda: lead() < jump - 60, "the step back to be recorded")
    assert status(cluster)["expiry_held"] == "clocks"
    assert count(cluster, "t") == 1
