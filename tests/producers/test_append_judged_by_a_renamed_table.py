"""An append that names a new table is not judged by a dropped one (6), at any peer, once its DDL is answered (19).

The old table is kept under another name, with UNDROP ... AS. No fault is needed. The controls leave it in the trash, or wait.
"""
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster import eventually
from core_tools import attempt

FIRST = "a,b\n1,1\n"


def remake_and_append(cluster, table, case, body):
    admin, *writers = cluster.most_dispensable(9)

    def send(peer, body=body, table_id=None):
        return attempt(eventually, lambda: cluster.append(table, body, producer=f"w{peer}", sequence=1, table_id=table_id, peer=peer), "a verdict")

    cluster.ask(f"CREATE TABLE {table} (a INT, b INT)", peer=admin)
    assert all(send(peer, FIRST)["rows"] == 1 for peer in writers)
    time.sleep(2.3)

    cluster.ask(f"DROP TABLE {table}", peer=admin)
    if case != "control_left_in_the_trash":
        cluster.ask(f"UNDROP TABLE {table} AS old_{table}", peer=admin)
    made = cluster.ask(f"CREATE TABLE {table} (a INT, b INT)", peer=admin)["snapshot"]
    if case == "control_later":
        time.sleep(3)

    table_id = cluster.request(f"/v1/tables/{table}", peer=admin)["id"]
    with ThreadPoolExecutor(len(writers)) as pool:
        replies = list(pool.map(lambda peer: send(peer, table_id=table_id), writers))
    assert cluster.rows(f"SELECT count(*) FROM {table}") == [[len(writers)]], f"{table} was made at {made}, and its appends got {replies}"


@pytest.mark.parametrize("body", [FIRST, "a,b\n2,2\n"], ids=["same_rows", "other_rows"])
@pytest.mark.parametrize("case", ["renamed", "control_left_in_the_trash", "control_later"])
def test_a_new_table_takes_a_producers_first_append(start_cluster, case, body):
    cluster = start_cluster(peers=28, flags=["--cell-size", 14])
    eventually(lambda: cluster.status()["catalog"]["complete"], "all voters")
    for turn in range(3):
        remake_and_append(cluster, f"t{turn}", case, body)
