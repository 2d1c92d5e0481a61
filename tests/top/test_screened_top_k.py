"""A top-k whose key and measure are in different families bounds its groups first (journal/screening.md)."""
import pytest

from reference import Reference

ROWS, APPEND_ROWS = 2_000_000, 100_000
COLUMNS = ["network INT", "address VARCHAR", "flat INT", "bytes BIGINT", "signed BIGINT", "rtt INT", "app INT", "client INT"]
FAMILIES = ["FAMILY far (network, address, flat)", "FAMILY sizes (bytes, signed, rtt, app)", "FAMILY near (client)"]
# Keys follow Zipf's law, and sizes have a long tail. The addresses are of both kinds, or none.
DRAW = """
    SELECT (hash(rank) % 400000)::INT AS network,
        CASE WHEN rank = 3 THEN NULL WHEN rank % 5 = 0 THEN printf('2001:db8::%x', rank)
            ELSE printf('10.0.%d.%d', rank // 256, rank % 256) END AS address,
        (hash(i, 1) % 50000)::INT AS flat, size AS bytes, CASE WHEN hash(i, 2) % 50 = 0 THEN -size ELSE size END AS signed,
        CASE WHEN hash(i, 3) % 4 > 0 THEN (hash(i, 4) % 9000)::INT END AS rtt,
        (hash(i, 5) % 20)::INT AS app, floor(pow(3000, unit(i, 6)))::INT AS client
    FROM (SELECT i, floor(pow(60000, unit(i, 7)))::INT AS rank, floor(exp(8 * (unit(i, 8) + unit(i, 9) + unit(i, 10))))::BIGINT AS size
        FROM range({}, {}) t(i))"""
NETWORKS = "SELECT network, sum(bytes) AS total FROM flows GROUP BY 1 ORDER BY total DESC, 1 LIMIT 20"
QUESTIONS = [
    NETWORKS,
    "SELECT address, sum(bytes) AS total, count(*), max(client) FROM flows WHERE app < 8 GROUP BY 1 ORDER BY total DESC, 1 LIMIT 30",
    "SELECT client, address, sum(bytes) AS total FROM flows GROUP BY 1, 2 ORDER BY total DESC, 1, 2 LIMIT 10",
    "SELECT network, count(*) AS n, sum(bytes) FILTER (WHERE client < 50) FROM flows GROUP BY 1 ORDER BY n DESC, 1 LIMIT 5",
    "SELECT network, sum(signed) AS total FROM flows GROUP BY 1 ORDER BY total DESC, 1 LIMIT 10",
    "SELECT network, sum(rtt) AS total FROM flows GROUP BY 1 ORDER BY total DESC NULLS LAST, 1 LIMIT 10",
    "SELECT network, sum(rtt) AS total FROM flows GROUP BY 1 ORDER BY total DESC NULLS FIRST, 1 LIMIT 10",
    "SELECT flat, sum(app) AS total FROM flows GROUP BY 1 ORDER BY total DESC, 1 LIMIT 10",
]


@pytest.fixture(scope="module")
def reference(cluster):
    reference = Reference(cluster)
    reference.create("flows", COLUMNS, FAMILIES)
    reference.duck().execute("CREATE MACRO unit(i, salt) AS hash(hash(i) // 2 + salt) / 18446744073709551616.0")
    for first in range(0, ROWS, APPEND_ROWS):
        reference.append("flows", reference.duck().sql(DRAW.format(first, first + APPEND_ROWS)).to_arrow_table())
    return reference


def bytes_a_row(reference, sql, **keys):
    return reference.check(sql, ordered=True, hedges=False, **keys)["stats"]["network_bytes"] / ROWS


def test_skewed_keys_move_few_bytes(reference):
    screened, plain = bytes_a_row(reference, NETWORKS), bytes_a_row(reference, NETWORKS, screen=False)
    assert screened < 0.7 and screened < plain / 2, (screened, plain)


def test_flat_keys_move_little_more_than_without_bounds(reference):
    screened, plain = (bytes_a_row(reference, QUESTIONS[-1], **keys) for keys in ({}, {"screen": False}))
    assert screened < 1.25 * plain, (screened, plain)


@pytest.mark.parametrize("keys", [{}, {"screen": True}, {"route": "rebuilt"}], ids=str)
def test_answers_are_exact(reference, keys):
    for sql in QUESTIONS:
        reference.check(sql, ordered=True, **keys)


def test_answers_are_exact_with_four_peers_frozen(cluster, reference):
    with cluster.while_frozen(2, 5, 11, 13):
        for sql in QUESTIONS:
            reference.check(sql, ordered=True)
