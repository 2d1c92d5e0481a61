# 1059. A second `recover` keeps half of a change

**Fixed.** Found by an independent tester of the operator's tools. A look-up table and a stored answer were empty. A review found that given-up appends came back in a cell that had not heard of the first recovery.

**Cause.** `cut_back` gave up their rows, and kept the change of name that came with them. And only a cell's own peers noted where its open stripes had been cut.

**Fix.** It undoes those replacements, and takes out the later tables that have no rows left. Every peer notes all cells' cuts (`catalog::recovery::cuts`), so any arbiter that remembers a recovery can tell them.

**Cost.** In a cluster of several cells, each peer fetches some 30 bytes for each open stripe after a recovery.

**Tests.** `recovery/test_second_recover_and_half_of_a_change.py`.
