"""Rows that were deleted as expired in the end that `recover` gave up must not leave their table unreadable."""
from datetime import date, timedelta
from pathlib import Path

from cluster import Refused, eventually, refused
from known_issues import open_bug
from test_after_recover_numbers_reused import PATIENT, Lapse
from test_lost_log import copy_logs

# The retentions that each table has at the kept snapshot, and then in the lost end, in days.
HISTORIES = {"shorter": (365, [30]), "first_one": (None, [30]), "held": (365, [30, 730]), "untouched": (365, [])}
LOSERS = [table for table, (_, lost) in HISTORIES.items() if lost]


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


@open_bug(426)
def test_rows_that_were_deleted_in_the_lost_end_stay_expired(start_cluster):
    expiry = Expiry(start_cluster)
    expiry.lapse.recover()
    expiry.check()
