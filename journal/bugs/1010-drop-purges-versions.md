# 1010. A drop purged the former versions of a look-up table

**Fixed.** An independent tester of the tools for operators dropped a table and brought it back. Its old snapshots then got `unknown_table`.

A version was spared only while its heir was in use. Now it is also spared while the heir is in the trash. That costs its room for one more day.

**Test.** `tests/trash/test_versions_of_a_dropped_lookup.py`.
