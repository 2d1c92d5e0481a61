# 1653. Before an upgrade is activated, refused appends are among the given-up rows

**Limit.** An independent tester of the operator's tools found it with `bad_rows` in a run of random faults, and repeated it with `stale_sequence`.

**Cause.** A writer stores the pieces first, and the catalog refuses them afterwards. It then disowns them ([bug 1058](1058-refused-appends-restored.md)), but version 2 has no message for that. A search takes every loose piece.

**First fix.** Until version 3 was active, a writer asked the catalog before it stores anything if it foresees a refusal: a row is behind the horizon that it knows, or it has seen the producer reach that sequence.

Three ways to mend the rest were considered, and none was built. Disowning needs a message that version 2 must not send. Answering `no_quorum` would have clients repeat a refused append for ever.
Asking first for every append would double the commits during an upgrade, and still leave a race.

**Fix.** An older cluster is now [migrated](../migration.md) before it takes an append, so every writer disowns what is refused. The foreseeing is deleted.

**The limit.** If a binary that acted as version 2 wrote the lost end, an append that it refused is among the rows that `recover` keeps. Let one history refuse sequence 6 because 7 came first, and another commit 6 and then 7.
The pieces are stored before the verdict, and only the lost entries had that. So the disks are the same, and to drop the pieces would lose an acknowledged append in the second history. They are kept.

**An attempt to refute it.** A second reader tried to tell them by the members' disks. A sealed fragment lists its appends, and so shows a commit. But the lack of one shows no refusal, since a committed append is a loose piece too until its stripe is sealed, and version 2 stored no receipt. The limit stands.

**Tests.** `test_an_append_that_was_refused_is_not_given_up`, and for the limit `test_an_append_that_version_2_stored_is_kept_since_no_disk_says_that_it_was_refused`, in `golden/test_recover_soon_after_an_upgrade.py`. The second runs only if `SHARDCOUNT_VERSION_3` names the binary of 80fad5c5.
