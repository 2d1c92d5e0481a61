"""A query outlasts the peers that it was planned on. It must finish right, and not start over.

A costly expression on few cores makes it slow. LONG_QUERY_SECONDS=180 runs the brief's own case: three minutes,
with a death every 10 s, however far behind repair is. The default is about half a minute. Its deaths come faster,
and so one waits for repair if it would be the fifth.
"""
import itertools
import os
import re
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from cluster import eventually

SECONDS = float(os.environ.get("LONG_QUERY_SECONDS", 0))
BETWEEN_DEATHS = 10 if SECONDS else 2.5
LONGEST_ABSENCE = 25
# With 10 of 28 peers gone, a group has lost 5 of its members on average: more than it could do without.
PEERS, ROOT, LEAST_DEATHS = 28, 27, 10
STRIPES, STRIPE_ROWS, CORES = 240, 500, 4
# The most that may be scanned, against the same query on a calm cluster.
MOST_WORK = 1.5


def note(n):
    """No two are alike, since an expression is evaluated only once for equal strings."""
    return "ab"[n % 2] * (1 + n % 5) + f" note {n}"


def remark(n):
    return "ab"[n % 3 % 2] * (1 + n % 7) + f" remark {n}"


def csv(numbers):
    return "note,remark,n,spare\n" + "".join(f"{note(n)},{remark(n)},{n},{-n}\n" for n in numbers)


def question(copies):
    """Two peers take a pass each over every row, at about the same cost, which grows with `copies`."""

    def letters(column):
        text = f"repeat({column}, {copies})"
        for _ in range(16):
            text = f"reverse(translate({text}, 'ab', 'ba'))"
        return f"length(replace({text}, 'a', ''))"

    return f"SELECT {letters('note')}, count(*), sum({letters('remark')}) FROM t GROUP BY 1 ORDER BY 1"


def truth(copies, numbers):
    letters, groups = lambda text: copies * len(text.replace("a", "")), {}
    for n in numbers:
        groups.setdefault(letters(note(n)), []).append(letters(remark(n)))
    return [[key, len(group), sum(group)] for key, group in sorted(groups.items())]


class Trial:
    def __init__(self, cluster):
        self.cluster, self.over = cluster, threading.Event()
        self.appended, self.deaths = [], 0
        # When each of the absent died, and how many deaths are known to have been repaired.
        self.died, self.repaired = {}, 0
        self.latest_death = self.most_unrepaired = 0
        self.counts_of_the_dead = {"rows_scanned": 0, "fragments_repaired": 0}
        self.counting = threading.Lock()
        self.cores = sorted(os.sched_getaffinity(0))[-CORES:]

    def confine(self, peer):
        for thread in Path(f"/proc/{self.cluster.peers[peer]['pid']}/task").iterdir():
            try:
                os.sched_setaffinity(int(thread.name), self.cores)
            except ProcessLookupError:
                pass

    def append(self, rows):
        first = self.appended[-1][1].stop if self.appended else 0
        batch = range(first, first + rows)
        self.appended.append((self.cluster.deliver("t", csv(batch), peer=ROOT)["snapshot"], batch))

    def keep_appending(self):
        while not self.over.wait(0.1):
            self.append(7)

    def count(self, peer, metric):
        return int(re.search(rf"(?m)^shardcount_{metric}_total (\S+)", self.cluster.request("/metrics", peer=peer))[1])

    def progress(self):
        """Deaths, rows scanned and fragments repaired, over all the peers' lives."""
        with self.counting:
            alive = lambda metric: sum(self.count(peer, metric) for peer in self.cluster.healthy())
            return [self.deaths] + [dead + alive(metric) for metric, dead in self.counts_of_the_dead.items()]

    def keep_killing(self):
        victims = itertools.cycle(sorted(range(ROOT), key=lambda peer: peer * 11 % ROOT))
        due = time.monotonic()
        while not self.over.wait(max(0.02, due - time.monotonic())):
            if not SECONDS and self.deaths - self.repaired >= 4:
                continue
            with self.counting:
                victim = next(victims)
                for metric in self.counts_of_the_dead:
                    self.counts_of_the_dead[metric] += self.count(victim, metric)
                self.cluster.kill(victim)
                self.died[victim], self.deaths = time.monotonic(), self.deaths + 1
                self.latest_death = max(self.latest_death, self.died[victim] - due)
                self.most_unrepaired = max(self.most_unrepaired, self.deaths - self.repaired)
                due = (due if SECONDS else self.died[victim]) + BETWEEN_DEATHS

    def keep_reviving(self):
        """The dead come back with empty disks, once nothing is degraded or they have been away for long."""
        while not self.over.wait(0.2):
            deaths = self.deaths
            degraded = eventually(lambda: self.cluster.status(peer=ROOT), "status")["stripes"]["degraded"]
            with self.counting:
                self.repaired = self.repaired if degraded else deaths
                for peer, at in list(self.died.items()):
                    if self.repaired == self.deaths or time.monotonic() > at + LONGEST_ABSENCE:
                        del self.died[peer]
                        self.cluster.restart(peer, empty=True, wait=False)
                        eventually(lambda: self.cluster.listens(peer), "a restarted peer")
                        self.confine(peer)

    def ask(self, copies):
        """Checks the answer. Returns the seconds that it took, and the progress made meanwhile."""
        before, began = self.progress(), time.monotonic()
        answer = self.cluster.ask(question(copies), peer=ROOT, timeout_ms=1_200_000, patience=1200)
        seconds, after = time.monotonic() - began, self.progress()
        eventually(lambda: self.appended[-1][0] >= answer["snapshot"] or not self.deaths, "a later append")
        numbers = [n for snapshot, batch in self.appended if snapshot <= answer["snapshot"] for n in batch]
        assert answer["rows"] == truth(copies, numbers)
        deaths, scanned, repaired = (late - early for early, late in zip(before, after))
        print(f"{copies} copies: {seconds:.1f} s, {deaths} deaths, {repaired} fragments moved, "
              f"each row scanned {scanned / len(numbers):.2f} times")
        return seconds, deaths, scanned / len(numbers)


@pytest.mark.own_cores(CORES)
def test_a_long_query_outlasts_its_peers_without_starting_over(start_cluster):
    cluster = start_cluster(peers=PEERS, flags=["--grace-seconds", 3, "--stripe-rows", STRIPE_ROWS, "--threads", 1])
    cluster.ask("CREATE TABLE t (note VARCHAR, remark VARCHAR, n BIGINT, spare BIGINT)")
    trial = Trial(cluster)
    for _ in range(STRIPES):
        trial.append(STRIPE_ROWS)
    for peer in range(PEERS):
        trial.confine(peer)
    *_, calm_work = trial.ask(1)
    copies = 50
    seconds, *_ = trial.ask(copies)

    with ThreadPoolExecutor() as pool:
        jobs = [pool.submit(job) for job in (trial.keep_appending, trial.keep_killing, trial.keep_reviving)]
        try:
            # Machines differ, so the query is made costlier until it has lasted long enough. Every answer counts.
            deaths, aim = 0, max(SECONDS, 25)
            while (deaths < LEAST_DEATHS or seconds < SECONDS) and not any(job.done() for job in jobs):
                copies = int(copies * max(1.5, 1.2 * aim / seconds))
                seconds, deaths, work = trial.ask(copies)
        finally:
            trial.over.set()
    for job in jobs:
        job.result()
    print(f"a death was at most {trial.latest_death:.1f} s late, and at most {trial.most_unrepaired} were unrepaired")
    assert work <= MOST_WORK * calm_work
    assert not SECONDS or deaths >= seconds // BETWEEN_DEATHS
