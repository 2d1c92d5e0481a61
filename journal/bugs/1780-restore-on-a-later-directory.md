# 1780. `restore` takes a directory that was not put back for a copy

**Open.** Found by the author of `restore`, by running it for a voter whose directory was neither put back nor emptied. The restored table then got `range_unavailable`.

**Cause.** Such a directory is bit for bit a copy from a later moment. The command lets it into the new [incarnation](../incarnations.md), where its log is the best, so the voters go on from the history that was to be abandoned.
That log's later drops and purges then apply to the directories too. A peer for which the command is not run does no such harm.

**What would end it.** A copy that names its backup, so that `restore` can set any other history aside. A copy that is made with `cp` has no name.
The voters could also keep only what five of their logs have. But that needs a step before any list of voters has spread, and fails for copies of running peers. It was not built.

**Meanwhile.** Empty each directory that gets no copy, before `restore`. Afterwards, put all copies back again, and run `restore` with a higher number.

**Tests.** `recovery/test_restore_command.py::test_a_voter_that_was_not_put_back_and_had_the_command_takes_nothing_from_the_copies`.
