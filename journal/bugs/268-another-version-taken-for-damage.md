# 268. A catalog of another version was taken for damage, and a new cluster founded over it

**Fixed.**

**How it showed.** Found by a tester of the operator's tools, between two commits of this work. All peers were stopped, and started with the later program. None complained, the first founded an empty cluster, and every voter's log was overwritten.
That breaks promises 1 and 56.

**Cause.** The fixes of bugs 230 and 245 changed the catalog's files and left their version as it was, since nothing with that version had been published. And a record with a sound checksum that could not be decoded counted as the torn end of its file.

**Fix.** Both versions are raised. Such a record now keeps the peer from starting, as another version does (`catalog/src/files.rs`). So a forgotten version no longer costs data, unless the old bytes happen to decode. It costs nothing.

**Tests.** `a_sound_record_of_another_shape_is_not_taken_for_a_torn_end`.

**Attacked.** All 14 peers refused the previous version's directories, and changed no file.
