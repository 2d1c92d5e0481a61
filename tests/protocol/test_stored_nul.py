"""Any sender can put a NUL into a string, and PostgreSQL's text cannot hold one."""
import json

import psycopg

from clients_tools import connect
from known_issues import open_bug


@open_bug(1090, raises=psycopg.errors.CharacterNotInRepertoire)
def test_one_stored_nul_fails_no_answer(cluster):
    cluster.ask("CREATE TABLE logins (who VARCHAR, n INT)")
    cluster.append("logins", "".join(json.dumps({"who": who, "n": 1}) + "\n" for who in ("root", "ro\0ot")), "application/x-ndjson")
    with connect(cluster) as link:
        assert len(link.execute("SELECT who FROM logins GROUP BY 1").fetchall()) == 2
