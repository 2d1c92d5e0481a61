# 50. A Parquet file deadlocked its reader, and blocked all compressed appends

**Fixed.**

The child's complaint quoted a column's name of 70,000 bytes, and filled the pipe for its errors. The peer read that pipe only after the rows, and held the one
turn to unpack meanwhile. A child that waits uses no processor time, so its limit never ended it.

The peer now reads both pipes together, to their ends, and gives up on a child after two minutes.

**Cost.** None.

**Tests.** The tests of a long error in `test_costly_bodies.py` and `test_hostile_appends.py`.

**Attacked.** Read only. Nothing found.
