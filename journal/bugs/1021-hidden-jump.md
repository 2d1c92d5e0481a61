# 1021. Status hid a jump of the clocks after a recovery

**Partly fixed.** An independent tester of the tools for operators followed the advice of `shardcount status`, and so confirmed a jump of a year. It gave one reason for a hold. Now it names the jump too.

A review of the journal noted that the first reading of a cluster, and a slow drift, are believed with no hold.
A first reading has nothing to be compared with: under clocks that are a year ahead, today's rows look just like last year's.

**What is left.** If most clocks are ahead when a cluster is founded, or gain under two seconds in every 30, rows expire early with no hold. **Meanwhile.** Check the clocks before you set a retention. Putting them right within a day brings the rows back.

**Test.** `tests/recovery/test_clock_jump_hidden_by_a_recovery.py`. `tests/clocks/test_first_reading.py` shows what is left.
