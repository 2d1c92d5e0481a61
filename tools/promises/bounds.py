"""A scenario of approximate columns: each keeps the bound that it states, by every route and while peers fail."""
import json
import math
import time
from collections import Counter
from typing import Any

import judge
import tables
from nemesis import Nemesis
from restoring import answer, scenario

TOP, CARRIED = "129 approx_top_k", "130 bounds through expressions"
P90 = "(SELECT approx_quantile(rtt, 0.9) AS p FROM samples)"
# With each, the factor between its value and the true quantile.
BOUNDED = {
    f"SELECT p AS renamed FROM {P90} s": 1,
    f"SELECT -p FROM {P90} s": -1,
    f"SELECT p * 8 / 1000 FROM {P90} s": 0.008,
    f"SELECT p::DOUBLE FROM {P90} s CROSS JOIN (SELECT count(*) FROM samples) c": 1,
    f"SELECT p FROM {P90} s UNION ALL SELECT p FROM {P90} t": 1,
    f"SELECT {P90}": 1,
}
UNBOUNDED = [f"SELECT p - 1000 FROM {P90} s", f"SELECT round(p) FROM {P90} s", f"SELECT count(*) FROM samples WHERE rtt > {P90}"]


class Samples:
    def __init__(self, n: Nemesis) -> None:
        self.n = n
        self.weights: Counter[int] = Counter()
        self.times: list[int] = []
        answer(n, judge.AVAILABLE, "CREATE TABLE IF NOT EXISTS samples (ts TIMESTAMP, host INT, weight INT, rtt INT, a INT, b INT)")
        answer(n, judge.AVAILABLE, "CREATE ROLLUP IF NOT EXISTS heaviest AS SELECT approx_top_k(host, 5, weight) FROM samples")
        answer(n, judge.AVAILABLE, "CREATE ROLLUP IF NOT EXISTS slowest AS SELECT approx_quantile(rtt, 0.9) FROM samples")

    def append(self) -> None:
        rng = self.n.rng
        rows = [[tables.stamp(time.time() - rng.uniform(2, 5) * tables.HOUR), int(2 ** rng.uniform(0, 14)), rng.randint(1, 9), int(10 ** rng.uniform(1, 7))]
                for _ in range(3000)]
        reply = self.n.settle(f"/v1/tables/samples/rows?producer=probe&sequence={len(self.times) + 1}", tables.csv(["ts", "host", "weight", "rtt"], rows))
        self.n.expect(judge.ATOMIC, f"the rows in {reply['body']}", reply["body"].get("rows"), len(rows))
        for _, host, weight, rtt in rows:
            self.weights[host] += weight
            self.times.append(rtt)

    def ask(self, promise: str, sql: str) -> tuple[list[Any], dict[str, Any]]:
        """The values of its one column, and their bound."""
        keys: dict[str, Any] = self.n.rng.choice([{}, {}, {"route": "rebuilt"}, {"route": "two_phase"}, {"rollups": False}])
        reply = answer(self.n, promise, sql, **keys)
        return [value for value, in reply["rows"]], reply["columns"][0].get("bound", {"kind": None, "error": 0, "confidence": None})

    def check_top(self, k: int) -> None:
        (text,), bound = self.ask(TOP, f"SELECT approx_top_k(host, {k}, weight) FROM samples")
        listed = {item["value"]: item["weight"] for item in json.loads(text)}
        self.n.expect(TOP, f"the true weights of the top {k}", sorted(self.weights[host] for host in listed), sorted(self.weights.values())[-k:])
        misses = [[host, weight, self.weights[host]] for host, weight in listed.items() if not 0 <= weight - self.weights[host] <= bound["error"]]
        self.n.expect(TOP, f"the confidence of {bound}, and the weights that miss it", [bound["confidence"], misses], [0.99, []])

    def check_relative(self, promise: str, sql: str, truth: float, error: float, confidence: float) -> None:
        values, bound = self.ask(promise, sql)
        is_stated = bound["kind"] == "relative" and bound["error"] <= error and bound["confidence"] >= confidence
        is_kept = bool(values) and all(abs(value - truth) <= (bound["error"] + 1e-11) * abs(truth) for value in values)
        self.n.expect(promise, f"whether {bound} is as promised, and {values} keep it around {truth}: {sql}", [is_stated, is_kept], [True, True])

    def check(self) -> None:
        for k in (1, 5, 30, 100):
            self.check_top(k)
        self.check_relative(judge.BOUNDED, "SELECT approx_count_distinct(host) FROM samples", len(self.weights), 0.03, 0.999)
        quantile = sorted(self.times)[math.ceil(len(self.times) * 9 / 10) - 1]
        for sql, factor in BOUNDED.items():
            self.check_relative(CARRIED, sql, quantile * factor, 0.01, 1)
        for sql in UNBOUNDED:
            self.n.expect(CARRIED, f"the confidence of {sql}", self.ask(CARRIED, sql)[1]["confidence"], 0)


@scenario(20)
def bounds(n: Nemesis) -> None:
    """The heaviest values, a distinct count and expressions of a quantile are compared with the truth, with four peers impaired."""
    samples = Samples(n)
    for fault in n.rounds(n.kill, n.pause, n.wipe, n.cut_somehow, at_least=3):
        for _ in range(4):
            samples.append()
        fault(n.some(4))
        samples.check()
        n.mend(repaired=True)
        samples.check()
