# 3288. Ten seconds of read errors deleted a sound file of the spool

**Fixed.** An independent tester of the operator's tools found it, by leaving a peer without descriptors while its listener caught up. 50 of 100 records counted as `damaged`.

**Cause.** A running listener gave a file up after ten errors of any kind, so that later records would not wait behind it.

**Fix.** Only a file that is gone is given up, as it already was for the files of earlier runs.

**Cost.** A file that can never be read holds up its listener's later records, which are spooled meanwhile, until the operator deletes it. The log says so.

**Test.** `test_errors_of_reading_delete_no_file`.
