# 3203. A flow that wrapped before version 5 was active counts 4 GiB too little

**Fixed.** An independent tester of the upgrade found it. It is a wrong sum with no flag, once for each flow with a total of four bytes that runs across the upgrade and wrapped before it. Version 4 counted every such flow short (bug 1709).

**How it showed.** Version 4 stored reports of 2, 4 and 6 GB. After the upgrade came 7 GB and the final 8 GB. `sum(bytes)` was 3,705,032,704, though the table had all five reports.

**Cause.** The listener and the leader's sweep know only reports that have a `wrap_note`, and version 4 wrote none.

**Fix.** The activation of version 5 dates a second mark in each table that keeps reports, as the changeover does for version 4. A final total that may hide a wrap, and whose flow began before that, gets NULL counts and counts as `before_upgrade` (`wraps::unnoted`).

The mark alone would also leave out flows whose reports all have notes. So a listener that meets such a flow asks its table once for the ports and times of the reports without notes, and spares the flows that have none.
A tester of this fix found that a report without ports matched every flow, and that flows without a start matched for ever. Now no port is a value like any other, and a flow without a start is spared if a last record has followed the reports between its ports, before the upgrade or in this run of its listener.
Adding the wraps from version 4's rows was rejected, since those do not say which flow they are of ([1931](1931-reports-that-a-listener-does-not-find.md)).

**Cost.** One producer for each such table, and one query for each listener that meets such a flow. Flows of over 65,000 packets that run across the activation lose their counts, wrapped or not.
Until the activation, a flow gets only the wraps that its own listener has seen, as upgrading.md says.

**Test.** `versions/test_listeners_during_an_upgrade.py`.
