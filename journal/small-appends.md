# Small appends

The beat and the gate have since been replaced: see [one-batcher.md](one-batcher.md).

## The problem

The main job appends 120,000 rows a second as about 3,500 appends. Each took 28 messages, 14 syncs and its share of 200
catalog entries a second, each of which is some 45 calls and 9 syncs more. That was two thirds of all the peers' CPU, on the
threads that also carry queries. On 16 busy cores it did not keep up.

All figures are of 28 peers with TLS and syncs, a million rows loaded, and 10 to 60 s of the full rate. They are single runs
on a machine whose other half was compiling, where a bulk load made half the rows for each core that it does on a quiet one.

## What was built

**A beat** (5bcdf9f). A peer that is given 200, 400 or 800 pieces a second holds its own small appends, already encoded,
until the wall clock is a multiple of 25, 50 or 100 ms. All that it has for one member then travel in one message, and the
member waits a tenth of a beat so that one sync serves all senders. Nothing is agreed between peers, and a wrong clock loses
only the sharing. A peer of a large fleet gets a few pieces a second, has no beat, and sends at once. A peer also keeps the beat of the members that it
sends to, or one straggler would [take it from a whole group](overload.md).

With it:

- A piece's lanes are one string of bytes (c74af99). They were 350 allocations for each append, made twice.
- The leader gathers for 15 ms when recent entries were crowded. A rough run made 1,353 entries in all, load included, in
  about 45 s.
- A commit that names a producer is not remembered a second time. That list was 131,072 entries in every checkpoint.
- A member is pinged only after 40 ms without its receipt. At 10 ms nearly every message cost a ping too.
- Members join new pieces to their open stripes as the view changes, not once a second, and find the new entries without
  walking the old. The log is searched for dead segments only after something has died.

| 16 cores | appends a second | peers' cores | refused | acknowledged, median | p99 |
| --- | --- | --- | --- | --- | --- |
| before | about 950 | 5.0 | 49% | 7,727 ms | 17,285 ms |
| the beat | 3,500 | 6.0 | 0 | 102 ms | 189 ms |
| all of it, with queries | 3,500 | 6.1 | 0 | 101 ms | 179 ms |
| rough: 7 freezes and 3 deaths in 40 s, the leader once | 3,500 | 5.5 | 0.09% | 99 ms | 203 ms |
| rough: 11 freezes and 2 deaths in 60 s, not the leader | 3,500 | 5.5 | 0 | 100 ms | 201 ms |
| 10 million rows loaded, with queries | 3,500 | 5.3 | 0 | 100 ms | 152 ms |
| on 8 cores, with queries | 3,500 | 4.3 | 0 | 101 ms | 200 ms |
| on 6 cores, with queries | 3,500 | 4.6 | 0 | 108 ms | 470 ms |

Six cores are the edge: another run there, with an earlier gate, tipped into the overload described below. The price is the
median: 100 ms at this rate, where an idle machine took 30 ms before. The commits after the beat changed
the CPU by less than these runs can show.

## What lost

**Coding several appends into the same lines** was not built. A peer has about 12 appends in a beat, for 8 pairs of a table
and a home, so there is nothing to join unless the peer picks the home. Then a client's retry at another peer puts the same
rows in other slots and slices, and for a short line two slots show every family. One duplicate would also void its
neighbours' pieces. And it could not meet the disk target: large appends, which pad nothing, take 0.41.

**Staggered beats** (19fb57c). A common beat makes a burst, which on few cores delays pings. So each peer was given its own
phase, and members synced on a shorter common beat. It costs more syncs, entries and wake-ups than the calm is worth:

| 6 cores | rows a second | acknowledged, median | p99 | queries, median |
| --- | --- | --- | --- | --- |
| one beat for all | 118,000 | 108 ms | 470 ms | 51 ms |
| staggered, syncs every 25 ms | 90,000 | 2,872 ms | 5,954 ms | 1,187 ms |
| staggered, syncs every 50 ms | 86,000 | 276 ms | 4,979 ms | 755 ms |

**Another allocator.** mimalloc is 13% of the profile, mostly a cache miss on the next free block. The I/O threads took 4.3
cores with it, 3.9 with jemalloc and 4.8 with glibc's; whole runs took 5.8, 5.8 and 5.9.

## What is left

The profile is flat. Of the samples in four peers: HTTP with TLS 14%, parsing and encoding 17%, peers' connections 16%, sleeping
and waking 11%, joining and sealing 12%. Each runs with cold caches, since 28 processes take turns.

## Past capacity

The gate now halves when appends take long *and* pings are slow, down to one append, and doubles when either recovers. An
append waits there unparsed, and is dropped if its client leaves. After 5 s with all 28 peers on one core, one peer's
appends took 4,466, 1,602, 124 and 113 ms in the first four seconds back on 16.

**Down to one append was wrong for small ones.** Those of a beat share their messages, so fewer cost as many packets and get less done. On 28 machines of one core the gate
closed, and stayed closed: a third of the appends got through, 67% of attempts were refused, and the p99 was 58 s. With at least 64 at a time (ad4864a) all got through, with a p99
of 0.6 to 1.1 s in five runs. The host was busier in the one run before, so that is not all the gate's doing.

**Lasting overload is still wasteful.** On 4 cores 48,000 to 91,000 rows a second got through, and acknowledgements took 4 to
8 s. One hiccup of 50 ms sends all of a peer's waiting clients to others on new connections, whose handshakes are the next
hiccup: clients made three attempts of each append, and accepting them was over a third of the CPU. Giving the benchmark's
pings connections of their own did not change that. Spacing handshakes out (d8b4d0e) cut them from 21 to 13% of the CPU,
but attempts rose to seven and queries waited behind them for 13 s. 140 peers share no messages. On 6 cores they stored
12,000 rows a second, and 71 of one peer's 242 appends ended in doubt, because the gate did not count the commit. Now that it
does they stored 24,000, with 10 of 292 in doubt.

## A frozen leader

Appends waited 1.3 s or more for Raft's timeout. Now a voter that is asked who leads pings the leader, and stands after 150
to 350 ms without an answer (`catalog/src/voter/oust.rs`). With the leader frozen three times at the full rate, the slowest of
92,338 appends took 510 ms. A saturated cluster of 800 peers then changed its leader three times with no fault, so each leader
doubted within 30 s doubles the wait. That run was not repeated.
