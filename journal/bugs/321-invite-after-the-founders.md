# 321. `invite` failed once every peer in `cluster.json` was retired

**Fixed.**

**How it showed.** The 14 founders were removed, and 14 invited peers were healthy. `invite` said only that it could not connect.
Found by a tester of the operator's tools.

**Cause.** It asked only the peers in `cluster.json`, and put only their addresses into the join token.

**Fix.** It takes `--peer`, as the other commands do, and its error says so. Those addresses come first in the token.

**Cost.** None.

**Tests.** `test_a_machine_is_invited_after_all_the_founders_are_retired` in `test_retiring_peers.py`.

**Attacked.** `--peer` worked with the founders removed and a dead address first. Only the first five addresses enter the token, so one of those must be alive.
