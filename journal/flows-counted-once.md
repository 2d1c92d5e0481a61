# Flows are counted once, and no rate is presumed

**The problem.** Ten bugs stayed open through three rounds of fixes. Seven counted running totals twice ([1053](bugs/1053-totals-counted-twice.md), 1540, 1541, 1640, 1641, 1645, 1646), and three gave flows a rate that was not theirs
([1050](bugs/1050-rate-of-another.md), 1052, 1647). Each fix narrowed a guess, and a tester then found a narrower case. To subtract a total, a listener must know what other listeners have heard. To take a flow as unsampled, it must know what its
exporter will announce. It knows neither. This replaces the choices on totals in [listeners-across-restarts.md](listeners-across-restarts.md), and those on waits in [flows-of-real-routers.md](flows-of-real-routers.md).

## Totals

| option | |
| --- | --- |
| Go on subtracting, with better signs of another listener | Two situations send the same bytes in each open bug. With reports dealt to two listeners in any order and from any port, 0 of 12 seeds were exact |
| Keep each flow's last total in the catalog | Not built. A commit for each report, and hashes of addresses on the voters' disks |
| Leave totals out, or read them as deltas | Other collectors are reported to do so (Akvorado's issue 191, goflow2's 407; nfdump and pmacct). One loses all, and the other multiplies long flows |
| **Count a total in the record that ends its flow** | Chosen. A prototype of 9 lines was exact on 12 of 12 seeds. It needs no memory, so order, ports, restarts and balancers cannot matter |

The cost is that a running flow counts nothing until it ends, and nothing at all if its last record is lost or never says so. So each row also has what its record said, and the manual has the query that sums those.
No hash of the flow is stored, since one disk could guess addresses from it.

A Cisco ASA's updates are deltas and its teardown is the total, in the same fields ([1700](bugs/1700-firewall-counted-twice.md)). Counting only updates loses short connections, which may have none. So the teardown counts.
Counts in fields 1 and 2 stay deltas whatever the event.

## Rates

A rate comes from the operator, the record, or an announcement from the same address and port. Otherwise the row has NULL counts and its reported ones. Every wait, sign of sampling and loan between ports went.
A rate of 0 is no rate either: routers that sample are known to leave version 5's header at 0. Templates are still lent between ports that carry on one count, as RFC 3954 asks.

The cost is that every exporter which does not sample, and does not say so, needs a `default_sampling` of 1. So does one that sends from a new port each time, with its rate.

## What counts mean

Fields 23 and 24 are the replies for some makers, and the same packets again for others ([1701](bugs/1701-replies-lost.md)). Taking a value that differs for the replies would double the traffic of a router that strips a header,
and lose a ping's equal reply. So the operator declares it. Until then the fields are stored in columns of their own, and a difference is counted.

## The upgrade

These were weighed by reasoning, and only the chosen ones were built.

| question | options | chosen, and why |
| --- | --- | --- |
| A listener's entry has no `default_sampling` | Refuse to start; start, and store reported counts | Start. The peer also holds fragments and may vote, and a released peer's file must go on working. `no_rate` is already among version 3's alerts |
| The table lacks the new columns | Add them; hold the records; store the rows and count the loss | The cluster adds them ([1705](bugs/1705-counts-without-a-column.md)), or else [a companion table](counts-without-a-column.md). Counting the loss was built first, and lost every unsampled exporter's counts by default. A full queue would lose whole rows |
| Which final totals were partly counted by version 3 | Those in the old file of totals; those older than that file; those older than this peer's upgrade; **those older than the activation** | The first two miss an ASA, which had no such file. The third misses an exporter that fails over while its listener restarts. Activation shows that no older binary runs |

So between a listener's upgrade and the activation, final totals are only reported. Deltas count throughout.

| where that moment is kept | |
| --- | --- |
| In each listener's file | Built first. It failed for a listener without its file ([1704](bugs/1704-a-new-listener-after-an-upgrade.md)), and for one that had missed a revert ([1706](bugs/1706-a-listener-misses-a-revert.md)) |
| In a new part of the catalog's state | Nothing new may be stored before version 4 is final, and the moment comes earlier |
| In the rows | Each listener would scan its table at each start |
| **As the generation of a producer of the table** | Chosen. Version 3 stores it, it only rises, and it needs no new command or message |

Totals of four bytes later got [a small memory](totals-that-wrap.md), which subtracts nothing.
