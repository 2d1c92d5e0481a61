# 58. Repair never starts once over half of a cell is off

**Fixed.**

**How it showed.** Of 34 peers, 18 were drained and switched off. A member died, and was never replaced.

**Cause.** A detector that hears fewer than half of those marked up takes itself for cut off. Only a detector marks peers down, so that never ended.

**Fix.** After ten such rounds a detector that hears at least ten peers, enough to rebuild from, believes what it sees. It still needs the catalog for every step.

**Cost.** If a cell is split and both sides reach the voters, the smaller side's detector now acts too, after 20 s. All that a detector proposes is safe coming from anyone.

**Tests.** `test_repair_never_starts.py::test_after_drained_peers_were_switched_off`, and `the_loss_of_most_of_a_cell_is_believed_in_the_end`.

**Attacked.** Run on 34 peers, of which 18 were drained and frozen. A member died, and the other 15 restarted in turn, one every 2 s. With a grace of 20 s it was replaced after 37.
