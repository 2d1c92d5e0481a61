# 3034. Three wrong answers that were only read

**Open.** Independent reviews read these in the source and the journal. None has been shown on real peers, and no fix has been tried.

- A second `recover` can keep appends that the first gave up, if no peer of their cell answers with a note ([461](461-second-recover-from-the-lost-end.md)). Two cells can both restore one append, if a report is committed only after the next search ([890](890-two-cells-salvage-one-append.md)).
- One snapshot's number may be used twice after a restore. The known ways are closed ([1785](1785-numbers-given-twice-after-a-restore.md), [2100](2100-power-cut-before-a-restores-leap.md)).
- Nothing ties the edition of the time zones to the gate. All releases so far have the same, but peers with two editions would read one query's zone differently.

**Meanwhile.** Start every peer before a second `recover`.
