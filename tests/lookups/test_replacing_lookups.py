"""A look-up table is replaced at one snapshot. Its views go on, and earlier snapshots keep their answers."""
import json
from concurrent.futures import ThreadPoolExecutor

from cluster import eventually, refused


def body(version, rows=3):
    return "id,site\n" + "".join(f"{n},{version}\n" for n in range(rows))


def new_table(cluster, table):
    cluster.ask("CREATE TABLE IF NOT EXISTS log (ts TIMESTAMP, id INT, bytes INT)")
    cluster.append("log", "id,bytes\n0,1\n1,10\n2,100\n", producer="once", sequence=1)
    cluster.ask(f"CREATE LOOKUP TABLE {table} (id INT NOT NULL, site VARCHAR)")
    cluster.deliver(table, body("first"))


def load(cluster, table, text, *flags, **options):
    return cluster.command("load", table, "-", "--format", "csv", "--replace", *flags, input=text, **options)


def drafted(cluster, table, text):
    draft = cluster.request(f"/v1/tables/{table}/draft", "")
    cluster.deliver(draft["table"], text)
    return draft["id"]


def replace(cluster, table, draft, token=..., **keys):
    return cluster.request(f"/v1/tables/{table}/replace", json.dumps({"draft": draft} | keys), token=token)["snapshot"]


def test_views_follow_and_every_snapshot_keeps_its_answer(cluster):
    new_table(cluster, "sites")
    cluster.ask("CREATE VIEW whole AS SELECT * FROM sites")
    cluster.ask("CREATE VIEW named AS SELECT site, bytes FROM log JOIN sites USING (id)")
    questions = ["SELECT * FROM sites ORDER BY 1", "SELECT * FROM whole ORDER BY 1", "SELECT site, sum(bytes) FROM named GROUP BY 1 ORDER BY 1",
                 "SELECT table_name, column_name FROM information_schema.columns ORDER BY 1, 2"]
    history = []

    def note(by_site):
        snapshot = cluster.ask("SELECT 1")["snapshot"]
        history.append((snapshot, [cluster.rows(sql, snapshot=snapshot) for sql in questions]))
        assert history[-1][1][2] == by_site

    note([["first", 111]])
    assert "sites has all 2 rows" in load(cluster, "sites", body("second", 2))
    note([["second", 11]])
    # The view would be ambiguous if it saw this column.
    cluster.ask("ALTER TABLE sites ADD COLUMN bytes INT")
    cluster.deliver("sites", "id,site,bytes\n2,more,7\n")
    note([["more", 100], ["second", 11]])
    cluster.ask("CREATE OR REPLACE VIEW named AS SELECT upper(site) AS site, log.bytes FROM log JOIN sites USING (id)")
    draft = drafted(cluster, "sites", body("third"))
    note([["MORE", 100], ["SECOND", 11]])
    snapshot = replace(cluster, "sites", draft, rows=3)
    note([["THIRD", 111]])
    assert [cluster.rows("SELECT max(site) FROM sites", snapshot=at) for at in (snapshot - 1, snapshot)] == [[["second"]], [["third"]]]
    for snapshot, answers in history:
        assert [cluster.rows(sql, snapshot=snapshot) for sql in questions] == answers
    assert "views depend on it" in refused(cluster.ask, "DROP TABLE sites").message


def test_a_reader_sees_all_of_one_version(cluster):
    new_table(cluster, "busy")
    with ThreadPoolExecutor() as pool:
        loading = pool.submit(lambda: [load(cluster, "busy", body(f"v{version}"), "--batch-rows", 1) for version in range(6)])
        seen = []
        while not loading.done() or seen[-1:] != ["v5"] and loading.result():
            (site, total), = cluster.rows("SELECT site, sum(bytes) FROM log JOIN busy USING (id) GROUP BY 1")
            assert total == 111
            seen.append(site)
    assert seen == sorted(seen)


def test_a_replacement_that_fails_changes_nothing(cluster):
    new_table(cluster, "kept")
    for text, cause in [(body("bad") + "x,y\n", "line 5"), ("id,site\n", "no rows")]:
        printed = load(cluster, "kept", text, "--batch-rows", 2, ok=False)
        assert "kept is unchanged" in printed and cause in printed and "--resume" not in printed and "are stored" not in printed
    assert "only a look-up table" in load(cluster, "log", "id\n1\n", ok=False)
    earlier, later = drafted(cluster, "kept", body("earlier")), drafted(cluster, "kept", body("later"))
    assert "no draft" in refused(replace, cluster, "kept", earlier).message
    assert "has 3 rows, and not 4" in refused(replace, cluster, "kept", later, rows=4).message
    token = cluster.request("/v1/tokens", json.dumps({"name": "shipper", "role": "append"}))["token"]
    assert refused(replace, cluster, "kept", later, token).code == refused(cluster.request, "/v1/tables/kept/draft", "", token=token).code == "forbidden"
    cluster.ask("ALTER TABLE kept ADD COLUMN more INT")
    assert "another column" in refused(replace, cluster, "kept", later).message
    assert cluster.rows("SELECT site, count(*) FROM kept GROUP BY 1") == [["first", 3]]
    cluster.ask("DROP TABLE kept PURGE")
    assert cluster.rows("SELECT tablename FROM pg_tables WHERE tablename LIKE '%draft%'") == []


def test_a_request_that_comes_again_gets_its_first_reply_and_undoes_nothing(cluster):
    new_table(cluster, "again")
    draft = drafted(cluster, "again", body("second"))
    snapshot = replace(cluster, "again", draft)
    assert replace(cluster, "again", draft) == snapshot
    load(cluster, "again", body("third"))
    assert replace(cluster, "again", draft) == snapshot
    assert cluster.rows("SELECT DISTINCT site FROM again") == [["third"]]
    cluster.ask("UNDROP TABLE again AS before")
    assert cluster.rows("SELECT DISTINCT site FROM before") == [["second"]]


def test_thirty_versions_outlast_the_trash_a_restart_and_four_losses(start_cluster):
    cluster = start_cluster(flags=["--trash-seconds", 1])
    new_table(cluster, "sites")
    snapshots = [replace(cluster, "sites", drafted(cluster, "sites", body(version))) for version in range(33)]
    eventually(lambda: [entry["cause"] for entry in cluster.status()["trash"]] == ["replaced"] * 30, "the oldest versions to be purged")
    cluster.stop()
    cluster.start()
    eventually(lambda: cluster.ask("SELECT 1"), "the catalog")
    cluster.kill(*cluster.most_dispensable(4))
    for version in [2, 17, 32]:
        rows = eventually(lambda at=snapshots[version]: cluster.rows("SELECT site, sum(bytes) FROM log JOIN sites USING (id) GROUP BY 1", snapshot=at), "rows")
        assert rows == [[str(version), 111]]
    error = refused(cluster.ask, "SELECT * FROM sites", snapshot=snapshots[1])
    assert error.code == "unknown_table" and "replaced after this snapshot" in error.message
