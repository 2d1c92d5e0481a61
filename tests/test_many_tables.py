"""The tables' definitions are bounded, since every peer holds them all, and gets them in one message."""
from concurrent.futures import ThreadPoolExecutor

from cluster import Refused, eventually


def test_tables_and_columns_are_refused_once_there_is_no_room_for_their_definitions(start_cluster):
    cluster = start_cluster()

    def fits(sql):
        def attempt():
            try:
                return cluster.ask(sql) and "done"
            except Refused as error:
                if error.code != "too_large":
                    raise
                return "full"

        return eventually(attempt, "an outcome") == "done"

    def create(name, width):
        return fits(f"CREATE LOOKUP TABLE IF NOT EXISTS {name} ({', '.join(f'c{n:062} INT' for n in range(width))})")

    assert create("narrow", 1)
    with ThreadPoolExecutor(8) as pool:
        made = list(pool.map(lambda n: create(f"wide_{n}", 512), range(350)))
    assert 330 < sum(made) < 350
    # Less is left than a table of 512 columns takes. These take nearly all of that.
    for width in 256, 128, 64, 32, 16, 8, 4, 2, 1:
        create(f"rest_{width}", width)
    add = lambda n: fits(f"ALTER TABLE narrow ADD COLUMN IF NOT EXISTS d{n:062} INT")
    assert not all(map(add, range(8)))
    assert create("narrow", 1)
    assert fits(f"DROP TABLE IF EXISTS wide_{made.index(True)} PURGE")
    assert add(8) and create("another", 256)
