# 1059. A second `recover` keeps half of a change

**Partly fixed.**

**How it showed.** Found by an independent tester of the operator's tools. A look-up table and a stored answer were empty.

**Cause.** `cut_back` gave up their rows, and kept the change of name that came with them.

**Fix.** It undoes those replacements, and takes out the later tables that have no rows left.

**What is left.** Given-up appends can come back if no peer of their cell has noted the first cut (*read*). No fix was tried.

**Tests.** `recovery/test_second_recover_and_half_of_a_change.py`.
