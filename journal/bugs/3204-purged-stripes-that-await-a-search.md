# 3204. After `recover`, purged stripes kept mirrors and moves pending

**Fixed.** The simulation found it, at seeds 18 and 137 of `--alter`. No row is lost, and no answer is wrong. It has not been shown on real peers.

**How it showed.** Two stripes had expired in the lost end, and so many members had deleted them that 6 to 8 fragments were left. The recovery repeated the purge. But the search had met rows that it could not restore, so the stripes stayed listed until an operator would end it.
In one seed 73 mirrors stayed `pending`, and in the other the two stripes stayed `moving`.

**Cause.** Only the count of lacking fragments knew that such a stripe has no rows.

**Fix.** `View::is_only_searched` says so. Such a stripe gets no mirrors, and status does not count its move.

Its move still cannot end, and the cell was not balanced for as long as the search lasted. Rebalancing now neither moves such a stripe, nor waits for its move or for the group that only it keeps.
Repair and drains still begin the move: with ten fragments left it ends, and takes the member's part along.

**Cost.** The new members keep trying until the search ends, and the move takes one place of the budget.

**Tests.** Those two seeds, in `every_promise_holds_while_the_table_is_altered`, and `no_rebalancing_waits_for_the_move_of_a_purged_stripe`.
