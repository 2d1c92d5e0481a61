# 206. `recover` and the voters need more peers than was promised

**Open.**

**How it showed.** By reading the fixes of bugs [22](22-paused-voters-after-recover.md) and [150](150-voters-on-both-sides-of-a-cut.md) against the list of promises. Promise 53 asks over half of the peers for a recovery,
and it is refused with 8 of 14. Promise 51 has returning voters go on by themselves, and they do not while half of the peers are away. With over half away a query gets `no_quorum`, and names no lost range: its peer cannot know that its token is still good.
The same promise refuses a recovery while there is a majority of the voters. It is now refused while they can commit, which takes 9 of 13: refusing it with 7 or 8 would leave no way out.

**Cause.** Both need a quorum of the arbiters: nine at least for a recovery, and up to five more than half if they have restarted. [recovery.md](../../docs/recovery.md#when-the-catalog-has-lost-its-quorum) has the table.

**Fix.** None is possible. Take 14 peers, and two histories within the promised faults:

1. Six are cut off, and the other eight recover and acknowledge appends. Four of the eight then restart on disks from before the recovery, the other four are cut off, and the six come back.
2. Six are cut off, and nobody recovers. Four of the others restart, the last four die, and the six come back.

The ten that answer have the same disks and memories in both. In the second only four are out, so they must answer queries, as the brief demands. In the first those answers lack acknowledged rows.
So eight must not recover. With nine, one of the ten remembers it. That the six refuse connections tells no more, since they may start again, or a firewall may have refused.

Nor can returning voters go on while half of the peers are away. Those and one peer that has since forgotten it are over half, and may have recovered behind a cut.
An option by which the operator names peers as gone would only make the loss the operator's mistake. Starting them on empty disks says the same, and works today.

**Cost.** None.

**What is left.** `recover` needs nine peers at least, and up to five more than half if they have restarted. While half of the peers are away, every request gets `no_quorum`. **Meanwhile.** Start more peers, on empty disks if need be.

**Tests.** `test_recover.py::test_over_half_of_the_peers_are_enough` is expected to fail.
