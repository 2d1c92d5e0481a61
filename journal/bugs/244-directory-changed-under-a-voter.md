# 244. A voter whose directory was emptied or put back while it ran acknowledged into a deleted file

**Partly fixed.**

**How it showed.** One running voter after another had its directory emptied, or put back from a backup, with a green status in between. After a blackout, rows that had been acknowledged since were gone, or the whole catalog.
Found by a tester of the operator's tools.

**Cause.** The catalog's log was appended to through the open file, and no file was looked at until the next rewrite, up to 10 minutes later.

**Fix.** After each sync the log's writer looks the file up by name. If it is not as it was left, checkpoint and log are written anew from memory before anything is acknowledged. A voter also looks at its log, checkpoint, roster, panels and promised term every second, and any other peer at the last three every 5 s (`voter/watch.rs`).

**What is left.** A look compares lengths, and for all but the log the first bytes. So a log that is overwritten in place and keeps its length, or damage further into another file, waits for the rewrite, up to 10 minutes.
Meanwhile the voter passes for sound, and five such and a blackout can lose acknowledged commits. Reading each log back would shorten that time but not end it, and was not tried. The list of tokens, which may be as old as the disk, is not looked at.

**Cost.** One `open` and two small reads for each sync of a voter's log, and a few for each look. Not measured.

**Tests.** `test_directories_changed_under_voters.py`, where one is expected to fail.

**Attacked.** Running voters' directories were emptied or restored, busy and idle, and a blackout lost nothing. Logs that were overwritten in place went unnoticed; four such were harmless. Not tried with full disks or a real loss of power.
