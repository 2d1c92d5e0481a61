# 70. Holders that stall now and then make a query start over until it times out

**Fixed.**

A query that took 4 s with three holders frozen timed out when the same three froze for 1.5 s in every 4.5 s. It scanned its rows five times over.

The relay dropped a task's call when a holder went out, and the stand-in's call when the holder was back. A task that took longer than either spell never ended.

A peer is now taken back only once in a round (`flow::Hedge`). The last four to break a second time stay out, or one in sixteen of a larger cell.

It costs rebuilding for the rest of that round, also if both alarms were false. `test_flapping_holders.py` and `the_last_four_to_stall_a_second_time_stay_out` show it.

**Attacked.** With three holders stalling, a query scanned under twice the rows that it did with them frozen throughout. The unit test fails without the fix.
