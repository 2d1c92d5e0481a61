"""A command's producers have the same names and sequences in each run, though its tables were dropped between."""


def test_bench_loads_again_after_its_tables_are_dropped(cluster):
    loaded = []
    for _ in range(2):
        cluster.command("bench", "--seed", "1", "--rows", "5k", "--queries", "0")
        loaded.append(cluster.rows("SELECT count(*) FROM traffic")[0][0])
        for table in "traffic", "errors":
            cluster.ask(f"DROP TABLE {table} CASCADE")
        (cluster.directory / "bench.ledger").unlink()
    assert loaded[0] == loaded[1] > 4000
