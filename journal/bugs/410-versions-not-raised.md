# 410. Formats changed, and kept their versions

**Fixed.**

**How it showed.** Found by the check of promises. A peer of d2f23f0 was let into a cluster of 09696f3, and answered everything with `no_quorum`. No row was lost and no answer was wrong. That breaks promise 56.

**Cause.** Several changes in a row shared one new version, as if nobody could have run the commits between them.

**Fix.** Both versions are raised.

**Cost.** None beyond that of the changes.

**Tests.** `the_log_and_the_state_are_encoded_as_when_the_files_got_their_version` in `catalog/src/state/tests/log.rs` ties the catalog's version to a digest of its encoding. Nothing ties the wire's to its messages.
