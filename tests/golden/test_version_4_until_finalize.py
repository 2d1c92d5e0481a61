"""On a cluster of b1d9199f this build sends, writes and keeps what that release does, until the gate has moved."""
import re
from pathlib import Path

import pytest
from golden_cluster import FOURTH_RELEASE, Golden, tended

from cluster import eventually
from recovery.lost_end import LostEnd, await_search, files, given_up, keepers_of_receipts, lose_receipts, status

SHAPES = Path(__file__).parents[2] / "crates/format/shapes"
DRAFTS = {file.stem for file in SHAPES.glob("draft/messages/*") if not (SHAPES / "released/messages" / file.name).exists()}


@pytest.fixture
def golden(binary, tmp_path_factory):
    with tended(Golden(binary, tmp_path_factory.mktemp("golden"), FOURTH_RELEASE)) as cluster:
        cluster.serve()
        yield cluster


def test_version_5_begins_at_the_gate(golden):
    def work():
        """Returns whether there have been new messages, logged receipts, and texts in the trash."""
        golden.deliver("events_logged", "site\noslo\n")
        for statement in "CREATE OR REPLACE VIEW brief AS SELECT 1 AS one", "DROP VIEW IF EXISTS brief":
            golden.answer(statement)
        golden.answer("SELECT user_id, sum(bytes) FROM events_logged GROUP BY 1 ORDER BY 2 DESC LIMIT 3", screen=True)
        status(golden)
        pages = "".join(golden.request("/metrics", peer=peer) for peer in golden.members)
        sent = set(re.findall(r'peer_calls_total\{request="(.*?)"\} [1-9]', pages))
        return [bool(it) for it in (sent & DRAFTS, keepers_of_receipts(golden), golden.answer("SHOW TEXTS OF brief")["rows"])]

    has_mirrors = lambda: any(files(golden, peer, "mirrors/*") for peer in golden.members)
    assert work() == [False, False, False]
    golden.take("activate")
    eventually(lambda: work() == [True, False, False], "new messages")
    assert not has_mirrors()
    golden.take("finalize")
    eventually(lambda: work() == [True, True, True], "new formats")


def test_a_search_waits_for_the_writer_that_has_an_appends_only_receipt(golden):
    # The command would find that the certificates name the addresses of the capture.
    golden.command = lambda *_: eventually(lambda: golden.request("/v1/catalog/recover", "", peer=end.stopped[0]), "a recovery")
    golden.answer("CREATE TABLE IF NOT EXISTS t (a INT, b INT)")
    end = LostEnd(golden)
    writer = next(peer for peer in end.others if peer != golden.facts["draining"])
    eventually(lambda: golden.append("t", "a,b\n1,1\n", producer="p", sequence=1, peer=writer), "a reply")
    golden.restarted[writer].terminate()
    golden.restarted[writer].wait()
    golden.forget(writer)
    end.stop(blackout=True)
    lose_receipts(golden, set(golden.members) - {writer})
    end.resume()
    of_t = lambda: [entry["cause"] for entry in status(golden)["trash"] if entry["table"] == "t"]
    assert of_t() == []
    golden.restart(writer)
    await_search(golden)
    assert ("t", 1) in given_up(golden)
