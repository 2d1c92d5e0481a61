"""Views, through real clients. PostgreSQL is given the same statements, and must do the same."""
import subprocess

import psycopg
import pytest
import sqlalchemy

from analyst import PSQL, log_in, psql, sqlstate, url
from cluster import eventually, refused
from conftest import running
from postgres_oracle import postgres  # noqa: F401
from relational.tables import Twins
from test_rollups import await_rollups

VIEWS = [
    "CREATE VIEW video AS SELECT *, bytes * 8 AS bits FROM flows WHERE app = 'video'",
    """CREATE VIEW named (place, "It's") AS -- é, and a comment
       SELECT site, app, bytes FROM flows LEFT JOIN switches USING (switch_id);""",
    "CREATE VIEW totals AS SELECT place, count(*) AS n, max(bytes) AS most FROM named GROUP BY 1",
    "CREATE VIEW busiest AS WITH flows AS (SELECT * FROM totals) SELECT place FROM flows ORDER BY most DESC, 1 LIMIT 2",
    "CREATE VIEW north AS SELECT switch_id FROM switches WHERE site = 'site-1'",
]


@pytest.fixture(scope="module")
def cluster(binary, tmp_path_factory):
    with running(binary, tmp_path_factory.mktemp("views"), flags=["--stripe-rows", 3000]) as started:
        yield started


@pytest.fixture(scope="module")
def twins(cluster, postgres):
    with postgres.connect() as oracle:
        twins = Twins(cluster, oracle)
        rows = [(row % 11, ["web", "video", None][row % 3], row * 7 % 1000, row) for row in range(3000)]
        twins.create("flows", {"switch_id": "INT", "app": "VARCHAR", "bytes": "BIGINT", "serial": "INT"}, rows)
        twins.create("switches", {"switch_id": "INT", "site": "VARCHAR"}, [(id, f"site-{id % 4}") for id in range(9)], "LOOKUP TABLE")
        for view in VIEWS:
            cluster.ask(view)
            oracle.execute(view)
        yield twins


@pytest.mark.parametrize("sql", [
    "SELECT switch_id, sum(bits) FROM video WHERE bytes > 10 GROUP BY 1",
    """SELECT "It's", v.place, sum(bytes) FROM public.named AS v GROUP BY 1, 2""",
    "SELECT * FROM totals",
    "SELECT * FROM totals a JOIN totals AS b (other) ON a.n > b.n",
    "SELECT * FROM busiest",
    "SELECT count(*) FROM video JOIN north USING (switch_id)",
    "SELECT count(*) FROM flows WHERE switch_id IN (SELECT * FROM north)",
    "SELECT count(*) FROM video v WHERE NOT EXISTS (SELECT 1 FROM north WHERE north.switch_id = v.switch_id)",
    # A view sees none of the names of the query that reads it, and a CTE hides a view.
    "WITH named AS (SELECT 1 AS one), switches AS (SELECT 2) SELECT * FROM totals, named",
    "SELECT site, (SELECT n FROM totals WHERE place = site) FROM switches",
    "SELECT table_name, table_type FROM information_schema.tables WHERE table_schema = 'public'",
    "SELECT table_name, table_catalog IS NULL FROM information_schema.views WHERE table_schema = 'public'",
    "SELECT viewname FROM pg_views WHERE schemaname = 'public'",
    "SELECT tablename FROM pg_tables WHERE schemaname = 'public'",
    "SELECT table_name, column_name, ordinal_position, data_type FROM information_schema.columns WHERE table_schema = 'public'",
    "SELECT relkind::text AS kind, oid::regclass::text AS name FROM pg_class WHERE oid = 'totals'::regclass",
])
def test_the_answer_is_postgresqls(twins, sql):
    assert twins.check(sql)


@pytest.mark.parametrize("sql", ["SELECT * FROM video", "SELECT bytes FROM named LIMIT 1", "SELECT DISTINCT * FROM video"])
def test_a_view_gives_no_raw_rows(twins, sql):
    assert refused(twins.cluster.ask, sql).code == "raw_rows"


