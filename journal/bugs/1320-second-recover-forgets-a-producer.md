# 1320. A second `recover` forgot a whole producer

**Fixed.** An independent tester of the operator's tools read it in the code. A fenced run could append again, and a sender that asked how far it had got was told of no append, and would send the kept rows twice.

**Cause.** A checkpoint from the end that the first recovery gave up has only a producer's latest append. `Producers::forget_after` removed the record with it.

**Fix.** The fence stays. The append before the given-up one is in no log that is left, so until the producer's next append, asking for its place gets `unknown_snapshot`.

**Cost.** Such a sender must look which of its rows the table has.

**Tests.** `test_it_keeps_what_the_first_recovery_kept` in `recovery/test_second_recover_and_half_of_a_change.py`.
