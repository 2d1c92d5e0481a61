"""Bug 1521. `shardcount sql` runs a script that begins with a byte order mark."""


def test_only_the_mark_at_the_start_is_dropped(cluster):
    cluster.command("sql", input="\ufeff-- names\r\nCREATE LOOKUP TABLE names (name VARCHAR);\r\nINSERT INTO names VALUES ('\ufeffa');\r\n")
    assert cluster.rows("SELECT name FROM names") == [["\ufeffa"]]
