# 1725. On slow machines, a `recover` that had worked said that the catalog did not start

**Fixed.** Two golden tests failed so on a crowded machine. The error told the operator to run it again at another peer. The peer also skipped its note of the kept definitions, without which the given-up rows of f03f0682 stay undecoded ([bug 1016](1016-given-up-rows-without-a-definition.md)).

**Cause.** `recover` took a read within 20 s as the sign that its catalog had started. The leader meanwhile fills twelve seats, and a read begins anew at each change of the voters.
With 34 peers on a core that three busy loops shared, a seat took 3 s, and no read ended in the 28 s in which eight were filled.
The binary of 80fad5c5 passed the same trial. It does not migrate, and so commits no leap before its first read.

**Fix.** A change of the voters is such a sign too, since the leader makes one only once the arbiters have confirmed its catalog.

**Tests.** Those of `tests/golden/test_given_up_rows_of_the_first_release.py`, if their peers are starved as above. None forces the race on a fast machine.
