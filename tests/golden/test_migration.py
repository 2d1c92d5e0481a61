"""A cluster of version 1 or 2 is migrated before it serves anybody, and never beside older binaries."""
import concurrent.futures
import struct
import time

import pytest
from golden_cluster import MIGRATED, NEWEST, PREVIOUS_BINARY, SECOND_RELEASE, STAMP, Golden, needs_previous_binary, tended, xxh3

from cluster import PATIENCE, eventually

HEAD = 12
LEAPT = 10**13
EVENTS = "SELECT count(*), sum(user_id) FROM events_logged"


@pytest.fixture
def golden(request, binary, tmp_path_factory):
    with tended(Golden(binary, tmp_path_factory.mktemp("golden"), getattr(request, "param", SECOND_RELEASE))) as cluster:
        yield cluster


@pytest.mark.parametrize("golden", MIGRATED, ids=lambda release: release.name, indirect=True)
def test_the_very_first_append_at_each_peer_comes_after_the_migration(golden):
    def append(peer):
        eventually(lambda: golden.listens(peer), "the port")
        return eventually(lambda: golden.append("in_flight", "sequence\n-1\n", producer=f"p{peer}", sequence=1, peer=peer), "a reply")["snapshot"]

    golden.launch(*golden.members)
    with concurrent.futures.ThreadPoolExecutor(len(golden.members)) as pool:
        assert min(pool.map(append, golden.members)) > LEAPT
    assert golden.gate() == (NEWEST, NEWEST)
    assert golden.answer("SELECT count(*) FROM in_flight WHERE sequence < 0")["rows"] == [[len(golden.members)]]


def test_blackouts_around_the_migration_lose_nothing(golden):
    has_begun = lambda: any("migrating the catalog" in golden.log(voter).read_text() for voter in golden.facts["voters"])
    for seconds in (0, 0.02, 0.3):
        golden.launch(*golden.members)
        eventually(has_begun, "the migration", every=0.005)
        time.sleep(seconds)
        golden.stop()
    golden.serve()
    assert golden.gate() == (NEWEST, NEWEST)
    golden.check_answers()
    golden.check_last_appends()


def rename(fragment, bits):
    """Makes it a fragment of another history, whose name has the same lowest byte. The digest is the header's fourth number."""
    content = fragment.read_bytes()
    end = STAMP + HEAD + struct.unpack_from("<I", content, STAMP)[0]
    header = bytearray(content[STAMP + HEAD:end])
    digest = [place for place, byte in enumerate(header) if byte < 0x80][2] + 1
    header[digest + 2] ^= bits
    fragment.write_bytes(content[:STAMP] + struct.pack("<IQ", len(header), xxh3(bytes(header))) + header + content[end:])


@pytest.mark.parametrize("strangers", [4, 5])
def test_a_stripe_that_version_2_folded_is_read_only_if_ten_members_agree_on_its_name(golden, strangers):
    [calm] = [cell for cell in golden.facts["cells"] if golden.facts["draining"] not in cell]
    largest = max((file for peer in calm for file in golden.fragments(peer)[:20]), key=lambda file: file.stat().st_size)
    copies = [file for peer in calm for file in golden.fragments(peer) if file.name == largest.name]
    for number, file in enumerate(copies[:len(copies) - 14 + strangers]):
        rename(file, number + 1)
    golden.launch(*golden.members)
    if strangers == 4:
        golden.await_serving()
        golden.check_answers(rollups=False)
    else:
        assert golden.answer(EVENTS, rollups=False) == {"error": "range_unavailable"}


@needs_previous_binary
def test_a_voter_is_not_upgraded_by_itself_before_version_3_is_final(golden, binary):
    golden.binary, voter = PREVIOUS_BINARY, golden.facts["voters"][0]
    golden.serve()
    golden.kill(voter)
    golden.binary = binary
    golden.launch(voter)
    assert golden.restarted[voter].wait(PATIENCE) == 1
    assert "finalize version 3 first, or else stop all peers" in golden.log(voter).read_text()
    golden.forget(voter)
    golden.binary = PREVIOUS_BINARY
    golden.launch(voter)
    golden.await_serving()
    assert golden.gate() == (2, 2)
    golden.check_answers()


@needs_previous_binary
def test_four_voters_that_keep_the_older_binary_meet_no_migration_and_come_back_with_the_new(golden, binary):
    stragglers = golden.facts["voters"][:4]
    golden.binary = PREVIOUS_BINARY
    golden.serve()
    golden.kill(*(others := [peer for peer in golden.members if peer not in stragglers]))
    golden.binary = binary
    golden.launch(*others)
    eventually(lambda: golden.request("/v1/upgrade", peer=others[0])["floor"] == NEWEST, "the migration")
    eventually(lambda: golden.append("in_flight", "sequence\n-1\n", producer="p", sequence=1, peer=others[0]), "a reply")
    assert not [peer for peer in stragglers if "another version" in golden.log(peer).read_text()]
    golden.kill(*stragglers)
    golden.launch(*stragglers)
    golden.await_serving()
    golden.check_answers()
    assert golden.answer("SELECT count(*) FROM in_flight WHERE sequence < 0")["rows"] == [[1]]


def test_names_are_widened_though_the_first_peer_of_each_cell_never_starts(golden):
    first = [min(cell) for cell in golden.facts["cells"]]
    golden.launch(*(peer for peer in golden.members if peer not in first))
    golden.await_serving()
    golden.check_answers(rollups=False)


def test_voters_that_recover_gave_up_migrate_their_old_log_to_no_harm(golden):
    given_up = golden.facts["voters"][4:]
    others = [peer for peer in golden.members if peer not in given_up]
    golden.launch(*others)
    eventually(lambda: golden.request("/v1/catalog/recover", "", peer=golden.facts["voters"][0]), "a recovery")
    golden.answer("CREATE TABLE IF NOT EXISTS later (a INT, b INT)")
    golden.stop()
    golden.launch(*given_up)
    eventually(lambda: any("migrating the catalog" in golden.log(voter).read_text() for voter in given_up), "their migration")
    golden.launch(*others)
    golden.await_serving()
    golden.deliver("later", "a,b\n1,2\n")
    for peer in golden.members:
        assert eventually(lambda peer=peer: golden.rows("SELECT count(*) FROM later", peer=peer), "an answer") == [[1]]
    golden.check_answers()
