# 1078. `mode()` of many means takes gigabytes

**Fixed.** An independent tester of queries saw a root pass 1.5 GiB in 8 s, and a moving quantile of means never end.

**Cause.** A numeric of over 20 digits lies in a buffer beside its array, and whatever was picked from an array kept all its buffers. Each merge multiplied those lists, and nothing counted them.

**Fix.** Whatever keeps such values copies out its own (`expr::compact`), and a quantile counts their bytes.

**Cost.** One more copy of long numerics.

**Tests.** `tests/overload/test_means_of_many_inner_groups.py`.
