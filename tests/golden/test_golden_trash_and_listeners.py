"""A release's trash, volumes, zones, former look-up tables and listeners' files are whole and of use, at each step of an upgrade."""
import json
import time

import pytest
from golden_cluster import FOURTH_RELEASE, NEWEST, SECOND_RELEASE, VERSIONS, Golden, running_total, tended, without_counts_of_expired

from cluster import eventually
from listeners.datagrams import data, template
from trash.trash_helpers import FAKETIME

pytestmark = pytest.mark.skipif(not FAKETIME, reason="it needs libfaketime")
STEPS = {"opened": [], "activated": ["activate"], "finalized": ["activate", "finalize"]}
CASES = [(SECOND_RELEASE, "opened"), *((release, stage) for release in VERSIONS for stage in STEPS)]
ERAS = ["checkpointed", "logged"]


@pytest.fixture(scope="module", params=CASES, ids=lambda case: f"{case[0].name}-{case[1]}")
def golden(request, binary, tmp_path_factory):
    """Its clocks go on from the kill, since an exporter's templates last only two hours. After the steps all peers start again."""
    release, stage = request.param
    with tended(Golden(binary, tmp_path_factory.mktemp("golden"), release)) as cluster:
        cluster.clock_offset = cluster.facts["killed_at"] + 2 - int(time.time())
        clock = ("env", f"LD_PRELOAD={FAKETIME[0]}", f"FAKETIME={cluster.clock_offset:+}", "FAKETIME_DONT_FAKE_MONOTONIC=1", "NO_FAKE_STAT=1",
                 "FAKETIME_FORCE_MONOTONIC_FIX=0")
        cluster.launch(*cluster.members, under=clock)
        cluster.await_serving()
        cluster.take(*STEPS[stage])
        if STEPS[stage]:
            cluster.stop()
            cluster.launch(*cluster.members, under=clock)
            cluster.await_serving()
        assert [it == NEWEST for it in cluster.gate()] == [release == SECOND_RELEASE or step in STEPS[stage] for step in STEPS["finalized"]]
        yield cluster


@pytest.mark.parametrize("keys", [{}, {"route": "rebuilt"}], ids=str)
def test_old_snapshots_give_their_old_answers(golden, keys):
    golden.check_answers(**keys)


def test_the_trash_the_zones_and_the_volumes_are_as_they_were_left(golden):
    left = without_counts_of_expired(golden.facts["trash"])
    eventually(lambda: without_counts_of_expired(golden.trash()) == left, "both cells to report their trash")
    # Each such table of the capture has 6,020 expired rows.
    eventually(lambda: all(6020 <= rows <= 6020 * 1.07 for _, cause, rows in golden.trash() if cause == "expired"), "all to be counted")
    assert golden.zones() == golden.facts["zones"]
    # The capture ended in a drain, which had unfolded its cell's stripes. They are folded again.
    [calm] = [cell for cell in golden.facts["cells"] if golden.facts["draining"] not in cell]
    assert all(golden.metric(peer, "folded_stripes") >= golden.facts["folded"][str(peer)] > 0 for peer in calm)
    eventually(lambda: all(golden.metric(peer, "folded_stripes") for peer in golden.members), "both cells to have folded stripes")


def test_the_append_that_was_in_flight_is_stored_once(golden):
    golden.check_last_appends()


def test_a_flow_needs_neither_its_template_nor_its_rate_again_and_its_total_counts_once(golden):
    peer, start = golden.facts["listener"]["peer"], golden.facts["listener"]["start"]
    time.sleep(5)  # so that a flow which begins now is plainly younger than the upgrade
    now, ends = int(time.time()) + golden.clock_offset, {(136, 1): 3}
    old, new = running_total(start, 4000) | ends, running_total(now, 70) | ends
    golden.export(peer, data(300, running_total(start, 3000)), template(10, 301, old), data(301, old, new), sequence=2, sent=now)
    eventually(lambda: golden.metric(peer, "listener_stored_total"), "the flows to be stored")
    is_active = golden.request("/v1/upgrade")["active"] >= 4
    rows = golden.answer("SELECT reported_bytes, bytes, sampling, count(*) FROM flows GROUP BY 1, 2, 3 ORDER BY 1")["rows"]
    if golden.release == FOURTH_RELEASE:
        assert rows == [[70, 700, 10, 1], [1000, None, 10, 1], [3000, None, 10, 1], [4000, 40_000, 10, 1]]
    else:
        assert rows == [[70, 700 if is_active else None, 10, 1], [3000, None, 10, 1], [4000, None, 10, 1], [None, 10_000, 10, 1]]
    assert not list(golden.peers[peer]["dir"].glob("listeners/*.totals"))


@pytest.mark.parametrize("era", ERAS)
@pytest.mark.parametrize(("name", "statement"), [("binned", "UNDROP TABLE {}"), ("lapsed", "ALTER TABLE {} RESET (retention)")])
def test_rows_come_back_from_the_trash(golden, era, name, statement):
    golden.answer(statement.format(f"{name}_{era}"))
    for keys in [{}, {"route": "rebuilt"}]:
        assert golden.answer(f"SELECT amount, count(*) FROM {name}_{era} GROUP BY 1 ORDER BY 1", **keys)["rows"] == [[1, 6000], [2, 20], [3, 20]]


@pytest.mark.parametrize("era", ERAS)
def test_an_old_draft_replaces_its_table(golden, era):
    table = f"routes_{era}"
    assert golden.answer(f"SELECT * FROM over_{table}")["rows"] == [[3, "lima"]]
    eventually(lambda: golden.request(f"/v1/tables/{table}/replace", json.dumps(golden.facts["drafts"][table])), "the replacement")
    assert golden.answer(f"SELECT * FROM over_{table}")["rows"] == [[4, "lima"]]


def test_none_of_that_has_changed_an_old_answer(golden):
    golden.check_answers()
