# 1630. A former member deleted given-up rows that it had yet to copy

**Fixed.** An independent checker's seeds showed it ([1602](1602-seeds-that-do-not-finish.md)), and then real processes did. The trash listed the rows, but under ten fragments of them were ever made.

**Cause.** Each holder of a stripe's given-up tail makes its fragment of the salvaged stripe from its files of the kept one. Those were spared while the search went on, and afterwards if the kept stripe had been deleted, but not if it had moved away.
So the find itself let a drained member delete them. In the simulation nothing lingers, and the deletion won the race. With the default settings the copy must be held up for five minutes, as by a full disk.

**Fix.** A peer with a seat in the salvaged stripe deletes the kept fragment only once it holds its copy (`has_yet_to_copy`). The catalog keeps a tail for as long as its copy, so waiting for that to go would have kept the file for good.

**Cost.** A disk that is too full for the copy keeps the old fragment too, until the salvaged stripe moves off it or is purged.

**Tests.** The first of `tests/recovery/test_tails_on_former_members.py`, and `a_former_member_keeps_given_up_rows_until_it_has_room_to_copy_them` in the simulation.
A first form of the former passed without the fix. Its five drained members had sealed the tail, so their successors probably got it with the kept rows. They now have it in pieces.
The planted bug `move-discards-before-the-copy` needs seeds 113 or 117 to be sure of being caught, and `tests/plant.py` has not been run with it.
