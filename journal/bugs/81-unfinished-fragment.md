# 81. A half-written fragment outlived its table

**Fixed.**

After a crash while sealing, `fragments/unfinished` stayed until that peer next sealed, whatever had expired or been dropped (simulation seed 910099 with `--alter`).

Only a failed write removed it. Now a start does too, and so does any other failure of publishing. A fragment whose removal failed was forgotten in the same way, and is now tried again.

It costs nothing.

Test: `test_unfinished_fragment.py`.

**Attacked.** Peers were killed at their renames and syncs in [the storms](../deleting.md#storms), and mended fragments at their caps. After the second and a `DROP TABLE`, no unfinished file was left.
