# The control plane among thousands of peers

Nine voters must serve 9,000 peers, and 36 peers share each core. Unless it says otherwise, a figure here is one run of 30 `host`s of 36 peers on
loopback addresses, on 9 cores of a machine that was busy with other work. That is over three times as crowded as the fleet. **Nothing here ran with more than 2,880
peers.**

## One token for many machines

| | |
| --- | --- |
| files issued beforehand, sealed in the catalog, as `invite` does | every peer would carry 9,000 peers' files, and nobody knows the addresses in advance |
| the token holds the authority's key | it could never expire |
| a peer issues certificates | a stolen peer could admit others |
| **the founding `host` process issues them, to whoever proves the token** | chosen. The proof is `net`'s own mutual TLS under an authority derived from the token, so there is no new cryptography |

It waits for 14 machines before it founds, so that the 28 seeds and 9 voters are spread from the start.

## Falling back is what brought it down

Every path had a fallback: if a seed or feeder stalls, ask the next, and then the voters. On a crowded core everyone seems to stall, so everyone fell back, and the
handshakes made more stalls.

| | formed in | connections at a seed or voter |
| --- | --- | --- |
| at first | 26 s; after a restart of all it was not back in 60 s | 1,000 |
| reads, pulls and commits stay with the feeders | 23 to 25 s | 1,090: the *joins* still went round all the seeds |
| one seed for each peer, but to the leader if that is silent and the request is 1 s old | **100 s** | 1,095 at two voters |
| only after the feeders have *been silent* for 1 s (79c022a), with the quieter watcher of 3b73e48 | **4 to 6 s** | under 100 |

The last row has two changes, which were not measured apart. 2,880 peers formed in 10 s once, and once never: the peers that waited for the first election pinged
so much that it could not end. With their watching backed off, and a doubled election timeout, they formed in 25 s. A restart of all 2,880, at 320 to a core, was not back in
45 s. On 30 real machines, 1,080 peers formed in 6 s and restarted in 9.

Wardens were the lowest ids of a cell and feeders the highest, which would have put all 192 feeders on six machines. Both now go by a hash.

## At rest

An idle peer woke 14 times a second, mostly for timers of a second each that the runtime's wheel visits two or three times. They now share one tick. With the storms gone too,
the median peer went from 0.12% of a core (among 420) to 0.03%, with 5.7 MiB; among 2,880 it has 6.3 MiB. Wardens, feeders and voters used 0.4 to 0.8%, which misses the target of 0.2%,
before the roll was called less often. Polling a drag's file cost another 0.05%.

## Packets

On real machines a packet costs 60 to 100 µs at each end, which loopback hides. We guessed that an append's 14 pieces were nearly all of them. But about half were the
catalog's, whatever the rate of appends: 60 entries a second, each replicated, announced, marked and fed to every feeder.

| 0.2 appends a second for each peer, one group a day | TCP segments an append, all told | entries a second | acknowledged, p50 / p99 |
| --- | --- | --- | --- |
| before (560 peers) | 139 | about 60 | 43 / 120 ms |
| 64e3083 (1,080 peers) | 74 | 14 | 90 / 175 ms |

The sizes differ, and the larger spreads the fixed cost further, so the gain is somewhat less than it looks. Entries are up to 50 ms apart, feeders rest too and pull when a
query needs it, and bystanders and the roll go at 4 s. A call is three segments, or four if its reply takes over 40 ms or both ends call. `TCP_QUICKACK` changed neither.

Most of the 42 that remained for pieces have since gone to a [postman](crowded-machines.md).

## The highest rate

`cargo bench -p shardcount-catalog -- cells`: 64 cells of 14 catalogs, as threads of one process on 9 cores, without TLS or pieces, syncing to memory. One peer of each cell commits, for 5 s, beside 200
reads a second.

| commits a second | feeders call the leader: p50 / p99, ms | its CPU | through the other voters (chosen) | its CPU |
| --- | --- | --- | --- | --- |
| 2,000 | 87 / 150 | 21% | 73 / 125 | **9%** |
| 10,000 | 103 / 214 | 24% | 119 / 265 | 14% |
| 20,000 | 139 / 531 | 28% | 176 / 568 | 19% |
| 30,000 | 343 / 686 | 30% | 1,120 / 2,720 | 29% |
| 40,000 | 885 / 2,100 | 36% | 1,340 / 4,580, and 0.3% failed | 42% |
| 60,000 | 60% failed | | 71% failed | |

The right-hand side also has the slower entries and resting feeders. It is worse near the limit, and an earlier version of it (1e9a4cb) failed 62% at 30,000. It was chosen because
every query waits for the leader's machine, so its load at Larchmont's rate matters more. So the catalog takes ten times that rate, and 30,000 only with waits of seconds. The leader is not what
ran out; we believe that the 9 cores did. Past the limit, less gets through than at it, since batches are sent again after 2 s.

## Dials

With 540 peers on two cores, a burst of appends made every peer dial its whole cell. The handshakes shared the cores so evenly that all ran out their 5 s, and were begun again.

| | dials, for about 36,000 pairs | of 300 appends sent 20 to 30 s later, acknowledged |
| --- | --- | --- |
| at first | 183,000 | 0 |
| 8 dials at a time for each peer | 62,000 | 6 |
| and a dial lasts 25 s, a silent connection 30 s | 50,000 | 79 |

It is still a collapse, but one that ends. In a large cluster an append also sits out a member's pause for about half a second before it dials another group.

## A frozen machine

With the leader's machine frozen for 6 s (20 machines of 28), a new leader stood within 0.5 to 0.8 s, but appends had a p99 of 1.7 to 2.9 s. We suspected the extra hop. A trace showed each
writer trying up to six groups in turn, and waiting at each for another peer of that same machine. It now avoids the machine (76388b0): 0.8 to 1.0 s. That was before the half second above.

## Many stripes

9,400 stripes on 280 peers is the density of 300,000 on 9,000. Peers had 11 MiB, and after a machine's death about 250 stripes a second were moved, which is the wardens' limit of 128 each.
A voter's state at 300,000 would be about 100 MB by estimate, so it is counted on top of the peer's budget.

## Left

- A root that finds four relays of a cell stalled still fetches that cell's whole view from a voter, with the list of all peers.
- Eight first dials to silent peers hold up a large cluster's further dials for 5 s.
- The founder's directory is the only copy of the authority.
