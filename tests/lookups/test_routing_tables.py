"""Joins by subnet get PostgreSQL's answers, and a full routing table goes to each peer once."""
import random
from collections import Counter

import pytest
from routing_table import RoutingTable

from cluster import eventually, refused
from postgres_oracle import postgres  # noqa: F401
from stress_tools import peaks_mib

LONGEST = ["SELECT asn FROM routes WHERE in_subnet(dst_ip, cidr) ORDER BY bits DESC LIMIT 1",
           "SELECT asn FROM routes WHERE dst_ip::inet <<= cidr::cidr ORDER BY masklen(cidr::cidr) DESC LIMIT 1"]


def test_a_full_routing_table_is_sent_once_and_answers_through_four_losses(start_cluster):
    cluster, routes = start_cluster(), RoutingTable(1_200_000, seed=1)
    cluster.ask("CREATE LOOKUP TABLE routes (cidr VARCHAR NOT NULL, bits INT, asn BIGINT)")
    cluster.command("load", "routes", "-", "--format", "csv", "--replace", input=routes.csv())
    flows = list(routes.addresses(5000))
    cluster.ask("CREATE TABLE flows (ts TIMESTAMP, dst_ip VARCHAR, bytes INT)")
    cluster.deliver("flows", "dst_ip,bytes\n" + "".join(f"{address},1\n" for address, _ in flows))
    wanted = Counter(asns[0] if asns else None for _, asns in flows)

    # The peak includes the program's own pages, which the limit does not count.
    most_private_mib = lambda: max(cluster.memory_mib(peer, "VmHWM") - cluster.memory_mib(peer, "RssFile") for peer in cluster.healthy())

    def moved(longest, peer):
        answer = eventually(lambda: cluster.ask(f"SELECT ({longest}), sum(bytes) FROM flows GROUP BY 1", peer=peer), "an answer")
        assert dict(answer["rows"]) == wanted
        return answer["stats"]["network_bytes"]

    root = cluster.most_dispensable(14)[6]
    with peaks_mib(cluster) as sampled:
        for longest in LONGEST:
            # A stand-in for a slow peer may be the first to need it in any query.
            assert moved(longest, root) > 10_000_000 > 20 * min(moved(longest, root) for _ in range(5))
        assert cluster.rows("SELECT count(*), sum(asn) FROM flows JOIN routes ON in_subnet(dst_ip, cidr)", peer=root) == [
            [sum(len(asns) for _, asns in flows), sum(sum(asns) for _, asns in flows)]]
        assert cluster.rows("SELECT count(*), sum(asn) FROM routes", peer=root) == [[1_200_000, sum(routes.asn.values())]]
    assert max(most_private_mib(), *sampled.values()) < 256
    cluster.kill(*cluster.most_dispensable(4))
    with peaks_mib(cluster) as sampled:
        moved(LONGEST[0], next(peer for peer in cluster.healthy() if peer != root))
    assert max(most_private_mib(), *sampled.values()) < 256


def test_a_large_table_of_names_is_sent_once_too(cluster):
    rng = random.Random(3)
    plans = {id: rng.getrandbits(40) for id in range(100_000)}
    cluster.ask("CREATE LOOKUP TABLE subscribers (id INT, plan BIGINT)")
    cluster.deliver("subscribers", "id,plan\n" + "".join(f"{id},{plan}\n" for id, plan in plans.items()))
    cluster.ask("CREATE TABLE calls (ts TIMESTAMP, id INT, seconds INT)")
    cluster.deliver("calls", "id\n" + "".join(f"{id}\n" for id in range(0, 100_000, 100)))
    # On a busy machine each query may have a hedge, whose peer is sent its part for the first time.
    question = {"sql": "SELECT sum(plan) FROM calls JOIN subscribers USING (id)", "hedges": False}
    answers = [cluster.ask_with(question, peer=0) for _ in range(6)]
    assert all(answer["rows"] == [[sum(plans[id] for id in range(0, 100_000, 100))]] for answer in answers)
    assert min(answer["stats"]["network_bytes"] for answer in answers) < 100_000


