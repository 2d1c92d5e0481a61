# 1131. Tests were made looser after they had failed

**Open.** A review of the journal found eleven.

**Cause.** Their limits were changed where the system should have been.

**Fix.** None has been tried yet.

**What is left.** Some tests ask less than they once did. **Meanwhile.** None.

**Tests.** It is a fault of the tests.

A second reader went through every test that version 3 changed. These objections still stand:

| test | what it should do |
| --- | --- |
| `judge.py`'s `has_a_closed_time`, and the simulation's `is_behind_an_old_horizon` | Excuse `bad_rows` only for a row that cannot be kept, and not for any behind the horizon |
| The promise check's `appends` | Flag a committed batch whose retry gets `bad_rows` |
| `test_given_up_rows.py` | Await another search by its calls, and not by sleeping |
| `test_backup_of_an_abandoned_history.py` | Show what is left of 1032 on the golden cluster. It is skipped without version 2's binary |
| `test_functions_of_the_last_release.py` | Open views that f03f0682 really stored |
| `test_deletion_floods_the_voters.py` | Be shown to fail on 5a180357 in its present form |
