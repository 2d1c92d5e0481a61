# 1209. `INSERT` rounds digits below the microsecond, and an append drops them

**Fixed.** An independent tester of a table's life found `23:59:59.9999996` on the next day.

**Cause.** Text for a column was read by SQL's cast, which rounds as PostgreSQL's does.

**Fix.** Text that is stored loses those digits first, as in an append. A cast that is written out still rounds.
A second tester found parameters still rounded, where one lost its offset or had a declared type. Losing an offset now keeps all digits, and a parameter that stands alone is cut before its cast.

**Cost.** None.

**Tests.** `tests/clients/test_float4_and_nanoseconds.py` and `test_digits_of_parameters.py`.
