"""A backup that version 2 wrote is restored, after the cluster had worked on."""
import concurrent.futures
import contextlib
import json
import shutil
from pathlib import Path

import pytest
from golden_cluster import Golden, tended

from cluster import eventually
from disks import in_memory, may_mount
from installation import within
from known_issues import open_bug
from operator_tools import copy_out, put_back

STRIPES, STRIPE_ROWS = 1500, 3000


@pytest.fixture
def golden(binary, tmp_path):
    release = Path(__file__).parent / "5a180357"
    with in_memory(tmp_path) if may_mount() else contextlib.nullcontext(), tended(Golden(binary, tmp_path / "cluster", release)) as cluster:
        copy_out(cluster, cluster.directory / "backup", cluster.members)
        yield cluster


def start(golden):
    golden.launch(*golden.members)
    golden.await_serving()


def restore(golden):
    golden.kill(*golden.members)
    put_back(golden, golden.directory / "backup", golden.members)


def upgrade_one_by_one(golden):
    """No voter is left that began in a blackout."""
    for voter in eventually(golden.status, "the status")["catalog"]["voters"]:
        golden.kill(int(voter[1:]))
        eventually(lambda voter=voter: golden.status()["catalog"]["leader"] not in (None, voter), "another leader")
        golden.launch(int(voter[1:]))
        golden.await_serving()
    for step in "activate", "finalize":
        eventually(lambda step=step: golden.request(f"/v1/upgrade/{step}", json.dumps({"version": 3})), step)


@pytest.mark.parametrize("was_finalized", [True, pytest.param(False, marks=open_bug(1211))])
def test_a_later_snapshot_gets_no_second_meaning(golden, was_finalized):
    def append(value, times):
        golden.answer("CREATE TABLE IF NOT EXISTS later (a INT, b INT)")
        return [golden.deliver("later", f"a,b\n{value},1\n") for _ in range(times)][-1]["snapshot"]

    start(golden)
    if was_finalized:
        upgrade_one_by_one(golden)
    snapshot = append(1, 100)
    restore(golden)
    start(golden)
    append(1000, 600)
    reply = golden.answer("SELECT sum(a) FROM later", snapshot=snapshot)
    assert reply.get("error") or reply["rows"] == [[100]]


def test_one_disk_of_the_abandoned_history_changes_no_answer_before_finalize(golden):
    writer = golden.members[0]

    def load(value):
        body = "a,b\n" + f"{value},{value}\n" * STRIPE_ROWS
        with concurrent.futures.ThreadPoolExecutor(12) as pool:
            list(pool.map(lambda _: golden.deliver("later", body, peer=writer), range(STRIPES)))

    start(golden)
    golden.answer("CREATE TABLE IF NOT EXISTS later (a BIGINT, b BIGINT, FAMILY (a), FAMILY (b))")
    golden.kill(*golden.members)
    shutil.rmtree(golden.directory / "backup")
    copy_out(golden, golden.directory / "backup", golden.members)
    start(golden)
    load(1000)
    odd_one = max(golden.members, key=lambda peer: len(golden.fragments(peer)))
    with golden.while_frozen(odd_one):
        copy_out(golden, golden.directory / "later", [odd_one])
    restore(golden)
    start(golden)
    load(1)
    golden.kill(odd_one)
    put_back(golden, golden.directory / "later", [odd_one])
    golden.launch(odd_one)
    golden.await_serving()
    within(200, lambda: not golden.status()["stripes"]["degraded"])
    answers = {"SELECT max(a), max(b) FROM later": [[1, 1]], "SELECT sum(a), sum(b) FROM later": [[STRIPES * STRIPE_ROWS] * 2]}
    assert {sql: golden.answer(sql).get("rows") for sql in answers} == answers
