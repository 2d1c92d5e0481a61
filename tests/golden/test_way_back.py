"""Until `finalize`, the binary of version 3 or 4 can be put back on all that this one has written."""
import json
import time

import pytest
from golden_cluster import VERSIONS, Golden, running_total, tended, without_counts_of_expired

from cluster import PATIENCE, eventually
from listeners.datagrams import DOMAIN, INTERVAL, data, template
from versions.upgrading import BINARIES, NEEDS


@pytest.fixture(params=[pytest.param(release, marks=NEEDS[version], id=release.name) for release, version in VERSIONS.items()])
def golden(request, binary, tmp_path_factory):
    with tended(Golden(binary, tmp_path_factory.mktemp("golden"), request.param)) as cluster:
        yield cluster


def test_the_old_binary_reads_the_trash_the_listeners_files_and_the_log_after_a_revert(golden):
    listener, start, previous = golden.facts["listener"]["peer"], int(time.time()), VERSIONS[golden.release]

    def report(sequence, *templates):
        before = golden.metric(listener, "listener_stored_total")
        golden.export(listener, *templates, data(400, running_total(start, 1000 * sequence)), sequence=sequence, sent=int(time.time()))
        eventually(lambda: golden.metric(listener, "listener_stored_total") > before, "the flow to be stored")

    golden.serve("activate")
    for statement in ["CREATE TABLE gone (at TIMESTAMP, n INT)", "CREATE TABLE aging (at TIMESTAMP, n INT)",
                      "ALTER TABLE aging SET (retention = '1 day')", "CREATE VIEW instants AS SELECT now() AS at, n FROM aging"]:
        golden.answer(statement)
    append = lambda table: golden.append(table, "at,n\n2020-01-01 00:00:00,1\n2100-01-01 00:00:00,2\n", producer="p", sequence=1)
    replies = {table: eventually(lambda table=table: append(table), "a reply") for table in ("gone", "aging")}
    golden.answer("DROP TABLE gone")
    # The rate in the release's files lapsed two hours after the capture.
    rate = {DOMAIN: 1, INTERVAL: 10}
    report(1, template(10, 256, rate, 1), data(256, rate), template(10, 400, running_total(start, 0)))
    eventually(lambda: not golden.request("/v1/upgrade/revert", json.dumps({"version": previous}))["unaware"], "all to revert")
    trash = without_counts_of_expired(golden.trash())
    golden.restarted[listener].terminate()
    golden.restarted[listener].wait(PATIENCE)
    golden.forget(listener)

    golden.switch_to(BINARIES[previous])
    assert golden.gate() == (previous, previous)
    golden.check_answers()
    eventually(lambda: without_counts_of_expired(golden.trash()) == trash, "the same trash")
    golden.answer("UNDROP TABLE gone")
    assert {table: eventually(lambda table=table: append(table), "a reply") for table in replies} == replies
    assert [golden.answer(f"SELECT sum(n) FROM {table} WHERE n = 2")["rows"] for table in ("gone", "instants")] == [[[2]]] * 2
    report(3)
