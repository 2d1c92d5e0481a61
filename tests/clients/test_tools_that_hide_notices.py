"""An approximate or shortened answer must not look exact or whole on the PostgreSQL port."""
import json

import pytest

from clients_tools import connect
from cluster import eventually

SINCE_2019 = "SELECT count(*) FROM t WHERE ts >= '2019-01-01'"


@pytest.fixture(scope="module", autouse=True)
def expired(cluster):
    cluster.ask("CREATE TABLE t (ts TIMESTAMP, n INT)")
    cluster.deliver("t", "ts,n\n2020-01-01 00:00:00,1\n")
    cluster.ask("ALTER TABLE t SET (retention = '30 days')")
    eventually(lambda: cluster.rows(SINCE_2019) == [[0]], "the row to expire")


def test_a_client_that_takes_only_warnings_is_told(cluster):
    with connect(cluster) as session:
        told = []
        session.add_notice_handler(lambda notice: told.append(notice.message_primary))
        session.execute("SET client_min_messages = warning")
        session.execute("SELECT approx_quantile(n, 0.5) AS middle FROM t")
    assert [text.split()[:3] for text in told] == [["middle", "is", "approximate:"], ["rows", "of", "t"]]


def test_one_that_shows_only_rows_gets_the_retained_ones_and_can_ask_for_the_bounds(cluster):
    with connect(cluster) as session:
        session.execute("SET client_min_messages = error")
        assert session.execute(SINCE_2019).fetchall() == [(0,)]
        session.execute("SELECT approx_quantile(n, 0.5) AS middle FROM t")
        assert json.loads(session.execute("SHOW shardcount.bounds").fetchone()[0])["middle"]["kind"] == "relative"
