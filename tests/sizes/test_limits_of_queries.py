"""A query at each documented limit gets its right answer, and one just past it is refused. Promises 137, 138, 145, 150 and 151."""
import pytest

from cluster import eventually, refused

ROWS = 100_001


@pytest.fixture(scope="module", autouse=True)
def table(cluster):
    cluster.ask("CREATE TABLE t (n INT, a INT, b INT)")
    cluster.deliver("t", "n\n" + "".join(f"{n}\n" for n in range(ROWS)))


# Each has the limit, the query of a size, its answer at the limit, and the error past it.
LIMITS = {
    "rows": (10 ** 6, lambda size: f"SELECT i FROM generate_series(1, {size}) AS i", lambda size: [[n + 1] for n in range(size)], "too_large"),
    "columns": (1664, lambda size: f"SELECT {', '.join(map(str, range(size)))}", lambda size: [list(range(size))], "too_large"),
    "name": (1024, lambda size: f"SELECT 1 AS {'x' * size}", lambda _: [[1]], "too_large"),
    "string": (4 << 20, lambda size: f"SELECT max(length(repeat('x', n + {size}))) FROM t WHERE n = 0", lambda size: [[size]], "too_large"),
    "depth": (64, lambda size: f"SELECT {' + '.join(['1'] * size)}", lambda size: [[size]], "too_large"),
    "case": (8, lambda size: f"SELECT sum({'CASE WHEN n < 5 THEN ' * size}n{' END' * size}) FROM t", lambda _: [[10]], "too_large"),
    "tables": (64, lambda size: f"SELECT count(*) FROM {', '.join(f'generate_series(1, 1) AS s{n}' for n in range(size))}", lambda _: [[1]], "too_large"),
    "values_of_in": (100_000, lambda size: f"SELECT count(*) FROM t WHERE n IN (SELECT n FROM t WHERE n < {size})", lambda size: [[size]], "too_large"),
    "pairs_of_in": (100_000, lambda size: f"SELECT count(*) FROM t WHERE (n, n % 7) IN (SELECT n, n % 7 FROM t WHERE n < {size})",
                    lambda size: [[size]], "too_large"),
    "statement_kib": (1023, lambda size: "SELECT 1".ljust(size << 10), lambda _: [[1]], "too_large"),
    "grouping_sets": (64, lambda size: f"SELECT count(*) FROM t WHERE n = 0 GROUP BY GROUPING SETS ({', '.join(['(n)'] * size)})",
                      lambda size: [[1]] * size, "too_large"),
    "scans_of_a_join": (64, lambda size: f"""SELECT count(*) FROM t JOIN (VALUES {', '.join(f'(7, {n})' for n in range(size))}) AS v (n, k) USING (n)
                                             GROUP BY k""", lambda size: [[1]] * size, "unsupported"),
}


@pytest.mark.parametrize(("most", "query", "answer", "code"), LIMITS.values(), ids=LIMITS)
def test_it_is_answered_up_to_the_limit(cluster, most, query, answer, code):
    assert eventually(lambda: cluster.rows(query(most)), "an answer") == answer(most)
    assert refused(cluster.ask, query(most + 1)).code == code


def test_the_former_texts_of_views_and_the_present_ones(cluster):
    def create(name, kib):
        return cluster.ask(f"CREATE VIEW {name} AS SELECT length('{'x' * (kib << 10)}') AS size")

    snapshots = [cluster.ask(f"CREATE OR REPLACE VIEW wordy AS SELECT left('{letter * (255 << 10)}', 1)")["snapshot"] for letter in "abcdefgh"]
    cluster.ask("DROP VIEW wordy")
    assert [cluster.rows("SELECT * FROM wordy", snapshot=snapshot) for snapshot in snapshots] == [[[letter]] for letter in "abcdefgh"]

    create("first", 256)
    create("second", 255)
    assert refused(create, "third", 1).code == "too_large"
    assert cluster.rows("SELECT * FROM first, second") == [[256 << 10, 255 << 10]]
