"""Rows that were deleted as expired in the end that `recover` gave up must not leave their table unreadable."""
import shutil
from datetime import date, datetime, timedelta
from pathlib import Path

from cluster import Refused, eventually, refused
from known_issues import BugShown, open_bug, shows_the_bug
from test_after_recover_numbers_reused import PATIENT, Lapse
from test_lost_log import copy_logs

# The retentions that each table has at the kept snapshot, and then in the lost end, in days.
HISTORIES = {"shorter": (365, [30]), "first_one": (None, [30]), "held": (365, [30, 730]), "untouched": (365, [])}
LOSERS = [table for table, (_, lost) in HISTORIES.items() if lost]


def encoded(time):
    """As a peer's note has it: twice the microseconds, in groups of seven bits."""
    number = 2_000_000 * int(datetime.fromisoformat(time).timestamp())
    return bytes(number >> shift & 127 | 128 * bool(number >> shift + 7) for shift in range(0, number.bit_length(), 7))


class Expiry:
    """Each table gets a stripe of old rows and one of today's. The lost end deletes the old one of the losers."""

    def __init__(self, start_cluster):
        self.cluster = cluster = start_cluster(flags=["--expiry-seconds", 1, "--stripe-rows", 10, *PATIENT])
        self.today = date.today()
        for table, (days, _) in HISTORIES.items():
            self.ask(f"CREATE TABLE IF NOT EXISTS {table} (ts TIMESTAMP, k INT, v INT)")
            if days:
                self.keep(table, days)
            for age in 100, 0:
                self.whole = cluster.deliver(table, self.rows(age))["snapshot"]
        eventually(lambda: not cluster.status()["stripes"]["unsealed"], "the stripes to be sealed")
        self.lapse = lapse = Lapse(cluster)
        # The first of these tells the voters that the rows are committed, and they note that before they take the second.
        logs = [Path(cluster.peers[voter]["dir"], "catalog/log") for voter in lapse.voters[:4]]
        for table in "first_after", "second_after":
            self.ask(f"CREATE TABLE IF NOT EXISTS {table} (k INT, v INT)")
            eventually(lambda: all(table.encode() in log.read_bytes() for log in logs), "the voters to have it")
        lapse.logs = copy_logs(cluster, lapse.voters[:4])

        for table in LOSERS:
            self.keep(table, HISTORIES[table][1][0])
        left = 2 * len(HISTORIES) - len(LOSERS)
        eventually(lambda: cluster.status()["stripes"]["total"] == left, "the catalog to forget the old rows")
        fragments = lambda peer: len(list(Path(peer["dir"], "fragments").glob("*")))
        eventually(lambda: all(fragments(peer) <= left for peer in cluster.peers), "the peers to delete them")
        self.keep("held", HISTORIES["held"][1][1])
        self.horizons = {table: self.count(table)["retained_from"][table] for table in LOSERS}

    def ask(self, sql, **options):
        return eventually(lambda: self.cluster.ask(sql, **options), "an answer")

    def keep(self, table, days):
        self.ask(f"ALTER TABLE {table} SET (retention = '{days} days')")

    def rows(self, age):
        return "ts,k,v\n" + f"{self.today - timedelta(days=age)} 00:00:00,1,1\n" * 10

    def count(self, table, **options):
        """The answer, or a refusal that names the deleted rows."""

        def attempt():
            try:
                return self.cluster.ask(f"SELECT count(*), sum(v) FROM {table}", peer=self.lapse.bystander, **options)
            except Refused as error:
                if error.code != "range_unavailable":
                    raise
                # Other rows are out of reach only while their peers start.
                names_them = any(gone["from"] < str(self.today) for gone in error.error["ranges"])
                return table in LOSERS and names_them and error.error

        return eventually(attempt, "an answer")

    def restart_the_others(self, keep_notes):
        """They then know only what they have noted on their disks."""
        cluster, voters = self.cluster, self.lapse.voters
        others = [peer for peer in range(len(cluster.peers)) if peer not in voters]
        notes = [Path(cluster.peers[peer]["dir"], "recovery/note") for peer in others + voters]
        floors = [encoded(horizon) for horizon in self.horizons.values()]
        has_floors = lambda note: all(note.count(floor) >= floors.count(floor) for floor in floors)
        eventually(lambda: all(note.exists() and has_floors(note.read_bytes()) for note in notes[:keep_notes]), "the peers to note the floors")
        cluster.freeze(*voters)
        cluster.kill(*others)
        for note in notes[keep_notes:]:
            note.unlink(missing_ok=True)
        cluster.restart(*others, wait=False)
        eventually(lambda: all(map(cluster.listens, others)), "the peers to start")

    def check(self):
        for table in LOSERS:
            answer = self.count(table)
            assert answer.get("rows") == [[10, 10]], answer
            assert answer["retained_from"] == {table: self.horizons[table]}
            assert [gone["expired"] for gone in self.count(table, snapshot=self.whole)["ranges"]] == [True]
            # The period that came back would keep it, and no query would see it.
            assert refused(self.cluster.deliver, table, self.rows(50)).code == "bad_rows"
        assert self.count("untouched")["rows"] == self.count("untouched", snapshot=self.whole)["rows"] == [[20, 20]]
        self.cluster.await_whole()


