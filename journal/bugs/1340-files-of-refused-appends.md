# 1340. Each refused append left a file on five members

**Fixed.** A tester of durability found it. After 3,000 refused appends, five members each had 3,000 files in `spent/`, and still had them four minutes later.

**Cause.** The fix of bug 1058 lists the pieces of a refused append, in a file of their own. A list must last as long as the log's segment has its pieces, and a segment can have tens of thousands of small ones.

**Fix.** 256 such pieces of a segment share a list (`store::spent`). The lists then take less room than the pieces, and go with the segment as before.

**Cost.** Each refusal writes up to 4 KiB, where it wrote a few bytes. That is one block either way.

**Tests.** `tests/durability/test_files_of_refused_appends.py`.
