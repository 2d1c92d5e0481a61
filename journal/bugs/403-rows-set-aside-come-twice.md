# 403. `--resume` stores rows that had been set aside and loaded

**Fixed.**

**How it showed.** Found by a tester of the clients. A log's last 200 lines had a new key, and `--bad-rows` set them aside. The column was added, and they were loaded from that file. Then `--resume` stored them again, and ended well.
That breaks promise 70.

**Cause.** The fix of [267](267-resume-after-a-short-append.md). A chunk's digest left out the rows that did not fit. Once they fitted, the rows before them matched the mark, and they passed for the file's growth.

**Fix.** The digest also has the number of rows that were set aside (`load/digest.rs`). So the resumption is refused, and adds nothing.

**Cost.** A load cannot be resumed once a row that it set aside fits, or has been deleted. That was so before, except at the very end of what it had sent. A load that an earlier build began is refused.

**Tests.** `test_rows_that_were_set_aside_and_fit_by_now_do_not_pass_for_new_ones` in `test_resume_with_more_rows.py`.

**Attacked.** A log that ended within a line could no longer be resumed once that line was whole. Such a line is now left out of the count, unless its flaw is an unknown column (`test_a_half_written_last_line_may_be_completed`).
