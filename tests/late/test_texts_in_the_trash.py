"""The text of a view or a rollup that a request without a date ends stays readable until a dated purge."""
import pytest

from analyst import log_in
from cluster import eventually, refused


def texts(cluster, name, **options):
    return [statement for *_, statement in cluster.rows(f"SHOW TEXTS OF {name}", **options)]


@pytest.mark.parametrize(("name", "ending"), [
    ("dropped", "DROP VIEW dropped"),
    ("replaced", "CREATE OR REPLACE VIEW replaced (total) AS SELECT sum(n) FROM replaced_t"),
    ("under_a_table", "DROP TABLE under_a_table_t CASCADE"),
    ("under_a_view", "DROP VIEW under_a_view_v CASCADE"),
])
def test_only_an_undated_end_keeps_the_statement_that_made_the_view(cluster, name, ending):
    def make():
        cluster.ask(f"DROP TABLE IF EXISTS {name}_t CASCADE PURGE")
        cluster.ask(f"CREATE TABLE {name}_t (n INT, m INT)")
        cluster.ask(f"CREATE VIEW {name}_v AS SELECT n FROM {name}_t")
        cluster.ask(f"CREATE VIEW {name} (total) WITH (time_zone = 'Europe/Oslo') AS SELECT sum(n) + 4711 FROM {name}_v")
        return cluster.rows(f"SHOW CREATE VIEW {name}")[0][0]

    make()
    cluster.ask(cluster.dated(ending))
    assert texts(cluster, name) == []
    statement = make()
    ended = cluster.ask(ending)["snapshot"]
    assert cluster.rows(f"SHOW TEXTS OF {name}") == [[name, ended, 0, statement]]
    with log_in(cluster) as session:
        assert session.execute(f"SHOW TEXTS OF {name}", prepare=True).fetchall() == [(name, ended, 0, statement)]


def test_a_rollup_is_made_again_from_its_text_and_is_kept_once(cluster):
    cluster.ask("CREATE TABLE calls (ts TIMESTAMP, tower INT, seconds INT, a INT, b INT, c INT)")
    cluster.ask("CREATE ROLLUP by_tower AS SELECT date_trunc('hour', ts), tower, sum(seconds) FROM calls GROUP BY 1, 2")
    shown = sorted(cluster.rows("SHOW CREATE TABLE calls"))
    for _ in range(3):
        cluster.ask("DROP ROLLUP by_tower")
        [statement] = texts(cluster, "by_tower")
        cluster.ask(statement)
    assert sorted(cluster.rows("SHOW CREATE TABLE calls")) == shown
    cluster.ask(cluster.dated("PURGE TEXTS"))
    cluster.ask(cluster.dated("DROP ROLLUP by_tower"))
    assert texts(cluster, "by_tower") == []


def test_texts_outlast_the_trash_period_restarts_and_an_earlier_purge(start_cluster):
    cluster = start_cluster(flags=["--trash-seconds", 1])
    late_purge = cluster.dated("PURGE TRASH")
    for number in range(121):
        cluster.ask(f"CREATE OR REPLACE VIEW v AS SELECT {number} AS n")
    assert "AS OF" in refused(cluster.request, "/v1/sql", '{"sql": "PURGE TEXTS"}').message
    cluster.ask(late_purge)
    cluster.kill(*range(14))
    cluster.restart(*range(14))
    wanted = [[number, f"CREATE VIEW v (n) AS SELECT {number} AS n;"] for number in reversed(range(120))]

    def listed(peer):
        return [row[2:] for offset in (0, 100) for row in cluster.rows(f"SHOW TEXTS OFFSET {offset}", peer=peer)]

    for peer in range(14):
        assert eventually(lambda peer=peer: listed(peer), "the texts") == wanted
    cluster.await_whole()
    with cluster.while_frozen(1, 2, 3):
        assert eventually(lambda: listed(0), "the texts") == wanted
    eventually(lambda: "120 texts of views and rollups" in cluster.command("status"), "the status")


def test_status_warns_before_the_room_is_full_and_the_refusal_says_what_to_send(start_cluster):
    cluster = start_cluster()

    def make(number):
        cluster.ask(f"CREATE VIEW long_{number} AS SELECT 1 AS n /* {'x' * 60_000} */ WHERE true")

    fitting = (32 << 20) // 60_330
    for number in range(fitting):
        make(number)
        cluster.ask(f"DROP VIEW long_{number}")
        if number == fitting * 2 // 3:
            eventually(lambda: "run PURGE TEXTS" in cluster.command("status"), "the warning")
    make("a")
    make("b")
    error = refused(cluster.ask, "DROP VIEW long_a")
    assert (error.code, "AS OF" in error.message, "PURGE TEXTS" in error.message) == ("too_large", True, True)
    assert cluster.rows("SELECT n FROM long_a") == [[1]]
    assert len(texts(cluster, "long_0")) == 1
    cluster.ask(cluster.dated("DROP VIEW long_a"))
    cluster.ask(cluster.dated("PURGE TEXTS"))
    cluster.ask("DROP VIEW long_b")
    assert [name for name, *_ in cluster.rows("SHOW TEXTS")] == ["long_b"]
