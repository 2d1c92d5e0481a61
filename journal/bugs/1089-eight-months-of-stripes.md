# 1089. Enough months of stripes take every voter past its memory

**Open.** A review of the documents found it. It then came in the eighth month of 9,000 peers. With [fewer stripes](../fewer-stripes.md), [real voters](../votes-in-turn.md) with 13 months had 184 MiB, and 238 after a blackout, before any query.

**Cause.** Every voter keeps all cells' stripes in memory.

**Fix.** None has been built. These were weighed:

- Packing the records further only puts the day off, since each stripe needs its own times and name.
- Refusing appends, as for [producers](409-producers-fill-a-voter.md), would stop a fleet for the sake of a limit that its operator can raise.
- [Keeping old stripes' records on their members](../volumes.md#the-options) would end it. That takes a new kind of file, which repair, the scrub and `recover` must all look after.

**What is left.** With 9,000 peers each month adds 6 MiB. So a voter passes the default `memory_mib` after about two years, and in a blackout from about the 16th month. **Meanwhile.** Raise it, or shorten the retention.

**Tests.** `tests/volumes/test_voters_memory.py`, with a quarter of the memory. It fails at its last line. `tools/fleet_voters.py` measures the whole.
