"""Runs the sqllogictest scripts in sql/, which document the SQL, on a cluster.

Two things are ours. `statement ok` with `COPY t FROM STDIN` appends the CSV lines that follow. And `query` with the
label `header` starts its result with each column's name, type and bound.
"""
import re
from pathlib import Path

import pytest

from cluster import Refused

SCRIPTS = sorted((Path(__file__).parent / "sql").glob("*.slt"))


def records(script):
    """Each record as its line number, its first line, its SQL, and the lines of its result."""
    for block in re.finditer(r"^((?:statement|query)\b.*)\n((?:.+\n)+)", script, re.M):
        sql, _, result = block[2].partition("----\n")
        yield script.count("\n", 0, block.start()) + 1, block[1], sql, result.splitlines()


def cell(value):
    if isinstance(value, float):
        return f"{value:.12g}"
    return "NULL" if value is None else "(empty)" if value == "" else str(value).lower() if isinstance(value, bool) else str(value)


def heading(column):
    bound = column.get("bound")
    return f"{column['name']}:{column['type']}" + (f"~{bound['error']:g}@{bound['confidence']:g}" if bound else "")


def result(cluster, head, sql):
    if copy := re.match(r"COPY (\w+) FROM STDIN\n", sql):
        cluster.deliver(copy[1], sql[copy.end():])
        return []
    answer = cluster.ask(sql)
    if head.startswith("statement"):
        return []
    assert len(answer["columns"]) == len(head.split()[1]), "the record has another number of columns"
    rows = [" ".join(map(cell, row)) for row in answer["rows"]]
    return [" ".join(map(heading, answer["columns"]))] * head.endswith(" header") + (sorted(rows) if " rowsort" in head else rows)


@pytest.mark.parametrize("script", SCRIPTS, ids=lambda script: script.stem)
def test_script(cluster, script):
    failures = []
    for line, head, sql, expected in records(script.read_text()):
        _, is_error, pattern = head.partition(" error ")
        try:
            got = result(cluster, head, sql)
            passed = not is_error and [" ".join(row.split()) for row in got] == [" ".join(row.split()) for row in expected]
        except Refused as error:
            got = [f"{error.code}: {error.message}"]
            passed = is_error and re.search(pattern, got[0])
        if not passed:
            failures.append("\n".join([f"{script.name}:{line}: {sql}gave", *got]))
    assert not failures, "\n\n".join(failures)
