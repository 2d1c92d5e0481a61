# 1780. `restore` takes a directory that was not put back for a copy

**Fixed.** Found by the author of `restore`, by running it for a voter whose directory was neither put back nor emptied. The restored table then got `range_unavailable`.

**Cause.** Such a directory is bit for bit a copy from a later moment. The command lets it into the new [incarnation](../incarnations.md), where its log is the best, so the voters go on from the history that was to be abandoned.
That log's later drops and purges then apply to the directories too. A peer for which the command is not run does no such harm.

**Fix.** What was committed before the backup was on nine voters, and is in five logs if four copies are missing. What came later is in four at most. So until a peer has seen the restored catalog work, it counts every log as ending where the
fifth best does (`consensus::seat::restored`). That holds for copies of running peers too, for all that was committed before the first of them was taken.
A peer that has seen it work does the same if five others have not. Otherwise one that a second restore with the same number had left out kept its own log, and won the election in one run of two.
A later list of voters may have spread by then. `consensus::seat::abandoned` finds it missing from that log, and the peers go back from it.

**Cost.** If the best log is on under five voters, and over four are silent or empty, the voters wait for more of them, where they used to go on. A peer that kept its directory keeps its list of revoked peers too.

**Tests.** `recovery/test_restore_with_later_directories.py`, and those of `consensus::seat::restored`.
