# 3280. The manual sent sFlow to a table that it never made

**Fixed.** An independent tester who followed the manual found it. The example named the table `samples`, and its steps create only `syslog` and `flows`.

**Fix.** The example leaves the table at its default.

**Test.** `test_the_set_up_makes_every_table_that_its_listeners_name`.
