# 409. Producers fill a voter's memory

**Partly fixed.**

**How it showed.** Found by a tester of the core. On 14 peers, senders took a new producer for each append until their 64 MiB were used. With `--memory-mib 80` scans then got `overloaded` for good.
With the default of 256, voters reached 300 MiB while emptied ones fetched the catalog. That breaks promises 7 and 58.

**Cause.** A voter holds the producers, a checkpoint of them, and a copy for each peer that fetches one. In a single cell all that counted against the budget for queries, and their room does not depend on `memory_mib`.

**Fix.** The producers are on top of that budget, as the whole catalog is with several cells (`Replica::bytes`). So queries go on.

**What is left.** The voter passes its limit, and now sooner, since queries no longer make up for the producers. A smaller room was not made the default: it is fixed at founding, while each peer's memory can change,
and 9,000 switches need 1.3 MB of it for each table. The catalog is fetched in pieces, but encoded whole for each fetcher. Encoding it in pieces was not tried.

**Tests.** `test_many_producers.py`, whose second is expected to fail.
