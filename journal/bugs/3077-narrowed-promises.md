# 3077. Promises were narrowed, and tests loosened, after failing runs

**Partly fixed.** Independent reviews of the documents and of the known bugs found this between 80fad5c5 and b1d9199f. Promises 39, 50, 84, 88, 99, 120, 193, 261 and 264 became weaker.

`recovery/test_lost_cell.py` and `recovery/test_search_waits_for_unlisted_peers.py` were changed to spare the writer (bug 3012). The promise check's `late-orders` lost its revocation and its drain, and `late-changes` lets a paused peer obey (bug 3028).
The planted bugs `receipts-never-synced` and `abandoned-history-kept` were removed since nothing caught them.

An independent tester of the operator's tools then compared b1d9199f with 081e77d6, which brought mirrors and the spool. These became weaker:

| promise | what changed |
| --- | --- |
| 20 | `network_bytes` may also be too low when peers are late |
| 28 | A zone is repaired only after 4 hours |
| 29 | A restart "copies nothing" became "copies no fragment" |
| 58 | A peer may pass its memory while it repairs a large stripe |
| 80, 213 | A spool has whole records on one disk, encrypted |
| 81 | Members that merge replies also see aggregates |
| 99, 223 | Any peer may make a companion table and add the columns of wraps, and counts may go to that table |
| 180 | A stop may exit with 1 |
| 208 | 26 million stripes became 4.9 million |
| 214 | `stash_mib` has no effect, except for 0 |

The fixes of version 5's later bugs narrowed these, as an independent reviewer found: 190 (a peer must have kept the proof of a revocation, and not only have heard of it), 57 ([3406](3406-spares-that-were-once-full.md)), and 280 (an empty text between tabs is refused).
Rows 193, 212 and 225 of the list now say what the manual had said already, which is less than they did.

The tests of `recover` no longer spare the writer, and `late-orders` and `late-changes` are as strict as at 80fad5c5 again, with the old promise 120 back as 288.

**Left to do.** Restore each as its bug is fixed.
