"""`shardcount status | grep -q ...` ends without a panic, whenever its reader leaves (bug 3075)."""
import os
import subprocess
from pathlib import Path

import pytest

from cluster import PATIENCE


def run_into(cluster, output, command):
    argv = [cluster.binary, *command.split(), "--cluster", cluster.directory]
    return subprocess.run(argv, stdout=output, stderr=subprocess.PIPE, text=True, timeout=PATIENCE, check=False)


@pytest.fixture
def closed_pipe():
    reader, writer = os.pipe()
    os.close(reader)
    with os.fdopen(writer) as pipe:
        yield pipe


@pytest.mark.parametrize("command", ["status", "status --json", "batches", "zones", "token list", "upgrade status"])
def test_a_command_ends_as_usual(cluster, closed_pipe, command):
    done = run_into(cluster, closed_pipe, command)
    assert done.returncode in (0, 1), done.stderr
    assert "panicked" not in done.stderr
    assert "Broken pipe" not in done.stderr


def test_a_token_that_nobody_reads_is_a_failure(cluster, closed_pipe):
    done = run_into(cluster, closed_pipe, "token create unread --role read")
    assert (done.returncode, "not shown" in done.stderr) == (1, True), done.stderr


def test_so_is_output_that_cannot_be_stored(cluster):
    with Path("/dev/full").open("w") as full:
        done = run_into(cluster, full, "token list")
    assert (done.returncode, "cannot write the output" in done.stderr) == (1, True), done.stderr
