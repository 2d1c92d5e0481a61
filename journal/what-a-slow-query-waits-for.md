# What a real cell's slowest queries wait for

## The questions

[The last runs](a-cell-again.md) were read as "rebuilding sets the p99". Listed by time, their reports say something else too.
With no fault at all, a week of `top_networks` took 1,031 to 1,483 ms six times of seven. Soon after another it often took 499 to 894, even with 6% of its rows rebuilt.
Over loopback a cold `top_destinations` costs its busiest peer 270 ms for each group, and on the machines it took 2 to 3 s. Loopback explains neither.

So steps of 25 ms or more are now logged (`query::member::timed`), and each machine's counters of CPU, faults and TCP were sampled every 50 ms. All runs had the cell's 8 million rows for each one-core machine, and appends.
**Each is a single run, and its answers were not checked** unless that is said.

1. Is it TCP, fresh pages, or one slow machine, and where does a stand-in's time go? 42 machines.
2. Do the changes below pay, and what is slowest then? 112 machines, the fewest at which a peer is in four groups.
3. Which setting of a socket ends the stalls that the second run showed? 112 again, since 42 had too few of them.
4. That set had no long stalls. Does a cap on the pace end them on another, and which cap? 112 again.

## What the traces showed

| | what we had guessed |
| --- | --- |
| **A stand-in's machine pays 20 ns for each byte that it takes in.** One took in 135 MB in 2.7 s and was 6% idle: 0.72 s in the peer, 0.63 in its system calls, 0.86 in the tunnel and the rest of the kernel, 0.44 stolen | 7 to 9 ns, for both ends together |
| **A rebuild starved the scans at its stand-ins.** A scan of under 0.2 s waited for 1.9. Receiving and decoding ran at niceness 0 and 3, and scans run at 10 | blocking on connections, or permits |
| **A lead asked two of a task's four stand-ins at a time,** in among its own tasks, since it runs one task more than it has cores | all four at once |
| **One pair of peers stalls for 1.1 s in TCP's timeouts,** in most slow runs of a warm `top_networks`. All the others have ended by 0.6 s, and both machines are idle | fresh pages, or BBR's pacing. Cubic and larger buffers changed nothing clear on 42 machines |

## The roofline

A holder has 11.4 million rows in four groups. A cold `top_destinations` takes 139 MB for each group, or 35 MB for each of its four stand-ins: **0.7 s** at 20 ns a byte, if no peer stands in twice.
But a slot has only ten peers. With one holder out some peer usually stands in twice, and with two out, three times: 2.1 s. Spread evenly over the 25 or so peers that may decode those eight groups, it is 0.9 s. That is computed.

## What was built

| change | by itself |
| --- | --- |
| **Helpers** (`rebuild::relief`). A batch that must wait for a turn goes to whichever other parity slot of the family has one to spare, and a tenth of the bytes come back | See below. They cost 2 to 5% more bytes. A helper stashes nothing, so the group's next straggler pays again for those stripes |
| **Rebuilt tasks begin first,** four at a time beside the lead's own. A screened task's keys are rebuilt while its rows are graded | measured only with the helpers |
| **Batches are cut by what strings really take.** A column of labels had gone one stripe at a time, in replies of a few kB | likewise |
| **A large batch is decoded in the queue of scans,** at twice its query's cost. It keeps its turn meanwhile, so the traffic stops too. Turns go to the step that is nearest its end | not by itself. It is aimed at the adhoc p99 |
| **The stash is written after the rebuild,** or once 24 MiB wait | not measured. Stand-ins that stashed spent 1.4 to 5.5 ns a byte more in system calls than those that hardly did |
| **A stand-in tests first the columns that it has kept** | `slow_flows` after `top_networks`: 41 MB, now 34 |
| **Relays share their doubts** (`query::relay::doubts`). In one cell every peer is a relay once in 25 s, so each met every straggler anew, and bore up to 100 ms of silence. Now it has the others ping the straggler. They believe only that ping | 14 peers, one frozen, each root in turn. A dashboard took 6.5 ms more than calm, and now 1.7. `subscribers_by_app`: 50 more, now 9. It costs a call and a ping for each member and freeze |
| **A later round finds a task's parts where they were done.** A holder that thawed had them under other names, and read everything again. A task that lacks only its edges' times is no longer cut in four | argued from the code |