@pytest.fixture(scope="module")
def oracle(cluster, postgres):
    """Networks that nest and repeat, and addresses of which some are networks themselves."""
    rng = random.Random(2)
    network = lambda: rng.choice(["", "0.0.0.0/0", "10.0.0.0/8", "2001:db8::/32", *[f"10.{rng.randrange(9)}.0.0/16"] * 4,
                                  *[f"10.{rng.randrange(9)}.{rng.randrange(4)}.0/24"] * 12, f"10.1.1.{rng.randrange(3)}/32",
                                  f"2001:db8:{rng.randrange(9)}::/48"])
    address = lambda: rng.choice([network(), f"10.{rng.randrange(10)}.{rng.randrange(4)}.{rng.randrange(3)}",
                                  f"2001:db{rng.choice('89')}:{rng.randrange(9)}::1"])
    tables = {
        "LOOKUP TABLE nets (id INT, cidr VARCHAR, cost INT, owner VARCHAR, lat FLOAT8)":
            "id,cidr,cost,owner,lat\n" + "".join(f"{id},{network()},{rng.choice(['', 1, 2])},{rng.choice(['', 'a', 'b'])},{id / 4}\n" for id in range(70)),
        "TABLE hits (ts TIMESTAMP, n INT, ip VARCHAR)": "ts,n,ip\n" + "".join(f",{n},{address()}\n" for n in range(400)),
    }
    with postgres.connect() as oracle:
        for table, rows in tables.items():
            name = table.split(" (")[0].split()[-1]
            cluster.ask(f"CREATE {table}")
            cluster.deliver(name, rows)
            oracle.execute(f"CREATE {table.removeprefix('LOOKUP')}")
            with oracle.cursor().copy(f"COPY {name} FROM STDIN (FORMAT csv, HEADER)") as copy:
                copy.write(rows)
        oracle.execute("CREATE FUNCTION in_subnet(text, text) RETURNS boolean RETURN $1 NOT LIKE '%/%' AND $1::inet <<= $2::inet")
        yield oracle


@pytest.mark.parametrize("test", ["in_subnet(ip, cidr)", "ip::inet <<= cidr::cidr", "cidr::inet >> ip::inet", "network(ip::inet) << cidr::cidr"])
def test_every_kind_of_join_by_subnet_gets_postgresqls_answer(cluster, oracle, test):
    for sql in [
        "SELECT n, (SELECT id FROM nets WHERE {} ORDER BY masklen(cidr::cidr) DESC, id LIMIT 1) FROM hits GROUP BY 1, 2",
        "SELECT n, (SELECT owner || lat FROM nets WHERE {} AND id % 5 > 0 ORDER BY cost DESC, owner NULLS FIRST, id DESC LIMIT 1) FROM hits GROUP BY 1, 2",
        "SELECT n, (SELECT cidr FROM nets WHERE {} AND id = 3) FROM hits GROUP BY 1, 2",
        "SELECT count(*) FROM hits WHERE NOT EXISTS (SELECT 1 FROM nets WHERE {} AND cost = 1)",
        "SELECT count(*) FROM hits WHERE EXISTS (SELECT 1 FROM nets WHERE {} AND id < 0)",
        "SELECT owner, cost, count(*) FROM hits LEFT JOIN LATERAL (SELECT owner, cost FROM nets WHERE {} ORDER BY id LIMIT 1) best ON true GROUP BY 1, 2",
        "SELECT cidr, count(*), sum(id * n) FROM hits JOIN nets ON {} GROUP BY 1",
        "SELECT n, count(*), max(lat) FROM hits LEFT JOIN nets ON {} AND n % 3 = cost GROUP BY 1",
        "SELECT count(*), sum(k) FROM hits JOIN nets ON {} JOIN (VALUES ('a', 1), ('a', 2)) v (o, k) ON o = owner",
    ]:
        sql = sql.format(test)
        assert Counter(map(tuple, cluster.rows(sql))) == Counter(oracle.execute(sql.encode()).fetchall()), sql
    assert "more than one" in refused(cluster.ask, f"SELECT count((SELECT id FROM nets WHERE {test})) FROM hits").message
