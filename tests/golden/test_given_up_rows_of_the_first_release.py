"""f03f0682 stored no definition with its rows. If `recover` gives them up, they come back with their values, or not at all."""
import csv
import shutil

import pytest
from capture_cluster import events
from golden_cluster import FIRST_RELEASE, NEWEST, Golden, tended

from cluster import eventually
from installation import within
from recovery.lost_end import ask, await_search, by_every_route, given_up

EVENTS = "SELECT site, count(*), sum(user_id), sum(length(note)), min(note) FROM {} GROUP BY 1 ORDER BY 1"
# Where the logs are cut: before the table has a label, once it has all its columns, and within the last table's appends.
BEFORE_THE_LABELS = lambda log: log.rindex(b"tests_logged")
AFTER_THE_COLUMNS = lambda log: log.rindex(b"hops") + 400
NEAR_THE_END = lambda log: len(log.rstrip(b"\0")) - 2000


@pytest.fixture
def golden(binary, tmp_path_factory):
    with tended(Golden(binary, tmp_path_factory.mktemp("golden"), FIRST_RELEASE)) as golden:
        yield golden


def lose_the_end(golden, cut, meanwhile=lambda: None):
    catalogs = [golden.peers[peer]["dir"] / "catalog" for peer in golden.facts["voters"]]
    old = {file: file.read_bytes() for catalog in catalogs[:4] for file in catalog.iterdir()}
    meanwhile()
    for catalog in catalogs:
        shutil.rmtree(catalog)
    for file, content in old.items():
        file.parent.mkdir(exist_ok=True)
        file.write_bytes(content[:cut(content)] if file.name == "log" else content)
    golden.launch(*golden.members)
    eventually(lambda: golden.request("/v1/catalog/recover", "", peer=golden.facts["voters"][0]), "a recovery")
    await_search(golden)
    assert golden.gate() == (NEWEST, NEWEST)


def events_of(golden, *tables):
    parts = [by_every_route(golden, EVENTS.format(table)) for table in tables]
    rows = sorted(row for part in parts for row in part)
    of_site = lambda site: zip(*(row[1:] for row in rows if row[0] == site), strict=True)
    merged = lambda site: [merge(it for it in values if it is not None) for merge, values in zip([sum, sum, sum, min], of_site(site), strict=True)]
    return {site: merged(site) for site, *_ in rows}


def test_rows_without_strings_need_no_note(golden):
    lose_the_end(golden, NEAR_THE_END)
    eventually(lambda: golden.status()["salvage"]["undecodable_rows"] == 0, "the rows to be decoded")
    ask(golden, "UNDROP TABLE in_flight AS lost")
    last = golden.facts["acknowledged"]
    census = lambda table: by_every_route(golden, f"SELECT sequence, count(*) FROM {table} WHERE sequence <= {last} GROUP BY 1 ORDER BY 1")
    assert census("in_flight") + census("lost") == [[sequence + 1, 1] for sequence in range(last)]


def test_upgraded_peers_note_the_labels_and_the_tables_of_their_stripes(golden):
    before = {}

    def serve_for_a_while():
        golden.launch(*golden.members)
        golden.await_serving()
        before.update(events_of(golden, "events_logged"))
        eventually(lambda: all((golden.peers[peer]["dir"] / "unmarked/tables").exists() for peer in golden.members), "the notes")
        golden.stop()

    lose_the_end(golden, BEFORE_THE_LABELS, serve_for_a_while)
    eventually(lambda: dict(given_up(golden)).get("events_logged") == sum(count for count, *_ in before.values()), "the rows to be decoded")
    ask(golden, "UNDROP TABLE events_logged AS lost")
    assert events_of(golden, "events_logged", "lost") == before


@pytest.mark.parametrize("gone", [0, 4])
def test_the_kept_labels_decode_rows_that_have_no_others(golden, gone):
    def lose_holders():
        for cell in golden.facts["cells"]:
            for peer in sorted(cell, key=lambda peer: -len(golden.fragments(peer)))[:gone]:
                golden.empty(peer, part="fragments")
                golden.empty(peer, part="log")

    lose_the_end(golden, AFTER_THE_COLUMNS, lose_holders)
    eventually(lambda: "events_logged" in dict(given_up(golden)), "the rows to be decoded")
    ask(golden, "UNDROP TABLE events_logged AS lost")
    sent = [[row["site"], int(row["bytes"] or 0), 1] for seed in range(100) for row in csv.DictReader(events(seed, 40).splitlines())]
    restored = by_every_route(golden, "SELECT site, coalesce(bytes, 0), count(*) FROM lost GROUP BY 1, 2, ts")
    assert restored and all(row in sent for row in restored), restored


def test_no_lost_label_gets_the_text_of_a_later_one(golden):
    lose_the_end(golden, BEFORE_THE_LABELS)
    golden.deliver("events_logged", "site,note\n" + "".join(f"later {n},later {n}\n" * 20 for n in range(50)))
    golden.deliver("events_logged", "site,note\nlater 1,later 1\n")
    # Each cell searches again when its peers start.
    golden.stop()
    golden.serve()
    has_searched = lambda peer: 'request="peer.examine_unmarked"' in golden.request("/metrics", peer=peer)
    eventually(lambda: sum(map(has_searched, golden.healthy())), "a search that looks at the unmarked rows")
    assert not within(8, lambda: "events_logged" in dict(given_up(golden)))
    assert "events_logged" not in dict(given_up(golden))
    assert golden.status()["salvage"]["undecodable_rows"] > 0


def test_rows_whose_table_only_the_lost_entries_had_are_kept_and_counted(golden):
    """No disk says what their columns were, so none is guessed."""
    lose_the_end(golden, BEFORE_THE_LABELS)
    counted = golden.status()["salvage"]["undecodable_rows"]
    assert counted >= golden.facts["acknowledged"]
    golden.stop()
    golden.serve()
    await_search(golden)
    assert not within(8, lambda: "in_flight" in dict(given_up(golden)) or golden.status()["salvage"]["undecodable_rows"] != counted)
