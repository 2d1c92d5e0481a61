"""A stripe that was open at the upgrade has pieces of both versions. The new ones must come back if `recover` gives them up."""
import json

import pytest
from golden_cluster import FIRST_RELEASE, NEWEST, PREVIOUS_BINARY, STAGES, Golden, needs_previous_binary, tended

from cluster import eventually, refused
from operator_tools import outcome
from recovery.lost_end import LostEnd, ask, by_every_route
from trash.trash_helpers import aged, count, in_trash, keep

STRIPE_ROWS = 3000


def under_version_2(*cases):
    return [pytest.param(case, marks=needs_previous_binary) for case in cases]


@pytest.mark.parametrize("stage", STAGES)
def test_new_rows_of_an_old_stripe_come_back(binary, tmp_path_factory, stage):
    release, steps = stage
    with tended(Golden(binary, tmp_path_factory.mktemp("golden"), release)) as golden:
        # The command would find that the certificates name the addresses of the capture.
        golden.command = lambda *_: eventually(lambda: golden.request("/v1/catalog/recover", "", peer=end.stopped[0]), "a recovery")
        golden.serve(*steps)
        golden.check_last_appends()
        end, cells = LostEnd(golden), golden.facts["cells"]
        sealed = lambda: {file.name for peer in golden.members for file in golden.fragments(peer)}
        for cell in cells:
            before = sealed()
            golden.deliver("in_flight", "sequence\n" + "-1\n" * STRIPE_ROWS, peer=cell[-1])
            eventually(lambda before=before: sealed() - before, "the stripe to be sealed")
        end.recover()
        assert golden.status()["salvage"]["undecodable_rows"] == 0
        ask(golden, "UNDROP TABLE in_flight AS lost")
        # The retry of the append that was in flight may have left pieces, which come back too.
        census = f"SELECT sequence, count(*) FROM lost WHERE sequence <= {golden.facts['acknowledged']} GROUP BY 1"
        assert by_every_route(golden, census) == [[-1, STRIPE_ROWS * len(cells)]]


@needs_previous_binary
def test_a_retention_knows_of_rows_that_were_given_up_under_version_2(binary, tmp_path_factory):
    with tended(Golden(PREVIOUS_BINARY, tmp_path_factory.mktemp("golden"), FIRST_RELEASE)) as golden:
        golden.serve()
        ask(golden, "CREATE TABLE timed (ts TIMESTAMP, k INT, v INT)")
        end = LostEnd(golden)
        golden.command = lambda *_: eventually(lambda: golden.request("/v1/catalog/recover", "", peer=end.stopped[0]), "a recovery")
        golden.deliver("timed", aged(40, 1))
        end.recover()
        golden.switch_to(binary)
        ask(golden, "UNDROP TABLE timed AS back")
        first = ask(golden, "SELECT count(*) FROM back")
        keep(golden, "back", "30 days")
        eventually(lambda: ask(golden, "RESUME EXPIRY") and count(golden, "back") == 1, "the old row to expire")
        ask(golden, "PURGE EXPIRED FROM back")
        assert outcome(golden, "SELECT count(*) FROM back", snapshot=first["snapshot"]) in ([[2]], "range_unavailable")


