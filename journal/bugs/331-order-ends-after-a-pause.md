# 331. An order whose body ends after a pause counts as a new one

**Fixed.**

**How it showed.** Found by the check of promises. A peer read the head of `forget-producers`, and was paused. The order was repeated elsewhere, and a producer committed. The body ended a second after the peer woke.
The producer was forgotten, and its retry was stored twice. That breaks promise 5. A late revocation likewise took a newer token of the same name.

**Cause.** Only statements and appends were dated by their heads. Other orders were dated once their bodies had been read.

**Fix.** Every change of members, tokens or producers takes an `Order`, which has the moment of its head (`peer/src/access.rs`).

**Cost.** None.

**Tests.** `test_nor_does_an_order_whose_body_ends_well_after_a_pause` in `test_late_changes.py`.
