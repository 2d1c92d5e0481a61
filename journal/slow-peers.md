# Peers that stay slow

## The problem

The grace deals with a peer that misses roll calls. One whose disk takes 200 ms to sync, or whose link adds 200 ms, answers every
call in time, and so kept its fragments for ever, and slowed each append and query that touched it.

## Making one

| way | why not |
| --- | --- |
| `tc`, cgroups, FUSE | they need root or a device, and only Linux has them all |
| a proxy before the peer's ports | two peers share one connection, dialled by either, so every peer would need one at all times, and calm traffic would be copied twice more. It does nothing for a disk |
| **wrappers at the `host` seam** | chosen. They are in the binary under test, so older versions get freezes only |

[docs/benchmark.md](../docs/benchmark.md) describes them. The first slow disk charged a seek for every read. An open stripe is
thousands of small reads of a log that was just written, which a real machine has in its page cache, so the disk was given one.

## What one costs

One slow peer of 20, another every 30 s: 2 million rows, 2,000 more a second, 300 queries, six cores of a crowded machine. One run
each, and three calm ones, which show how rough the figures are. Every answer was right. Waits are in ms.

| the slow peer | query p50 | query p99 | acknowledgement p50 | acknowledgement p99 | attempts refused |
| --- | --- | --- | --- | --- | --- |
| none | 26 to 70 | 154 to 1,169 | 80 to 116 | 188 to 1,546 | 0 |
| frozen | 48 | 742 | 91 | 475 | 0 |
| a slow disk | 104 | 1,919 | 414 | 5,427 | 2.7% |
| a slow disk with no cache | 8,278 | 79,815 | 779 | 6,851 | 6.2% |
| a slow link | 1,334 | 4,372 | 1,109 | 6,366 | 4.2% |

**A peer that was slow cost far more than one that was frozen,** and moving its fragments does nothing for a spell of 30 s. Any byte
made a peer healthy again, however late it came, and a slow disk does not delay pings at all.

## Doing without one at once

| sign | |
| --- | --- |
| a call takes longer than usual | it was the only one, at 750 ms. Calls differ a thousandfold by nature, and under load all are slow |
| a bound on each step's time from its rows | not built: it needs a cost for every expression, and says nothing to the next query |
| **pings that are timed by their own pongs, and pongs that report the disk** | chosen (`net::lag`, d6815c0) |

A peer is *late* after two slow pongs in a row, or while its reads have lately waited far longer than its fellows' have. It is then
passed over like a frozen one, and is pinged until it is prompt. The reads that count are those of over 5 ms, each for 50 ms at most,
so that one freeze does not look like a disk. 28 peers and 20 million rows on 8 cores, 344 queries, one run each:

| one peer has | query p50, before and after | query p99 | slowest query | acknowledgement p99 |
| --- | --- | --- | --- | --- |
| a slow disk | 134, 17 | 6,360, 232 | 7,541, 298 | 988, 241 |
| a slow link | 45, 21 | 756, 598 | 5,152, 1,009 | 253, 207 |
| freezes | 15, 16 | 131, 150 | 166, 213 | 159, 160 |

At full size, slow disks and links now cost about what freezes do: a p99 of 359, 444 and 593 ms, against 415, 354 and 434 (db61058).

What went wrong on the way:

- **The link's tail stayed,** at 1,062 ms in another run, and all of it in the first seconds of a spell. We first blamed too lax a limit,
  and tightening it did not help. Then a root that had just been slow itself was seen with a patience of 1 s: it still took everyone
  for slow, and hedged nobody. A prompt call now ends that (b15ddf4). **It was not the whole cause.** In three full runs of
  that commit, the four slowest queries of each took 1.3 to 3.9 s, and all twelve began within about 3 s of a change of the slow peer.
- **The rest of it.** We logged every call of over 150 ms, and changed the slow peer every 8 s (8 cores, 25 million rows). A peer whose slow link has just
  been mended still has a second's backlog of other peers' messages, but answers a new client at once. As a root it then has the greatest patience, and waits for the
  next slow peer. Such a root now has another peer relay its rounds. The same log showed a slow disk being trusted again every few seconds, since a peer that
  is passed over reads nothing, at 300 ms a time. Its waits now fade ten times more slowly while its syncs are slow.
- **Late is not absent.** Three places gave up on a peer that was not healthy, and had to learn the difference. A fourth was missed:
  with 4 of 18 peers dead and one slow, appends were refused, since no group could do without all five. A check of the promises found it
  (fdb8608).

