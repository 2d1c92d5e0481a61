"""One meaning is the same by every route, and in every form in which a client may ask for it."""
import random

import pytest

from clients_tools import connect_both, texts
from postgres_oracle import postgres  # noqa: F401
from relational.forms import Forms
from relational.rounds import fuzz

USES = ["count(*) FILTER (WHERE ts >= $1)", "count(*) FILTER (WHERE ts::DATE = date($1))", "count(*) FILTER (WHERE ts::DATE <= $1)",
        "count(*) FILTER (WHERE $1 BETWEEN ts AND ts + INTERVAL '9 hours')", "max(least(ts, $1))", "max(ts) - $1",
        "count(*) FILTER (WHERE ts >= date_trunc('day', $1, 'Asia/Tokyo'))", "max(date_bin('5 hours', ts, $1))"]


@pytest.mark.parametrize("seed", [450, 451])
def test_a_query_has_the_same_rows_in_every_form(cluster, postgres, seed):  # noqa: F811
    failures, outcomes = fuzz(cluster, postgres, seed, queries=60, pair=Forms)
    assert not failures, "\n\n".join(failures)
    assert outcomes["rows"] > 10, outcomes


def test_local_times_of_drivers_mean_what_they_do_in_postgresql(cluster, postgres):  # noqa: F811
    def answers(connection):
        rng, link = random.Random(1), connection.pgconn

        def send(sql):
            link.prepare(b"", sql.encode())
            if rng.random() < 0.5:
                link.describe_prepared(b"")
            return link.exec_prepared(b"", [f"2027-01-0{rng.randint(3, 5)} {rng.randrange(24):02}:15:00{rng.randint(-11, 12):+03}".encode()])

        connection.execute("CREATE TABLE moments (ts TIMESTAMP, spare INT)")
        stored = [send(f"INSERT INTO moments (ts) {rng.choice(['VALUES', 'SELECT'])} ($1)").status for _ in range(40)]
        return stored + [(use, texts(send(f"SELECT {use} FROM moments"))) for use in rng.choices(USES, k=200)]

    with connect_both(cluster, postgres) as (ours, oracle):
        assert answers(ours) == answers(oracle)
