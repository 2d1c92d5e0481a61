# 3081. CI skips the tests of upgrades one by one, and a cut spares some open connections

**Open.** An independent review of the known bugs, and a tester of the core, found these at b1d9199f.

CI has no binary of the previous release, so the tests that need one running are skipped. `core_tools.cut` marks a connection when it begins, so it does not cut those that were open before its first call.

**Left to do.** Have CI build the previous release and keep it. Mark each packet by its socket's group.
