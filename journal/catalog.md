# The catalog: commits, the latest snapshot, and the feed

Every append ends in a commit, and every query begins by asking for the latest snapshot. A dashboard query has about 10 ms
in all, and no frozen peer may delay it.

The figures are from `cargo bench -p shardcount-catalog`: 28 catalogs on threads of one process, with real sockets and synced
files but no TLS, 5 s a run, in an open loop with 200 reads a second. A read is `latest()` and then `view_at()`. The machine has
32 cores and was **very busy** with other work, so compare only runs that were side by side.

## Reading the latest snapshot

Raft's usual read asks the leader, which confirms with a majority that it still leads. That was built (commit c5a3355,
removed in bfb3aff) and run beside the read from a majority of voters, at a load average of 170 to 180:

| | from a majority: p50 / p99 / worst, ms | from the leader |
| --- | --- | --- |
| idle | 0.45 / 1.3 / 4.1 | 0.76 / 2.6 / 8.4 |
| 2,000 commits a second | 0.87 / 7.4 / 10 | 4.0 / 52 / 59 |
| 20,000 commits a second | 1.9 / 21 / 29 | 15 / 90 / 132 |
| leader frozen, worst of 3 runs | 0.57 / 12 / 22 | 7.2 / 1,240 / 1,360 |
| leader killed, worst of 3 | 0.66 / 9.0 / 25 | 5.1 / 1,240 / 1,290 |
| leader and 3 voters frozen, worst of 3 | 0.63 / 11 / 25 | 5.9 / 1,520 / 1,580 |

The stall was expected. That the leader's read is also four to eight times slower under calm load was not; the likely reason
is that its confirmation queues behind replication. At a load average near 50 the majority read took 0.37 / 3.9 / 9.0 ms at
2,000 commits a second.

The majority read is an ABD register over the highest committed entry (`latest/mod.rs`). Three things were not obvious:

- **The maximum of a majority is more than is needed.** Under load the voters often disagree, and the maximum then has to be
  written back, a second round trip. But a snapshot that was given out is on 7 of 13, so it is at most the seventh lowest of
  any replies. That is the maximum of seven replies, and the median of 13, which a majority has already. The read starts the
  write-back and ends by whichever comes first. Since [bug 150](bugs/150-voters-on-both-sides-of-a-cut.md) an answer takes nine voters and the ninth lowest, so more reads write back.
- **Knowing the number is not having the state.** A leader can freeze after it has told the voters a snapshot and before Raft's
  own notice of the commit. Then nobody would apply the entry until an election. So a voter that is asked for such a view hands
  itself the heartbeat that the leader would have sent, if its log has that very entry.
- **Majorities of different rosters need not meet.** A voter does not answer while its log holds a change of voters. Reads
  wait for that change, which takes a few commits. If the leader dies in just that moment, they wait for the election too.

Acknowledgements pay for all this with one more round trip.

The model (`latest/model.rs`) runs the real tally with three voters, a writer, a reader and two commits: 93,465 states with a
restart, and 372,186 with a change of voters. It catches a read with no write-back, a voter that answers straight after a
restart, and one that answers during a change. Both faults together, with three commits, did not finish in 100 s.

## Commits

Proposals are batched on their peer, then by one of three feeders of the cell, then by the leader. All in one entry share a
snapshot. Every entry reaches every peer, so the leader leaves time between entries (load average 170 to 180):

| least time between entries | commits a second | entries in 5 s | CPU of everything | commit p50 / p99, ms |
| --- | --- | --- | --- | --- |
| none | 2,000 | 3,093 | 9.4 s | 10 / 41 |
| 5 ms | 2,000 | 721 | 7.1 s | 15 / 60 |
| none | 20,000 | 1,010 | 8.6 s | 81 / 515 |
| 5 ms | 20,000 | 558 | 8.5 s | 42 / 189 |

The gain is smaller than guessed, as a busy machine batches by itself. 5 ms is kept, times the square root of the number of
cells, because it bounds the messages that each of 9,000 peers receives. At a load average near 50, commits took 7.3 / 18 ms at
2,000 a second, and 7.5 / 12 ms at 20,000.

A batch is sent again whenever its fate is unknown, so the state remembers the outcomes of the last 131,072 commits and DDL. The
first plan was to forget a commit once its group's floor had passed it. That is wrong: a late second delivery would be told
"refused", its writer would send the rows elsewhere, and they would count twice. A proposal older than the memory is now
answered with "in doubt".

A producer's sequence is counted for each table. Counted across tables, a producer that starts at 1 in two of them would have
its second append acknowledged and not stored.

With the state of 9,000 peers in 64 cells, and every commit making a new stripe up to 310,000 (28 peers running; two runs, at
load averages near 50 and 130):

| commits a second | commit p50 / p99, ms | read p50 / p99, ms |
| --- | --- | --- |
| 2,000 | 60 to 61 / 110 to 114 | 0.4 / 2.5 to 4.0 |
| 20,000 | 76 to 243 / 315 to 821 | 0.4 to 6.2 / 9 to 123 |

None failed. At ten times Larchmont's rate reads suffer. Voters apply 800 commits at a time on the thread that answers reads, and
the profile suggests that followers fall behind the kept history and are sent whole views. That is where to look first.

## The feed

What follows is as it was at 420 peers. [fleet-control.md](fleet-control.md) says what changed for more.

Voters decide and emit *changes*; a view applies the same changes by the same code. Replaying commands instead would need the
producers and the other cells on every peer. Each peer keeps one call waiting at its upstream. That needs no list of
subscribers and no queue for each, and a slow follower just gets more in each reply. Up to 64 peers follow the voters, and
beyond that three feeders in each cell do. An upstream is watched for stalls only once a query has found the view behind, as
watching means pinging.

A follower of a feeder then rests for 250 ms (7f80785), and a query that needs more pulls it from the relay. Without the rest,
each of about 115 entries a second woke all 420 peers of a three-cell cluster. Loading 1.9 million rows into it on 16 cores
took 98 s, and with the rest 27 s (one run each). The price is a round trip for each query, which was not measured.

Whole idle peers under `shardcount dev`, over 20 s, in percent of a core:

| peers | start | leader | other voters, median / worst | the rest, median / worst |
| --- | --- | --- | --- | --- |
| 28 | 1.1 s | 0.50 | 0.21 / 0.28 | 0.05 / 0.06 |
| 420 | 4.3 s | 0.86 | 0.05 / 0.68 | 0.07 / 0.50 |

Private memory was 5.4 to 9.5 MiB. The leader and some others miss the target of 0.2%. Nothing here has run with more than 420
live peers.
