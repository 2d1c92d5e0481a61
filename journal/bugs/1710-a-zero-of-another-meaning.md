# 1710. A zero hid a count of another meaning, and no column kept it

**Fixed.** Flows that filled one of five fields for bytes, beside a 0 in another, found it. Of 40 such flows, 12 were stored as 0 bytes with no counter, and 8 of those with no trace of their counts.

**Cause.** A zero gave way only to a field of the same meaning ([1702](1702-a-zero-hides-a-value.md)), and only the chosen field was stored.

**Fix.** A total of 0 has never counted anything, so it gives way to any field. A delta of 0 beside a total still counts as 0, since an idle flow sends just that, and its total has been counted.
But the total is now stored, as `idle`. An exporter that fills no deltas shows by that, and can be declared.

**Tests.** `test_a_zero_of_another_meaning_loses_nothing`.
