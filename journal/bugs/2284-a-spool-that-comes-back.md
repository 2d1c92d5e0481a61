# 2284. A spool that came back after a run on an empty disk passed for stored

**Fixed.** A peer with 200 records in its spool ran once on an empty directory, as when a disk is not mounted. When the disk was back, it counted them as stored and deleted them.

**Cause.** A listener's usual producer had the same name on every disk. The run in between used the sequences that the waiting files had.

**Fix.** At first the name had the spool's public key in it, which each disk draws for itself. An older copy of the same disk has the same key, which was [bug 2289](2289-a-spool-after-a-run-on-an-older-copy.md).
Its fix tells runs apart, whatever their disks, so the name has no key any more.

**Test.** `test_a_disk_that_comes_back_after_a_run_on_an_empty_one_loses_no_record`.
