# 1342. Appends get `no_quorum` while the leader and a cell's feeders stutter

**Fixed.** A tester of scale found it. With the leader and a cell's three feeders paused for 0.6 to 0.9 s again and again, and 30 ms between, 5 to 8% of the cell's appends got `no_quorum`.

**Cause.** A writer left a stalled feeder for one that had just woken, and so gave up each call before its answer could come. None of the three was silent for long enough to be passed over.

**Fix.** A batch that has waited a second, while every feeder has stalled, goes to a voter. So do that peer's proposals of the next 10 s, since an append may need a detour before its commit (`catalog::propose`).
An earlier try diverted only the one batch, and 9 of 151 appends still failed.

**Cost.** While a cell's feeders all stutter, each of its writers has a connection to one voter, and waits a second in every eleven. Joins and upkeep set none of this off.

**Tests.** `tests/partitions/test_leader_and_feeders_stutter.py`.
