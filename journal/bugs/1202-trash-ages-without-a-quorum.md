# 1202. The trash aged while there was no quorum

**Fixed.** An independent tester of several cells paused five voters after a drop. `UNDROP` got `no_quorum`, and the table was purged once they were back.

**Cause.** The first tick after an outage added all the time since the last one.

**Fix.** A tick adds no more than the time after which it was due, and two seconds. Counting nothing for an overdue tick would let the trash of a slow cluster never age.

**Cost.** An outage still counts for about half a minute, or a minute if another cell takes the ticks over.

**Tests.** `tests/trash/test_trash_ages_without_a_quorum.py`.
