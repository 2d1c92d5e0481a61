# A rollup's builder with little memory

**The problem.** After a bulk load, a peer with `memory_mib = 80` reached 158 MiB, and its rollups were still not built two minutes later.
**The decision.** A build's rows shrink with the builder's budget, and it asks for room before it makes its sheets.

A build took up to two million rows, which was chosen for a limit of 256 MiB. The members' replies arrive without asking for room, and making the sheets asked for none either. A build that failed was halved,
but that was forgotten at the next try.

14 peers with 80 MiB and 4 million rows of Larchmont's, with each rollup created after the load. One run each, and the two changes were measured together:

| | largest peer, before | now | seconds, before | now |
| --- | --- | --- | --- | --- |
| `traffic_by_switch` | 102 MiB | 60 | no stripe in 25 | 5 |
| `traffic_rtt` | 68 | 53 | 2 | 3 |
| `traffic_by_app` | 61 | 52 | 1 | 1 |

With 80 MiB a build has a sixth of the rows, so a backlog takes more builds and more merges. Nothing changes from 256 MiB up. The sizes of merges do not shrink, since members stayed under 70 MiB here.
That, and the factor of three for making sheets, are not proven for wider rollups. The cell of 140 that showed the problem was not run again.
