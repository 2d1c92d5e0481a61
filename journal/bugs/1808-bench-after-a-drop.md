# 1808. `bench` could not load a cluster whose tables of an earlier run had been dropped

**Fixed.** An independent tester dropped `traffic` and `errors`, deleted the ledger, and ran `bench --cluster` again. Its appends got `stale_sequence`.

**Cause.** Its producers count from 1 and sent no `table_id`, so they passed for [late copies](1057-late-requests-store-rows-twice.md).

**Fix.** After that refusal it asks for the table's id, and sends it from then on. It does not ask beforehand, so the usual run makes the same requests as it did.

**Test.** `late/test_commands_run_twice.py`.
