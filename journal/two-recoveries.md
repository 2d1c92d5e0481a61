# Two recoveries at once

An outside check ran `shardcount recover` at two peers at once. Both succeeded, each became the only voter of a catalog of its
own, and snapshots went backward as clients moved between the two. `tests/test_recover.py` showed two successes at the first try.

There is no catalog to choose between them: that is why they run. The code is `crates/catalog/src/voter/claim.rs`.

| who decides | verdict |
| --- | --- |
| The peer with the best log | Two recoveries may reach different peers, and so find different best logs. |
| A majority of the voters, or of the seeds | The voters' majority is what was lost, and the first voters are seeds. |
| A lock with a lease, at many peers | A recovery that is paused past its lease wakes up and goes on. |
| A majority of 127 sampled peers, each by compare-and-swap on its roster | Chosen. It needs no clock and no new state. |

Every peer already keeps the roster, the list of voters, on disk. A recovery notes the roster's index *before* it waits to see whether the
catalog is really down, and an arbiter takes its new roster only in place of that one. So a recovery that starts a moment after
another is refused too. One that starts later finds the new catalog up. If the winner dies half-way, the next recovery sets out
from the winner's roster, so nothing stays locked.

The price: over half of the peers must answer. An operator who has lost more starts them with empty disks.

At first the sample was drawn from the log, so two logs could give different ones, and an arbiter could forget. [Bug 22](bugs/22-paused-voters-after-recover.md) says how
the sample became stored state, and why restarted peers now count for less.
