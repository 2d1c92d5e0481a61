# 244. A voter whose directory was emptied or put back while it ran acknowledged into a deleted file

**Fixed.**

**How it showed.** One running voter after another had its directory emptied, or put back from a backup, with a green status in between. After a blackout, rows that had been acknowledged since were gone, or the whole catalog.
Found by a tester of the operator's tools.

**Cause.** The catalog's log was appended to through the open file, and no file was looked at until the next rewrite, up to 10 minutes later.

**Fix.** After each sync the log's writer looks the file up by name. If it is not as it was left, checkpoint and log are written anew from memory before anything is acknowledged.
A voter also reads back all of its log, checkpoint, roster, panels and promised term every second, and any other peer the last three every 5 s (`voter/watch.rs`). It compares them with a checksum of what it wrote,
and writes anew what differs. At first it compared only lengths and first bytes, and so missed a file that was overwritten in place.

To lose a commit, five voters' files must now be spoiled within one such pause, and the power cut before it ends. That is the loss of five disks at once, which no check can prevent.
Damage to the device under the kernel's cache waits for the rewrite, every 10 minutes. The list of tokens, which may be as old as the disk, is not looked at.

A holder's log of pieces is not read back like this. Each of its records stands alone, so damage takes no later append with it. It is rot like any in a fragment, which a query, the seal or the [scrub](06-scrub.md) finds.

**Cost.** One `open` for each sync of a voter's log. Each look reads and hashes the files, mostly from the kernel's cache, beside the log's writer. If that takes over 50 ms the looks are further apart, up to 5 s. Not measured.

**Tests.** `test_directories_changed_under_voters.py`, and one in `catalog/src/files.rs`.

**Attacked.** Running voters' directories were emptied or restored, busy and idle, and a blackout lost nothing. Logs that were overwritten in place went unnoticed, which reading back has since mended. Not tried with full disks or a real loss of power.
