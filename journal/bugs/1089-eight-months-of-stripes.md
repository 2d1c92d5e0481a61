# 1089. Some months of stripes take every voter past its memory

**Open.** A review of the documents found it. With a year's 26 million stripes, [real voters](../voter-memory.md) had 233 MiB, and 255 after a blackout, before any query.

**Cause.** Every voter keeps all cells' stripes in memory.

**Fix.** None has been built. These were weighed:

- Packing the records further only puts the day off, since each stripe needs its own times and name.
- Refusing appends, as for [producers](409-producers-fill-a-voter.md), would stop a fleet for the sake of a limit that its operator can raise.
- [Keeping old stripes' records on their members](../volumes.md#the-options) would end it. That takes a new kind of file, which repair, the scrub and `recover` must all look after.

**What is left.** With 9,000 peers, some months of stripes take every voter past the default `memory_mib`. **Meanwhile.** Raise it, or shorten the retention.

**Tests.** `tests/volumes/test_voters_memory.py`, at a quarter of the size. It fails at its last line, where a voter had 128 MiB against a limit of 64. `tools/fleet_voters.py` measures the whole.
