# 1082. Requests stall for 20 s when name servers go silent

**Open.** An independent tester of the design found it.

**Cause.** Names are looked up on the threads that write the disk.

**Fix.** None has been tried yet.

**What is left.** Requests stall if dead peers have host names and the name servers are silent. **Meanwhile.** Advertise IP addresses.

**Tests.** `tests/partitions/test_lookups_of_names_stall_the_disk.py`.
