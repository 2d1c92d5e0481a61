# 409. Producers fill a voter's memory

**Partly fixed.**

**How it showed.** Found by a tester of the core. On 14 peers, senders took a new producer for each append until their 64 MiB were used. With `--memory-mib 80` scans then got `overloaded` for good.
With the default of 256, voters reached 300 MiB while emptied ones fetched the catalog. That breaks promises 7 and 58.

**Cause.** A voter holds the producers, a checkpoint of them, and a copy for each peer that fetches one. In a single cell all that counted against the budget for queries, and their room does not depend on `memory_mib`.

**Fix.** A voter writes, serves and fetches its state in parts, so it has the producers only once ([voter-memory.md](../voter-memory.md)). They count in its budget, but queries are always left 48 MiB.
So a full room of 64 MiB should fit the default of 256. That is computed: the case in which voters reached 300 MiB was not run again.

**What is left.** A voter with a far smaller `memory_mib` passes it, and status lists it in `catalog.outgrown`. A smaller room was not made the default: it is fixed at founding, while each peer's memory can change,
and 9,000 switches need 1.3 MB of it for each table.

**Tests.** `test_many_producers.py`, whose last is expected to fail.
