# 1080. One full disk failed large queries

**Fixed.** An independent tester of overload found that a query got `too_large` beside one full disk, and an answer if that peer was dead.

A lead with no room to spill ended the query. Now a stand-in is asked, and only the fifth such failure of a task gives `too_large`. That costs a rebuild, and needs version 3 to be active.

**Test.** `tests/ranges/test_ranges_beside_one_full_disk.py`.
