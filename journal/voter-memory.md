# One copy of the state, and what a voter writes

The code is `crates/consensus/src/raft/{parts,saved}.rs`, `seat/fetch.rs`, `crates/records/src/entries.rs` and `host::Memory`. `tools/fleet_voters.py` measures it.

## The problem

With 300,000 stripes and 3.2 million open appends, real voters had 203 MiB at rest. One that restarted took 476, the leader 724 while four did, and all took 713 after a blackout.
The leader encoded a whole copy for each peer that fetched. That peer held the bytes, their decoding, and its own old state, which it had read only to learn where its log ended.
Nothing warned, since the catalog was on top of the budget. And checkpoints were four times the log, so at 3,600 commits a second a switch's flash would have taken 150 GB a day.

[Folding](volumes.md) lets a year fit at all, but it fits only once.

## Memory

**The state goes in parts:** a core, then each cell, then the producers by the thousand. Each is a record of the checkpoint's file, and the same records are what a voter sends. They are made when they are asked for, from a clone that shares everything with the live state.

| other ways to stream (argued) | why not |
| --- | --- |
| Serialise into a channel | Serde pushes, so a thread must wait for the network. The simulation has no threads that wait |
| Serialise anew for each piece, and skip what was sent | Quadratic: seconds of CPU for each fetch |
| Spool to a file | It writes the whole state for each fetch, and needs room on a disk that may be full |

Streaming alone would have left three second copies, which came to light only by following each path:

- **A voter's own old state.** It is dropped before another's is fetched. To learn whether its checkpoint is further on, a voter reads only the first record.
- **One for each fetcher after a blackout,** when the source does not run Raft and reads its disk each time. What it has read is now kept for 15 s, and used again if the files' checksum is the same.
- **A follower that is sent a checkpoint** has its live state meanwhile. Leaving Raft to copy it would free that, but could cost a bare quorum its leader. So each part, as it comes, shares the volumes and names that the other state has too.

**Open appends** took 38 bytes each, and 22 in a checkpoint, of which 8 were a running digest that can be worked out. In blocks of 64 they take about 10 (computed). The random id is 8 of those, so little is left to gain.

**The catalog counts in the budget,** but work is always left 48 MiB. Without that floor a voter with a large catalog would refuse every scan for good, as in [bug 409](bugs/409-producers-fill-a-voter.md). Past that point status warns.

## Writes

45 GB a day are 520 kB a second. A commit is about 110 bytes, so the plain log alone would take 400 of them. A whole checkpoint of 137 MB could then be written every 19 minutes, and the log in between would be 450 MB.

| | |
| --- | --- |
| Keep that log on the disk only, and apply it while it is read (argued) | A blackout would replay 4 million commits, or 1.5 million if they are compressed: 4 to 12 s of CPU. Mending the log's file from memory would no longer work |
| A file for each volume (argued) | Thousands of files to check and to mend, and `consensus` would have to know what the state holds |
| **Compress each entry, and write a checkpoint as a patch** (built) | The patch knows nothing of the state. It cuts records where a rolling hash says, and copies the stretches that the base has |

A new base is written once the patches have together grown by its size. Every ten minutes a voter used to write all its files anew against rot, which alone would be 20 GB a day. A large base is now read from the device instead.

| GB a day, with a year's state | |
| --- | ---: |
| as built, measured | **44** |
| without the compression, which about halves a commit (computed) | 62 |
| without patches, which were 11 MiB against 131 (computed) | 170 |
| with the rewrite against rot (computed) | 64 |

The measured figure is the kernel's count of whole pages, so it has what each sync rounds up. It lacks the file system's own journal.

## Measured

`tools/fleet_voters.py target/release DIR --seconds 240`, once for each column: 13 real voters with 9,000 peers, 26 million stripes and 800,000 open appends, which grew to 1.7 million since nobody seals them.
All 28 processes shared two cores of a busy machine. Five voters were on a disk and eight in memory. No query ran.

| | most RssAnon of any voter, MiB: at first | with small piles | until all vote, s | the most CPU of one, s |
| --- | ---: | ---: | ---: | ---: |
| the first start | 216 | 201 | 8.8 | 1.3 |
| 3,600 commits a second | 249 | 233 | | |
| four restart under those | 265 | **248** | 9.3 | 2.2 |
| a blackout under those | 267 | **255** | **19.3** | 3.0 |

