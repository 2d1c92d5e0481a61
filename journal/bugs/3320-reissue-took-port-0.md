# 3320. `reissue` took port 0 and unknown ids

**Fixed.** It was seen after the command had been added: it wrote files for `p9=127.0.0.2:0`, and for a peer that had never existed, without a word.

**Cause.** Only the highest port was checked, and no id.

**Fix.** Port 0 is refused, by `init`, `invite` and `host` too. An id that the directory has not given out cannot be refused, since the manual allows a copy of any age. The command names such ids.

**Test.** `recovery/test_backup_without_peers_files.py`.
