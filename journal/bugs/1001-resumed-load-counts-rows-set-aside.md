# 1001. A resumed load counted rows that it had set aside

**Fixed.** An independent tester of the listeners and of `load`, and a review of the project's journal, found it.

**How it showed.** A growing file with dates such as `01/02/2027` was loaded daily with `--resume --bad-rows`. The load said that it had all 336 rows, with 72 stored and none in the file of bad rows. `--bad-rows` also set good rows aside, or stopped at a bad one.

**Cause.** The order of day and month, and the decimal mark, were learnt from whichever rows were being read: a chunk, its halves, its new rows, or what the peer got. The new rows were sent under the whole chunk's note, though other rows of them had fitted.

**Fix.** The reading is [settled once for a chunk](../one-reading-for-a-file.md), and spelt out before sending. A resumed load also checks that a chunk's parts have the bad rows of the whole, and refuses to put the bad rows in the place of an input or a device.

**Cost.** One more pass over CSV in the loader, not measured. A load that version 2 began is refused at `--resume` if the rows that it set aside fit now, or if its appends were read in opposite ways. Rows that version 2 lost in this way are not found again, since its note vouches for them.

**Tests.** `tests/files/test_resume_reads_new_rows_alone.py` and `test_one_reading_for_a_file.py`.
