# 570. Other rows under a producer's latest sequence were acknowledged and dropped

**Fixed.**

**How it showed.** A switch restarted after an acknowledgement, before it had saved its counter. Its next batch got the old reply, and was not stored. That breaks promise 1.

**Cause.** The catalog kept a digest of the rows, but compared it only for another token. The probe of [bug 286](286-retry-too-large-after-add-column.md) likewise gave the first reply to any unreadable body.

**Fix.** A retry must have the same digest of its rows, or of its body. Anything else gets `stale_sequence`. See [telling-a-retry.md](../telling-a-retry.md).

**Cost.** A producer's body is hashed as well as its rows. A sender that stamps its rows anew for a retry gets `stale_sequence`.

**Tests.** `producers/test_other_rows_under_a_sequence.py`, `golden/test_golden_cluster_opens.py`, and those in `peer/src/append/digest.rs`.
