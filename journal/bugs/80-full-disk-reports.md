# 80. Full disks were misreported

**Fixed.**

A restart took a full peer off `peers.full`, and the refusal of an append said only that peers could not be reached.

The store knew of a full disk only from a failed write, and a member's receipt did not say why it had failed.

The room is now checked at the start, whenever the log is tidied, and with each probe of the disk. A member says that it is full, and the refusal, still `too_few_peers`, says so and what to do.

It costs a new kind of receipt between peers.

Tests: `test_full_disk_reports.py`.

**Attacked.** Run on a full cluster whose peers had rotted, been emptied and all been restarted. All 14 were listed and the refusal named the full disks. After `DROP TABLE` none was listed, and appends were taken.
