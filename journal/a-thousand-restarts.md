# A thousand restarts, and a zone's loss

**The problem.** [The one rollout of 1,000 peers](rollouts.md) on 12 cores refused a sixth of its queries, and most failed when a zone went off.
**What we found.** That collapse needs cores that something else takes. With 12 real cores the same binary nearly held. What was left came from the writers, who all do the same costly thing in the same second.

All runs are `tools/rollout.py`: 1,000 peers in 12 zones, 13,300 rows a second, 20,000 queries an hour, files in memory, and every answer checked. None was wrong. Each row is one run, and no run is left out but one that never came to its steps, with 3 cores.

## The runs

| binary | the cluster | step | queries failed | longest query, append, s | verdict |
| --- | --- | --- | --- | --- | --- |
| a5d66328, **while compilers took 5 to 7 of the cores** | just loaded | calm | 0 of 222 | 2.9, 2.7 | 70 copies |
| | then | zone off | 54 of 222 | 36, 41 | failed |
| | then | zone frozen | 63 of 222 | 18, 45 | failed |
| a5d66328 | the same, started again | calm | 0 of 188 | 1.3, 1.4 | 471 copies |
| | then | zone frozen for 14 s | 1 of 188 | 6.3, 15.7 | failed |
| | then | zone off for 14 s | 0 of 188 | 4.0, 5.04 | failed |
| | started again | rollout | 0 of 1,111 | 4.0, 4.8 | failed, for 65 copies |
| with changes 1 to 3 | just loaded | rollout | 0 of 833 | 2.4, 4.1 | **passed** |
| | then | zone frozen for 14 s | 0 of 188 | 1.5, 4.4 | **passed** |
| | then | zone off for 14 s | 0 of 188 | 5.1, 8.2 | failed, at the zone's return |
| | started again | the same, under a profiler | 0 of 188 | 7.9, 9.1 | failed, at its loss |
| | then | the same | 0 of 188 | 3.0, 3.7 | passed, with the connections that the last step had made |
| **with all five** (bdd00c46) | just loaded | zone off | 0 of 222 | 1.8, 2.9 | failed, for one whole stripe that moved during the step |
| | then | zone frozen | 0 of 222 | 2.0, **8.5** | failed, for that append and 17 later copies of one stripe |
| | then | rollout | 0 of 888 | 2.3, 2.1 | failed, for 13 later copies of one stripe |

A zone is out for 20 s unless the row says otherwise. **So in the end no query failed or took over 2.3 s, but the tool passed none of the last three steps.**
The 8.5 s are a miss of the target. That step's p99 was 1.1 s and the cores were half idle, so it is no herd but a few appends that wait for something frozen. It was not traced. The 15.7 s of a5d66328 may be the same.

The calm load takes 6 of the 12 cores. So with half of them gone there is no slack, and the first three rows repeat the collapse. That the earlier run lacked cores or memory in the same way is inferred.
A batch stops in 1.2 to 4.2 s. On the starved cores even killed peers took up to 7 s to end, so the earlier 12 s need not have been the handing over.

## What the writers did

A quiet writer sends by post, to one home. Whenever it turns to other members it shakes hands with each, asks for its key, and sends that append directly. That costs little once, but 1,000 writers do it together,
and on crowded cores the feeders and the leader get no larger share than any of them. In the first seconds of an outage the handshakes' arithmetic alone took 1.5 to 2.6 cores, and there were 5,000 to 8,000 direct puts a second.
A zone that was off was dialled 11,000 to 19,000 times a second. Those are measured. The causes below were then found by reading.

| | the fault | the change |
| --- | --- | --- |
| 1 | A writer that had once called a member held it for Down after its restart, until it next asked. So it took a whole home for broken, and proposed a detour | When the view shows a peer's return, the mark goes (`Net::note_return`) |
| 2 | It posted under the member's old key. The postman refuses for one member at a time, so a home could cost each writer 14 failed attempts, each a reason for a detour | A key counts only for the process that told it |
| 3 | Nearly every home has a member in each zone, and homes come before detours. So a writer tried up to six, with 14 handshakes each | Two troubled peers of one small named zone count for all of it (`deliver::outage`) |
| 4 | To learn of the second it still tried a second home, and then the first again | It pings that home's members in the doubted zone first |
| 5 | Choosing a detour asks about the whole cell, so everyone dialled each absent peer for 30 s, and shook hands with it as it returned | That interest ends when the catalog lists the peer as away |

**No change was measured by itself.** 3 and 4 have no part in a rollout. There, 1 and 2 together took the new stripes from 199 in 131 s to 80 in 119 s, where a calm cluster gains about 0.5 a second. So nearly all detours have gone.
The p99 of an acknowledgement went from 2.5 to 1.5 s, and with 5 to 0.9 s. The later clusters had up to 15% fewer rows, and perhaps a home fewer to a cell.
With a zone off it was 5.0 s after 1 to 3, and 1.7 s after all five. Single runs differ by as much.

**What it costs.** Where zones are named, an append that passes a silent member by may wait one more look, of 25 to 65 ms, until the catalog has marked that member (argued). Two stragglers in one zone cause a detour where another home would have done.
Without named zones, 3 and 4 do nothing.

| not built (argued) | why |
| --- | --- |
| A detour after any two troubled homes | It needs no zones, but with 1% of peers slow it would happen all day |
| Waiting for a new member's key, in place of one direct append | It would save those puts, and add a wait to the path of every hedge |
| Feeders that do not take their duty back at once | They come back with no connections. But who feeds is a function of the catalog's records, which have no time of return |

## What is copied

Our guess was that restarts set off repair. But a calm step copies too: a home has some 20 stripes here, appends fill one home at a time, and two stripes are beyond the tolerance. So whole stripes are evened out all the time. A rollout only holds that back.
The tool therefore failed every run, and its count was wrong. It now fails for any copy before the step's end, and for any later one that is not of a whole stripe. It also counts a fragment that is rebuilt in place, which it used to miss.
One who had not written that change checked it, and noted that it lets pass the evening out that a rollout's own skew may cause. These are the fragments that were evened out:

| | seconds of appends | fragments |
| --- | --- | --- |
| calm, a5d66328 | 49, and 40 with a new home to fill | 70, 471 |
| after a rollout, a5d66328, with that home | 205 | 686 |
| after a rollout, with 1 to 3 | 156 | 98, and 14 later |
| after a rollout, with all five | 165 | 167 |

So a rollout's are no more, for its time, than a calm cluster's. In both later rollouts nothing was copied until the last batch was back.

The 13 that failed the last one were written within a second, 40 s after its end. So they look like a whole stripe's move to a home of which one member still had an earlier copy, and the new count is still too crude.
We did not change it again to pass. The 17, and a5d66328's 65, were not looked into. Nothing counts the copies of rows that were appended during a step.
