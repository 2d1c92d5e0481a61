"""Scenarios of queries whose work is spread further than usual: over a cell of 70 peers, over helpers, and by ranges of groups."""
import judge
from forced import QUERIES, SETTINGS, metric
from large import QUESTIONS, ROWS, Flows
from nemesis import Nemesis
from peers import Cluster, number
from restoring import answer, scenario
from scenarios import storm
from workload import Client
from writers import among_faults

INNER = "(SELECT port, who, sum(bytes) AS total, count(*) AS n FROM {t} WHERE {w} GROUP BY 1, 2) AS pairs"
NESTED = [
    f"SELECT port, quantile_disc(total, 0.875), max(n), count(*) FROM {INNER} GROUP BY 1 ORDER BY 1",
    f"SELECT n, count(*), sum(total), count(DISTINCT who) FROM {INNER} GROUP BY 1 ORDER BY 1",
    f"SELECT count(*), sum(n), avg(total), quantile_disc(total, 0.5) FROM {INNER}",
    f"SELECT port, who, total FROM (SELECT *, row_number() OVER (PARTITION BY port ORDER BY total DESC, who) AS place FROM {INNER}) AS ranked "
    "WHERE place = 2 ORDER BY 3 DESC, 1 LIMIT 20",
    "SELECT count(*), count(most), sum(total - most) FROM (SELECT who, sum(bytes) AS total FROM {t} WHERE {w} GROUP BY 1) AS a "
    "LEFT JOIN (SELECT port, max(bytes) AS most FROM {t} WHERE {w} GROUP BY 1) AS b ON who = port",
    "SELECT region, max(middle), count(*) FROM (SELECT region, drops, quantile_disc(bytes, 0.5) AS middle FROM {t} WHERE {w} GROUP BY 1, 2) AS parts "
    "GROUP BY 1 ORDER BY 1 NULLS LAST",
]


@scenario(70, settings=SETTINGS, keys={"screen": True}, queries=QUERIES * 2)
def wide_cell(n: Nemesis) -> None:
    """One cell has more peers than a word has bits. Four of them fail at a time, among them its last, under screened top-k queries."""
    for fault in n.rounds(n.kill, n.pause, n.wipe, n.drag, n.cut_somehow, at_least=5):
        last = n.rng.sample(n.everyone()[64:], 2)
        fault(last + n.some(2, but=last))
        n.rest(2, 4)
        n.must_serve()
        n.mend(repaired=True)
    n.expect(judge.UNTESTED, "the cells", len(n.cells()), 1)


def scan_among_faults(n: Nemesis, appends: int) -> None:
    def check(client: Client) -> None:
        flows.check(client.rng.choice(QUESTIONS[7:]), client.rng.getrandbits(32))

    flows = Flows(n)
    for _ in range(appends):
        flows.append()
    among_faults(n, check, check)


@scenario(24, "--stripe-rows", 20 * ROWS, "--stripe-seconds", 20, "--grace-seconds", 20)
def faults_within_scans(n: Nemesis) -> None:
    """Peers fail or slow down in the middle of queries over two million rows, so that tasks are cut and stand-ins rebuild much."""
    scan_among_faults(n, 34)
    n.log("note", relieved=(relieved := metric(n, 'peer_calls_total{request="rebuild.relieve"}').total()))
    n.expect(judge.UNTESTED, "whether a helper rebuilt for a stand-in", relieved > 0, True)


def give_threads(cluster: Cluster) -> None:
    for peer in cluster.peers:
        cluster.configure(peer, threads=4 if number(peer) % 4 else 1)


@scenario(20, "--stripe-rows", 4 * ROWS, "--stripe-seconds", 20, "--grace-seconds", 20, prepare=give_threads)
def many_threads(n: Nemesis) -> None:
    """Most peers have four threads, among which scans of three million rows are divided. Peers fail in the middle of them."""
    scan_among_faults(n, 50)


@scenario(36, "--cell-size", 18, clocks=True, keys={"ranges": True}, queries=NESTED * 5)
def ranges(n: Nemesis) -> None:
    """As `storm-in-cells`, while aggregates, windows and joins read the groups of other aggregates by ranges."""
    n.append()
    plan = answer(n, judge.AVAILABLE, "EXPLAIN ANALYZE " + NESTED[0].format(t="logs", w="TRUE"), ranges=True)["rows"]
    n.expect(judge.UNTESTED, "whether the groups went by ranges", "ranges of groups" in str(plan), True)
    storm(n)
