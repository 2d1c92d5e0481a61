"""Times the loading of a routing table and joins to it, on 14 peers, and checks the answers.

    PYTHONPATH=tests:tests/lookups python tools/routes.py target/release/shardcount [PREFIXES [FLOWS [SEED]]]
"""
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Callable
from functools import partial
from importlib import import_module
from pathlib import Path
from typing import Any

import psutil

BY_ASN = "SELECT (SELECT asn FROM routes WHERE {} DESC LIMIT 1), sum(bytes) FROM {{}} GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10"
QUERIES = {
    "longest prefix": BY_ASN.format("in_subnet(dst_ip, cidr) ORDER BY bits"),
    "the same by <<=": BY_ASN.format("dst_ip::inet <<= cidr::cidr ORDER BY masklen(cidr::cidr)"),
    "every prefix": "SELECT asn, sum(bytes) FROM {} JOIN routes ON in_subnet(dst_ip, cidr) GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10",
}


def measure(cluster: Any, name: str, work: Callable[[], Any]) -> Any:
    cpu = lambda: sum(sum(psutil.Process(peer["pid"]).cpu_times()[:2]) for peer in cluster.peers)
    began, used = time.monotonic(), cpu()
    try:
        answer = work()
        outcome = f"{answer['stats']['network_bytes'] / 1e6:.2f} MB" if isinstance(answer, dict) else ""
    except import_module("cluster").Refused as error:
        answer, outcome = None, error.code
    peak = max(cluster.memory_mib(peer, "VmHWM") for peer in cluster.healthy())
    print(f"{name:42} {time.monotonic() - began:6.2f} s {cpu() - used:6.2f} CPU-s {peak:4.0f} MiB so far  {outcome}", flush=True)
    return answer


def main(binary: str, prefixes: int = 1_200_000, flows: int = 2_000_000, seed: int = 7) -> None:
    routes = import_module("routing_table").RoutingTable(prefixes, seed)
    with tempfile.TemporaryDirectory() as directory, import_module("cluster").Cluster(binary, Path(directory, "cluster")) as cluster:
        file = Path(directory, "rows.csv")
        file.write_text(routes.csv())
        cluster.ask("CREATE LOOKUP TABLE routes (cidr VARCHAR NOT NULL, bits SMALLINT, asn INT)")
        flags = ["--replace"] * (b"--replace" in subprocess.check_output([binary, "load", "--help"]))
        measure(cluster, f"load {prefixes} prefixes", lambda: cluster.command("load", "routes", file, *flags))
        for table, count in [("few", 272), ("many", flows)]:
            addresses = list(routes.addresses(min(count, 200_000)))
            rows = routes.rng.choices(addresses, [1 / rank for rank in range(1, len(addresses) + 1)], k=count)
            file.write_text("dst_ip,bytes\n" + "".join(f"{address},1\n" for address, _ in rows))
            cluster.ask(f"CREATE TABLE {table} (ts TIMESTAMP, dst_ip VARCHAR, bytes INT)")
            cluster.command("load", table, file)
            for name, sql in QUERIES.items():
                sums = Counter(asn for _, asns in rows for asn in (asns if name == "every prefix" else asns[:1] or [None]))
                wanted = sorted(map(list, sums.items()), key=lambda row: (-row[1], row[0] is None, row[0]))[:10]
                for run in range(3):
                    answer = measure(cluster, f"{name}, {count} flows, run {run + 1}", partial(cluster.ask, sql.format(table), peer=0))
                    if answer is None:
                        break
                    assert answer["rows"] == wanted
        measure(cluster, "longest prefix, at another peer", partial(cluster.ask, QUERIES["longest prefix"].format("few"), peer=1))
        measure(cluster, "the table by itself", partial(cluster.ask, "SELECT count(*), max(asn) FROM routes", peer=2))


if __name__ == "__main__":
    main(sys.argv[1], *map(int, sys.argv[2:]))
