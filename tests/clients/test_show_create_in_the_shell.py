"""Bug 2560. `shardcount sql` prints a definition as a script, and still escapes the line ends of stored text."""


def printed(cluster, sql):
    """Without the last line, which gives the snapshot."""
    return "".join(cluster.command("sql", sql).splitlines(keepends=True)[:-1])


def test_what_is_printed_makes_the_same_table_again(cluster):
    cluster.ask("CREATE TABLE hits (ts TIMESTAMP, page VARCHAR, region VARCHAR, status INT, bytes BIGINT)")
    definition = cluster.rows("SHOW CREATE TABLE hits")
    script = printed(cluster, "show create table hits")
    assert "\n" in definition[0][0]
    assert script == "".join(f"{statement}\n" for statement, in definition)
    cluster.command("sql", input=f"DROP TABLE hits PURGE;\n{script}")
    assert cluster.rows("SHOW CREATE TABLE hits") == definition


def test_a_stored_line_end_makes_no_row_of_its_own(cluster):
    assert printed(cluster, "SELECT 'a' || chr(10) || 'b' AS statement").splitlines()[2:] == [" a\\nb"]
