# 416. A rebuilt query waits for four slow machines

**Open.**

**How it showed.** Found by the simulation, on 823ee44, with seed 8100035 and `--alter`. Four machines were slow for 8 s. A query at a sound peer that forced the `rebuilt` route got `timeout` after 7.5 s. No answer was wrong. That breaks promise 23.
Seed 150 does the same on later code. There the four slow machines then went down, and the query still did not end.

**Cause.** Not traced. Other queries were answered meanwhile, another rebuilt one too. With seed 150, a batch that a slow peer led stayed open for 6.9 s, and no hedge took it over.

**Why it is open.** It was found last, and no fix was tried.

**Tests.** Both seeds are expected to fail in `test_open_seeds.py`, and 150 in `crates/sim/tests/seeds.rs` too.
