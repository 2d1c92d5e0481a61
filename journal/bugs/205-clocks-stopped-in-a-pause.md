# 205. Voters whose clocks stood still during a `recover` answer from the old catalog

**Open.**

**How it showed.** [Bug 22](22-paused-voters-after-recover.md) names this as a limit of its fix. Of 20 peers, seven voters were paused, given up by `recover`, and woken with all their clocks where they had stopped, as under some hypervisors.
One answered at a snapshot from before the recovery, though a client had been given a later one. That breaks promises 16 and 32. With clocks that go on, the same steps give no old answer.

**Cause.** A voter's lease is timed by its own clock, so what was left of the 5 s is still left when it wakes. By reading, nine such voters with 14 peers could also acknowledge an append in that time, which is then lost.

**Fix.** None has been tried. No lease can notice such a pause: the arbiters would have to be asked for each read and each acknowledgement.

**Tests.** `test_stopped_clocks.py` is expected to fail.