def test_a_rollup_serves_a_view(twins):
    twins.cluster.ask("CREATE ROLLUP by_switch AS SELECT switch_id, app, sum(bytes) FROM flows GROUP BY 1, 2")
    await_rollups(twins.cluster)
    sql = """SELECT place, sum(bytes) FROM named WHERE "It's" = 'web' GROUP BY 1"""
    twins.check(sql)
    assert twins.cluster.ask(sql)["stats"]["rows_by_route"]["coded"] == 3000


def test_psql_lists_and_describes_them_as_it_does_postgresqls(twins, postgres):
    script = "\\dv\n\\dt\n\\d\n\\d named\n\\d totals\n"
    theirs = subprocess.run([PSQL, "-XA", "-h", postgres.directory, "-U", "oracle", "postgres"], input=script, text=True,
                            stdout=subprocess.PIPE, stderr=subprocess.STDOUT).stdout
    assert "public|totals|view" in theirs
    assert psql(twins.cluster, script, "-A") == theirs.replace("oracle", "admin")
    more = psql(twins.cluster, "\\dv+\n\\d+ named\n\\sv north\n", "-A")
    assert "ERROR" not in more and "-- é, and a comment" in more and "SELECT switch_id FROM switches WHERE site = 'site-1'" in more


def test_sqlalchemy_reflects_them(twins):
    engine = sqlalchemy.create_engine(url(twins.cluster, scheme="postgresql+psycopg"))
    inspector = sqlalchemy.inspect(engine)
    assert sorted(inspector.get_view_names()) == ["busiest", "named", "north", "totals", "video"]
    assert inspector.get_view_definition("north") == "SELECT switch_id FROM switches WHERE site = 'site-1';"
    totals = sqlalchemy.Table("totals", sqlalchemy.MetaData(), autoload_with=engine)
    with engine.connect() as connection:
        most = connection.scalar(sqlalchemy.select(totals.c.most).where(totals.c.place == "site-1"))
    assert (most,) == twins.postgres.execute("SELECT most FROM totals WHERE place = 'site-1'").fetchone()
    engine.dispose()


def outcome(session, sql):
    try:
        cursor = session.execute(sql)
    except psycopg.Error as error:
        return error.sqlstate if error.sqlstate in ("42P07", "42P01", "2BP01", "42703") else "refused"
    return cursor.fetchall() if cursor.description else cursor.statusmessage


def test_creating_replacing_and_dropping_go_as_in_postgresql(twins):
    script = """
        CREATE TABLE t (a INT, b INT); CREATE VIEW v AS SELECT count(*) AS n FROM t; CREATE VIEW w AS SELECT * FROM v
        CREATE VIEW v AS SELECT 1; CREATE VIEW t AS SELECT 1; CREATE TABLE v (a INT, b INT)
        CREATE VIEW x AS SELECT * FROM nowhere; CREATE VIEW x AS SELECT c FROM t; CREATE VIEW x AS SELECT a, a FROM t
        CREATE VIEW x (a, b) AS SELECT 1; CREATE VIEW x AS DROP TABLE t
        CREATE OR REPLACE VIEW v AS SELECT count(*) AS m FROM t; CREATE OR REPLACE VIEW v AS SELECT 'text' AS n
        CREATE OR REPLACE VIEW v AS SELECT count(*) + 5 AS n, max(a) AS most FROM t; SELECT * FROM v; SELECT * FROM w
        DROP TABLE t; DROP VIEW v RESTRICT; DROP TABLE v; DROP VIEW t; DROP VIEW x; DROP VIEW IF EXISTS x
        DROP TABLE t CASCADE; SELECT * FROM w
        CREATE TABLE t (a INT, b INT); CREATE OR REPLACE VIEW v AS SELECT count(*) AS n FROM t; CREATE VIEW w AS SELECT n FROM v
        CREATE OR REPLACE VIEW v AS SELECT 7::BIGINT AS n; DROP TABLE t; SELECT * FROM w; DROP VIEW v CASCADE; DROP VIEW w"""
    for turn, sql in enumerate(script.strip().replace("\n", ";").split(";")):
        with log_in(twins.cluster, peer=turn % 14) as session:
            assert outcome(session, sql) == outcome(twins.postgres, sql), sql


