# 243. Drains left a cell with under 14 peers for appends

**Fixed.**

**How it showed.** Six drains sent at once to 18 peers were all granted. And with one of 15 peers dead and another draining, every append was refused, though 14 were up.
Found by a tester of the operator's tools.

**Cause.** Each asked peer counted in its own view. And a draining peer was never given an append.

**Fix.** The catalog counts as it applies the command. While a cell has no 14 other peers for appends, a draining peer that is up and sound, and whose drain has not ended, still takes them (`View::is_needed_though_draining`).

The fix of bug 320 brought a part of it back: a peer counted as drained as soon as it had no seat. So a drain still ended if its moves began before a death was noted, or if the peer was an idle spare.
Now the catalog records the end of a drain (`Command::EndDrain`), and only while the peer has no seat and the cell has 14 others for appends. Until then the peer can be given a seat if appends need it.
The catalog learns of a death late, so the peer that was asked first sees that 14 others answer. Only after that record does `drain` say that the peer can be switched off. A removal needs 14 others too.

**Cost.** Meanwhile its drain waits, and the reply says `"needed": true`. The end of a drain takes a survey of the cell and one more commit. The removal of an idle peer whose drain has not ended takes a survey too. The catalog has one more command, and one more flag for each peer.

**Tests.** `test_retiring_peers.py`, and `a_drain_ends_only_while_the_cell_has_14_others_and_then_for_good` in `catalog/src/state/tests/log.rs`.

**Attacked.** Under load with 15 and 17 peers, appends went on and drains finished. But peers whose drain had ended were given appends too, which lost data: [bug 320](320-drained-peers-get-appends.md). The attack was made before that was fixed, and before the end of a drain was recorded.

A later tester removed an idle spare of 15 peers over HTTP just after another had died. That was granted, and appends stopped. A removal now asks who answers, as the end of a drain does
(`test_an_idle_spare_is_not_removed_just_after_a_death`).

A second tester removed two spares at once just after a death, and both went. The catalog is now told who was silent, and decides by that.
