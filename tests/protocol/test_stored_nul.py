"""Any sender can put a NUL into a string, and PostgreSQL's text cannot hold one."""
import json

from clients_tools import connect


def test_one_stored_nul_fails_no_answer(cluster):
    cluster.ask("CREATE TABLE logins (who VARCHAR, n INT)")
    cluster.append("logins", "".join(json.dumps({"who": who, "n": 1}) + "\n" for who in ("root", "ro\0ot")), "application/x-ndjson")
    with connect(cluster) as link:
        warnings = []
        link.add_notice_handler(lambda notice: warnings.append(notice.message_primary))
        for binary in (False, True):
            assert link.execute("SELECT who FROM logins GROUP BY 1 ORDER BY 1", binary=binary).fetchall() == [("ro\N{SYMBOL FOR NULL}ot",), ("root",)]
        assert link.execute("SELECT who FROM logins GROUP BY 1 ORDER BY 1 OFFSET 1").fetchall() == [("root",)]
    assert ["NUL" in warning for warning in warnings] == [True, True]
