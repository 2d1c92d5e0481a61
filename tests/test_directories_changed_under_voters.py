"""Voters' directories are emptied, put back to older copies or written over while they run. Later all peers lose power."""
import shutil
from pathlib import Path

import pytest

from cluster import eventually
from installation import Tally, within

GARBAGE = b"garbage!"


def empty(catalog, _):
    # In one step, since the peer may write there at any moment.
    shutil.rmtree(catalog.rename(catalog.parent.with_suffix(".gone")), ignore_errors=True)


def put_back_by_renaming(catalog, copy):
    for name, content in copy.items():
        (catalog / "restored").write_bytes(content)
        (catalog / "restored").replace(catalog / name)


def put_back_in_place(catalog, copy):
    for name, content in copy.items():
        (catalog / name).write_bytes(content)


def catalogs(cluster):
    return [Path(cluster.peers[int(voter[1:])]["dir"], "catalog") for voter in cluster.status()["catalog"]["voters"]]


def lose_power(cluster):
    everyone = range(len(cluster.peers))
    cluster.kill(*everyone)
    cluster.restart(*everyone, wait=False)


@pytest.mark.parametrize("harm", [empty, put_back_by_renaming, put_back_in_place])
def test_what_is_acknowledged_afterwards_is_on_the_disks(start_cluster, harm):
    cluster = start_cluster()
    copies = {it: {name: (it / name).read_bytes() for name in ("log", "checkpoint")} for it in catalogs(cluster)}
    tally = Tally(cluster)
    for catalog, copy in copies.items():
        tally.add()
        harm(catalog, copy)
    tally.add()
    eventually(lambda: all((it / "log").exists() and (it / "log").stat().st_size > 24 for it in copies), "a log that is not empty on every voter")
    lose_power(cluster)
    tally.check()


def test_an_idle_cluster_writes_its_files_anew(start_cluster):
    cluster = start_cluster()
    tally = Tally(cluster)
    tally.add()
    for catalog in catalogs(cluster):
        files = [catalog / name for name in ("log", "checkpoint", "roster", "panels")]
        eventually(lambda: all(map(Path.exists, files)), "a voter's files")
        empty(catalog, None)
        eventually(lambda: all(map(Path.exists, files)), "the files to be back")
    lose_power(cluster)
    tally.check()


def test_logs_that_are_overwritten_in_place_are_written_anew(start_cluster):
    cluster = start_cluster()
    tally = Tally(cluster)
    tally.add()
    logs = [catalog / "log" for catalog in catalogs(cluster)]
    for log in logs:
        with open(log, "r+b") as file:
            file.write(bytes(200))
    tally.add()
    assert within(10, lambda: all(any(log.read_bytes()[:200]) for log in logs))
    lose_power(cluster)
    tally.check()


def overwrite(path, place):
    """Gives a check of whether the file has been written anew since."""
    with open(path, "r+b") as file:
        offset = place(file.seek(0, 2))
        file.seek(offset)
        file.write(GARBAGE)
    return lambda: GARBAGE not in path.read_bytes()


@pytest.mark.parametrize("names, place", [
    (["log"], lambda length: length // 2),
    (["checkpoint", "roster", "panels"], lambda length: length - len(GARBAGE)),
], ids=["middle_of_the_log", "ends_of_the_others"])
def test_a_few_bytes_that_are_overwritten_far_into_a_file_are_noticed(start_cluster, names, place):
    cluster = start_cluster()
    tally = Tally(cluster)
    tally.add()
    files = [catalog / name for catalog in catalogs(cluster) for name in names]
    eventually(lambda: all(map(Path.exists, files)), "the voters' files")
    checks = [overwrite(file, place) for file in files]
    tally.add()
    eventually(lambda: all(is_mended() for is_mended in checks), "the files to be written anew")
    lose_power(cluster)
    tally.check()
