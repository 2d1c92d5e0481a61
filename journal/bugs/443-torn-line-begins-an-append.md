# 443. `--resume` refuses a completed line that began an append

**Fixed.**

**How it showed.** Found by a tester of the clients. A log had ten rows and half a line, and was loaded with `--batch-rows 10 --bad-rows`. Once the line was whole, `--resume` said that the input had changed. Nothing was lost or stored twice. That breaks promise 70.

**Cause.** The half line was a chunk of no rows under the mark, and a chunk's former end is sought only after one row or more.

**Fix.** Such a line is set aside, and makes no chunk (`Chunks::next` in `load/chunks.rs`).

**Cost.** None.

**Tests.** `test_a_half_written_line_that_would_begin_an_append` in `test_resume_with_more_rows.py`.
