# 3362. A query with large states over millions of keys can be refused for memory

**Open.** A trial of the fix of [3045](3045-one-large-append.md) found it, with 7.5 million keys and two standard deviations for each, while two peers at a time were stopped for up to 2 s.
One of three such queries got "needs more memory than this peer has". The others were right, but took 128 and 214 s, with a build of low optimization on three crowded cores. No peer passed 233 MiB.
An independent tester saw what may be the same with no fault: a lone `HAVING` over 3 million keys with seven aggregates got `overloaded` in 1 of 8 tries at 33ec00b9, and in 3 of 8 after that fix, on a crowded machine. The other tries timed out.

**Cause,** read. The root is a member too, and its query's own tasks fill its budget. A task that finds no room waits or is cut, but the root's own requests for room do neither. After two such ends the query is blamed (`query::memory::Crowd`).
The time probably goes to scanning again for each page: the passes are planned by the largest batch of any lead, and not by the sum of a lead's batches (`aggregate::rounds::pages::Source`).

**Left to try.** No fix has been tried. Have the root wait for room before it takes a page in. Have the relay raise that size to at least all the batches' sum over the number of members.

**Meanwhile.** Send the query again, or raise `memory_mib`.

**Test.** `overload/test_root_filled_by_its_own_tasks.py`, with `HEAVY_TESTS=1`.
