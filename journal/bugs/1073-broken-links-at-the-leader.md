# 1073. Three broken links at the leader stopped a cell's appends

**Fixed.** An independent tester of clients' records found it.

**Cause.** A feeder that could not reach the leader had a way round for its own proposals, but not for those that it passed on.

**Fix.** Proposals of any source take the way round (`catalog::propose`).

**Cost.** One more hop while the links are broken.

**Tests.** `tests/partitions/test_leader_cut_from_its_feeders.py`.
