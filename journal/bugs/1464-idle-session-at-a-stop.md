# 1464. An idle session gets no 57P01 when its peer stops

**Fixed.** An independent tester of the promises saw one closed without a byte.

**Cause.** A session looked for the stop only after a statement.

**Fix.** Once all requests are answered, the sessions that are left are told (`Connections::see_out`).

**Cost.** A stop takes 50 ms longer.

**Tests.** `tests/protocol/test_idle_session_at_a_stop.py`.
