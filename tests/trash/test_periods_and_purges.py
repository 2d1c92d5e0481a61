"""How long a period is, what a table says of it, and that each purge takes just what it names. Promises 127, 183 and 185."""
from datetime import UTC, datetime, timedelta

import pytest
from trash_helpers import count, create, in_trash, keep

from cluster import eventually, refused


@pytest.mark.parametrize(("unit", "days"), [("month", 31), ("year", 366)])
def test_a_row_is_kept_for_the_longest_such_period_and_so_is_one_of_the_future(cluster, unit, days):
    table = f"a_{unit}"
    create(cluster, table, -500, days - 0.1, days + 1.1)
    keep(cluster, table, f"1 {unit}")
    eventually(lambda: count(cluster, table) < 3, "the oldest row to expire")
    assert count(cluster, table, peer=0) == 2
    assert cluster.request(f"/v1/tables/{table}", peer=0)["retention_seconds"] == days * 86_400


def test_a_table_gives_its_horizon_and_just_the_times_that_are_closed(cluster):
    def send(micros):
        return cluster.deliver("closed", f"ts\n{datetime.fromtimestamp(0, UTC) + timedelta(microseconds=micros)}\n")

    create(cluster, "closed", 1, 60)
    keep(cluster, "closed", "30 days")
    eventually(lambda: count(cluster, "closed") == 1, "a row to expire")
    cluster.ask("PURGE EXPIRED FROM closed")
    cluster.ask("ALTER TABLE closed RESET (retention)")
    horizon = cluster.ask("SELECT count(*) FROM closed", peer=0)["retained_from"]["closed"]
    table = cluster.request("/v1/tables/closed", peer=0)
    assert (table["retained_from"], table["closed_times"]["column"]) == (horizon, "ts")
    assert refused(send, table["closed_times"]["until_micros"] - 1).code == "bad_rows"
    send(table["closed_times"]["until_micros"])
    assert count(cluster, "closed") == 2


@pytest.mark.parametrize(("prefix", "purge", "left"), [
    ("one", "PURGE TABLE one_dropped", [None, 2, 2, 2]),
    ("old", "PURGE EXPIRED FROM old_aging", [2, 2, 1, 2]),
    ("now", "DROP TABLE now_aging PURGE", [2, 2, None, 2]),
    ("all", "PURGE TRASH", [None, None, 1, 1]),
])
def test_a_purge_takes_what_it_names_and_all_else_comes_back(cluster, prefix, purge, left):
    def rows_that_come_back(table):
        if any(entry["cause"] == "dropped" for entry in in_trash(cluster, table)):
            cluster.ask(f"UNDROP TABLE {table}")
        if [table] not in cluster.rows("SELECT tablename FROM pg_tables"):
            assert refused(cluster.ask, f"UNDROP TABLE {table}").code == "unknown_table"
            return None
        cluster.ask(f"ALTER TABLE {table} RESET (retention)")
        return cluster.rows(f"SELECT sum(v) FROM {table}")[0][0]

    dropped, aging = ([f"{prefix}_{kind}", f"{prefix}_{kind}_too"] for kind in ("dropped", "aging"))
    for table in dropped + aging:
        create(cluster, table, 1, 60)
        cluster.ask(f"DROP TABLE {table}") if table in dropped else keep(cluster, table, "30 days")
    eventually(lambda: all(count(cluster, table) == 1 for table in aging), "the old rows to expire")
    cluster.ask(purge)
    assert list(map(rows_that_come_back, dropped + aging)) == left
