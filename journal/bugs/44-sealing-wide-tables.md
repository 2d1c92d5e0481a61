# 44. Sealing a wide table took all members past their limit, at every restart

**Fixed.**

A stripe closed at 250,000 rows however many columns they had. With 512 doubles a fragment had 100 MB, and sealing and repair hold several copies of one.

The catalog now also closes a stripe before its lines times its columns pass 2^20, which is 8 MiB of doubles in a fragment. An append that is larger by itself is
a stripe by itself, and the limit on its rows' size bounds that.

**Cost.** A table of over 41 columns has more and smaller stripes: with 512 columns, one for 20,000 rows. A raised `--stripe-rows` meets this limit with fewer columns.

**Tests.** `test_memory_of_sealing.py`, and the one of sealing in `test_hostile_appends.py`.

**Attacked.** Two tables were widened to 300 columns by `ADD COLUMN` while a stripe was open: one of strings, and one of doubles of all magnitudes with NULLs. Each took 150 appends, and
then a peer was emptied and began to rebuild. Under a limit of 80 MiB, the most that a peer had was 71 and 79.
