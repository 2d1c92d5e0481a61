# 416. A rebuilt query waits for four slow machines

**Open.**

**How it showed.** Found by the simulation, on 823ee44, with seed 8100035 and `--alter`. Four machines were slow for 8 s. A query at a sound peer that forced the `rebuilt` route got `timeout` after 7.5 s. No answer was wrong. That breaks promise 23.

**Cause.** Not traced. Other queries were answered meanwhile, another rebuilt one too.

**Why it is open.** It was found last, and no fix was tried.

**Tests.** The first of `test_slow_machines.py` replays the seed, and is expected to fail.
