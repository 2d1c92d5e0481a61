# 2322. After a blackout every former voter surveyed the voters once a second

**Fixed.** A peer that has a log and no seat asks all voters whether that log is of a lost history, until a leader has gone past it. It begins again at each start.
With 44 peers and no quorum, each former voter made 13 to 35 calls a second. That was cheap while former voters were few. With [votes in turn](../votes-in-turn.md) a fleet gains 13 a day, and has about 3,900 after 13 months (computed). After a blackout they would all dial the 13 voters, which allow for 2,048 connections in all at a start.

**Fix.** A peer does not survey if its own log shows that it was replaced, and it knows a later roster that shares at most four voters with that log. That leaves those of about the last day. In the same trial 12 of 22 former voters then made no call.

**What is left.** A former voter keeps its log, which counts toward `disk_mib`, and reads it at each start. Nobody has tried a blackout of a fleet with thousands of them.

**Test.** `only_a_voter_that_was_replaced_long_ago_stops_surveying` in `crates/consensus/src/seat/abandoned.rs`.
