# 3284. A spool's key was lost with the peers that kept it

**Partly fixed.** Two independent testers found three ways. Ten old peers were removed one by one. A zone that could be lost had all five keepers. And a check during a cut replaced five silent keepers by the one neighbour in reach.

**Cause.** Keepers were five of the first ten peers by id. They were counted every ten minutes, and too few meant a new key, which did nothing for the files that were written.

**Fix.** A listener's peer watches the catalog for keepers that leave or change their zone (`peer::Keepers`). It then gives the *same* key further keepers, and a file is opened through the latest ones.
The zones take turns, a leaving peer is no keeper, and a silent one stays while there are under ten. A key is replaced only if none of its keepers answers after a restart, and the new one has five, or more than the old may still have.
A tester of the fix found that this forgot the old key's further keepers. So a key that is replaced while there are files is kept as `spool-key-` and its public half's first digits.

**Cost.** Up to ten peers can give the key back, where five could. The running peer has the private half in memory, beside the key of its own files.

**What is left.** `drain` and `remove` know nothing of keepers. So a spool is lost if all of them are removed while its peer is down, or has no listener any more. The catalog would have to list each peer's keepers, which needs a new command. That has not been built.

**Tests.** `tests/listeners/test_spool_outlasts_changes.py`. The replaced key has no test in the suite. Its set-up pauses five keepers, which in two runs of three were voters, and the peer then never starts far enough to replace it.
