"""A scenario of rows that come by `COPY FROM` on the PostgreSQL port."""
import itertools
import time
from collections import Counter
from typing import Any

import judge
import tables
from formats import need
from nemesis import Nemesis
from restoring import Rows, answer, compare, digest, read_digests, scenario
from workload import TIMEOUT, Client
from writers import among_faults

COPIED = "246 COPY FROM"
# Neither these SQLSTATEs, nor a missing reply, say whether the rows were stored.
UNKNOWN = ("40003", "XX000", None)
REFUSED = ("57P03", "53000", "57014")


def copy_in(client: Client, peer: str, rows: Rows, ending: str) -> dict[str, Any]:
    """`fate` is stored, not stored, or unknown."""
    psycopg, is_asked = need("psycopg"), False
    host, port = client.run.cluster.peers[peer]["postgres"].split(":")
    try:
        with psycopg.connect(host=host, port=port, user="admin", dbname="shardcount", password=client.token, connect_timeout=TIMEOUT,
                             autocommit=True, options=f"-c statement_timeout={TIMEOUT * 1000}") as connection:
            is_asked = ending == "autocommit"
            if not is_asked:
                connection.execute("BEGIN")
            with connection.cursor().copy("COPY copied FROM STDIN") as copy:
                for row in rows:
                    copy.write_row(row)
            if ending == "hang up":
                connection.close()
            elif not is_asked:
                is_asked = ending == "COMMIT"
                connection.execute(ending)
    except psycopg.Error as error:
        if error.sqlstate not in UNKNOWN + REFUSED:
            client.run.history.log("count", promise=judge.ERRORS, sql="a valid COPY", got=f"{error.sqlstate} {error}", truth="ok")
        return {"fate": "unknown" if is_asked and error.sqlstate in UNKNOWN else "not stored", "sqlstate": error.sqlstate}
    return {"fate": "stored" if is_asked else "not stored"}


@scenario(22)
def copies_in(n: Nemesis) -> None:
    """Rows are copied in while peers fail, alone or in transactions that commit, roll back or break off. Each COPY is stored whole, or leaves nothing."""
    def copy(client: Client) -> None:
        batch, peer, ending = next(batches), client.hop(), client.rng.choice(("autocommit", "autocommit", "COMMIT", "COMMIT", "ROLLBACK", "hang up"))
        _, sent[batch] = tables.random_rows(client.rng, "logs", batch, client.rng.randint(1, 200), time.time(), [])
        fates[batch] = client.record("copy", peer, lambda: copy_in(client, peer, sent[batch], ending), batch=batch, ending=ending)["fate"]
        if fates[batch] == "stored" and batch % 4 == 0:
            n.expect(judge.FRESH, f"the rows of COPY {batch}, just after it", answer(n, COPIED, f"SELECT count(*) FROM copied WHERE batch = {batch}")["rows"],
                     [[len(sent[batch])]])

    batches, sent, fates = itertools.count(1), dict[int, Rows](), dict[int, str]()
    answer(n, judge.AVAILABLE, f"CREATE TABLE IF NOT EXISTS copied ({tables.LOG}, {tables.FAMILIES})")
    among_faults(n, copy, copy, copy)
    n.wipe(n.some(4))
    got = read_digests(n, COPIED, "copied")
    truth = {batch: digest(sent[batch]) for batch, fate in fates.items() if fate == "stored" or fate == "unknown" and batch in got}
    compare(n, COPIED, "among those that were copied in", got, truth)
    n.log("note", **Counter(fates.values()))
    n.expect(judge.UNTESTED, "whether any COPY was stored", bool(truth), True)
