# 1592. After a restore that undoes a `recover`, numbers fell, and were used again

**Limit.** An independent tester who recorded clients under faults found it. The restored cluster's snapshots were 2^31 lower. With a restore just under 60 hours after the `recover`, an old snapshot answered 1,000 and not 1.
The tester's lead was real too: the next `recover` had the same `recovered_at` as the undone one, so an append that named that one was stored.

**Cause.** A number is a place plus the clock's ticks ([restores](../restores.md)). `recover` passes over 2^31 places, which the clock makes up in 60 hours. Tables' ids have the same offset and gap. `recovered_at` was a bare place.

**Fix.** The offsets after a recovery have a lead of 4,096 times its place, which is 14 or 28 years of ticks for each. So a history without it does not reach its snapshots or ids, and one with a later recovery at that place is past them by the clock.
`recovered_at` is now a number.

**Why numbers still fall.** Take a state, and two sequels. In one it has a blackout, whose leap is lost, and then a `recover`. In the other it has a `recover`, which a restore undoes, and so a blackout. Neither second step knows of the first.
The first sequel needs the recovery's numbers to be the higher, and the second the blackout's. Only the clocks can tell the two apart.
So numbers would rise in both if `recover` went by the clock alone. But then a clock that is some minutes behind would give a lost end's numbers to other rows, with no restore at all. That was thought through, and not built.

**Cost.** `recovered_at` changes once in a cluster that an unreleased build of version 3 recovered. Numbers now fall after any such restore, and not only within 60 hours. They have 15 digits after some ten recoveries. The lead stops growing after some 70, to keep ids under a draft's mark, and later recoveries are as exposed as before.

**The command.** After `shardcount restore --after N` the numbers leap past N, whatever was undone ([incarnations](../incarnations.md)).

**The limit.** Without the command, the snapshots after a restore that undoes a `recover` have lower numbers than those that it abandoned. The copies are bit for bit those of a blackout, as argued above. The safest default is the lead, by which no number is used again.

**An attempt to refute it.** A second reader looked for an order of leaps that needs no clock. Each of the two sequels sees only the common state, so any rule gives its blackout and its `recover` two fixed offsets, and one sequel needs the opposite order.
The clients know the higher numbers, but none need call before the first new one is given out. The argument stands.

**Tests.** `recovery/test_numbers_of_an_undone_recovery.py`, and those of `records::numbering`. The reuse of an id was not shown.
