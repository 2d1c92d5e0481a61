"""Promise 87: an append's reply counts the rows that were already past the retention. So does `load`."""
import time
from datetime import UTC, datetime, timedelta

import pytest

from cluster import eventually


def csv(*ages_in_days):
    now = datetime.now(UTC)
    return "ts,a,b\n" + "".join(f"{(now - timedelta(days=age)).isoformat()},1,2\n" for age in ages_in_days)


def make(cluster, table, has_expired_before):
    cluster.ask(f"CREATE TABLE {table} (ts TIMESTAMP, a INT, b INT)")
    cluster.ask(f"ALTER TABLE {table} SET (retention = '90 days')")
    cluster.append(table, csv(0, 100 if has_expired_before else 1))
    time.sleep(5)


@pytest.mark.parametrize("has_expired_before", [False, True], ids=["young_table", "control"])
def test_the_reply_counts_them(cluster, has_expired_before):
    make(cluster, table := f"sent_{has_expired_before}".lower(), has_expired_before)
    reply = cluster.append(table, csv(0, 200, 365))
    eventually(lambda: cluster.rows(f"SELECT count(*) FROM {table} WHERE ts < now() - INTERVAL '99 days'") == [[0]], "expiry")
    assert reply.get("expired") == 2, reply


@pytest.mark.parametrize("has_expired_before", [False, True], ids=["young_table", "control"])
def test_a_load_says_how_many(cluster, tmp_path, has_expired_before):
    make(cluster, table := f"loaded_{has_expired_before}".lower(), has_expired_before)
    (tmp_path / "archive.csv").write_text(csv(*[365] * 7777, *[1] * 1000))
    said = cluster.command("load", table, tmp_path / "archive.csv")
    eventually(lambda: cluster.rows(f"SELECT count(*) FROM {table}")[0][0] < 1010, "expiry")
    assert "7777" in said.replace(",", ""), said