def test_rows_that_were_deleted_in_the_lost_end_stay_expired(start_cluster):
    expiry = Expiry(start_cluster)
    expiry.lapse.recover()
    expiry.check()


def test_five_peers_notes_of_the_floors_are_enough(start_cluster):
    """It takes five deletions to make a stripe unreadable."""
    expiry = Expiry(start_cluster)
    expiry.restart_the_others(keep_notes=5)
    expiry.lapse.recover()
    expiry.check()


def test_so_they_are_if_the_fifth_could_not_be_written_at_first(start_cluster):
    def start_with_an_obstacle(**options):
        cluster = start_cluster(**options)
        [bystander] = cluster.most_dispensable(1)
        Path(cluster.peers[bystander]["dir"], "recovery/note.new").mkdir(parents=True)
        return cluster

    expiry = Expiry(start_with_an_obstacle)
    notes = Path(expiry.cluster.peers[expiry.lapse.bystander]["dir"], "recovery")
    assert (notes / "note").stat().st_size == 24, "it has only its stamp"
    (notes / "note.new").rmdir()
    expiry.restart_the_others(keep_notes=5)
    expiry.lapse.recover()
    expiry.check()


def count_with_one_note(start_cluster):
    expiry = Expiry(start_cluster)
    expiry.restart_the_others(keep_notes=1)
    expiry.lapse.recover()
    return [answer.get("rows") or answer["code"] for answer in map(expiry.count, LOSERS)]


@open_bug(1085, raises=BugShown)
def test_one_peers_note_of_the_floors_is_enough(start_cluster):
    counts = count_with_one_note(start_cluster)
    with shows_the_bug():
        assert counts == [[[10, 10]]] * len(LOSERS)


def test_with_one_note_no_answer_is_wrong(start_cluster):
    assert all(outcome in ([[10, 10]], "range_unavailable") for outcome in count_with_one_note(start_cluster))


def test_a_new_time_column_has_no_floor_of_one_that_was_given_up(start_cluster):
    cluster = start_cluster(flags=["--expiry-seconds", 1, "--stripe-rows", 10, *PATIENT])
    ask = lambda sql, **options: eventually(lambda: cluster.ask(sql, **options), "an answer")
    old = f"1,1,{date.today() - timedelta(days=100)} 00:00:00\n" * 10
    ask("CREATE TABLE IF NOT EXISTS t (k INT, v INT)")
    cluster.deliver("t", "k,v\n" + "1,1\n" * 10)
    lapse = Lapse(cluster)
    lapse.alter("t", "ts TIMESTAMP")
    cluster.deliver("t", "k,v,ts\n" + old)
    ask("ALTER TABLE t SET (retention = '30 days')")
    eventually(lambda: cluster.status(peer=lapse.bystander)["stripes"]["total"] == 1, "the old rows to be deleted")
    lapse.recover()
    lapse.alter("t", "born TIMESTAMP")
    cluster.deliver("t", "k,v,born\n" + old)
    assert ask("SELECT count(born) FROM t")["rows"] == [[10]]


def test_they_stay_expired_though_every_peer_restarts_and_loses_its_catalog(start_cluster):
    expiry = Expiry(start_cluster)
    cluster, lapse = expiry.cluster, expiry.lapse
    others = [peer for peer in cluster.healthy() if peer not in lapse.voters]
    cluster.freeze(*lapse.voters)
    cluster.kill(*others)
    for peer in others:
        shutil.rmtree(Path(cluster.peers[peer]["dir"], "catalog"))
    cluster.restart(*others, wait=False)
    eventually(lambda: all(map(cluster.listens, others)), "the peers to start")
    lapse.recover()
    expiry.check()
