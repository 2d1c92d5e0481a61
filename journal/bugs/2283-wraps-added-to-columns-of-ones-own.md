# 2283. Wraps were added to a count that `fields` had replaced

**Fixed.** With `"fields": {"352": "bytes"}`, a flow of 6 GB counted 10.3 GB. With an address in `columns`, a flow could get another flow's wraps.

**Cause.** A note took the row's `bytes`, `packets` and addresses for the listener's own.

**Fix.** A row whose counts are replaced is never corrected. One whose addresses are replaced has their hash in its note, as in a table that lacks them.

**Test.** `tests/listeners/test_wraps_in_odd_tables.py`.
