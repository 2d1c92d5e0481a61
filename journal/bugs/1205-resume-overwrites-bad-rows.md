# 1205. `load --resume --bad-rows FILE` overwrote a file that was not its own

**Fixed.** An independent tester of a table's life found it. Tuesday's load was resumed with Monday's `bad.csv`, whose rows were then gone.

**Cause.** The new file was renamed over whatever was there.

**Fix.** The earlier file is deleted only if the run has met all its lines again, and is otherwise kept as `FILE.earlier-1`. An input is refused as `FILE`.
Refusing every file with other lines was rejected. A load that is killed leaves lines of chunks that it never sent, and the guide has users correct the file in place, so sound resumptions would have failed.
An independent tester of the fix showed that a whole last line passed for a torn one, and that equal lines counted once. Lines are now counted, and only one without its end is torn.

**Cost.** A resumed load hashes its input's lines until it has met all those of the earlier file.

**Tests.** `tests/files/test_resume_and_the_file_of_bad_rows.py`.
