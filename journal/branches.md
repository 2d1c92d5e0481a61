# Branches, for a dashboard's calls

**The problem.** On a real cell of 140 machines, nine tenths of a dashboard's leads had ended at 40 ms, and its median was 197 ms. The leads' machines were two thirds idle, and the relay four fifths busy.
It needed 30 to 50 ms of its core for 139 censuses, 110 batches and the pings. Two or three machines were paused for 50 to 150 ms in nearly every round, and each held up some ten batches until the relay had noticed.

**The decision.** In a round that a rollup can serve, with over 56 members, the relay calls a *head* for every twelve peers (`query::relay::branches`, `query::member::head`). And in any round of so many, a lead does not wait for the relay when a small step stalls.

| option | |
| --- | --- |
| One message for a peer's census, ping and batch | Not built. They share one write already, and it [would save a sixth](second-relay.md) |
| A relay for every five groups | Not built. Groups overlap, so five have about 60 members. By our count each relay would still make 100 calls, and the cell three times as many |
| A head that runs the scheduler for its branch, as first designed | Not built. It would ping its tasks' partners, which are all over the cell, and would need the relay's state for retries |
| **A head that only passes calls on** | Chosen. To the scheduler a branch is one batch, whose undone tasks are dealt again directly. So counting once, hedges and retries are as they were |

1. A head sends its members their news, their censuses and their small tasks, and merges the replies. Large tasks go directly.
2. It gives up a member that stalls, and the relay then deals those tasks without that member. Once two thirds have answered, the rest have as long again.
3. All relays choose the same heads. So a head knows from earlier rounds who is frozen, which each of 140 roots had to find out anew.
4. The relay pings only the heads. A head that is late or silent loses its tasks to their leads, and its censuses are asked directly.
5. A lead asks the next place for a small step as soon as the holder has missed a ping, which is after about 30 ms where it was 80 to 120. It remembers that too.

## What it gains

140 peers and 40 groups on four cores, which compilers shared. The build was not fully optimised. Every answer but the approximate ones was checked.

| for a round | directly | by branches |
| --- | --- | --- |
| the relay's pings, censuses and batches, over five dashboards and one query without a rollup | 377 | 104 |
| CPU of the root, which is the relay, in ms: planning and the catalog's 26 calls too | 28.3 | 20.9 |
| CPU of all peers, in ms | 345 | 357 |

The two rows of CPU are medians of 23 and 22 dashboards, asked in turn of one program, with `hedges` off for the first column.
What is left at the root has no function of over 1% of our own. It still plans and encodes 400 tasks.

**The gain in waiting is not shown.** Four cores cannot show it, since there all peers' CPU is the wait. The medians were 128 and 94 ms, and 208 and 194 with three peers paused at a time, in one run each. Step 5 was not measured by itself.

## What it costs

- One more hop, and a head that is paused holds up a twelfth of the round until it has missed a ping.
- Heads see their leads' aggregates, as a relay does.
- A branch's work that is given up is not in `network_bytes`. Asking after it would take the calls that were spared.
- A step of a stripe without mirrors is rebuilt for a shorter silence than before. That was not tried in overload.
- Queries that no rollup serves still call every member. Their news would come through a head later than their batches.

The simulation's cells are too small for heads. It passed 32 seeds with the limit of 56 set to 0, and `tests/plant.py` does the same for its bug in a head.
