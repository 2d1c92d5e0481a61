# 3360. `date($1)` gives another day with JDBC, outside UTC

**Fixed.** An independent tester of the clients found it, at 33ec00b9. In Tokyo, `date(at) = date(?)` counted the day before for every `setDate`, which JDBC sends as `2026-10-25 +09`.

**Cause.** A parameter that was not described is a string. `date` turned only instants into local times, so it took the string's day in UTC. It was the one function of a time that [3020](3020-instant-beside-date-bin.md) had left so.

**Fix.** `date` has a parameter without a type cast to an instant as it is filled in. Of any other string it is a cast, and gives the day as written. Both are PostgreSQL's rules.

**What failed.** The first fix read every string as an instant. An independent tester showed that `date('2026-10-25T00:00:00Z')`, and `date` of such a column, then gave the 24th in New York, which had been right.
That tester also found that a string with another offset had always been given its day in UTC.

**Cost.** A view with `date` of a string that has an offset now gives the written day too. A rollup with such a key must be made again to serve that query.

**Test.** `test_the_day_of_a_parameter_and_of_a_string` in `clients/test_types_of_parameters.py`.
