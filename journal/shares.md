# Taking the arbiters off the leader

## The problem

Every read and every commit must hear from over half of up to 127 arbiters ([bug 205](bugs/205-clocks-stopped-in-a-pause.md)). The leader called
them all, twice for each entry and once for each read. On 140 one-core machines that filled its core, and every scan waited for its share there.
With a panel of 15, which only priced the arbiters, the calm p99 fell from 3.4 and 4.7 s to 1.5.

**The floor (argued).** `recover` may use any majority of the panel, so whatever confirms must meet every majority: 64 arbiters. No clock is trusted, so each
of them must get a message that was sent after the request began, and answer. That is 64 calls for a round. What is free is who makes them, and how many
requests share a round.

## The designs

| | verdict |
| --- | --- |
| One voter other than the leader asks all | Built and measured. It moves the hot spot to another machine, which also has a full share of every scan. |
| **Each voter asks its share, and the asker adds up** | Chosen. The same four hops as before, and no machine calls more than 8 arbiters in a round. |
| A deeper tree of delegates | Not built. The voters are a tree of depth two already, and are called anyway. A third level adds two hops. |
| Members vouch on the replies that they send anyway | Not built. An append reaches 14 peers, who are no quorum of anything that `recover` must reach. A query does reach all, but reads were 5% of the calls. |
| A small quorum: 20 of a fixed 24, with `recover` needing 5 of those besides its majority | Not built. A round would take 24 calls. With peers out at random `recover` would hardly fail more often (computed: 1 in 10 million at three tenths out). But it could be refused with most peers up, which is against its promise. |

The switches that were used below are in commit c79e3304, and the next commit removes them.

### How shares work

A voter's share is itself, if it is an arbiter, and a run of the arbiters that do not vote. It replies with two bitmaps by seat: the ayes of the processes that the panel
names, and those of any. So the asker needs no copy of the panel, and an arbiter that two voters asked counts once. Only counts of one edition add up.

**A frozen arbiter costs no timer.** Asking 69 first and the rest after 15 ms had been tried, and makes every straggler cost those 15 ms. Here a voter asks just what it
needs and waits for all of them, and the slack is one level up: the asker counts on fewer shares than it asks for. A peer that has just frozen holds up one share. Its
voter notices within 50 ms, and passes it over from then on.

| with 127 arbiters | ayes from each voter | ayes asked for | shares that may be held up |
| --- | ---: | ---: | ---: |
| a read | 8 | 104 | any 4, for every size of panel (a unit test) |
| an entry | 7, and 1 from the leader | 85 | 3 |

If the shares fail or take 100 ms, or while the panel changes, one voter asks all, as before. So every hard case still runs the old code.

The leader's call for a share also carries the entry's mark, which saves 12 calls. A read keeps its two calls apart, so that a query can begin at the marks, two hops
before the confirmation. In one cell its root goes straight to the voters.

### One round for an entry, not two

The round after the commit stays. It could have run beside the write, since a client cannot tell a late commit from a late reply. But a leader that is frozen with an entry under way would
then usually acknowledge it on waking, and lose it. Now that takes a freeze in the last round trip.

The round before the write keeps voters that were given up from making their peers delete, move or enlist. A commit of rows makes them do none of that: it is one more append in the
end of the log that `recover` left behind. So appends skip that round for a second after a confirmed entry. That second only bounds how much such voters write. No answer rests on it.

### Fewer entries

An entry's cost does not depend on what it holds. A busy leader keeps an average gap of 180 µs for each peer, from 56 peers on: 25 ms in a cell, and 50 at most.

- **First try: a longer period for the batcher's timetable.** It did nothing: 53 entries a second. The timetable wakes when three items meet, and evenly spaced appends never do.
- **Second: rest after an entry, on trial for a few lone entries in a row, and for as long as entries are shared.** Still 50 a second, and a p99 of 54 ms. The feeder held
  proposals back until its last batch was answered. So the leader saw one at a time, and a proposal could wait out two gaps.
- **Third: the feeder holds them for 2 ms only,** and after a pause two entries may follow each other at once. A lone client that waits for each answer pays for the trials: 1.5 ms an append (computed).

## Measured

