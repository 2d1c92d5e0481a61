# 1059. A second `recover` keeps half of a change

**Partly fixed.** Found by an independent tester of the operator's tools. A look-up table and a stored answer were empty.

**Cause.** `cut_back` gave up their rows, and kept the change of name that came with them.

**Fix.** It undoes those replacements, and takes out the later tables that have no rows left.

**What is left.** A second `recover` can bring back appends that the first gave up, if no answering peer of their cell had heard of the first. **Meanwhile.** Start the peers of every cell before you run it.

**Tests.** `recovery/test_second_recover_and_half_of_a_change.py`.
