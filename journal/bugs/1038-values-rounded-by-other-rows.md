# 1038. One row of `INSERT ... VALUES` rounds another row's value

**Fixed.** An independent tester of clients found 1799391600123456789 stored as 1799391600123456768, beside a float.

**Cause.** The rows were brought to one type before the check for exactness.

**Fix.** Constants of several types are each stored and checked by themselves (`sql::bind::stored`). Other values must meet without loss, or be cast.
The first fix passed them all as text. A second tester showed that this changed large floats and addresses, and let a `DOUBLE` round a huge integer.
The check also refused 3.141592653589793 for a `DOUBLE`. A number now fits if the double's own text spells it.

**Cost.** None.

**Tests.** `tests/summaries/test_values_changed_by_other_rows.py` and `tests/clients/test_inserts_and_parameters.py`.
