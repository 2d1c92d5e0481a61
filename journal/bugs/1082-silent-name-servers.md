# 1082. Requests stall for 20 s when name servers go silent

**Fixed.** An independent tester of the design found it.

**Cause.** Names are looked up on the threads that write the disk.

**Fix.** Each name is looked up on a thread of its own, and all who dial it share that look-up (`host::names`).

**Cost.** One sleeping thread for each name that gets no answer.

**Tests.** `tests/partitions/test_lookups_of_names_stall_the_disk.py`.
