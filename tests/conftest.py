"""Fixtures. SHARDCOUNT names the binary to test, if it is not the release build of this tree."""
import contextlib
import os
import shutil
from pathlib import Path

import pytest

from cluster import Cluster

# Each takes a minute or more. Files run side by side, and one of these begun last would keep the run going alone.
LONG_FILES = {"test_long_query", "test_memory", "test_relational", "test_scalars", "test_slow_peers", "test_commands", "test_voters",
              "test_bad_disks_and_paused_voters", "test_founding_with_host", "test_after_recover", "test_dead_disk", "test_hostile_appends",
              "test_spares_used_up", "test_scrub", "test_repair_never_starts", "test_full_reserve", "test_feeders_cut_off", "test_revoked_peers",
              "test_repair_on_a_busy_machine", "test_drain_after_a_change_of_cell", "test_commands_after_revoke"}


def pytest_collection_modifyitems(items):
    items.sort(key=lambda item: item.path.stem not in LONG_FILES)


@pytest.fixture(scope="session")
def binary():
    root = Path(__file__).resolve().parent.parent
    target = root / os.environ.get("CARGO_TARGET_DIR", "target")
    return Path(os.environ.get("SHARDCOUNT", target / "release/shardcount")).resolve()


@contextlib.contextmanager
def running(binary, directory, **options):
    """A cluster in which no peer may panic, whose logs are shown if a test fails, and whose files are removed in any case."""
    panics = []
    try:
        with Cluster(binary, directory, **options) as started:
            yield started
    finally:
        for log in sorted(directory.glob("logs/*.log")):
            lines = log.read_text().splitlines()
            panics += [f"{log.stem}: {line} {then}" for line, then in zip(lines, lines[1:]) if " panicked at " in line]
            print(*(f"{log.stem}: {line}" for line in lines[-10:]), sep="\n")
        shutil.rmtree(directory)
    assert not panics


@pytest.fixture(scope="module")
def cluster(binary, tmp_path_factory):
    """14 peers, shared by a module's tests. Each test makes its own tables, and leaves the peers healthy."""
    with running(binary, tmp_path_factory.mktemp("cluster")) as started:
        yield started


@pytest.fixture
def start_cluster(binary, tmp_path_factory):
    """Starts a cluster for one test: start_cluster(peers=28, flags=["--cell-size", 14])."""
    with contextlib.ExitStack() as stack:
        yield lambda **options: stack.enter_context(running(binary, tmp_path_factory.mktemp("cluster"), **options))