A slow sync alone makes nobody late, and a narrow link with a short round trip is late only while it is full.

**A read that hangs** had come to count only after 500 ms, since on a crowded core it may just be waiting for its turn. A query that met a slow disk
first was then hedged after 180 ms at the median, against about 100 without that rule. Now the thread's state is looked up after 50 ms, and a read that is
asleep counts (99dd36a): 42 to 158 ms in four runs. A peer that is late is also hedged without the pause that a silent one gets (39ed1cd), which was not measured by itself.

## A peer that is short of CPU

On 28 small machines, one was nearly always busy, and every scan waited for it ([fleet.md](fleet.md)). Its pings were prompt, because the I/O thread outranks the scans.

| sign | |
| --- | --- |
| a round's last tasks take far longer than its others | not built: every query would first wait, and the slow peer may be a step of another lead's task |
| how long its jobs have queued | not built: that is also what a useful stand-in looks like, and it vanishes as soon as the peer is passed over |
| a probe on the roll call, and a mark | not built: it takes minutes, and gives some other peer two groups |
| **how many times their CPU time its scans take** | chosen (0f89c8f; `host::stretch`, `net::hunger`) |

Pings and pongs carry that *stretch*. A peer that is three times above its fellows' fifth highest says so in its pongs, and is late. It judges itself, since it is pinged by
everybody, while a lead hears from too few to compare. In an overload all stretches rise together, so nobody is passed over. A peer that is passed over has no scans
to time, and spins for 10 ms every 2 s instead. Single runs, with 30,000 rows a second appended; waits in ms:

| | passed over | p99 | adhoc p90 | heavy p50 | heavy p90 | heavy queries' bytes a row |
| --- | --- | --- | --- | --- | --- | --- |
| 19 peers with a core each, one beside a busy loop | no | 839 | 154 | 46 | 406 | 0.65 |
| | first version | 372 | 68 | 36 | 133 | 1.15 |
| | 0f89c8f | 462 | 86 | 35 | 247 | 1.13 |
| 27 peers on 8 cores, and one beside three loops | no | 1,022 | 117 | | 766 | |
| | first version | 294 | 112 | | 234 | |
| the same with one loop | no, and not judged starved either | 273 | 108 | | 222 | |

In the first version's run the slowest queries were those of the 5 s that it takes to notice, and the first rebuilds. The peer was used again about 10 s after the loop ended. The last row's peer had
a stretch of 5.5 among fellows of about 3, and cost nothing. The first version took no healthy peer for starved among 280 on 8 cores, nor in six rough runs of 28 on 8. The final one also leaves out the
longest wait, which may be a pause of the whole machine.

It does not see a core that is merely slow, until that is also full. It is off in clusters of over 500 peers, where a machine's 36 would be passed over at once and packets are what is scarce.

## Moving off one that stays slow

| who measures | |
| --- | --- |
| the warden times its roll calls | says nothing of disks, and a warden on a slow link finds everyone slow but itself |
| writers and leads report who kept them waiting | a peer that has been emptied gets no work, so nobody sees it recover |
| **each peer probes itself** | chosen: a synced block, and the quickest echo from three fellows, every 15 s. The times ride on the roll call |

Only the last was built. The warden keeps a debt for each peer, as for the grace: up one for each round in which it is 8 times slower
than the cell's upper quartile, and down one otherwise. At 300 it is marked, and at 0 cleared. So a spell of 30 s comes to 45 at
most, and when over a quarter of a cell is slow nobody is.

The mark is in the catalog. Kept by the warden alone, it would leave an emptied peer looking like the least loaded one, and every
detour would choose it. A marked peer is not eligible, so the moves and the change of voter are those of a drain. The warden marks two
at most, and only while no stripe would be stranded and 18 others are eligible. It clears a mark as soon as either stops being true.

With 28 peers and `--slow-seconds 60`, a peer with 200 ms more in its round trips was marked after 62 and 64 s in two runs, and
its few stripes had moved within 4 s. What that gains was not measured: waits with nobody slow varied eightfold on that machine.

## Limits

- The probes see latency. A narrow link shows only while it is full, and slow reads only if syncs are slow too. A want of CPU moves no fragments.
- A new warden keeps the marks, but starts the other debts again.
- The simulation runs the probes, but no run of it is long enough for a mark.
