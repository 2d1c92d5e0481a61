# 320. Peers that `drain` had called free to switch off were given appends

**Fixed.**

**How it showed.** Five of 19 peers were drained. Five others were away for some seconds, and an append was acknowledged with five fragments on the drained ones. Once those were switched off and wiped, its stripe was lost, and every query of the table failed.
Found by a tester of the operator's tools.

**Cause.** The fix of [bug 243](243-drains-below-14.md) let every draining peer take appends while its cell had no 14 others, also one whose drain had ended.
Reading showed two older gaps. The catalog took a group that named a drained peer from a writer with an old view. And `drain` could count a peer's seats in a view from before it was marked.

**Fix.** The catalog refuses any new group or move that names a draining peer that has no seat left (`View::is_drained`), and writers do not choose one. `drain` counts seats as of the mark or later. So "no seats" holds until the drain is cancelled.
While appends need a draining peer that still has a seat, nothing is moved off it.

**Cost.** A cell with under 14 peers besides the drained ones refuses appends, until a peer returns or is added, or `drain --cancel` is run. A drain that has not ended waits for as long as its cell has no 14 others that are up and sound.

**Tests.** `test_drained_peers_are_switched_off_after_five_others_were_away` and `test_a_drained_peer_takes_no_appends_until_its_drain_is_cancelled` in `test_retiring_peers.py`; `no_policy_can_seat_a_drained_peer` in `catalog/src/state/tests/log.rs`.
The second replaces a case of bug 243's test, which demanded that a drained peer take appends.

**Attacked.** Under random drains, cancels and kills, with 5,657 appends and six ended drains, nothing was lost and no drained peer regained a seat. But a part of [bug 243](243-drains-below-14.md) came back. Since that was mended, a drain ends by a record in the catalog, and not with its last seat.
