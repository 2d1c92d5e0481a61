# 2321. Many lost stripes keep the older ones of their group from moving

**Limit.** It takes more than four lost disks. If five members of a group go back to old copies, its newer stripes are lost and its older ones are sound. When the group next loses a member, the lost stripes begin to move first, and never arrive.
Once they are more than half of the cell's share of moves, no other stripe of that group begins. That is over 256 stripes with 64 cells, and over 1,024 with up to 16. The sound ones can still be read, and `stripes.degraded` counts them.

**Why.** The catalog does not know that a stripe is lost, so it cannot tell such a move from a slow one. [A time limit was weighed](../budget-of-moves.md#the-budget). Without any bound, stuck moves can fill the voters' memory.

**What to do.** Bring the missing member back, if need be on an empty disk. It refills its slot, which takes no move.

This was found by reading the code, and has not been staged.
