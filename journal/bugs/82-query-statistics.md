# 82. `network_bytes` leaves out up to a half, and `rows_by_route` counts hedged rows twice

**Partly fixed.**

`rows_by_route` gave 2,600,000 rows for a table of 2,000,000. When a later round went to another lead, that one read the rows again and could not know that they had been counted.
The root now counts a cell's rows only in the first round of each job. So a route that only a later round took is not listed. `test_rows_are_counted_once_if_a_later_round_reads_them_again` shows it.

`network_bytes` was as little as half of what the peers' own counters say, when peers froze during a query. Each peer counted the calls that it made, and a frozen one cannot report. Nor was a reply counted that crossed its
call's cancellation, or a hedge of small work, or the work of a relay that lost to another.

Now every request names its query and round, and both ends count it (`net::ledger`). If a batch was cancelled or failed, a stand-in was used, or another relay was asked first, the relay asks all members for their ledgers.
So what a frozen peer fetched is known from those that sent it. With two stand-ins frozen the figure rose from 0.66 of the truth to 1.00: `test_network_bytes_has_what_was_sent_to_peers_that_cannot_report_it`.

**What is left cannot be known when the answer is given.** The kernel's count of each socket was read before and after four peers were thawed, in 33 queries of about 7 MB. The part of a reply that had arrived when its sender froze was missing, up to 0.35 MB. Each part now counts as it arrives (`a_long_reply_is_counted_as_it_arrives_and_only_once`). Two things are still missing:

- What two peers sent each other that both froze: up to 0.4 MB. The living see no difference between a freeze just before that message and one just after. Announcing it first would only move the gap, to a message
  that was announced and never sent. And the answer may not wait for four frozen peers.
- What a peer sends when it wakes, before it reads that its calls were cancelled: up to 0.8 MB. That is after the answer.

So `test_network_bytes_has_the_work_of_peers_that_freeze_meanwhile`, which wants over 0.9 in each of 11 queries, still fails at times, and is expected to. 40 of 44 such queries reached that, and the least had 0.74. Before, it was 14 of 22, and 0.63.
Counting the parts of replies does not make that test sure: the other two can each be near a tenth, or over. Adding a guess for each frozen peer would, but the figure would then be no count, and often too high.

It costs 12 bytes in every request between peers. A round that used a stand-in or a hedge takes one more round trip, with a small call to each member. It waits for a slow one for an eighth of its own time, and not at all for a silent one.

**Attacked.** `rows_by_route` was exact in all of 1,307 queries during which peers died and froze.
With one or four peers frozen, the median times of three small queries were within the noise of those without ledgers.

In one later run on a starved machine, two of 12 queries claimed up to 3.5% more than a firewall had counted. It was not repeated. By reading, a reply counts once it is made, also if its call is cancelled before it is sent.

**Short rounds.** For speed, a round under 50 ms, and later any of small tasks, did not ask for the ledgers. A review of the journal pointed it out: with nobody frozen, a lost hedge made one answer in 24 report 0.47 of its bytes.
That exception is gone, and the same 24 queries gave 0.99 to 1.04 (`test_network_bytes_has_the_hedges_that_lose_in_short_rounds`). It costs a round that has lost a hedge one more round trip again.

**What is left.** An answer's `network_bytes` is too low if peers freeze during the query, mostly by under a tenth. It lacks what they sent each other, and what they send when they wake. On a starved machine it can be a few percent too high. **Meanwhile.** None. The rows are right.
