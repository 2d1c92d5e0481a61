# 3030. A first long syslog message became 301 rows, and `-12 dBm` was read as a zone

**Fixed.** An independent tester of the clients found the first, with Python's `SysLogHandler`. A review of the known issues found the second, which came with the fix of 1823.

**Cause.** The closing NUL of a connection's first message was looked for only in the 8 KiB that were buffered. And any signed number up to 14 after a time was an offset.

**Fix.** A connection is first read until it shows its framing: a NUL, a line with a priority, or 64 KiB (`framing::opening`). It waits for the rest of a line, and for 0.4 s after whole lines.
A number that stands alone and has no leading zero is an offset only before a colon, a host and a tag, or a tag with a process id. A real zone's four digits, such as `+1000`, always are: a tester found that a first form took those for text. No host begins with a sign and a digit.

**Cost.** A connection's lone first line is stored 0.4 s later. A message with `+11`, a host and no tag gets its time of arrival, and keeps all of that in its text.

**Tests.** `tests/listeners/test_texts_that_stay_whole.py`, and those in `collector::framing`.
