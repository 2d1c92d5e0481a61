# 1605. A connection was refused as late for its own draft or replacement

**Fixed.** An independent tester who recorded clients under faults found it. A second draft's first append got `overloaded`, and so did a `DROP TABLE` after a replacement. The first came with the last fix of [bug 1057](1057-late-requests-store-rows-twice.md).

**Cause.** Only statements dated a connection.

**Fix.** So do the two requests of a replacement. A second tester showed that this failed 18 times in 60: the request for a draft was answered before its body had come, which closes the connection. It now reads that first.

**Cost.** On a proxy's connection they vouch for another client's late request, as statements do.

**Tests.** `test_a_connection_is_not_late_for_its_own_draft_or_replacement` in `producers/test_producers_across_a_replacement.py`.
