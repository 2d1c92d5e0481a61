# 1262. The simulation lost a stripe to four destroyed disks

**Fixed.** The simulation found it at commit 9d2af418, as `simulate 364`. One peer of 16 was destroyed. Once all was repaired, four more were, and the power failed. A stripe then had nine fragments.

**Cause.** A restarted voter's view passes through old states while it replays its log, and upkeep acts on any view. That was harmless while a peer only ever had one slot of a stripe.
After the last resort of [bug 73](73-spares-used-up.md), an old view could give a peer its former slot. That commit, with a log line for each chore, showed it: p6 held slot 11, one of the last ten fragments, and acted on snapshot 315 of over 700, in which it had slot 12.
It rebuilt slot 12, and published it in that fragment's place. By then it had also taken slot 12 as a hand-over, so both ways in were open.

**Fix.** The store replaces no fragment by one of another slot, unless it is told which slot may go. Only the latest view may tell it (`peer::upkeep::misplaced`).
The reverse could lose rows too: after a `recover`, members may hold each other's slots, and each would have overwritten the only copy of another's. They now hand those over, and keep each in `displaced/` until it is taken. A reviewer found that the first version kept it only in memory, where a blackout would have lost many.

Taking the last resort out, as was done at first, removed the trigger and left the store unguarded.

**Cost.** Such a repair needs a read of the voters. A member has two slots on its disk during an exchange.

**Tests.** `a_view_in_which_a_peer_had_another_slot_replaces_no_fragment`, and `test_members_that_hold_each_others_slots_exchange_them`. A tester lost a fragment to that first version without any crash: `tests/recovery/test_exchange_behind_a_dead_member.py`.
