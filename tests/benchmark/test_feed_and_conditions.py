"""`bench` loads a feed, imposes its conditions and spans a month or a year, and every answer is right."""
import ctypes
import json
import mmap
import os
import subprocess
import time
from pathlib import Path

import pytest

from cluster import Cluster

QUICK = "--queries 19 --rate 100000 --append-rate 200 --producers 14 --period-ms 500"
# Rough, but with no other fault than the one under test.
ALONE = "--rough --slow-percent 0 --outage 0"


def command(cluster, flags):
    return [cluster.binary, "bench", "--cluster", cluster.directory, "--json", cluster.directory / "report.json", *flags.split()]


def bench(cluster, flags, meanwhile=lambda: None):
    """The last line and the report of a run in which all went right."""
    with open(cluster.directory / "printed", "w+") as printed, subprocess.Popen(command(cluster, flags), stdout=printed) as run:
        while run.poll() is None:
            meanwhile()
            time.sleep(0.05)
        printed.seek(0)
        text = printed.read()
    assert run.returncode == 0, text
    report = json.loads((cluster.directory / "report.json").read_text())
    assert {query["verdict"] for query in report["queries"] + report["closing_counts"]} <= {"right", "unlucky"}
    return text.splitlines()[-1], report


def complaint(cluster, flags):
    done = subprocess.run(command(cluster, flags), capture_output=True, text=True, timeout=600)
    assert done.returncode != 0
    return done.stderr


def rows_of_switches(cluster):
    return [cluster.rows(f"SELECT switch_id, count(*), min(ts), max(ts) FROM {table} GROUP BY 1 ORDER BY 1") for table in ("traffic", "errors")]


def test_a_feed_comes_in_turns_of_five_seconds(start_cluster):
    cluster = start_cluster()
    last, report = bench(cluster, "--load feed --feed-switches 14 --rows 14k --queries 0")
    assert "of 1.2 minutes as a feed from 14 switches at speed 10," in last
    assert [loading["phase"] for loading in report["loading"]] == ["feed"] and abs(report["loaded_rows"] - 14_000) < 28
    assert report["past"]["feed"]["rounds"] == 15 and [len(rows) for rows in rows_of_switches(cluster)] == [14, 14]

    last, report = bench(cluster, QUICK)
    assert "as a feed" in last and not report["loading"] and report["appends"]["rows"] > 0
    assert any(query["rows_in_range"] for query in report["queries"])
    assert "needs a new one" in complaint(cluster, "--load bulk")
    assert "need a load in bulk" in complaint(cluster, "--more-rows 1k")


def test_a_feed_in_real_time_has_the_same_rows(start_cluster):
    loaded = []
    for speed in (10, 1):
        cluster = start_cluster()
        last, _ = bench(cluster, f"--load feed --feed-speed {speed} --feed-switches 14 --rows 1k --seed 7 --queries 0")
        loaded.append(rows_of_switches(cluster))
        cluster.stop()
    assert "at speed 1," in last and loaded[0] == loaded[1] and len(loaded[0][0]) == 14


def test_a_quick_feed_ages_its_stripes_as_quickly_and_only_while_it_loads(binary, tmp_path):
    """Two and a half hours of one switch are far too few rows to fill a stripe, so every half hour ends one."""
    flags = "--peers 14 --load feed --feed-switches 1 --rows 120k --feed-speed 450 --queries 0".split()
    subprocess.run([binary, "bench", "--dir", tmp_path, *flags], check=True)
    with Cluster(binary, tmp_path) as cluster:
        argv = cluster.peers[0]["argv"]
        assert json.loads(Path(argv[argv.index("--config") + 1]).read_text())["peer"]["settings"]["stripe_age_ms"] == 1_800_000
        assert cluster.status()["stripes"]["total"] >= 2 * 3


@pytest.mark.parametrize(("span", "days"), [("month", 30), ("year", 365)])
def test_a_longer_span_is_loaded_and_asked(start_cluster, span, days):
    cluster = start_cluster()
    last, report = bench(cluster, f"--span {span} --rows 600 --one-at-a-time 1 --append-rate 0")
    assert f"spans up to a {span}" in last and f"of a {span} in bulk" in last
    assert {query["span"] for query in report["queries"]} == {span}
    [[first, latest]] = cluster.rows("SELECT min(extract(epoch FROM ts)), max(extract(epoch FROM ts)) FROM traffic")
    assert days * 0.8 < (float(latest) - float(first)) / 86_400 <= days + 1

    last, report = bench(cluster, "--span week --one-at-a-time 1 --only totals --append-rate 0")
    assert "spans up to a week" in last and report["queries"][0]["rows_in_range"] < report["loaded_rows"] / 2


@pytest.fixture(scope="module")
def loaded(cluster):
    bench(cluster, "--load feed --feed-switches 14 --rows 5k --queries 0")
    return cluster


def is_cached(path):
    """Whether its first page is. A read that may not wait would still fetch the page, and at times get it."""
    with open(path, "rb") as file, mmap.mmap(file.fileno(), 1, access=mmap.ACCESS_COPY) as page:
        resident = ctypes.c_ubyte()
        assert ctypes.CDLL(None).mincore(ctypes.byref(ctypes.c_char.from_buffer(page)), ctypes.c_size_t(1), ctypes.byref(resident)) == 0
        return bool(resident.value & 1)


@pytest.mark.on_disk
def test_cold_drops_the_peers_files_from_the_page_cache(loaded):
    # No peer reads this file, so none brings it back.
    witness = loaded.directory / loaded.peers[0]["dir"] / "witness"
    witness.write_bytes(bytes(1 << 16))
    assert is_cached(witness)
    last, _ = bench(loaded, f"{QUICK} {ALONE} --cold")
    assert "), cold, " in last and not is_cached(witness)


def test_a_starved_peer_is_named_and_runs_afterwards(loaded):
    last, report = bench(loaded, f"{QUICK} {ALONE} --starved")
    assert "), starved, " in last and [fault["kind"] for fault in report["faults"]] == ["starved"]
    for peer in range(len(loaded.peers)):
        loaded.request("/v1/ping", peer=peer)


def test_what_a_cluster_cannot_give_is_refused(loaded):
    assert "--distant needs a cluster from `dev --drag`" in complaint(loaded, "--rough --distant")
    assert "needs a new one" in complaint(loaded, "--span month")


def test_distant_zones_hold_beside_a_slow_disk_and_end_with_the_run(start_cluster):
    cluster, seen = start_cluster(flags=["--drag"]), set()

    def look():
        for number, peer in enumerate(cluster.peers):
            try:
                with open(peer["drag"]) as file:
                    drag = json.load(file)
            except FileNotFoundError:
                continue
            seen.add((number, drag["round_trip_ms"], "sync_ms" in drag))

    last, _ = bench(cluster, f"--load feed --feed-switches 14 --rows 5k {QUICK} --rough --slow disk --outage 0 --distant", look)
    assert "rough (disk), distant, " in last
    assert {(number, ms) for number, ms, _ in seen} == {(number, (3, 9, 15)[number % 3]) for number in range(14)}
    assert any(has_slow_disk for _, _, has_slow_disk in seen)
    assert not any(os.path.exists(peer["drag"]) for peer in cluster.peers)