@pytest.mark.parametrize("has_outage", [False, True], ids=["calm", "after_an_outage"])
def test_an_answered_retry_of_a_kept_append_is_not_given_up_by_the_next_recovery(binary, tmp_path_factory, has_outage):
    with tended(Golden(binary, tmp_path_factory.mktemp("golden"), FIRST_RELEASE)) as golden:
        golden.serve()
        golden.command = lambda *_: eventually(lambda: golden.request("/v1/catalog/recover", "", peer=end.stopped[0]), "a recovery")
        send = lambda n: eventually(lambda: golden.append("t", "k,v\n" + f"{n},1\n" * 10, producer="p", sequence=n, peer=golden.members[-1]), "a reply")
        ask(golden, "CREATE TABLE t (k INT, v INT)")
        first, end = send(1), LostEnd(golden)
        end.recover()
        golden.await_serving()
        if has_outage:
            cell = next(cell for cell in golden.facts["cells"] if golden.members[-1] in cell)
            golden.kill(*(off := golden.most_dispensable(4, [peer for peer in cell if peer != golden.members[-1]])))
            assert refused(golden.append, "t", "k,v\n2,1\n", producer="p", sequence=2, peer=golden.members[-1]).code == "too_few_peers"
            golden.launch(*off)
            golden.await_serving()
        assert send(1) == first
        send(2)
        end = LostEnd(golden)
        send(3)
        end.recover()
        ask(golden, "UNDROP TABLE t AS lost")
        assert by_every_route(golden, "SELECT k, count(*) FROM lost GROUP BY 1") == [[3, 10]]


@pytest.mark.parametrize("upgraded", ["at_first", *under_version_2("before_the_purge", "after_it")])
def test_an_old_snapshot_does_not_lose_restored_rows_that_have_expired(binary, tmp_path_factory, upgraded):
    with tended(Golden(binary if upgraded == "at_first" else PREVIOUS_BINARY, tmp_path_factory.mktemp("golden"), FIRST_RELEASE)) as golden:
        golden.serve()
        ask(golden, "CREATE TABLE timed (ts TIMESTAMP, k INT, v INT)")
        end = LostEnd(golden)
        golden.command = lambda *_: eventually(lambda: golden.request("/v1/catalog/recover", "", peer=end.stopped[0]), "a recovery")

        def upgrade_if(when):
            if when == upgraded:
                golden.switch_to(binary)

        golden.deliver("timed", aged(40, 1))
        end.recover()
        ask(golden, "UNDROP TABLE timed AS back")
        first = ask(golden, "SELECT count(*) FROM back")
        keep(golden, "back", "30 days")
        eventually(lambda: ask(golden, "RESUME EXPIRY") and count(golden, "back") == 1, "the old row to expire")
        later = ask(golden, "SELECT count(*) FROM back")
        upgrade_if("before_the_purge")
        assert count(golden, "back", snapshot=first["snapshot"]) == 2
        ask(golden, "PURGE EXPIRED FROM back")
        upgrade_if("after_it")
        assert count(golden, "back") == count(golden, "back", snapshot=later["snapshot"]) == 1
        assert outcome(golden, "SELECT count(*) FROM back", snapshot=first["snapshot"]) in ([[2]], "range_unavailable")


@pytest.mark.parametrize("why", ["expired", "overtaken_at_another_peer"])
def test_an_append_that_was_refused_is_not_given_up(binary, tmp_path_factory, why):
    with tended(Golden(binary, tmp_path_factory.mktemp("golden"), FIRST_RELEASE)) as golden:
        golden.serve()
        golden.command = lambda *_: eventually(lambda: golden.request("/v1/catalog/recover", "", peer=end.stopped[0]), "a recovery")
        other, writer = golden.facts["cells"][0][-2:]
        ask(golden, "CREATE TABLE timed (ts TIMESTAMP, k INT, v INT)")
        golden.deliver("timed", aged(40, 1), peer=writer)
        keep(golden, "timed", "30 days")
        eventually(lambda: ask(golden, "RESUME EXPIRY") and count(golden, "timed", peer=writer) == 1, "the old row to expire")
        ask(golden, "PURGE EXPIRED FROM timed")
        end = LostEnd(golden)
        send = lambda body, sequence, peer=writer: golden.append("timed", body, producer="p", sequence=sequence, peer=peer)
        body = aged(1)
        eventually(lambda: send(body, 5), "a reply")
        if why == "expired":
            assert refused(send, aged(50, 2), 6).code == "bad_rows"
        else:
            eventually(lambda: send(body, 7, other), "a reply")
            assert refused(send, aged(2, 2), 6).code == "stale_sequence"
        end.recover()
        ask(golden, "UNDROP TABLE timed AS lost")
        assert count(golden, "lost") == (1 if why == "expired" else 2)


