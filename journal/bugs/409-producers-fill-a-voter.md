# 409. Producers fill a voter's memory

**Partly fixed.**

**How it showed.** Found by a tester of the core. On 14 peers, senders took a new producer for each append until their 64 MiB were used. With `--memory-mib 80` scans then got `overloaded` for good.
With the default of 256, voters reached 300 MiB while emptied ones fetched the catalog. That breaks promises 7 and 58.

**Cause.** A voter holds the producers, a checkpoint of them, and a copy for each peer that fetches one. In a single cell all that counted against the budget for queries, and their room does not depend on `memory_mib`.

**Fix.** A voter writes, serves and fetches its state in parts, so it has the producers only once ([voter-memory.md](../voter-memory.md)). They count in its budget, but queries are always left 48 MiB.
So a full room of 64 MiB should fit the default of 256. That is computed: the case in which voters reached 300 MiB was not run again.

The room is fixed at founding, while a peer's memory can change at each start. So the leader asks the voters, and the other peers in turn, how much they could hold (`catalog::steward::room`). If the least is under the room, it ends each entry with that limit.
Storing the limit was rejected: it would change the checkpoint's format, and have to be withdrawn for a peer that has left.
A producer is never forgotten for this. Lowering `memory_mib` under what the catalog already takes, or adding so small a peer, is still answered by `catalog.outgrown`.

**Cost.** With a `memory_mib` of 128 the producers have 24 MiB, and with 64 they have 4. Once they take over 1 MiB, the leader makes about 15 small calls every two seconds. It needs version 3 to be finalized.

**What is left.** Very many producers take a voter past a small `memory_mib` if that is set, or the peer joins, after they were made, or before version 3 is finalized. Status warns of that. **Meanwhile.** Run `forget-producers`, or raise `memory_mib`.

**Tests.** `test_many_producers.py`.