The times are the second run's, and the first's were within a second. Both wrote 44.2 GB a day. Of 864,000 commits none failed in the first and two in the second, which was not traced.

**The first run missed the target of 256 MiB by 4%.** A restart added only 7% to a voter's memory, where it had added 130 to 260%. But the state was larger than was reckoned: four bytes a stripe would be 100 MiB, and the file had 131.
The log since the last checkpoint is up to 16 MiB more, but halving that would pass the 45 GB.

**Small piles gained 15 MiB.** Each of 100,000 piles held a whole stripe as its sample, and its own copy of a past that the other table's pile had too. Now a pile has only what its stripes share, a sample is made when one is asked for, and equal pasts are one allocation.
The two were not measured apart. By computation the first gains 12 MiB.

**So the target is met by 1 MiB, in one run, and with no query.** The voter counts 189 MiB as its catalog, so status warns from about the eighth month, and queries can add their 48 MiB.

The blackout's 19 s are 13 voters' work on two cores. Each took 3 s of CPU, so on machines of their own they should be back within 10 s. That was not run.
On links of 1 Gbit/s, a leader needs over 4 s to send four copies, and after a blackout up to twelve peers may fetch from one.

## What is left

- There is no margin. Builds take some 10 MiB and are not shared between two states. For room for queries, old volumes must leave the voters' memory: see [volumes.md](volumes.md).
- A returning voter fetches all 131 MiB, though it has nearly all of them. It could send the hashes of its base's stretches, and be sent a patch. It also writes a new base at each start.
- The simulation's states are too small for a patch, and its disks give files no versions. Only the tests in `saved.rs` and this benchmark reach that code. A follower that is sent a large checkpoint was not measured.

## A later look

**The commits that failed were the tool's doing.** It drew each append's switch at random and waited for no answer, so one switch's appends could overtake each other. The first failures of a new run were `StaleSequence`, which is the right answer. Switches now take turns.

**That run then collapsed,** on two cores that compilers were also using: 321 commits a second for two minutes, and an election every few seconds. A second run of 28 s did not. Its profile had 29% of all CPU in `Saved::is_lost`: every voter read all 130 MiB of its checkpoint
every few seconds, to see whether it was still there. A large file is now read again only when its version has changed. A voter also applied a whole backlog without answering anybody, and now answers every 5 ms. That these caused the collapse is argued, not shown.

One more suspect was left alone. A commit that is sent again after its producer has gone on makes `recall_overtaken` decode all entries of its group's open stripes, and the tool sends thousands of those once it has fallen behind.

One short run with both changes took 3,602 commits a second for 15 s, and none failed. Four voters were back in 6.4 s. After the blackout there was a leader in about 13 s, and not all voters were ready when the run was stopped at about 20 s. **So the target of 10 s is still missed on two cores.**
Each voter writes its whole base anew before it votes, which is the next thing to remove.

## With a core for each voter

The tool now keeps each voter to one core. One run each on 12 cores, with files in memory and 50 s of commits, none of which failed. Seconds until all vote, the most CPU-seconds of one, and the most MiB:

| | the first start | four restart | a blackout |
| --- | --- | --- | --- |
| a5d66328 | 2.1, 0.9, 204 | 2.9, 1.4, 232 | **2.8**, 2.0, 243 |
| a start patches the base that it finds | 6.1, 1.3, 203 | 3.7, 1.8, 236 | **2.5**, 1.5, 229 |

**So the 19 s were the sharing of two cores, and our guess that the rewriting mattered was wrong here.** In the 6.1 s all voters ran Raft and had a leader within a second of each other. The rest was not traced.

The patch (`Saved::inherited`) gains no time in memory. It stays for a switch's flash, on which 130 MiB would take 4 s at 30 MB/s (computed). It trusts nothing of the old base but its checked bytes, so it also serves a state that was fetched.
It costs a read of the base. All its patches count towards the next base, which so comes earlier. The 44 GB a day were not measured again.

`recall_overtaken` now skips the blocks of entries from before a commit was born. Neither run collapsed, with that or without, so it is still only a suspect.

**Not built:** fetching only the end of the log. On links of 1 Gbit/s, twelve voters that fetch from one need 13 s (computed), so a blackout can still miss the target there. It would change what a returning voter trusts of its own disk.
