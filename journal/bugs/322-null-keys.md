# 322. A `null` key kept a peer from starting

**Fixed.**

**How it showed.** With `null` for a switch in its file, p0 did not start, though [such a key has its default](../../docs/configuration.md).
Found by a tester of the operator's tools.

**Cause.** Only optional keys took `null`. Switches and lists had a default only when absent.

**Fix.** Such keys are dropped as the file is read, except those under `peer.settings`.

**Cost.** None.

**Tests.** `test_null_keys.py`.

**Attacked.** For 34 keys, a peer started with `null` just when it did without the key, except under `peer.settings`, as documented.
