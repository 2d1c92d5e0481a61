# 3360. `date($1)` gives another day with JDBC, outside UTC

**Fixed.** An independent tester of the clients found it, at 33ec00b9. In Tokyo, `date(at) = date(?)` counted the day before for every `setDate`, which JDBC sends as `2026-10-25 +09`.

**Cause.** A parameter that was not described is a string. `date` turned only instants into local times, so it took the string's day in UTC. It was the one function of a time that [3020](3020-instant-beside-date-bin.md) had left so.

**Fix.** `date` reads a string as an instant, as `to_char` and `date_trunc` do.

**Cost.** None. A string in quotes with an offset is read so too, where PostgreSQL takes its day as written. It was read in UTC before.

**Test.** `test_the_day_of_an_instant_that_was_not_described` in `clients/test_types_of_parameters.py`.
