# 3034. Three wrong answers that were only read

**Partly fixed.** Independent reviews read these in the source and the journal. None has been shown on real peers.

**Two cells restore one append** ([890](890-two-cells-salvage-one-append.md)). A cell's next search withdrew its decision, though the report of it had got no answer and could still be committed.
The decision now stands until a view shows a later report, after which the catalog refuses that one. It costs nothing. `a_batch_is_not_left_to_another_cell_while_its_report_may_be_committed` tests it.

**The time zones.** All releases have one edition, so no two peers can disagree today. An update of the dependencies could have changed it unseen. `versions/test_edition_of_the_time_zones.py` now fails then, and `crates/format/README.md` has the rule.

**A number that is used twice** after a restore: the known ways are closed ([1785](1785-numbers-given-twice-after-a-restore.md), [2100](2100-power-cut-before-a-restores-leap.md)), and the lead named no other.

**What is left.**

- The decision is in the searcher's memory. If another peer takes over while the report is on its way, two cells can still take one batch. That takes pieces without a receipt, so the rows are uncertain ones unless they are from before version 4.
  A new searcher could first commit an empty report. That has not been built.
- A second `recover` can keep the appends that the first gave up of one stripe ([461](461-second-recover-from-the-lost-end.md)). Every peer fetches all cells' cuts just after a recovery (`catalog::recovery::cuts`), so it is not enough that the stripe's cell is silent.
  All who answer and know of the first recovery must have stopped before that fetch, and the best log's checkpoint must lie in the lost end. The stripe's kept name is then on no disk that answers. No fix has been tried.

**Meanwhile.** Start every peer before a second `recover`.
