# 3204. After `recover`, purged stripes kept mirrors and moves pending

**Partly fixed.** The simulation found it, at seeds 18 and 137 of `--alter`. No row is lost, and no answer is wrong. It has not been shown on real peers.

**How it showed.** Two stripes had expired in the lost end, and so many members had deleted them that 6 to 8 fragments were left. The recovery repeated the purge. But the search had met rows that it could not restore, so the stripes stayed listed until an operator would end it.
In one seed 73 mirrors stayed `pending`, and in the other the two stripes stayed `moving`.

**Cause.** Only the count of lacking fragments knew that such a stripe has no rows.

**Fix.** `View::is_only_searched` says so. Such a stripe gets no mirrors, and status does not count its move.

**What is left.** The move itself is still begun, and cannot end. Its new members keep trying, and the cell is not balanced, until the search ends. Not beginning it would make every drain of such a member wait, and was not tried.

**Meanwhile.** End the search with `PURGE TRASH`, once you have restored what you need.

**Test.** Those two seeds, in `every_promise_holds_while_the_table_is_altered`. None shows what is left.
