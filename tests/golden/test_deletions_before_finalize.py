"""Under an earlier floor the catalog deletes as its release did, so the peer that is asked must spare the rows."""
import pytest
from golden_cluster import FOURTH_RELEASE, THIRD_RELEASE, Golden, tended

from cluster import eventually
from recovery.lost_end import LostEnd, ask, given_up, status
from trash.trash_helpers import in_trash


@pytest.fixture
def golden(binary, tmp_path_factory, release):
    with tended(Golden(binary, tmp_path_factory.mktemp("golden"), release)) as golden:
        golden.serve()
        yield golden


@pytest.mark.parametrize("release", [THIRD_RELEASE, FOURTH_RELEASE], ids=lambda it: it.name)
def test_a_purge_spares_given_up_rows_while_a_peer_is_silent(golden):
    """Bug 3003."""
    ask(golden, "CREATE TABLE IF NOT EXISTS t (a INT, b INT)")
    end = LostEnd(golden)
    # The command would find that the certificates name the addresses of the capture.
    golden.command = lambda *_: eventually(lambda: golden.request("/v1/catalog/recover", "", peer=end.stopped[0]), "a recovery")
    golden.deliver("t", "a,b\n1,2\n")
    end.stop(blackout=False)
    end.stopped.pop()
    end.resume()
    eventually(lambda: ("t", 1) in given_up(golden), "the row to be found")
    assert status(golden)["salvage"]["silent_peers"]
    assert "dropped" in [entry["cause"] for entry in status(golden)["trash"]]
    ask(golden, "PURGE TRASH")
    assert {entry["cause"] for entry in status(golden)["trash"]} - {"uncertain"} == {"given_up"}
    ask(golden, "UNDROP TABLE t AS lost")
    assert ask(golden, "SELECT a, count(*) FROM lost GROUP BY a")["rows"] == [[1, 1]]


@pytest.mark.parametrize("release", [THIRD_RELEASE], ids=lambda it: it.name)
def test_a_late_order_for_a_draft_leaves_the_rows_of_the_present_one_in_the_trash(golden):
    """Bug 1805."""
    ask(golden, "CREATE LOOKUP TABLE IF NOT EXISTS drafted (n INT)")
    begin = lambda: eventually(lambda: golden.request("/v1/tables/drafted/draft", ""), "a draft")
    name = begin()["table"]
    golden.deliver(name, "n\n1\n2\n")
    for _ in range(3):
        begin()
    assert [(entry["rows"], entry["awaits_purge"]) for entry in in_trash(golden, name)] == [(2, True)]
    ask(golden, f"UNDROP TABLE {name} AS saved")
    assert ask(golden, "SELECT sum(n) FROM saved")["rows"] == [[3]]