def test_what_else_is_refused(twins):
    with log_in(twins.cluster) as session:
        assert sqlstate(session, "CREATE OR REPLACE VIEW north AS SELECT switch_id FROM north") == "42601"
        assert sqlstate(session, "CREATE OR REPLACE VIEW totals AS SELECT place, 1 AS n, 1 AS most FROM busiest") == "42601"
        assert sqlstate(session, "CREATE OR REPLACE VIEW flows AS SELECT 1") == "42P07"
        assert sqlstate(session, "CREATE VIEW x AS SELECT count(*) FROM flows a, flows b") == "0A000"
        assert sqlstate(session, "CREATE VIEW x AS SELECT count(*) FROM flows WHERE app = %s", ["web"]) == "42601"
    reader = twins.cluster.request("/v1/tokens", '{"name": "reader", "role": "read"}')["token"]
    assert refused(twins.cluster.ask, "DROP VIEW busiest", token=reader).code == "forbidden"
    assert refused(twins.cluster.ask, "CREATE VIEW x AS SELECT 1", token=reader).code == "forbidden"


def test_views_that_are_too_deep_too_wide_or_too_long_are_refused(twins):
    def grow(select):
        twins.cluster.ask("CREATE VIEW v0 AS SELECT 1 AS n")
        error = refused(lambda: [twins.cluster.ask(f"CREATE VIEW v{n + 1} AS {select.replace('@', f'v{n}')}") for n in range(200)])
        twins.cluster.ask("DROP VIEW v0 CASCADE")
        return error.code

    assert grow("SELECT (SELECT (SELECT (SELECT (SELECT n FROM @)))) AS n") == "too_large"
    assert grow("SELECT a.n FROM @ a, @ b") == "too_large"
    assert grow(f"SELECT n FROM v0 /* {'.' * 50_000} */") == "too_large"


def test_a_view_outlives_a_blackout_and_reads_old_snapshots(start_cluster):
    cluster = start_cluster()
    cluster.ask("CREATE TABLE t (a INT, b INT)")
    first = cluster.deliver("t", "a,b\n1,2\n")["snapshot"]
    cluster.deliver("t", "a,b\n10,20\n")
    cluster.ask("CREATE VIEW v AS SELECT sum(a + b) FROM t")
    cluster.kill(*range(14))
    cluster.restart(*range(4, 14), wait=False)
    assert eventually(lambda: cluster.rows("SELECT * FROM v"), "an answer") == [[33]]
    assert eventually(lambda: cluster.rows("SELECT * FROM v", snapshot=first), "an answer") == [[3]]


def test_a_column_that_is_added_later_is_hidden_from_older_views(twins):
    twins.create("early", {"a": "INT", "b": "INT"}, [(1, 2), (1, 3)])
    twins.create("late", {"c": "INT"}, [(1,)], "LOOKUP TABLE")
    for sql in ["CREATE VIEW pairs AS SELECT * FROM early JOIN late ON a = c", "SELECT * FROM late",
                "ALTER TABLE early ADD COLUMN c VARCHAR", "ALTER TABLE late ADD COLUMN a TIMESTAMP"]:
        twins.cluster.ask(sql, peer=0)
        twins.postgres.execute(sql)
    twins.check("SELECT c, sum(b) FROM pairs GROUP BY 1")
    assert twins.cluster.rows("SELECT * FROM late", peer=0) == [[1, None]]
    assert refused(twins.cluster.ask, "ALTER TABLE late SET (retention = '1 day')").code == "bad_sql"
    for side in (twins.cluster.ask, twins.postgres.execute):
        side("DROP TABLE early CASCADE")
    twins.drop("late")
