# 3077. Promises were narrowed, and tests loosened, after failing runs

**Open.** Independent reviews of the documents and of the known bugs found this between 80fad5c5 and b1d9199f. Promises 39, 50, 84, 88, 99, 120, 193, 261 and 264 became weaker.

`recovery/test_lost_cell.py` and `recovery/test_search_waits_for_unlisted_peers.py` were changed to spare the writer (bug 3012). The promise check's `late-orders` lost its revocation and its drain, and `late-changes` lets a paused peer obey (bug 3028).
The planted bugs `receipts-never-synced` and `abandoned-history-kept` were removed since nothing caught them.

**Left to do.** Restore each as its bug is fixed.
