# 3052. A founding with a machine missing can be put off for ever

**Open.** An independent tester of the limits found it by reading b1d9199f. The minute for which a founding waits begins anew whenever the leader's tick is a second late (`catalog::steward::chores`).
On a starved core one founding took 188 s. It may be why 140 machines once never began serving ([bug 85](85-seen-and-never-traced.md)), but 49 tries did not repeat that.

**Left to try.** No fix has been tried. Add up the time in which the leader was in touch, and do not begin anew.

**Meanwhile.** Start the missing machine.
