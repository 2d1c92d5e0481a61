# 2580. Spooled records were lost after a run on a copy of the disk that lacked their file

**Fixed.** A run had spooled 100 records in one file and 50 in the next. The peer then ran on a copy of its disk that had only the second file.
When the whole disk returned, the first file passed for stored and was deleted. No metric counted the loss.

**Cause.** A run's count said that all records before it were stored, and the append of the second file raised it past the first.

**Fix.** A [sequel's](../spool.md#copies-of-the-disk) note has the count at which it began, in a place that was always 0. So a run's stored records are a list of ranges, which every disk reads in the same order.
A process claims another sequel at a gap, and also where it has filled one and meets stored records. Counts for a companion now go by sequels too. These were weighed by reasoning.

| option | |
| --- | --- |
| Count the records that are passed as `damaged` | Not silent, but they are still lost |
| A producer named after the first record past the gap | The whole disk must look for one at every file, and must shut it out before it sends that file |
| **The next sequel says where it begins** | Chosen. It costs one producer for each gap, and nothing without one |

A process still passes the counts that it has itself given up, since no disk was promised them. A failing disk would otherwise use up a producer each second.
One [limit](2600-what-a-flawed-copy-of-a-spool-costs.md) stands.

**Tests.** `test_a_copy_that_lacks_a_file_leaves_its_records_to_the_whole_disk`, and the model in `collector::spool::backlog`, whose copies lack files and their ends. It has two planted bugs for gaps, and no files of counts.
