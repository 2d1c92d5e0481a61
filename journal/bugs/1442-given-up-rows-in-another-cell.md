# 1442. Given-up rows never reached the trash if five holders had changed cells

**Fixed.** A tester of the operator's tools found it. Peers were removed in the lost end, joined the other cell, and took appends there. `recover` put them back. The rows counted as unreadable, and `remove` let their holders go.

**Cause.** A search asked only its own cell's peers, and a drain asked only about the peer's own cell.

**Fix.** A peer that has anything of another cell tells that cell's searcher. Where the cell has under ten holders, the peer copies its slot to one there that has no other slot of those rows (`peer::salvage::abroad`).
Its own cell counts as searching meanwhile, since another tester purged the trash in the seconds before the copies.
A drain and `remove` wait for every cell's search. Seating such peers in the stripe's group would have saved the copies, but a view has only one cell's groups.

**Cost.** Three requests, which wait until version 3 is active, and so does the end of such a search. If the other cell has unreadable rows for good, it ends a minute late. Such rows are found up to 5 s after the others.

**Tests.** `tests/recovery/test_given_up_rows_across_cells.py` and `test_purge_before_strangers_report.py`.
