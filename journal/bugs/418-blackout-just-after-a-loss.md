# 418. Four losses and a blackout, a second after another loss, stop a cluster that called itself robust

**Fixed.**

**How it showed.** Found by the simulation, on 54a35b7, with seed 171 and `--alter`. One of 17 peers was destroyed, and a second later status called the catalog robust. Four more were destroyed at once, and the other twelve lost power.
They elected a leader, but every request got `no_quorum` for as long as the run waited. No answer was wrong. That breaks promise 27.

**Cause.** Three drains had just been cancelled, one of them the dead peer's. Status asked the panel that still sat, of 14 living arbiters, which could spare four. 0.6 s later the leader took the three back on, since all were listed as up.
A panel of 17 needs 13 after a blackout ([206](206-more-than-half.md)), and 12 were left. So status had judged a panel that was about to go.

**Fix.** The catalog is `complete` and `robust` only if the panel that the leader is about to change to can spare four as well (`answer_has_reserve` in `catalog/src/voter/arbiter.rs`).
How a panel changes, and every quorum, are as they were. Taking no silent newcomer would not have been enough, since a peer can die between its answer and the commit.

**Cost.** A dead peer that is about to be an arbiter counts against both until it is marked as down, as one that sits does.

**What it does not say.** Status speaks of the peers as they are listed. If a dead peer is listed as serving only afterwards, because it had just joined or its drain is then cancelled, the catalog is not robust for the few seconds until it is marked as down. A new status says so.

**Tests.** `a_dead_peer_that_is_about_to_be_an_arbiter_leaves_none_to_spare` in `crates/catalog/tests/faults.rs`.
