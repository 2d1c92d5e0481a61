# 1826. A joined header of unknown names was set aside

**Fixed.** `cat` joined `place,sent,lost` to a last line without an end. `load --bad-rows` set that line aside, stored the rows below it under the first header, and reported success.

**Cause.** A line of another width counted as a header only if it had a column's name.

**Fix.** A bad line ends the load if its last fields would do so as a line by themselves. The first of them may be joined to a value.

**Cost.** `2,failed, retry` under `n,msg` has that form, and so has `10ms` in a file of one column. `--one-header` sets them aside, and also the lines of [1542](1542-second-header-with-other-columns.md), which had to be edited by hand.

**Tests.** `tests/files/test_files_misread.py`.
