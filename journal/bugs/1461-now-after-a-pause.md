# 1461. `now()` is behind after a pause that stops a machine's clocks

**Fixed.** An independent tester of clients paused one machine for 25 s. For 5 s afterwards "the last minute" lacked a row there, and four syslog records were stored 25 s early.

**Cause.** A peer kept what others had said of the time, and carried it on by its monotonic clock, which had stood still too.

**Fix.** Nothing is kept. Each statement that reads the time, and each batch of a listener, asks other peers (`peer::detector::present`). A statement asks the voters first: they are spread over the zones, and it needs nine of them anyway.
Planning again after a later tick was proposed, but misses a pause that falls between two ticks.

**Cost.** One more round trip, and 12 small calls, for each such statement and batch.

**Tests.** `tests/clocks/test_now_after_a_pause.py`.