@pytest.mark.parametrize("upgraded", ["at_first", *under_version_2("in_use", "in_the_trash")])
def test_an_append_that_repeats_one_whose_producer_was_forgotten_comes_back(binary, tmp_path_factory, upgraded):
    with tended(Golden(binary if upgraded == "at_first" else PREVIOUS_BINARY, tmp_path_factory.mktemp("golden"), FIRST_RELEASE)) as golden:
        golden.serve()
        golden.command = lambda *_: eventually(lambda: golden.request("/v1/catalog/recover", "", peer=end.stopped[0]), "a recovery")
        send = lambda: eventually(lambda: golden.append("t", "k,v\n1,1\n", producer="p", sequence=1, peer=golden.members[-1]), "a reply")
        ask(golden, "CREATE TABLE t (k INT, v INT)")
        forget = json.dumps({"prefix": "p", "as_of": send()["snapshot"]})
        eventually(lambda: golden.request("/v1/tables/t/producers/forget", forget), "the producer to be forgotten")
        if upgraded == "in_the_trash":
            ask(golden, "DROP TABLE IF EXISTS t")
        if upgraded != "at_first":
            golden.switch_to(binary)
        if upgraded == "in_the_trash":
            ask(golden, "UNDROP TABLE t")
        end = LostEnd(golden)
        assert count(golden, "t", peer=golden.members[-1]) == 1
        send()
        end.recover()
        assert [entry["rows"] for entry in in_trash(golden, "t")] == [1]


def rows_after_version_2_lost_the_end(golden, binary, end):
    """This binary recovers the old log. Returns how many rows of the table t are then in the trash."""
    golden.command = lambda *_: eventually(lambda: golden.request("/v1/catalog/recover", "", peer=end.stopped[0]), "a recovery")
    end.stop(blackout=True)
    for peer in golden.peers:
        peer["argv"][0] = binary
    end.resume()
    assert golden.gate() == (NEWEST, NEWEST)
    return sum(entry["rows"] for entry in eventually(golden.status, "the status")["trash"] if entry["table"] == "t")


@needs_previous_binary
def test_an_append_that_version_2_stored_is_kept_since_no_disk_says_that_it_was_refused(binary, tmp_path_factory):
    with tended(Golden(PREVIOUS_BINARY, tmp_path_factory.mktemp("golden"), FIRST_RELEASE)) as golden:
        golden.serve()
        other, writer = golden.facts["cells"][0][-2:]
        send = lambda sequence, peer: golden.append("t", f"k,v\n{sequence},1\n", producer="p", sequence=sequence, peer=peer)
        ask(golden, "CREATE TABLE t (k INT, v INT)")
        end = LostEnd(golden)
        eventually(lambda: send(5, writer), "a reply")
        eventually(lambda: send(7, other), "a reply")
        assert refused(send, 6, writer).code == "stale_sequence"
        assert rows_after_version_2_lost_the_end(golden, binary, end) == 3


@needs_previous_binary
def test_an_append_that_version_2_stored_is_kept_though_it_looks_like_a_retry(binary, tmp_path_factory):
    with tended(Golden(PREVIOUS_BINARY, tmp_path_factory.mktemp("golden"), FIRST_RELEASE)) as golden:
        golden.serve()
        send = lambda: eventually(lambda: golden.append("t", "k,v\n1,1\n", producer="p", sequence=1, peer=golden.members[-1]), "a reply")
        ask(golden, "CREATE TABLE t (k INT, v INT)")
        forget = json.dumps({"prefix": "p", "as_of": send()["snapshot"]})
        eventually(lambda: golden.request("/v1/tables/t/producers/forget", forget), "the producer to be forgotten")
        end = LostEnd(golden)
        send()
        assert rows_after_version_2_lost_the_end(golden, binary, end) == 1
