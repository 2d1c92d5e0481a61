"""pandas keeps a named index of evenly spaced integers in a file's metadata, and any other index in a column. Bug 3010."""
import itertools

import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from cluster import PARQUET, Refused, refused
from known_issues import BugShown, open_bug, shows_the_bug

NUMBERS = itertools.count()
STREAM = "application/vnd.apache.arrow.stream"
IDS = [30, 20, 10]


def switches(name="switch_id"):
    frame = pd.DataFrame({"name": ["north", "south", "west"], "ports": [48, 24, 8]}, index=pd.RangeIndex(30, 5, -10, name=name))
    return pa.Table.from_pandas(frame)


def written(rows, file):
    """In batches of two rows."""
    if file.suffix == ".parquet":
        pq.write_table(rows, file, row_group_size=2)
    else:
        with (pa.ipc.new_file if file.suffix == ".arrow" else pa.ipc.new_stream)(file, rows.schema) as writer:
            writer.write_table(rows, 2)
    return file


def new_table(cluster):
    cluster.ask(f"CREATE LOOKUP TABLE {(table := f'switches{next(NUMBERS)}')} (switch_id INT, name VARCHAR, ports INT)")
    return table


def ids(cluster, table):
    return [it for it, _ in cluster.rows(f"SELECT switch_id, name FROM {table} GROUP BY 1, 2 ORDER BY name")]


@pytest.mark.parametrize("suffix", ["parquet", "arrow", "arrows"])
def test_load_stores_it_and_makes_its_column(cluster, tmp_path, suffix):
    file = written(switches(), tmp_path / f"switches.{suffix}")
    for table in new_table(cluster), f"made_of_{suffix}":
        cluster.command("load", table, file, "--create", "--batch-rows", 2)
        assert ids(cluster, table) == IDS


@pytest.mark.parametrize("suffix, content_type", [("parquet", PARQUET), ("arrows", STREAM)])
@pytest.mark.parametrize("name, stored", [("switch_id", IDS), (None, [None] * 3)])
def test_an_append_stores_it_if_it_has_a_name(cluster, tmp_path, suffix, content_type, name, stored):
    cluster.append(table := new_table(cluster), written(switches(name), tmp_path / f"switches.{suffix}").read_bytes(), content_type)
    assert ids(cluster, table) == stored


@pytest.mark.parametrize("suffix, content_type", [("parquet", PARQUET), ("arrows", STREAM)])
def test_a_part_of_a_frame_is_refused_unless_its_index_is_ignored(cluster, tmp_path, suffix, content_type):
    table, file = new_table(cluster), written(switches().slice(1), tmp_path / f"part.{suffix}")
    assert "switch_id" in cluster.command("load", table, file, "--batch-rows", 1, ok=False)
    assert refused(cluster.append, table, file.read_bytes(), content_type).code == "bad_rows"
    assert ids(cluster, table) == []
    cluster.command("load", table, file, "--ignore", "switch_id")
    assert ids(cluster, table) == [None, None]


@open_bug(3305, raises=BugShown)
def test_a_frame_that_pyarrow_has_sorted_keeps_its_ids_or_is_refused(cluster, tmp_path):
    cluster.ask("CREATE LOOKUP TABLE sorted_switches (switch_id INT, name VARCHAR, ports INT)")
    try:
        cluster.deliver("sorted_switches", written(switches().sort_by("ports"), tmp_path / "a.parquet").read_bytes(), PARQUET)
    except Refused as refusal:
        if refusal.code != "bad_rows":
            raise
    stored = cluster.rows("SELECT count(*), min(switch_id) FROM sorted_switches WHERE name = 'north'")
    with shows_the_bug():
        assert stored in ([[0, None]], [[1, 30]])
