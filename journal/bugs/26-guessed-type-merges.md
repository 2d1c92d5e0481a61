# 26. `load --create` guessed a type that merged values

**Fixed.**

**How it showed.** `1.1` and `1.10`, `1e5` and `10e4`, or two integers above 2^53 beside a fraction, became one `DOUBLE`.

**Cause.** Whatever could be read as a double was taken for one.

**Fix.** A column is `DOUBLE` only if the nearest double has every digit of each value and, in CSV, no two spellings give the same double.
Otherwise it is `VARCHAR`.

**Cost.** A column of true numbers that has both `1` and `1.0` becomes text. The guess still sees only the first append's rows.

**Tests.** `test_load_losses.py::test_a_table_that_is_guessed_...`.

**Attacked.** Ten pairs of near values. Only spellings of one value merge (`0` and `-0`, and in JSON `0.1` and `0.10000000000000001`), and times within one microsecond. Unquoted numbers of JSON
that a double would round get a `VARCHAR`, which refuses them, so such a table must be made by hand.
Of 17 more sets, only `true` and `TRUE`, and spellings of one instant, merge. A quoted empty string among integers does not make the column text, so that load fails.
