# 3013. Five ways to lose rows that were only read

**Partly fixed.** Independent reviews of the design and of the known issues, and a tester of the core, read these in the source. Three are fixed, one had gone already, and the stripes' ids are left.

## Receipts that could not be read counted as none

**How it showed.** On real peers: all voters forgot an append, and the only file with its receipt could not be opened at the start. Within seconds all peers deleted the pieces. No alarm came when the file was back.

**Cause.** `Store::receipts` took an error for an empty file, and a peer looked only once. If the directory could not be listed at the start, the next receipt also emptied the first file.

**Fix.** The store says whether it has read all, the log included, and does not open without the listing. The peer looks again until it has. After a blackout it meanwhile vouches to nobody, if it has rows in doubt itself.
A search does not wait for such a peer: a receipt that it misses only makes rows uncertain, and those are kept.

**Cost.** Such a peer holds up the vouching as a dead one does, and so some drains. The condition keeps that rare, since a member with a receipt has the rows too.

**Tests.** `test_pieces_wait_for_a_receipt_that_cannot_be_read` in `recovery/test_receipts_before_the_answer.py`, and `receipts_that_cannot_be_read_are_not_taken_to_be_none`.

## A segment went before its receipts were safe

**Cause.** `Log::delete` went on if they could not be synced, as with under 32 MiB free. There were three more ways. A failed sync of their file was forgotten, so the next had nothing to do and succeeded.
A failed write began a new file, and the old one was never synced. And a queue that was full dropped those of the log too.

**Fix.** A segment stays until that sync has succeeded, which may use a disk's last bytes. Receipts stay in memory until then, and are written anew after a failure.

**Cost.** A disk with no free block at all keeps such segments until something else is freed.

**Tests.** `a_full_disk_frees_a_segment_and_keeps_its_receipts` and `it_outlasts_them_too_if_the_disk_fails_only_for_a_while`.

## A rotten fragment went before its copy was synced

**Cause.** That was safe while every repair needed ten whole fragments ([61](61-repair-at-the-cap.md)). Mending from scraps came later, and may rest on the sound lanes of the very file that goes.

**Fix.** The store removes it first only for a fragment that was made without it (`Replaceable::made_without_it`).
Writing over the bad blocks in place would need no room at all. It was not built: it fails for a file that another version has compressed, and every disk would need a way to change a sealed file.

**Cost.** With over four rotten fragments on full disks, one that does not fit above the last 24 MiB waits for room.

**Test.** `a_full_disk_lets_a_rotten_fragment_go_first_only_if_others_have_all_of_it`.

## Pieces without a receipt waited for every peer

They do so only until version 5 is final, since a writer may have the only receipt until then. The fix of [1020](1020-commits-that-five-voters-forgot.md) had ended it. `test_pieces_without_a_receipt_wait_for_no_silent_peer` shows that.

## What is left: the ids of stripes

Say that the voters forget a blackout and the stripes that followed it, and that those stripes' members are off when the next are made. The two leaps are drawn from 2^21, so with a hundred stripes their ids meet about once in 10,000 such losses. The members then delete the forgotten stripe. It has never been shown.

Two histories that know nothing of each other can keep their ids apart only by chance or by the clock, as the snapshots' numbers do. A stripe's serial has 40 bits, and each leap must pass over 2^20. A clock that makes that much between two blackouts a minute apart would use them up in two years.
A wider draw only trades the chance against the number of blackouts that the ids last for. So a fix needs wider ids, or a salvage that gives a stripe another id. Neither has been built.

**Meanwhile.** After a blackout, start all peers before you append.
