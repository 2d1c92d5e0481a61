"""Given-up rows come back even if they share a stripe with kept rows that the lost end had let expire."""
import time
from datetime import date

from lost_end import PATIENT, LostEnd, ask, await_sealed, await_search, by_every_route, files, given_up, status

from cluster import eventually

ROWS = 10


def send(cluster, day, appends):
    for _ in range(appends):
        cluster.deliver("t", "ts,n\n" + "".join(f"{day} 00:00:00,{n}\n" for n in range(ROWS)))


def test_a_tail_outlives_the_expiry_of_its_stripe(start_cluster):
    cluster = start_cluster(flags=["--expiry-seconds", 1, "--stripe-rows", 3 * ROWS, *PATIENT])
    ask(cluster, "CREATE TABLE IF NOT EXISTS t (ts TIMESTAMP, n INT)")
    send(cluster, "2020-01-01", 4)
    end = LostEnd(cluster)
    send(cluster, date.today(), 2)
    await_sealed(cluster)
    # The first stripe goes. The second stays for its two new appends.
    ask(cluster, "ALTER TABLE t SET (retention = '30 days')")
    eventually(lambda: cluster.status()["stripes"]["total"] == 1, "the catalog to forget the first stripe")
    eventually(lambda: all(len(files(cluster, peer, "fragments/*")) == 1 for peer in cluster.healthy()), "the peers to delete it")

    # Nine fragments are found at first, and the tenth only after the kept rows have had time to go.
    end.stop(blackout=False)
    cluster.kill(*end.others)
    for peer in end.stopped[:4]:
        files(cluster, peer, "fragments/*")[0].unlink()
    end.resume()
    eventually(lambda: cluster.status()["stripes"]["total"] <= 1, "the first stripe to be forgotten again")
    time.sleep(5)
    assert given_up(cluster) == []
    cluster.restart(*end.others)
    await_search(cluster)

    assert given_up(cluster) == [("t", 2 * ROWS)]
    eventually(lambda: cluster.status()["stripes"]["total"] == 1, "only the copy to be left")
    cluster.await_whole()
    ask(cluster, "UNDROP TABLE t AS lost")
    assert by_every_route(cluster, "SELECT count(*), sum(n) FROM lost") == [[2 * ROWS, 2 * sum(range(ROWS))]]
    assert status(cluster)["stripes"]["unreadable"] == 0
