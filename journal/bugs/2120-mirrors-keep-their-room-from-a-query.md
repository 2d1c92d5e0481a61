# 2120. Mirrors kept their room from a query

**Fixed.**

A query that goes by ranges may keep its groups in half of a disk's free room. Mirrors take up to half of that room too, and gave way only to the store's own writes.
So on a disk with 8 MiB of room, a query whose groups took under 3 was answered with `--mirrors 0`, and otherwise got `too_large`: "a peer's free disk, which is 4 MiB".

A spill file now counts the mirrors' bytes as room, and has them give way before it writes, as an append does.

`ranges/test_ranges_beside_mirrors.py` shows it.
