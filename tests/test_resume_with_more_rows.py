"""Rows that a load had not sent may be added before it is resumed."""
import re

from known_issues import open_bug


@open_bug(267)
def test_rows_are_added_after_those_that_were_sent(cluster):
    table, sent, rows = "t", 250, ["k,g,v\n"] + [f"{k},1,1\n" for k in range(400)]
    cluster.ask(f"CREATE TABLE {table} (k INT, g INT, v INT)")
    load = ["load", table, "-", "--format", "csv", "--batch-rows", 100]
    name = re.search(r"--resume (\w+)", cluster.command(*load, input="".join(rows[:1 + sent])))[1]
    cluster.command(*load, "--resume", name, input="".join(rows))
    assert cluster.rows(f"SELECT count(*), count(DISTINCT k) FROM {table}") == [[400, 400]]
