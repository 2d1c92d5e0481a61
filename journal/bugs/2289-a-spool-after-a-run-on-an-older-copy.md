# 2289. A spool is lost if its peer has run on an older copy of the disk meanwhile

**Fixed.** A peer had records in its spool, and was started on an older copy of its disk. When the newer disk returned, the peer counted those records as stored, and deleted them.

**Cause.** A file passed for stored if the catalog had reached its sequence. That failed in two ways.
The run on the copy went on with the same producer, and used the sequences that the waiting files had. And a copy may have the start of a file that grew afterwards, which took the whole file's sequence. The second also hit drawn series, which had been thought safe.

**Fix.** Each run claims a number in its producer, and numbers its records. The producer's note says how many of each run's records are stored, and a file adds just the rest.
[The spool's entry](../spool.md#copies-of-the-disk) has the options and the costs.

**Tests.** In `listeners/test_spool.py`: `test_a_disk_that_comes_back_after_a_run_on_an_older_copy_loses_no_record` and the three after it.
The model in `collector::spool::backlog` had let a record go with the disk that was replaced. It now runs every copy in the end, and wants each record once.
