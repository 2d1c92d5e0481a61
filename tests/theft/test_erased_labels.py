"""A string that is seen some 16 times becomes a label, which every peer has. It must go when its rows go, and no sooner."""
import json
import shutil
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta
from pathlib import Path

from cluster import eventually
from operator_tools import outcome
from recovery.lost_end import PATIENT, LostEnd, ask, by_every_route
from trash.trash_helpers import in_trash, keep

GONE, KEPT, LATER = "kari.nordmann@example.org", "ola.nordmann@example.org", "per.hansen@example.org"
BY_NAME = "SELECT who, count(*) FROM {} GROUP BY 1 ORDER BY 1"


def files_with(cluster, text, voters_too=False):
    with cluster.while_frozen(*cluster.healthy()):
        files = [file for peer in cluster.peers for file in Path(peer["dir"]).rglob("*") if file.is_file()]
        return [file for file in files if (voters_too or file.parent.name != "catalog") and text.encode() in file.read_bytes()]


def log_in(cluster, who, days_ago):
    time = "" if days_ago is None else f"{datetime.now(UTC) - timedelta(days=days_ago):%F %T}"
    ask(cluster, "CREATE TABLE IF NOT EXISTS logins (ts TIMESTAMP, who VARCHAR, n INT)")
    return cluster.deliver("logins", "ts,who,n\n" + "".join(f"{time},{who},{n}\n" for n in range(1000)))


def purge(cluster, days):
    keep(cluster, "logins", f"{days} days")
    eventually(lambda: in_trash(cluster, "logins"), "the rows to expire")
    ask(cluster, "PURGE EXPIRED FROM logins")


def test_a_name_leaves_every_file_once_its_rows_are_purged(start_cluster):
    cluster = start_cluster(flags=["--stripe-rows", 1000])
    # The cluster is founded again, with voters that rewrite their files every second, and not every 10 minutes.
    cluster.stop()
    for peer in cluster.peers:
        shutil.rmtree(peer["dir"])
        content = json.loads((file := Path(peer["argv"][peer["argv"].index("--config") + 1])).read_text())
        content["peer"]["settings"]["catalog"]["rewrite_ms"] = 1000
        file.write_text(json.dumps(content))
    for note in cluster.directory.glob("config/cluster-exists-*"):
        note.unlink()
    subprocess.run([cluster.binary, "found", "--config", cluster.directory / "config/p0.json"], check=True)
    cluster.start()
    log_in(cluster, GONE, 400)
    assert files_with(cluster, GONE)
    purge(cluster, 90)
    eventually(lambda: not files_with(cluster, GONE, voters_too=True), "the name to go", every=2)


def test_the_rows_that_share_its_stripe_keep_their_names_and_it_can_come_again(start_cluster):
    cluster = start_cluster()
    for who, days_ago in (GONE, 400), (KEPT, 400), (KEPT, 1), ("17", 2), (LATER, None):
        log_in(cluster, who, days_ago)
    purge(cluster, 90)
    eventually(lambda: not files_with(cluster, GONE), "the name to go", every=2)
    assert by_every_route(cluster, BY_NAME.format("logins")) == [["17", 1000], [KEPT, 1000], [LATER, 1000]]
    assert by_every_route(cluster, "SELECT sum(who::INT) FROM logins WHERE who NOT LIKE '%@%'") == [[17_000]]

    log_in(cluster, GONE, 1)
    cluster.kill(*(everyone := cluster.healthy()))
    cluster.restart(*everyone)
    assert by_every_route(cluster, BY_NAME.format("logins")) == [["17", 1000], [GONE, 1000], [KEPT, 1000], [LATER, 1000]]
    assert by_every_route(cluster, f"SELECT count(*) FROM logins WHERE who IN ('{GONE}', '')") == [[1000]]


def test_a_query_that_an_erasure_overtakes_is_exact_or_fails(start_cluster):
    cluster, over, ages = start_cluster(), threading.Event(), range(400, 100, -20)
    for days_ago in [*ages, 1]:
        log_in(cluster, f"user{days_ago}", days_ago)
    first = ask(cluster, BY_NAME.format("logins"))

    def keep_asking():
        while not over.is_set():
            assert outcome(cluster, BY_NAME.format("logins"), snapshot=(pinned := first)["snapshot"]) in (pinned["rows"], "range_unavailable")
            assert all(who and count == 1000 for who, count in ask(cluster, BY_NAME.format("logins"))["rows"])

    with ThreadPoolExecutor(6) as pool:
        analysts = [pool.submit(keep_asking) for _ in range(6)]
        try:
            for days_ago in ages:
                purge(cluster, days_ago - 10)
                first = ask(cluster, BY_NAME.format("logins"))
        finally:
            over.set()
    for analyst in analysts:
        analyst.result()
    assert first["rows"] == [["user1", 1000]]


def test_given_up_rows_keep_their_names_though_an_erasure_was_given_up_with_them(start_cluster):
    cluster = start_cluster(flags=PATIENT)
    log_in(cluster, GONE, 400)
    log_in(cluster, KEPT, 1)
    end = LostEnd(cluster)
    log_in(cluster, KEPT, 1)
    log_in(cluster, LATER, 1)
    purge(cluster, 90)
    eventually(lambda: not files_with(cluster, GONE), "the name to go", every=2)
    end.recover(blackout=True)
    ask(cluster, "UNDROP TABLE logins AS back")
    assert by_every_route(cluster, BY_NAME.format("back")) == [[KEPT, 1000], [LATER, 1000]]
    assert all(who for who, _ in by_every_route(cluster, BY_NAME.format("logins")))


def test_a_stripe_that_was_given_up_whole_comes_back_without_its_purged_rows(start_cluster):
    cluster = start_cluster(flags=PATIENT)
    end = LostEnd(cluster)
    log_in(cluster, GONE, 400)
    log_in(cluster, KEPT, 1)
    purge(cluster, 90)
    eventually(lambda: not files_with(cluster, GONE), "the name to go", every=2)
    end.recover(blackout=True)
    ask(cluster, "UNDROP TABLE logins AS back")
    assert by_every_route(cluster, BY_NAME.format("back")) == [[KEPT, 1000]]
    keep(cluster, "back", "1000 days")
    assert by_every_route(cluster, BY_NAME.format("back")) == [[KEPT, 1000]]
