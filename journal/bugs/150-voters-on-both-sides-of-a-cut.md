# 150. Seven voters that are cut off miss commits, if three of them also run on the other side

**Partly fixed.**

**How it showed.** Of 18 peers, nine were paused, seven of them voters. Three of those voters were started again at other addresses, on empty disks. With the other six they were nine, and
created a table. The first nine were woken while the rest were paused, and said that there was no such table. Nobody had run `recover`.

**Cause.** A read takes 7 voters and a commit 9, so the two may share only three. A voter that has restarted gives no marks until it has caught up, so bad disks do no harm there. But a first process that runs on has not restarted.
The seven cannot acknowledge anything, and no row is lost.

**Fix.** Voters do not go on without a leader if those that are silent, and those that answer from a new address without a log, are together a majority (`voter/rejoin.rs`). That takes `recover`, which waits out the others' lease or is refused.

**What is left.** The second processes have copies of the first ones' disks, or the very same addresses. That cannot be told from voters that have moved or restarted while four are out, and those must go on without an operator.
Nor can the seven tell their state from six voters being dead, in which queries go on, and name the range that they cannot read. One of those two promises would have to go.
It takes three such voters, and half of all the peers on the side of the seven. Such a side also keeps its lease on a panel of under 17 arbiters that the other side has replaced, even past a later `recover`.

**Cost.** With three or four voters silent, and so many more started afresh at new addresses that they make seven, the catalog needs `recover`.

**Tests.** `test_voters_on_both_sides.py`. Its case `copied` is expected to fail.

**Attacked.** Not beyond that test.
