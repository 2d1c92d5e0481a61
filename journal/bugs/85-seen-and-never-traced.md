# 85. Failures under heavy load that were seen and never traced

**Open.**

Nothing has been tried yet. All four were seen on earlier code, and it is not known whether they can still happen.

| what was seen | what is known |
| --- | --- |
| Three of the catalog's fault tests timed out on a busy machine | At 5201993 all 20 passed three times, at a load average of 75 to 80 on 32 cores |
| Two voters did not come back, under a leader that still seemed to commit | Two guesses were tried in tests, and neither brought it about ([voters.md](../voters.md)). A voter that stays out now logs which step fails |
| Peers that were starved of CPU took 308, 610 and 732 MiB, where the limit is 256 | None was profiled. What a member reads and queues for others' rebuilds asks for no room. Voters also used to send a whole view for each waiting request, which is mended. The runs were not repeated ([memory.md](../memory.md), [scheduling.md](../scheduling.md)) |
| At three times the highest rate of queries, 15 were still open 20 s after the end | One run, on 140 machines, and not repeated ([results.md](../../docs/results.md#a-real-cell)) |

The next step is to bring each about again under heavy load. Until then there is no cause, no fix, and no test that shows it.
