# 1079. More ways far past `memory_mib`

**Partly fixed.** An independent tester of overload found them.

**Cause.** A range was weighed as if all groups were alike. Nothing weighed the states of a look-up table's unmatched rows. The shell padded every row to the longest cell. An ignored key was compared with every column. An append is encoded whole.

**Fix.** Each bucket weighs its own strings: of keys, of extremes and of listed values (`aggregate::rounds::ranges::sorted`). The root asks for room before each state of unmatched rows grows (`sql::join::union`).
The shell pads to 500 characters at most. A body's names are found by a binary search.

An append of tiny rows was worked through, and not changed. Encoding takes about 24 bytes for each row besides the row itself. Dealing one slice at a time would bring that to 9: 4 for the order, 3 for the parity and 2 for the slice.
But 64 MiB of `1,2` are 17 million rows of 8 bytes, so that would still be 280 MB, and the interface does not allow that body to be refused. It would take decoding and coding a body in parts, each sorted by itself.

**Cost.** A string that many groups share now counts once for each, so such a query has more ranges, and may be `too_large` sooner.

**What is left.** A peer passes `memory_mib` for one append of millions of tiny rows. **Meanwhile.** Send at most five million rows at a time.

**Tests.** `tests/overload`, `tests/ranges/test_ranges_of_long_strings.py` and `tests/theft/test_small_holes_in_guards.py`.
