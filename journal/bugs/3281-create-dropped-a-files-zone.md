# 3281. `load --create` made a `TIMESTAMP` of a file's instants

**Fixed.** An independent tester found it, as a part of bug 3029. In a session in Oslo, 00:30 on 4 January counted under 3 January.

**Cause.** The guess of types was older than `TIMESTAMPTZ`.

**Fix.** A column of Arrow or Parquet with a zone becomes a `TIMESTAMPTZ`. So does one of CSV or JSON whose times all have an offset or `Z`.

**Cost.** Such a table cannot be made until version 4 is finalized.

**Test.** `test_only_times_with_a_zone_are_counted_by_the_sessions_day`.
