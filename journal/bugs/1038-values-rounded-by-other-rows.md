# 1038. One row of `INSERT ... VALUES` rounds another row's value

**Fixed.** An independent tester of clients found 1799391600123456789 stored as 1799391600123456768, beside a float.

**Cause.** The rows were brought to one type before the check for exactness.

**Fix.** Values of several types reach their column as text (`sql::bind::stored`). At first that let a `DOUBLE` round a huge integer, so exact constants are checked one by one beforehand.
The check also refused 3.141592653589793 for a `DOUBLE`. A number now fits if the double's own text spells it.

**Cost.** None.

**Tests.** `tests/summaries/test_values_changed_by_other_rows.py`.
