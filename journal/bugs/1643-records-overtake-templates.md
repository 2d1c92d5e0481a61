# 1643. Records that overtook repeated templates cost a report of every flow

**Fixed.** An independent tester of the clients found it. With no datagram lost, 72,000 bytes became 48,000. The fix of [bug 1540](1540-templates-take-no-number.md) had brought it in.

**Cause.** The late templates had the latest number, and made the listener forget how many numbers the records had taken. So the next message seemed to follow a gap.

**Fix.** A message that has the latest number and takes none changes nothing in the sequence.

**Cost.** None.

**Tests.** `test_whatever_comes_between_its_reports` in `tests/listeners/test_totals_count_once.py`, since totals [count at their end](../flows-counted-once.md).
