# 1110. Six functions of version 1 are gone, and its views that use them do not open

**Fixed.** An independent tester of an analyst's work got `unsupported` for `numeric_add` after an upgrade.

**Cause.** They went when quotients became exact. Rollups were mapped, but a view is text.

**Fix.** Their names are read as the operators, and `width_bucket`, on numerics (`sql::syntax::respell`). The changelog has the step for the refused cast that a review found beside this.

**Cost.** None.

**Tests.** `tests/views/test_functions_of_the_last_release.py`.
