# 3046. Members that are half cut off stall a query for seconds

**Partly fixed.** An independent review of the unsteady tests, and a tester of faults, found it at b1d9199f. It had three forms.

| form | state |
| --- | --- |
| Four members reach only the relay, whose timers are 10 ms late or more. The relay then did not ask whom its members reach, and a query took up to 7 s | Fixed by [the roll call](../roll-call.md), which has no bound on the lag. With timers 50 ms late, eight such queries took 1.5 to 2.3 s |
| A relay has no link to five members | Fixed by [a second relay](../second-relay.md) |
| Some members' packets of over 1,400 bytes vanish, while their pings pass. Queries took up to 8.8 s | Open. That was one zone of 140 peers. With four such members of 14, six queries now took 0.2 to 0.8 s, so no test shows it. The large case has not been run again |

**Meanwhile.** Mend the link's MTU, or stop those peers.

**Tests.** `partitions/test_member_that_reaches_only_the_relay.py[crowded]` and `test_half_cut_relay_waits.py`.
