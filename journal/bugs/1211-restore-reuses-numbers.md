# 1211. After a restore, a snapshot has another answer, and a table's id names another table

**Fixed.** Found by an independent tester who recorded clients while the operator worked. A snapshot that had answered 20 answered 18,000, and an append with a former table's id was stored in the new one.

**Cause.** Only `recover` made snapshots and ids leap. A restored cluster went on counting where its backup ended.

**Fix.** After every blackout the numbers that clients see, and the ids of new tables, [leap ahead by the clock](../restores.md). The log itself does not. To leap that had been tried first, and could destroy the catalog.

They also leap when an upgrade from version 2 is finalized, so no number that version 3 gives out is used again, whichever backup is restored.

**Cost.** After its first blackout or its upgrade a cluster's snapshots and new ids have 14 digits. Each blackout adds an entry to the log, and 16 bytes to every view. A change is answered only once its peer's view has it.

**Attacked.** A second tester found that a ticket from an abandoned `recover` lay in the future, and was taken for a fresh one. Any ticket from the future is now refused, and so is a `recovered_at` that a restore has undone.

**Tried: a leap before `finalize`.** We built the program without the floor's condition in `State::may_leap_after`, and ran it on the golden cluster of version 2. The open test then passed.
But a voter that was put back to 5a180357's binary no longer started, and asked for the program that wrote its files. Any blackout would so end the way back, which is promised until `finalize`. With the unchanged program that voter came back and answered. The change was undone.

**Why no numbering mends it.** A backup from before `finalize` admits version 2's binary, which takes and gives each number as a place in the log.
If the restored peers run that binary, no code of ours runs, on bytes from before the abandoned history. We ran that: a snapshot of today's program that had a sum of 100 answered 150,000.
For numbers that version 2 gave out, and then gives out again, no fix is possible. And one peer of version 2 is enough to take an old number for its place, whatever the other peers do with numbers.

So only the log itself could leap, and only where our program leads the restored cluster. Version 2 follows one kind of leap, that of `recover`. A restore looks like a blackout, so each blackout would have to fail all loads and hold expiry.
That has not been built. [A leap of our own](../restores.md) destroyed the catalog.

**The rest.** Numbers that version 2 had given out were used again after a restore, until the upgrade was finalized. All of the above assumed that the way back to version 2 stays open. It no longer does: such a backup is [migrated](../migration.md) before it serves,
and the numbers leap from the first place after its log. A backup that is started with an older binary is still served by that binary's rules.

**Tests.** `recovery/test_ids_after_a_restore.py`, `golden/test_restored_backup_of_version_2.py`, and those of `records::numbering`.
