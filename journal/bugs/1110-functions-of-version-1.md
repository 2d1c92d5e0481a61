# 1110. Six functions of version 1 are gone, and its views that use them do not open

**Fixed.** An independent tester of an analyst's work got `unsupported` for `numeric_add` after an upgrade.

**Cause.** They went when quotients became exact. Rollups were mapped, but a view is text.

**Fix.** They are back (`expr::functions::former`). Reading them as operators on numerics was tried first, and was [bug 1362](1362-views-of-version-1-round.md). The changelog has the step for the refused cast that a review found beside this.

**Cost.** None.

**Tests.** `tests/views/test_functions_of_the_last_release.py`.
