# 1079. More ways far past `memory_mib`

**Partly fixed.** An independent tester of overload found them.

**Cause.** A range was weighed as if all groups were alike. Nothing weighed the states of a look-up table's unmatched rows. The shell padded every row to the longest cell. An ignored key was compared with every column. An append is encoded whole.

**Fix.** Each bucket weighs its own strings: of keys, of extremes and of listed values (`aggregate::rounds::ranges::sorted`). The root asks for room before each state of unmatched rows grows (`sql::join::union`).
The shell pads to 500 characters at most. A body's names are found by a binary search.

Encoding took about 24 bytes for each row besides the row itself, and now takes about 4. It reads columns where they lie (`layout::words`), keeps the rows' order in three bytes each, and codes a lane in hands of 32,768 lines, which wait packed.
The pieces are the same as before. Sorting a body in parts was rejected, since a retry at a peer of another version must put each row into the same slice.
The same mistake was in three more places. The runs of an append's times took up to 24 bytes a row. An Arrow column was widened whole. A compressed batch was decompressed whole, and is now taken column by column.
Refusing the Arrow and Parquet bodies that would still take over 216 MiB was tried, and taken out. A tester showed that it refused files within the documented limits, and the retries of committed appends.
That tester also found that a heap of strings was kept whole beside its pieces. It is now freed as it is coded.
The library decompressed a column whole, and Parquet's reader handed over all its rows at once. Either was then in memory beside its copy.
Now a large compressed column is read from its buffers a part at a time (`front::body::inflating`), and the parts of a stream from Parquet are freed as they are read. Having the child compress that stream was rejected, since a dictionary's random values do not compress.
That left one column of 13 million rows at 272 MiB, and reserving its exact size changed nothing: the peak was in encoding. So a column is now freed before its parity is made, and an order that says nothing is dropped.

| peak of the peer, in MiB; single runs | before | after |
| --- | --- | --- |
| one compressed column of 13 million numbers | 323 | 216 |
| one of a million strings | 318 | 230 |
| Parquet of 8 million rows of two numbers | 285 | 248 |


**Cost.** A string that many groups share now counts once for each, so such a query has more ranges, and may be `too_large` sooner.
A writer took about 45% more CPU for appends of 100,000 rows, on a busy machine. That is at most the cost, since code that had not changed was slower in that build too.
An append of over 330,000 rows packs its symbols once more. The largest bodies of the test take their peer to between 130 and 248 MiB.

**What is left.** A peer can pass the default `memory_mib` for one compressed batch of Arrow with a column of string views, or a dictionary, of over about 100 MiB. Those point anywhere into their buffers, so they are still decompressed whole. **Meanwhile.** Send less at a time, as `shardcount load` does.

**Tests.** `tests/overload`, `tests/ranges/test_ranges_of_long_strings.py` and `tests/theft/test_small_holes_in_guards.py`.