140 peers over loopback on 12 cores of a busy machine, with 1,867 rows a second from 140 producers and 20,000 queries an hour. Each row is one window of 10 s, read from `/metrics`
and the processes' CPU clocks. `bench` checked every answer. Counts repeat to 5%, and waits only roughly: 786362e6 had a mean acknowledgement of 22.8 and of 17.3 ms.

| | entries a second | the leader: calls a second, % of a core | the hottest other voter, % | the catalog's calls a second | acknowledgement: median, p99, ms |
| --- | ---: | --- | ---: | ---: | --- |
| before, twice | 53, 56 | 15,478 and 16,192; 44 and 46 | 8 | 16,129 and 16,842 | 21, 46 and 15, 40 |
| one round for an entry, by itself | 56 | 9,682; 30 | 8 | 10,374 | 9, 32 |
| that, and another voter asks all | 54 | 2,069; 14 | **22**, with 7,461 calls | 10,047 | 8, 56 (1) |
| shares, by themselves | 57 | 3,485; 16 | 11 | 12,692 | 8, 21 |
| shares and one round | 57 | 2,467; 13 | 10 | 7,085 | 6, 16 |
| and the leader has no share; the second try at a gap | 50 | 1,887; 11 | 8 | 6,577 | 7, 54 |
| the third try, and the [postman](small-appends-of-a-cell.md) | 20 | **798; 5.7** | 5 | 3,191 | 61, 95 |

(1) With the first try at a gap.

The last row has two changes that were not measured apart. The postman's round of 80 ms is 40 ms of its wait (computed), and brings a cell's commits in bursts, which is also why
it has fewer entries than the gap allows. **So the acknowledgement is slower than before over loopback,** where the arbiters' calls were cheap. It was 226 ms on real machines.

With shares, a dashboard's median fell from about 19 ms to about 15.

| | before | now |
| --- | --- | --- |
| the leader at 3,600 commits and 6 reads a second from 64 cells, % of a core | 51 to 60 (an earlier harness, on other cores) | 8.2 to 8.6 in four runs |
| a commit then: median, p99, ms | 64 to 74, 88 to 104 | 64, 100 |
| 700 peers and 280 appends a second: the leader's calls a second, % of a core | at 560 peers, 15,800 to arbiters and 48 | 838, 6.4 |
| calls to arbiters, for Raft and for marks, a second | 18,000 at 560 peers, and 20,700 at 1,260 | 2,930 at 700 |

The first two rows are `cargo bench -p shardcount-catalog -- larchmont`. The last does not grow with the cluster. For the 505 appends a second of 1,260 peers it makes 5.8 calls each (computed), where it was 41 and the aim was 4.

**Idle.** The leader polled all arbiters every 5 s, after a round of its own. It now does so once a minute while all answer as they are named, since one that restarts joins anyway. In 20 s soon after a load of
140 peers, the leader made 82 calls a second where it had made 265, and the catalog 205 where it had made 312. Both windows had some commits. Raft's heartbeats, 60 a second, are the rest of the leader's.

## Checks

- `catalog/src/arbiters/model.rs` has no clock, and lets a voter ask any arbiter and end its round at any time. With two voters (45,942 states), and with a voter that lags behind a change of the panel
  (540,520), nothing that begins after a recovery is confirmed. It catches four planted bugs: joining a round under way, keeping the last count, adding numbers for seats, and overlooking later panels.
  Both settings together had too many states. The model was written with the code, and has only one asker and no restarts.
- The simulation never had voters that were given up and lived on. `simulate --give-up` has, and `tests/plant.py` plants three bugs for it. Each is caught by the first seed. It has no rows, so it does not reach the appends that are written
  ahead: `catalog/tests/arbiters.rs` does. That test at first froze half of the peers while the panel was still the 14 seeds, of whom the voters are a quorum, and so saw an acknowledgement.

## What it costs, and what is left

- Each voter keeps 9 or 10 more connections, and a read makes 13 more calls between its root and the voters.
- Voters that were given up or cut off from the arbiters may commit up to a second of appends, which are never acknowledged.
- An entry still has 24 calls of Raft's. Half are notices of the commit, which the call for the share could carry if openraft let us leave them out.
- An entry that has any other command than an append's still takes two rounds, and its appends wait for both.
- With a gap of 50 ms a commit can still wait twice, since a voter holds those of its cells back for 20 ms. The leader could tell the voters when its next entry leaves.
- Nothing here ran on real machines, nor under faults with more than 42 peers.
