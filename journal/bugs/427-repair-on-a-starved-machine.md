# 427. Repair is very slow on a starved machine

**Fixed.**

**How it showed.** Found by the check of promises. With ten or more times as many runnable threads as cores, `long-queries`, `floods` and `producers` were not whole again within their 90 s (promise 25).
Repair never stalled, but did as little as one stripe a second. Nothing was lost.

**Cause.** The low priority of repair's threads (niceness 13, `host/src/pool.rs`) is the larger part of it in the test, but not all. There 14 peers share one core, and one is refilled with 180 stripes of 48 integer columns.
The machine had much other work in every run.

| on that core | runs | repair |
| --- | --- | --- |
| only the peers | 6 | ends in 20 to 54 s |
| 12 busy programs too | 6 | has done 59 to 78 stripes after 90 s, so would take 210 to 275 s |
| the same, with every thread of the peers set to niceness 0 from outside | 3 | ends in 57 to 63 s |

The rest is plain want of processor time. Repair does two stripes at a time, in many small calls, and most of the peers' time meanwhile goes to their `io` threads, which have the usual priority.
With two columns, one of them strings, and four threads to a peer, little ran at niceness 13, and niceness 0 gained little or nothing: 72 s against 73, and 23 s against 31, in one run each beside 16 busy programs.
So a higher priority alone would not end this bug.

**Fix.** Repair has threads of its own, at the niceness of short work (3), and no longer shares those of rollups and other background work. It gives way to the peer's own
scans by its share of the time, an eighth, and not by its priority. A background job that is starved does not hold its place either.
With that, and [cheaper calls](../cost-of-a-call.md), the whole test took 42 s, loading included (one run). Niceness 0 was not tried: repair would then outrank a dashboard's steps.

**What it costs.** While it repairs, a peer takes nine times the share of a busy machine that it did. Seals and rollups are as they were. Repair's many small calls remain.

**Tests.** `test_repair_on_a_busy_machine.py` is the table's second row.
