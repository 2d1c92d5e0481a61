# One token's heavy queries and another's dashboard

## The problem

In a trial of f03f0682, eight sessions of one analyst made another token's dashboards 5 to 15 times slower. The aim was twofold at most.

`tools/neighbours.py` asks two dashboards of twelve panels, one served by rollups and one by scans, alone and beside eight sessions of a heavy query. Every panel's answer must equal its first.
Measured anew, the one from rollups was within twofold already. The one by scans was not, for three reasons, which were found by reading the code and each thread's time:

- Merges and steps of under 100,000 rows are *urgent*, and go before every scan. A heavy query has many.
- A query that has waited is due before any newcomer, and under eight sessions all have waited.
- A scan gives way only between stripes, which under a regular expression is too seldom. And the heavy tasks hold all six permits.

## What was built

A query's id is random, and follows its work to every peer. Its top 16 bits now stand for the token, so no message grew.
Each peer adds up what a token's queries take beyond their first 10 ms, fading over 2 s. A token is *busy* if that is a tenth of a core and half of the greatest, and another token that asked within ten minutes has less (`flow::shares`).

1. A busy token's scans are due 10 s later, and the urgent work of its heavy queries counts as scans. Commit b7a25810 has the first form of this by itself.
2. Another token's scan gets a thread of its own beside a busy token's, and each token may have two permits.

With one token nothing is ever busy, so the order is as before. The scans of one token keep their order among themselves.

## Measured

14 peers with one thread each on 12 cores of a shared machine, and 3 million rows. Single runs, each on new data, with `peer` and `query` little optimized. The last build also had other changes of the same hour.
The figures are the dashboard by scans: its median as a multiple of that alone, which is 43 to 64 ms, and its longest in seconds.

| heavy query | before | with 1 | with 1 and 2 | heavy answers, before and after |
| --- | --- | --- | --- | --- |
| `pairs` | 3.0, 0.19 | 1.8, 0.14 | 1.5, 0.10 | 911, 819 |
| `pattern` | 18.9, 1.9 | 3.9, 0.91 | 1.5, 0.14 | 110, 93 |
| `distinct`, the trial's | 1.9, 1.9 | | 1.8, 0.26 | 3 and 3, with 20 and 19 refused |
| `medians`, which was not tuned to | 2.9, 0.40 | | 1.2, 0.16 | 34, and 24 with 2 refused |

The dashboard from rollups went from 0.9 to 1.8 times to 0.9 to 1.3. Beside 14 processes that only spin, at the scans' niceness, the one by scans took 1.5 times as long. So that is about the floor on shared cores.

The heavy token pays 10 to 30% of its answers. Part of that is the work of more dashboards, and part that its merges now share one thread.

## Where the aim is missed

- **18 peers on 3 cores,** as in the trial: `pairs` went from 6.2 to 2.1, and `distinct` from 2.8 to 2.4, its longest from 6.4 to 1.9 s. The kernel shares the cores among peers and knows no tokens.
  In that run 84 of 1,092 panels were refused and asked again, and none before. Their waits are in the figures. Admission goes by the oldest scan in the queue, whoever's it is, and a busy token's now wait longer, which is the likely cause.
  Leaving those out would end the refusal of the busy token too. A ping would have to carry both waits, and who is busy.
- **Under `--cpu-percent 50`:** 2.1 for `pairs` and 5.7 for `pattern`. A dashboard alone runs at a full core on what its idle peers have saved, and beside heavy work its scans wait for the whole process's debt.
- Memory is not shared by token.

## Not built

- **A limit of heavy queries for each token at the root.** A client that spreads its sessions over peers passes it, and one long query would hold up the token's next.
- **Equal shares for all tokens.** Heavy queries of several analysts would take turns and all end late, and a much-used token of dashboards would lose its lead.

## A wrong guess

The first runs showed the dashboard from rollups 11 times slower. Three of its panels, by hour, were in fact scans. The tool now checks their route.

## A trap

Whoever derives an id from a query's must keep its top bits. Large rebuilds queued under the id's complement, so one token would have counted as two, and turned busy. That was found by reading, and no test guards it.
