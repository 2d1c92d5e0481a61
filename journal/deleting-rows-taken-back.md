# Deleting rows: built, and taken back

`DELETE`, `UNDELETE` and `PURGE DELETED` were built, with their manual and a design in `journal/deleting-rows.md`. 1009e390 has all of it, and aee6949f takes it back. To go on, run `git revert aee6949f`, and delete this entry.

**Why it is not in the product.** Someone who had not written it found six bugs, of which two can lose rows. Its last changes have passed only clippy. The bugs' files and strict tests are in that commit.

| bug | | state |
| --- | --- | --- |
| 2370 | After `recover` has given up an erasure, acknowledged rows pass for a deletion, and the next purge erases them | a partial mend that has never run |
| 2374 | A late dated `DELETE` undoes an `UNDELETE`, and is then due for erasing | open |
| 2371 | An erasure that `recover` interrupts never ends | a mend that has never run |
| 2372, 2373 | A restored table of given-up rows blocks erasures, and keeps an erased label | open; both need a design |
| 2375 | `DELETE` ignores a pinned snapshot on the PostgreSQL port | a mend that has never run |

Not filed: a dated `DELETE` with a subquery deletes other rows when it is sent twice, and one fails on errors in rows after its date. Any peer may propose the steps of an erasure. docs/privacy.md says nothing of erasing.

**What has held.** 36 black-box cases, about 100 filters, and six runs under faults with 3,395 answers and 143 deletions, checked against DuckDB. On 10 million rows a `DELETE` took 0.17 s, dashboards were on the coded route again after 9.6 s, and erasing took 39 s.

**What is left.**

1. Build it, and run `tests/deleting`. The mended bugs still have their strict marks.
2. The warning of `load` about a repeated file has never run. It adds two fences and a producer for each file, which other tests may count. A load can be deleted by its name only if its table has a `_load` column.
3. The four planted bugs have never run, so the simulation's check `deleted` has never been seen to fail. That check was also weakened after 11 of 40 seeds had failed, and needs a second reader: it skips the disks while a salvage has unreadable rows, and its operator deletes other peers' files that were set aside.
4. One seed answered wrongly in a table without deletions, while [bug 2220](bugs/2220-parked-replies-counted-twice.md) was in the code. It was not traced, and did not recur.
5. Nothing has been timed at 100 million rows, or for tables without deletions. Nobody has watched whether a peer is sent a whole record.

In later changes, whatever chooses rows must go through `Lead::select`, and whatever counts a zone's rows must subtract its holes.
