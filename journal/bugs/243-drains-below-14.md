# 243. Drains left a cell with under 14 peers for appends

**Partly fixed.**

**How it showed.** Six drains sent at once to 18 peers were all granted. And with one of 15 peers dead and another draining, every append was refused, though 14 were up.
Found by a tester of the operator's tools.

**Cause.** Each asked peer counted in its own view. And a draining peer was never given an append.

**Fix.** The catalog counts as it applies the command. While a cell has no 14 other peers for appends, a draining peer that is up and sound, and whose drain has not ended, still takes them (`View::is_needed_though_draining`).

**What is left.** The fix of bug 320 brought a part of it back, and stays, since that one lost data. A peer counts as drained as soon as it has no seat. So a drain still ends if its moves began before a death was noted,
or if the peer was an idle spare, and appends are then refused until `drain --cancel`. That fix also made this bug's test wait for the death, which hid it; the test as it was is back, and expected to fail.
Not tried yet: let the catalog record the end of a drain, and only while the cell has 14 others.

**Cost.** Meanwhile its drain waits. One more refusal in the catalog's log.

**Tests.** `test_retiring_peers.py`.

**Attacked.** Under load with 15 and 17 peers, appends went on and drains finished. But peers whose drain had ended were given appends too, which lost data: [bug 320](320-drained-peers-get-appends.md). The attack was made before that was fixed.
