# 1087. One slow or half-cut peer is waited for

**Fixed.** An independent tester of the core found it.

**Cause.** Only the postman looked for laggards. A query's relay goes by its own pings, so it keeps a lead that answers it and reaches nobody else. That lead gave each place of each step a second in turn, and then waited until its connections broke.

**Fix.** A writer does not post while the postman's link is slow or it lags, and so goes round it like any member.
A lead whose step has stalled pings all members at once, does not wait again for a silence that it has borne, and gives its task back if over four are silent for a second (`query::member::lead`).
Each lead and each stand-in still had to find that out by itself, and those seconds added up to over 5 s with four such members.
So once a batch has taken a second, the relay asks the group's members whom they reach, and does without those that reach under ten (`query::relay::links`).
Only having the members ping each other was tried first. The leads then gave up sooner, but the stand-ins did not, and two runs of six still took over 5 s.

The wait of 7 s for a single such member could not be shown again, before or after. In 32 tries on real peers the longest was 2.1 s.

**Cost.** Small appends share no syncs while their postman is slow. A group whose tasks take over a second costs its relay 14 calls, and its members 182 pings, every 3 s at most. That begins when version 3 is active, and not on crowded cores.

**Tests.** `tests/partitions/test_slow_postman.py` and `test_member_that_reaches_only_the_relay.py`.
