"""The manual's bill by the 95th percentile counts the intervals that had no traffic."""
import math
import random
import re
from datetime import datetime, timedelta
from pathlib import Path

import pytest

MANUAL = (Path(__file__).resolve().parents[2] / "docs/sql.md").read_text()
INTERVALS = 31 * 288


def test_idle_intervals_count(cluster):
    [sql] = re.findall(r"```sql\n(WITH rates AS .*?)```", MANUAL, re.DOTALL)
    draw = random.Random(1)
    # The second switch is busy for just a twentieth of the month, and the third for one interval more.
    sent = [{interval: draw.randrange(1, 10**9) for interval in draw.sample(range(INTERVALS), busy)} for busy in (3, 446, 447, 2000, INTERVALS)]
    lines = [f"{datetime(2027, 1, 1) + timedelta(minutes=5 * interval + 1)},{switch},{size}\n"
             for switch, sizes in enumerate(sent) for interval, size in sizes.items()]
    cluster.ask("CREATE TABLE traffic (ts TIMESTAMP, switch_id INT, bytes BIGINT)")
    cluster.deliver("traffic", "ts,switch_id,bytes\n" + "".join(lines))

    def bill(sizes):
        return sorted(sizes.get(interval, 0) for interval in range(INTERVALS))[math.ceil(0.95 * INTERVALS) - 1] * 8 / 300

    assert [bill(sizes) > 0 for sizes in sent] == [False, False, True, True, True]
    assert {switch: float(p95) for switch, p95 in cluster.rows(sql)} == pytest.approx(dict(enumerate(map(bill, sent))))
