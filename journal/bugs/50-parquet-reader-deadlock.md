# 50. A Parquet file deadlocked its reader, and blocked all compressed appends

**Fixed.**

The child's complaint quoted a column's name of 70,000 bytes, and filled the pipe for its errors. The peer read that pipe only after the rows, and held the one
turn to unpack meanwhile. A child that waits uses no processor time, so its limit never ended it.

The peer now reads both pipes together, to their ends, and gives up on a child after two minutes.

**Cost.** None.

**Tests.** The tests of a long error in `test_costly_bodies.py` and `test_hostile_appends.py`.

**Attacked.** 248 files: names of up to 8 MiB, 20,000 columns, 60 MiB of noise, and random damage to the first page and the footer, half of that with a name of 200,000 bytes. One was stored, with
the right count and sums, and the others were refused. None took over 1.4 s, and the peer took a sound file afterwards.
