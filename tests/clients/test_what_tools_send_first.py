"""The forms of statement with which Npgsql, Power BI, Metabase, DBeaver and Sequelize connect and list tables get PostgreSQL's answers."""
import pytest

from analyst import log_in
from cluster import refused
from postgres_oracle import postgres  # noqa: F401

SENT = "16, 20, 21, 23, 25, 700, 701, 869, 1043, 1082, 1083, 1114, 1184, 1186, 1700"
QUALIFIED = """'"' || schemaname || '"."' || replace(tablename, '"', '""') || '"'"""


@pytest.fixture(scope="module")
def both(cluster, postgres):
    with postgres.connect() as oracle, log_in(cluster) as session:
        for server in (session, oracle):
            server.execute("CREATE TABLE hits (ts TIMESTAMP NOT NULL, n INT, format VARCHAR)")
            server.execute('CREATE TABLE "Odd ""one""" (a INT, b INT)')
        yield session, oracle


@pytest.mark.parametrize("sql", [
    # Npgsql, and an older one in Power BI.
    "SELECT t.oid, t.typname, f.proname, e.typname, g.proname, (SELECT rngtypid FROM pg_range WHERE rngmultitypid = t.oid) FROM pg_type t "
    "LEFT JOIN pg_proc f ON f.oid = t.typreceive LEFT JOIN pg_type e ON e.oid = t.typelem LEFT JOIN pg_proc AS g ON g.oid = e.typreceive "
    f"WHERE t.oid IN ({SENT}) OR e.oid IN ({SENT}) AND t.oid = e.typarray ORDER BY 1",
    "SELECT typname, pg_proc.proname, typcategory, typlen FROM pg_type JOIN pg_proc ON pg_proc.oid = typreceive WHERE pg_type.oid IN (25, 1009) ORDER BY 1",
    "SELECT character_set_name FROM INFORMATION_SCHEMA.character_sets",
    "SELECT k.column_name, r.unique_constraint_name FROM (SELECT DISTINCT constraint_name, unique_constraint_name FROM "
    "information_schema.referential_constraints) r JOIN information_schema.key_column_usage k ON k.constraint_name = r.constraint_name",
    # DBeaver.
    "SELECT reset_val FROM pg_settings WHERE name = 'search_path'",
    "SELECT nspname FROM pg_namespace s LEFT JOIN pg_description ON objoid = s.oid AND classoid = 'pg_namespace'::regclass WHERE nspname = 'public'",
    "SELECT relname, pg_catalog.pg_get_partkeydef(oid) FROM pg_class WHERE relname = 'hits'",
    "SELECT attname, objid FROM pg_attribute LEFT JOIN pg_depend ON refobjid = attrelid AND refobjsubid = attnum AND classid = refclassid "
    "AND deptype = 'i' WHERE attrelid = 'hits'::regclass AND attnum > 0 ORDER BY attnum",
    "SELECT i.*, i.indkey, pg_stat_get_numscans(i.indexrelid) FROM pg_class c JOIN pg_index i ON i.indrelid = c.oid WHERE relname = 'hits' ORDER BY i.indnatts",
    "SELECT description FROM pg_roles r LEFT JOIN pg_shdescription d ON d.objoid = r.oid WHERE r.oid = 10",
    # Metabase.
    f"SELECT tablename, has_any_column_privilege(current_user, {QUALIFIED}, 'select'), has_table_privilege({QUALIFIED}, 'update, SELECT') "
    "FROM pg_tables WHERE schemaname = 'public' AND has_schema_privilege(current_user, schemaname, 'usage') ORDER BY 1",
    "SELECT c.relname, nullif(s.n_live_tup, 0) FROM pg_class c LEFT JOIN pg_stat_user_tables s ON s.relname = c.relname WHERE c.relname = 'hits'",
    "SELECT format('\"%s\".\"%s\"', udt_schema, udt_name), is_identity, is_generated, col_description(format('%I.%I', table_schema, table_name)"
    "::regclass::oid, ordinal_position) FROM information_schema.columns WHERE table_name = 'hits' ORDER BY ordinal_position",
    "SELECT format('%I.%I %s%% %s|%s|$1''', 'Ab', 'select', 1.50, true, NULL), format('plain')",
    "SELECT format, format ('%s!', count(*)) FROM hits GROUP BY 1",
    # Sequelize.
    "SELECT udt_name, (SELECT array_agg(enumlabel) FROM pg_type t JOIN pg_enum e ON t.oid = enumtypid WHERE typname = udt_name) "
    "FROM information_schema.columns WHERE table_name = 'hits' ORDER BY ordinal_position",
], ids=lambda sql: sql[:50])
def test_a_question_gets_postgresqls_answer(both, sql):
    ours, theirs = (session.execute(sql).fetchall() for session in both)
    assert ours == theirs


@pytest.mark.parametrize("sql", [
    "SET SESSION AUTHORIZATION DEFAULT", "RESET SESSION AUTHORIZATION", "SET ROLE NONE", "RESET ROLE", "DISCARD SEQUENCES", "DISCARD TEMP",
    "DISCARD PLANS", "UNLISTEN *",
])
def test_a_pool_resets_its_connection(both, sql):
    ours, theirs = (session.execute(sql).statusmessage for session in both)
    assert ours == theirs


def test_the_catalog_claims_only_the_rights_of_every_token_and_no_size(both):
    asked = "has_table_privilege('hits', 'delete'), has_table_privilege('gone', 'select'), pg_total_relation_size('hits')"
    assert both[0].execute(f"SELECT {asked}").fetchone() == (False, None, None)


@pytest.mark.parametrize("call", ["format('%10s', 'a')", "format('%1$s', 'a')", "format('100%')", "format(version() || relname, 1)"])
def test_a_format_that_is_not_read_is_refused(cluster, call):
    assert refused(cluster.ask, f"SELECT {call} FROM pg_class").code == "unsupported"
