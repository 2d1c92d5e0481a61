# 1015. A forgotten producer's given-up append was taken for a retry

**Fixed.** A review of the journal found it. The same rows were stored twice under one sequence, with `forget-producers` in between, and `recover` did not restore the second.

**Cause.** A search tells retries by a hash of producer, sequence and rows, which was the same for both.

**Fix.** Forgetting marks the table as altered, which every writer's view shows, and that snapshot goes into the hash. A field of its own would have changed the checkpoint and the feed.
A tester then had an answered retry restored twice, through a peer whose view lagged over `ADD COLUMN`. Such a writer now looks its append up in a newer view, and disowns it (`test_retry_restored_twice.py`).

**Cost.** An unanswered retry that spans `forget-producers` or `ADD COLUMN`, just before an outage, may be restored beside its first attempt. The fix begins when the upgrade is finalized.

**Tests.** `test_a_given_up_append_of_a_forgotten_producer_comes_back`.
