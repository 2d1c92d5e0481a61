"""No lead may be blind to a measure (docs/privacy.md), but the query must be answered without one."""


def test_a_query_is_answered_when_all_who_may_see_its_families_are_frozen(cluster):
    """Only three members may see three of four families of a slice. Some of these runs of four peers have them all."""
    cluster.ask("CREATE TABLE t (a INT, b INT, c INT, d INT, FAMILY fa (a), FAMILY fb (b), FAMILY fc (c), FAMILY fd (d))")
    cluster.deliver("t", "a,b,c,d\n" + "".join(f"{n % 3},{n % 5},{n % 7},{n}\n" for n in range(1000)))
    truth = [[key, sum(range(key, 1000, 7)), 2] for key in range(7)]
    for first in range(14):
        with cluster.while_frozen(*((first + step) % 14 for step in range(4))):
            assert cluster.rows("SELECT c, sum(d), max(a) FROM t GROUP BY 1 ORDER BY 1") == truth
