"""Fixtures. SHARDCOUNT names the binary to test, if it is not the release build of this tree."""
import contextlib
import os
import shutil
from pathlib import Path

import pytest

from cluster import Cluster
from disks import in_memory, may_mount

failures = []
# Or every timed wait of a peer under libfaketime ends at once, and the peer spins.
os.environ["FAKETIME_FORCE_MONOTONIC_FIX"] = "0"


def pytest_runtest_logreport(report):
    if report.failed:
        failures.append(report.nodeid)


@pytest.fixture(scope="session")
def binary():
    root = Path(__file__).resolve().parent.parent
    target = root / os.environ.get("CARGO_TARGET_DIR", "target")
    return Path(os.environ.get("SHARDCOUNT", target / "release/shardcount")).resolve()


@contextlib.contextmanager
def running(binary, directory, **options):
    """A cluster in which no peer may panic or hold up its I/O thread, and whose logs are shown and whose files are kept if a test fails."""
    panics, earlier_failures = [], len(failures)
    try:
        with Cluster(binary, directory, **options) as started:
            yield started
    finally:
        for log in sorted(directory.glob("logs/*.log")):
            lines = log.read_text().splitlines()
            panics += [f"{log.stem}: {line} {then}" for line, then in zip(lines, lines[1:]) if " panicked at " in line]
            panics += [f"{log.stem}: {line}" for line in lines if "one step holds up the I/O thread" in line]
            print(*(f"{log.stem}: {line}" for line in lines[-10:]), sep="\n")
        print(f"the cluster's files: {directory}")
    assert not panics
    if len(failures) == earlier_failures:
        shutil.rmtree(directory)


@pytest.fixture(scope="module")
def cluster(binary, tmp_path_factory):
    """14 peers, shared by a module's tests. Each test makes its own tables, and leaves the peers healthy."""
    with running(binary, tmp_path_factory.mktemp("cluster")) as started:
        yield started


@pytest.fixture
def start_cluster(binary, tmp_path_factory):
    """Starts a cluster for one test: start_cluster(peers=28, flags=["--cell-size", 14])."""
    with contextlib.ExitStack() as stack:
        yield lambda binary=binary, **options: stack.enter_context(running(binary, tmp_path_factory.mktemp("cluster"), **options))


@pytest.fixture
def start_in_memory(binary, tmp_path):
    """As `start_cluster`, for tens of thousands of fragments, whose syncs would take all of the one disk. `tmp_path` is in memory too."""
    with in_memory(tmp_path) if may_mount() else contextlib.nullcontext(), contextlib.ExitStack() as stack:
        yield lambda **options: stack.enter_context(running(binary, tmp_path / "cluster", **options))
