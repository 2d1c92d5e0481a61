# 1112. A stopping peer called a sound Parquet file damaged

**Fixed.** Independent testers of the listeners and of the operator's tools found it.

**How it showed.** An append got `bad_rows` when all the peer's processes were sent SIGTERM.

**Cause.** Any signal that ended the reader was blamed on the file.

**Fix.** The reader blocks the signals that stop a peer. If one ends it before that, the answer is `overloaded`.

**Cost.** A reader may outlive a killed peer by its 30 seconds of CPU.

**Tests.** `tests/files/test_parquet_append_during_a_stop.py` and `test_parquet_append_as_the_unit_stops.py`.
