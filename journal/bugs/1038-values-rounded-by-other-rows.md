# 1038. One row of `INSERT ... VALUES` rounds another row's value

**Fixed.** An independent tester of clients found 1799391600123456789 stored as 1799391600123456768, beside a float.

The rows were brought to one type before the check for exactness. Values of several types now reach their column as text, which is read as an append's is (`sql::bind::stored`).
The check also refused 3.141592653589793 for a `DOUBLE`. A number now fits if the double's own text spells it.

Test: tests/summaries/test_values_changed_by_other_rows.py.
