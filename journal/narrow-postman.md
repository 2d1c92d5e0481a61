# A postman with a narrow link

The code is `Post::carry` and `Lags::is_own_link_slow`, in `crates/peer/src/append/deliver`.

## The problem

`test_slow_postman.py` gives the postman a link of 100 KiB/s, under 38 small appends a second, and wants a median under 0.5 s. It failed now and then on crowded machines.
Counting calls showed that appends had never gone round that postman. In every run over half of the 760 went through it, which is all that its link can carry.

A writer left the post only while the postman's pings were slow. But the link is slow only while it carries the post, so the writers came back as soon as its queue was shorter than their limit.
That held the queue at the limit, which is 80 ms on a calm machine and grows with the lag. An append crosses the queue four times. So the median was 0.3 s when calm, and up to 5 s when crowded.

## The options

Each run had 20 peers. Several ran at once on four cores of a machine that compilers kept full.

| option | appends of 760 whose receipts went by post | |
| --- | --- | --- |
| Pings alone, as before | 403 to 684 | |
| A writer stays away for 30 s after two late mails, unless sending directly is slow too | 133 to 366 | Built, and dropped. Writers left one by one, until the mails of the rest were just in time |
| A shorter limit for a late mail | | Not built. A sound mail waits for a round and for the slowest of 14, so crowded cells would lose the post just when they need it |
| **The postman declines all mail for 30 s, and each writer that is told so stays away as long** | 8 to 206, and once 408 | Chosen. In the run with 408 the cores were so crowded that appends took over a second before any link was slow |

Our wrong guess was that the queue would overshoot far enough for every writer to see it. The pings prevented that.

The postman has a measure that no writer has: it sends a letter to itself too, which waits for a disk and for cores, but crosses no link. It declines when most members have twice taken over 100 ms and four times as long as that, plus three lags.
The answer is a `HeldUp` that names nobody, so no message changes. A writer of version 3 tries the post once more, and then sends directly.

The pings stay. They spare writers a distant postman before its first verdict, and one of version 3.

## What it gains

Three old and three new clusters ran side by side, with two busy loops, seven times. The old code failed the test's limit in 21 runs of 21, with medians of 0.56 to 1.14 s. The new code failed in 10, with 0.25 to 0.75 s.
Those cores were so full that the same clusters had medians of 0.13 to 1.16 s before any link was slow. No change to the post can meet a fixed limit there.

## What it costs

For 30 s after a verdict, a group's small appends share no messages. Then the writers try again, and a link that is still narrow slows them for a second or two.
A postman that is over 100 ms from most of its group's members always declines.

## The test

Its limit is a fixed time, and it had shared its cores and its disk with all other tests. Once five clusters failed it together, one of them with no slow link at all, while their cores were prompt. We took that for the one disk, and did not trace it.
It now has cores of its own and keeps its files in memory. Its limit, its load and its faults are the same. Four at a time on four cores, it passed 20 times of 20, with medians of 0.03 to 0.08 s.

The old code passes that limit on calm cores. So a second test waits until the postman carries no letter for 5 s of appends, which the old code did not reach in 90 s.
