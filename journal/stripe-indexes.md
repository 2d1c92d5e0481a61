# Nothing passes over all stripes

The code is `crates/records/src/stripes`, `crates/peer/src/status`, `detector/plan.rs`, and `crates/store/src/{index,register}.rs`. `tools/growth.py` measures it.
[volumes.md](volumes.md) is about the memory of old stripes. This is about their time.

## The problem

A cell's stripes were one map by id, and every question about them was a pass over it. Profiles of clusters that had been grown to 300,000 stripes showed a dozen such passes.
Every send worked out the loads, and every new view had the store look for its open fragments among the sealed. Each second the detector planned, and each status had every peer list its files.
Dropping an empty table held up the log for 3.5 s at 16 million stripes.

## What was built

**Indexes that are derived.** `Stripes` has the map, and every change goes through its `insert`, `update` or `remove`, which compare a small listing of the stripe before and after.
Nothing is stored or sent, so no format changed. A property test compares every index with a plain pass, after random changes and after reading back.

- **An open stripe is listed only as open.** Every peer of a cell applies every append, so an append changes no index. Each question looks at the few open stripes one by one.
- **By time,** stripes are sorted by their end, apart for lengths that differ eightfold. One order for all would not do: a late row makes a stripe a day long, and a wrong clock years. An interval tree would, but no persistent one was at hand.
- **A cohort** is the stripes of one table with the same group, target and past. Whether a stripe is stranded or crowded, where it should go and whom it has spent depend on nothing else.
  So loads, lineage, status and repair ask once for each cohort. It was first meant as counts by group, which would have left lineage and stranding as passes.
- A cohort is sorted by last snapshot. That also answers the two questions that the state machine asks about recent appends, so they need no index of their own.
- Cohorts and times were nearly one index. But a year of repairs makes thousands of cohorts, and each window would have had to ask them all.

A set of waiting stripes for each rollup was built too (commit 65a1c603), and lasted some minutes: builds now list runs of ids, whose gaps are the same answer.

**Status.** A peer keeps its last answer for 30 s, with the view that it was for. It looks again only at the stripes that have changed since, and at those of which it had no sealed fragment.
If the store has lost any sealed fragment, it looks at all. The peer that asks counts by cohort, and then corrects for each stripe that somebody lacks.

Status must also notice a file that was deleted under the peer, for which it listed the directory each time. Listing it only every 40 s would have been simple, but people switch off machines on the word of "0 degraded".
So it is listed unless its inode's time of change is the same as at the last listing. A time within the last 2 s counts as unknown, as in git's index, since a file system's clock moves in steps.

**Repair** began 128 moves a round, however fast they ended. Now a round fills up to 2,048 moves under way, and begins 128 in any case, or moves that cannot end would hold up the rest.
Cohorts take turns, so that all the new members have work. A member sorted all its due chores after each one that ended, which is quadratic. With over 128 it now lines them up ten times a second.

**A start** opened every fragment twice, to check its owner and to read its header. Now a *register* lists the headers, each with a hash of its file's inode number, length and time of change. A start only asks for those, which lie together on a disk.

| other ways to start (argued) | why not |
| --- | --- |
| Open the files on many threads | It divides the time by the disk's queue depth, which on a switch's flash is small |
| Read a header when it is first needed | A member checks all its fragments at the start anyway, and on the I/O thread |
| A list that is believed without the inode | Another peer's files, copied over this one's, would pass for its own. It would then tell a leaving member that it may delete its copy |

## Measured

`tools/growth.py BINARY DIR --stripes 3000,30000`: 28 peers on 12 cores, files in memory, answers checked. One run of each, on a machine that was compiling meanwhile, so CPU times are good to a fifth or so.
At 30,000 stripes a peer has 15,000 fragments, and the cell as many stripes as each of 64 would have at 1.9 million.

| the whole cluster's CPU | before: 3,000 | 30,000 | growth | after: 3,000 | 30,000 | growth |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| a lone append of one row, ms | 20.8 | 40.0 | 92% | 19.0 | 19.3 | 2% |
| a stripe, from append to rollup, ms | 8.9 | 13.9 | 57% | 9.1 | 11.2 | 23% |
| idling, % of a core for each peer | 0.25 | 0.38 | 54% | 0.21 | 0.25 | 20% |
| a day's dashboard, ms | 32 | 41 | 29% | 38 | 29 | none |
| a day's filtered scan, ms | 63 | 63 | none | 68 | 73 | 8% |
| a day's scan of many groups, ms | 105 | 109 | 4% | 107 | 113 | 5% |
| a status, ms | 75 | 643 | 755% | 11 | 13 | 23% |
| a start: reads | 18,700 | 120,300 | | 17,300 | 61,400 | |
| a start: seconds | 0.14 | 0.61 | | 0.13 | 0.43 | |
| a started peer's memory, MiB | 5.4 | 13.4 | | 4.9 | 6.8 | |
| fragments repaired a second | | 129 | | | 263 | |

- "After" has all of the above, and folding too. They were not measured apart, but status and the reads of a start each depend on just one of them.
- Repair was at its cap before. Now it took 4 cores, 16 ms for each fragment, and what held it there was not traced.
- A fragment and its stripe's record take a peer some 160 bytes, so a year's 40,000 take 6 MiB (computed from the slope).
- **The reads of a start only halved.** Four were left for each fragment. The likely cause is the notes of spent pieces, which stay as long as their part of the log does, and all these stripes were sealed within two minutes. That was not confirmed.
  In `crates/store/tests/faults/register.rs` the store is asked to open no fragment at all.
- A status costs each peer 0.4 ms, so one of 9,000 peers would cost the fleet 4 s of CPU, and a console that asks every 5 s would take 0.01% of a core from each (computed).
- **Not measured:** 300,000 stripes, and a start with cold inodes, since only the whole machine's cache can be emptied of them. If the growth of idling or of a stripe is real and linear, it is ten times as much there.

## What still passes over much

| | when |
| --- | --- |
| A peer lists its fragments | at a status, if one has come or gone since the last |
| A peer checks all its stripes | at the first status in 30 s, and after it has lost or deleted a fragment |
| A member reviews all its fragments | at the start, and when one is found damaged |
| The scrub lists all ids | 66 times in its period |
| Status counts the expired stripes in the trash | each time. They are a day's |
| Rebalancing shuffles a home's stripes | each round in which that home is too full |
| The salvage and `recover` | once |
