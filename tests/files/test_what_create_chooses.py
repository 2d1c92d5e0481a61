"""`load --create` prints all that was chosen for its table, and keeps a column of JSON that has words for missing numbers."""
ROWS = '{"ts": "2027-01-04 09:00:00", "site": "a", "ms": 12}\n{"site": "b", "ms": "-"}\n{"site": "c", "ms": 14}\n'


def test_it_prints_the_families_and_rollups(cluster, tmp_path):
    (path := tmp_path / "rows.csv").write_text("ts,site,bytes\n2027-01-04 09:00:00,a,1\n")
    said = cluster.command("load", 'Odd "name"', path, "--create")
    statements = [row[0] for row in cluster.rows('SHOW CREATE TABLE "Odd ""name"""')]
    assert "FAMILY" in said and all(statement in said for statement in statements)


def test_a_dash_among_numbers_makes_a_column_of_text(cluster, tmp_path):
    (path := tmp_path / "rows.ndjson").write_text(ROWS)
    cluster.command("load", "dashes", path, "--create")
    assert cluster.rows("SELECT count(ms), sum(nullif(ms, '-')::INT) FROM dashes") == [[3, 26]]
    path.write_text(ROWS.replace('"-"', '"l3"'))
    assert "line 2, column ms" in cluster.command("load", "slips", path, "--create", ok=False)
