"""A rollup passes over only the stripes that it cannot hold."""
import re

import pytest

from cluster import eventually

SOUND_ROWS = 500


def sound(cluster, table, day):
    cluster.deliver(table, "ts,app,bytes,packets\n" + f"2027-01-{day:02} 09:00:00,web,10,2\n" * SOUND_ROWS)


def await_rollups(cluster):
    assert not eventually(lambda: not (rollups := cluster.status()["rollups"])["pending"] and rollups, "the rollups")["abandoned"]


def passed_over(cluster):
    return float(re.search(r"^shardcount_rollup_stripes_passed_over (\S+)", cluster.request("/metrics"), re.M)[1])


@pytest.mark.parametrize("garbage", [[f"junk{n},0,1" for n in range(110_000)], ["web,0,0"] * SOUND_ROWS], ids=["keys", "zero"])
def test_the_days_before_and_after_the_garbage_are_rolled_up_and_so_are_they_by_a_new_rollup(start_cluster, garbage):
    cluster = start_cluster(flags=["--stripe-rows", SOUND_ROWS])
    cluster.ask("CREATE TABLE t (ts TIMESTAMP, app VARCHAR, bytes BIGINT, packets BIGINT, FAMILY a (ts), FAMILY b (app), FAMILY c (bytes, packets))")
    create = "CREATE ROLLUP r AS SELECT date_trunc('hour', ts), app, sum(bytes), sum(bytes / packets) FROM t GROUP BY 1, 2"
    cluster.ask(create)
    for day in 1, 2:
        sound(cluster, "t", day)
    await_rollups(cluster)
    cluster.deliver("t", "ts,app,bytes,packets\n" + "".join(f"2027-01-03 09:00:00,{row}\n" for row in garbage))
    await_rollups(cluster)
    sound(cluster, "t", 4)

    for _ in "as the rows came", "made again":
        await_rollups(cluster)
        eventually(lambda: passed_over(cluster) == 1, "the stripe to be counted")
        answer = cluster.ask("SELECT sum(bytes), count(*) FROM t WHERE app <> 'other'")
        assert answer["rows"] == [[30 * SOUND_ROWS, 3 * SOUND_ROWS + len(garbage)]]
        assert answer["stats"]["rows_by_route"]["coded"] == 3 * SOUND_ROWS
        cluster.ask("DROP ROLLUP r")
        eventually(lambda: passed_over(cluster) == 0, "the list to go with its rollup")
        cluster.ask(create)
