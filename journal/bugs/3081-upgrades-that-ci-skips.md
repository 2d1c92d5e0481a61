# 3081. CI skipped the tests of upgrades one by one, and a cut spared some open connections

**Fixed.** An independent review of the known bugs, and a tester of the core, found these at b1d9199f.

**Cause.** CI had no binary of an earlier release, so the tests that need one running were skipped. `core_tools.cut` marked a connection only when it began, so it did not cut those that were open before its first call.

**Fix.** `.ci/run` builds 80fad5c5 and b1d9199f from the repository's history, and keeps them in its cache. Every packet of the peer that dialled now marks its connection.

**Cost.** Some five minutes for each release on a machine without the cache, and the time of the tests that were skipped. One test still needs the binary of 5a180357, and is skipped.

**Tests.** It is a fault of the tests.
