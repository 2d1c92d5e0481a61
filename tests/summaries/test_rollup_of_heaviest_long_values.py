"""A rollup is built unless one of the reasons in docs/rollups.md holds, and status names that reason (promises 46 and 155).

One value of 240 bytes has a rollup of `approx_top_k` abandoned for good. Status blames a function or a cast, and says to
run the query to see which, but the query is answered.
"""
from cluster import eventually
from known_issues import BugShown, open_bug, shows_the_bug

QUERY = "SELECT date_trunc('hour', ts), approx_top_k(message, 3) FROM errors GROUP BY 1"


@open_bug(3072, raises=BugShown)
def test_one_message_of_240_bytes(start_cluster):
    cluster = start_cluster(flags=["--stripe-rows", 100])
    cluster.ask("CREATE TABLE errors (ts TIMESTAMP, switch_id INT, message VARCHAR, note VARCHAR, FAMILY (ts), FAMILY (switch_id), FAMILY (message, note))")
    cluster.ask(f"CREATE ROLLUP commonest AS {QUERY}")
    messages = ["link down"] * 60 + ["link up"] * 39 + ["x" * 240]
    cluster.deliver("errors", "ts,switch_id,message\n" + "".join(f"2026-10-20 08:00:00,7,{message}\n" for message in messages))

    def is_settled():
        return cluster.status()["rollups"]["abandoned"] or cluster.ask(QUERY)["stats"]["routes"] == ["coded"]

    eventually(is_settled, "the rollup to be built or abandoned")
    assert "link down" in cluster.rows(QUERY)[0][1]
    with shows_the_bug():
        assert cluster.status()["rollups"]["abandoned"] == {}