The first three and the order of tests, on one machine: one group with a real week's 30 million rows, about a core for each peer, one peer frozen. Cold waits in ms, medians of three, before and after. Every answer equalled the calm one.

| | like stand-ins | two peers beside a busy loop |
| --- | --- | --- |
| `top_networks` | 219, 239 | 679, 499 |
| `top_destinations` | 339, 343 | 400, 390 |
| `top_subscribers` | 136, 128 | 205, 202 |

So with like stand-ins they gain nothing, and cost up to a quarter more CPU. One group cannot show what they are for, a peer that stands in several times.

## On 112 machines

c29f7d28, and then with all of the above and no other change to queries. One set of machines, rough, 700 queries. Each loaded its own rows, so the queries and faults differ too. The new one ran first. Medians and p99s in ms:

| | dashboard | adhoc | heavy | the whole mix | the slowest `top_destinations` |
| --- | --- | --- | --- | --- | --- |
| before | 129, 497 | 236, 1,493 | 597, 2,799 | 179, **1,935** | 3,027 |
| after | 86, 403 | 119, 840 | 335, 1,527 | 109, **1,307** | 1,390 |

That last query moved 1,111 MB, and its ten last peers ended between 0.85 and 1.3 s. So it is within 1.5 times the roofline.
**It did not repeat.** 02c79b0f, on another set with another seed and every answer checked, had a p99 of 1,762, with 1,298 for adhoc and 3,100 for heavy queries. Most of its slow `top_networks` had the stall below. Its two slowest were cold, and overlapped.
[In turn with c29f7d28 on 140 machines](a-cell-a-third-time.md), the medians gained and the rough p99 did not.

## Lost bursts

`top_networks` then set the p99. In 10 of its 11 runs that took over a second, the longest step was between two peers of which one or both had TCP timeouts meanwhile. Dashboards that used the same connection waited too.
Its messages have about 1.2 MB. BBR had never left its start on the connections that we looked at, and paced them at 7 to 18 Gbit/s.

On another 112 machines, calm, the peers' sockets changed their settings every 6 s:

| | week-long queries | TCP timeouts on all machines |
| --- | --- | --- |
| a send buffer of 4 MB, as it grows by itself | 12 | 7 |
| of 384 kB | 15 | 20 |
| of 160 kB | 15 | 8 |
| **paced at 200 MB/s at most** | 10 | 1 |
| at 60 MB/s | 11 | 1 |

We had expected the small buffers to win, since a rebuild's short replies are seldom lost. The pace is now capped wherever the system uses BBR (`host::network`). One connection then carries no more than that.
Cubic is left alone: a cap would make it pace, by round trips that our delayed acknowledgements inflate tenfold. That is argued, not measured.

**The gain in waits is not shown.** This set had no stall of a second under any setting. Its slow queries waited for a few machines from which up to 58% of the core was stolen, or overlapped each other.
A further set gave the same counts: 22 timeouts in 24 queries with no cap, 2 in 18 at 200 MB/s, and none in 18 at 60. Its one stall of a second had no cap. Lone queries took about 510 ms at the median at 200, and 570 at 60.

## Not built

| | why |
| --- | --- |
| Partial sums in a chain or a tree | A holder may see only about four of the nine other slices. And a sum is wider than its terms and has no dictionary, so a pair's would be as large as both |
| Stand-ins from outside the group | With two holders out, most peers of the parity slots are at work already. Others would be shown ten slices of a family for the first time |
| The relay weighs the stand-ins | It does not know which groups are cold, and each change of weights would miss the stash |
| Whole or selected rows for each column | `packets` at 30% of the rows would take about 0.75 bytes a row for 0.9, by estimate, and could not be stashed |
| A cheaper byte in the peer | The profile is flat: copying 7%, the code's arithmetic 4%, AES 4%. Half of the real cost is outside the peer |
| Less work for peers with duties, or slow ones | A holder's work can go elsewhere only by rebuilding it or by moving stripes. Only a stand-in's now follows speed. The leader ended last in 2 of the 12 slowest traces. But slow machines set the tail of the third run, so this is what is left |
