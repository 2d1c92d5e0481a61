# 1079. More ways far past `memory_mib`

**Open.** An independent tester of overload found them.

**Cause.** A range is weighed as if all groups were alike. Nothing weighs the states of a look-up table's unmatched rows. An append is encoded whole.

**Fix.** None has been tried yet.

**What is left.** Peers pass `memory_mib` for ranges of long strings under one key, for hundreds of aggregates over a look-up table's unmatched rows, and for one append of millions of tiny rows. **Meanwhile.** Send smaller appends, and ask for fewer columns.

**Tests.** `tests/overload`, and `tests/ranges/test_ranges_of_long_strings.py`.
