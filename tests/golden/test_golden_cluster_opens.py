"""This build, started on the directories of a released one that was killed at work, carries on where that stopped."""
import pytest
from golden_cluster import MIGRATED, NEWEST, STAGES, VERSIONS, Golden, alike, tended, version_of

from cluster import eventually, refused


@pytest.fixture(scope="module", params=STAGES)
def golden(request, binary, tmp_path_factory):
    release, steps = request.param
    with tended(Golden(binary, tmp_path_factory.mktemp("golden"), release)) as cluster:
        cluster.serve(*steps)
        assert cluster.gate() == (NEWEST if steps or release in MIGRATED else VERSIONS[release],) * 2
        yield cluster


@pytest.mark.parametrize("keys", [{}, {"rollups": False}, {"route": "two_phase"}, {"route": "rebuilt"}], ids=str)
def test_old_snapshots_give_their_old_answers(golden, keys):
    golden.check_answers(**keys)


def test_no_old_file_is_called_damaged(golden):
    version = lambda peer, name: version_of(golden.peers[peer]["dir"] / "catalog" / name)
    eventually(lambda: all(version(peer, "panels") > 22 for peer in golden.facts["voters"]), "the voters to look over their files")
    assert not [peer for peer in golden.members if "not as this peer left it" in golden.log(peer).read_text()]


def test_its_rollups_serve(golden):
    for rollup in golden.exact_rollups():
        eventually(lambda rollup=rollup: golden.rollups_for(rollup["sql"]) == [rollup["name"]] * 2, f"both cells to read {rollup['name']}")


def test_a_retry_gets_its_first_reply_even_under_another_token(golden):
    for retry in golden.facts["retries"]:
        sent = {key: value for key, value in retry.items() if key != "reply"}
        assert eventually(lambda sent=sent: golden.append(**sent), "a reply") == retry["reply"]
        assert refused(golden.append, **sent | {"sequence": sent["sequence"] - 1}).code == "stale_sequence"
        header, first, second, rest = sent["body"].split("\n", 3)
        assert refused(golden.append, **sent | {"body": f"{header}\n{second}\n{first}\n{rest}"}).code == "stale_sequence"


def test_a_dropped_tables_last_append_stays_out_of_the_next(golden):
    for sent in golden.facts.get("former_producers", []):
        assert refused(golden.append, body="n\n1\n", **sent).code == "stale_sequence"


def test_the_append_that_was_in_flight_is_stored_once(golden):
    golden.check_last_appends()


def test_tokens_keep_their_roles(golden):
    for tokens in golden.facts["tokens"]:
        assert eventually(lambda tokens=tokens: golden.rows("SELECT 1", token=tokens["read"]), "an answer") == [[1]]
        assert [refused(golden.ask, "SELECT 1", token=tokens[kind]).code for kind in ("append", "revoked")] == ["forbidden", "unauthorized"]


def test_retentions_and_revocations_hold(golden):
    for era in ("checkpointed", "logged"):
        assert golden.request(f"/v1/tables/aging_{era}")["retention_seconds"] == 90 * 86400
    assert "revoked" in refused(golden.request, f"/v1/peers/p{golden.facts['revoked']}/undrain", "").message


def test_new_rows_join_the_old_in_stripes_and_in_rollups(golden):
    """Sketches of two versions are added up here, so their hashes and buckets must be the same."""
    retry = golden.facts["retries"][0]
    table, (header, rows) = retry["table"], retry["body"].split("\n", 1)
    [[before]] = golden.answer(f"SELECT count(*) FROM {table}")["rows"]
    for _ in range(4):
        golden.deliver(table, f"{header}\n{rows * 100}")
    eventually(lambda: not golden.status()["rollups"]["pending"], "the rollups to take in the new stripes")
    assert golden.answer(f"SELECT count(*) FROM {table}")["rows"] == [[before + 400 * rows.count("\n")]]
    status = golden.status()["rollups"]
    for rollup in golden.facts["rollups"]:
        assert rollup["name"] in status["names"] and rollup["name"] not in str(status["abandoned"])
        assert golden.answer(rollup["sql"])["rows"] == alike(golden.answer(rollup["sql"], rollups=False)["rows"])
    test_its_rollups_serve(golden)


def test_status_names_the_rollups_that_serve_fewer_queries(golden):
    outdated = [rollup["name"] for rollup in golden.facts["rollups"] if rollup not in golden.exact_rollups()]
    assert sorted(eventually(golden.status, "the status")["rollups"]["outdated"]) == sorted(outdated)
