"""A backup that version 2 wrote is restored, after the cluster had worked on."""
import concurrent.futures
import contextlib
import shutil

import pytest
from golden_cluster import PREVIOUS_BINARY, SECOND_RELEASE, Golden, needs_previous_binary, tended

from disks import in_memory, may_mount
from installation import within
from operator_tools import copy_out, put_back

STRIPES, STRIPE_ROWS = 1500, 3000
# Of the golden cluster's log.
LAST_ENTRY = 2_147_484_225


@pytest.fixture
def golden(binary, tmp_path):
    with in_memory(tmp_path) if may_mount() else contextlib.nullcontext(), tended(Golden(binary, tmp_path / "cluster", SECOND_RELEASE)) as cluster:
        copy_out(cluster, cluster.directory / "backup", cluster.members)
        yield cluster


def restore(golden):
    golden.kill(*golden.members)
    put_back(golden, golden.directory / "backup", golden.members)


@pytest.mark.parametrize("abandoned_by", ["this_version", pytest.param("version_2", marks=needs_previous_binary)])
def test_no_later_snapshot_or_id_gets_a_second_meaning(golden, binary, abandoned_by):
    def append(value, times):
        golden.answer("CREATE TABLE IF NOT EXISTS later (a INT, b INT)")
        return [golden.deliver("later", f"a,b\n{value},1\n") for _ in range(times)][-1]["snapshot"]

    golden.binary = PREVIOUS_BINARY if abandoned_by == "version_2" else binary
    golden.serve()
    first, last = golden.answer("SELECT 1")["snapshot"], append(1, 100)
    table = golden.request("/v1/tables/later")["id"]
    restore(golden)
    golden.binary = binary
    golden.serve()
    append(1000, 600)
    assert {golden.answer("SELECT 1", snapshot=it).get("error") for it in range(first, last + 1)} == {"unknown_snapshot"}
    assert golden.request("/v1/tables/later")["id"] != table


def test_no_number_that_version_2_would_have_given_out_next_names_anything(golden):
    golden.serve()
    golden.answer("CREATE TABLE IF NOT EXISTS later (a INT, b INT)")
    assert "error" not in golden.answer("SELECT count(*) FROM in_flight", snapshot=LAST_ENTRY)
    assert {golden.answer("SELECT 1", snapshot=LAST_ENTRY + it).get("error") for it in range(1, 200)} == {"unknown_snapshot"}


def test_one_disk_of_the_abandoned_history_changes_no_answer(golden):
    writer = golden.members[0]

    def load(value):
        body = "a,b\n" + f"{value},{value}\n" * STRIPE_ROWS
        with concurrent.futures.ThreadPoolExecutor(12) as pool:
            list(pool.map(lambda _: golden.deliver("later", body, peer=writer), range(STRIPES)))

    golden.serve()
    golden.answer("CREATE TABLE IF NOT EXISTS later (a BIGINT, b BIGINT, FAMILY (a), FAMILY (b))")
    golden.kill(*golden.members)
    shutil.rmtree(golden.directory / "backup")
    copy_out(golden, golden.directory / "backup", golden.members)
    golden.serve()
    load(1000)
    odd_one = max(golden.members, key=lambda peer: len(golden.fragments(peer)))
    with golden.while_frozen(odd_one):
        copy_out(golden, golden.directory / "later", [odd_one])
    restore(golden)
    golden.serve()
    load(1)
    golden.kill(odd_one)
    put_back(golden, golden.directory / "later", [odd_one])
    golden.launch(odd_one)
    golden.await_serving()
    within(200, lambda: not golden.status()["stripes"]["degraded"])
    answers = {"SELECT max(a), max(b) FROM later": [[1, 1]], "SELECT sum(a), sum(b) FROM later": [[STRIPES * STRIPE_ROWS] * 2]}
    assert {sql: golden.answer(sql).get("rows") for sql in answers} == answers
