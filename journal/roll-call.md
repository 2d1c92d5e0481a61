# A roll call, for links that only members see

**The problem.** With four members that reach only their relay, one query of `test_member_that_reaches_only_the_relay.py` took 5.5 s in a whole run, where 5 are allowed.
[One hedge](one-hedge.md) had removed the relay's question of who is cut off, because that test passed without it. It passed by a narrow margin, and we had not looked.

The peers' logs showed what a query waited for. A lead pings a step's peer only after half a second, and gives it up after 1 to 1.5 s. A stand-in waits a second for each try.
The relay hears all 14, so it learnt nothing, and gave the same task to the next member that was cut off. Up to four such seconds came in a row. The hedge did not help: it goes once, to peers that may be cut off too, and is declined without mirrors.

**The decision.** When no reply has counted for 125 ms and twice the round's work, the relay asks the members of the groups that it waits for whom they hear (`query::relay::roll_call`).
It does without the fewest members that account for the broken links, and deals that group's open tasks again.

Six runs of the test each, three at a time on four cores beside compilers. Seconds, for the 24 queries:

| | median | longest |
| --- | --- | --- |
| before | 2.1 | 6.3 |
| a member answers once it has heard ten, and is out until then | 1.0 | 2.4 |
| members say whom they hear | 0.6 | 2.3 |
| **and the group's open tasks are dealt again** | 0.7 | 1.9 |

All waits of over a second are now each run's first query, when three clusters were sealing on those cores and every timeout had grown. The longest of the other 18 is 0.94 s.

**A wrong guess.** We took the test at its word, and looked for members that reach under ten. But its rules do not catch every connection that was open before them, so such a member often reaches ten, and still not its partner.
Real faults are as untidy, so the relay now goes by links. A link counts as broken only if both ends say so, which a member that was paused for a moment does not.

The last waits were of a sound member that fetched a column from one that was cut off. The relay does not know of those calls, so it cannot deal again only the tasks that have them.

**Cost.** A round that stalls asks at most four groups at a time, and each at most every 2 s: 14 calls and 182 pings for a group. Nothing is remembered, so each round finds the links anew, in about 0.3 s.
While version 3 is active the members listen for half a second, and not for 125 ms.
