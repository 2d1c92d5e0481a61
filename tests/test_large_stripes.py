"""Small appends fill one large stripe, which is read, sealed and repaired like any other."""
from cluster import eventually
from test_repair import total

APPENDS, ROWS = 700, 1000
TOTALS = "SELECT count(*), sum(n), count(note), max(note), sum(length(note)) FROM t WHERE kind <> 3"


def note(n):
    return f"a note of some length and whose number is {n:09}" if n % 7 else ""


def expected(appends):
    kept = [n for n in range(appends * ROWS) if n % 5 != 3]
    notes = [note(n) for n in kept if note(n)]
    return [[len(kept), sum(kept), len(notes), max(notes), sum(map(len, notes))]]


def test_a_large_stripe_outlives_four_empty_disks_and_then_four_more_losses(start_cluster):
    cluster = start_cluster(flags=["--grace-seconds", 3600])
    cluster.ask("CREATE TABLE t (ts TIMESTAMP, n BIGINT, kind INT, note VARCHAR, FAMILY a (ts), FAMILY b (n, note), FAMILY c (kind))")
    acks = []
    for first in range(0, APPENDS * ROWS, ROWS):
        lines = "".join(f"2027-01-04 09:{n // 20_000:02}:00,{n},{n % 5},{note(n)}\n" for n in range(first, first + ROWS))
        acks.append(cluster.deliver("t", "ts,n,kind,note\n" + lines))
    assert cluster.rows(TOTALS) == expected(APPENDS)
    eventually(lambda: total(cluster, "open_fragments") == 0, "all to be sealed")
    assert total(cluster, "sealed_fragments") < 3 * 14

    cluster.kill(0, 1, 2, 3)
    assert eventually(lambda: cluster.rows(TOTALS), "an answer") == expected(APPENDS)
    cluster.restart(0, 1, 2, 3, empty=True)
    cluster.await_whole()
    cluster.kill(4, 6, 8, 10)
    assert eventually(lambda: cluster.rows(TOTALS), "an answer") == expected(APPENDS)
    assert cluster.rows(TOTALS, snapshot=acks[499]["snapshot"]) == expected(500)
