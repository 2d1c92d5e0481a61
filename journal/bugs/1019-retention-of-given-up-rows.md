# 1019. A retention did not know of given-up rows

**Fixed.** An independent tester of the tools for operators saw an old snapshot change its answer, and a full disk purge a slip.

Only a commit noted the times of its rows, so a horizon seemed to pass none. A salvage now notes the span of each stripe. A second tester found that this left out what was salvaged before the upgrade was final. Finalizing now notes those.

**Tests.** `recovery/test_retention_of_given_up_rows.py` and `golden/test_recover_soon_after_an_upgrade.py`.
