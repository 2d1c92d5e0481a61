# 418. Four losses and a blackout, a second after another loss, stop a cluster that called itself robust

**Open.**

**How it showed.** Found by the simulation, with seed 171 and `--alter`. One of 17 peers was destroyed, and a second later status called the catalog robust. Four more were destroyed at once, and the other twelve lost power.
They elected a leader, but every request got `no_quorum` for as long as the run waited. No answer was wrong. That breaks promise 27.

**Cause.** Not traced. A panel of 17 arbiters needs 13 after a blackout ([206](206-more-than-half.md)), and 12 were left. The first peer's drain had just been cancelled, and two entries followed the status.
They probably put it back on the panel though it was dead: `step_towards` takes up to four silent newcomers ([415](415-panel-of-the-retired.md)), and took any number before.

**Why it is open.** It was found last, and no fix was tried. The next thing to try is to take no silent newcomer. It is not known whether earlier code had it, since every change gives the seeds other faults.

**Tests.** That seed is expected to fail in `crates/sim/tests/seeds.rs`, and in `test_open_seeds.py`.
