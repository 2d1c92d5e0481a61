# 1087. One slow or half-cut peer is waited for

**Partly fixed.** An independent tester of the core found it.

**Cause.** Only the postman looked for laggards. A query's relay goes by its own pings, so it keeps a lead that answers it and reaches nobody else. That lead gave each place of each step a second in turn, and then waited until its connections broke.

**Fix.** A writer does not post while the postman's link is slow or it lags, and so goes round it like any member.
A lead whose step has stalled pings all members at once, does not wait again for a silence that it has borne, and gives its task back if over four are silent for a second (`query::member::lead`).
Each lead must still find that out by itself, so four such leads can follow each other. To end that, the relay would have to hear whom each member reaches.

The wait of 7 s for a single such member could not be shown again, before or after. In 32 tries on real peers the longest was 2.1 s. With four it was up to 6 s before, and 5.3 s after, on a busy machine. One run on an overloaded one took 8.9 s.

**Cost.** Small appends share no syncs while their postman is slow.

**What is left.** The first query after four members are cut off from all but its relay may take over 5 s. **Meanwhile.** Stop or drain those peers.

**Tests.** `tests/partitions/test_slow_postman.py`, and `test_member_that_reaches_only_the_relay.py` for what is left.
