# 1711. A second listener stored counts without their meaning

**Fixed.** Two listeners met a table without the reported columns at once. 49 of 400 rows had `reported_bytes`, and NULL in `reported_as`.

**Cause.** The columns are added one by one. The second listener saw those for its counts, and did not wait for the rest.

**Fix.** A record that needs a reported column needs `reported_as` too.

**Tests.** `test_two_listeners_ask_at_once_while_the_leader_is_frozen`, which showed it in a whole run of the tests.
