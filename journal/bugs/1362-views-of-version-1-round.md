# 1362. Views of version 1 round their operands to 15 digits

**Fixed.** An independent tester of upgrades got 0 for a `numeric_sub` that had been 3, after the fix of [1110](1110-functions-of-version-1.md).

**Cause.** That fix read the names as operators on numerics, and a cast to a numeric keeps 15 digits. Version 1 computed longer values as doubles.

**Fix.** Version 1's own code is back (`expr::functions::former`). No other way gives its last bit in every case.

**Cost.** A peer of version 2 refuses these calls under an aggregate, as it always has.

**Tests.** `tests/views/test_functions_of_the_last_release.py`.
