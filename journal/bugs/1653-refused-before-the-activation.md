# 1653. Before an upgrade is activated, refused appends are among the given-up rows

**Partly fixed.** An independent tester of the operator's tools found it with `bad_rows` in a run of random faults, and repeated it with `stale_sequence`.

**Cause.** A writer stores the pieces first, and the catalog refuses them afterwards. It then disowns them ([bug 1058](1058-refused-appends-restored.md)), but version 2 has no message for that. A search takes every loose piece.

**Fix.** Until version 3 is active, a writer asks the catalog before it stores anything if it foresees a refusal: a row is behind the horizon that it knows, or it has seen the producer reach that sequence.

Three ways to mend the rest were considered, and none was built. Disowning needs a message that version 2 must not send. Answering `no_quorum` would have clients repeat a refused append for ever.
Asking first for every append would double the commits during an upgrade, and still leave a race.

**Cost.** In that state a writer remembers up to 4,096 producers' sequences, and a refusal for a row's time takes one more read of the catalog.

**What is left.** Before `upgrade activate`, an append that got a 4xx can be among the rows that a `recover` gives up, if its peer could not foresee the refusal, as when its producer had gone on at another peer. **Meanwhile.** Activate soon after the restarts, also after a `recover`. Compare the given-up rows with what was acknowledged.

**Tests.** The last two in `golden/test_recover_soon_after_an_upgrade.py`. One case of the first shows what is left. The second runs only if `SHARDCOUNT_VERSION_2` names the old program.
